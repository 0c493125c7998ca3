// What a manager does while it leads: serves replicas, subscribers and administration tools.
#pragma once

#include <map>

#include "control/hello_acceptor.h"
#include "manager/consensus.h"
#include "manager/membership_controller.h"
#include "manager/move_controller.h"
#include "manager/replica_directory.h"
#include "manager/subscriber_set.h"

namespace minitx {

class Leader final : private ReplicaDirectory::Observer {
 public:
  // `consensus` is null with etcd. It and the references must outlive the leader.
  Leader(std::string address, uint32_t pid, const ManagerOptions& options, Scheduler& scheduler,
         StateKeeper& keeper, const Consensus* consensus, HelloAcceptor& acceptor);

  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello);
  void handle_stored_change(const StateChange& change);
  ClusterStatus get_cluster_status() const;
  ReplicaDirectory& get_replicas() { return replicas_; }

 private:
  using ChannelId = uint64_t;
  struct Tool {
    Tool(Leader& leader, ChannelId id);

    MessageChannel channel;
    bool has_request = false;
  };

  void handle_membership_sync() override { membership_.handle_membership_sync(); }
  void handle_planned_replica(const std::string& address) override {
    membership_.handle_planned_replica(address);
  }
  bool is_node_addition_synced(NodeId node_id) override {
    return membership_.is_node_addition_synced(node_id);
  }

  bool handle_tool_message(ChannelId id, ByteView message);
  Status handle_request(ChannelId id, const GetClusterStatus& request);
  Status handle_request(ChannelId id, const ResumeNodes& request);
  Status handle_request(ChannelId id, const AppendMarker& request);
  Status handle_request(ChannelId id, const StoreEvidence& request);
  template <typename MembershipRequest>
  Status handle_request(ChannelId id, const MembershipRequest& request);
  void schedule_marker_repair(FailureEpoch client_epoch);
  Status check_adoption() const;
  void send_change_reply(ChannelId id);
  void reply_when_stored(ChannelId id);
  template <typename Reply>
  void send_reply(ChannelId id, const Reply& reply);

  std::string address_;
  uint32_t pid_;
  StateKeeper& keeper_;
  const Consensus* consensus_;
  HelloAcceptor& acceptor_;
  ReplicaDirectory replicas_;
  MembershipController membership_;
  MoveController moves_;
  SubscriberSet subscribers_;
  ChannelId next_channel_id_ = 0;
  std::map<ChannelId, Tool> tools_;
  FailureEpoch highest_client_epoch_ = 0;
  size_t repaired_marker_count_ = 0;
  Timer marker_timer_;
};

}  // namespace minitx
