#include "mount_fixture.h"

namespace minitx::mount {
namespace {

class KernelCacheTest : public MountFixture {
 protected:
  FuseNodeId node_id_ = get_node_id();
};

TEST_F(KernelCacheTest, AnUnchangedFileKeepsItsPages) {
  open_file(node_id_, O_RDONLY);
  fill_page(node_id_);
  get_attributes(node_id_);
  EXPECT_THAT(kernel_.take_event_names(), IsEmpty());
}

TEST_F(KernelCacheTest, AnOverwriteInvalidatesThePagesOnce) {
  open_file(node_id_, O_RDONLY);
  fill_page(node_id_);
  for (const char* data : {"one", "two"}) {
    run_task(fs_->write(file_, 0, data));
    get_attributes(node_id_);
  }
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("invalidate"));
}

TEST_F(KernelCacheTest, TheSizeGrowsAGracePeriodAfterThePaddedPageIsDropped) {
  open_file(node_id_, O_RDONLY);
  fill_page(node_id_);
  run_task(fs_->append(file_, "new"));
  get_attributes(node_id_);
  const std::vector<FakeKernel::Event> events = kernel_.events;
  ASSERT_THAT(kernel_.take_event_names(), ElementsAre("invalidate", "raise"));
  EXPECT_GE(events[1].time - events[0].time, KernelCache::kPaddingGracePeriod);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 6);
}

TEST_F(KernelCacheTest, AReplyHasNoSizeThatALaterRequestIsStillRaising) {
  kernel_.raise_delay = 1s;
  std::vector<const Call*> calls;
  for (const char* data : {"1", "2"}) {
    run_task(fs_->append(file_, data));
    calls.push_back(&start_call(server_.attributes, &AttributeService::get_attributes, node_id_,
                                AttributeUse::kStat));
    run_for(100ms);
  }
  EXPECT_EQ(std::get<AttributesReply>(wait_for_reply(*calls[0])).attributes.size, 4);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 4);
}

TEST_F(KernelCacheTest, ATruncationLowersTheSizeUnderTheLockIfAWriteMayBePending) {
  run_task(fs_->truncate(file_, 2));
  EXPECT_EQ(get_node_id(), node_id_);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 2);
  open_file(node_id_, O_RDWR);
  run_task(fs_->truncate(file_, 1));
  get_attributes(node_id_);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 1);
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("fetch", "force"));
}

TEST_F(KernelCacheTest, ASeekDoesNotWaitForItsOwnInodeLock) {
  open_file(node_id_, O_RDWR);
  run_task(fs_->truncate(file_, 1));
  EXPECT_EQ(get_error_number(get_attributes(node_id_, AttributeUse::kSeek)), 0);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 1);
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("fetch"));
}

TEST_F(KernelCacheTest, AnUnreachableNodeIsRetired) {
  open_file(node_id_, O_RDONLY);
  kernel_.are_nodes_reachable = false;
  run_task(fs_->truncate(file_, 1));
  EXPECT_EQ(std::get<AttributesReply>(get_attributes(node_id_)).attributes.size, 1);
  EXPECT_EQ(get_error_number(get_attributes(node_id_, AttributeUse::kSeek)), ESTALE);
  EXPECT_EQ(get_error_number(fill_page(node_id_)), ESTALE);
  EXPECT_EQ(get_error_number(try_open(node_id_, O_RDONLY)), ESTALE);
  EXPECT_NE(get_node_id(), node_id_);
}

TEST_F(KernelCacheTest, AnOpenNodeRecoversFromOneFailedReload) {
  const HandleId handle_id = open_file(node_id_, O_RDWR);
  run_task(fs_->truncate(file_, 1));
  kernel_.has_inode_lock = true;
  get_attributes(node_id_);
  kernel_.has_inode_lock = false;
  run_task(fs_->append(file_, "new"));
  get_attributes(node_id_);
  EXPECT_EQ(write_file(handle_id, 2, "own"), 0);
  EXPECT_EQ(get_error_number(try_open(node_id_, O_RDONLY)), 0);
}

TEST_F(KernelCacheTest, AnUnreachableNodeWithAnOldModeKeepsAUsableSize) {
  const HandleId handle_id = open_file(node_id_, O_RDWR);
  kernel_.are_nodes_reachable = false;
  run_task(fs_->set_attributes(file_, {.permissions = 0600}));
  ASSERT_EQ(write_file(handle_id, 3, "one"), 0);
  EXPECT_EQ(write_file(handle_id, 3, "two"), 0);
  run_task(fs_->append(file_, "new"));
  EXPECT_EQ(write_file(handle_id, 6, "own"), ESTALE);
  EXPECT_EQ(get_error_number(get_attributes(node_id_, AttributeUse::kSeek)), 0);
  EXPECT_EQ(read_stored_bytes(), "oldtwonew");
}

