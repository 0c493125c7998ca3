// What a primary reports to the exporter and to `minitx top`.
#include <gmock/gmock.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

using ::testing::_;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::Ge;
using ::testing::IsEmpty;

TEST(ConflictCounterTest, FindsAHotRangeAmongManyOthersForOneWindow) {
  ConflictCounter counter;
  for (uint64_t index = 0; index < 10'000; ++index) {
    counter.count_conflict(index * 24, 24, index, TimePoint(5s));
    if (index % 10 == 0)
      counter.count_conflict(4096, 8, index % 20 == 0 ? 7 : index, TimePoint(5s));
  }
  EXPECT_THAT(counter.get_ranges(TimePoint(6s)),
              Contains(FieldsAre(4096, 8, Ge(990), Contains(FieldsAre(7, Ge(490))))));
  EXPECT_THAT(counter.get_ranges(TimePoint(8s)), IsEmpty());
}

TEST(StatisticsTest, ReportsTheHolderAndTheRangeThatItsWaiterNeeds) {
  ScriptedCluster cluster(2);
  ScriptedClient client(cluster, 7);
  auto holder = client.create_attempt(Minitransaction().write(0, 64, "ab").write(1, 0, "a"));
  auto waiter = client.create_attempt(Minitransaction().write(0, 0, "x").write(0, 65, "xyz"));
  ASSERT_EQ(client.deliver_prepare(holder, 0), Verdict::kYes);
  ASSERT_EQ(client.deliver_prepare(waiter, 0), std::nullopt);
  EXPECT_THAT(cluster.get_contention_report(0).holders, ElementsAre(FieldsAre(7, 64, 2, _, 1)));

  cluster.run_for(1s);
  EXPECT_THAT(cluster.get_contention_report(0).ranges,
              ElementsAre(FieldsAre(65, 3, 1, ElementsAre(FieldsAre(7, 1)))));
  EXPECT_THAT(cluster.get_contention_report(0).holders, IsEmpty());
  EXPECT_THAT(cluster.get_statistics(0).resolution_latency.bucket_counts, Contains(1));
}

TEST(StatisticsTest, ReportsTheAwaitedNodeAndTheRollback) {
  ScriptedCluster cluster(2);
  ScriptedClient client(cluster, 1);
  for (int index = 0; index < 3; ++index) {
    ASSERT_EQ(client.execute_transaction(Minitransaction().add(0, 0, 1).add(1, 0, 1)),
              Verdict::kCommitted);
  }
  cluster.run_for(20ms);
  EXPECT_THAT(cluster.get_contention_report(0).awaited_nodes,
              ElementsAre(FieldsAre(1, 3, Ge(20ms))));

  cluster.crash_node(1);
  EXPECT_EQ(cluster.get_statistics(0).rollback_count, 1);
  EXPECT_EQ(cluster.get_statistics(0).max_rollback_depth, 3);
  EXPECT_THAT(cluster.get_contention_report(0).awaited_nodes, IsEmpty());
}

}  // namespace
}  // namespace minitx
