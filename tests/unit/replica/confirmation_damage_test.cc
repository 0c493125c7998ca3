// Damage to the last log frame and to log.confirmation of a node's only replica.
#include <gmock/gmock.h>

#include "storage/log_confirmation.h"
#include "unit/replica/recovery_cluster.h"

namespace minitx {
namespace {

class ConfirmationDamageTest : public RecoveryCluster {
 protected:
  static constexpr ByteView kValue = "the last durable value";

  // Also removes the witnesses of the update.
  void crash_after_update() {
    start_cluster(1);
    ASSERT_TRUE(execute(Minitransaction().write(0, 0, kValue)).committed);
    snapshots_ = crash_cluster();
  }

  void damage_last_frame() {
    for (auto& [name, content] : snapshots_.back()) {
      Bytes bytes(content.get_size(), '\0');
      content.read(0, bytes);
      if (const size_t offset = bytes.find(kValue); offset != Bytes::npos)
        content.flip_bit(offset, 0);
    }
  }

  void damage_confirmation(uint64_t offset) {
    snapshots_.back().at(kConfirmationName).flip_bit(offset, 0);
  }

  void expect_reported_damage() {
    start_on_snapshots(snapshots_);
    world_.run_for(5s);
    EXPECT_THAT(get_replica(0).fatal_error.message(), testing::HasSubstr("invalid log frame"));
  }

  Snapshots snapshots_;
};

TEST_F(ConfirmationDamageTest, OneDamagedCopyHidesNoDamagedFrame) {
  crash_after_update();
  damage_last_frame();
  damage_confirmation(0);
  expect_reported_damage();
}

TEST_F(ConfirmationDamageTest, TwoDamagedCopiesHideNoDamagedFrame) {
  crash_after_update();
  damage_last_frame();
  damage_confirmation(0);
  damage_confirmation(kDiskBlockBytes / 2);
  expect_reported_damage();
}

TEST_F(ConfirmationDamageTest, IntactLogNeedsNoCopy) {
  crash_after_update();
  damage_confirmation(0);
  damage_confirmation(kDiskBlockBytes / 2);
  start_on_snapshots(snapshots_);
  EXPECT_TRUE(execute(Minitransaction().compare(0, 0, kValue)).committed);
}

}  // namespace
}  // namespace minitx