TEST_F(KernelCacheTest, ASeekRepeatsTheRaiseOfAnUnreachableNodeThatAForcedReplyHasUndone) {
  open_file(node_id_, O_RDWR);
  kernel_.are_nodes_reachable = false;
  ASSERT_EQ(set_attributes(node_id_, {.changes = {.modification_time = 5}}), 0);
  run_task(fs_->append(file_, "new"));
  get_attributes(node_id_);
  kernel_.inodes[node_id_].size = 3;
  EXPECT_EQ(get_error_number(get_attributes(node_id_, AttributeUse::kSeek)), 0);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 6);
}

TEST_F(KernelCacheTest, ANewNodeOfAKnownInodeNeedsNoCorrection) {
  run_task(fs_->rename(root_, "file", root_, "new"));
  run_task(fs_->set_attributes(file_, {.permissions = 0600, .size = 1}));
  const fs::Attributes attributes = kernel_.inodes[get_node_id("new")];
  EXPECT_EQ(attributes.mode, S_IFREG | 0600);
  EXPECT_EQ(attributes.size, 1);
  EXPECT_THAT(kernel_.take_event_names(), IsEmpty());
}

TEST_F(KernelCacheTest, AShortFillFirstLowersTheKernelsSize) {
  open_file(node_id_, O_RDONLY);
  run_task(fs_->truncate(file_, 1));
  EXPECT_EQ(std::get<Bytes>(fill_page(node_id_)), "o");
  EXPECT_EQ(kernel_.inodes[node_id_].size, 1);
}

TEST_F(KernelCacheTest, AShortFillChecksThatTheKernelHasAppliedATruncation) {
  open_file(node_id_, O_RDONLY);
  ASSERT_EQ(set_attributes(node_id_, {.changes = {.size = 1}}), 0);
  ASSERT_EQ(kernel_.inodes[node_id_].size, 3);
  EXPECT_EQ(std::get<Bytes>(fill_page(node_id_)), "o");
  EXPECT_EQ(kernel_.inodes[node_id_].size, 1);
}

TEST_F(KernelCacheTest, AFillBeyondTheEndDropsTheLastPageBeforeTheKernelZeroesIt) {
  run_task(fs_->truncate(file_, 9000));
  open_file(node_id_, O_RDONLY);
  fill_page(node_id_);
  run_task(fs_->truncate(file_, 1));
  kernel_.take_event_names();
  kernel_.fetch_delay = 50ms;
  const Call& fill = start_call(server_.files, &FileService::read_file, node_id_, 4096, 4096, true);
  cluster_.run_for(25ms);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 4096);
  EXPECT_EQ(std::get<Bytes>(wait_for_reply(fill)), "");
  run_for(1s);
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("fetch", "fetch", "invalidate", "fetch"));
  EXPECT_EQ(kernel_.inodes[node_id_].size, 1);
}

TEST_F(KernelCacheTest, ARaiseWaitsForTheFetchThatHasLoweredTheSize) {
  open_file(node_id_, O_RDONLY);
  run_task(fs_->truncate(file_, 1));
  kernel_.fetch_delay = 200ms;
  start_call(server_.attributes, &AttributeService::get_attributes, node_id_, AttributeUse::kStat);
  cluster_.run_for(50ms);
  run_task(fs_->append(file_, "new"));
  const Call& call = start_call(server_.attributes, &AttributeService::get_attributes, node_id_,
                                AttributeUse::kStat);
  cluster_.run_for(100ms);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 1);
  wait_for_reply(call);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 4);
}

TEST_F(KernelCacheTest, AFillThatHasWaitedForAWriteRestoresNoEarlierSize) {
  ASSERT_EQ(write_file(open_file(node_id_, O_RDWR), 3, "new"), 0);
  kernel_.has_inode_lock = true;
  run_task(fs_->truncate(file_, 1));
  get_attributes(node_id_);
  run_task(fs_->append(file_, "new"));
  const Call& fill = start_call(server_.files, &FileService::read_file, node_id_, 0, 4096, true);
  cluster_.run_for(10ms);
  kernel_.has_inode_lock = false;
  get_attributes(node_id_);
  ASSERT_FALSE(fill.reply);
  kernel_.raise_delay = 10ms;
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(kernel_.inodes[node_id_].size, 4);
    cluster_.run_for(1ms);
  }
  EXPECT_EQ(std::get<Bytes>(wait_for_reply(fill)), "onew");
}

