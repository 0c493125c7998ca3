#include "manager/consensus.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "control/quorum.h"
#include "manager/leader_election.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

// Every replica and client connects to a new leader, which can keep it busy beyond peer_timeout. A
// term that begins within this many timeouts of its predecessor therefore doubles the timeout.
constexpr int kShortTermFactor = 10;
constexpr int kMaxTimeoutFactor = 32;

std::string get_generation_key(const std::string& address) { return "generation/" + address; }

ManagerGeneration read_generation(const StateValues& values, const std::string& address) {
  const auto found = values.find(get_generation_key(address));
  return found == values.end() ? 0 : decode<ManagerGeneration>(found->second).value_or(0);
}

}  // namespace

Consensus::Consensus(ClusterId cluster_id, ManagerList list, size_t own_index,
                     const ManagerOptions& options, Scheduler& scheduler, Network& network,
                     StateCopy& copy, Observer& observer)
    : options_(options),
      scheduler_(scheduler),
      copy_(copy),
      observer_(observer),
      status_{.incarnation = scheduler.generate_random() | 1,
              .promised_term = copy.get_promised_term(),
              .index = static_cast<uint32_t>(own_index)},
      followers_(list.addresses.size()),
      step_timer_(scheduler),
      heartbeat_timer_(scheduler),
      peers_(cluster_id, std::move(list), own_index, network, *this) {
  schedule_step();
  if (get_manager_count() == 1) return;
  heartbeat_timer_.start_after(options_.heartbeat_interval, [this] { send_heartbeat(); });
}

void Consensus::inherit_promises(const Consensus& predecessor) {
  status_.promised_term = predecessor.status_.promised_term;
  status_.is_voter = predecessor.status_.is_voter;
  status_.has_merged_state = predecessor.status_.has_merged_state;
  has_only_state_ = status_.has_merged_state && predecessor.get_manager_count() == 1;
  status_.is_stopping = predecessor.status_.is_stopping;
}

void Consensus::schedule_step() {
  if (!step_timer_.is_pending()) step_timer_.defer([this] { run_step(); });
}

void Consensus::prepare_stop() {
  status_.is_stopping = true;
  schedule_step();
}

void Consensus::handle_new_connection(size_t index) {
  followers_[index].has_snapshot = false;
  schedule_step();
}

void Consensus::send_heartbeat() {
  heartbeat_timer_.start_after(options_.heartbeat_interval, [this] { send_heartbeat(); });
  if (scheduler_.get_time() >= backoff_end_time_) short_term_count_ = 0;
  peers_.count_silence(options_.heartbeat_interval,
                       double_duration(options_.peer_timeout, short_term_count_,
                                       options_.peer_timeout * kMaxTimeoutFactor));
  contact_time_ += options_.heartbeat_interval;
  peers_.repeat_status();
  schedule_step();
}

void Consensus::record_term_start() {
  const TimePoint now = scheduler_.get_time();
  short_term_count_ = now < backoff_end_time_ ? short_term_count_ + 1 : 0;
  backoff_end_time_ =
      now + kShortTermFactor * double_duration(options_.peer_timeout, short_term_count_,
                                               options_.peer_timeout * kMaxTimeoutFactor);
  joined_term_ = status_.promised_term;
}

void Consensus::end_term() {
  status_.role = ConsensusRole::kLeaderless;
  commit_round_.reset();
  schedule_step();
  observer_.handle_term_end();
}

void Consensus::run_step() {
  update_own_status();
  if (!is_leader()) run_election();
  if (is_leader()) lead_followers();
  update_own_status();
  peers_.send_status(status_);
}

void Consensus::update_own_status() {
  size_t contact_count = 1;
  for (size_t index = 0; index < get_manager_count(); ++index) {
    contact_count += peers_.find_status(index) != nullptr;
  }
  if (contact_count < get_majority_count(get_manager_count())) contact_time_ = {};
  status_.is_settled = contact_time_ >= options_.settle_time;
  status_.heard_mask = peers_.get_heard_mask();
  copy_.raise_promised_term(status_.promised_term);
  status_.is_promise_stored = copy_.get_stored_promise() >= status_.promised_term ||
                              !is_rule_enabled(SafetyRule::kStoredPromises);
  status_.has_disk_fault = copy_.has_disk_fault();
  status_.has_evidence = get_encoded_size(copy_.get_evidence()) > get_encoded_size(StoreEvidence{});
  status_.accepted_position = copy_.get_position();
  status_.stored_position = copy_.get_stored_position();
  status_.is_voter = status_.is_voter || status_.stored_position.term == joined_term_;
  status_.generations.clear();
  for (const std::string& address : peers_.get_addresses()) {
    status_.generations.push_back(read_generation(copy_.get_values(), address));
  }
}

