// The rules of docs/recovery.md, one row of a table each.
#include "manager/recovery_plan.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <functional>

namespace minitx {
namespace {

constexpr Ballot kEntryBallot = 4;
constexpr Ballot kOpenBallot = 5;
constexpr Lsn kPersistedLsn = make_lsn(kEntryBallot, 20);

// One letter describes a replica: `v` is a voter, `r` has restarted on its disk, `o` on an old one,
// `e` on an empty one, `b` on a formatted one, `i` has an unfinished import, and `-` is absent.
Report make_report(char letter) {
  if (letter == '-') return {};
  const Lsn lsn = letter == 'v' || letter == 'r' ? kPersistedLsn
                  : letter == 'o'                ? kPersistedLsn - 10
                                                 : 0;
  return {.status = {.role = letter == 'v' ? ReplicaRole::kFollower : ReplicaRole::kRecovering,
                     .ballot = kOpenBallot,
                     .is_fenced = true,
                     .is_intact = letter != 'e',
                     .is_blank = letter == 'b',
                     .last_lsn = lsn,
                     .synced_lsn = lsn},
          .end_lsn = lsn};
}

// Node 0 in an election whose polls have ended. Its replicas have the addresses "0", "1", ..., and
// the replicas of node 1, the witness, "w0", "w1", ...
struct Scenario {
  Scenario(std::string_view replica_letters, std::string_view witness_letters) : witnesses(2) {
    for (const char letter : replica_letters) reports.push_back(make_report(letter));
    for (size_t index = 0; index < reports.size(); ++index) {
      evidence.replicas.push_back(
          {std::string_view("0123456").substr(index, 1), &reports[index], kPersistedLsn});
    }
    for (const char letter : witness_letters) {
      const auto testimony = static_cast<Testimony>(std::string_view("-erv").find(letter));
      witnesses[1].replicas.push_back({fmt::format("w{}", witnesses[1].replicas.size()), testimony,
                                       letter == '-' ? 0U : 1U, testimony});
    }
    evidence.witness_nodes = witnesses;
  }

  void set_last_lsn(size_t index, Lsn lsn) {
    reports[index].status.last_lsn = reports[index].end_lsn = lsn;
  }

