#include "salvage/attempt_resolution.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "protocol/data_loss.h"

namespace minitx {
namespace {

enum class PartState : uint8_t { kOpen, kCommitted, kAborted };

// One node's part of an attempt, at the end of its surviving log.
struct Part {
  NodeId node_id = 0;
  PartState state = PartState::kOpen;
  const AttemptSummary* summary = nullptr;

  const DependencyVector& get_points() const {
    return state == PartState::kOpen ? summary->vote_points : summary->commit_points;
  }
};
using Parts = std::vector<Part>;

// A replica with an older checkpoint can list a commit that the chosen copy has released.
void add_released_commits(NodeId node_id, const SurvivingLog& log,
                          std::map<AttemptId, Parts>& attempts) {
  for (const SourceSummary* source : log.other_sources) {
    for (const AttemptSummary& summary : source->copy.attempts) {
      // The chosen log may have undone a commit that has points.
      const bool is_final = summary.commit_lsn != 0 && summary.abort_lsn == 0 &&
                            summary.commit_points.empty() && log.has_record(summary.commit_lsn);
      const auto attempt = attempts.find(summary.attempt_id);
      if (!is_final || attempt == attempts.end() ||
          std::ranges::count(attempt->second, node_id, &Part::node_id) != 0) {
        continue;
      }
      attempt->second.push_back({node_id, PartState::kCommitted, &summary});
    }
  }
}

std::map<AttemptId, Parts> collect_parts(std::span<const SurvivingLog> logs) {
  std::map<AttemptId, Parts> attempts;
  for (NodeId node_id = 0; node_id < logs.size(); ++node_id) {
    if (logs[node_id].source == nullptr) continue;
    const auto survives = [&](Lsn lsn) { return lsn != 0 && lsn <= logs[node_id].get_last_lsn(); };
    for (const AttemptSummary& summary : logs[node_id].source->copy.attempts) {
      const PartState state = survives(summary.abort_lsn)    ? PartState::kAborted
                              : survives(summary.commit_lsn) ? PartState::kCommitted
                                                             : PartState::kOpen;
      if (state == PartState::kOpen && !survives(summary.vote_lsn)) continue;
      attempts[summary.attempt_id].push_back({node_id, state, &summary});
    }
  }
  for (NodeId node_id = 0; node_id < logs.size(); ++node_id) {
    add_released_commits(node_id, logs[node_id], attempts);
  }
  return attempts;
}

// Returns each participant's own vote. Precondition: every participant has a part.
std::vector<VoteSummary> collect_votes(const Parts& parts) {
  std::vector<VoteSummary> votes;
  for (const Part& part : parts) {
    std::ranges::copy_if(part.summary->votes, std::back_inserter(votes),
                         [&](const VoteSummary& vote) { return vote.node_id == part.node_id; });
  }
  return votes;
}

class AttemptResolver {
 public:
  AttemptResolver(const MergedEvidence& evidence, std::span<const SurvivingLog> logs,
                  const SalvageChoices& choices, SalvagePlan& plan)
      : evidence_(evidence), logs_(logs), choices_(choices), plan_(plan) {}

  void resolve_attempt(const AttemptId& attempt_id, const Parts& parts) {
    // One commit that survives proves the decision, so the open votes follow it.
    const Part* kept_commit = nullptr;
    for (const Part& part : parts) {
      if (part.state != PartState::kCommitted) continue;
      if (has_lost_point(part)) {
        plan_.nodes[part.node_id].undone_commit_lsns.push_back(part.summary->commit_lsn);
      } else {
        kept_commit = &part;
      }
    }
    if (kept_commit != nullptr) return finish_commit(parts, kept_commit->summary->votes);
    if (choices_.aborted_attempts.contains(attempt_id)) return;
    if (std::ranges::all_of(parts, [&](const Part& part) { return may_apply(part); })) {
      resolve_open_votes(attempt_id, parts);
    } else if (std::ranges::any_of(parts,
                                   [&](const Part& part) { return has_disputed_point(part); })) {
      add_report(parts, AttemptDoubt::kUndecided, false, {});
    }
  }

  // `attempts` are the ones for which resolve_attempt is called.
  void report_local_commits(NodeId node_id, const std::map<AttemptId, Parts>& attempts) {
    if (is_complete(node_id) || logs_[node_id].source == nullptr) return;
    Decoder decoder(logs_[node_id].source->copy.local_commits);
    for (LocalCommit commit; decoder.read(commit) && commit.lsn <= logs_[node_id].get_last_lsn();) {
      if (!may_be_aborted(node_id, commit.lsn) || attempts.contains(commit.attempt_id)) continue;
      plan_.attempts.push_back(
          {.attempt_id = commit.attempt_id, .is_applied = true, .ranges = commit.ranges});
    }
  }

 private:
  // Returns whether a failover, of which no source may know, can have lost the surviving record.
  bool may_be_aborted(NodeId node_id, Lsn lsn) const {
    return !is_complete(node_id) &&
           (lsn > logs_[node_id].persisted_lsn || evidence_.failure_log.is_lost(node_id, lsn));
  }

  bool is_complete(NodeId node_id) const {
    return node_id < logs_.size() && plan_.nodes[node_id].is_complete();
  }

  bool is_missing(const Point& point) const {
    return point.node_id >= logs_.size() || !logs_[point.node_id].has_record(point.lsn);
  }

  // Returns whether the point has never been persisted, so that no dependent of it was durable.
  bool is_lost(const Point& point) const {
    if (point.node_id >= logs_.size() || !is_missing(point)) return false;
    const FailureLog& failure_log = evidence_.failure_log;
    if (!failure_log.is_lost(point.node_id, point.lsn)) {
      return is_complete(point.node_id) || !is_rule_enabled(SafetyRule::kSalvageDependents);
    }
    return failure_log.requires_undo(point.node_id, point.lsn) &&
           !evidence_.nodes[point.node_id].is_persisted(point.lsn);
  }

