#include "control/agent_link.h"

#include "control/control_messages.h"

namespace minitx {
namespace {

constexpr Duration kAnswerTimeout = 2s;
// After a refusal, which every standby manager gives, in parts of the offer interval.
constexpr int kRetriesPerOfferInterval = 2;

}  // namespace

AgentLink::AgentLink(ClusterId cluster_id, Duration offer_interval, Scheduler& scheduler,
                     Network& network, Observer& observer)
    : cluster_id_(cluster_id),
      offer_interval_(offer_interval),
      network_(network),
      observer_(observer),
      channel_([this](ByteView message) { return handle_message(message); },
               [this] {
                 timer_.start_after(offer_interval_ / kRetriesPerOfferInterval,
                                    [this] { connect(); });
               }),
      timer_(scheduler) {
  timer_.defer([this] { connect(); });
}

void AgentLink::connect() {
  const std::vector<ManagerConfig> managers = observer_.get_managers();
  channel_.connect(network_, managers[connection_count_++ % managers.size()].address);
  channel_.send(Hello{.cluster_id = cluster_id_, .purpose = ConnectionPurpose::kAdministration});
  send_offer();
}

void AgentLink::send_offer() {
  HostOffer offer = observer_.create_offer(membership_);
  offer.membership_digest = membership_digest_;
  channel_.send(offer);
  timer_.start_after(kAnswerTimeout, [this] { connect(); });
}

bool AgentLink::handle_message(ByteView message) {
  if (decode_message<MembershipUnchanged>(message)) {
    timer_.start_after(offer_interval_, [this] { send_offer(); });
    return true;
  }
  std::optional<Membership> membership = decode_message<Membership>(message);
  if (!membership) return false;
  membership_ = *std::move(membership);
  membership_digest_ = compute_membership_digest(membership_);
  observer_.handle_membership(membership_);
  timer_.defer([this] { send_offer(); });
  return true;
}

}  // namespace minitx