  std::vector<Report> reports;
  std::vector<WitnessNode> witnesses;
  RecoveryEvidence evidence{
      .ballot = kOpenBallot,
      .entry_ballot = kEntryBallot,
      .entry_primary_address = "0",
      .has_issued_latest_ballots = true,
      .persisted_lsn = kPersistedLsn,
      .is_inherited = true,
      .election = ElectionEvidence{std::nullopt, 1, true, false, PollState::kEnded}};
};

using Edit = std::function<void(Scenario&)>;

struct Row {
  std::string_view replica_letters;
  std::string_view expected_result;
  std::vector<Edit> edits = {};
  std::string_view witness_letters = "rrr";
};

std::string describe_plan(const RecoveryEvidence& evidence) {
  const RecoveryPlan plan = plan_recovery(evidence);
  if (const auto* winner = std::get_if<PromoteReplica>(&plan)) {
    return fmt::format("promote {}", winner->index);
  }
  const Wait* wait = std::get_if<Wait>(&plan);
  if (wait == nullptr) return "serve";
  constexpr std::array kStepNames = {"",         " start", " fence", " poll",
                                     " clients", " grace", " append"};
  return std::string(get_wait_kind_name(wait->kind)) + kStepNames[static_cast<size_t>(wait->step)];
}

std::string describe_resume_addresses(const RecoveryEvidence& evidence) {
  return absl::StrJoin(find_resume_addresses(evidence), ",");
}

void check_rows(const std::vector<Row>& rows,
                std::string (*describe_result)(const RecoveryEvidence&) = describe_plan) {
  for (size_t index = 0; index < rows.size(); ++index) {
    const Row& row = rows[index];
    Scenario scenario(row.replica_letters, row.witness_letters);
    for (const Edit& edit : row.edits) edit(scenario);
    EXPECT_EQ(describe_result(scenario.evidence), row.expected_result)
        << "row_index=" << index << " replicas=" << row.replica_letters;
  }
}

Edit declare_destroyed(const AddressSet& addresses) {
  return [=](Scenario& scenario) { scenario.evidence.destroyed_addresses = addresses; };
}
Edit set_last_lsn(size_t index, Lsn lsn) {
  return [=](Scenario& scenario) { scenario.set_last_lsn(index, lsn); };
}
Edit set_flag(bool RecoveryEvidence::*flag, bool value = true) {
  return [=](Scenario& scenario) { scenario.evidence.*flag = value; };
}
Edit set_status_flag(size_t index, bool ReplicaStatus::*flag, bool value = true) {
  return [=](Scenario& scenario) { scenario.reports[index].status.*flag = value; };
}
Edit set_term_ids(const std::vector<uint64_t>& ids) {
  return [=](Scenario& scenario) {
    for (size_t index = 0; index < ids.size(); ++index) {
      scenario.reports[index].terms.served_terms = {{kEntryBallot, ids[index]}};
    }
  };
}
void close_election(Scenario& scenario) { scenario.evidence.election.reset(); }
void forget_poll(Scenario& scenario) { scenario.evidence.election.emplace(); }
void outdate_answers(Scenario& scenario) { scenario.evidence.election->first_poll_id = 2; }
void suspect_first_replica(Scenario& scenario) { scenario.evidence.election->suspect_index = 0; }
void end_grace_period(Scenario& scenario) {
  scenario.evidence.election->has_grace_period_ended = true;
}
void remove_manager(Scenario& scenario) { scenario.evidence.unmerged_managers = {"m"}; }
void witness_later_record(Scenario& scenario) { ++scenario.evidence.persisted_lsn; }
void confirm_data_loss(Scenario& scenario) { scenario.evidence.data_loss = "lost"; }

void forget_history(Scenario& scenario) {
  scenario.evidence.entry_ballot = 0;
  scenario.evidence.persisted_lsn = 0;
  for (ReplicaEvidence& replica : scenario.evidence.replicas) replica.watermark_lsn = 0;
}

// Replica 0 becomes the primary, and the other voters follow it.
void promote_first_replica(Scenario& scenario) {
  close_election(scenario);
  for (Report& report : scenario.reports) report.status.has_primary = is_voter(report.status);
  scenario.reports[0].status.role = ReplicaRole::kPrimary;
  scenario.reports[0].awaits_failure_entry = true;
}

void start_serving(Scenario& scenario) {
  promote_first_replica(scenario);
  scenario.reports[0].awaits_failure_entry = false;
  scenario.reports[0].status.is_serving = true;
}

TEST(RecoveryPlanTest, RestartNeedsTwoMembersOfEveryMajority) {
  check_rows({{"vv-", "promote 0"},
              {"vr-", "absent_replica"},
              {"r", "promote 0"},
              {"rr", "promote 0"},
              {"v-", "absent_replica"},
              {"rrr", "promote 0"},
              {"rr-", "absent_replica"},
              {"-rrr", "promote 1"},
              {"rr--", "absent_replica"},
              {"rrrr-", "promote 0"},
              {"rrr--", "absent_replica"},
              {"rrrr--", "promote 0"},
              {"rrr---", "absent_replica"},
              {"rrrrr--", "promote 0"},
              {"rrrr---", "absent_replica"}});
}

TEST(RecoveryPlanTest, RestartNeedsHalfOfTheCopiesAtTheirWatermarks) {
  check_rows({{"err", "promote 1"},
              {"orr", "promote 1"},
              {"er", "promote 1"},
              {"eorr", "promote 2"},
              {"-orr", "absent_replica"},
              {"-err", "absent_replica"},
              {"eer", "lost_copies"},
              {"vee", "lost_copies"},
              {"bbr", "lost_copies"},
              {"eor", "old_copies"},
              {"oor", "old_copies"},
              {"eir", "old_copies"},
              {"o", "old_copies"},
              {"-or", "absent_replica"},
              {"-eorr", "absent_replica"}});
}

// The absent replica and the reverted one may have persisted a later record.
TEST(RecoveryPlanTest, VoterBelowItsWatermarkCountsAsReverted) {
  const Edit revert_memory = set_last_lsn(0, kPersistedLsn - 1);
  check_rows({{"vv-", "absent_replica", {revert_memory}}, {"vvv", "promote 1", {revert_memory}}});
}

TEST(RecoveryPlanTest, ProofOfACompleteLogOutweighsTheWatermarks) {
  const Edit finish_ballot = set_flag(&RecoveryEvidence::is_persisted_lsn_final);
  check_rows(
      {{"voo", "promote 0"},
       {"ovo", "old_copies"},
       {"voo", "old_copies", {set_flag(&RecoveryEvidence::has_issued_latest_ballots, false)}},
       {"oor", "promote 2", {finish_ballot}},
       {"oor", "old_copies", {finish_ballot, witness_later_record}},
       {"ooo", "old_copies", {finish_ballot}},
       {"eer", "lost_copies", {finish_ballot}}});
}

TEST(RecoveryPlanTest, FirstStartNeedsEveryReplicaAndWitness) {
  check_rows({{"bbb", "promote 0", {forget_history}},
              {"bbb-", "absent_replica", {forget_history}},
              {"bee", "lost_copies", {forget_history}},
              {"iie", "lost_copies", {forget_history}},
              {"bbb", "absent_witness", {forget_history}, "rr-"},
              {"bbb", "absent_witness", {forget_history, remove_manager}},
              {"bb-", "promote 0", {forget_history, declare_destroyed({"2"})}}});
}

TEST(RecoveryPlanTest, RestartNeedsHalfOfEachOtherNode) {
  check_rows({{"rrr", "promote 0", {remove_manager}, "rr-"},
              {"rrr", "promote 0", {}, "rr--"},
              {"rrr", "promote 0", {}, "eee"},
              {"rrr", "absent_witness", {}, "r--"},
              {"rrr", "absent_witness", {}, "re-"},
              {"rrr", "absent_witness", {outdate_answers}},
              {"rrr", "absent_witness", {outdate_answers, declare_destroyed({"w0", "w1", "w2"})}},
              {"rrr", "election poll", {forget_poll}},
              {"rrr", "old_copies", {witness_later_record}},
              {"rrr", "promote 0", {set_flag(&RecoveryEvidence::has_received_final_report)}, "---"},
              {"vv-", "promote 0", {forget_poll}, "---"}});
}

TEST(RecoveryPlanTest, SingleCopyNeedsEveryWitness) {
  check_rows({{"r", "absent_witness", {remove_manager}},
              {"r", "absent_witness", {}, "rr-"},
              {"re", "absent_witness", {}, "rr-"},
              {"r", "promote 0", {}, "vv-"},
              {"r", "promote 0", {remove_manager, declare_destroyed({"m", "w0"})}, "-"}});
}

TEST(RecoveryPlanTest, DestroyedReplicaCountsAsPresentAndEmpty) {
  const Edit destroy_first = declare_destroyed({"0"});
  check_rows(
      {{"-rr", "promote 1", {destroy_first}},
       {"-or", "old_copies", {destroy_first}},
       {"-er", "lost_copies", {destroy_first}},
       {"-rr", "old_copies", {destroy_first, witness_later_record}},
       {"rrr", "promote 0", {destroy_first}},
       {"rrr", "election", {destroy_first, set_status_flag(0, &ReplicaStatus::is_fenced, false)}}});
}

TEST(RecoveryPlanTest, SoleSurvivorNeedsAProofThatItIsComplete) {
  const Edit destroy_all = declare_destroyed({"0", "1", "2"});
  check_rows(
      {{"v--", "promote 0", {destroy_all}},
       {"vee", "promote 0", {destroy_all}},
       {"v--", "absent_replica", {declare_destroyed({"1"})}},
       {"r--", "lost_copies", {destroy_all}},
       {"-v-", "lost_copies", {destroy_all}},
       {"v--",
        "lost_copies",
        {destroy_all, set_flag(&RecoveryEvidence::has_issued_latest_ballots, false)}},
       {"v--", "absent_witness", {destroy_all, remove_manager}},
       {"v--", "absent_witness", {destroy_all}, "rr-"},
       {"v--", "old_copies", {destroy_all, witness_later_record}},
       {"-r-", "promote 1", {destroy_all, set_flag(&RecoveryEvidence::is_persisted_lsn_final)}}});
}

TEST(RecoveryPlanTest, OnlyARestartAsksTheClients) {
  const auto set_poll_state = [](PollState state) -> Edit {
    return [=](Scenario& scenario) { scenario.evidence.election->client_poll_state = state; };
  };
  const Edit forget_clients = set_poll_state(PollState::kNotRequested);
  const Edit prove_later_ballot = [](Scenario& scenario) {
    scenario.evidence.persisted_lsn = make_lsn(kOpenBallot, 0);
  };
  check_rows({
      {"rrr", "election clients", {forget_clients}},
      {"rrr", "election", {set_poll_state(PollState::kRunning)}},
      {"bbb", "election clients", {forget_clients, forget_history}},
      {"-vv", "promote 1", {forget_clients}},
      {"vr", "promote 0", {forget_clients}},
      {"rrr",
       "promote 0",
       {forget_clients, set_flag(&RecoveryEvidence::has_received_final_report)}},
      {"rrr", "old_copies", {prove_later_ballot}},
  });
}

TEST(RecoveryPlanTest, KnownLossIsNeverServed) {
  const Edit raise_entry_ballot = [](Scenario& scenario) { ++scenario.evidence.entry_ballot; };
  check_rows({{"vvv", "data_loss", {confirm_data_loss}},
              {"vvv", "data_loss fence", {start_serving, confirm_data_loss}},
              {"vvv", "old_copies fence", {promote_first_replica, witness_later_record}},
              {"rrr", "old_copies", {raise_entry_ballot}},
              {"rrr", "promote 1", {set_term_ids({7, 8, 8})}},
              {"rre", "diverged_copies", {set_term_ids({7, 8})}},
              {"rre", "diverged_copies", {set_term_ids({7, 8}), declare_destroyed({"1", "2"})}}});
}

TEST(RecoveryPlanTest, BestLogOfAQuorumWins) {
  const Edit extend_first = set_last_lsn(0, kPersistedLsn + 9);
  const Edit delay_first = set_status_flag(0, &ReplicaStatus::is_fenced, false);
  check_rows({{"v-v", "promote 2", {extend_first, set_last_lsn(2, make_lsn(kOpenBallot, 0))}},
              {"vvv",
               "promote 2",
               {extend_first, set_last_lsn(2, kPersistedLsn + 1), suspect_first_replica}},
              {"vv-", "promote 0", {extend_first, suspect_first_replica}},
              {"rrr", "promote 0", {extend_first, suspect_first_replica}},
              {"vvv", "promote 1", {set_status_flag(0, &ReplicaStatus::declines_promotion)}},
              {"vvv", "election grace", {delay_first}},
              {"vvv", "promote 1", {delay_first, end_grace_period}},
              {"vvv", "promote 1", {delay_first, suspect_first_replica}}});
}

TEST(RecoveryPlanTest, ElectionStartsOnlyWithAQuorumThatLacksAPrimary) {
  const Edit adopt_state = set_flag(&RecoveryEvidence::is_adopting_state);
  const Edit use_all_ballots = [](Scenario& scenario) { scenario.evidence.ballot = kMaxBallot; };
  check_rows(
      {{"rrr", "election start", {close_election}},
       {"rr-", "absent_replica", {close_election}},
       {"rrr", "election", {close_election, adopt_state}},
       {"vv-", "election start", {close_election, adopt_state}},
       {"rrr", "no_ballots", {close_election, use_all_ballots}},
       {"vv-", "no_followers append", {promote_first_replica}},
       {"vv-", "serve", {start_serving}},
       {"vv-",
        "commit_stall",
        {start_serving, set_status_flag(0, &ReplicaStatus::is_commit_stalled)}},
       {"vee", "lost_copies", {start_serving}},
       {"vee", "no_followers", {start_serving, set_flag(&RecoveryEvidence::is_ballot_confirmed)}}});
}

TEST(RecoveryPlanTest, ResumeIsOfferedOnlyIfItWouldSucceed) {
  check_rows({{"-rr", "0", {remove_manager}, "rr-"},
              {"-rr", "0,w1,w2", {close_election}, "r--"},
              {"r", "m,w0", {remove_manager}, "-"},
              {"vr-", "2", {start_serving}},
              {"ve-", "1,2", {start_serving}},
              {"vv-", "", {start_serving}},
              {"rrr", ""},
              {"-or", ""},
              {"-er", ""},
              {"-rr", "", {witness_later_record}},
              {"-rr", "", {confirm_data_loss}}},
             describe_resume_addresses);
}

}  // namespace
}  // namespace minitx
