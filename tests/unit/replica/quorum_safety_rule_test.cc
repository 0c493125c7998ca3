// Schedules in which an election or a replacement without a quorum loses a durable update.
#include <fmt/core.h>

#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

using QuorumSafetyRuleTest = TestCluster;

SAFETY_RULE_TEST_F(QuorumSafetyRuleTest, LaggingCopyBesideEmptyOnesIsNotElected,
                   SafetyRule::kIntactMajority) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  get_replica(2).kill();
  increment_counter();
  coordinator_.reset();
  for (TestMachine& machine : machines_) machine.kill();
  for (TestMachine& machine : machines_) {
    if (&machine != &get_replica(2)) machine.disk.restore_snapshot();
    start_machine(machine);
  }
  wait_until_operator_is_needed();
}

SAFETY_RULE_TEST_F(QuorumSafetyRuleTest, ReplicasWithTheOnlyCopiesOfAnUpdateAreNotReplaced,
                   SafetyRule::kReplacementQuorum) {
  start_cluster(3);
  get_replica(2).kill();
  increment_counter();
  for (const size_t index : {0, 1}) get_replica(index).kill();
  start_machine(get_replica(2));
  world_.run_for(1s);
  for (const size_t index : {0, 1}) {
    const ReplaceReplica request{0, get_replica(index).address, {fmt::format("spare{}:1", index)}};
    ASSERT_EQ(execute_request(request).code(), StatusCode::kFailedPrecondition);
  }
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  EXPECT_EQ(read_counter(), 1);
}

}  // namespace
}  // namespace minitx
