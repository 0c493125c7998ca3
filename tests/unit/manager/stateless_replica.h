// Stands in for the only replica of node 0, toward one manager. It confirms the list in that
// manager's file and every membership, but stores nothing, so no manager can recover a state from
// it.
#pragma once

#include "control/control_messages.h"
#include "control/membership_messages.h"
#include "protocol/message_channel.h"
#include "simulated_env/disk.h"

namespace minitx {

class StatelessReplica {
 public:
  // `process` must outlive the replica.
  StatelessReplica(ClusterConfig config, std::string manager_address, SimulatedProcess& process)
      : config_(std::move(config)),
        manager_address_(std::move(manager_address)),
        process_(process),
        timer_(process) {
    schedule_registration();
  }

  void request_admission() {
    send_registration();
    channel_.send(Report{.status = {.role = ReplicaRole::kRecovering}});
    awaits_admission_ = true;
  }
  bool awaits_admission() const { return awaits_admission_; }

 private:
  void schedule_registration() {
    awaits_admission_ = false;
    timer_.start_after(20ms, [this] { send_registration(); });
  }

  void send_registration() {
    timer_.cancel();
    channel_.connect(process_, manager_address_);
    channel_.send(Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kControl});
    channel_.send(Registration{config_.nodes[0].replicas[0].address});
  }

  bool handle_message(ByteView message) {
    if (decode_message<GetReplicaMembership>(message)) {
      channel_.send(
          ReplicaMembership{{0, config_.nodes}, list_manager_addresses(config_.managers)});
    } else if (const auto membership = decode_message<Membership>(message)) {
      awaits_admission_ = false;
      channel_.send(MembershipSynced{membership->version});
    }
    return true;
  }

  const ClusterConfig config_;
  const std::string manager_address_;
  SimulatedProcess& process_;
  bool awaits_admission_ = false;
  MessageChannel channel_{[this](ByteView message) { return handle_message(message); },
                          [this] { schedule_registration(); }};
  Timer timer_;
};

}  // namespace minitx
