// State that a client keeps from one minitransaction to the next.
#include <ctime>
#include <map>

#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using ClientStateTest = TestCluster;

TEST_F(ClientStateTest, EmptyMinitransactionCommitsAfterASkippedRead) {
  start_cluster(1);
  ASSERT_EQ(execute(Minitransaction().read(0, 0, 8).read_indirect(0, ReadPointer{}, 8)).reads.at(1),
            "");
  EXPECT_TRUE(execute(Minitransaction()).committed);
}

TEST_F(ClientStateTest, WithheldResultWaitsOnlyForItsOwnNodeAndIsNoUnknownOutcome) {
  start_cluster(1, 2);
  for (const NodeId node_id : {0, 1}) increment_counter(node_id);
  world_.run_for(1s);
  std::vector<std::pair<NodeId, TransactionResult>> early_results;
  for (const NodeId node_id : {0, 1}) {
    get_replica(0, node_id).disk.set_stalled(true);
    coordinator_->execute(session_id_, Minitransaction().add(node_id, 0, 1),
                          {Acknowledgment::kEarly}, [&, node_id](const TransactionResult& result) {
                            early_results.emplace_back(node_id, result);
                          });
  }
  world_.run_for(kSpeculationLimit + 50ms);
  ASSERT_EQ(early_results.size(), 2);
  std::map<NodeId, TransactionResult> results;
  for (const auto& [node_id, result] : early_results) {
    ASSERT_TRUE(coordinator_->is_result_too_old(session_id_, result.transaction_id));
    coordinator_->withhold_result(
        session_id_, TransactionResult(result), 2s,
        [&, id = node_id](const TransactionResult& value) { results[id] = value; });
  }
  const auto get_outcome = [&](NodeId node_id) {
    std::optional<TransactionResult> outcome;
    coordinator_->get_outcome(session_id_, results.at(node_id).transaction_id, kTimeout,
                              [&](const TransactionResult& value) { outcome = value; });
    wait_until([&] { return outcome.has_value(); });
    return *outcome;
  };
  const NodeId first_node_id = early_results[0].first;
  const NodeId second_node_id = early_results[1].first;
  get_replica(0, second_node_id).disk.set_stalled(false);
  wait_until([&] { return results.size() == 2; });
  EXPECT_TRUE(results[second_node_id].durable);
  EXPECT_EQ(get_outcome(second_node_id).status.code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(results[first_node_id].status.code(), StatusCode::kOutcomeUnknown);
  get_replica(0, first_node_id).disk.set_stalled(false);
  EXPECT_TRUE(get_outcome(first_node_id).durable);
}

TEST_F(ClientStateTest, ManyOutcomeWaitersHaveLinearCost) {
  constexpr TransactionId kCount = 30'000;
  const DurabilityTable durability;
  CallbackQueue callbacks(client_process_, [](SessionId) { return true; });
  SessionState::Context context{durability, client_process_, callbacks, {}};
  SessionState session(1, {}, nullptr, context);
  TransactionId delivered_count = 0;
  const std::clock_t start_time = std::clock();
  for (TransactionId id = 1; id <= kCount; ++id) {
    session.add_unknown_outcome(id);
    session.get_outcome(
        id, 1h, [&](const TransactionResult& result) { delivered_count += result.committed; });
  }
  const std::clock_t wait_time = std::clock();
  for (TransactionId id = 1; id <= kCount; ++id) {
    TransactionResult result{.transaction_id = id};
    result.committed = true;
    session.set_outcome(std::move(result));
  }
  EXPECT_LT(std::clock() - wait_time, 20 * (wait_time - start_time));
  world_.run_for(1ms);
  EXPECT_EQ(delivered_count, kCount);
}

}  // namespace
}  // namespace minitx
