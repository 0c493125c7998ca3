#include "coordinator/replica_inquiry.h"

#include "base/errors.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr Duration kInitialBackoff = 2ms;
constexpr Duration kMaxBackoff = 500ms;
constexpr Duration kInitialAnswerTimeout = 500ms;
constexpr Duration kMaxAnswerTimeout = 4s;

}  // namespace

ReplicaInquiry::ReplicaInquiry(ClusterId cluster_id, const Membership& membership,
                               const FailureLog& failure_log, Scheduler& scheduler,
                               Network& network, Observer& observer)
    : cluster_id_(cluster_id),
      membership_(membership),
      failure_log_(failure_log),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      timer_(scheduler) {}

void ReplicaInquiry::start_inquiry() {
  if (timer_.is_pending() || membership_.nodes.empty()) return;
  replica_cursor_ = static_cast<uint32_t>(scheduler_.generate_random());
  failure_count_ = timeout_count_ = 0;
  open_connection();
}

void ReplicaInquiry::cancel_inquiry() {
  connection_.reset();
  timer_.cancel();
}

void ReplicaInquiry::open_connection() {
  const size_t node_count = membership_.nodes.size();
  const auto node_id = static_cast<NodeId>(++replica_cursor_ % node_count);
  const std::vector<ReplicaConfig>& replicas = membership_.nodes[node_id].replicas;
  // Replicas with the same index often share a host, so the index changes with the node too.
  address_ = replicas[(replica_cursor_ / node_count + node_id) % replicas.size()].address;
  connection_ = network_.connect(address_, *this);
  send_message(*connection_, Hello{.cluster_id = cluster_id_,
                                   .purpose = ConnectionPurpose::kSubscriber,
                                   .node_id = node_id,
                                   .sender_id = membership_.version,
                                   .failure_log = failure_log_.create_summary()});
  const Duration timeout =
      double_duration(kInitialAnswerTimeout, timeout_count_, kMaxAnswerTimeout);
  timer_.start_after(timeout, [this, timeout] {
    ++timeout_count_;
    handle_close(make_error(StatusCode::kUnavailable, "no answer: timeout_ms={}", timeout / 1ms));
  });
}

void ReplicaInquiry::handle_message(ByteView message) {
  if (const auto entries = decode_message<FailureEntries>(message)) {
    if (const Status status = observer_.merge_failure_entries(*entries); !status.ok()) {
      handle_close(status);
    }
  } else if (auto membership = decode_message<Membership>(message)) {
    if (const Status status = observer_.merge_membership(*std::move(membership)); !status.ok()) {
      handle_close(status);
    }
  } else if (auto managers = decode_message<ManagerAddresses>(message)) {
    cancel_inquiry();
    observer_.handle_manager_addresses(std::move(managers->addresses));
  } else if (const auto refusal = decode_message<Refusal>(message)) {
    handle_close({refusal->code, refusal->message});
  } else {
    handle_close(make_error(StatusCode::kInvalidArgument, "unexpected message: type={}",
                            get_message_type(message)));
  }
}

void ReplicaInquiry::handle_close(const Status& reason) {
  const Status error =
      make_error(reason.code(), "replica address={}: {}", address_, reason.message());
  connection_.reset();
  timer_.start_after(draw_backoff(scheduler_, kInitialBackoff, failure_count_++, kMaxBackoff),
                     [this] { open_connection(); });
  observer_.handle_inquiry_failure(address_, error);
}

}  // namespace minitx
