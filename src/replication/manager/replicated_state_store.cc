#include "manager/replicated_state_store.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "control/manager_list.h"
#include "manager/cluster_state.h"

namespace minitx {
namespace {

constexpr char kNextListKey[] = "next_manager_list";

}  // namespace

ReplicatedStateStore::ReplicatedStateStore(const ClusterConfig& config, std::string address,
                                           const ManagerOptions& options, Scheduler& scheduler,
                                           Network& network, StateStore& local_store,
                                           Observer& observer)
    : cluster_id_(config.cluster_id),
      file_list_(make_manager_list(config.managers)),
      address_(std::move(address)),
      options_(options),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      copy_(scheduler, local_store, [this] { handle_write(); }),
      evidence_reporter_(
          cluster_id_, scheduler, network, copy_,
          [this] { return consensus_ ? consensus_->find_leader_address() : nullptr; }),
      callback_timer_(scheduler) {}

void ReplicatedStateStore::start() {
  copy_.load_state([this](Status status) {
    if (status.ok()) status = start_consensus();
    if (!status.ok()) observer_.handle_fatal_error(std::move(status));
  });
}

Status ReplicatedStateStore::start_consensus() {
  // Another cluster's state could otherwise win an election, and overwrite the other copies.
  MINITX_RETURN_IF_ERROR(decode_state(cluster_id_, copy_.get_values()).status());
  copy_.bind_address(address_);
  evidence_reporter_.schedule_report();
  const ManagerList& stored_list = copy_.get_manager_list();
  const bool has_state = copy_.get_position().version != 0;
  // The releases up to 0.3.0 stored no list, or only one that differed from that of the file.
  const bool uses_file =
      stored_list.addresses.empty() || copy_.is_override_obsolete(file_list_.addresses);
  const ManagerList list = uses_file ? file_list_ : stored_list;
  if (has_state && check_addresses(list.addresses).ok()) {
    if (list.addresses != file_list_.addresses) {
      spdlog::warn("the manager uses its stored list, from which cluster.toml differs: managers={}",
                   absl::StrJoin(list.addresses, ","));
    }
    start_with_list(list);
  } else if (confirmed_list_) {
    start_with_list(*confirmed_list_);
  } else {
    awaits_list_ = true;
    observer_.handle_missing_list();
  }
  return {};
}

void ReplicatedStateStore::confirm_list(const ManagerList& list) {
  confirmed_list_ = list;
  if (awaits_list_) start_with_list(list);
}

void ReplicatedStateStore::start_with_list(const ManagerList& list) {
  awaits_list_ = false;
  // handle_write starts the consensus once the list is stored.
  copy_.set_manager_list(list);
  if (copy_.is_stored()) restart_consensus();
}

Status ReplicatedStateStore::check_addresses(const std::vector<std::string>& addresses) const {
  MINITX_RETURN_IF_ERROR(check_manager_addresses(addresses));
  if (std::ranges::count(addresses, address_) != 0) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the managers must include this one: address={} managers={}", address_,
                    absl::StrJoin(addresses, ","));
}

void ReplicatedStateStore::adopt_list(ManagerList list) {
  copy_.set_manager_list(merge_former_addresses(std::move(list), copy_.get_manager_list()));
  // After a crash, the only manager would lead alone again. It therefore waits for handle_write.
  if (consensus_->get_list().addresses.size() > 1) restart_consensus();
}

void ReplicatedStateStore::restart_consensus() {
  const ManagerList& list = copy_.get_manager_list();
  if (consensus_ && consensus_->get_list() == list) return;
  const size_t own_index = std::ranges::find(list.addresses, address_) - list.addresses.begin();
  const std::unique_ptr<Consensus> old_consensus = std::move(consensus_);
  consensus_ =
      std::make_unique<Consensus>(cluster_id_, list, own_index, options_, scheduler_, network_,
                                  copy_, static_cast<Consensus::Observer&>(*this));
  if (!old_consensus) return;
  spdlog::info("the managers have changed: managers={}", absl::StrJoin(list.addresses, ","));
  consensus_->inherit_promises(*old_consensus);
  if (old_consensus->is_leader()) handle_term_end();
}

Status ReplicatedStateStore::change_addresses(const SetManagers& request) {
  if (!consensus_) return {StatusCode::kUnavailable, kUnconfirmedManagerReason};
  const ManagerList& list = consensus_->get_list();
  if (request.addresses == list.addresses) return {};
  MINITX_ASSIGN_OR_RETURN(const size_t index, find_replaced_manager(list, request.addresses));
  if (list.addresses[index] == address_ || consensus_->get_peers().find_status(index) != nullptr) {
    return make_error(StatusCode::kUnavailable, "the manager to replace is running: address={}",
                      list.addresses[index]);
  }
  if (!consensus_->is_leader() || find_next_list()) {
    return make_error(StatusCode::kUnavailable, "the manager is not the leader: address={}",
                      address_);
  }
  consensus_->start_commit(
      {{kNextListKey, encode(merge_former_addresses({request.addresses}, list))}}, index);
  handle_term_end();
  return {};
}

std::optional<ManagerList> ReplicatedStateStore::find_next_list() const {
  const auto value = copy_.get_values().find(kNextListKey);
  if (value == copy_.get_values().end()) return std::nullopt;
  std::optional<ManagerList> list = decode<ManagerList>(value->second);
  const ManagerList& current = consensus_->get_list();
  const bool is_next =
      list && is_successor(*list, current) && find_replaced_manager(current, list->addresses).ok();
  return is_next ? list : std::nullopt;
}

