// What the log of a node stores of an update, and that a replay gives the primary's bytes.
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

constexpr size_t kDataBytes = 1024;

class RecordSizeTest : public testing::Test {
 protected:
  // Commits `transaction`, and returns the bytes that it adds to the log of node 0.
  size_t commit_transaction(const Minitransaction& transaction) {
    const Lsn start_lsn = cluster_.get_log(0).get_last_lsn();
    EXPECT_EQ(client_.execute_transaction(transaction), Verdict::kCommitted);
    size_t byte_count = 0;
    VectorImage image;
    NodeState follower(0, image);
    for (const auto& [lsn, record] : cluster_.get_log(0).get_records()) {
      EXPECT_TRUE(follower.apply_record(lsn, record).ok());
      if (lsn > start_lsn) byte_count += record.size();
    }
    EXPECT_EQ(image.read(0, kScriptedNodeBytes), cluster_.read_image(0, 0, kScriptedNodeBytes));
    return byte_count;
  }

  const Bytes data_ = Bytes(kDataBytes, 'd');
  ScriptedCluster cluster_{2};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(RecordSizeTest, RunsOfZerosTakeNoSpaceButAreWritten) {
  EXPECT_LT(commit_transaction(Minitransaction().write(0, 0, data_)), kDataBytes + 64);
  const Bytes sparse_data = "head" + Bytes(kDataBytes - 8, '\0') + "tail";
  EXPECT_LT(commit_transaction(Minitransaction().write(0, 0, sparse_data)), 64);
  EXPECT_EQ(cluster_.read_image(0, 0, kDataBytes), sparse_data);
}

TEST_F(RecordSizeTest, UpdateOfTwoNodesLogsItsDataOnce) {
  EXPECT_LT(commit_transaction(Minitransaction()
                                   .allocate(0, 3000, 8, 3)
                                   .add(0, 2048, 1)
                                   .write(0, 0, data_)
                                   .add(1, 0, 1)),
            kDataBytes + 300);
}

TEST_F(RecordSizeTest, CommitHasTheBytesThatDifferFromItsVote) {
  const AllocationReference reference{.data_offset = 8, .base = 7};
  commit_transaction(Minitransaction().write(0, 0, data_, Bytes(kDataBytes, '\x0f')).add(1, 0, 1));
  commit_transaction(Minitransaction().write(0, 0, data_).add(0, 8, 1).add(1, 0, 1));
  commit_transaction(
      Minitransaction().write(0, 0, Bytes(kDataBytes, 'a')).write(0, 100, data_).add(1, 0, 1));
  commit_transaction(Minitransaction().allocate(1, 64, 8).write(0, 0, data_, {}, {&reference, 1}));
  EXPECT_EQ(cluster_.read_image(0, 8, 8), encode(reference.base));
}

TEST_F(RecordSizeTest, CommitWithoutItsVoteIsCorrupt) {
  commit_transaction(Minitransaction().write(0, 0, data_).add(1, 0, 1));
  VectorImage image;
  NodeState follower(0, image);
  Status status;
  for (const auto& [lsn, record] : cluster_.get_log(0).get_records()) {
    VoteRecord vote;
    if (status.ok() && !decode_record(RecordPacker().unpack_record(record), vote)) {
      status = follower.apply_record(lsn, record);
    }
  }
  EXPECT_EQ(status.code(), StatusCode::kCorruption);
}

}  // namespace
}  // namespace minitx
