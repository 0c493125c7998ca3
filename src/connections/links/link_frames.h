// The wire format of a link: one connection that carries many streams; see docs/proxy.md.
//
// The connecting side sends LinkHello. The accepting side checks it and answers with its own. Every
// later message is a LinkFrameHeader and a payload. The connecting side gives its streams odd ids,
// and the accepting side even ones. Frames for unknown ids are ignored, so a close needs no answer.
#pragma once

#include "base/codec.h"
#include "config/cluster_config.h"
#include "env/network.h"

namespace minitx {

using StreamId = uint32_t;

inline constexpr uint64_t kLinkMagic = 0x4b4e494c58544e4d;  // "MNTXLINK"
inline constexpr uint16_t kLinkVersion = 5;
// A sender has at most this many bytes of a stream without a credit for them. That bounds what a
// stopped receiver leaves in the queues between the two ends.
inline constexpr uint32_t kStreamWindowBytes = uint32_t{1} << 20;
// A larger message is split, so that other streams' messages can pass it.
inline constexpr size_t kMaxFramePayloadBytes = size_t{32} << 10;

struct LinkHello {
  uint64_t magic = kLinkMagic;
  uint16_t version = kLinkVersion;
  ClusterId cluster_id = 0;
  ByteView token;  // From a process to its proxy: the proof of its credential. Otherwise empty.
  MINITX_FIELDS(magic, version, cluster_id, token)
};

// Each comment names the payload.
enum class FrameType : uint8_t {
  kOpen = 1,     // A StreamRequest.
  kData,         // The next bytes of the stream's length-prefixed messages.
  kCredit,       // A uint32_t: the receiver of the frame may send this many more bytes.
  kClose,        // A CloseReason.
  kServerState,  // A ServerState, toward the opener of a stream of StreamKind::kMonitor.
  kDelegate,     // A message to or from the stream's StreamDelegate.
  // A CheckRequest. Opens a stream from a client that ends in its proxy; see QuorumCheckStream.
  kOpenCheck,
  // The remaining frames have stream id 0.
  kPing,
  kPong,
  kListen,      // From a server to its proxy: an address whose streams it accepts.
  kRoute,       // From a process to its proxy: an address to which it may open a stream later.
  kTagRequest,  // Between proxies: a sequence of BallotTags. Answered once, in order.
  kTagReply,    // A TagAnswer for each tag that a server published after the request arrived.
  kLoad,        // From a proxy to its servers, a bool: whether many local clients keep it busy.
  kDelegateFactory,  // From a server to its proxy: a message for the StreamDelegateFactory.
};

struct LinkFrameHeader {
  FrameType type{};
  StreamId stream_id = 0;
  MINITX_FIELDS(type, stream_id)
};

// A congested link gives each class an equal share, however many streams the class has.
enum class TrafficClass : uint8_t { kClient, kServer };

enum class StreamKind : uint8_t {
  kConnection,
  kProbe,    // Only tests the route. The last proxy closes it with StatusCode::kOk.
  kMonitor,  // Each proxy pings its next hop, and reports the state. The server ignores it.
};

struct StreamRequest {
  // Of the process that opens the stream. Each hop lowers these two to what its peer has proven.
  Credential credential = Credential::kClient;
  TrafficClass traffic_class = TrafficClass::kClient;
  StreamKind kind = StreamKind::kConnection;
  ByteView address;
  MINITX_FIELDS(credential, traffic_class, kind, address)
};

struct CheckRequest {
  StreamId companion_id = 0;  // The stream to the primary, or 0 if that connection is direct.
  Quorum quorum;
  MINITX_FIELDS(companion_id, quorum)
};

// The payload of a data frame from a proxy on the stream of a check. See QuorumCheckHandler.
struct CheckConfirmation {
  uint64_t sequence = 0;
  LogEnd log_end;
  MINITX_FIELDS(sequence, log_end)
};

struct TagAnswer {
  BallotTag tag = 0;
  LogEnd log_end;
  MINITX_FIELDS(tag, log_end)
};

inline constexpr size_t kMaxRequestedTagCount = 256;

// The code of a close which guarantees that no server has seen the stream, because the proxies have
// no route to its address. The opener may send the same bytes on a direct connection.
inline constexpr StatusCode kNoRouteCode = StatusCode::kNotFound;

struct CloseReason {
  StatusCode code = StatusCode::kUnavailable;
  ByteView message;
  MINITX_FIELDS(code, message)
};

}  // namespace minitx
