// What counts toward max_queued_request_bytes.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace minitx
