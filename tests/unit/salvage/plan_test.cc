#include "salvage/plan.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <functional>

#include "protocol/restore_marker.h"
#include "unit/loss_acceptance.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

constexpr NodeId kNodeCount = 3;
constexpr size_t kReplicaCount = 3;
constexpr AttemptId kAttemptId{9, 1};

constexpr Lsn make_first_lsn(uint64_t index) { return make_lsn(1, index); }

// The input of plan_salvage. Initially every log ends at index 100 of ballot 1.
struct Sources {
  Sources() {
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
      config.nodes.push_back({4096});
      for (size_t index = 0; index < kReplicaCount; ++index) {
        const std::string address =
            fmt::format("{}:{}", static_cast<char>('a' + index), node_id + 1);
        config.nodes.back().replicas.push_back({address});
        summaries.push_back({.cluster_id = config.cluster_id,
                             .address = address,
                             .node_id = node_id,
                             .copy = {.fingerprint = 1, .ballot_ends = {make_first_lsn(100)}}});
      }
    }
    summaries.push_back({config.cluster_id, config.managers[0].address, /*is_manager=*/true});
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) add_entry({node_id, 1});
  }

  SourceSummary& get_replica(NodeId node_id, size_t index = 0) {
    return summaries[node_id * kReplicaCount + index];
  }
  CopySummary& get_copy(NodeId node_id, size_t index = 0) {
    return get_replica(node_id, index).copy;
  }
  StoreEvidence& get_manager_evidence() { return summaries.back().evidence; }
  void add_entry(const FailureEntry& entry) {
    get_manager_evidence().failure_entries.entries.push_back(entry);
  }
  void keep_only_first_copy(NodeId node_id) { get_copy(node_id, 1) = get_copy(node_id, 2) = {}; }

  // The attempt has the participants 0 and 1.
  AttemptSummary& add_vote(NodeId node_id) {
    AttemptSummary attempt{.attempt_id = kAttemptId,
                           .vote_lsn = make_first_lsn(90),
                           .votes = {{0}, {1}},
                           .vote_points = {{node_id, make_first_lsn(90)}},
                           .ranges = {{node_id, 64, 8}}};
    attempt.votes[node_id] = {node_id, attempt.vote_lsn, {node_id + 5}};
    return get_copy(node_id).attempts.emplace_back(attempt);
  }
  // Node 0 has committed, and does not know whether the vote of node 1 is persisted.
  AttemptSummary& add_commit(uint64_t other_vote_index) {
    AttemptSummary& attempt = add_vote(0);
    attempt.commit_lsn = make_first_lsn(95);
    attempt.votes[1].lsn = make_first_lsn(other_vote_index);
    attempt.commit_points = {{1, attempt.votes[1].lsn}};
    return attempt;
  }
  // An update of node 2 alone depends on a record of node 1.
  void add_dependent(uint64_t commit_index, uint64_t point_index) {
    get_copy(2).attempts.push_back({.attempt_id = {8, commit_index},
                                    .commit_lsn = make_first_lsn(commit_index),
                                    .commit_points = {{1, make_first_lsn(point_index)}}});
  }

  ClusterConfig config{.cluster_id = 7, .managers = {{"manager:1"}}};
  std::vector<SourceSummary> summaries;
  SalvageChoices choices;
};

// Returns the error, or all that differs from the plan of the initial Sources.
std::string describe_plan(const Sources& sources) {
  const StatusOr<SalvagePlan> plan =
      plan_salvage(sources.config, sources.summaries, sources.choices);
  if (!plan.ok()) return "error: " + plan.status().message();
  std::vector<std::string> facts;
  for (const NodePlan& node : plan->nodes) {
    const auto add_fact = [&](const std::string& fact) {
      facts.push_back(fmt::format("{} {}", node.node_id, fact));
    };
    if (node.source_address.empty()) {
      add_fact("zeros");
    } else if (node.source_address[0] != 'a' || node.last_lsn != make_first_lsn(100)) {
      add_fact(fmt::format("from {} to {}.{}", node.source_address[0],
                           get_lsn_ballot(node.last_lsn), get_lsn_index(node.last_lsn)));
    }
    for (const ChunkRepair& repair : node.repairs) {
      for (const NodeRange& range : repair.ranges) {
        add_fact(fmt::format("repairs {}+{} from {} at {}", range.offset, range.length,
                             repair.source_address[0], get_lsn_index(repair.last_lsn)));
      }
    }
    if (!node.is_complete()) add_fact("incomplete");
    for (const Lsn lsn : node.undone_commit_lsns)
      add_fact(fmt::format("undoes {}", get_lsn_index(lsn)));
    if (!node.committed_votes.empty()) add_fact("commits");
  }
  constexpr std::array kDoubtNames = {"undecided", "partial", "dependent"};
  for (const AttemptReport& attempt : plan->attempts) {
    facts.push_back(fmt::format("{} {} [{}]", kDoubtNames[static_cast<size_t>(attempt.kind)],
                                attempt.is_applied ? "applied" : "omitted",
                                fmt::join(attempt.missing_node_ids, ",")));
  }
  return fmt::format("{}", fmt::join(facts, "; "));
}

