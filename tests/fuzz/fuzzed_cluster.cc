#include "fuzz/fuzzed_cluster.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "control/backup_messages.h"

namespace minitx {
namespace {

constexpr Duration kStepTimeout = 500ms;
// Covers every item of create_transactions.
constexpr uint64_t kUsedBytes = 256;

std::vector<Minitransaction> create_transactions() {
  const Bytes zeros(8, 0);
  const Bytes mask(8, 0x0f);
  const std::array<AllocationReference, 1> references{{{.result_index = 1}}};
  return {
      Minitransaction().compare(0, 0, zeros).write(0, 0, mask).write(1, 0, mask, mask),
      Minitransaction().compare(0, 0, zeros, mask).read(0, 8, 8).write(1, 0, zeros),
      Minitransaction().add(0, 16, 1).maximize(1, 16, 5).maximize(0, 24, 7),
      Minitransaction().read(0, 0, 32).read(1, 0, 32),
      Minitransaction().allocate(1, 64, 4, 2).write(0, 32, zeros, {}, references),
      Minitransaction().allocate(0, 64, 1, 5).write(0, 40, zeros, {}, references).read(0, 0, 8),
      Minitransaction().compare(0, 0, zeros).write(0, 0, mask),
      Minitransaction()
          .read(1, 0, 128)
          .read_indirect(1, {0, 16}, 8)
          .read_indirect(1, {1, 0, 0xff, 3, 2}, 4),
  };
}

template <typename Request>
Bytes encode_request(const Request& request) {
  return encode(Request::kType, request);
}

}  // namespace

FuzzedCluster::FuzzedCluster(size_t replica_count) {
  GTEST_FLAG_SET(throw_on_failure, true);
  spdlog::set_level(spdlog::level::critical);
  replica_options_.min_retained_log_bytes = 4 << 10;
  replica_options_.max_fragment_bytes = 4 << 10;
  StorageOptions& storage = replica_options_.storage;
  storage.min_segment_bytes = storage.max_segment_bytes = 32 << 10;
  storage.min_checkpoint_log_bytes = storage.max_checkpoint_log_bytes = 128 << 10;
  world_.get_network().assign_client_credential(kFuzzedClientHost);
  start_cluster(replica_count, 2);
}

void FuzzedCluster::edit_messages(MessageEditor& editor, MessageFilter filter) {
  world_.get_network().set_message_editor([&editor, filter](const MessageEvent& event) {
    return filter(event) ? editor.edit_message(event.data) : std::vector{Bytes(event.data)};
  });
}

void FuzzedCluster::start_client() {
  fuzzed_process_.emplace(world_, kFuzzedClientHost);
  fuzzed_coordinator_.emplace(config_, *fuzzed_process_, *fuzzed_process_);
  pending_count_ = 0;
  session_ids_.clear();
  for (int count = 0; count < 3; ++count) {
    session_ids_.push_back(fuzzed_coordinator_->create_session({}));
  }
}

void FuzzedCluster::submit_transactions(Acknowledgment acknowledgment) {
  size_t index = 0;
  for (const Minitransaction& transaction : create_transactions()) {
    const SessionId session_id = session_ids_[index++ % session_ids_.size()];
    if (const auto notice = fuzzed_coordinator_->get_rollback_notice(session_id)) {
      std::ignore = fuzzed_coordinator_->acknowledge_rollback(session_id, notice->failure_epoch);
    }
    ++pending_count_;
    fuzzed_coordinator_->execute(session_id, transaction, {acknowledgment, kStepTimeout},
                                 [this](const TransactionResult&) { --pending_count_; });
  }
}

void FuzzedCluster::kill_client() {
  fuzzed_process_->kill();
  fuzzed_coordinator_.reset();
  fuzzed_process_.reset();
}

void FuzzedCluster::wait_for_results() {
  world_.run_until([this] { return pending_count_ == 0; }, kStepTimeout);
}

void FuzzedCluster::restart_machine(TestMachine& machine) {
  machine.lose_power();
  start_machine(machine);
}

void FuzzedCluster::write_past_checkpoint() {
  for (uint64_t index = 1; index <= 8; ++index) {
    ++pending_count_;
    fuzzed_coordinator_->execute(session_ids_[0],
                                 Minitransaction().write(0, index << 15, Bytes(16 << 10, 1)), {},
                                 [this](const TransactionResult&) { --pending_count_; });
  }
  wait_for_results();
  world_.run_for(50ms);
}

void FuzzedCluster::run_client_scenario() {
  start_client();
  submit_transactions(Acknowledgment::kDurable);
  wait_for_results();
  // The crash loses points on which acknowledged minitransactions depend.
  get_replica(0, 1).disk.stall_for(3ms);
  submit_transactions(Acknowledgment::kEarly);
  world_.run_for(2ms);
  restart_machine(get_replica(0, 1));
  // The client learns the failure entry before node 0 does.
  world_.get_network().block_link(get_manager().address, get_replica(0).address);
  wait_for_results();
  submit_transactions(Acknowledgment::kEarly);
  world_.run_for(2ms);
  world_.get_network().heal_partitions();
  wait_for_results();
  submit_transactions(Acknowledgment::kEarly);
  wait_for_results();
  submit_transactions(Acknowledgment::kDurable);
  world_.run_for(150us);
  kill_client();
}

void FuzzedCluster::send_requests(const std::string& address, const std::vector<Bytes>& requests) {
  bool is_answered = false;
  MessageChannel channel([&](ByteView) { return is_answered = true; }, [&] { is_answered = true; });
  channel.connect(client_process_, address);
  channel.send(
      Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kAdministration});
  for (const Bytes& request : requests) {
    is_answered = !channel.is_open();
    channel.send_encoded(request);
    world_.run_until([&] { return is_answered; }, kStepTimeout);
  }
}

