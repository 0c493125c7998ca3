#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <set>
#include <thread>

#include "simulator/rule_names.h"
#include "simulator/seed_search.h"

namespace minitx::simulator {
namespace {

constexpr uint64_t kQuickSeedCount = 1000;
// The least sensitive rule fails about one seed in 250, so a miss has a probability near 1e-9.
constexpr uint64_t kMaxRuleSeedCount = 5000;

uint32_t get_job_count() { return std::clamp(std::thread::hardware_concurrency(), 1U, 8U); }

SimulationCounters run_passing_seeds(const SearchOptions& options) {
  const SearchResult result = search_seeds(options);
  for (const SeedFailure& failure : result.failures) {
    ADD_FAILURE() << "seed=" << failure.seed << " " << failure.message;
  }
  EXPECT_EQ(result.run_count, options.seed_count);
  return result.counters;
}

TEST(SimulationTest, QuickSeedsPassAndReachRollbacks) {
  const SimulationCounters counters =
      run_passing_seeds({.seed_count = kQuickSeedCount, .job_count = get_job_count()});
  EXPECT_GT(counters.commit_count, counters.operation_count / 2);
  EXPECT_GT(counters.rollback_count, kQuickSeedCount);
  EXPECT_GT(counters.restore_count, kQuickSeedCount / 10);
}

TEST(SimulationTest, FormerlyFailingSeedPasses) {
  run_passing_seeds({.first_seed = 11594, .seed_count = 1});
}

TEST(SimulationTest, ReplicaThatStopsWithTheLeadingManagerAwaitsItsSuccessor) {
  run_passing_seeds({.first_seed = 9126899, .seed_count = 1});
}

TEST(SimulationTest, DeposedManagerRefusesNoReplacement) {
  run_passing_seeds({.first_seed = 3566, .seed_count = 1});
}

TEST(SimulationTest, DiskLossSeedsPassAndReachEachRemedy) {
  const SimulationCounters counters =
      run_passing_seeds({.seed_count = kQuickSeedCount / 4,
                         .job_count = get_job_count(),
                         .simulation = {.profile = get_profiles().at("disk_loss")}});
  EXPECT_GT(counters.resumed_node_count, kQuickSeedCount / 20);
  EXPECT_GT(counters.sole_survivor_count, 0);
  EXPECT_GT(counters.lossless_salvage_count, kQuickSeedCount / 20);
  EXPECT_GT(counters.lossy_salvage_count, kQuickSeedCount / 20);
}

TEST(SimulationTest, SeedReproducesRun) {
  std::vector<uint64_t> digests;
  for (uint64_t seed = 0; seed < 60; ++seed) digests.push_back(run_simulation(seed).digest);
  // In another order, so that the heap addresses, which seed the hash tables, differ.
  for (uint64_t seed = digests.size(); seed-- > 0;) {
    EXPECT_EQ(run_simulation(seed).digest, digests[seed]) << "seed=" << seed;
  }
  EXPECT_EQ(std::set(digests.begin(), digests.end()).size(), digests.size());
}

TEST(SimulationTest, TracingDoesNotChangeRun) {
  testing::internal::CaptureStdout();
  const uint64_t traced_digest = run_simulation(1, {.is_tracing = true}).digest;
  EXPECT_THAT(testing::internal::GetCapturedStdout(), testing::HasSubstr(" Prepare{"));
  EXPECT_EQ(run_simulation(1).digest, traced_digest);
}

TEST(SimulationTest, SearchReportsCrashedSeedsAndContinues) {
  const SearchResult result = search_seeds(
      {.seed_count = 2, .simulation = {.profile = [](Scenario&, Random&) { _exit(3); }}});
  ASSERT_EQ(result.failures.size(), 2);
  EXPECT_EQ(result.failures[1].seed, 2);
  EXPECT_EQ(result.failures[1].message, "crashed: exit 3");
}

// For each rule, the profile that is aimed at it.
const std::map<std::string, std::string> kProfilesByRule = {
    {"forced_abort_fence", "resolution"},
    {"vote_sealing", "resolution"},
    {"persisted_revocation", "resolution"},
    {"recovered_vote_locks", "resolution"},
    {"recovered_vote_sealing", "resolution"},
    {"outcome_retention", "resolution"},
    {"expired_client_unknown", "resolution"},
    {"read_lock_resolution", "read_locks"},
    {"read_failover_check", "read_locks"},
    {"dependency_inheritance", "rollback"},
    {"session_dependencies", "rollback"},
    {"failure_log_first", "rollback"},
    {"loss_check_before_merge", "rollback"},
    {"speculation_limit", "rollback"},
    {"durable_failures", "rollback"},
    {"replicate_before_reply", "deposed_primary"},
    {"read_confirmation", "stopped_clocks"},
    {"fresh_ballot_tags", "stopped_clocks"},
    {"best_log_election", "elections"},
    {"catch_up_before_quorum", "elections"},
    {"ballot_confirmation", "manager_state"},
    {"failure_log_merge", "manager_state"},
    {"stored_membership", "manager_state"},
    {"synced_membership", "manager_state"},
    {"peer_consultation", "old_disks"},
    {"client_consultation", "old_disks"},
    {"stored_persisted_lsn", "old_disks"},
    {"persist_log_before_checkpoint", "checkpoints"},
    {"restored_aborts", "backup"},
    {"replica_watermarks", "disk_loss"},
    {"restart_quorum", "disk_loss"},
    {"intact_majority", "disk_loss"},
    {"complete_survivor", "disk_loss"},
    {"term_ids", "diverged_history"},
    {"journal_revocation", "proxies"},
    {"journal_recovery", "host_journals"},
};

// A stuck cluster or a broken invariant does not show that the checkers see a wrong answer.
bool is_wrong_answer(const SeedFailure& failure, const SearchOptions& options) {
  const std::string check_name = failure.message.substr(0, failure.message.find(':'));
  // Without the merge, the cluster stops to avoid a wrong answer.
  if (options.disabled_rule == SafetyRule::kFailureLogMerge &&
      failure.message.find("failure logs diverge") != std::string::npos) {
    return true;
  }
  return !std::set<std::string>{"no_progress", "crashed", "fatal_error", "table_not_drained",
                                "outcome_never_known"}
              .contains(check_name);
}

std::optional<SeedFailure> find_wrong_answer(SearchOptions options) {
  options.max_failure_count = 1;
  while (options.seed_count > 0) {
    const SearchResult result = search_seeds(options);
    const auto found = std::ranges::find_if(result.failures, [&](const SeedFailure& failure) {
      return is_wrong_answer(failure, options);
    });
    if (found != result.failures.end()) return *found;
    options.first_seed += result.run_count;
    options.seed_count -= result.run_count;
  }
  return std::nullopt;
}

TEST(SimulationTest, MachineStopExposesServersThatExitAtOnce) {
  const Profile profile = [](Scenario& scenario, Random& random) {
    get_profiles().at("rolling_restart")(scenario, random);
    scenario.replica.stop_timeout = scenario.manager.stop_timeout = 0s;
  };
  // Such an exit also causes rollback_without_crash, which an earlier seed may find.
  const SearchResult result = search_seeds({.seed_count = kMaxRuleSeedCount,
                                            .job_count = get_job_count(),
                                            .max_failure_count = 20,
                                            .simulation = {.profile = profile}});
  EXPECT_THAT(result.failures,
              testing::Contains(testing::Field(&SeedFailure::message,
                                               testing::StartsWith("stop_without_successor"))));
  for (const SeedFailure& failure : result.failures) {
    EXPECT_THAT(failure.message, testing::AnyOf(testing::StartsWith("stop_without_successor"),
                                                testing::StartsWith("rollback_without_crash")));
  }
}

class SafetyRuleTest : public testing::TestWithParam<std::pair<const std::string, SafetyRule>> {};

TEST_P(SafetyRuleTest, ChecksFailWithoutRule) {
  const SimulationOptions simulation{.profile =
                                         get_profiles().at(kProfilesByRule.at(GetParam().first))};
  const std::optional<SeedFailure> failure = find_wrong_answer({.seed_count = kMaxRuleSeedCount,
                                                                .job_count = get_job_count(),
                                                                .disabled_rule = GetParam().second,
                                                                .simulation = simulation});
  ASSERT_TRUE(failure.has_value());
  EXPECT_EQ(run_simulation(failure->seed, simulation).status.message(), "")
      << "seed=" << failure->seed << " also fails with the rule";
}

INSTANTIATE_TEST_SUITE_P(, SafetyRuleTest, testing::ValuesIn(kSafetyRulesByName),
                         [](const auto& test) { return test.param.first; });

}  // namespace
}  // namespace minitx::simulator
