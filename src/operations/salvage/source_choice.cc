#include "salvage/source_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "manager/election.h"
#include "manager/old_disk_detector.h"
#include "protocol/data_loss.h"
#include "replica/fork_detector.h"
#include "salvage/chunk_repair.h"
#include "storage/log_index.h"

namespace minitx {
namespace {

// The checkpoint of such a copy has parts of updates that its log lacks.
bool has_fuzzy_image(const SurvivingLog& log) {
  return !log.has_record(log.source->copy.consistent_lsn);
}

bool has_valid_image(const SurvivingLog& log) {
  return log.damaged_ranges.empty() && !has_fuzzy_image(log);
}

ForkDetector load_fork_detector(const SourceSummary& source) {
  ForkDetector detector(compute_replica_id(source.address));
  // summarize_source has encoded the state.
  std::ignore = detector.restore_state(source.copy.digest_state);
  return detector;
}

// The last terms count as unserved if they have no data record.
TermHistory get_term_history(const SourceSummary& source) {
  std::span<const PrimaryTerm> terms = source.copy.terms;
  const auto is_data_of_last_term = [&](Lsn lsn) {
    return get_lsn_index(lsn) != 0 && get_lsn_ballot(lsn) >= terms.back().ballot;
  };
  while (!terms.empty() && !terms.back().is_forced &&
         std::ranges::none_of(source.copy.ballot_ends, is_data_of_last_term)) {
    terms = terms.first(terms.size() - 1);
  }
  const std::span<const PrimaryTerm> rest = std::span(source.copy.terms).subspan(terms.size());
  return {{terms.begin(), terms.end()}, {rest.begin(), rest.end()}};
}

bool have_diverged_terms(const SourceSummary& left, const SourceSummary& right) {
  return find_diverged_ballot(left.copy.terms, right.copy.terms) != 0 ||
         have_diverged(get_term_history(left), get_term_history(right));
}

bool have_diverged_logs(const SurvivingLog& left, const SurvivingLog& right) {
  const ForkDetector left_detector = load_fork_detector(*left.source);
  const ForkDetector right_detector = load_fork_detector(*right.source);
  return have_diverged_terms(*left.source, *right.source) ||
         std::ranges::any_of(left.ballot_ends, [&](Lsn lsn) {
           return left_detector.get_digests().contradicts(
               right_detector.get_digests().find_position(right.find_record_up_to(lsn)));
         });
}

bool has_all_data_of(const SurvivingLog& log, const SurvivingLog& other) {
  return !have_diverged_logs(log, other) && std::ranges::all_of(other.ballot_ends, [&](Lsn lsn) {
    return get_lsn_index(lsn) == 0 || log.has_record(lsn);
  });
}

std::string describe_log(const SurvivingLog& log) {
  return fmt::format("{} (last_lsn={:#x}{})", log.source->address, log.get_last_lsn(),
                     has_valid_image(log) ? "" : ", damaged checkpoint");
}

class SourceChooser {
 public:
  SourceChooser(NodeId node_id, const MergedEvidence& evidence, const SalvageChoices& choices)
      : node_id_(node_id),
        node_(evidence.nodes[node_id]),
        failure_log_(evidence.failure_log),
        choices_(choices) {
    for (const SourceSummary* source : node_.sources) {
      if (source->copy.get_last_lsn() == 0) continue;
      SurvivingLog& log = logs_.emplace_back(remove_lost_records(*source));
      for (const Lsn lsn : node_.persisted_lsns) {
        if (get_lsn_index(lsn) >= kRevertedBallotIndex) continue;
        log.persisted_lsn = std::max(log.persisted_lsn, log.find_record_up_to(lsn));
      }
    }
    for (SurvivingLog& log : logs_) {
      std::vector<const SurvivingLog*> other_logs;
      for (const SurvivingLog& other : logs_) {
        if (&other == &log || have_diverged_logs(log, other)) continue;
        other_logs.push_back(&other);
        log.other_sources.push_back(other.source);
      }
      plan_chunk_repairs(other_logs, log);
    }
  }

