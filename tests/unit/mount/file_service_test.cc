#include <thread>

#include "fs/volume.h"
#include "mount_fixture.h"

namespace minitx::mount {
namespace {

class FileServiceTest : public MountFixture {
 protected:
  bool is_direct(int open_flags) {
    return std::get<OpenReply>(try_open(node_id_, open_flags)).is_direct;
  }

  const Call& start_getattr(AttributeUse use) {
    const Call& call =
        start_call(server_.attributes, &AttributeService::get_attributes, node_id_, use);
    run_for(100ms);
    return call;
  }

  FuseNodeId node_id_ = get_node_id();
};

TEST_F(FileServiceTest, OnlyAHandleOfAReadOnlyFileIsCachedAndDeniesWrites) {
  EXPECT_TRUE(is_direct(O_RDONLY));
  run_task(fs_->set_attributes(file_, {.permissions = 0444, .size = 2}));
  ASSERT_EQ(get_node_id(), node_id_);
  EXPECT_FALSE(is_direct(O_RDONLY));
  EXPECT_EQ(get_errno(fs_->append(file_, "new")), ETXTBSY);
  EXPECT_EQ(get_error_number(try_open(node_id_, O_WRONLY)), ETXTBSY);
}

TEST_F(FileServiceTest, NoHandleIsCachedWhileAnyMountHasAWriter) {
  options_.allows_shared_mappings = true;
  const fs::MountInterface other_mount(*fs_);
  run_task(other_mount.open_inode(file_, {.access = fs::OpenAccess::kWrite}));
  EXPECT_TRUE(is_direct(O_RDONLY));
  run_task(other_mount.close_inode(file_, fs::OpenAccess::kWrite));
  for (const int open_flags : {O_RDWR, O_WRONLY, O_RDONLY}) EXPECT_TRUE(is_direct(open_flags));
}

TEST_F(FileServiceTest, TheKernelHasTheSizeAfterAnAppendOfALibraryClient) {
  const std::unique_ptr<fs::FileSystem> client = open_file_system();
  // The client then caches an inode that has a hold, but none of a mount.
  run_task(client->open_inode(file_));
  run_task(client->write(file_, 0, "own"));
  open_file(node_id_, O_RDONLY);
  run_task(client->allocate_bytes(file_, 0, 4));
  EXPECT_EQ(kernel_.inodes[node_id_].size, 4);
  run_task(client->append(file_, "new"));
  EXPECT_EQ(kernel_.inodes[node_id_].size, 7);
  run_task(client->truncate(file_, 1));
  EXPECT_EQ(kernel_.inodes[node_id_].size, 1);
}

TEST_F(FileServiceTest, TheKernelHasTheSizeAfterAPublication) {
  const std::unique_ptr<fs::FileSystem> client = open_file_system();
  const fs::Pool pool = run_task(client->create_pool("disks", 1 << 30, 4096));
  const fs::InodeId file = run_task(client->create(root_, "external", {.pool = pool.id})).inode;
  const auto allocate_block = [&](uint64_t offset) {
    return std::vector<fs::WrittenExtent>{
        {run_task(client->allocate_extent(file, 4096)), offset, 4096}};
  };
  // The client then caches an inode that no mount has opened.
  run_task(client->publish_extents(file, allocate_block(0)));
  const FuseNodeId node_id = get_node_id("external");
  open_file(node_id, O_RDONLY);
  run_task(client->publish_extents(file, allocate_block(4096)));
  EXPECT_EQ(kernel_.inodes[node_id].size, 8192);
  run_task(client->publish_and_rename(file, allocate_block(8192), root_, "external", root_, "new"));
  EXPECT_EQ(kernel_.inodes[node_id].size, 12288);
  run_task(client->truncate(file, 1));
  EXPECT_EQ(kernel_.inodes[node_id].size, 1);
}

TEST_F(FileServiceTest, APublicationSucceedsIfItsWaitForAMountTimesOut) {
  const fs::Pool pool = run_task(fs_->create_pool("disks", 1 << 30, 4096));
  const fs::InodeId file = run_task(fs_->create(root_, "external", {.pool = pool.id})).inode;
  const std::unique_ptr<fs::FileSystem> silent = open_file_system();
  fs::MountInterface(*silent).accept_change_notices();
  run_task(silent->open_inode(file));
  const std::unique_ptr<fs::FileSystem> client = open_file_system({.timeout = 2s});
  const fs::WrittenExtent extent = {run_task(client->allocate_extent(file, 4096)), 0, 4096};
  // The timeout is in real time, and the wait in virtual time.
  cluster_.schedule_callback(1s, [] { std::this_thread::sleep_for(2s); });
  EXPECT_EQ(get_errno(client->publish_extents(file, {extent})), 0);
}

TEST_F(FileServiceTest, AnOpenGetsTheSizeOfAConcurrentWriteThroughAnotherName) {
  run_task(fs_->link(file_, root_, "link"));
  const FuseNodeId link_id = get_node_id("link");
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  ASSERT_EQ(set_attributes(node_id_, {.changes = {.size = 0}}), 0);
  kernel_.fetch_delay = 200ms;
  const Call& open = start_call(server_.files, &FileService::open_file, link_id, O_RDONLY);
  cluster_.run_for(50ms);
  ASSERT_EQ(write_file(handle_id, 0, "longer"), 0);
  ASSERT_FALSE(open.reply);
  ASSERT_EQ(get_error_number(wait_for_reply(open)), 0);
  EXPECT_EQ(kernel_.inodes[link_id].size, 6);
}

TEST_F(FileServiceTest, AMountThatNeverAcknowledgesDelaysAWriteOnlyBriefly) {
  const std::unique_ptr<fs::FileSystem> silent = open_file_system();
  fs::MountInterface(*silent).accept_change_notices();
  run_task(silent->open_inode(file_));
  const Call& call = start_call(server_.files, &FileService::write_file,
                                open_file(node_id_, O_WRONLY), 0, "new", 0);
  run_for(silent->get_volume().options.client_timeout);
  EXPECT_FALSE(call.reply);
  run_for(silent->get_volume().options.client_timeout + 2s);
  EXPECT_EQ(get_error_number(call.reply.value_or(StatusReply{EIO})), 0);
}

TEST_F(FileServiceTest, TheTimeoutsOfOneProcessShareTheirScansOfItsDescriptors) {
  options_.timeout = 2s;
  kernel_.journal_scan_delay = 300ms;
  cluster_.stopped_node_ids = {0};
  std::vector<const Call*> lookups;
  lookups.reserve(50);
  for (int index = 0; index < 50; ++index) {
    lookups.push_back(
        &start_call(server_.lookups, &LookupService::look_up, make_name(std::to_string(index))));
  }
  run_for(2200ms);
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(kernel_.journal_scan_count, 1);
  for (const Call* lookup : lookups)
    EXPECT_EQ(get_error_number(lookup->reply.value_or(StatusReply{})), EIO);
}

TEST_F(FileServiceTest, AnInterruptedLookupFailsTheWritesUnderALock) {
  const HandleId handle_id = open_file(node_id_, O_RDWR);
  fs::FileLock lock = {.mode = fs::LockMode::kShared, .owner = 1};
  run_call(server_.locks, &LockService::set_lock, node_id_, handle_id, lock, false);
  cluster_.stopped_node_ids = {0};
  Call& lookup = start_call(server_.lookups, &LookupService::look_up, make_name("journal"));
  lookup.is_interrupted = true;
  run_for(6s);
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(get_error_number(wait_for_reply(lookup)), EINTR);
  EXPECT_EQ(write_file(handle_id, 0, "new"), ENOLCK);
  lock.mode = fs::LockMode::kUnlocked;
  run_call(server_.locks, &LockService::set_lock, node_id_, handle_id, lock, false);
  EXPECT_EQ(write_file(handle_id, 0, "new"), 0);
}

TEST_F(FileServiceTest, AFailedStatOfAFileFailsEachDescriptorOfALockedFile) {
  const NodeId journal_node_id = create_file(root_, "journal").get_node_id();
  const FuseNodeId journal_id = get_node_id("journal");
  const HandleId journal_handle_id = open_file(journal_id, O_RDWR);
  const HandleId other_handle_id = open_file(node_id_, O_RDWR);
  const fs::FileLock lock = {.mode = fs::LockMode::kShared, .owner = 1};
  run_call(server_.locks, &LockService::set_lock, node_id_, open_file(node_id_, O_RDWR), lock,
           false);
  cluster_.stopped_node_ids = {journal_node_id};
  Call& stat = start_call(server_.attributes, &AttributeService::get_attributes, journal_id,
                          AttributeUse::kStat);
  stat.is_interrupted = true;
  run_for(6s);
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(get_error_number(wait_for_reply(stat)), EINTR);
  EXPECT_EQ(write_file(other_handle_id, 0, "new"), ENOLCK);
  // The lock is not one of SQLite.
  EXPECT_EQ(write_file(journal_handle_id, 0, "new"), 0);
  caller_.thread_id = 2;
  EXPECT_EQ(write_file(other_handle_id, 0, "new"), 0);
}

TEST_F(FileServiceTest, AWriteAtAStaleEndOfFileFailsOnce) {
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  run_task(fs_->append(file_, "new"));
  EXPECT_EQ(write_file(handle_id, 3, "own"), EINTR);
  EXPECT_EQ(read_stored_bytes(), "oldnew");
  EXPECT_EQ(kernel_.inodes[node_id_].size, 6);
  EXPECT_EQ(write_file(handle_id, 3, "own"), 0);
  EXPECT_EQ(read_stored_bytes(), "oldown");
}

TEST_F(FileServiceTest, AWriteAtTheEndBeforeATruncationFailsOnce) {
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  run_task(fs_->truncate(file_, 1));
  EXPECT_EQ(write_file(handle_id, 3, "own"), EINTR);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 1);
  EXPECT_EQ(write_file(handle_id, 3, "own"), 0);
}

TEST_F(FileServiceTest, AWriteReplacesAnAppendThatTheMountHasSeen) {
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  run_task(fs_->append(file_, "new"));
  get_attributes(node_id_);
  EXPECT_EQ(write_file(handle_id, 3, "own"), 0);
}

TEST_F(FileServiceTest, AWriteReplacesAnAppendFromBeforeItsOpen) {
  run_task(fs_->append(file_, "new"));
  EXPECT_EQ(write_file(open_file(node_id_, O_WRONLY), 3, "own"), 0);
}

TEST_F(FileServiceTest, AWriteAtAStaleEndOfFileFillsAGap) {
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  run_task(fs_->write(file_, 6, "new"));
  EXPECT_EQ(write_file(handle_id, 3, "own"), 0);
  EXPECT_EQ(read_stored_bytes(), "oldownnew");
}

TEST_F(FileServiceTest, EachPartOfASplitAppendAppends) {
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  run_task(fs_->append(file_, "new"));
  EXPECT_EQ(write_file(handle_id, 3, "1", O_APPEND), 0);
  EXPECT_EQ(write_file(handle_id, 4, "2", O_APPEND), 0);
  EXPECT_EQ(read_stored_bytes(), "oldnew12");
}

TEST_F(FileServiceTest, AnAppendingHandleNeverWritesInPlace) {
  EXPECT_EQ(write_file(open_file(node_id_, O_WRONLY), 1, "d", O_APPEND), EOPNOTSUPP);
  EXPECT_EQ(read_stored_bytes(), "old");
}

TEST_F(FileServiceTest, ASeekDuringARaiseKeepsTheOldSizeAsAPossibleOffset) {
  const HandleId handle_id = open_file(node_id_, O_RDWR);
  kernel_.raise_delay = 1s;
  run_task(fs_->append(file_, "1"));
  const Call& seek = start_getattr(AttributeUse::kSeek);
  run_task(fs_->append(file_, "2"));
  start_getattr(AttributeUse::kStat);
  wait_for_reply(seek);
  ASSERT_EQ(kernel_.inodes[node_id_].size, 4);
  EXPECT_EQ(write_file(handle_id, 4, "own"), EINTR);
}

TEST_F(FileServiceTest, TheSecondPartOfAPossibleAppendOverwritesNothing) {
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  run_task(fs_->write(file_, 4, "new"));
  // The split call keeps the inode lock, so no reload can finish between its parts.
  kernel_.has_inode_lock = true;
  ASSERT_EQ(write_file(handle_id, 3, "1"), 0);
  EXPECT_EQ(write_file(handle_id, 4, "2"), EINTR);
}

TEST_F(FileServiceTest, TheKernelsTruncationAfterAFailedWriteRemovesNoAppend) {
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  run_task(fs_->append(file_, "1"));
  ASSERT_EQ(write_file(handle_id, 3, "own"), EINTR);
  run_task(fs_->append(file_, "2"));
  const AttributeUpdate truncation = {.changes = {.size = 4}, .has_handle = true};
  EXPECT_EQ(set_attributes(node_id_, truncation), EINTR);
  EXPECT_EQ(read_stored_bytes(), "old12");
  EXPECT_EQ(set_attributes(node_id_, truncation), 0);
  EXPECT_EQ(read_stored_bytes(), "old1");
}

TEST_F(FileServiceTest, TheKernelsTruncationAfterAnUnsupportedWriteRemovesNoAppend) {
  const HandleId handle_id = open_file(node_id_, O_WRONLY);
  run_task(fs_->append(file_, "1"));
  ASSERT_EQ(write_file(handle_id, 9, "own", O_APPEND), EOPNOTSUPP);
  EXPECT_EQ(set_attributes(node_id_, {.changes = {.size = 3}, .has_handle = true}), EINTR);
  EXPECT_EQ(read_stored_bytes(), "old1");
}

TEST_F(FileServiceTest, OnlyATruncationToASizeThatTheKernelMayHaveIsRefused) {
  open_file(node_id_, O_WRONLY);
  kernel_.are_nodes_reachable = false;
  const auto observe_size = [&](uint64_t size) {
    run_task(fs_->truncate(file_, size));
    get_attributes(node_id_);
  };
  const auto truncate_file = [&](uint64_t size) {
    return set_attributes(node_id_, {.changes = {.size = size}, .has_handle = true});
  };
  for (const uint64_t size : {5000, 20, 1}) observe_size(size);
  for (const uint64_t size : {3, 20, 4096, 5000}) {
    EXPECT_EQ(truncate_file(size), ESTALE) << "size=" << size;
  }
  EXPECT_EQ(truncate_file(21), 0);

  for (uint64_t size = 100; size >= 22; --size) observe_size(size);
  for (uint64_t size = 100; size > 22; --size) {
    ASSERT_EQ(truncate_file(size), ESTALE) << "size=" << size;
  }
}

TEST_F(FileServiceTest, ALookupValidatesTheNameOfAFileWithCachedAttributes) {
  options_.cache_timeout = 1s;
  ASSERT_EQ(get_node_id(), node_id_);
  run_task(fs_->append(file_, "new"));
  EXPECT_EQ(std::get<EntryReply>(look_up("file")).inode.attributes.size, 3);
  run_for(1s);
  EXPECT_EQ(std::get<EntryReply>(look_up("file")).inode.attributes.size, 6);
  run_task(fs_->rename(root_, "file", root_, "previous"));
  const fs::InodeId replacement = create_file(root_, "file");
  EXPECT_EQ(std::get<EntryReply>(look_up("file")).inode.attributes.inode, replacement);
}

TEST_F(FileServiceTest, TheRepetitionOfAnOpenSurvivesASecondRemoval) {
  run_task(fs_->unlink(root_, "file"));
  create_file(root_, "file");
  ASSERT_EQ(get_error_number(try_open(node_id_, O_RDONLY)), ESTALE);
  const FuseNodeId new_node_id = get_node_id();
  run_task(fs_->unlink(root_, "file"));
  EXPECT_EQ(get_error_number(try_open(new_node_id, O_RDONLY)), 0);
}

TEST_F(FileServiceTest, AnotherMountsExecutableCannotBeOpenedForWriting) {
  const fs::MountInterface other_mount(*fs_);
  run_task(other_mount.open_inode(file_, {.access = fs::OpenAccess::kDenyWrite}));
  EXPECT_EQ(get_error_number(try_open(node_id_, O_WRONLY)), ETXTBSY);
  const Call& call = start_call(server_.files, &FileService::open_file, node_id_, O_WRONLY);
  run_for(100ms);
  run_task(other_mount.close_inode(file_, fs::OpenAccess::kDenyWrite));
  EXPECT_EQ(get_error_number(wait_for_reply(call)), 0);
}

TEST_F(FileServiceTest, AFormerOwnerCannotChangeTheMode) {
  caller_ = {.user_id = 1000, .group_id = 1000, .clears_set_id_bits = true};
  run_task(fs_->set_attributes(file_, {.user_id = 1000}));
  get_attributes(node_id_);
  run_task(fs_->set_attributes(file_, {.user_id = 0}));
  EXPECT_EQ(set_attributes(node_id_, {.changes = {.permissions = 0777}}), ESTALE);
  EXPECT_EQ(run_task(fs_->get_attributes(file_)).mode, S_IFREG | 0644);
  EXPECT_EQ(kernel_.inodes[node_id_].user_id, 0);
}

}  // namespace
}  // namespace minitx::mount
