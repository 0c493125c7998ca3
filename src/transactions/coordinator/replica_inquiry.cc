#include "coordinator/replica_inquiry.h"

#include "protocol/replica_cursor.h"

namespace minitx {

ReplicaInquiry::ReplicaInquiry(ClusterId cluster_id, const Membership& membership,
                               const FailureLog& failure_log, Scheduler& scheduler,
                               Network& network, Observer& observer)
    : cluster_id_(cluster_id),
      membership_(membership),
      failure_log_(failure_log),
      scheduler_(scheduler),
      observer_(observer),
      channel_(kInquiryPolicy, scheduler, network, *this) {}

void ReplicaInquiry::start_inquiry() {
  if (channel_.get_state() != ChannelState::kStopped || membership_.nodes.empty()) return;
  replica_cursor_ = static_cast<uint32_t>(scheduler_.generate_random());
  channel_.reset_failures();
  open_connection();
}

void ReplicaInquiry::open_connection() {
  const auto [node_id, address] = select_replica(membership_, ++replica_cursor_);
  channel_.connect(address).send(Hello{.cluster_id = cluster_id_,
                                       .purpose = ConnectionPurpose::kSubscriber,
                                       .node_id = node_id,
                                       .sender_id = membership_.version,
                                       .failure_log = failure_log_.create_summary()});
  channel_.await_answer();
}

Status ReplicaInquiry::handle_message(ByteView message) {
  auto managers = decode_message<ManagerAddresses>(message);
  if (!managers) return observer_.merge_message(message);
  cancel_inquiry();
  observer_.handle_manager_addresses(std::move(managers->addresses));
  return {};
}

void ReplicaInquiry::handle_failure(const Status& reason, ChannelState /*last_state*/) {
  channel_.schedule_retry();
  const std::string& address = channel_.get_address();
  observer_.handle_inquiry_failure(
      address, make_error(reason.code(), "replica address={}: {}", address, reason.message()));
}

}  // namespace minitx
