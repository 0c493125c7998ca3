// The open bugs that grow with the size or the age of a cluster; see docs/known-issues.md.
#include "control/control_messages.h"
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using ScaleKnownBugTest = TestCluster;

TEST_F(ScaleKnownBugTest, FailureLogDropsEntriesThatNothingNeeds) {
  constexpr size_t kRestartCount = 200;
  config_.settings.client_expiry = 5s;
  start_cluster(1);
  for (size_t count = 0; count < kRestartCount; ++count) {
    get_replica(0).kill();
    start_machine(get_replica(0));
    increment_counter();
  }
  write_bulk_data();
  world_.run_for(60s);
  ASSERT_GT(get_failure_epoch(), kRestartCount);
  const size_t entry_count = get_manager().manager->get_failure_log().get_entries_after(0).size();
  EXPECT_KNOWN_BUG("GROW1", EXPECT_LT(entry_count, kRestartCount / 2));
}

TEST_F(ScaleKnownBugTest, SmallReadAfterARestartLoadsLittle) {
  replica_options_.storage.background_load_delay = 1h;
  start_cluster(1);
  write_bulk_data();
  // These writes move the bulk data out of the log that a restart replays.
  const Bytes data(4 << 10, 'a');
  for (int count = 0; count < 256; ++count) {
    ASSERT_TRUE(execute(Minitransaction().write(0, data.size(), data)).committed);
  }
  world_.run_for(1s);
  get_replica(0).kill();
  start_machine(get_replica(0));
  read_counter();
  const std::vector<Statistic> statistics = get_replica(0).get_status().statistics;
  const auto read_bytes = std::ranges::find(statistics, "checkpoint_read_bytes", &Statistic::name);
  ASSERT_NE(read_bytes, statistics.end());
  EXPECT_KNOWN_BUG("COLD1", EXPECT_LT(read_bytes->value, 128 << 10));
}

// With TLS, each repeated registration costs both processes a handshake.
TEST_F(ScaleKnownBugTest, ReplicasRegisterOnceWithAManagerThatLacksCpuTime) {
  constexpr size_t kNodeCount = 20;
  start_cluster(3, kNodeCount);
  size_t registration_count = 0;
  world_.get_network().set_message_editor([&](const MessageEvent& event) -> std::vector<Bytes> {
    registration_count += get_message_type(event.data) == Registration::kType;
    return {Bytes(event.data)};
  });
  get_manager().kill();
  start_machine(get_manager());
  get_manager().process->set_cpu_costs({.per_message = 20ms});
  world_.run_for(30s);
  world_.get_network().set_message_editor(nullptr);
  ASSERT_GE(registration_count, 3 * kNodeCount);
  EXPECT_KNOWN_BUG("START1", EXPECT_LT(registration_count, 2 * 3 * kNodeCount));
}

}  // namespace
}  // namespace minitx
