#include <gtest/gtest.h>

#include "manager/membership_changes.h"

namespace minitx {
namespace {

Membership make_membership(const std::string& first_address) {
  return {1, {{100, {{first_address}, {"b:1"}, {"c:1"}}}}};
}

template <typename Request>
Membership apply_request(Membership membership, const Request& request) {
  EXPECT_TRUE(change_membership(request, membership).ok());
  ++membership.version;
  return membership;
}

// Checks that the order of the arguments does not matter, and that a repetition changes nothing.
Membership merge_both_ways(const Membership& first, const Membership& second) {
  Membership merged = *merge_memberships(first, second);
  EXPECT_EQ(encode(merged), encode(*merge_memberships(second, first)));
  EXPECT_EQ(encode(merged), encode(*merge_memberships(merged, first)));
  EXPECT_EQ(encode(merged), encode(*merge_memberships(merged, second)));
  return merged;
}

TEST(MembershipMergeTest, LaterVersionOfOneHistoryIsAdoptedUnchanged) {
  const Membership first = make_membership("a:1");
  const Membership later = apply_request(apply_request(first, ReplaceReplica{0, "a:1", {"d:1"}}),
                                         AddNodes{1, {{5, {{"e:1"}}}}});
  EXPECT_EQ(encode(merge_both_ways(first, later)), encode(later));
}

TEST(MembershipMergeTest, IndependentChangesAreAllKeptUnderANewVersion) {
  const Membership first = make_membership("a:1");
  const Membership merged = merge_both_ways(
      apply_request(apply_request(first, ReplaceReplica{0, "a:1", {"d:1"}}), EnlargeNode{0, 200}),
      apply_request(first, ReplaceReplica{0, "c:1", {"e:1"}}));
  EXPECT_EQ(merged.version, 4);
  EXPECT_EQ(encode(merged.nodes[0]), encode(NodeConfig{200, {{"d:1"}, {"b:1"}, {"e:1"}}}));
}

TEST(MembershipMergeTest, MoveByAnEmptiedManagerSupersedesTheMoveThatItFollows) {
  const Membership earlier =
      apply_request(apply_request(make_membership("a:1"), EnlargeNode{0, 200}),
                    ReplaceReplica{0, "a:1", {"d:1"}});
  const Membership later = apply_request(make_membership("d:1"), ReplaceReplica{0, "d:1", {"e:1"}});
  EXPECT_EQ(merge_both_ways(earlier, later).nodes[0].replicas[0].address, "e:1");
}

TEST(MembershipMergeTest, FormerAddressIsNeverAssignedAgain) {
  const Membership moved = apply_request(make_membership("a:1"), ReplaceReplica{0, "a:1", {"d:1"}});
  const auto try_change = [&](const auto& request) {
    Membership membership = moved;
    return change_membership(request, membership).code();
  };
  EXPECT_EQ(try_change(ReplaceReplica{0, "d:1", {"a:1"}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(try_change(ReplaceReplica{0, "b:1", {"a:1"}}), StatusCode::kInvalidArgument);
  EXPECT_EQ(try_change(AddNodes{1, {{5, {{"a:1"}}}}}), StatusCode::kInvalidArgument);
}

// Version 0.3.0 allowed such a move.
TEST(MembershipMergeTest, StoredReturnToAFormerAddressIsKept) {
  const Membership moved = apply_request(make_membership("a:1"), ReplaceReplica{0, "a:1", {"d:1"}});
  const Membership returned{3, make_membership("a:1").nodes, {{0, 0, 3, {"a:1", "d:1"}}}};
  EXPECT_EQ(encode(merge_both_ways(moved, returned)), encode(returned));
}

TEST(MembershipMergeTest, OtherReplicaCountIsRefused) {
  EXPECT_EQ(merge_memberships(make_membership("a:1"), {2, {{100, {{"a:1"}}}}}).status().code(),
            StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace minitx
