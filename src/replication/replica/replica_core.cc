#include "replica/replica_core.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "control/administration_messages.h"
#include "control/quorum.h"
#include "protocol/node_links.h"
#include "protocol/restore_marker.h"
#include "replica/directory_release.h"
#include "replica/link_probe.h"

namespace minitx {
namespace {

// A primary with fewer LSNs left than this hands over, which starts a new ballot.
constexpr uint64_t kReservedLsnCount = uint64_t{1} << 32;

bool is_sole_replica(const ClusterConfig& config, NodeId node_id) {
  return node_id < config.nodes.size() && config.nodes[node_id].replicas.size() == 1;
}

}  // namespace

ReplicaCore::ReplicaCore(ClusterConfig config, NodeId node_id, std::string address, uint32_t pid,
                         Scheduler& scheduler, Network& network, Disk& disk,
                         const ReplicaOptions& options, FatalErrorCallback on_fatal_error)
    : config_(std::move(config)),
      node_id_(node_id),
      address_(std::move(address)),
      pid_(pid),
      options_(options),
      scheduler_(scheduler),
      network_(network),
      directory_(disk.get_directory()),
      on_fatal_error_(std::move(on_fatal_error)),
      membership_file_(config_.cluster_id, address_, scheduler, disk,
                       [this](Status error) { handle_fatal_error(std::move(error)); }),
      copy_(config_.cluster_id, node_id, compute_replica_id(address_), options_, scheduler, disk,
            *this),
      follower_(options_, scheduler, network, copy_, *this),
      manager_(config_, address_, membership_, failure_log_, options_, scheduler, network, *this),
      acceptor_(
          config_.cluster_id,
          [this](std::unique_ptr<Connection> connection, const Hello& hello) {
            accept_connection(std::move(connection), hello);
          },
          [this] { return proof_relay_.evict_client(); }),
      stop_timer_(scheduler),
      eviction_timer_(scheduler) {}

Status ReplicaCore::start() {
  if (config_.managers.empty()) {
    return {StatusCode::kInvalidArgument, "the cluster has no manager: manager_count=0"};
  }
  MINITX_ASSIGN_OR_RETURN(MembershipRecord record, membership_file_.load_record());
  Status address_status = check_directory_address(record, address_, directory_);
  if (record.is_released && !address_status.ok()) return address_status;
  if (is_rule_enabled(SafetyRule::kStoredMembership)) membership_ = std::move(record.membership);
  if (address_status.ok()) restore_generations(record.generations);
  update_manager_addresses();
  if (membership_.version == 0) membership_.nodes = config_.nodes;
  config_.nodes = membership_.nodes;
  prepare_routes(network_, config_.nodes);
  MINITX_RETURN_IF_ERROR(acceptor_.listen(network_, address_));
  follower_.set_voter(!is_rule_enabled(SafetyRule::kCatchUpBeforeQuorum));
  update_image_location();
  copy_.open(address_status);
  return {};
}

void ReplicaCore::stop(Task on_stopped) {
  is_stopping_ = true;
  on_stopped_ = std::move(on_stopped);
  manager_.retry_managers();
  stop_deadline_ = scheduler_.get_time() + options_.stop_timeout;
  request_exit_permission();
}

bool ReplicaCore::may_get_exit_permission() const {
  if (!is_member(address_)) return false;
  const size_t replica_count = find_node()->replicas.size();
  if (replica_count == get_majority_count(replica_count)) return false;
  if (manager_.is_registered() || manager_.is_reconnecting()) return true;
  // A replica of a working node also waits for a manager to restart or to become the leader.
  const bool is_node_working =
      primary_ ? primary_->get_connected_count() + 1 >= get_majority_count(replica_count)
               : follower_.has_primary();
  const size_t required_manager_count =
      config_.etcd_endpoints.empty() ? get_majority_count(manager_.get_addresses().size()) : 1;
  return (is_node_working || awaits_successor_) &&
         manager_.get_reachable_count() >= required_manager_count;
}

void ReplicaCore::request_exit_permission() {
  if (!may_get_exit_permission()) return start_exit();
  if (scheduler_.get_time() >= stop_deadline_) {
    has_stop_timed_out_ = true;
    spdlog::warn("the other replicas do not serve yet: node_id={} stop_timeout_ms={}", node_id_,
                 options_.stop_timeout / 1ms);
    return start_exit();
  }
  manager_.schedule_report();
  stop_timer_.start_after(options_.stop_report_interval, [this] { request_exit_permission(); });
}

void ReplicaCore::start_exit() {
  if (std::exchange(is_exiting_, true)) return;
  schedule_exit_timeout();
  if (participant_) {
    // Without a successor, no failure entry settles this node's points on the other nodes.
    return participant_->drain_log(options_.disk_stall_timeout,
                                   [this] { start_hand_over("it is exiting"); });
  }
  if (primary_) return start_hand_over("it is exiting");
  follower_.leave_primary();
  continue_exit();
}

bool ReplicaCore::holds_unverified_only_copy() {
  const Storage& storage = copy_.get_storage();
  return is_sole_replica(config_, node_id_) && copy_.is_loaded() && !copy_.is_damaged() &&
         (storage.awaits_verification() || storage.is_repairing());
}

void ReplicaCore::schedule_exit_timeout() {
  const auto get_repair_position = [this] {
    const StorageStatistics statistics = copy_.get_storage().get_statistics();
    return statistics.checkpoint_written_bytes + statistics.scrubbed_bytes;
  };
  stop_timer_.start_after(options_.stop_timeout, [=, this, position = get_repair_position()] {
    if (holds_unverified_only_copy() ||
        (copy_.get_storage().is_repairing() && copy_.is_disk_healthy() &&
         get_repair_position() != position)) {
      return schedule_exit_timeout();
    }
    has_stop_timed_out_ = true;
    spdlog::error(
        "the replica exits before its disk has stored everything: node_id={} stop_timeout_ms={}",
        node_id_, options_.stop_timeout / 1ms);
    if (on_stopped_) std::exchange(on_stopped_, nullptr)();
  });
}

void ReplicaCore::continue_exit() {
  if (!is_exiting_ || !on_stopped_ || primary_ || !follower_.is_fenced()) return;
  // A copy that is not loaded has nothing unsynced, unless it is being truncated.
  if (copy_.is_busy() && follower_.is_voter()) return;
  if (copy_.is_loaded()) {
    copy_.flush_log();
    // Memory may hold the only intact copy of what is damaged or being repaired. A full disk
    // must not hide that, so this precedes the wait for the sync.
    if (!copy_.get_storage().verify_files(is_sole_replica(config_, node_id_))) return;
    if (copy_.get_log().get_synced_lsn() < copy_.get_log().get_last_lsn()) return;
    // The directory of a stopped replica shares no file with another.
    if (copy_.get_storage().get_journal_link().is_changing()) return;
    if (copy_.get_storage().is_repairing() && !copy_.is_damaged()) {
      return copy_.get_storage().expedite_repair();
    }
  }
  manager_.schedule_report();
  membership_file_.rewrite_invalid_copies([this] {
    if (on_stopped_) stop_timer_.defer(std::exchange(on_stopped_, nullptr));
  });
}

const NodeConfig* ReplicaCore::find_node() const {
  return node_id_ < config_.nodes.size() ? &config_.nodes[node_id_] : nullptr;
}

bool ReplicaCore::is_member(const std::string& address) const {
  const NodeConfig* node = find_node();
  return node != nullptr &&
         std::any_of(node->replicas.begin(), node->replicas.end(),
                     [&](const ReplicaConfig& replica) { return replica.address == address; });
}

Hello ReplicaCore::create_hello(ConnectionPurpose purpose) const {
  return {.cluster_id = config_.cluster_id,
          .purpose = purpose,
          .node_id = node_id_,
          .sender_id = ballot_,
          .failure_log = failure_log_.create_summary()};
}

// A peer that knows `entry`, and so the primary, comes here only if it cannot reach that primary.
bool ReplicaCore::should_relay_peer(const Hello& hello, const FailureEntry& entry) {
  // The route needs one more socket, to the primary.
  const bool may_relay_client = hello.purpose == ConnectionPurpose::kRelayedClient &&
                                hello.node_id == node_id_ &&
                                acceptor_.check_capacity(/*socket_count=*/1).ok();
  if (hello.purpose != ConnectionPurpose::kPeer && !may_relay_client) return false;
  if (hello.node_id == node_id_ &&
      (participant_ || !follower_.has_primary() || entry.ballot != ballot_)) {
    return false;
  }
  return entry.primary_address != address_ &&
         hello.failure_log.epoch >= failure_log_.get_entry_epoch(entry);
}

bool ReplicaCore::lacks_restore_marker() const {
  return membership_file_.get_backup_id() != 0 &&
         list_backup_ids(config_.cluster_id, failure_log_.get_entries_after(0)).empty();
}

void ReplicaCore::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello) {
  if (hello.purpose == ConnectionPurpose::kSubscriber) {
    if (!lacks_restore_marker()) send_failure_entries(*connection, failure_log_, hello.failure_log);
    if (hello.sender_id < membership_.version) {
      send_message(*connection, membership_);
    }
    return send_message(*connection, ManagerAddresses{manager_.get_addresses()});
  }
  if (hello.purpose == ConnectionPurpose::kWitness) {
    if (lacks_restore_marker()) return;
    return proof_relay_.accept_connection(std::move(connection), hello);
  }
  if (const FailureEntry* entry = failure_log_.find_latest_entry(hello.node_id);
      entry != nullptr && should_relay_peer(hello, *entry)) {
    return peer_relay_.accept_connection(std::move(connection), hello, entry->primary_address);
  }
  if (hello.node_id != node_id_ || hello.purpose == ConnectionPurpose::kControl ||
      (hello.purpose >= ConnectionPurpose::kLeaderWatch &&
       hello.purpose != ConnectionPurpose::kRelayedClient)) {
    return send_refusal(
        *connection,
        make_error(StatusCode::kFailedPrecondition,
                   "the server is a replica of another node: address={} "
                   "node_id={} requested_node_id={} purpose={}",
                   address_, node_id_, hello.node_id, static_cast<int>(hello.purpose)));
  }
  if (hello.purpose == ConnectionPurpose::kReplication) {
    return accept_primary(std::move(connection), hello);
  }
  if (hello.purpose == ConnectionPurpose::kAdministration) {
    return accept_tool(std::move(connection));
  }
  if (participant_) check_witness(hello);
  if (participant_) return participant_->accept_connection(std::move(connection), hello);
  merge_logged_failures();
  if (!lacks_restore_marker()) send_failure_entries(*connection, failure_log_, hello.failure_log);
  send_refusal(*connection,
               make_error(StatusCode::kUnavailable,
                          "the replica is not the serving primary: node_id={} address={}", node_id_,
                          address_));
}