TEST_F(KernelCacheTest, AShortFillDuringARefusalCausesNoSecondRefusal) {
  open_file(node_id_, O_RDWR);
  run_task(fs_->truncate(file_, 1));
  kernel_.fetch_delay = 200ms;
  // The repeated call gets the inode lock before a reload does.
  kernel_.has_inode_lock = true;
  const AttributeUpdate truncation = {.changes = {.size = 3}, .has_handle = true};
  const Call& refused =
      start_call(server_.attributes, &AttributeService::set_attributes, node_id_, truncation);
  cluster_.run_for(100ms);
  start_call(server_.files, &FileService::read_file, node_id_, 0, 4096, true);
  ASSERT_EQ(get_error_number(wait_for_reply(refused)), EINTR);
  EXPECT_EQ(set_attributes(node_id_, truncation), 0);
}

TEST_F(KernelCacheTest, AShortFillFailsWhileAWriteCanRaiseTheSizeAgain) {
  ASSERT_EQ(write_file(open_file(node_id_, O_RDWR), 3, "new"), 0);
  run_task(fs_->truncate(file_, 1));
  kernel_.has_inode_lock = true;
  EXPECT_EQ(get_error_number(fill_page(node_id_)), ESTALE);
}

TEST_F(KernelCacheTest, ARaiseIsRepeatedAfterAForcedReplyThatMayBeLate) {
  ASSERT_EQ(set_attributes(node_id_, {.changes = {.modification_time = 5}}), 0);
  run_task(fs_->append(file_, "new"));
  get_attributes(node_id_);
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("raise", "force"));
}

TEST_F(KernelCacheTest, ARaiseThatAForcedReplyMayUndoRetiresAnUnreachableNode) {
  ASSERT_EQ(set_attributes(node_id_, {.changes = {.modification_time = 5}}), 0);
  run_task(fs_->append(file_, "new"));
  kernel_.are_nodes_reachable = false;
  EXPECT_NE(get_node_id(), node_id_);
}

TEST_F(KernelCacheTest, TheMountsOwnUpdatesNeedNoCorrection) {
  const HandleId handle_id = open_file(node_id_, O_RDWR);
  ASSERT_EQ(write_file(handle_id, 3, "new"), 0);
  ASSERT_EQ(set_attributes(node_id_, {.changes = {.permissions = 0600, .size = 1}}), 0);
  get_attributes(node_id_);
  EXPECT_THAT(kernel_.take_event_names(), IsEmpty());
}

TEST_F(KernelCacheTest, TheKernelHasADirectorysNewModeBeforeTheReply) {
  run_task(fs_->set_attributes(root_, {.permissions = 0700}));
  get_attributes(kRootNodeId);
  EXPECT_EQ(kernel_.inodes[kRootNodeId].mode, S_IFDIR | 0700);
}

TEST_F(KernelCacheTest, AWriteThroughOneNameReachesThePagesOfAnother) {
  run_task(fs_->link(file_, root_, "link"));
  open_file(node_id_, O_RDONLY);
  fill_page(node_id_);
  ASSERT_EQ(write_file(open_file(get_node_id("link"), O_WRONLY), 0, "longer"), 0);
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("invalidate", "raise"));
  EXPECT_EQ(kernel_.inodes[node_id_].size, 6);
}

TEST_F(KernelCacheTest, AChangeThroughOneNameExpiresTheCachedAttributesOfAnother) {
  options_.cache_timeout = 1s;
  run_task(fs_->link(file_, root_, "link"));
  get_attributes(node_id_);
  ASSERT_EQ(set_attributes(get_node_id("link"), {.changes = {.modification_time = 5}}), 0);
  ASSERT_EQ(kernel_.events.size(), 1);
  EXPECT_EQ(kernel_.events[0].node_id, node_id_);
  EXPECT_EQ(kernel_.events[0].name, "expire");
}

TEST_F(KernelCacheTest, AnIdleHandleIsPolled) {
  open_file(node_id_, O_WRONLY);
  run_task(fs_->append(file_, "1"));
  run_for(1s);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 4);
  run_for(200s);
  run_task(fs_->append(file_, "2"));
  run_for(11s);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 5);
}

TEST(SharedInodeTest, TheUpdateCountOrdersOnlyOverlappingOperations) {
  SharedInode inode;
  inode.record_attributes({{.size = 2, .update_count = 9}, Clock::Time(1s)}, Clock::Time(3s));
  inode.record_attributes({{.size = 1, .update_count = 8}, Clock::Time(2s)}, Clock::Time(4s));
  EXPECT_EQ(inode.attributes.size, 2);
  inode.record_attributes({{.size = 3, .update_count = 7}, Clock::Time(5s)}, Clock::Time(6s));
  EXPECT_EQ(inode.attributes.size, 3);
}

}  // namespace
}  // namespace minitx::mount
