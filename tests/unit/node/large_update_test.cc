// No early result is undurable while a large update occupies the primary (P4).
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

TEST(LargeUpdateTest, RunsAfterEarlyResultsArePersistedAndWithholdsNewOnes) {
  constexpr uint64_t kUpdateBytes = uint64_t{5} << 20;
  ScriptedCluster cluster(1, 2 * kUpdateBytes);
  ScriptedClient client(cluster, 1);
  const auto allows_early_result = [&] {
    auto attempt = client.create_attempt(Minitransaction().add(0, 0, 1));
    EXPECT_EQ(client.deliver_prepare(attempt, 0), Verdict::kCommitted);
    return get_oldest_origin_time(client.get_reply(attempt, 0).vector) >=
           client.get_time() - kSpeculationLimit;
  };
  ASSERT_TRUE(allows_early_result());
  auto large = client.create_attempt(Minitransaction().write(0, 8, Bytes(kUpdateBytes, 'a')));
  EXPECT_EQ(client.deliver_prepare(large, 0), std::nullopt);
  EXPECT_FALSE(allows_early_result());
  cluster.persist_log(0);
  EXPECT_EQ(client.get_verdict(large, 0), Verdict::kCommitted);
  EXPECT_FALSE(allows_early_result());
  cluster.persist_log(0);
  EXPECT_TRUE(allows_early_result());
}

TEST(LargeUpdateTest, RequestWithManyItemsRunsAfterEarlyResultsArePersisted) {
  for (const bool is_update : {true, false}) {
    ScriptedCluster cluster(1, 36 << 20);
    ScriptedClient client(cluster, 1);
    auto early = client.create_attempt(Minitransaction().add(0, 0, 1));
    ASSERT_EQ(client.deliver_prepare(early, 0), Verdict::kCommitted);
    Minitransaction transaction;
    for (uint64_t index = 1; index <= 9000; ++index) {
      is_update ? transaction.allocate(0, 4096 * index, 8) : transaction.read(0, 4096 * index, 8);
    }
    auto large = client.create_attempt(transaction);
    EXPECT_EQ(client.deliver_prepare(large, 0), std::nullopt) << "is_update=" << is_update;
    cluster.persist_log(0);
    EXPECT_EQ(client.get_verdict(large, 0), Verdict::kCommitted);
  }
}

}  // namespace
}  // namespace minitx