void ReplicaCore::check_witness(const Hello& hello) {
  ForkDetector& detector = copy_.get_fork_detector();
  const LogDigest digest = prover_.verify_position(node_id_, hello.seen_lsn, hello.position_proof,
                                                   copy_.get_failure_log());
  if (digest != 0) detector.check_witnessed_lsn(hello.seen_lsn, digest);
  if (hello.purpose == ConnectionPurpose::kPeer)
    detector.check_witnessed_lsn(hello.known_persisted_lsn, /*digest=*/0);
  if (detector.get_conflict_lsn() != 0) step_down();
}

void ReplicaCore::accept_primary(std::unique_ptr<Connection> connection, const Hello& hello) {
  const auto ballot = static_cast<Ballot>(hello.sender_id);
  if (hello.sender_id != compute_primary_id(ballot, address_)) return;
  if (ballot < ballot_) return send_message(*connection, Depose{ballot_});
  const bool is_ballot_known =
      has_current_ballot_ || !is_rule_enabled(SafetyRule::kCatchUpBeforeQuorum);
  if (ballot > kMaxBallot || !is_ballot_known || is_exiting_) return;
  raise_ballot(ballot);
  if (primary_) return;
  // This ends an import whose connection is dead, so that a later attempt finds the copy idle.
  follower_.disconnect();
  if (copy_.is_busy() || !follower_.is_fenced()) return;
  follower_.accept_connection(std::move(connection), ballot_);
}