struct PlanCase {
  const char* name;
  // The result of describe_plan, or the start of an error.
  std::string expected;
  std::function<void(Sources&)> change_sources;
  // The result differs while this rule is disabled.
  SafetyRule rule = SafetyRule::kNone;
};

void check_cases(const std::vector<PlanCase>& cases) {
  for (const PlanCase& test_case : cases) {
    SCOPED_TRACE(test_case.name);
    Sources sources;
    test_case.change_sources(sources);
    const std::string actual = describe_plan(sources);
    if (test_case.expected.starts_with("error")) {
      EXPECT_THAT(actual, testing::StartsWith(test_case.expected));
    } else {
      EXPECT_EQ(actual, test_case.expected);
    }
    std::ranges::reverse(sources.summaries);
    EXPECT_EQ(describe_plan(sources), actual);
    if (test_case.rule == SafetyRule::kNone) continue;
    set_disabled_safety_rule(test_case.rule);
    EXPECT_NE(describe_plan(sources), actual);
    set_disabled_safety_rule(SafetyRule::kNone);
  }
}

void add_second_history(Sources& sources) {
  sources.get_copy(0, 1).ballot_ends =
      sources.get_copy(0, 2).ballot_ends = {make_first_lsn(50), make_lsn(2, 9)};
  sources.add_entry({0, 2, make_first_lsn(50)});
  sources.get_replica(1).evidence.known_lsns = {{0, make_first_lsn(80)}};
}

void damage_longest_copy(Sources& sources) {
  sources.get_copy(0, 2).ballot_ends = {make_first_lsn(105)};
  sources.get_copy(0, 2).damaged_ranges = {{0, 0, 4096}};
  // No other log reaches the checkpoint, so none can repair it.
  sources.get_copy(0, 2).checkpoint_lsn = make_first_lsn(101);
}

TEST(SalvagePlanTest, ChoosesTheSourceOfEachNode) {
  check_cases({
      {"equal logs", "", [](Sources&) {}},
      {"longest log", "0 from c to 1.101",
       [](Sources& sources) { sources.get_copy(0, 2).ballot_ends = {make_first_lsn(101)}; }},
      {"highest ballot", "0 from b to 2.1",
       [](Sources& sources) {
         sources.get_copy(0, 1).ballot_ends = {make_first_lsn(50), make_lsn(2, 1)};
         sources.get_copy(0, 2).ballot_ends = {make_first_lsn(50), make_lsn(2, 0)};
         sources.add_entry({0, 2, make_first_lsn(50)});
       }},
      {"tail of a deposed primary", "0 from a to 1.50; 0 incomplete",
       [](Sources& sources) {
         sources.keep_only_first_copy(0);
         sources.add_entry({0, 2, make_first_lsn(50)});
       },
       SafetyRule::kSalvageTruncation},
      {"failure entry from an old disk", "0 incomplete",
       [](Sources& sources) {
         add_second_history(sources);
         sources.keep_only_first_copy(0);
       }},
      {"failure entry that a majority contradicts", "0 incomplete",
       [](Sources& sources) {
         sources.get_copy(0, 2) = {};
         sources.add_entry({0, 2, make_first_lsn(50)});
       }},
      {"higher ballot without data", "",
       [](Sources& sources) {
         sources.get_copy(0, 1).ballot_ends = {make_first_lsn(50), make_lsn(2, 0)};
         sources.get_replica(1).evidence.known_lsns = {{0, make_first_lsn(80)}};
       }},
      {"two histories", "error: node 0 has diverged", add_second_history},
      {"chosen history", "0 from c to 2.9; 0 incomplete",
       [](Sources& sources) {
         add_second_history(sources);
         sources.choices.chosen_addresses = {"c:1"};
       }},
      {"reused ballot", "error: node 0 has diverged",
       [](Sources& sources) {
         sources.get_copy(0, 0).terms = {{1, 11}};
         sources.get_copy(0, 1).terms = {{1, 12}};
       }},
      {"chosen shorter log", "0 incomplete",
       [](Sources& sources) {
         sources.get_copy(0, 2).ballot_ends = {make_first_lsn(101)};
         sources.choices.chosen_addresses = {"a:1"};
       }},
      {"damaged checkpoint beside a quorum", "", damage_longest_copy},
      {"damaged checkpoint beside one shorter log", "error: node 0 has diverged or damaged",
       [](Sources& sources) {
         damage_longest_copy(sources);
         sources.get_copy(0, 1) = {};
       }},
      {"no copy", "error: node 0 has no copy",
       [](Sources& sources) {
         sources.get_copy(0) = sources.get_copy(0, 1) = sources.get_copy(0, 2) = {};
       }},
      {"zeroed node", "0 zeros; 0 incomplete",
       [](Sources& sources) {
         sources.get_copy(0) = sources.get_copy(0, 1) = sources.get_copy(0, 2) = {};
         sources.choices.zeroed_node_ids = {0};
       }},
      {"node that has never served", "2 zeros",
       [](Sources& sources) {
         for (size_t index = 0; index < kReplicaCount; ++index)
           sources.get_copy(2, index).ballot_ends = {};
         sources.get_manager_evidence().failure_entries.entries.pop_back();
       }},
  });
}

