// The part of ReplicaDirectory that serves learners. No NodeSupervisor has their reports, so they
// count in no election and in no poll of witnesses.
#include <utility>

#include "control/replica_moves.h"
#include "manager/replica_directory.h"

namespace minitx {

void ReplicaDirectory::attach_learner(SessionId id) {
  Session& session = sessions_.at(id);
  const NodeId node_id = session.hello.node_id;
  if (const auto found = learner_sessions_.find(node_id); found != learner_sessions_.end()) {
    if (found->second == id) return;
    // The newer connection belongs to the newer process.
    if (found->second > id) return close_session(id);
    close_session(found->second);
  }
  learner_sessions_[node_id] = id;
  send_stored_state(session);
  session.channel.send(supervisors_[node_id].create_ballot_message());
}

void ReplicaDirectory::reassign_sessions() {
  const Membership& membership = keeper_.get_stored_state().membership;
  std::vector<SessionId> former_member_ids;
  for (const auto& [key, id] : attached_sessions_) {
    const std::string& address = sessions_.at(id).registration->address;
    if (supervisors_[key.first].find_replica(address) != key.second)
      former_member_ids.push_back(id);
  }
  std::vector<SessionId> reassigned_ids;
  std::erase_if(learner_sessions_, [&](const auto& entry) {
    const auto& [node_id, id] = entry;
    if (is_learner(membership, node_id, sessions_.at(id).registration->address)) return false;
    reassigned_ids.push_back(id);
    return true;
  });
  for (const SessionId id : former_member_ids) {
    detach_session(id);
    sessions_.at(id).report.emplace();
    reassigned_ids.push_back(id);
  }
  for (const SessionId id : reassigned_ids) admit_session(id);
}

ReplicaStatus ReplicaDirectory::get_learner_status(NodeId node_id) const {
  const auto found = learner_sessions_.find(node_id);
  if (found == learner_sessions_.end()) return {};
  return sessions_.at(found->second).report->status;
}

void ReplicaDirectory::request_learner_report(NodeId node_id) {
  const auto found = learner_sessions_.find(node_id);
  if (found != learner_sessions_.end()) sessions_.at(found->second).channel.send(Poll{});
}

// A replica may have another membership under an earlier version, but not under the latest.
bool ReplicaDirectory::has_synced_membership(NodeId node_id, const std::string& address) const {
  const auto has_synced = [&](const auto& session_ids, const auto& key) {
    const auto found = session_ids.find(key);
    return found != session_ids.end() && sessions_.at(found->second).synced_membership_version >=
                                             keeper_.get_state().membership.version;
  };
  const std::optional<size_t> index = supervisors_[node_id].find_replica(address);
  return index ? has_synced(attached_sessions_, std::pair(node_id, *index))
               : has_synced(learner_sessions_, node_id);
}

}  // namespace minitx
