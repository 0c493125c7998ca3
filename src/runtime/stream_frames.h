// The wire format of a link: one connection that carries many streams; see docs/proxy.md.
//
// Each side of a link sends LinkHello first, and then one LinkFrame per message. Only the side that
// connected opens streams. It never reuses a stream id, and frames for unknown ids are ignored, so
// a close needs no acknowledgment.
#pragma once

#include <optional>

#include "base/codec.h"
#include "transport/framed_connection.h"

namespace minitx {

using StreamId = uint64_t;

// Its first byte is not the type of a Hello.
inline constexpr uint64_t kLinkMagic = 0x4b4e494c58544e4d;  // "MNTXLINK"
inline constexpr uint16_t kLinkVersion = 1;
// A sender has at most this many bytes of a stream without a credit for them. That bounds what a
// stopped receiver leaves in the queues between the two ends.
inline constexpr uint32_t kStreamWindowBytes = uint32_t{1} << 20;
// A larger message is split, so that other streams' messages can pass it.
inline constexpr size_t kMaxFramePayloadBytes = size_t{64} << 10;

struct LinkHello {
  uint64_t magic = kLinkMagic;
  uint16_t version = kLinkVersion;
  ByteView token;  // The client token, from a client to its proxy. Otherwise empty.
  MINITX_FIELDS(magic, version, token)
};

enum class LinkFrameType : uint8_t {
  kOpen = 1,  // `payload` is the server's address.
  kData,      // `payload` continues the stream's length-prefixed messages.
  kCredit,    // The sender may send `value` more bytes.
  kClose,     // `value` is a StatusCode, and `payload` its message.
  kBypass,    // From a proxy: like kClose, and the client should connect directly.
  kPing,
  kPong,
};

struct LinkFrame {
  LinkFrameType type{};
  StreamId stream_id = 0;
  uint32_t value = 0;
  ByteView payload;
  MINITX_FIELDS(type, stream_id, value, payload)
};

// `message` is a LinkHello or a LinkFrame.
template <typename Message>
void send_link_message(FramedConnection& connection, const Message& message) {
  encode_to(connection.append_without_limits(get_encoded_size(message)), message);
}

// The result points into `reason`.
LinkFrame make_close_frame(StreamId stream_id, const Status& reason);

// Returns whether `message` starts like a LinkHello of any version.
bool is_link_hello(ByteView message);
StatusOr<LinkHello> decode_link_hello(ByteView message);
// Returns std::nullopt if the type, the payload size or the value is out of range.
std::optional<LinkFrame> decode_link_frame(ByteView message);
Status make_frame_error(ByteView message);

}  // namespace minitx