TEST(SalvagePlanTest, CallsANodeCompleteOnlyOnTheEvidenceOfARestart) {
  check_cases({
      {"one empty copy", "", [](Sources& sources) { sources.get_copy(0, 1) = {}; }},
      {"one survivor", "0 incomplete", [](Sources& sources) { sources.keep_only_first_copy(0); },
       SafetyRule::kSalvageQuorum},
      {"one survivor of a graceful stop", "",
       [](Sources& sources) {
         sources.keep_only_first_copy(0);
         sources.summaries.back().finished_ballots = {1};
       }},
      {"empty copy and damaged log", "0 incomplete",
       [](Sources& sources) {
         sources.get_copy(0, 1) = {};
         sources.get_replica(0, 2).problem = "invalid log frame";
       }},
      {"empty copy and copy below its watermark", "0 incomplete",
       [](Sources& sources) {
         sources.get_copy(0, 1) = {};
         sources.get_copy(0, 2).ballot_ends = {make_first_lsn(40)};
         sources.get_manager_evidence().watermarks = {{0, 2, make_first_lsn(60)}};
       },
       SafetyRule::kReplicaWatermarks},
      {"later ballot without the records of the checkpoint", "0 from a to 2.9; 0 incomplete",
       [](Sources& sources) {
         for (size_t index = 0; index < kReplicaCount; ++index) {
           sources.get_copy(0, index).ballot_ends.push_back(make_lsn(2, 9));
           sources.get_copy(0, index).consistent_lsn = make_first_lsn(101);
         }
       }},
      {"manager knows more", "0 incomplete",
       [](Sources& sources) {
         sources.get_manager_evidence().known_lsns = {{0, make_first_lsn(101)}};
       }},
      {"unchosen replica of a peer knows a durable vote", "0 incomplete",
       [](Sources& sources) {
         sources.get_replica(1, 2).evidence.known_lsns = {{0, 0, make_first_lsn(101)}};
       }},
      {"later failure entry", "0 incomplete",
       [](Sources& sources) {
         sources.add_entry({0, 2, make_first_lsn(100)});
       }},
      {"two entries of one ballot", "0 incomplete",
       [](Sources& sources) { sources.add_entry({.node_id = 0, .ballot = 1, .term_id = 5}); }},
      {"loss that an earlier release has accepted", "0 from b to 2.9",
       [](Sources& sources) {
         add_second_history(sources);
         sources.get_copy(0) = {};
         sources.add_entry(make_loss_acceptance(0, 2));
       }},
      {"replaced replica", "0 incomplete",
       [](Sources& sources) {
         sources.get_copy(0, 1) = {};
         Membership membership{.version = 2, .nodes = sources.config.nodes};
         membership.nodes[0].replicas[2].address = "d:1";
         sources.get_manager_evidence().memberships = {membership};
         sources.choices.destroyed_addresses = {"d:1"};
       }},
  });
}

