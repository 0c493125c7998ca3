// A stopped node delays only the calls that need it, each by at most one timeout.
#include "fs/volume.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(2);
constexpr int kCallCount = 12;

class OutageTest : public ProcessFixture {
 protected:
  InodeId create_on_node(const std::string& name, NodeId node_id) {
    return run_task(fs_->create(root_, name, {.node_id = node_id})).inode;
  }

  // Starts calls that need the stopped node 1. They must all end with the first one's timeout, so
  // no request of theirs may have a later deadline.
  void expect_shared_timeout(
      const std::function<Task<>(int)>& make_task,
      const std::function<void()>& run_meanwhile = [] {}) {
    cluster_.stopped_node_ids = {1};
    std::vector<Trace> traces(kCallCount);
    std::vector<int> errors;
    for (int index = 0; index < kCallCount; ++index) {
      start_task(make_task(index).record_trace(traces[index]),
                 [&](const Result<>& result) { errors.push_back(result.error().number); });
    }
    const Deadline deadline = Deadline::clock::now() + kTimeout;
    run_meanwhile();
    while (Deadline::clock::now() <= deadline && errors.size() < kCallCount) cluster_.poll({});
    const auto sum_exchanges = [&] {
      uint64_t exchange_count = 0;
      for (const Trace& trace : traces) exchange_count += trace.exchange_count;
      return exchange_count;
    };
    const uint64_t exchange_count = sum_exchanges();
    while (errors.size() < kCallCount) cluster_.poll({});
    cluster_.stopped_node_ids.clear();
    EXPECT_THAT(errors, testing::Each(ETIMEDOUT));
    // Each call can have had one request in flight at the deadline.
    EXPECT_LE(sum_exchanges(), exchange_count + kCallCount);
  }

  // No sweeper expires it while its calls wait.
  Process& process_ = start_process({.timeout = kTimeout, .client_timeout = std::chrono::hours(1)});
};

TEST_F(OutageTest, QueuedRegistrationsShareTheTimeoutAndDelayNoOtherNode) {
  std::vector<InodeId> files;
  for (int index = 0; index < kCallCount; ++index) {
    files.push_back(create_on_node(std::to_string(index), 1));
    run_task(process_->get_attributes(files.back()));
  }
  const InodeId serving_file = create_on_node("serving", 2);
  expect_shared_timeout([&](int index) { return process_->open_inode(files[index]); },
                        [&] { EXPECT_EQ(get_errno(process_->open_inode(serving_file)), 0); });
}

TEST_F(OutageTest, QueuedOpensOfOneFileShareTheTimeout) {
  const InodeId file = create_on_node("file", 1);
  run_task(process_->open_inode(root_));
  expect_shared_timeout([&](int) { return process_->open_inode(file); });
  cluster_.run_until_idle();
  EXPECT_FALSE(process_->get_volume().state.inode_uses.contains(file.generation));
}

TEST_F(OutageTest, QueuedLockCallsShareTheTimeout) {
  const InodeId file = create_on_node("file", 1);
  expect_shared_timeout([&](int index) {
    return process_->set_lock(file,
                              {.mode = LockMode::kShared, .owner = static_cast<uint64_t>(index)});
  });
}

TEST_F(OutageTest, AFailedCloseIsRepeatedWhileAnotherNodeIsStopped) {
  const auto resume_sweeper = fs_->get_volume().state.pause_sweeper();
  const InodeId file = create_on_node("file", 2);
  const MountInterface writer(*process_.file_system);
  run_task(writer.open_inode(file, {.access = OpenAccess::kWrite}));
  cluster_.stopped_node_ids = {2};
  EXPECT_EQ(get_errno(writer.close_inode(file, OpenAccess::kWrite)), ETIMEDOUT);
  cluster_.stopped_node_ids = {1};
  cluster_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(get_errno(start_mount().open_inode(file, {.access = OpenAccess::kDenyWrite})), 0);
  cluster_.stopped_node_ids.clear();
}

class StaleCacheOutageTest : public ProcessFixture, public testing::WithParamInterface<bool> {
 protected:
  // Moves the name from an inode on node 1, which `process_` has cached, to one on node 2.
  StaleCacheOutageTest() {
    const auto create_inode = [&](NodeId node_id) {
      const CreateOptions options = {.node_id = node_id};
      return run_task(GetParam() ? fs_->make_directory(root_, "name", options)
                                 : fs_->create(root_, "name", options))
          .inode;
    };
    create_inode(1);
    run_task(process_->lookup(root_, "name"));
    run_task(remove_name(*fs_));
    inode_ = create_inode(2);
    cluster_.stopped_node_ids = {1};
  }
  ~StaleCacheOutageTest() override { cluster_.stopped_node_ids.clear(); }

  Task<> remove_name(FileSystem& file_system) {
    return GetParam() ? file_system.remove_directory(root_, "name")
                      : file_system.unlink(root_, "name");
  }

  Process& process_ = start_process({.timeout = std::chrono::seconds(3)});
  InodeId inode_;
};

TEST_P(StaleCacheOutageTest, ALookupFindsTheNewInode) {
  const Result<Attributes> found = fs_->wait(process_->lookup(root_, "name"));
  ASSERT_TRUE(found.ok()) << found.error().message;
  EXPECT_EQ(found->inode, inode_);
}

TEST_P(StaleCacheOutageTest, ARemovalFindsTheNewInode) {
  EXPECT_EQ(get_errno(remove_name(*process_.file_system)), 0);
}

INSTANTIATE_TEST_SUITE_P(IsDirectory, StaleCacheOutageTest, testing::Bool());

}  // namespace
}  // namespace minitx::fs
