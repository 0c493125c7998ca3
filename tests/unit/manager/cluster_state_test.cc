#include "manager/cluster_state.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "control/legacy_membership.h"
#include "manager/membership_changes.h"
#include "manager/state_copy.h"

namespace minitx {
namespace {

constexpr ClusterId kClusterId = 3;

NodeConfig make_node(NodeId node_id) {
  return {4096, {{fmt::format("host{}:1", node_id), std::string(400, 'd')}}};
}

ClusterState make_state(NodeId node_count, FailureEpoch epoch) {
  ClusterState state{.membership = {.version = 1}};
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    state.membership.nodes.push_back(make_node(node_id));
    state.ballots.push_back({node_id + 1});
  }
  for (uint32_t index = 0; index < epoch; ++index) {
    state.failure_log.append_entry({index % node_count, index + 1, 0, "host:1"});
  }
  return state;
}

size_t count_bytes(const StateValues& values) {
  size_t byte_count = 0;
  for (const auto& [key, value] : values) byte_count += key.size() + value.size();
  return byte_count;
}

TEST(ClusterStateTest, LargeChangeIsSplitAndTakesEffectWithItsLastOperation) {
  const ClusterState state = make_state(kMaxNodeCount, 50'000);
  std::vector<StateValues> operations = encode_change(kClusterId, {}, state);
  ASSERT_GT(operations.size(), 1);
  StateValues values;
  for (; !operations.empty(); operations.pop_back()) {
    EXPECT_EQ(decode_state(kClusterId, values)->membership.version, 0);
    EXPECT_LE(operations.back().size(), kMaxStateChangeKeyCount);
    EXPECT_LE(count_bytes(operations.back()), kMaxStateChangeBytes);
    values.merge(operations.back());
  }
  const StatusOr<ClusterState> decoded = decode_state(kClusterId, values);
  ASSERT_TRUE(decoded.ok()) << decoded.status().message();
  EXPECT_TRUE(compute_change(*decoded, state).is_empty());
  EXPECT_EQ(encode(decoded->membership), encode(state.membership));
}

TEST(ClusterStateTest, NewFailureEntryRewritesOnlyTheLastChunk) {
  const std::vector<StateValues> operations =
      encode_change(kClusterId, make_state(1000, 50'000), make_state(1000, 50'001));
  ASSERT_EQ(operations.size(), 1);
  EXPECT_EQ(operations[0].size(), 2);
}

TEST(ClusterStateTest, ForeignOrDamagedStateIsRefused) {
  StateValues values = encode_change(kClusterId, {}, make_state(2, 2))[0];
  EXPECT_EQ(decode_state(kClusterId + 1, values).status().code(), StatusCode::kFailedPrecondition);
  values["failures/00000000"].back() ^= 1;
  EXPECT_EQ(decode_state(kClusterId, values).status().code(), StatusCode::kCorruption);
  values.erase("nodes/00000000");
  EXPECT_EQ(decode_state(kClusterId, values).status().code(), StatusCode::kCorruption);
}

TEST(DisplacedEvidenceTest, MembershipOfRelease040IsMigrated) {
  const Membership membership = make_state(2, 0).membership;
  const std::vector<LegacyMembership> memberships = {{membership.version, membership.nodes}};
  const StoreEvidence expected{.known_lsns = {{1, 5}}, .memberships = {membership}};
  for (const Bytes& value :
       {encode(FailureEntries{}, expected.known_lsns, memberships), encode(expected)}) {
    StateValues values = {{"displaced_evidence", value}};
    StoreEvidence evidence;
    ASSERT_TRUE(extract_displaced_evidence(values, evidence).ok());
    EXPECT_EQ(encode(evidence), encode(expected));
  }
}

template <typename Request>
StatusCode try_change(const Request& request) {
  Membership membership = make_state(2, 0).membership;
  return change_membership(request, membership).code();
}

TEST(MembershipChangesTest, InvalidRequestsAreRefused) {
  EXPECT_EQ(try_change(ReplaceReplica{2, "host0:1", {"new:1"}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(try_change(ReplaceReplica{0, "host1:1", {"new:1"}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(try_change(ReplaceReplica{0, "host0:1", {"host1:1"}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(try_change(AddNodes{3, {make_node(3)}}), StatusCode::kFailedPrecondition);
  EXPECT_EQ(try_change(AddNodes{2, {{4096, {}}}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(try_change(EnlargeNode{0, kMaxNodeBytes + 1}), StatusCode::kInvalidArgument);
}

TEST(MembershipChangesTest, RepeatedRequestsChangeNothing) {
  Membership membership = make_state(2, 0).membership;
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(change_membership(AddNodes{2, {make_node(2)}}, membership).ok());
    EXPECT_TRUE(change_membership(ReplaceReplica{0, "host0:1", {"new:1"}}, membership).ok());
  }
  EXPECT_EQ(membership.nodes.size(), 2);
  EXPECT_EQ(membership.planned_nodes.size(), 1);
  EXPECT_EQ(membership.nodes[0].replicas[0].address, "new:1");
}

}  // namespace
}  // namespace minitx