void ReplicaCore::accept_tool(std::unique_ptr<Connection> connection) {
  const uint64_t id = next_tool_id_++;
  auto on_message = [this, id, probe = std::unique_ptr<LinkProbe>()](ByteView message) mutable {
    if (BackupSource::is_request(message)) return handle_backup_request(id, message);
    if (auto request = decode_message<ProbeLinks>(message); request && find_node() != nullptr) {
      if (request->standby_addresses.size() > kMaxManagerCount) return false;
      // The idle connection to a manager spares it a handshake with every replica.
      std::erase_if(request->standby_addresses, [this](const std::string& address) {
        return manager_.is_manager_answering(address);
      });
      const auto send_reply = [this, id](const std::vector<std::string>& addresses) {
        ReplicaStatus status = create_report().status;
        status.problem = addresses.empty()
                             ? ""
                             : fmt::format("does not reach {}, so a failover may wait",
                                           fmt::join(addresses, ", "));
        tools_.at(id).send(ReplicaStatusReply{status});
      };
      probe = std::make_unique<LinkProbe>(
          scheduler_, network_, create_hello(ConnectionPurpose::kAdministration), *find_node(),
          address_, request->standby_addresses, send_reply);
      return true;
    }
    if (const auto check = decode_message<CheckNodeSize>(message)) {
      ReplicaStatus status = get_status();
      status.problem = MemoryImage::check_mappable(check->size_bytes).message();
      tools_.at(id).send(ReplicaStatusReply{status});
      return true;
    }
    if (const auto request = decode_message<SetManagers>(message)) {
      const Status status = change_managers(id, *request);
      if (!status.ok()) send_refusal(tools_.at(id).get_connection(), status);
      return status.ok();
    }
    if (!decode_message<GetReplicaStatus>(message)) return false;
    tools_.at(id).send(ReplicaStatusReply{get_status()});
    return true;
  };
  const auto on_close = [this, id] { close_tool(id); };
  tools_.try_emplace(id, std::move(on_message), on_close)
      .first->second.adopt(std::move(connection));
}