  StatusOr<SourceChoice> make_choice() const {
    if (logs_.empty()) return choose_zeros();
    if (choices_.zeroed_node_ids.contains(node_id_)) {
      return make_error(StatusCode::kInvalidArgument, "--zero-node {}: the node has the copy {}",
                        node_id_, describe_log(logs_.front()));
    }
    const auto is_chosen = [&](const SurvivingLog& log) {
      return choices_.chosen_addresses.contains(log.source->address);
    };
    if (std::ranges::count_if(logs_, is_chosen) > 1) {
      return make_error(StatusCode::kInvalidArgument, "--use names several replicas of node {}",
                        node_id_);
    }
    if (const auto chosen = std::ranges::find_if(logs_, is_chosen); chosen != logs_.end()) {
      return SourceChoice{*chosen, list_problems(*chosen)};
    }
    // A repair can need another transfer between hosts, so a complete copy without one comes first.
    const SurvivingLog& intact = find_best_log(/*counts_repairs=*/false);
    const SurvivingLog& best =
        list_problems(intact).empty() ? intact : find_best_log(/*counts_repairs=*/true);
    SourceChoice choice{best, list_problems(best)};
    for (const SurvivingLog& other : logs_) {
      const bool has_more_records = other.get_last_lsn() > best.get_last_lsn() &&
                                    !has_all_data_of(best, other) && !choice.problems.empty();
      if (!has_more_records && !has_other_history(other, best)) continue;
      return make_error(
          StatusCode::kFailedPrecondition,
          "node {} has diverged or damaged copies, and none holds all that the others "
          "hold; choose one with --use ADDRESS: {}",
          node_id_, describe_logs());
    }
    return choice;
  }

 private:
  bool is_from_other_history(const FailureEntry& entry, const SourceSummary& source) const {
    return std::ranges::any_of(node_.sources, [&](const SourceSummary* other) {
      return std::ranges::count(other->copy.terms, entry.term_id, &PrimaryTerm::id) != 0 &&
             have_diverged_terms(*other, source);
    });
  }

  // A failure entry does not count if it has lost a persisted record, since it then came from an
  // old disk, or if its primary continued another history.
  SurvivingLog remove_lost_records(const SourceSummary& source) const {
    SurvivingLog log{&source, source.copy.ballot_ends};
    const auto last_data = std::find_if(log.ballot_ends.rbegin(), log.ballot_ends.rend(),
                                        [](Lsn lsn) { return get_lsn_index(lsn) != 0; });
    if (last_data == log.ballot_ends.rend()) return log;
    const Lsn end_lsn = *last_data;
    const Ballot ballot = get_lsn_ballot(end_lsn);
    Lsn surviving_lsn = end_lsn;
    for (const FailureEntry& entry : failure_log_.get_entries_after(0)) {
      if (entry.node_id != node_id_ || entry.ballot <= ballot ||
          is_from_other_history(entry, source)) {
        continue;
      }
      const Lsn lsn = std::max(entry.end_lsn, make_lsn(ballot, 0));
      if (failure_log_.requires_undo(node_id_, lsn + 1) && !node_.is_persisted(lsn + 1)) {
        surviving_lsn = std::min(surviving_lsn, lsn);
      }
    }
    if (surviving_lsn < end_lsn && is_rule_enabled(SafetyRule::kSalvageTruncation)) {
      truncate_ballot_ends(log.ballot_ends, surviving_lsn);
    }
    return log;
  }

  StatusOr<SourceChoice> choose_zeros() const {
    const auto is_formatted = [](const SourceSummary* source) {
      return source->copy.fingerprint != 0;
    };
    const size_t formatted_count = std::ranges::count_if(node_.sources, is_formatted);
    // Such a node has never served.
    if (node_.persisted_lsns.empty() && formatted_count == node_.config.replicas.size() &&
        node_.unknown_addresses.empty() && !choices_.backup_problems.contains(node_id_)) {
      return SourceChoice{};
    }
    if (choices_.zeroed_node_ids.contains(node_id_)) {
      return SourceChoice{.problems = {"no copy survives, so every byte is zero"}};
    }
    std::string reasons;
    for (const SourceSummary* source : node_.sources) reasons += "\n  " + source->problem;
    return make_error(StatusCode::kFailedPrecondition,
                      "node {0} has no copy; return one of its disks, or pass --zero-node {0}{1}",
                      node_id_, reasons);
  }

