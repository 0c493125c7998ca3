// The attributes that MountInterface returns, and its conditional operations.
#include <malloc.h>
#include <sys/stat.h>

#include "fs/volume.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class MountInterfaceTest : public ProcessFixture {
 protected:
  MountInterfaceTest() { process_->get_volume().random.seed(1); }

  const InodeId file_ = create_file_with_contents("file", "data");
  Process& process_ = start_process();
  const MountInterface mount_{*process_.file_system};
};

TEST_F(MountInterfaceTest, EachOperationReturnsCurrentAttributesWithoutAnotherExchange) {
  // The first open and lock create the client's record and read its fence.
  run_task(mount_.acquire_lock(file_, {.mode = LockMode::kShared, .owner = 1}));
  run_task(process_->get_attributes(root_));
  uint32_t user_id = 0;
  const auto run_after_chown = [&](auto task) {
    run_task(fs_->set_attributes(file_, {.user_id = ++user_id}));
    Trace trace;
    auto result = run_task(std::move(task).record_trace(trace));
    EXPECT_EQ(trace.exchange_count - trace.slot_collision_count - trace.bitmap_collision_count, 1);
    return result;
  };
  const auto expect_current = [&](const Attributes& returned) {
    const Attributes stored = run_task(fs_->get_attributes(file_));
    EXPECT_EQ(
        std::tie(returned.user_id, returned.size, returned.link_count, returned.change_time,
                 returned.data_version),
        std::tie(user_id, stored.size, stored.link_count, stored.change_time, stored.data_version));
  };
  expect_current(run_after_chown(mount_.open_inode(file_, {.access = OpenAccess::kWrite})));
  expect_current(run_after_chown(mount_.open_inode(file_, {})));
  expect_current(run_after_chown(mount_.read(file_, 0, 10)).attributes);
  expect_current(run_after_chown(mount_.write(file_, 0, "x", WriteMode::kAppend)).attributes);
  expect_current(run_after_chown(mount_.set_attributes(file_, {.size = 2})));
  expect_current(run_after_chown(mount_.allocate_bytes(file_, 0, 2)));
  expect_current(run_after_chown(mount_.link(file_, root_, "second")));
  expect_current(run_after_chown(mount_.acquire_lock(file_, {.mode = LockMode::kShared})));
  expect_current(
      run_after_chown(mount_.wait_for_lock(file_, {.mode = LockMode::kShared, .owner = 2}, {})));
}

TEST_F(MountInterfaceTest, AWriteReturnsTheDataVersionThatItReplaced) {
  run_task(mount_.open_inode(file_, {}));
  run_task(fs_->write(file_, 0, "D"));
  const uint64_t version = run_task(fs_->get_attributes(file_)).data_version;
  EXPECT_EQ(run_task(mount_.write(file_, 1, "A", WriteMode::kOverwrite)).previous_data_version,
            version);
}

TEST_F(MountInterfaceTest, ClearsTheSetIdBitsOfThePermissionsAtTheCommit) {
  const UpdateOptions options = {.clears_set_id_bits = true};
  const auto run_after_chmod = [&](uint32_t permissions, auto task) {
    run_task(mount_.set_attributes(file_, {.permissions = 04777}));
    run_task(fs_->set_attributes(file_, {.permissions = permissions}));
    run_task(std::move(task));
    return run_task(fs_->get_attributes(file_)).mode & ALLPERMS;
  };
  EXPECT_EQ(run_after_chmod(0600, mount_.allocate_bytes(file_, 0, 10, options)), 0600);
  EXPECT_EQ(run_after_chmod(06710, mount_.allocate_bytes(file_, 0, 10, options)), 0710);
  EXPECT_EQ(run_after_chmod(06700, mount_.set_attributes(file_, {.size = 1}, options)), 02700);
  EXPECT_EQ(run_after_chmod(04700, mount_.set_attributes(file_, {}, options)), 0700);
  EXPECT_EQ(run_after_chmod(04700, mount_.write(file_, 0, "x", WriteMode::kAppend, options)), 0700);
  EXPECT_EQ(run_after_chmod(04700, mount_.write(file_, 0, "x", WriteMode::kNoOverwrite, options)),
            04700);
  EXPECT_EQ(run_after_chmod(04700, mount_.write(file_, 0, "x", WriteMode::kAppend)), 04700);
  run_task(fs_->set_attributes(root_, {.permissions = 02775}));
  EXPECT_EQ(run_task(mount_.set_attributes(root_, {.user_id = 1}, options)).mode & ALLPERMS, 02775);
}