bool ReplicaCore::handle_backup_request(uint64_t tool_id, ByteView message) {
  MessageChannel& channel = tools_.at(tool_id);
  if (!participant_) {
    send_refusal(channel.get_connection(),
                 {StatusCode::kUnavailable, "the replica is not the serving primary"});
    return false;
  }
  return backup_sources_.try_emplace(tool_id, scheduler_, copy_, channel)
      .first->second.handle_request(message);
}

void ReplicaCore::close_tool(uint64_t tool_id) {
  backup_sources_.erase(tool_id);
  tools_.erase(tool_id);
}

void ReplicaCore::raise_ballot(Ballot ballot) {
  if (ballot <= ballot_) return;
  ballot_ = copy_.raise_ballot(ballot);
  publish_ballot_tag();
  step_down();
  follower_.disconnect();
}

void ReplicaCore::publish_ballot_tag() {
  network_.publish_ballot_tag(make_ballot_tag(follower_.get_incarnation(), ballot_),
                              follower_.get_log_end());
}

bool ReplicaCore::handle_message(const Promote& promotion) {
  if (promotion.ballot != ballot_ || primary_ || is_exiting_ || !follower_.is_fenced() ||
      !copy_.is_intact() || copy_.get_log().get_last_lsn() != promotion.last_lsn ||
      get_lsn_ballot(promotion.last_lsn) >= ballot_ || !is_member(address_)) {
    return true;
  }
  ForkDetector& detector = copy_.get_fork_detector();
  for (const LogPosition& position : promotion.positions) detector.check_position(position);
  if (detector.get_conflict_lsn() != 0) {
    manager_.schedule_report();
    return true;
  }
  spdlog::info("the replica is promoted: node_id={} ballot={} last_lsn={:#x}", node_id_, ballot_,
               promotion.last_lsn);
  ++promotion_count_;
  follower_.set_voter(true);
  has_reported_end_lsn_ = false;
  primary_ = std::make_unique<Primary>(create_hello(ConnectionPurpose::kReplication), address_,
                                       promotion, options_, scheduler_, replication_network_, copy_,
                                       static_cast<Primary::Observer&>(*this));
  primary_->update_followers(*find_node());
  update_image_location();
  manager_.schedule_report();
  return true;
}

void ReplicaCore::handle_follower_change() {
  publish_ballot_tag();
  manager_.schedule_report();
  continue_exit();
  if (follower_.is_hand_over_requested() && find_node() != nullptr) {
    follower_prober_.start_probes(config_, create_hello(ConnectionPurpose::kAdministration),
                                  address_);
  } else {
    follower_prober_.stop_probes();
  }
  const bool is_candidate =
      !primary_ && !is_stopping_ && follower_.is_voter() && !follower_.has_primary();
  if (!is_candidate || find_node() == nullptr) return;
  for (const ReplicaConfig& replica : find_node()->replicas) {
    if (replica.address != address_) replication_network_.preconnect(replica.address);
  }
}

bool ReplicaCore::accept_generation(const std::string& address, Generation generation) {
  const std::vector<ReplicaConfig>& replicas = find_node()->replicas;
  const size_t index =
      std::ranges::find(replicas, address, &ReplicaConfig::address) - replicas.begin();
  generations_.resize(std::max(generations_.size(), index + 1));
  generations_[index] = std::max(generations_[index], generation);
  return generations_[index] == generation;
}

