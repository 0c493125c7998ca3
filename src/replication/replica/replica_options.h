// Timing and size limits of a replica. No value affects safety.
#pragma once

#include <cstdint>
#include <optional>

#include "env/scheduler.h"
#include "storage/storage_options.h"

namespace minitx {

struct ReplicaOptions {
  // The primary sends each follower a message at least this often, unless the node is idle and the
  // proxies monitor the primary.
  Duration heartbeat_interval = 50ms;
  // A follower reports the primary after it has run this long without an exchange with it.
  Duration primary_timeout = 200ms;
  // The primary reconnects to a follower that has not answered for this long. It also replaces
  // primary_timeout on a connection whose proxies monitor the primary.
  Duration follower_timeout = 2s;
  Duration reconnect_interval = 50ms;
  // A primary of three replicas excludes one that has not voted for this long. See Exclusion.
  Duration exclusion_delay = 8s;
  // A follower acknowledges a batch only after its sync, or after this delay if the sync is late,
  // unless a reply waits for the receipt and syncs are slower than a round trip.
  Duration acknowledgment_delay = 1ms;
  // Lazy records wait this long for an immediate one, after the last of those is persisted.
  // On a slow disk they wait as long as a sync takes, up to ten times this.
  Duration lazy_record_delay = 5ms;
  // Limits how long a resigning primary waits for its followers.
  Duration hand_over_timeout = 100ms;
  // Limits how long a stopping replica waits until the others serve without it, from the last
  // progress of a catch-up. Meanwhile it reports to the manager at stop_report_interval.
  Duration stop_timeout = 10s;
  Duration stop_report_interval = 10ms;
  // A replica reports to the manager at this interval, and tries the next manager after
  // manager_timeout without an answer.
  Duration report_interval = 1s;
  Duration manager_timeout = 2s;
  // A disk that has completed no awaited sync or read for this long is stalled, and its primary
  // hands over.
  Duration disk_stall_timeout = 500ms;

  // Updates wait while more log than this is not persisted.
  uint64_t max_unpersisted_bytes = uint64_t{64} << 20;
  // The primary sends a follower about this much ahead of the follower's disk.
  uint64_t follower_window_bytes = uint64_t{16} << 20;
  // The log that a follower has missed is kept up to this size or, if that is larger,
  // the size of the checkpoint, which the follower would otherwise copy.
  uint64_t min_retained_log_bytes = uint64_t{32} << 20;
  // Larger batches and checkpoint pieces travel in several messages.
  uint64_t max_fragment_bytes = uint64_t{256} << 10;
  // Limits the checkpoint and the old log that a recovering replica receives.
  uint64_t catch_up_bytes_per_second = uint64_t{256} << 20;

  // This many replicas, from the start of the node's list, keep the whole image in memory. The
  // others keep it on disk, except while they are the primary. The default is a majority, which
  // includes the successor of a failed primary. 1 saves another copy in memory, but requests then
  // wait for the disk for seconds after a failover: use it where memory matters more than that. The
  // replica count avoids the disk reads of compaction. See journal/followers-on-disk.md.
  std::optional<uint32_t> in_memory_replica_count;
  // A former primary keeps its image in memory this long, since it may be elected again.
  Duration eviction_delay = 30s;
  // A primary with more of its image on disk hands over to a follower that has it in memory. Less
  // than this loads about as fast as a hand-over completes.
  uint64_t max_primary_unloaded_bytes = uint64_t{32} << 20;

  StorageOptions storage;
};

}  // namespace minitx