TEST_F(MountInterfaceTest, ChecksPermissionAgainstTheOwnerAtTheCommit) {
  const UpdateOptions options = {.check_permission = [](const Attributes& attributes) {
    return attributes.user_id == 7 ? std::nullopt : std::optional(Error{EPERM, "not the owner"});
  }};
  run_task(mount_.set_attributes(file_, {.user_id = 7}));
  run_task(fs_->set_attributes(file_, {.user_id = 8}));
  EXPECT_EQ(get_errno(mount_.set_attributes(file_, {.permissions = 0}, options)), EPERM);
  run_task(fs_->set_attributes(file_, {.user_id = 7}));
  EXPECT_EQ(get_errno(mount_.set_attributes(file_, {.permissions = 0}, options)), 0);
}

TEST_F(MountInterfaceTest, TruncatesOnlyTheExpectedDataVersion) {
  const auto truncate_version = [&](const Attributes& expected) {
    return get_errno(mount_.set_attributes(file_, {.size = 0},
                                           {.expected_data_version = expected.data_version}));
  };
  const Attributes earlier = run_task(process_->get_attributes(file_));
  run_task(fs_->append(file_, "more"));
  EXPECT_EQ(truncate_version(earlier), EAGAIN);
  run_task(fs_->append(file_, "more"));
  EXPECT_EQ(truncate_version(run_task(fs_->get_attributes(file_))), 0);
}

TEST_F(MountInterfaceTest, OpensOnlyTheInodeThatHasTheExpectedName) {
  const OpenOptions options = {.expected_name = EntryName{root_, "file"}};
  run_task(mount_.open_inode(file_, options));
  run_task(fs_->rename(root_, "file", root_, "old"));
  EXPECT_EQ(get_errno(mount_.open_inode(file_, options)), ESTALE);
  run_task(mount_.close_inode(file_, OpenAccess::kRead));
  const InodeId replacement = create_file(root_, "file");
  EXPECT_EQ(get_errno(mount_.open_inode(file_, options)), ESTALE);
  EXPECT_EQ(run_task(mount_.resolve_name(root_, "file")), replacement);
  expect_no_references(3);
}

TEST_F(MountInterfaceTest, RenamesOnlyTheExpectedInode) {
  const auto rename_inode = [&](InodeId expected) {
    return get_errno(mount_.rename(root_, "file", root_, "new", RenameMode::kReplace,
                                   {.expected_inode = expected, .requires_expected_inode = true}));
  };
  run_task(process_->lookup(root_, "file"));
  run_task(fs_->unlink(root_, "file"));
  const InodeId replacement = create_file(root_, "file");
  EXPECT_EQ(rename_inode(file_), EAGAIN);
  EXPECT_EQ(rename_inode(replacement), 0);
}

TEST_F(MountInterfaceTest, AClosingLockConflictsOnlyWithItsOwnKind) {
  run_task(mount_.acquire_lock(file_, {.kind = LockKind::kClosing, .mode = LockMode::kShared}));
  for (const LockKind kind : {LockKind::kRange, LockKind::kWholeFile, LockKind::kClosing}) {
    EXPECT_EQ(get_errno(fs_->set_lock(file_, {.kind = kind, .mode = LockMode::kExclusive})),
              kind == LockKind::kClosing ? EAGAIN : 0);
  }
  EXPECT_EQ(expect_consistent().lock_count, 3);
}

// AddressSanitizer's allocator does not report to mallinfo2, so only other builds can fail this.
TEST_F(MountInterfaceTest, MemoryDoesNotGrowWithTheFilesThatWereLookedUpAndOpened) {
  constexpr int kFileCount = 20'000;
  for (int index = 0; index < kFileCount; ++index) create_file(root_, std::to_string(index));
  Process& scanner = start_process({.cache_bytes = 64 << 10});
  const MountInterface mount(*scanner.file_system);
  for (int index = 0; index < kFileCount; ++index) {
    const InodeId file = run_task(scanner->lookup(root_, std::to_string(index))).inode;
    run_task(mount.open_inode(file, {}));
    run_task(mount.close_inode(file, OpenAccess::kRead));
  }
  const size_t allocated_bytes = mallinfo2().uordblks + mallinfo2().hblkhd;
  scanner.file_system.reset();
  EXPECT_LT(allocated_bytes, mallinfo2().uordblks + mallinfo2().hblkhd + (256 << 10));
}

}  // namespace
}  // namespace minitx::fs
