// A node's proof that another node has lost persisted records.
#include "protocol/data_loss.h"

#include <gtest/gtest.h>

#include "node/node_state.h"
#include "unit/loss_acceptance.h"
#include "unit/node/vector_image.h"

namespace minitx {
namespace {

using Losses = std::map<NodeId, Lsn>;

// Node 0 learns of node 1, whose second primary keeps the records up to kEndLsn.
class DataLossTest : public testing::Test {
 protected:
  static constexpr Lsn kEndLsn = make_lsn(1, 10);

  DataLossTest() { append_entry({1, 1}); }

  template <typename Record>
  void apply_record(const Record& record) {
    ASSERT_TRUE(state_.apply_record(++lsn_, encode(Record::kType, record)).ok());
  }
  void append_entry(const FailureEntry& entry) {
    const FailureEpoch epoch = failure_log_.get_epoch();
    failure_log_.append_entry(entry);
    apply_record(FailuresRecord{{epoch, {failure_log_.get_entries_after(epoch).front()}}});
  }
  const Losses& get_losses() const { return state_.get_durability().get_data_losses(); }

  FailureLog failure_log_;
  VectorImage image_;
  NodeState state_{0, image_};
  Lsn lsn_ = make_lsn(1, 0);
};

TEST_F(DataLossTest, KeptRecordsAndBallotStartsAreNoLoss) {
  apply_record(WatermarksRecord{{{1, kEndLsn}}});
  for (const Ballot ballot : {2, 3}) append_entry({1, ballot, kEndLsn});
  EXPECT_EQ(get_losses(), Losses());
}

TEST_F(DataLossTest, LsnMayArriveAfterTheEntry) {
  append_entry({1, 2, kEndLsn});
  apply_record(WatermarksRecord{{{1, kEndLsn + 1}}});
  EXPECT_EQ(get_losses(), (Losses{{1, kEndLsn + 1}}));
}

TEST_F(DataLossTest, ReusedBallotContradictsTheEndOfItsFirstEntry) {
  for (const Ballot ballot : {3, 2}) append_entry({1, ballot, kEndLsn + 1});
  EXPECT_EQ(get_losses(), Losses());
  append_entry({1, 2, kEndLsn});
  EXPECT_EQ(get_losses(), (Losses{{1, kEndLsn + 1}}));
}

TEST_F(DataLossTest, EarlierFailoverHidesNoLaterLoss) {
  append_entry({1, 2, kEndLsn + 1});
  append_entry({1, 3, kEndLsn});
  EXPECT_EQ(get_losses(), (Losses{{1, kEndLsn + 1}}));
  append_entry(make_loss_acceptance(1, 3));
  EXPECT_EQ(get_losses(), Losses());
}

TEST_F(DataLossTest, ProofOutlastsLaterLsnsAndACheckpoint) {
  apply_record(WatermarksRecord{{{1, kEndLsn + 1}}});
  append_entry({1, 2, kEndLsn});
  apply_record(WatermarksRecord{{{1, make_lsn(2, 50)}}});
  NodeState restored(0, image_);
  ASSERT_TRUE(restored.restore_snapshot(state_.serialize_snapshot()).ok());
  EXPECT_EQ(restored.get_durability().get_data_losses(), (Losses{{1, kEndLsn + 1}}));
}

TEST_F(DataLossTest, AcceptanceCoversOneNodeAndOnlyEarlierBallots) {
  apply_record(WatermarksRecord{{{1, kEndLsn + 1}}});
  append_entry({1, 2, kEndLsn});
  append_entry(make_loss_acceptance(0, 2));
  append_entry(make_loss_acceptance(1, 1));
  EXPECT_EQ(get_losses().size(), 1);
  append_entry(make_loss_acceptance(1, 2));
  EXPECT_EQ(get_losses(), Losses());
}

}  // namespace
}  // namespace minitx