void damage_every_copy(Sources& sources) {
  sources.get_copy(0, 0).damaged_ranges = {{0, 0, 30}, {0, 40, 10}};
  sources.get_copy(0, 1).damaged_ranges = {{0, 10, 10}, {0, 25, 20}};
  sources.get_copy(0, 2).damaged_ranges = {{0, 0, 10}};
}

TEST(SalvagePlanTest, RepairsChunksOnlyFromACommonState) {
  const std::string first_repairs =
      "0 repairs 0+10 from b at 100; 0 repairs 20+5 from b at 100; 0 repairs 45+5 from b at 100; ";
  const auto change_third_copy = [](const std::function<void(CopySummary&)>& change_copy) {
    return [=](Sources& sources) {
      damage_every_copy(sources);
      sources.choices.chosen_addresses = {"a:1"};
      sources.get_copy(0).checkpoint_lsn = make_first_lsn(50);
      sources.get_copy(0).terms = {{1, 11}};
      change_copy(sources.get_copy(0, 2));
    };
  };
  check_cases({
      {"equal logs",
       first_repairs + "0 repairs 10+10 from c at 100; 0 repairs 25+5 from c at 100; 0 repairs "
                       "40+5 from c at 100",
       damage_every_copy},
      {"log that reaches the checkpoint",
       first_repairs +
           "0 repairs 10+10 from c at 50; 0 repairs 25+5 from c at 50; 0 repairs 40+5 from c at 50",
       change_third_copy([](CopySummary& copy) { copy.ballot_ends = {make_first_lsn(50)}; })},
      {"log that ends before the checkpoint", first_repairs + "0 incomplete",
       change_third_copy([](CopySummary& copy) { copy.ballot_ends = {make_first_lsn(49)}; })},
      {"checkpoint with later writes", first_repairs + "0 incomplete",
       change_third_copy([](CopySummary& copy) { copy.consistent_lsn = make_first_lsn(101); })},
      {"other history", first_repairs + "0 incomplete", change_third_copy([](CopySummary& copy) {
         copy.terms = {{1, 12}};
       })},
      {"longest log beside one shorter log", "0 from c to 1.105; 0 repairs 0+4096 from a at 100",
       [](Sources& sources) {
         damage_longest_copy(sources);
         sources.get_copy(0, 2).checkpoint_lsn = make_first_lsn(100);
         sources.get_copy(0, 1) = {};
       }},
  });
}

TEST(SalvagePlanTest, CommitOnAnUnchosenCopyDecidesAVote) {
  const auto move_commit_to_second_copy = [](const DependencyVector& commit_points) {
    return [=](Sources& sources) {
      sources.keep_only_first_copy(1);
      sources.add_vote(1);
      sources.add_commit(90).commit_points = commit_points;
      std::swap(sources.get_copy(0, 0).attempts, sources.get_copy(0, 1).attempts);
    };
  };
  check_cases({
      {"durable commit", "1 incomplete; 1 commits", move_commit_to_second_copy({})},
      {"commit that the chosen log may have undone", "1 incomplete; undecided omitted [0]",
       move_commit_to_second_copy({{2, make_first_lsn(90)}})},
  });
}

void store_membership(Sources& sources) {
  sources.get_replica(0).evidence.memberships = {{.version = 1, .nodes = sources.config.nodes}};
}

// Adds node 3 to the stored membership as a planned node, and to cluster.toml.
void plan_fourth_node(Sources& sources) {
  store_membership(sources);
  sources.config.nodes.push_back({4096, {{"d:4"}}});
  sources.get_replica(0).evidence.memberships[0].planned_nodes = {sources.config.nodes.back()};
}

void plan_fourth_node_and_lose_majorities(Sources& sources) {
  plan_fourth_node(sources);
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) sources.keep_only_first_copy(node_id);
}

