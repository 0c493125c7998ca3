#include "manager/replicated_state_store.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "manager/cluster_state.h"

namespace minitx {

ReplicatedStateStore::ReplicatedStateStore(const ClusterConfig& config, std::string address,
                                           const ManagerOptions& options, Scheduler& scheduler,
                                           Network& network, StateStore& local_store,
                                           Observer& observer)
    : cluster_id_(config.cluster_id),
      file_addresses_(list_manager_addresses(config.managers)),
      address_(std::move(address)),
      options_(options),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      copy_(scheduler, local_store, [this] { handle_write(); }),
      callback_timer_(scheduler) {}

void ReplicatedStateStore::start() {
  copy_.load_state([this](Status status) {
    if (status.ok()) status = start_consensus();
    if (!status.ok()) return observer_.handle_fatal_error(std::move(status));
    for (auto next = new_connections_.begin(); next != new_connections_.end();) {
      const auto connection = next++;
      if (connection->request && !apply_request(*connection)) new_connections_.erase(connection);
    }
  });
}

Status ReplicatedStateStore::start_consensus() {
  // Another cluster's state could otherwise win an election, and overwrite the other copies.
  MINITX_RETURN_IF_ERROR(decode_state(cluster_id_, copy_.get_values()).status());
  const AddressOverride& stored = copy_.get_override();
  return restart_consensus(stored.file_addresses == file_addresses_ ? stored.addresses
                                                                    : file_addresses_);
}

Status ReplicatedStateStore::restart_consensus(const std::vector<std::string>& addresses) {
  const auto own_address = std::ranges::find(addresses, address_);
  if (own_address == addresses.end() || addresses.size() > kMaxManagerCount ||
      std::set(addresses.begin(), addresses.end()).size() != addresses.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the managers must be distinct and include this one: address={} managers={} "
                      "max_count={}",
                      address_, absl::StrJoin(addresses, ","), kMaxManagerCount);
  }
  const std::unique_ptr<Consensus> old_consensus = std::move(consensus_);
  consensus_ = std::make_unique<Consensus>(cluster_id_, addresses, own_address - addresses.begin(),
                                           options_, scheduler_, network_, copy_,
                                           static_cast<Consensus::Observer&>(*this));
  if (!old_consensus) return {};
  consensus_->inherit_promises(*old_consensus);
  if (old_consensus->is_leader()) handle_term_end();
  return {};
}

Status ReplicatedStateStore::change_addresses(const std::vector<std::string>& addresses) {
  if (addresses == consensus_->get_peers().get_addresses()) return {};
  MINITX_RETURN_IF_ERROR(restart_consensus(addresses));
  spdlog::info("the managers have changed: managers={}", absl::StrJoin(addresses, ","));
  copy_.set_override({file_addresses_, addresses});
  return {};
}

void ReplicatedStateStore::accept_connection(std::unique_ptr<Connection> connection,
                                             const Hello& hello) {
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
  connection->request = decode_message<SetManagers>(message);
  // A peer reconnects, but a tool sends its request once, so that one waits for the local copy.
  if (connection->request) return !consensus_ || apply_request(*connection);
  const auto peer = decode_message<ManagerAddresses>(message);
  if (!peer || !consensus_) return false;
  MessageChannel& channel = *connection->channel;
  if (const Status status = admit_peer(sender_index, peer->addresses, channel); !status.ok()) {
    send_refusal(channel.get_connection(), status);
  }
  return false;
}

// Returns false if the request is refused.
bool ReplicatedStateStore::apply_request(NewConnection& connection) {
  const Status status = change_addresses(connection.request->addresses);
  if (!status.ok()) {
    send_refusal(connection.channel->get_connection(), status);
    return false;
  }
  connection.awaits_write = true;
  handle_write();
  return true;
}

// Managers with different lists could form two majorities, so they do not talk.
Status ReplicatedStateStore::admit_peer(uint64_t index, const std::vector<std::string>& addresses,
                                        MessageChannel& channel) {
  const std::vector<std::string> own_addresses = consensus_->get_peers().get_addresses();
  // Managers have been added to this one, whose cluster.toml does not list them yet.
  const bool is_extension =
      own_addresses.size() == 1 && addresses.size() > 1 && addresses.front() == address_;
  if (is_extension) MINITX_RETURN_IF_ERROR(change_addresses(addresses));
  ManagerPeers& peers = consensus_->get_peers();
  if (addresses != peers.get_addresses() || index >= addresses.size() ||
      index == peers.get_own_index()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the lists of managers differ; install the current cluster.toml and restart: "
                      "sender_index={} sender_managers={} receiver_managers={}",
                      index, absl::StrJoin(addresses, ","), absl::StrJoin(own_addresses, ","));
  }
  peers.accept_connection(index, channel.release());
  return {};
}

void ReplicatedStateStore::handle_write() {
  consensus_->schedule_step();
  if (!copy_.is_stored()) return;
  for (NewConnection& connection : new_connections_) {
    if (!std::exchange(connection.awaits_write, false)) continue;
    connection.channel->send(ManagerAddresses{consensus_->get_peers().get_addresses()});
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
  if (!load_callback_) return;
  callback_timer_.defer([this] {
    std::exchange(load_callback_, nullptr)(StoredState{version_, copy_.get_values()});
  });
}

void ReplicatedStateStore::handle_commit() {
  callback_timer_.defer([this] { std::exchange(commit_callback_, nullptr)(++version_); });
}

void ReplicatedStateStore::handle_term_end() {
  callback_timer_.cancel();
  load_callback_ = nullptr;
  commit_callback_ = nullptr;
  observer_.handle_term_end();
}

}  // namespace minitx
