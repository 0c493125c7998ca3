#include "runtime/stream_frames.h"

#include "base/errors.h"

namespace minitx {

LinkFrame make_close_frame(StreamId stream_id, const Status& reason) {
  return {LinkFrameType::kClose, stream_id, static_cast<uint32_t>(reason.code()),
          ByteView(reason.message()).substr(0, kMaxFramePayloadBytes)};
}

bool is_link_hello(ByteView message) {
  uint64_t magic = 0;
  return Decoder(message).read(magic) && magic == kLinkMagic;
}

StatusOr<LinkHello> decode_link_hello(ByteView message) {
  const std::optional<LinkHello> hello = decode<LinkHello>(message);
  if (hello && hello->magic == kLinkMagic && hello->version == kLinkVersion) return *hello;
  return make_error(StatusCode::kUnavailable,
                    "the peer does not speak the link protocol: expected_version={} "
                    "message_bytes={}",
                    kLinkVersion, message.size());
}

std::optional<LinkFrame> decode_link_frame(ByteView message) {
  LinkFrame frame;
  if (!decode_into(message, frame) || frame.type < LinkFrameType::kOpen ||
      frame.type > LinkFrameType::kPong || frame.payload.size() > kMaxFramePayloadBytes) {
    return std::nullopt;
  }
  const uint32_t max_value = frame.type == LinkFrameType::kClose ? UINT8_MAX : kStreamWindowBytes;
  if (frame.value > max_value || (frame.type == LinkFrameType::kClose && frame.value == 0)) {
    return std::nullopt;
  }
  return frame;
}

Status make_frame_error(ByteView message) {
  return make_error(StatusCode::kUnavailable, "invalid link frame: type={} message_bytes={}",
                    message.empty() ? 0 : static_cast<uint8_t>(message.front()), message.size());
}

}  // namespace minitx