void ReplicatedStateStore::accept_connection(std::unique_ptr<Connection> connection,
                                             const Hello& hello) {
  if (!consensus_ && !awaits_list_) return;
  const auto added = new_connections_.emplace(new_connections_.end());
  const auto on_message = [this, added, index = hello.sender_id](ByteView message) {
    return handle_first_message(added, index, message);
  };
  const auto on_close = [this, added] { new_connections_.erase(added); };
  added->channel.emplace(on_message, on_close).adopt(std::move(connection));
}

// Returning false removes `connection`, also after its channel has been released.
bool ReplicatedStateStore::handle_first_message(NewConnectionIterator connection,
                                                uint64_t sender_index, ByteView message) {
  MessageChannel& channel = *connection->channel;
  Status status;
  if (const auto list = decode_message<ManagerList>(message)) {
    status = admit_peer(sender_index, *list, channel);
  } else if (const auto request = decode_message<SetManagers>(message)) {
    status = change_addresses(*request);
    if (status.ok()) {
      connection->requested_addresses = request->addresses;
      handle_write();
      return true;
    }
  } else if (decode_message<CheckManagerDisk>(message) && consensus_) {
    connection->awaits_disk_check = !copy_.check_disk();
    if (!connection->awaits_disk_check) answer_disk_check(channel);
    return true;
  }
  if (!status.ok()) send_refusal(channel.get_connection(), status);
  return false;
}

// Managers with different lists could form two majorities, so they do not talk.
Status ReplicatedStateStore::admit_peer(uint64_t index, const ManagerList& list,
                                        MessageChannel& channel) {
  const std::vector<std::string>& addresses = list.addresses;
  // A peer connects only with a stored or confirmed list. This manager connects back to it.
  if (!consensus_) {
    MINITX_RETURN_IF_ERROR(check_addresses(addresses));
    if (awaits_list_ && !is_outdated(addresses, file_list_)) start_with_list(list);
    return {};
  }
  if (addresses == copy_.get_manager_list().addresses ||
      is_successor(list, copy_.get_manager_list())) {
    MINITX_RETURN_IF_ERROR(check_addresses(addresses));
    adopt_list(list);
    if (addresses != consensus_->get_list().addresses) {
      return make_error(StatusCode::kUnavailable,
                        "the manager is storing the new list of managers: address={}", address_);
    }
  }
  ManagerPeers& peers = consensus_->get_peers();
  if (addresses != peers.get_addresses() || index >= addresses.size() ||
      index == peers.get_own_index()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the lists of managers differ; install the current cluster.toml and restart: "
                      "sender_index={} sender_managers={} receiver_managers={}",
                      index, absl::StrJoin(addresses, ","),
                      absl::StrJoin(peers.get_addresses(), ","));
  }
  peers.accept_connection(index, channel.release());
  return {};
}

void ReplicatedStateStore::answer_disk_check(MessageChannel& channel) {
  const ManagerPeers& peers = consensus_->get_peers();
  CheckManagerDisk answer;
  for (size_t index = 0; index < peers.get_addresses().size(); ++index) {
    if (index == peers.get_own_index() || peers.find_status(index) != nullptr) continue;
    answer.unreachable_managers.push_back(peers.get_addresses()[index]);
  }
  channel.send(answer);
}

void ReplicatedStateStore::handle_write() {
  if (consensus_) consensus_->schedule_step();
  for (NewConnection& connection : new_connections_) {
    if (std::exchange(connection.awaits_disk_check, false)) {
      answer_disk_check(*connection.channel);
    }
  }
  if (!copy_.is_stored()) return;
  restart_consensus();
  for (NewConnection& connection : new_connections_) {
    if (connection.requested_addresses != consensus_->get_list().addresses) continue;
    connection.channel->send(ManagerAddresses{std::exchange(connection.requested_addresses, {})});
  }
}

void ReplicatedStateStore::load(LoadCallback callback) {
  load_callback_ = std::move(callback);
  if (consensus_ && consensus_->is_leader()) handle_term_start();
}

void ReplicatedStateStore::load_version(VersionCallback callback) {
  load([callback = std::move(callback)](const StatusOr<StoredState>& stored) mutable {
    callback(stored->version);
  });
}

void ReplicatedStateStore::compare_and_swap(uint64_t expected_version, StateValues changes,
                                            VersionCallback callback) {
  MINITX_CHECK(consensus_->is_leader() && expected_version == version_,
               "only the leader may write: version={} expected_version={}", version_,
               expected_version);
  commit_callback_ = std::move(callback);
  consensus_->start_commit(changes);
}

void ReplicatedStateStore::handle_term_start() {
  if (const std::optional<ManagerList> list = find_next_list()) {
    return consensus_->start_commit(
        {}, *find_replaced_manager(consensus_->get_list(), list->addresses));
  }
  if (!load_callback_) return;
  callback_timer_.defer([this] {
    std::exchange(load_callback_, nullptr)(StoredState{version_, copy_.get_values()});
  });
}

void ReplicatedStateStore::handle_commit() {
  callback_timer_.defer([this] {
    const std::optional<ManagerList> list = find_next_list();
    if (!list) return std::exchange(commit_callback_, nullptr)(++version_);
    if (check_addresses(list->addresses).ok()) return adopt_list(*list);
    observer_.handle_fatal_error(make_replaced_manager_error(address_));
  });
}

void ReplicatedStateStore::handle_term_end() {
  callback_timer_.cancel();
  load_callback_ = nullptr;
  commit_callback_ = nullptr;
  observer_.handle_term_end();
}

}  // namespace minitx
