// What counts toward max_queued_request_bytes.
#include <gtest/gtest.h>

#include "node/serving/unpersisted_writes.h"
#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

constexpr uint64_t kReadBytes = uint64_t{8} << 20;

class RequestMemoryTest : public testing::Test {
 protected:
  std::optional<Verdict> start_attempt(const Minitransaction& transaction) {
    ScriptedClient::Attempt attempt = client_.create_attempt(transaction);
    attempt.prepare.arrival_timeout_us = 1s / 1us;
    return client_.deliver_prepare(attempt, 0);
  }
  // Expects a refusal before the requests, of `request_bytes` each, exceed one client's share.
  void expect_refusal(const Minitransaction& transaction, uint64_t request_bytes) {
    for (uint64_t count = 0; start_attempt(transaction) != Verdict::kRefused; ++count) {
      ASSERT_LE(count * request_bytes, Settings().max_queued_request_bytes / 2);
    }
  }

  ScriptedCluster cluster_{2, kReadBytes};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(RequestMemoryTest, IndexEntriesOfWaitingReadsCount) {
  constexpr uint64_t kMinEntryBytes = 64;
  ASSERT_EQ(start_attempt(Minitransaction().add(0, 0, 1).add(1, 0, 1)), Verdict::kYes);
  expect_refusal(Minitransaction().read(0, 0, kReadBytes),
                 kReadBytes / kBucketBytes * kMinEntryBytes);
}

TEST_F(RequestMemoryTest, ReadsOfVotesCount) {
  expect_refusal(Minitransaction().read(0, 0, kReadBytes).read(1, 0, 1), kReadBytes);
}

TEST(SmallRequestMemoryTest, OpenVotesOfOtherClientsGetNoSmallUpdateRefused) {
  constexpr uint64_t kMaxQueuedBytes = 64 << 10;
  ScriptedCluster cluster(2, kReadBytes, {.max_queued_request_bytes = kMaxQueuedBytes});
  ScriptedClient voter(cluster, 1);
  ScriptedClient::Attempt attempt =
      voter.create_attempt(Minitransaction().read(0, 8, kMaxQueuedBytes).add(1, 0, 1));
  ASSERT_EQ(voter.deliver_prepare(attempt, 0), Verdict::kYes);
  ScriptedClient client(cluster, 2);
  EXPECT_EQ(client.execute_transaction(Minitransaction().write(0, 1 << 20, Bytes(64, 'x'))),
            Verdict::kCommitted);
  EXPECT_EQ(client.execute_transaction(Minitransaction().write(0, 1 << 20, Bytes(1024, 'x'))),
            Verdict::kRefused);
}

TEST(RequestTableTest, RetainedRequestKeepsNoCapacityOfAnEarlierOne) {
  for (const size_t item_count : {size_t{100}, size_t{kMaxItemCount}}) {
    RequestTable requests;
    Request& large_request = requests.start_request();
    large_request.prepare.items.resize(item_count);
    large_request.accesses.resize(item_count);
    requests.remove_request(large_request);
    Request& request = requests.start_request();
    request.prepare.items.clear();
    requests.retain_request(request);
    EXPECT_EQ(request.prepare.items.capacity() + request.accesses.capacity(), 0);
  }
}

TEST(UnpersistedWritesTest, MasksOfManyRequestsNeedABoundedNumberOfRuns) {
  constexpr uint32_t kBlockBytes = 4096;
  constexpr Lsn kWriteCount = 1000;
  Bytes mask;
  while (mask.size() < kBlockBytes) mask += "\x01\x02";
  UnpersistedWrites writes;
  for (Lsn lsn = 1; lsn <= kWriteCount; ++lsn) {
    writes.add_writes(
        std::array{Access{lsn * kBlockBytes, kBlockBytes, AccessMode::kWrite, mask.data()}}, lsn);
  }
  EXPECT_LT(writes.get_run_count(), 200'000);
  for (const Lsn lsn : {Lsn{1}, kWriteCount}) {
    EXPECT_EQ(writes.find_highest_lsn(std::array{Access{lsn * kBlockBytes + 9, 1}}), lsn);
  }
}

TEST_F(RequestMemoryTest, UpdateThatDoesNotCommitReleasesItsPopulatedPages) {
  Minitransaction update;
  for (uint64_t index = 1; index <= PagePopulator::kMinPageCount; ++index)
    update.add(0, index * 4096, 1);
  auto attempt = client_.create_attempt(Minitransaction(update).add(1, 0, 1));
  ASSERT_EQ(client_.deliver_prepare(attempt, 0), Verdict::kYes);
  ASSERT_EQ(cluster_.get_image(0).get_populated_count(), PagePopulator::kMinPageCount);
  client_.deliver_revocation(attempt, 0);
  EXPECT_EQ(cluster_.get_image(0).get_populated_count(), 0);
  ASSERT_EQ(start_attempt(update.compare(0, 0, "x")), Verdict::kFailed);
  EXPECT_EQ(cluster_.get_image(0).get_populated_count(), 0);
}

}  // namespace
}  // namespace minitx
