// How long each kind of outgoing connection waits for an answer, and before it connects again.
#pragma once

#include "protocol/backoff.h"

namespace minitx {

struct RetryPolicy {
  Duration draw_delay(Scheduler& scheduler, uint32_t failure_count) const {
    return draw_backoff(scheduler, initial_backoff, failure_count, max_backoff);
  }
  // The timeout doubles, so that overload cannot prevent every handshake.
  Duration get_timeout(uint32_t timeout_count) const {
    return double_duration(initial_timeout, timeout_count, max_timeout);
  }

  Duration initial_backoff;
  Duration max_backoff;
  Duration initial_timeout;
  Duration max_timeout;
  // If not zero, a ReconnectingChannel probes at this interval, which finds a host without power.
  Duration probe_interval{};
};

// A connection to a primary is replaced after the timeout, since the node may have a new primary.
inline constexpr RetryPolicy kNodeLinkPolicy{10ms, 500ms, 1s, 4s};
inline constexpr RetryPolicy kSubscriptionPolicy{20ms, 1s, 1s, 8s};
inline constexpr RetryPolicy kInquiryPolicy{2ms, 500ms, 500ms, 4s};
// The backoff is below ManagerOptions::settle_time, so that a restarted manager is watched before
// it is preferred. Clients are many, so they probe less often.
inline constexpr RetryPolicy kReplicaWatchPolicy{1s, 1s, 1s, 1s, 1s};
inline constexpr RetryPolicy kClientWatchPolicy{1s, 1s, 4s, 4s, 4s};

}  // namespace minitx
