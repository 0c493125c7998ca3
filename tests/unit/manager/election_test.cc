#include "manager/election.h"

#include <gtest/gtest.h>

#include <vector>

namespace minitx {
namespace {

using Replicas = std::vector<ReplicaStatus>;

const ReplicaStatus kDown;
const ReplicaStatus kEmpty{.role = ReplicaRole::kRecovering};

ReplicaStatus make_voter(Lsn last_lsn) {
  return {.role = ReplicaRole::kFollower, .is_intact = true, .last_lsn = last_lsn};
}

ReplicaStatus make_restarted(Lsn last_lsn) {
  return {.role = ReplicaRole::kRecovering, .is_intact = true, .last_lsn = last_lsn};
}

TEST(ElectionTest, RestartedReplicasCountOnlyWhenAllArePresent) {
  const ReplicaStatus voter = make_voter(1);
  const ReplicaStatus restarted = make_restarted(1);
  EXPECT_EQ(find_quorum(Replicas{voter, voter, kDown}, false), QuorumKind::kVoters);
  EXPECT_EQ(find_quorum(Replicas{voter, restarted, kDown}, false), QuorumKind::kNone);
  EXPECT_EQ(find_quorum(Replicas{restarted, restarted, kEmpty}, false), QuorumKind::kAllPresent);
  EXPECT_EQ(find_quorum(Replicas{voter, kEmpty, kEmpty}, false), QuorumKind::kNone);
  EXPECT_EQ(find_quorum(Replicas{restarted}, false), QuorumKind::kAllPresent);
}

TEST(ElectionTest, ForcedRecoveryNeedsAMajorityAndACopy) {
  EXPECT_EQ(find_quorum(Replicas{make_restarted(1), kEmpty, kDown}, true), QuorumKind::kForced);
  EXPECT_EQ(find_quorum(Replicas{make_voter(1), kDown, kDown}, true), QuorumKind::kNone);
  EXPECT_EQ(find_quorum(Replicas{kEmpty, kEmpty, kEmpty}, true), QuorumKind::kNone);
}

TEST(ElectionTest, UnfinishedImportIsNeverPromoted) {
  EXPECT_EQ(find_quorum(Replicas{make_restarted(0), kEmpty, kDown}, true), QuorumKind::kNone);
  EXPECT_EQ(find_quorum(Replicas{make_voter(0), make_restarted(0), kEmpty}, false),
            QuorumKind::kNone);
}

TEST(ElectionTest, BlankCopyIsNeverForced) {
  ReplicaStatus blank = make_restarted(0);
  blank.is_blank = true;
  EXPECT_EQ(find_quorum(Replicas{blank, blank, kDown}, true), QuorumKind::kNone);
  EXPECT_EQ(find_quorum(Replicas{blank, blank, blank}, false), QuorumKind::kAllPresent);
}

TEST(ElectionTest, HalfOfTheReplicasSufficeOnlyAsVotersWithAllPresent) {
  EXPECT_EQ(find_quorum(Replicas{make_voter(1), kEmpty}, false), QuorumKind::kAllPresent);
  EXPECT_EQ(find_quorum(Replicas{make_voter(1), kDown}, false), QuorumKind::kNone);
  EXPECT_EQ(find_quorum(Replicas{make_restarted(1), kEmpty}, false), QuorumKind::kNone);
}

TEST(ElectionTest, LaterBallotBeatsLongerLog) {
  const Replicas replicas{kDown, make_voter(make_lsn(1, 900)), make_voter(make_lsn(2, 0))};
  EXPECT_EQ(choose_primary(replicas, QuorumKind::kVoters, std::nullopt), 2);
}

TEST(ElectionTest, SuspectIsAvoidedOnlyIfAnotherQuorumExists) {
  EXPECT_EQ(
      choose_primary(Replicas{make_voter(9), make_voter(7), make_voter(8)}, QuorumKind::kVoters, 0),
      2);
  EXPECT_EQ(choose_primary(Replicas{make_voter(9), make_voter(7), kDown}, QuorumKind::kVoters, 0),
            0);
  EXPECT_EQ(choose_primary(Replicas{make_restarted(9), make_restarted(8), make_restarted(8)},
                           QuorumKind::kAllPresent, 0),
            0);
}

TEST(ElectionTest, FirstReplicaWinsATieUnlessItDeclines) {
  Replicas replicas(3, make_voter(5));
  EXPECT_EQ(choose_primary(replicas, QuorumKind::kVoters, std::nullopt), 0);
  replicas[0].declines_promotion = true;
  EXPECT_EQ(choose_primary(replicas, QuorumKind::kVoters, std::nullopt), 1);
}

}  // namespace
}  // namespace minitx