  bool has_lost_point(const Part& part) const {
    return std::ranges::any_of(part.get_points(),
                               [&](const Point& point) { return is_lost(point); });
  }

  // A node undoes or aborts the dependents of such a point, although they may be durable.
  bool has_disputed_point(const Part& part) const {
    return std::ranges::any_of(part.get_points(), [&](const Point& point) {
      return evidence_.failure_log.is_lost(point.node_id, point.lsn) &&
             evidence_.nodes[point.node_id].is_persisted(point.lsn);
    });
  }

  bool may_apply(const Part& part) const {
    return part.state != PartState::kAborted && !has_lost_point(part);
  }

  // Returns whether the participant may have committed, and has dropped the attempt since.
  bool has_unlisted_vote(const VoteSummary& vote) const {
    return is_complete(vote.node_id) || (!is_missing({vote.node_id, vote.lsn}) && vote.lsn != 0 &&
                                         vote.lsn <= logs_[vote.node_id].source->copy.unlisted_lsn);
  }

  void commit_open_votes(const Parts& parts, const std::vector<VoteSummary>& votes) {
    for (const Part& part : parts) {
      if (part.state != PartState::kOpen || !may_apply(part)) continue;
      plan_.nodes[part.node_id].committed_votes.push_back({part.summary->attempt_id, votes});
    }
  }

  void finish_commit(const Parts& parts, const std::vector<VoteSummary>& votes) {
    commit_open_votes(parts, votes);
    std::set<NodeId> missing_ids;
    for (const VoteSummary& vote : votes) {
      const auto part = std::ranges::find(parts, vote.node_id, &Part::node_id);
      if (part == parts.end() ? !has_unlisted_vote(vote) : !may_apply(*part)) {
        missing_ids.insert(vote.node_id);
      }
    }
    if (!missing_ids.empty()) return add_report(parts, AttemptDoubt::kPartial, true, missing_ids);
    for (const Part& part : parts) {
      for (const Point& point : part.get_points()) {
        if (is_missing(point) && !is_complete(point.node_id)) missing_ids.insert(point.node_id);
      }
    }
    const auto may_be_lost = [&](const Part& part) {
      const AttemptSummary& summary = *part.summary;
      return may_be_aborted(part.node_id,
                            summary.vote_lsn != 0 ? summary.vote_lsn : summary.commit_lsn);
    };
    // A complete participant would have the failure entry that aborted the update.
    const auto is_witness = [&](const VoteSummary& vote) { return is_complete(vote.node_id); };
    if (!missing_ids.empty()) {
      add_report(parts, AttemptDoubt::kMissingDependency, true, missing_ids);
    } else if (std::ranges::any_of(parts, may_be_lost) && std::ranges::none_of(votes, is_witness)) {
      add_report(parts, AttemptDoubt::kUndecided, true, {});
    }
  }

  // Returns whether the node has every persisted record that followed its vote.
  bool is_vote_final(const Part& part) const {
    return is_complete(part.node_id) &&
           !is_loss_accepted(evidence_.failure_log, part.node_id, part.summary->vote_lsn);
  }

  // Precondition: every part is open.
  void resolve_open_votes(const AttemptId& attempt_id, const Parts& parts) {
    std::set<NodeId> missing_ids;
    for (const VoteSummary& vote : parts.front().summary->votes) missing_ids.insert(vote.node_id);
    for (const Part& part : parts) missing_ids.erase(part.node_id);
    const size_t final_vote_count =
        std::ranges::count_if(parts, [&](const Part& part) { return is_vote_final(part); });
    if (!missing_ids.empty()) {
      // A participant keeps its commit until every other one has persisted the outcome (S5).
      const bool is_aborted =
          final_vote_count > 0 &&
          std::ranges::any_of(missing_ids, [&](NodeId node_id) { return is_complete(node_id); });
      if (!is_aborted) add_report(parts, AttemptDoubt::kUndecided, false, missing_ids);
    } else if (final_vote_count == parts.size() &&
               !choices_.revocable_attempts.contains(attempt_id)) {
      finish_commit(parts, collect_votes(parts));
    } else {
      if (!choices_.aborts_undecided) commit_open_votes(parts, collect_votes(parts));
      add_report(parts, AttemptDoubt::kUndecided, !choices_.aborts_undecided, {});
    }
  }

  void add_report(const Parts& parts, AttemptDoubt kind, bool is_applied,
                  const std::set<NodeId>& missing_ids) {
    AttemptReport report{parts.front().summary->attempt_id,
                         kind,
                         is_applied,
                         {missing_ids.begin(), missing_ids.end()}};
    for (const Part& part : parts) {
      std::ranges::copy(part.summary->ranges, std::back_inserter(report.ranges));
    }
    plan_.attempts.push_back(std::move(report));
  }

  const MergedEvidence& evidence_;
  const std::span<const SurvivingLog> logs_;
  const SalvageChoices& choices_;
  SalvagePlan& plan_;
};

}  // namespace

void resolve_attempts(const MergedEvidence& evidence, std::span<const SurvivingLog> logs,
                      const SalvageChoices& choices, SalvagePlan& plan) {
  AttemptResolver resolver(evidence, logs, choices, plan);
  const std::map<AttemptId, Parts> attempts = collect_parts(logs);
  for (const auto& [attempt_id, parts] : attempts) resolver.resolve_attempt(attempt_id, parts);
  for (NodePlan& node : plan.nodes) {
    resolver.report_local_commits(node.node_id, attempts);
    std::ranges::sort(node.undone_commit_lsns, std::greater());
  }
}

}  // namespace minitx