  // Returns whether `log` has a persisted data record that `other` lacks, or has diverged from it.
  bool has_other_history(const SurvivingLog& log, const SurvivingLog& other) const {
    return have_diverged_logs(log, other) ||
           std::ranges::any_of(node_.persisted_lsns, [&](Lsn persisted_lsn) {
             const Lsn lsn = log.find_record_up_to(persisted_lsn);
             return get_lsn_index(lsn) != 0 && !other.has_record(lsn);
           });
  }

  // Ties go to the node's first replica, which spreads the exports over the hosts.
  const SurvivingLog& find_best_log(bool counts_repairs) const {
    const auto is_valid = [&](const SurvivingLog& log) {
      return has_valid_image(log) && (counts_repairs || log.repairs.empty());
    };
    const SurvivingLog* best = &*std::ranges::max_element(logs_, {}, [&](const SurvivingLog& log) {
      return std::tuple(
          is_valid(log), log.get_last_lsn(), log.repairs.empty(), log.source->problem.empty(),
          kMaxReplicaCount - node_.find_replica_index(*log.source).value_or(kMaxReplicaCount));
    });
    // An election among old disks can have started a higher ballot that has no data.
    for (const SurvivingLog& log : logs_) {
      if (is_valid(log) && has_other_history(log, *best) && has_all_data_of(log, *best)) {
        best = &log;
      }
    }
    return *best;
  }

  // Applies the rule of a restart after `minitx resume` has named every replica.
  bool has_quorum(const SurvivingLog& chosen) const {
    const FailureEntry* entry = failure_log_.find_latest_entry(node_id_);
    RecoveryEvidence evidence{.node_id = node_id_,
                              .entry_ballot = entry == nullptr ? 0 : entry->ballot,
                              .has_issued_latest_ballots = node_.is_persisted_lsn_final,
                              .is_persisted_lsn_final = node_.is_persisted_lsn_final};
    std::vector<Report> reports(node_.config.replicas.size());
    for (size_t index = 0; index < reports.size(); ++index) {
      const std::string& address = node_.config.replicas[index].address;
      evidence.replicas.push_back({address, &reports[index], node_.watermark_lsns[index]});
      evidence.destroyed_addresses.insert(address);
    }
    for (const SurvivingLog& log : logs_) {
      const std::optional<size_t> index = node_.find_replica_index(*log.source);
      const bool is_covered =
          log.get_last_lsn() <= chosen.get_last_lsn() || has_all_data_of(chosen, log);
      if (!index || !log.source->problem.empty() || !is_covered ||
          node_.is_superseded(*log.source)) {
        continue;
      }
      reports[*index].status = {.role = ReplicaRole::kRecovering,
                                .is_fenced = true,
                                .is_intact = true,
                                .last_lsn = log.source->copy.get_last_lsn()};
    }
    return find_quorum(evidence, classify_copies(evidence)) != QuorumKind::kNone;
  }

