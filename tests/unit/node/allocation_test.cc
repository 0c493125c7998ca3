// Minitransactions with several allocate items.
#include <gmock/gmock.h>

#include <random>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

using testing::ElementsAre;

struct Allocation {
  uint64_t begin;
  uint64_t end;
  uint32_t bit_count;
};

// Hall's condition: no range of `bitmap` has fewer clear bits than the items inside it need.
bool is_satisfiable(ByteView bitmap, const std::vector<Allocation>& allocations) {
  for (uint64_t begin = 0; begin < bitmap.size(); ++begin) {
    uint64_t clear_count = 0;
    for (uint64_t end = begin + 1; end <= bitmap.size(); ++end) {
      clear_count += 8 - std::popcount(static_cast<uint8_t>(bitmap[end - 1]));
      uint64_t needed_count = 0;
      for (const Allocation& item : allocations) {
        if (item.begin >= begin && item.end <= end) needed_count += item.bit_count;
      }
      if (needed_count > clear_count) return false;
    }
  }
  return true;
}

class AllocationTest : public testing::Test {
 protected:
  void write_bytes(uint64_t offset, ByteView data) {
    ASSERT_EQ(client_.execute_transaction(Minitransaction().write(0, offset, data)),
              Verdict::kCommitted);
  }
  Reply execute_prepare(const Minitransaction& transaction) {
    ScriptedClient::Attempt attempt = client_.create_attempt(transaction);
    client_.deliver_prepare(attempt, 0);
    return client_.get_reply(attempt, 0);
  }

