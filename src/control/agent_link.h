// The connection of a host's agent to the leading manager: offers the host for rebuilds, and
// follows the membership, which names the replicas that the agent must run.
#pragma once

#include <optional>

#include "control/administration_messages.h"
#include "control/message_channel.h"
#include "env/scheduler.h"

namespace minitx {

class AgentLink {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // Precedes each attempt to connect. The result must not be empty.
    virtual std::vector<ManagerConfig> get_managers() = 0;
    // `membership` has version 0 until a manager has answered. The link sets the offer's digest.
    virtual HostOffer create_offer(const Membership& membership) = 0;
    virtual void handle_membership(const Membership& membership) = 0;
  };

  // Sends an offer every `offer_interval`. The references must outlive the link.
  AgentLink(ClusterId cluster_id, Duration offer_interval, Scheduler& scheduler, Network& network,
            Observer& observer);

 private:
  bool handle_message(ByteView message);
  void connect();
  void send_offer();

  const ClusterId cluster_id_;
  const Duration offer_interval_;
  Network& network_;
  Observer& observer_;
  MessageChannel channel_;
  Membership membership_;
  uint64_t membership_digest_ = 0;
  size_t connection_count_ = 0;
  // Sends the next offer or, while one is unanswered, tries the next manager.
  Timer timer_;
};

}  // namespace minitx
