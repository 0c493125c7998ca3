#include "manager/subscriber_set.h"

#include "protocol/transaction_messages.h"

namespace minitx {
namespace {

// An older probe did not concern the failover that ends now.
constexpr Duration kProbeLifetime = 2s;

}  // namespace

void SubscriberSet::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                                      const ClusterState& state) {
  send_failure_entries(*connection, state.failure_log, hello.failure_log);
  // Thousands of subscribers move to a new leader at once.
  const bool is_witness = hello.purpose == ConnectionPurpose::kWitness;
  if (!is_witness && hello.sender_id == compute_membership_digest(state.membership)) {
    send_message(*connection, MembershipUnchanged{});
  } else {
    send_message(*connection, state.membership);
  }
  const auto subscriber = subscribers_.emplace(subscribers_.begin());
  const auto on_message = [this, subscriber](ByteView message) {
    if (const auto claim = decode_message<DataLossClaim>(message)) {
      return detector_.verify_claim(*claim);
    }
    if (const auto reply = decode_message<ProofReply>(message)) {
      detector_.record_proof_reply(*reply);
      poller_.record_reply(subscriber->poll_peer_id, *reply);
      return true;
    }
    if (decode_message<WitnessHeartbeat>(message)) {
      subscriber->channel->send(WitnessHeartbeat{.reaches_leader = true});
      return true;
    }
    if (decode_message<Disconnect>(message)) {
      subscriber->is_running_client = false;
      return true;
    }
    const auto probe = decode_message<SubscriptionProbe>(message);
    if (!probe) return false;
    answer_probe(*subscriber, probe->refresh_id);
    subscriber->probe_time = scheduler_.get_time();
    subscribers_.splice(subscribers_.end(), subscribers_, subscriber);
    return true;
  };
  const auto on_close = [this, subscriber] {
    if (subscriber->is_running_client) poller_.record_lost_client();
    poller_.remove_peer(subscriber->poll_peer_id);
    subscribers_.erase(subscriber);
  };
  subscriber->channel.emplace(on_message, on_close).adopt(std::move(connection));
  // A command has no proofs, and a client without a failure entry has only just started.
  if (is_witness || hello.sender_id != 0) {
    subscriber->poll_peer_id = poller_.add_peer(*subscriber->channel);
    subscriber->is_running_client = true;
  }
  if (hello.failure_log.epoch != 0) poller_.extend_reconnection_period();
}

void SubscriberSet::answer_probe(Subscriber& subscriber, uint64_t refresh_id) {
  subscriber.channel->send(SubscriptionProbe{});
  if (refresh_id <= subscriber.requested_refresh_id) return;
  subscriber.requested_refresh_id = refresh_id;
  // A deposed or replaced leader may have an old membership.
  replicas_.run_when_current(subscriber.lifetime, [&subscriber, refresh_id] {
    subscriber.channel->send(SubscriptionProbe{refresh_id});
  });
}

void SubscriberSet::broadcast_message(ByteView message) {
  const TimePoint min_probe_time = scheduler_.get_time() - kProbeLifetime;
  for (const bool is_waiting : {true, false}) {
    for (Subscriber& subscriber : subscribers_) {
      if ((subscriber.probe_time >= min_probe_time) == is_waiting) {
        subscriber.channel->send_encoded(message);
      }
    }
  }
}

}  // namespace minitx