  ScriptedCluster cluster_{2};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(AllocationTest, WideItemLeavesTheBitsThatANarrowItemNeeds) {
  const Reply reply = execute_prepare(Minitransaction().allocate(0, 0, 64, 1).allocate(0, 0, 1, 8));
  ASSERT_EQ(reply.verdict, Verdict::kCommitted);
  EXPECT_THAT(reply.votes[0].allocations, ElementsAre(8, 0, 1, 2, 3, 4, 5, 6, 7));
}

TEST_F(AllocationTest, OverlappingItemsFailOnlyIfNoAssignmentExists) {
  constexpr uint64_t kBitmapBytes = 6;
  constexpr uint64_t kOffset = kBucketBytes - kBitmapBytes / 2;
  std::mt19937 generator(1);
  for (int round = 0; round < 2000; ++round) {
    Bytes bitmap(kBitmapBytes, '\0');
    for (char& byte : bitmap) byte = static_cast<char>(generator());
    write_bytes(kOffset, bitmap);
    std::vector<Allocation> allocations(2 + generator() % 4);
    Minitransaction transaction;
    for (Allocation& item : allocations) {
      item.begin = generator() % kBitmapBytes;
      item.end = item.begin + 1 + generator() % (kBitmapBytes - item.begin);
      item.bit_count = 1 + generator() % 5;
      transaction.allocate(0, kOffset + item.begin, item.end - item.begin, item.bit_count);
    }
    const Reply reply = execute_prepare(transaction);
    ASSERT_EQ(reply.verdict == Verdict::kCommitted, is_satisfiable(bitmap, allocations)) << round;
    if (reply.verdict != Verdict::kCommitted) continue;
    auto bit_index = reply.votes[0].allocations.begin();
    for (const Allocation& item : allocations) {
      for (uint32_t count = 0; count < item.bit_count; ++count, ++bit_index) {
        ASSERT_LT(item.begin + *bit_index / 8, item.end);
        char& byte = bitmap[item.begin + *bit_index / 8];
        ASSERT_EQ(byte >> *bit_index % 8 & 1, 0);
        byte = static_cast<char>(byte | 1 << *bit_index % 8);
      }
    }
    ASSERT_EQ(cluster_.read_image(0, kOffset, kBitmapBytes), bitmap);
  }
}

TEST_F(AllocationTest, OverlappingItemsAvoidLockedBits) {
  ScriptedClient::Attempt holder =
      client_.create_attempt(Minitransaction().write(0, 1, "a").write(1, 0, "a"));
  ASSERT_EQ(client_.deliver_prepare(holder, 0), Verdict::kYes);
  const Reply reply = execute_prepare(Minitransaction().allocate(0, 0, 3, 1).allocate(0, 0, 2, 8));
  ASSERT_EQ(reply.verdict, Verdict::kCommitted);
  EXPECT_THAT(reply.votes[0].allocations, ElementsAre(16, 0, 1, 2, 3, 4, 5, 6, 7));
}

TEST_F(AllocationTest, FailureListsEveryFailedItem) {
  write_bytes(0, "\xff\xff");
  Minitransaction transaction;
  transaction.allocate(0, 1, 1).allocate(0, 2, 1).allocate(0, 0, 1);
  EXPECT_THAT(execute_prepare(transaction).failed_positions, ElementsAre(0, 2));
  transaction.compare(0, 8, "a");
  EXPECT_THAT(execute_prepare(transaction).failed_positions, ElementsAre(0, 2, 3));
}

TEST_F(AllocationTest, FailedCompareWaitsForTheHolderOfTheLastClearBit) {
  write_bytes(0, "\x7f");
  ScriptedClient::Attempt holder =
      client_.create_attempt(Minitransaction().allocate(0, 0, 1).write(1, 0, "a"));
  for (const NodeId node_id : {0, 1}) client_.deliver_prepare(holder, node_id);
  ScriptedClient::Attempt attempt =
      client_.create_attempt(Minitransaction().allocate(0, 0, 1).compare(0, 8, "a"));
  client_.deliver_prepare(attempt, 0);
  client_.deliver_commit(holder, 0);
  EXPECT_THAT(client_.get_reply(attempt, 0).failed_positions, ElementsAre(0, 1));
}

TEST_F(AllocationTest, FailedCompareWaitsForAnUpdateOfTheFullBitmap) {
  write_bytes(0, "\xff");
  ScriptedClient::Attempt holder =
      client_.create_attempt(Minitransaction().write(0, 0, "\x0f").write(1, 0, "a"));
  for (const NodeId node_id : {0, 1}) client_.deliver_prepare(holder, node_id);
  ScriptedClient::Attempt attempt =
      client_.create_attempt(Minitransaction().allocate(0, 0, 1).compare(0, 8, "a"));
  client_.deliver_prepare(attempt, 0);
  client_.deliver_commit(holder, 0);
  EXPECT_THAT(client_.get_reply(attempt, 0).failed_positions, ElementsAre(1));
}

TEST(AllocationWaitTest, AllocationLeavesABitOfAStalledNodeForOneThatIsFreedLater) {
  ScriptedCluster cluster(2);
  ScriptedClient client(cluster, 1);
  ASSERT_EQ(client.execute_transaction(Minitransaction().write(0, 0, "\xff\xff")),
            Verdict::kCommitted);
  ASSERT_EQ(client.execute_transaction(Minitransaction().write(0, 0, "\xfe").add(1, 0, 1)),
            Verdict::kCommitted);
  cluster.persist_log(0);
  cluster.run_for(300ms);
  auto allocation = client.create_attempt(Minitransaction().allocate(0, 0, 2));
  ASSERT_EQ(client.deliver_prepare(allocation, 0), std::nullopt);
  // Reruns without a better bit must not make it inherit the old point.
  for (int count = 0; count < 10; ++count) {
    client.execute_transaction(Minitransaction().add(0, 64, 1));
    cluster.persist_log(0);
    cluster.run_for(100ms);
  }
  ASSERT_EQ(client.get_verdict(allocation, 0), std::nullopt);
  ASSERT_EQ(client.execute_transaction(Minitransaction().write(0, 1, "\xfe")), Verdict::kCommitted);
  cluster.run_for(100ms);
  EXPECT_EQ(client.get_verdict(allocation, 0), Verdict::kCommitted);
  EXPECT_EQ(cluster.read_image(0, 0, 2), "\xfe\xff");
}

}  // namespace
}  // namespace minitx
