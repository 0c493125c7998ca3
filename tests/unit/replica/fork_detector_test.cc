// The pinned positions of a replica that restarts, and then loses the digests of its log.
#include "replica/fork_detector.h"

#include <gtest/gtest.h>

namespace minitx {
namespace {

constexpr ReplicaId kReplicaId = 7;
constexpr Lsn kCheckpointLsn = make_lsn(1, 2);
constexpr Lsn kReportedLsn = make_lsn(1, 5);
constexpr Lsn kLastLsn = make_lsn(1, 9);

void append_records(ForkDetector& detector, Lsn first_lsn, Lsn last_lsn) {
  for (Lsn lsn = first_lsn; lsn <= last_lsn; ++lsn) detector.get_digests().add_record(lsn, "data");
}

PersistedPosition report_position(ForkDetector& detector, Lsn lsn) {
  Report report;
  report.status = {.role = ReplicaRole::kFollower, .last_lsn = lsn, .persisted_lsn = lsn};
  detector.add_positions(report);
  return report.persisted_position;
}

// The first process has reported `position_` after its checkpoint. `restarted_` has replayed its
// log.
class ForkDetectorTest : public testing::Test {
 protected:
  void SetUp() override {
    ForkDetector detector(kReplicaId);
    append_records(detector, make_lsn(1, 0), kCheckpointLsn);
    report_position(detector, kCheckpointLsn);
    const Bytes checkpoint = detector.serialize_state(kCheckpointLsn);
    append_records(detector, kCheckpointLsn + 1, kReportedLsn);
    position_ = report_position(detector, kReportedLsn);
    ASSERT_EQ(position_.replica_id, kReplicaId);
    ASSERT_TRUE(restarted_.restore_state(checkpoint).ok());
    append_records(restarted_, kCheckpointLsn + 1, kLastLsn);
  }

  Lsn find_conflict(ForkDetector& detector) const {
    detector.check_persisted_positions({&position_, 1}, /*is_voter=*/false);
    return detector.get_conflict_lsn();
  }

  PersistedPosition position_;
  ForkDetector restarted_{kReplicaId};
};

TEST_F(ForkDetectorTest, RestartedReplicaDetectsOtherDigest) {
  ++position_.position.digest;
  EXPECT_EQ(find_conflict(restarted_), kReportedLsn);
}

TEST_F(ForkDetectorTest, ImportBeforeFirstAnswerCausesNoConflict) {
  ForkDetector primary(kReplicaId + 1);
  append_records(primary, make_lsn(1, 0), kLastLsn);
  ASSERT_TRUE(restarted_.restore_state(primary.serialize_state(kLastLsn)).ok());
  EXPECT_EQ(find_conflict(restarted_), 0);
}

TEST_F(ForkDetectorTest, CheckpointAndRestartBeforeFirstAnswerCauseNoConflict) {
  ForkDetector detector(kReplicaId);
  ASSERT_TRUE(detector.restore_state(restarted_.serialize_state(kLastLsn)).ok());
  EXPECT_EQ(find_conflict(detector), 0);
}

}  // namespace
}  // namespace minitx
