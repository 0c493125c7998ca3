// Timing and size limits of a replica. No value affects safety.
#pragma once

#include <cstdint>

#include "env/scheduler.h"

namespace minitx {

struct ReplicaOptions {
  // The primary sends each follower a message at least this often.
  Duration heartbeat_interval = 50ms;
  // The read lease that each message asks for. It must exceed heartbeat_interval plus a round
  // trip, and it delays a failover by up to its length.
  Duration lease_duration = 150ms;
  // A follower reports the primary after it has run this long without an exchange with it.
  Duration primary_timeout = 200ms;
  // The primary reconnects to a follower that has not answered for this long.
  Duration follower_timeout = 2s;
  Duration reconnect_interval = 50ms;
  // A follower acknowledges a batch once, after its sync, unless the sync takes longer than this.
  Duration acknowledgment_delay = 1ms;
  // Lazy records wait this long for an immediate one.
  Duration lazy_record_delay = 5ms;
  // Limits how long a resigning primary waits for its followers.
  Duration hand_over_timeout = 100ms;
  // A replica reports to the manager at this interval, and tries the next manager after
  // manager_timeout without an answer.
  Duration report_interval = 1s;
  Duration manager_timeout = 2500ms;

  // Updates wait while this much of the log is not persisted, or not synced on the primary.
  uint64_t max_unpersisted_bytes = uint64_t{64} << 20;
  // The primary keeps this much persisted log in memory for lagging followers, then uses its disk.
  uint64_t max_backlog_bytes = uint64_t{16} << 20;
  // The primary sends a follower at most this much that the follower has not synced.
  uint64_t follower_window_bytes = uint64_t{16} << 20;
  // The size and the rate limit of the messages that carry an image, or a log read from disk.
  uint64_t catch_up_chunk_bytes = uint64_t{256} << 10;
  uint64_t catch_up_bytes_per_second = uint64_t{256} << 20;
  // A checkpoint starts when this much log follows the previous one.
  uint64_t checkpoint_log_bytes = uint64_t{64} << 20;
};

}  // namespace minitx
