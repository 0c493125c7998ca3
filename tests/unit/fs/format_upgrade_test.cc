// File systems of earlier and later releases. test_compatibility.py opens the released data.
#include "fs/inodes.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class FormatUpgradeTest : public ProcessFixture {
 protected:
  template <typename T>
  void write_value(Address address, T value) {
    cluster_.execute_now(
        Minitransaction().write(get_node_id(address), get_offset(address), view_bytes(value)));
  }

  const InodeId file_ = create_file_with_contents("file", "data");
};

TEST_F(FormatUpgradeTest, TheFirstOpenRaisesTheVersion) {
  for (const uint32_t version : {1, 2, 3}) {
    write_value(kSuperblockAddress + offsetof(Superblock, version), version);
    Process& process = start_process();
    const Superblock superblock = run_task(read_superblock(process->get_volume().channel));
    EXPECT_EQ(superblock.version, 4);
    EXPECT_EQ(superblock.has_version_1_inodes, version == 1 ? 1 : 0);
    EXPECT_EQ(run_task(process->lookup(root_, "file")).inode, file_);
    expect_consistent();
  }
}

TEST_F(FormatUpgradeTest, AnOpenThatIsKilledAtAnyStepLeavesTheMigrationPending) {
  const auto resume_sweeper = fs_->get_volume().state.pause_sweeper();
  bool is_opened = false;
  for (uint64_t count = 0; !is_opened; ++count) {
    write_value(kSuperblockAddress + offsetof(Superblock, version), uint32_t{1});
    write_value(kSuperblockAddress + offsetof(Superblock, has_version_1_inodes), uint64_t{0});
    Process& killed = processes_.emplace_back(Process{FaultyClient(cluster_), nullptr});
    killed.client.kill_after(count);
    is_opened = FileSystem::open(killed.client, {.use_background_thread = false}).ok();
    const Superblock superblock = run_task(read_superblock(start_process()->get_volume().channel));
    EXPECT_EQ(superblock.version, 4) << "count=" << count;
    EXPECT_EQ(superblock.has_version_1_inodes, 1) << "count=" << count;
    processes_.back().kill();
  }
  expect_consistent();
}

TEST_F(FormatUpgradeTest, RefusesAnUnknownFeature) {
  write_value(kSuperblockAddress + offsetof(Superblock, required_features), uint64_t{1} << 40);
  const Error error = FileSystem::open(cluster_, {.use_background_thread = false}).error();
  EXPECT_EQ(error.number, ENOTSUP);
  EXPECT_THAT(error.message, testing::HasSubstr("required_features=0x10000000000"));
}

TEST_F(FormatUpgradeTest, ALeaseOfVersion3IsAHoldAndItsListNoExecutionCount) {
  Process& process = start_process();
  run_task(process->open_inode(file_));
  const Address hold =
      process->get_volume().state.inode_uses.at(file_.generation).holds[0].stored.address;
  process.kill();
  write_value(hold + offsetof(Reference, kind), StateKind::kVersion3Lease);
  write_value(MINITX_INODE_FIELD(file_, extension).get_address(),
              std::array<uint32_t, 2>{get_lock_index(hold), 9});
  write_value(MINITX_INODE_FIELD(file_, extension_state).get_address(), uint8_t{1});
  EXPECT_EQ(expect_consistent().hold_count, 1);

  const MountInterface mount = start_mount();
  run_task(mount.write(file_, 0, "x", WriteMode::kOverwrite));
  run_task(mount.open_inode(file_, {.access = OpenAccess::kDenyWrite}));
  cluster_.run_for(kRecoveryTime);
  EXPECT_EQ(get_errno(fs_->write(file_, 0, "y")), ETXTBSY);
  run_task(mount.close_inode(file_, OpenAccess::kDenyWrite));
  run_task(fs_->write(file_, 0, "y"));
  expect_no_references(2);
}

}  // namespace
}  // namespace minitx::fs