TEST(SalvagePlanTest, PlannedNodeMayHaveJoinedUnlessHalfOfAnotherNodeSurvives) {
  const std::string incomplete_nodes = "0 incomplete; 1 incomplete; 2 incomplete; ";
  check_cases({
      {"all copies", "", plan_fourth_node},
      {"forgotten summary", "error: some servers have no summary",
       plan_fourth_node_and_lose_majorities},
      {"node that cluster.toml lacks", "error: some servers have no summary",
       [](Sources& sources) {
         plan_fourth_node_and_lose_majorities(sources);
         sources.config.nodes.pop_back();
       }},
      {"missing directory", "error: node 3 has no copy",
       [](Sources& sources) {
         plan_fourth_node_and_lose_majorities(sources);
         sources.summaries.push_back({sources.config.cluster_id, "d:4", false, 3});
       }},
      {"zeroed node", incomplete_nodes + "3 zeros; 3 incomplete",
       [](Sources& sources) {
         plan_fourth_node_and_lose_majorities(sources);
         sources.choices.destroyed_addresses = {"d:4"};
         sources.choices.zeroed_node_ids = {3};
       }},
      {"blank directory", incomplete_nodes + "3 zeros",
       [](Sources& sources) {
         plan_fourth_node_and_lose_majorities(sources);
         sources.summaries.push_back({sources.config.cluster_id, "d:4", false, 3});
         sources.summaries.back().copy.fingerprint = 1;
       }},
  });
}

TEST(SalvagePlanTest, OutdatedMembershipProvesNothing) {
  check_cases({
      {"current membership", "", store_membership},
      {"successor in cluster.toml", "0 incomplete",
       [](Sources& sources) {
         store_membership(sources);
         sources.config.nodes[0].replicas[2].address = "d:1";
       }},
      {"successor with an empty summary", "0 incomplete",
       [](Sources& sources) {
         store_membership(sources);
         sources.summaries.push_back({sources.config.cluster_id, "d:1"});
       }},
      {"successor in --without", "0 incomplete; 1 incomplete; 2 incomplete",
       [](Sources& sources) {
         store_membership(sources);
         sources.choices.destroyed_addresses = {"d:1"};
       }},
      {"predecessor in cluster.toml", "",
       [](Sources& sources) {
         store_membership(sources);
         sources.get_replica(0).evidence.memberships[0].replacements = {{0, 2, 1, {"d:1"}}};
         sources.config.nodes[0].replicas[2].address = "d:1";
       }},
      {"manager that may have been replaced", "0 incomplete; 1 incomplete; 2 incomplete",
       [](Sources& sources) {
         for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
           sources.keep_only_first_copy(node_id);
         }
         sources.summaries.back().finished_ballots = {1, 1, 1};
       }},
      {"reverted copy that may have lost a move", "0 incomplete; 1 incomplete; 2 incomplete",
       [](Sources& sources) {
         for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
           sources.get_copy(node_id, 1).ballot_ends = {make_first_lsn(50)};
           sources.get_copy(node_id, 2) = {};
           sources.get_manager_evidence().watermarks.push_back({node_id, 1, make_first_lsn(100)});
         }
         sources.summaries.back().finished_ballots = {1, 1, 1};
       }},
      {"manager that has been replaced", "0 incomplete",
       [](Sources& sources) {
         store_membership(sources);
         sources.get_replica(0).evidence.memberships[0].managers = {"manager:2"};
         sources.choices.destroyed_addresses = {"manager:2"};
         sources.keep_only_first_copy(0);
         sources.summaries.back().finished_ballots = {1};
       }},
      {"summary from before its replica was the primary", "0 from c to 2.0; 0 incomplete",
       [](Sources& sources) {
         sources.get_copy(0, 1) = {};
         sources.get_copy(0, 2).ballot_ends.push_back(make_lsn(2, 0));
         sources.add_entry({0, 2, make_first_lsn(100), "a:1"});
       }},
  });
}

TEST(SalvagePlanTest, SummaryOfADestroyedDiskIsOnlyAWitness) {
  check_cases({
      {"no source", "0 from b to 1.100",
       [](Sources& sources) { sources.choices.destroyed_addresses = {"a:1"}; }},
      {"no quorum", "0 incomplete",
       [](Sources& sources) {
         sources.choices.destroyed_addresses = {"b:1", "c:1"};
       }},
      {"no final LSN", "0 incomplete",
       [](Sources& sources) {
         sources.keep_only_first_copy(0);
         sources.summaries.back().finished_ballots = {1};
         sources.choices.destroyed_addresses = {"manager:1"};
       }},
      {"known loss", "0 incomplete",
       [](Sources& sources) {
         sources.get_replica(0, 2).evidence.known_lsns = {{0, make_first_lsn(101)}};
         sources.choices.destroyed_addresses = {"c:1"};
       }},
      {"chosen", "error: --use a:1",
       [](Sources& sources) {
         sources.choices.chosen_addresses = sources.choices.destroyed_addresses = {"a:1"};
       }},
  });
}

