// The part of ReplicaCore that keeps the membership, and approves the moves of managers.
#include <algorithm>

#include "base/errors.h"
#include "control/manager_list.h"
#include "protocol/node_links.h"
#include "replica/replica_core.h"

namespace minitx {

void ReplicaCore::store_membership(Task on_synced) {
  if (copy_.has_foreign_files()) return;
  // Until a leader has admitted the replica, its address may still change, as after a canceled
  // plan.
  if (membership_.version == 0) return on_synced();
  const DirectoryGenerations generations = get_directory_generations();
  membership_file_.store_membership(
      membership_, generations,
      [this, generations, version = membership_.version,
       on_synced = std::move(on_synced)]() mutable {
        if (std::exchange(synced_generations_, generations).highest != generations.highest) {
          manager_.schedule_report();
        }
        if (next_directory_generation_ != 0 && generations.own == next_directory_generation_) {
          adopt_own_generation(std::exchange(next_directory_generation_, 0));
          manager_.schedule_report();
        }
        if (std::exchange(synced_membership_version_, version) != version) {
          manager_.get_channel().send(MembershipSynced{version});
        }
        on_synced();
      });
}

void ReplicaCore::restore_generations(const DirectoryGenerations& stored) {
  synced_generations_ = stored;
  membership_file_.raise_served_generations(stored.served);
  for (const uint64_t directory : stored.highest) generations_.push_back({.directory = directory});
  adopt_own_generation(stored.own);
}

void ReplicaCore::adopt_own_generation(uint64_t directory) {
  own_directory_generation_ = directory;
  const Generation generation{directory, follower_.get_generation().process};
  if (generation.process != 0) follower_.set_generation(generation);
  if (node_id_ >= membership_.nodes.size()) return;
  const std::vector<ReplicaConfig>& replicas = membership_.nodes[node_id_].replicas;
  const auto self = std::ranges::find(replicas, address_, &ReplicaConfig::address);
  if (self != replicas.end()) raise_generation(self - replicas.begin(), generation, generations_);
}

// A restarted process syncs its directory's next generation before anyone else learns it, so no
// crash leaves the directory behind. Every earlier copy then counts as another directory.
void ReplicaCore::update_own_generation(const CurrentBallot& current) {
  const Generation old_generation = follower_.get_generation();
  const bool is_same_process = current.generation.process == old_generation.process;
  if (current.generation.process == 0 || (is_same_process && current.generation < old_generation)) {
    return;
  }
  if (!is_same_process) next_directory_generation_ = 0;
  follower_.set_generation(current.generation);
  if (!current.is_confirmed) return;
  const uint64_t directory = current.generation.directory;
  has_advanced_generation_ |= std::exchange(own_directory_generation_, directory) != directory;
  if (current.may_advance_generation && !std::exchange(has_advanced_generation_, true)) {
    next_directory_generation_ = make_next_generation_number(directory, process_id_);
  }
}

DirectoryGenerations ReplicaCore::get_directory_generations() const {
  DirectoryGenerations result{.own =
                                  std::max(own_directory_generation_, next_directory_generation_)};
  for (const Generation& generation : generations_) result.highest.push_back(generation.directory);
  result.served = membership_file_.get_served_generations();
  return result;
}

bool ReplicaCore::handle_message(const Membership& membership) {
  if (membership.version <= membership_.version) return true;
  if (std::ranges::any_of(membership.nodes, [](const NodeConfig& node) {
        return node.size_bytes > kMaxNodeBytes || node.replicas.empty();
      })) {
    return false;
  }
  membership_ = membership;
  store_membership();
  config_.nodes = membership.nodes;
  prepare_routes(network_, config_.nodes);
  if (!is_member(address_)) step_down();
  if (primary_) primary_->update_followers(*find_node());
  if (participant_) participant_->update_membership(membership);
  follower_.check_membership();
  update_image_location();
  check_missing_copy();
  update_manager_addresses();
  return true;
}

bool ReplicaCore::handle_message(const GetReplicaMembership&) {
  manager_.get_channel().send(ReplicaMembership{membership_, manager_.get_addresses()});
  return true;
}

bool ReplicaCore::is_manager_list_outdated(const std::vector<std::string>& addresses) const {
  return is_outdated(addresses, get_manager_list(membership_));
}

// Any other list stays in use: cluster.toml is newer than the membership if the replica missed a
// move.
void ReplicaCore::update_manager_addresses() {
  if (is_manager_list_outdated(manager_.get_addresses())) {
    manager_.set_addresses(membership_.managers);
  }
}

Status ReplicaCore::change_managers(uint64_t tool_id, const SetManagers& request) {
  // The directory of a planned replica must not be bound to its address.
  if (membership_.version == 0 && node_id_ < request.default_membership.nodes.size()) {
    handle_message(request.default_membership);
  }
  ManagerList current_list = get_manager_list(membership_);
  if (current_list.addresses.empty()) current_list.addresses = manager_.get_addresses();
  const ManagerList requested_list{request.addresses, request.former_addresses};
  MINITX_RETURN_IF_ERROR(check_manager_moves(requested_list, current_list));
  const ManagerList list = merge_manager_lists(current_list, requested_list);
  manager_.set_addresses(list.addresses);
  // No manager has led a cluster in which no replica has a membership.
  if (Membership membership = membership_;
      membership.version != 0 && set_manager_list(list, membership)) {
    ++membership.version;
    handle_message(membership);
    // A leader with the old list steps down when it gets this membership.
    manager_.renew_registration();
  }
  store_membership([this, tool_id] {
    if (const auto tool = tools_.find(tool_id); tool != tools_.end()) {
      tool->second.send(ReplicaStatusReply{get_status()});
    }
  });
  return {};
}

}  // namespace minitx
