// A replica's own background writes delay no early result beyond the 200 ms of P4.
#include "node/replicated_log.h"
#include "storage/sync_window.h"
#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

static_assert(BackgroundAllowance::kSlowSyncLatency == kMaxEarlySyncLatency);

class BackgroundWriteTest : public TestCluster {
 protected:
  BackgroundWriteTest() { replica_options_.storage = {}; }

  // Writes 400 KiB/s to disks whose write caches drain at 2,000 KiB/s.
  void run_steady_early_updates(size_t replica_count) {
    constexpr uint64_t kUpdateCount = 1500;
    constexpr uint64_t kWriteBytes = 4096;
    start_cluster(replica_count);
    for (TestMachine& machine : machines_) {
      machine.disk.get_options().cache_drain_time_per_kibibyte = 500us;
    }
    uint64_t overdue_count = 0;
    uint64_t early_count = 0;
    const SessionId session_id = coordinator_->create_session(
        {.on_durability_overdue = [&](TransactionId) { ++overdue_count; }});
    for (uint64_t index = 0; index < kUpdateCount; ++index) {
      coordinator_->execute(
          session_id,
          Minitransaction().write(0, index * kWriteBytes % kNodeBytes,
                                  Bytes(kWriteBytes, static_cast<char>('a' + index % 23))),
          {Acknowledgment::kEarly, kTimeout}, [&](const TransactionResult& result) {
            early_count += result.committed && !result.durable;
          });
      world_.run_for(10ms);
    }
    world_.run_for(1s);
    coordinator_->close_session(session_id);
    EXPECT_EQ(overdue_count, 0);
    EXPECT_GT(early_count, kUpdateCount / 4);
  }
};

SAFETY_RULE_TEST_F(BackgroundWriteTest, PrewrittenSegmentsKeepTheBound,
                   SafetyRule::kMeasuredBacklog) {
  run_steady_early_updates(3);
}

SAFETY_RULE_TEST_F(BackgroundWriteTest, CheckpointsKeepTheBound, SafetyRule::kMeasuredBacklog) {
  replica_options_.storage = {.min_segment_bytes = 64 << 10,
                              .max_segment_bytes = 64 << 10,
                              .min_checkpoint_log_bytes = 2 << 20,
                              .max_checkpoint_log_bytes = 2 << 20};
  run_steady_early_updates(1);
}

}  // namespace
}  // namespace minitx