TEST(SalvagePlanTest, NeverJoinsTwoBackups) {
  const std::string error = "error: the sources were restored from different backups";
  check_cases({
      {"one backup", "",
       [](Sources& sources) {
         sources.get_replica(0).backup_id = 5;
         sources.add_entry(make_restore_marker(sources.config.cluster_id, 5, 1));
       }},
      {"two replicas", error,
       [](Sources& sources) {
         sources.get_replica(0).backup_id = 5;
         sources.get_replica(1).backup_id = 7;
       }},
      {"replica and marker", error,
       [](Sources& sources) {
         sources.get_replica(0).backup_id = 5;
         sources.add_entry(make_restore_marker(sources.config.cluster_id, 7, 1));
       }},
      {"excluded replica", "1 from b to 1.100",
       [](Sources& sources) {
         sources.get_replica(0).backup_id = 5;
         sources.get_replica(1).backup_id = 7;
         sources.get_replica(1).evidence.known_lsns = {{0, make_first_lsn(101)}};
         sources.choices.destroyed_addresses = {"a:2"};
       }},
  });
}

void add_both_votes(Sources& sources) {
  sources.add_vote(0);
  sources.add_vote(1);
}

TEST(SalvagePlanTest, ResolvesAttemptsOfCompleteNodesLikeARestart) {
  check_cases({
      {"all votes", "0 commits; 1 commits", add_both_votes},
      {"one vote", "", [](Sources& sources) { sources.add_vote(0); }},
      {"revoked vote", "",
       [](Sources& sources) {
         sources.add_vote(0);
         sources.add_vote(1).abort_lsn = make_first_lsn(95);
       }},
      {"commit and vote", "1 commits",
       [](Sources& sources) {
         sources.add_commit(90);
         sources.add_vote(1);
       }},
      {"commit of a lost vote, and its dependents", "0 undoes 95; 2 undoes 98; 2 undoes 97",
       [](Sources& sources) {
         sources.add_commit(101);
         sources.add_dependent(96, 100);
         sources.add_dependent(97, 101);
         sources.add_dependent(98, 102);
       }},
      {"vote that depends on a lost record", "",
       [](Sources& sources) {
         sources.add_vote(0);
         sources.add_vote(1).vote_points.push_back({2, make_first_lsn(101)});
       }},
      {"abort after the cut of a backup", "",
       [](Sources& sources) {
         add_both_votes(sources);
         sources.choices.aborted_attempts = {kAttemptId};
       }},
      {"backup without outcomes", "0 commits; 1 commits; undecided applied []",
       [](Sources& sources) {
         add_both_votes(sources);
         sources.choices.revocable_attempts = {kAttemptId};
       }},
  });
}

