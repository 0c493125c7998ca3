// Decides whether a follower has a primary. It combines two sources that use different connections:
// the progress of the replication, and the proxies' reports. See journal/failure-detection.md.
#pragma once

#include "env/network.h"
#include "protocol/silence_detector.h"
#include "replica/replica_options.h"

namespace minitx {

// | The proxies report | The primary is lost                                           |
// | kUnknown           | after primary_timeout without progress                        |
// | kAlive             | after follower_timeout without progress                       |
// | kSilent            | at once, but progress refutes the report: it becomes kUnknown |
// |                    | (as it does during an extra timeout)                          |
// | kExiting           | at once                                                       |
class PrimaryDetector {
 public:
  // `on_change` runs after a change of has_primary or is_monitored, except those of
  // stop_monitoring. The references must outlive the detector.
  PrimaryDetector(const ReplicaOptions& options, Scheduler& scheduler, Network& network,
                  Task on_change);

  void start_monitoring(const std::string& primary_address);
  void stop_monitoring();
  // The primary has shown that it hears the follower.
  void record_progress();
  // See Append::extra_timeout.
  void set_extra_timeout(Duration timeout) { silence_detector_.set_extra_timeout(timeout); }

  // False until the first record_progress.
  bool has_primary() const { return silence_detector_.is_waiting(); }
  // Returns whether the proxies would report a failure, so that rare heartbeats suffice.
  bool is_monitored() const { return has_primary() && state_ == ServerState::kAlive; }

 private:
  void handle_report(ServerState state);
  void set_state(ServerState state);

  const ReplicaOptions& options_;
  Scheduler& scheduler_;
  Network& network_;
  Task on_change_;
  std::string primary_address_;
  ServerState state_ = ServerState::kUnknown;
  std::optional<TimePoint> progress_time_;
  SilenceDetector silence_detector_;
  std::unique_ptr<ServerMonitor> monitor_;
};

}  // namespace minitx
