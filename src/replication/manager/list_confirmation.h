// How a manager without a state learns the list of managers. Its cluster.toml may be outdated or
// edited, and a list other than the cluster's could elect a second leader. Every change of the list
// is synced by a majority of each node, so the manager asks the replicas.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/manager_list.h"
#include "control/membership_messages.h"
#include "env/scheduler.h"
#include "protocol/message_channel.h"

namespace minitx {

class ListConfirmation {
 public:
  // `config` is the manager's cluster.toml. The references must outlive the object.
  ListConfirmation(const ClusterConfig& config, std::string manager_address, Network& network,
                   Task on_confirmed);

  // Asks the replicas of one node, in rotation, and abandons the previous query. Replicas that have
  // a leader, as while managers are pending, do not connect by themselves.
  void query_next_node();
  // Replaces an earlier answer of that replica. Does nothing once there is a result.
  void record_answer(NodeId node_id, const std::string& replica_address,
                     const ReplicaMembership& answer);
  // Returns the first membership of the manager's state, once the replicas of some node have
  // confirmed a list that includes the manager. It has that list, and the nodes of cluster.toml
  // that are neither merely planned nor canceled.
  const std::optional<Membership>& get_initial_membership() const { return initial_membership_; }
  void clear_answers();

 private:
  struct Vote {
    std::vector<std::string> addresses;
    // Otherwise the replica has the list only from its own cluster.toml.
    bool is_stored = false;
  };

  void confirm_list(const ManagerList& list, const Membership& replica_membership);

  const ClusterConfig& config_;
  const std::string manager_address_;
  Network& network_;
  Task on_confirmed_;
  size_t query_count_ = 0;
  std::deque<MessageChannel> channels_;
  // By node id and replica index.
  std::map<NodeId, std::map<size_t, Vote>> votes_;
  // The highest version among the answers. A single replica may have missed a plan.
  Membership latest_membership_;
  std::optional<Membership> initial_membership_;
};

}  // namespace minitx
