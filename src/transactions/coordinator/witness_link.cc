#include "coordinator/witness_link.h"

#include "coordinator/replica_cursor.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr Duration kInitialBackoff = 2ms;
// Below ManagerOptions::client_reconnect_timeout. The first attempt also waits this long, so that
// a change of the leading manager usually opens no connection.
constexpr Duration kMaxBackoff = 250ms;
constexpr Duration kInitialAnswerTimeout = 250ms;
constexpr Duration kMaxAnswerTimeout = 2s;

}  // namespace

WitnessLink::WitnessLink(ClusterId cluster_id, const Membership& membership,
                         const FailureLog& failure_log, Scheduler& scheduler, Network& network,
                         Observer& observer)
    : cluster_id_(cluster_id),
      membership_(membership),
      failure_log_(failure_log),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      channel_(
          [this](ByteView message) {
            return dispatch_message<WitnessHeartbeat, FailureEntries, ProofRequest>(
                message, [this](const auto& decoded) { return handle_message(decoded); });
          },
          [this] { try_next_replica(); }),
      timer_(scheduler) {}

void WitnessLink::start() {
  // A client without a failure entry has used no node.
  if (timer_.is_pending() || membership_.nodes.empty() || failure_log_.get_epoch() == 0) return;
  failure_count_ = timeout_count_ = 0;
  timer_.start_after(kMaxBackoff, [this] {
    replica_cursor_ = static_cast<uint32_t>(scheduler_.generate_random());
    open_connection();
  });
}

void WitnessLink::stop() {
  channel_.close();
  has_answer_ = false;
  timer_.cancel();
}

void WitnessLink::send_claim(const DataLossClaim& claim) {
  if (has_answer_) channel_.send(claim);
}

void WitnessLink::open_connection() {
  const SelectedReplica replica = select_replica(membership_, ++replica_cursor_);
  channel_.connect(network_, replica.address);
  channel_.send(Hello{.cluster_id = cluster_id_,
                      .purpose = ConnectionPurpose::kWitness,
                      .node_id = replica.node_id,
                      .failure_log = failure_log_.create_summary()});
  send_heartbeat(double_duration(kInitialAnswerTimeout, timeout_count_, kMaxAnswerTimeout));
}

void WitnessLink::send_heartbeat(Duration timeout) {
  channel_.send(WitnessHeartbeat{});
  timer_.start_after(timeout, [this] {
    ++timeout_count_;
    try_next_replica();
  });
}

bool WitnessLink::handle_message(const WitnessHeartbeat& /*heartbeat*/) {
  failure_count_ = timeout_count_ = 0;
  timer_.start_after(kWitnessHeartbeatInterval, [this] { send_heartbeat(kMaxAnswerTimeout); });
  has_answer_ = true;
  observer_.claim_data_losses();
  return true;
}

bool WitnessLink::handle_message(const FailureEntries& entries) {
  return observer_.merge_failure_entries(entries).ok();
}

bool WitnessLink::handle_message(const ProofRequest& request) {
  has_answer_ = true;
  channel_.send(observer_.answer_proof_request(request));
  return true;
}

void WitnessLink::try_next_replica() {
  stop();
  timer_.start_after(draw_backoff(scheduler_, kInitialBackoff, failure_count_++, kMaxBackoff),
                     [this] { open_connection(); });
}

}  // namespace minitx
