// Finds the hosts that run but are many times slower than the others, and moves their primaries.
//
// The evidence is the response times between primaries and their followers. A host is slow if its
// fastest pair is far slower than the median pair of the other hosts. So neither one slow link, nor
// one busy node, nor an overload of the whole cluster marks a host.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "manager/replica_directory.h"

namespace minitx {

// By the names of two hosts, in ascending order.
using PairResponseTimes = std::map<std::pair<std::string, std::string>, Duration>;

std::set<std::string> find_slow_hosts(const PairResponseTimes& response_times,
                                      Duration min_response_time);

class SlowHostDetector {
 public:
  // The references must outlive the detector.
  SlowHostDetector(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                   ReplicaDirectory& replicas);

 private:
  struct Host {
    uint32_t consecutive_count = 0;  // Of the checks that found it slow.
    uint32_t episode_count = 0;
    // It counts as slow until this time.
    TimePoint end_time = TimePoint::min();
  };

  void check_hosts();
  PairResponseTimes collect_response_times() const;
  void record_slow_check(const std::string& name, Host& host);

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  ReplicaDirectory& replicas_;
  std::map<std::string, Host> hosts_;
  Timer timer_;
};

}  // namespace minitx