void FuzzedCluster::run_server_scenario() {
  run_client_scenario();
  start_client();
  TestMachine& follower = get_replica(2);
  follower.kill();
  follower.disk.restore_snapshot();
  write_past_checkpoint();
  start_machine(follower);
  world_.run_for(50ms);
  send_requests(
      get_replica(0).address,
      {encode_request(GetReplicaStatus{}), encode_request(SetManagers{{get_manager().address}}),
       encode_request(ReadCheckpointPiece{}),
       encode_request(ReadPersistedLog{get_replica(0).get_status().checkpoint_lsn})});
  get_replica(0).replica->stop([] {});
  submit_transactions(Acknowledgment::kDurable);
  wait_for_results();
  send_requests(get_manager().address,
                {encode_request(GetClusterStatus{}), encode_request(AppendMarker{}),
                 encode_request(EnlargeNode{1, 2 * kNodeBytes}),
                 encode_request(ReplaceReplica{0, follower.address, {"spare:1", "/spare"}}),
                 encode_request(AddNodes{2, {{kNodeBytes, {{"added:1", "/added"}}}}}),
                 encode_request(ResumeNodes{{follower.address}})});
  // A manager without state adopts the replicas' copies.
  get_manager().kill();
  get_manager().disk.restore_snapshot();
  start_machine(get_manager());
  world_.run_for(100ms);
  kill_client();
}

void FuzzedCluster::check_liveness() {
  Minitransaction transaction;
  for (NodeId node_id = 0; node_id < config_.nodes.size(); ++node_id) {
    transaction.read(node_id, 0, kUsedBytes).write(node_id, 0, Bytes(kUsedBytes, 0));
  }
  const TransactionResult result = execute(transaction);
  MINITX_CHECK(result.committed, "another client cannot commit: {}", result.status.message());
  for (TestMachine& machine : machines_) {
    MINITX_CHECK(machine.fatal_error.ok(), "address={} stopped: {}", machine.address,
                 machine.fatal_error.message());
    MINITX_CHECK(world_.run_until([&] { return machine.get_status().lock_count == 0; }, 10s),
                 "locks remain: address={} lock_count={}", machine.address,
                 machine.get_status().lock_count);
  }
}

SimulatedDisk::Snapshot FuzzedCluster::create_data_files() {
  start_client();
  submit_transactions(Acknowledgment::kDurable);
  write_past_checkpoint();
  kill_client();
  run_client_scenario();
  start_client();
  submit_transactions(Acknowledgment::kEarly);
  get_replica(0, 1).process->pause();
  world_.run_for(5ms);
  kill_client();
  return get_replica(0).disk.take_snapshot();
}

MessageCounts count_valid_messages(void (*run_scenario)(MessageEditor&)) {
  MessageEditor editor;
  run_scenario(editor);
  return editor.get_counts();
}

}  // namespace minitx
