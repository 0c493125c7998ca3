// The streams that pass through a relay. Each has an end on two links.
#pragma once

#include <list>
#include <tuple>

#include "links/delegated_log_ends.h"
#include "links/link.h"
#include "links/stream_delegate.h"

namespace minitx {

class RelayedStreams {
 public:
  RelayedStreams(size_t max_backlog_bytes, DelegatedLogEnds& delegated_ends)
      : max_backlog_bytes_(max_backlog_bytes), delegated_ends_(delegated_ends) {}

  // Returns the ends toward the opener and toward the server. The caller adds each to a link. The
  // stream frees itself when either link ends it. It gets a delegate unless `delegates` is null.
  std::tuple<LinkStream&, LinkStream&> create_stream(bool is_last_hop,
                                                     StreamDelegateFactory* delegates,
                                                     ByteView server_address);
  size_t get_backlog_bytes() const { return backlog_bytes_; }

 private:
  class End;
  struct Stream;

  void enforce_backlog_limit();

  const size_t max_backlog_bytes_;
  DelegatedLogEnds& delegated_ends_;
  size_t backlog_bytes_ = 0;
  // The ends with a backlog of a frame or more, ordered by their last progress. Only these are
  // closed at the limit, so small messages survive it.
  std::list<End*> congested_ends_;
};

}  // namespace minitx
