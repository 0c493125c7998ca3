// Tests a follower's links to the other followers, which otherwise carry nothing until an election.
// A successor needs them if the old primary's disk cannot sync.
#pragma once

#include <list>

#include "config/cluster_config.h"
#include "env/scheduler.h"
#include "protocol/message_channel.h"

namespace minitx {

class FollowerProber {
 public:
  // A round of probes starts every `round_interval`. `on_majority` is called when has_majority has
  // become true.
  FollowerProber(Scheduler& scheduler, Network& network, Duration round_interval, Task on_majority)
      : network_(network),
        round_interval_(round_interval),
        on_majority_(std::move(on_majority)),
        round_timer_(scheduler) {}

  // Probes the replicas of hello.node_id, unless that has begun. `config` must outlive the prober.
  void start_probes(const ClusterConfig& config, const Hello& hello,
                    const std::string& own_address);
  void stop_probes();
  // Returns whether this replica and the followers that answered in the current round, or in the
  // previous one, are a majority of the node.
  bool has_majority() const { return has_majority_; }

 private:
  void start_round(const ClusterConfig& config);
  void handle_reply(ByteView message);

  Network& network_;
  const Duration round_interval_;
  Task on_majority_;
  Hello hello_;
  std::string own_address_;
  std::list<MessageChannel> channels_;
  size_t missing_answer_count_ = 0;  // For a majority in the current round.
  bool has_majority_ = false;
  Timer round_timer_;
};

}  // namespace minitx