  std::vector<std::string> list_problems(const SurvivingLog& chosen) const {
    std::vector<std::string> problems;
    const auto missing_lsn =
        std::find_if(node_.persisted_lsns.rbegin(), node_.persisted_lsns.rend(),
                     [&](Lsn lsn) { return !chosen.has_record(lsn); });
    if (missing_lsn != node_.persisted_lsns.rend()) {
      problems.push_back(
          fmt::format("the log lacks persisted records: last_lsn={:#x} persisted_lsn={:#x}",
                      chosen.get_last_lsn(), *missing_lsn));
    }
    ForkDetector detector = load_fork_detector(*chosen.source);
    detector.check_persisted_positions(node_.persisted_positions, /*is_voter=*/false);
    if (detector.get_conflict_lsn() != 0) {
      problems.push_back(fmt::format("the log differs from persisted records: conflict_lsn={:#x}",
                                     detector.get_conflict_lsn()));
    }
    if (!has_quorum(chosen) && is_rule_enabled(SafetyRule::kSalvageQuorum)) {
      problems.push_back(fmt::format(
          "too few copies are intact to show that the log is complete: replica_count={}",
          node_.config.replicas.size()));
    }
    if (!node_.unknown_addresses.empty()) problems.push_back(describe_unknown_addresses());
    if (const auto problem = choices_.backup_problems.find(node_id_);
        problem != choices_.backup_problems.end()) {
      problems.push_back(problem->second);
    }
    if (has_unaccepted_reuse(failure_log_, node_id_)) {
      problems.push_back(fmt::format("the node has served two histories: reused_ballot={}",
                                     failure_log_.get_reused_ballot(node_id_)));
    }
    for (const SurvivingLog& other : logs_) {
      const bool is_better = has_valid_image(other) && other.repairs.empty() &&
                             !has_all_data_of(chosen, other) &&
                             other.get_last_lsn() > chosen.get_last_lsn();
      if (!is_better && !has_other_history(other, chosen)) continue;
      problems.push_back("records are omitted that are in the copy " + describe_log(other));
    }
    if (has_fuzzy_image(chosen)) {
      problems.push_back(fmt::format(
          "the checkpoint may hold parts of later updates: last_lsn={:#x} consistent_lsn={:#x}",
          chosen.get_last_lsn(), chosen.source->copy.consistent_lsn));
    }
    if (!chosen.damaged_ranges.empty()) {
      problems.emplace_back("the checkpoint is damaged, so some ranges hold zeros or old bytes");
    }
    if (problems.empty() && !node_.is_membership_current &&
        is_rule_enabled(SafetyRule::kSalvageQuorum)) {
      problems.push_back(fmt::format(
          "the copies may have been replaced, since neither a majority of them nor half of the "
          "managers survive: replica_count={}",
          node_.config.replicas.size()));
    }
    if (!problems.empty()) add_failure_entry_doubts(chosen, problems);
    return problems;
  }

  // Without a complete copy, nothing shows whether a failure entry came from an old disk.
  void add_failure_entry_doubts(const SurvivingLog& chosen,
                                std::vector<std::string>& problems) const {
    if (const Lsn lsn = chosen.source->copy.get_last_lsn(); lsn != chosen.get_last_lsn()) {
      problems.push_back(fmt::format(
          "records that a failover has aborted are omitted: last_lsn={:#x} omitted_lsn={:#x}",
          chosen.get_last_lsn(), lsn));
    }
    for (const Lsn lsn : chosen.ballot_ends) {
      if (get_lsn_index(lsn) == 0 || !failure_log_.is_lost(node_id_, lsn)) continue;
      problems.push_back(fmt::format(
          "records that a failover has aborted are kept, since they may be durable: kept_lsn={:#x}",
          lsn));
    }
  }

  std::string describe_unknown_addresses() const {
    return fmt::format(
        "the copies may have been replaced, since no stored membership has addresses={}",
        fmt::join(node_.unknown_addresses, ","));
  }

  std::string describe_logs() const {
    std::string text;
    for (const SurvivingLog& log : logs_) text += (text.empty() ? "" : ", ") + describe_log(log);
    return text;
  }

  const NodeId node_id_;
  const NodeEvidence& node_;
  const FailureLog& failure_log_;
  const SalvageChoices& choices_;
  std::vector<SurvivingLog> logs_;
};

}  // namespace

Lsn SurvivingLog::find_record_up_to(Lsn lsn) const {
  const auto end = std::ranges::lower_bound(ballot_ends, make_lsn(get_lsn_ballot(lsn), 0));
  if (end == ballot_ends.end() || get_lsn_ballot(*end) != get_lsn_ballot(lsn)) return 0;
  return std::min(*end, lsn);
}

StatusOr<SourceChoice> choose_source(NodeId node_id, const MergedEvidence& evidence,
                                     const SalvageChoices& choices) {
  return SourceChooser(node_id, evidence, choices).make_choice();
}

}  // namespace minitx
