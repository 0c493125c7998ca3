// The streams that pass through a relay. Each has an end on two links.
#pragma once

#include <tuple>

#include "links/link.h"
#include "links/stream_delegate.h"

namespace minitx {

class RelayedStreams {
 public:
  explicit RelayedStreams(size_t max_backlog_bytes) : max_backlog_bytes_(max_backlog_bytes) {}

  // The caller adds each end to a link. The stream frees itself when either link ends it. The
  // second end leads toward the server at `address`. `delegates` may be null.
  std::tuple<LinkStream&, LinkStream&> create_stream(bool is_last_hop,
                                                     StreamDelegateFactory* delegates,
                                                     ByteView address);
  size_t get_backlog_bytes() const { return backlog_bytes_; }

 private:
  class End;
  struct Stream;

  const size_t max_backlog_bytes_;
  size_t backlog_bytes_ = 0;
};

}  // namespace minitx