TEST(SalvagePlanTest, ReportsEveryAttemptThatAnIncompleteNodeLeavesInDoubt) {
  std::vector<PlanCase> cases = {
      {"all votes", "0 commits; 1 incomplete; 1 commits; undecided applied []", add_both_votes},
      {"all votes, aborted by the operator", "1 incomplete; undecided omitted []",
       [](Sources& sources) {
         add_both_votes(sources);
         sources.choices.aborts_undecided = true;
       }},
      {"vote of the complete node", "1 incomplete; undecided omitted [1]",
       [](Sources& sources) { sources.add_vote(0); }},
      {"vote whose outcome the complete node may have dropped",
       "1 incomplete; undecided omitted [0]", [](Sources& sources) { sources.add_vote(1); }},
      {"revoked vote", "1 incomplete",
       [](Sources& sources) {
         sources.add_vote(0).abort_lsn = make_first_lsn(95);
         sources.add_vote(1);
       }},
      {"commit and vote", "1 incomplete; 1 commits",
       [](Sources& sources) {
         sources.add_commit(90);
         sources.add_vote(1);
         sources.choices.aborts_undecided = true;
       }},
      {"commit of a missing vote", "1 incomplete; partial applied [1]",
       [](Sources& sources) { sources.add_commit(101); }, SafetyRule::kSalvageDependents},
      {"commit of a vote that a checkpoint has absorbed", "1 incomplete",
       [](Sources& sources) {
         sources.add_commit(90);
         sources.get_copy(1).unlisted_lsn = make_first_lsn(95);
       }},
      {"commit of a vote in another history", "1 incomplete; partial applied [1]",
       [](Sources& sources) { sources.add_commit(90); }},
      {"dependent of a missing record", "1 incomplete; dependent applied [1]",
       [](Sources& sources) { sources.add_dependent(97, 101); }, SafetyRule::kSalvageDependents},
      {"commit of a vote that a failure entry has lost",
       "0 undoes 95; 1 from a to 1.50; 1 incomplete",
       [](Sources& sources) {
         sources.add_commit(90);
         sources.add_vote(1);
         sources.add_entry({1, 2, make_first_lsn(50)});
       }},
      {"commit that the failure entry of an old disk has undone",
       "1 incomplete; undecided omitted []",
       [](Sources& sources) {
         sources.add_commit(90).abort_lsn = make_first_lsn(99);
         sources.add_vote(1);
         sources.add_entry({1, 2, make_first_lsn(50)});
         sources.get_replica(1).evidence.known_lsns = {{1, make_first_lsn(90)}};
       }},
      {"local commits before and after the persisted LSN", "1 incomplete; undecided applied []",
       [](Sources& sources) {
         for (const NodeId node_id : {0, 1}) {
           sources.get_copy(node_id).local_commits =
               encode(LocalCommit{{5, 1}, make_first_lsn(80)}) +
               encode(LocalCommit{{5, 2}, make_first_lsn(81)});
         }
         sources.get_manager_evidence().known_lsns = {{1, make_first_lsn(80)}};
       }},
      {"commit of unpersisted votes without a complete participant",
       "0 incomplete; 1 incomplete; 1 commits; undecided applied []",
       [](Sources& sources) {
         sources.keep_only_first_copy(0);
         sources.add_commit(90);
         sources.add_vote(1);
       }},
      {"revocation that a failure entry has lost", "1 from a to 1.92; 1 incomplete; 1 commits",
       [](Sources& sources) {
         sources.add_commit(90);
         sources.add_vote(1).abort_lsn = make_first_lsn(95);
         sources.add_entry({1, 2, make_first_lsn(92)});
       }},
  };
  for (PlanCase& test_case : cases) {
    test_case.change_sources = [change_sources = test_case.change_sources](Sources& sources) {
      sources.keep_only_first_copy(1);
      change_sources(sources);
    };
  }
  check_cases(cases);
}

TEST(SalvagePlanTest, RefusesInconsistentInput) {
  check_cases({
      {"missing summary", "error: some servers have no summary",
       [](Sources& sources) { sources.summaries.pop_back(); }},
      {"repeated summary", "error: two summaries have address=a:1",
       [](Sources& sources) { sources.summaries.push_back(sources.get_replica(0)); }},
      {"other cluster", "error: a summary is of another cluster",
       [](Sources& sources) { sources.get_replica(1).cluster_id = 8; }},
      {"node that only a failure entry names", "error: the sources know node_id=3",
       [](Sources& sources) {
         sources.add_entry({3, 1});
       }},
      {"zeroed node with a copy", "error: --zero-node 1: the node has the copy",
       [](Sources& sources) { sources.choices.zeroed_node_ids = {1}; }},
      {"unknown zeroed node", "error: --zero-node 3: the cluster has node_count=3",
       [](Sources& sources) { sources.choices.zeroed_node_ids = {3}; }},
      {"chosen manager", "error: --use manager:1",
       [](Sources& sources) { sources.choices.chosen_addresses = {"manager:1"}; }},
      {"two chosen replicas", "error: --use names several replicas of node 0",
       [](Sources& sources) {
         sources.choices.chosen_addresses = {"a:1", "b:1"};
       }},
  });
}

TEST(SalvagePlanTest, CombinesTheAllocationsAndRangesOfAllVotes) {
  Sources sources;
  add_both_votes(sources);
  sources.keep_only_first_copy(1);
  const StatusOr<SalvagePlan> plan = plan_salvage(sources.config, sources.summaries, {});
  ASSERT_TRUE(plan.ok());
  const std::vector<VoteSummary>& votes = plan->nodes[0].committed_votes.at(0).votes;
  EXPECT_THAT(votes.at(0).allocations, testing::ElementsAre(5));
  EXPECT_THAT(votes.at(1).allocations, testing::ElementsAre(6));
  EXPECT_THAT(plan->attempts.at(0).ranges,
              testing::ElementsAre(NodeRange{0, 64, 8}, NodeRange{1, 64, 8}));
}

}  // namespace
}  // namespace minitx
