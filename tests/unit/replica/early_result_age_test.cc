// An early result becomes durable within 200 ms while the disks keep syncing (P4).
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using EarlyResultAgeTest = TestCluster;

TEST_F(EarlyResultAgeTest, ThreeSyncsMustFitIntoTheBound) {
  start_cluster(1);
  increment_counter();
  get_replica(0).disk.get_options().sync_latency = {70ms, 70ms};
  increment_counter();
  EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly}).durable);
}

TEST_F(EarlyResultAgeTest, SteadilySlowDisksGiveNoOlderUndurableResult) {
  start_cluster(3);
  const auto set_sync_latency = [this](Duration latency) {
    for (const size_t index : {0, 1, 2})
      get_replica(index).disk.get_options().sync_latency = {latency, latency};
  };
  const auto execute_early_update = [this] {
    return execute(Minitransaction().add(0, 0, 1), {Acknowledgment::kEarly});
  };
  increment_counter();
  set_sync_latency(150ms);
  increment_counter();
  for (int round = 0; round < 4; ++round) {
    // The second update waits for the sync of the first, and then for its own.
    execute_early_update();
    world_.run_for(10ms);
    execute_early_update();
    std::optional<Status> status;
    coordinator_->wait_until_durable(session_id_, 200ms,
                                     [&](const Status& result) { status = result; });
    wait_until([&] { return status.has_value(); });
    EXPECT_TRUE(status->ok()) << "round=" << round;
  }

  set_sync_latency(1ms);
  for (int count = 0; count < 20; ++count) increment_counter();
  EXPECT_FALSE(execute_early_update().durable);
}

}  // namespace
}  // namespace minitx