std::optional<size_t> Consensus::find_leader_index() const {
  if (joined_term_ != status_.promised_term) return std::nullopt;
  for (size_t index = 0; index < get_manager_count(); ++index) {
    const PeerStatus* peer = peers_.find_status(index);
    if (peer && peer->role == ConsensusRole::kLeader && peer->promised_term == joined_term_) {
      return index;
    }
  }
  return std::nullopt;
}

const PeerStatus* Consensus::find_leader() const {
  const std::optional<size_t> index = find_leader_index();
  return index ? peers_.find_status(*index) : nullptr;
}

const std::string* Consensus::find_leader_address() const {
  const std::optional<size_t> index = is_leader() ? peers_.get_own_index() : find_leader_index();
  return index ? &peers_.get_addresses()[*index] : nullptr;
}

std::vector<PeerStatus> Consensus::list_electors() const {
  std::vector<PeerStatus> electors;
  for (size_t index = 0; index < get_manager_count(); ++index) {
    const PeerStatus* elector =
        index == peers_.get_own_index() ? &status_ : peers_.find_status(index);
    if (elector && elector->role <= ConsensusRole::kCandidate) electors.push_back(*elector);
  }
  return electors;
}

// A manager that has a leader takes no part, so one that is cut off cannot depose that leader.
void Consensus::run_election() {
  const bool was_candidate = status_.role == ConsensusRole::kCandidate;
  if (const PeerStatus* leader = find_leader()) {
    status_.role = ConsensusRole::kFollower;
    status_.round = leader->round;
    has_only_state_ = false;
    if (status_.accepted_position >= leader->accepted_position) {
      status_.has_merged_state = leader->has_merged_state;
    }
    return;
  }
  status_.role = ConsensusRole::kLeaderless;
  status_.round = 0;
  status_.has_quorum = is_election_quorum(list_electors(), get_manager_count());
  const std::vector<PeerStatus> electors = list_electors();
  const std::optional<Incarnation> choice = choose_candidate(electors);
  if (!choice) return;
  if (*choice != status_.incarnation) {
    const PeerStatus& candidate = *std::ranges::find(electors, *choice, &PeerStatus::incarnation);
    if (candidate.role == ConsensusRole::kCandidate &&
        candidate.accepted_position >= status_.accepted_position) {
      status_.promised_term = std::max(status_.promised_term, candidate.promised_term);
    }
    return;
  }
  const Term max_term = std::ranges::max(electors, {}, &PeerStatus::promised_term).promised_term;
  // A restarted manager may have lost its disk. The other votes must then be later than that loss.
  const bool has_new_peer = std::exchange(candidacy_incarnations_, peers_.list_incarnations()) !=
                            peers_.list_incarnations();
  if (!was_candidate || has_new_peer || max_term.leader != status_.incarnation ||
      max_term != status_.promised_term) {
    // A term of a later list exceeds all terms of the earlier lists, which may still hold
    // elections.
    const uint64_t min_number = uint64_t{get_list().former_addresses.size()} << 32;
    status_.promised_term = {std::max(max_term.number + 1, min_number), status_.incarnation};
    status_.is_promise_stored = false;
  }
  status_.role = ConsensusRole::kCandidate;
  count_votes();
}