void ReplicaCore::handle_log_progress() {
  if (participant_) {
    if (participant_->is_deposed()) return start_hand_over("another primary has been elected");
    if (get_lsn_index(primary_->get_last_lsn()) > kMaxLsnIndex - kReservedLsnCount) {
      return start_hand_over("its ballot has few LSNs left");
    }
    participant_->handle_log_progress();
  } else if (primary_->is_established() && !std::exchange(has_reported_end_lsn_, true)) {
    manager_.schedule_report();
  }
}

void ReplicaCore::start_serving() {
  if (!primary_ || participant_ || primary_->is_handing_over() || !primary_->is_established()) {
    return;
  }
  merge_logged_failures();
  const FailureEntry* entry = failure_log_.find_latest_entry(node_id_);
  if (entry == nullptr || entry->ballot != ballot_) return;
  if (!copy_.get_applier().is_idle()) {
    return copy_.get_applier().run_when_applied([this] { start_serving(); });
  }
  spdlog::info("the primary serves: node_id={} ballot={} failure_epoch={}", node_id_, ballot_,
               failure_log_.get_epoch());
  participant_ = std::make_unique<Participant>(node_id_, config_, failure_log_, copy_.get_state(),
                                               *primary_, scheduler_, network_);
  participant_->update_membership(membership_);
  manager_.schedule_report();
}

void ReplicaCore::start_hand_over(std::string_view reason) {
  if (primary_->is_handing_over()) return;
  spdlog::info("the primary hands over because {}: node_id={} ballot={}", reason, node_id_,
               ballot_);
  participant_.reset();
  primary_->start_hand_over();
}

void ReplicaCore::handle_term_end(Ballot ballot) {
  raise_ballot(ballot);
  step_down();
}

void ReplicaCore::step_down() {
  if (!primary_) return;
  spdlog::info("the primary steps down: node_id={} ballot={}", node_id_, primary_->get_ballot());
  participant_.reset();
  while (!backup_sources_.empty()) close_tool(backup_sources_.begin()->first);
  copy_.flush_log();
  if (copy_.get_fork_detector().get_conflict_lsn() != 0) follower_.set_voter(false);
  awaits_successor_ = is_stopping_;
  primary_.reset();
  eviction_timer_.start_after(options_.eviction_delay, [this] { update_image_location(); });
  manager_.schedule_report();
  continue_exit();
}

// An election among equal logs chooses the first replica, so one on disk is the last choice.
void ReplicaCore::update_image_location() {
  const NodeConfig* node = find_node();
  if (node == nullptr) return;
  // A replay that repeats an enlargement would otherwise map both sizes.
  copy_.get_storage().reserve_image(node->size_bytes);
  const auto replica = std::ranges::find(node->replicas, address_, &ReplicaConfig::address);
  const auto index = static_cast<size_t>(replica - node->replicas.begin());
  const size_t in_memory_count =
      options_.in_memory_replica_count.value_or(get_majority_count(node->replicas.size()));
  copy_.set_image_on_disk(index >= in_memory_count && !primary_ && !eviction_timer_.is_pending());
}

void ReplicaCore::handle_copy_change() {
  raise_ballot(copy_.raise_ballot(0));
  follower_.handle_copy_change();
  if (!is_rule_enabled(SafetyRule::kCatchUpBeforeQuorum)) follower_.set_voter(true);
  check_missing_copy();
  if (copy_.is_loaded()) store_membership();
  manager_.start();
  manager_.schedule_report();
  continue_exit();
}

void ReplicaCore::check_missing_copy() {
  const Status& reason = copy_.get_missing_reason();
  if (reason.ok() || find_node() == nullptr || find_node()->replicas.size() > 1) return;
  handle_fatal_error(make_error(
      reason.code(), "the node's only replica has no usable data directory: node_id={}: {}",
      node_id_, reason.message()));
}

void ReplicaCore::handle_copy_loss() {
  step_down();
  follower_.disconnect();
}

void ReplicaCore::handle_sealed_batch(ByteView batch) {
  if (primary_) primary_->handle_sealed_batch(batch);
}

void ReplicaCore::handle_storage_progress() {
  if (primary_) return primary_->handle_storage_progress();
  follower_.handle_storage_progress();
  continue_exit();
}

void ReplicaCore::handle_image_progress() {
  if (participant_) participant_->handle_image_progress();
}

void ReplicaCore::handle_fatal_error(Status error) {
  if (on_fatal_error_) std::exchange(on_fatal_error_, nullptr)(std::move(error));
}

}  // namespace minitx