void Consensus::count_votes() {
  std::vector<PeerStatus> votes = list_electors();
  std::erase_if(votes, [&](const PeerStatus& elector) {
    return elector.promised_term != status_.promised_term;
  });
  if (!is_election_quorum(votes, get_manager_count())) return;
  // Otherwise a restart would let a later election choose a lower term.
  const size_t stored_count = std::ranges::count_if(votes, &PeerStatus::is_promise_stored);
  if (stored_count < get_majority_count(get_manager_count())) return;
  spdlog::info("the manager is elected: term={} vote_count={} voter_count={}",
               status_.promised_term.number, votes.size(),
               std::ranges::count_if(votes, &PeerStatus::is_voter));
  status_.role = ConsensusRole::kLeader;
  const size_t state_count = std::ranges::count_if(
      votes, [](const PeerStatus& elector) { return elector.accepted_position.version != 0; });
  StateValues changes;
  // The removal is part of the first snapshot, so that no copy of this state lacks it.
  if (!has_only_state_ && !intersects_every_majority(state_count, get_manager_count())) {
    changes.emplace(kContinuityKey, Bytes());
  }
  const auto is_current = [this](const PeerStatus& manager) {
    return has_current_generation(manager, status_);
  };
  const size_t voter_count = std::ranges::count_if(
      votes, [&](const PeerStatus& elector) { return elector.is_voter && is_current(elector); });
  if (!is_majority(voter_count, get_manager_count())) changes.emplace(kUnrevertedKey, Bytes());
  const size_t merged_count = std::ranges::count_if(votes, &PeerStatus::has_merged_state);
  status_.has_merged_state = std::exchange(has_only_state_, false) ||
                             merged_count >= get_majority_count(get_manager_count());
  record_term_start();
  confirmed_round_ = 0;
  // If a majority of the directories is lost, all managers have voted, and each counts at once.
  const bool has_current_majority =
      is_majority(std::ranges::count_if(votes, is_current), get_manager_count());
  for (size_t index = 0; index < get_manager_count(); ++index) {
    const PeerStatus* peer = index == status_.index ? &status_ : peers_.find_status(index);
    const bool is_admitted = peer && peer->promised_term == status_.promised_term &&
                             (is_current(*peer) || !has_current_majority);
    followers_[index] = {.incarnation = is_admitted ? peer->incarnation : 0};
    if (is_admitted && get_manager_count() > 1) changes.merge(issue_generation(index, *peer));
  }
  copy_.apply_update({status_.promised_term, copy_.get_position().version + 1}, changes, false);
  update_own_status();
  observer_.handle_term_start();
}

StateValues Consensus::issue_generation(size_t index, const PeerStatus& manager) {
  const bool is_current = has_current_generation(manager, status_);
  if (is_current && status_.generations[index] != 0) return {};
  const ManagerGeneration generation =
      is_current ? kFirstManagerGeneration
                 : scheduler_.generate_random() | (kFirstManagerGeneration + 1);
  return {{get_generation_key(peers_.get_addresses()[index]), encode(generation)}};
}

void Consensus::handle_update(const StateUpdate& update) {
  const StatePosition position = copy_.get_position();
  const Term term = update.position.term;
  const bool is_next =
      update.is_snapshot ? term != position.term || update.position >= position
                         : term == joined_term_ && update.position.version == position.version + 1;
  if (update.receiver != status_.incarnation || term < status_.promised_term || !is_next) return;
  if (is_leader()) end_term();
  if (status_.role != ConsensusRole::kFollower || term != joined_term_) {
    status_.role = ConsensusRole::kLeaderless;
    status_.round = 0;
  }
  status_.promised_term = term;
  if (term != joined_term_) record_term_start();
  StateValues values;
  for (const NamedValue& value : update.values) values.emplace(value.key, value.value);
  if (term != position.term) observer_.handle_snapshot(values);
  copy_.apply_update(update.position, std::move(values), update.is_snapshot);
  schedule_step();
}

const PeerStatus* Consensus::find_follower(size_t index) const {
  const PeerStatus* peer = peers_.find_status(index);
  const Follower& follower = followers_[index];
  const bool is_admitted = peer && peer->incarnation == follower.incarnation &&
                           follower.admission_round <= confirmed_round_ &&
                           !follower.generation_position;
  return is_admitted ? peer : nullptr;
}

template <typename Predicate>
bool Consensus::holds_for_majority(Predicate predicate) const {
  size_t count = predicate(status_);
  for (size_t index = 0; index < get_manager_count(); ++index) {
    const PeerStatus* follower = find_follower(index);
    count += follower && predicate(*follower);
  }
  return count >= get_majority_count(get_manager_count());
}

void Consensus::lead_followers() {
  const Term term = status_.promised_term;
  bool is_deposed = false;
  for (size_t index = 0; index < get_manager_count(); ++index) {
    const PeerStatus* peer = peers_.find_status(index);
    if (peer == nullptr) continue;
    is_deposed = is_deposed || peer->promised_term > term;
    if (peer->incarnation == followers_[index].incarnation) continue;
    followers_[index] = {peer->incarnation, ++status_.round};
    replicate_changes(issue_generation(index, *peer));
    if (!has_current_generation(*peer, status_)) {
      followers_[index].generation_position = copy_.get_position();
    }
    update_own_status();
  }
  if (is_deposed || !holds_for_majority([](const PeerStatus&) { return true; })) {
    return end_term();
  }

  const auto is_confirmed = [&](uint64_t round) {
    return holds_for_majority([&](const PeerStatus& manager) {
      return manager.promised_term == term && manager.round >= round;
    });
  };
  if (is_confirmed(status_.round)) confirmed_round_ = status_.round;
  for (size_t index = 0; index < get_manager_count(); ++index) {
    std::optional<StatePosition>& position = followers_[index].generation_position;
    if (position && holds_for_majority([&](const PeerStatus& manager) {
          return manager.stored_position >= *position;
        })) {
      position.reset();
    }
    if (find_follower(index) && !std::exchange(followers_[index].has_snapshot, true)) {
      send_update(index, copy_.get_values(), true);
    }
    const PeerStatus* follower = find_follower(index);
    followers_[index].is_merged |=
        follower && follower->accepted_position.term == term && !follower->has_evidence;
  }
  status_.has_merged_state = list_unmerged_managers().empty();
  const PeerStatus* excluded = !excluded_index_ ? nullptr
                               : excluded_index_ == peers_.get_own_index()
                                   ? &status_
                                   : peers_.find_status(*excluded_index_);
  const auto has_stored = [&](const PeerStatus& manager) {
    return &manager != excluded && manager.stored_position == copy_.get_position();
  };
  if (commit_round_ && is_confirmed(*commit_round_) && holds_for_majority(has_stored)) {
    confirmed_round_ = std::max(confirmed_round_, *std::exchange(commit_round_, std::nullopt));
    observer_.handle_commit();
  }
}

void Consensus::send_update(size_t index, const StateValues& values, bool is_snapshot) {
  StateUpdate update{followers_[index].incarnation, copy_.get_position(), is_snapshot};
  for (const auto& [key, value] : values) update.values.push_back({key, value});
  peers_.send_update(index, update);
}

void Consensus::start_commit(const StateValues& changes, std::optional<size_t> excluded_index) {
  excluded_index_ = excluded_index;
  commit_round_ = ++status_.round;
  schedule_step();
  replicate_changes(changes);
}

void Consensus::replicate_changes(const StateValues& changes) {
  if (changes.empty()) return;
  copy_.apply_update({status_.promised_term, copy_.get_position().version + 1}, changes, false);
  for (size_t index = 0; index < get_manager_count(); ++index) {
    if (followers_[index].has_snapshot) send_update(index, changes, false);
  }
}

std::vector<std::string> Consensus::list_unmerged_managers() const {
  std::vector<std::string> addresses;
  if (status_.has_merged_state) return addresses;
  for (size_t index = 0; index < get_manager_count(); ++index) {
    if (index != peers_.get_own_index() && !followers_[index].is_merged) {
      addresses.push_back(peers_.get_addresses()[index]);
    }
  }
  return addresses;
}

std::vector<std::string> Consensus::list_lagging_managers() const {
  std::vector<std::string> addresses;
  for (size_t index = 0; index < get_manager_count(); ++index) {
    const PeerStatus* follower = find_follower(index);
    const bool is_current = index == peers_.get_own_index()
                                ? !copy_.has_disk_fault()
                                : follower && !follower->has_disk_fault &&
                                      follower->stored_position.term == status_.promised_term;
    if (!is_current) addresses.push_back(peers_.get_addresses()[index]);
  }
  return addresses;
}

}  // namespace minitx
