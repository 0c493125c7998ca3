// Path operations and read scopes: their request counts, and their coherence with other clients.
#include <set>
#include <sstream>

#include "fs/errors.h"
#include "fs/volume.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

constexpr uint32_t kNodeCount = 16;
// Enough uses in a row for a client to register the attributes of a directory, also one whose
// invalidation another client has left unfinished.
constexpr int kWarmUpCount = 80;

std::vector<std::string> split_path(const std::string& path) {
  std::vector<std::string> components;
  std::istringstream stream(path);
  for (std::string component; std::getline(stream, component, '/');) {
    components.push_back(component);
  }
  return components;
}

// Returns the attributes of the root and of each component, in one scope.
Task<std::vector<Attributes>> walk_path(FileSystem& file_system, std::string path) {
  ReadScope scope = file_system.begin_read_scope();
  const Attributes root = co_await file_system.get_attributes(file_system.get_root(), scope);
  std::vector<Attributes> found(1, root);
  const std::vector<std::string> components = split_path(path);
  for (const std::string& component : components) {
    const Attributes next = co_await file_system.lookup(found.back().inode, component, scope);
    found.push_back(next);
  }
  co_return found;
}

class PathTest : public ProcessFixture {
 protected:
  PathTest() : ProcessFixture(kNodeCount, 16 * kMebibyte) {}

  // Creates directories named "d" inside each other, on nodes without a version table, and returns
  // the path of the last.
  std::string create_chain(int depth) {
    std::string path;
    for (int index = 0; index < depth; ++index) {
      const CreateOptions options = {.permissions = 0755, .node_id = 8 + index % 8};
      directories_.push_back(
          run_task(fs_->make_directory(directories_.back(), "d", options)).inode);
      path += index == 0 ? "d" : "/d";
    }
    return path;
  }

  // Returns the node of each request that `process` sends for `task`, background work included.
  template <typename T>
  std::multiset<NodeId> record_requests(Process& process, Task<T> task, int expected_errno = 0) {
    std::multiset<NodeId> requests;
    process.client.on_execute = [&](const Minitransaction& items, const ExecuteOptions&) {
      std::set<NodeId> participants;
      for (const auto& item : items.get_items()) participants.insert(item.node_id);
      requests.insert(participants.begin(), participants.end());
    };
    EXPECT_EQ(get_errno(std::move(task)), expected_errno);
    run_task(process->wait_for_background_tasks());
    process.client.on_execute = nullptr;
    return requests;
  }

  // Returns a process that has cached `path`, with its attributes.
  Process& start_reader(const std::string& path, FileSystemOptions options = {}) {
    Process& reader = start_process(std::move(options));
    warm_up(reader, path);
    return reader;
  }
  void warm_up(Process& reader, const std::string& path) {
    for (int index = 0; index < kWarmUpCount; ++index) {
      run_task(walk_path(*reader.file_system, path));
      run_task(reader->wait_for_background_tasks());
    }
    run_task(reader->lookup_path(root_, path));
  }

  // Expects the error of every way to resolve `path`.
  void expect_path_errno(Process& reader, const std::string& path, int number) {
    EXPECT_EQ(get_errno(reader->lookup_path(root_, path)), number) << path;
    EXPECT_EQ(get_errno(walk_path(*reader.file_system, path)), number) << path;
  }

  static NodeId get_table_node(Process& process) {
    return process->get_volume().version_table.node_id.value();
  }

  std::vector<InodeId> directories_ = {root_};
};

class PathDepthTest : public PathTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Depths, PathDepthTest, testing::Values(1, 2, 5, 50));

TEST_P(PathDepthTest, StatOpenAndCreateTakeTwoRequestsAfterOneUse) {
  const std::string path = create_chain(GetParam());
  const InodeId file = create_file(directories_.back(), "file");
  Process& reader = start_process();
  // This also stores the client's record.
  run_task(reader->close_inode(run_task(reader->open_path(root_, path + "/file")).inode));
  // Updates inside the directories do not concern their names.
  for (size_t index = 0; index + 1 < directories_.size(); ++index) {
    create_file(directories_[index], "other");
  }
  const size_t expected = GetParam() == 1 ? 1 : 2;
  EXPECT_EQ(record_requests(reader, reader->lookup_path(root_, path + "/file")).size(), expected);
  EXPECT_EQ(run_task(reader->lookup_path(root_, path + "/file")).inode, file);

  // A guess of a slot or of a free unit is wrong now and then, whatever the depth.
  std::map<std::string, int> exact_counts;
  constexpr int kRoundCount = 20;
  for (int index = 0; index < kRoundCount; ++index) {
    const std::string name = fmt::format("{}/new{}", path, index);
    exact_counts["absent"] +=
        record_requests(reader, reader->lookup_path(root_, name), ENOENT).size() == expected;
    exact_counts["create"] +=
        record_requests(reader, reader->create_path(root_, name)).size() == expected;
    exact_counts["open"] +=
        record_requests(reader, reader->open_path(root_, name)).size() == expected;
    run_task(reader->close_inode(run_task(reader->lookup_path(root_, name)).inode));
    run_task(reader->unlink(directories_.back(), fmt::format("new{}", index)));
  }
  for (const auto& [operation, count] : exact_counts)
    EXPECT_GE(count, kRoundCount - 4) << operation;
  expect_consistent();
}

TEST_P(PathDepthTest, StatOfADirectoryTakesTwoRequests) {
  const std::string path = create_chain(GetParam());
  Process& reader = start_process();
  for (int index = 0; index < 2; ++index) run_task(reader->lookup_path(root_, path));
  EXPECT_LE(record_requests(reader, reader->lookup_path(root_, path)).size(), 2);
  EXPECT_EQ(run_task(reader->lookup_path(root_, path)).inode, directories_.back());
}

TEST_P(PathDepthTest, WalkInOneScopeTakesTwoRequests) {
  const std::string path = create_chain(GetParam()) + "/file";
  create_file(directories_.back(), "file");
  Process& reader = start_reader(path);
  EXPECT_THAT(record_requests(reader, walk_path(*reader.file_system, path)),
              testing::ElementsAre(get_table_node(reader), directories_.back().get_node_id()));
  expect_consistent();
}

TEST_F(PathTest, ReportsBadPaths) {
  create_chain(3);
  const InodeId file = create_file(directories_[3], "file");
  run_task(fs_->make_symlink(directories_[1], "link", "d"));
  EXPECT_EQ(run_task(fs_->lookup_path(root_, "/d//d/d/file")).inode, file);
  EXPECT_EQ(run_task(fs_->lookup_path(directories_[1], "d/d/")).inode, directories_[3]);
  EXPECT_EQ(get_errno(fs_->lookup_path(root_, "d/d/absent/file")), ENOENT);
  EXPECT_EQ(get_errno(fs_->lookup_path(root_, "d/d/d/file/x")), ENOTDIR);
  EXPECT_EQ(get_errno(fs_->open_path(root_, "d/link/d")), ENOTDIR);
  EXPECT_EQ(get_errno(fs_->create_path(root_, "d/d/d/file")), EEXIST);
  EXPECT_EQ(get_errno(fs_->create_path(root_, "d/x", {.type = S_IFDIR})), EINVAL);
  for (const char* path : {"", "/", "d/../d", "d/./d"}) {
    EXPECT_EQ(get_errno(fs_->lookup_path(root_, path)), EINVAL) << path;
  }
  EXPECT_EQ(get_errno(fs_->lookup_path(root_, std::string(kMaxPathBytes + 1, '/'))), ENAMETOOLONG);
}

TEST_F(PathTest, FileOpenedByPathOutlivesItsName) {
  create_chain(2);
  const InodeId file = create_file(directories_[2], "file");
  Process& reader = start_process();
  for (int index = 0; index < 2; ++index) run_task(reader->open_path(root_, "d/d/file"));
  EXPECT_EQ(expect_consistent().hold_count, 1);
  run_task(fs_->unlink(directories_[2], "file"));
  run_task(reader->close_inode(file));
  EXPECT_EQ(run_task(reader->get_attributes(file)).link_count, 0);
  run_task(reader->close_inode(file));
  expect_no_references(3);
}

TEST_F(PathTest, EveryOperationSeesTheRenameOfEachAncestor) {
  const std::string path = create_chain(4) + "/file";
  create_file(directories_.back(), "file");
  for (size_t index = 0; index < 4; ++index) {
    // Each has a stale cache at its first operation.
    const std::array readers = {&start_reader(path), &start_reader(path), &start_reader(path),
                                &start_reader(path)};
    run_task(fs_->rename(directories_[index], "d", directories_[index], "moved"));
    EXPECT_EQ(get_errno((*readers[0])->lookup_path(root_, path)), ENOENT);
    EXPECT_EQ(get_errno((*readers[1])->open_path(root_, path)), ENOENT);
    EXPECT_EQ(get_errno((*readers[2])->create_path(root_, path + "2")), ENOENT);
    EXPECT_EQ(get_errno(walk_path(*readers[3]->file_system, path)), ENOENT);
    run_task(fs_->rename(directories_[index], "moved", directories_[index], "d"));
    for (Process* reader : readers) expect_path_errno(*reader, path, 0);
  }
  expect_consistent();
}

TEST_F(PathTest, SeesAncestorsThatWereRemovedAndCreatedAgain) {
  const std::string path = create_chain(3);
  Process& reader = start_reader(path);
  for (size_t index = 3; index-- > 0;) run_task(fs_->remove_directory(directories_[index], "d"));
  directories_.resize(1);
  create_chain(3);
  EXPECT_EQ(run_task(reader->lookup_path(root_, path)).inode, directories_[3]);
  EXPECT_EQ(run_task(walk_path(*reader.file_system, path)).back().inode, directories_[3]);
  expect_consistent();
}

TEST_F(PathTest, WalkSeesEveryKindOfChangeOfAnAncestor) {
  const std::string path = create_chain(3);
  const InodeId changed = directories_[1];
  const InodeId file = create_file(root_, "file");
  const std::vector<std::function<void()>> changes = {
      [&] { run_task(fs_->set_attributes(changed, {.permissions = 0700})); },
      [&] { run_task(fs_->set_attributes(changed, {.user_id = 7, .modification_time = 5})); },
      [&] { create_directory(changed, "subdirectory"); },
      [&] { run_task(fs_->remove_directory(changed, "subdirectory")); },
      [&] { run_task(fs_->link(file, changed, "link")); },
      [&] { run_task(fs_->rename(changed, "link", root_, "link")); },
      [&] { run_task(fs_->reserve_entries(changed, 100)); },
      [&] { run_task(fs_->set_xattr(changed, "user.key", "value")); }};
  const auto get_fields = [](const Attributes& attributes) {
    return std::tuple(attributes.mode, attributes.user_id, attributes.link_count, attributes.size,
                      attributes.block_count, attributes.modification_time, attributes.change_time);
  };
  for (const std::function<void()>& change : changes) {
    Process& reader = start_reader(path);
    ASSERT_EQ(record_requests(reader, walk_path(*reader.file_system, path)).size(), 1);
    const auto old_fields = get_fields(run_task(fs_->get_attributes(changed)));
    change();
    const auto expected = get_fields(run_task(fs_->get_attributes(changed)));
    EXPECT_NE(old_fields, expected);
    EXPECT_EQ(get_fields(run_task(walk_path(*reader.file_system, path))[1]), expected);
  }
  expect_consistent();
}

TEST_F(PathTest, WriterThatIsKilledAtAnyStepLeavesRightAnswersAndCheapPaths) {
  const std::string path = create_chain(3) + "/file";
  create_file(directories_.back(), "file");
  bool has_committed = false;
  for (uint64_t step_count = 0; !has_committed; ++step_count) {
    const std::array readers = {&start_reader(path), &start_reader(path), &start_reader(path)};
    Process& writer = start_process();
    writer.client.kill_after(step_count);
    (void)get_errno(writer->rename(root_, "d", root_, "moved"));
    has_committed = get_errno(fs_->lookup(root_, "moved")) == 0;
    for (Process* reader : readers) expect_path_errno(*reader, path, has_committed ? ENOENT : 0);
    if (has_committed) break;
    if (step_count % 2 == 0) {
      warm_up(*readers[0], path);
      warm_up(*readers[0], path);
      EXPECT_EQ(record_requests(*readers[0], walk_path(*readers[0]->file_system, path)).size(), 2);
    }
    // The next writer does not rely on the steps that the killed one may have missed.
    run_task(fs_->rename(root_, "d", root_, "other"));
    for (Process* reader : readers) expect_path_errno(*reader, path, ENOENT);
    run_task(fs_->rename(root_, "other", root_, "d"));
  }
  expect_consistent();
}

TEST_F(PathTest, WriterThatIsPausedAtAnyStepInvalidatesLaterRegistrations) {
  const std::string path = create_chain(2);
  bool was_paused = true;
  for (int step_count = 1; was_paused; ++step_count) {
    start_reader(path);
    Process& writer = start_process();
    int remaining_count = step_count;
    writer.client.on_execute = [&](auto&&...) {
      if (--remaining_count == 0) writer.client.pause();
    };
    std::optional<Result<>> result;
    start_task(writer->set_attributes(directories_[1], {.user_id = step_count}),
               [&](const Result<>& outcome) { result = outcome; });
    cluster_.run_until_idle();
    was_paused = !result;
    // This completes the writer's invalidation, and leaves another one unfinished.
    Process& reader = start_reader(path);
    warm_up(reader, path);
    Process& killed_writer = start_process();
    run_task(killed_writer->get_attributes(directories_[1]));
    killed_writer.client.kill_after(3);
    (void)get_errno(killed_writer->set_attributes(directories_[1], {.group_id = 1}));
    writer.client.resume();
    while (!result) cluster_.poll({});
    writer.client.on_execute = nullptr;
    ASSERT_TRUE(result->ok());
    EXPECT_EQ(run_task(walk_path(*reader.file_system, path))[1].user_id, step_count);
  }
}

TEST_F(PathTest, KilledReaderDelaysNoUpdate) {
  const std::string path = create_chain(3);
  start_reader(path).kill();
  const Duration start_time = cluster_.get_time();
  run_task(fs_->rename(root_, "d", root_, "moved"));
  EXPECT_LT(cluster_.get_time() - start_time, std::chrono::milliseconds(1));
}

TEST_F(PathTest, ClientsSpreadOverHalfOfTheNodesAndARenameNeedsNoOther) {
  const std::string path = create_chain(3) + "/file";
  create_file(directories_.back(), "file");
  constexpr size_t kClientCount = 200;
  std::multiset<NodeId> requests;
  for (size_t index = 0; index < kClientCount; ++index) {
    Process& reader = start_process();
    run_task(reader->lookup_path(root_, path));
    requests.merge(record_requests(reader, reader->lookup_path(root_, path)));
  }
  for (NodeId node_id = 0; node_id < kNodeCount / 2; ++node_id) {
    EXPECT_GT(requests.count(node_id), 0);
    EXPECT_LT(requests.count(node_id), kClientCount / 3);
  }
  for (NodeId node_id = 9; node_id < kNodeCount; ++node_id)
    cluster_.stopped_node_ids.insert(node_id);
  run_task(fs_->rename(root_, "d", root_, "moved"));
  cluster_.stopped_node_ids.clear();
}

TEST_F(PathTest, ColdClientSendsOneRequestForTheSuperblockAndTheRoot) {
  FaultyClient client(cluster_);
  int request_count = 0;
  client.on_execute = [&](auto&&...) { ++request_count; };
  const auto file_system = FileSystem::open(client, {.use_background_thread = false});
  EXPECT_EQ(request_count, 1);
  EXPECT_EQ(get_errno((*file_system)->lookup(root_, "absent")), ENOENT);
  EXPECT_EQ(request_count, 2);
}

TEST_F(PathTest, ColdClientsLoadTheRootNoMoreThanAnyOtherAncestor) {
  const std::string path = create_chain(5) + "/file";
  create_file(directories_.back(), "file");
  constexpr size_t kClientCount = 400;
  std::multiset<NodeId> requests;
  for (size_t index = 0; index < kClientCount; ++index) {
    Process& reader = start_process();
    requests.insert(0);  // For the superblock.
    requests.merge(record_requests(reader, reader->lookup_path(root_, path)));
  }
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    EXPECT_LT(requests.count(node_id), 5.5 * kClientCount);
  }
  EXPECT_LT(requests.count(0), requests.count(directories_[1].get_node_id()));
}

TEST_F(PathTest, ReadOnlyClientUsesTheRegistrationsOfOthers) {
  const std::string path = create_chain(5) + "/file";
  const InodeId file = create_file(directories_.back(), "file");
  Process& reader = start_reader(path, {.is_read_only = true});
  EXPECT_EQ(record_requests(reader, reader->lookup_path(root_, path)).size(), 5);
  EXPECT_EQ(run_task(reader->open_path(root_, path)).inode, file);
  run_task(reader->close_inode(file));
  EXPECT_EQ(get_errno(reader->create_path(root_, path + "2")), EROFS);
  while (get_table_node(start_reader(path)) != get_table_node(reader)) continue;
  warm_up(reader, path);
  EXPECT_EQ(record_requests(reader, reader->lookup_path(root_, path)).size(), 2);
  EXPECT_EQ(record_requests(reader, walk_path(*reader.file_system, path)).size(), 2);
}

TEST_F(PathTest, StoppedTableNodeBlocksOnlyTheInvalidation) {
  const std::string path = create_chain(3) + "/file";
  create_file(directories_.back(), "file");
  Process* reader = nullptr;
  do {
    reader = &start_process({.timeout = std::chrono::milliseconds(400)});
    EXPECT_EQ(get_errno((*reader)->lookup_path(root_, "absent/d/file")), ENOENT);
  } while (get_table_node(*reader) == 0);
  warm_up(*reader, path);
  Process& writer = start_process({.timeout = std::chrono::milliseconds(100)});
  cluster_.stopped_node_ids = {get_table_node(*reader)};
  EXPECT_EQ(get_errno(writer->rename(root_, "d", root_, "moved")), ETIMEDOUT);
  expect_path_errno(*reader, path, 0);
  run_task((*reader)->open_path(root_, path));
  cluster_.stopped_node_ids.clear();
  run_task(fs_->rename(root_, "d", root_, "moved"));
  expect_path_errno(*reader, path, ENOENT);
}

TEST_F(PathTest, ReaderWithEarlyAcknowledgmentsTrustsOnlyDurableRegistrations) {
  const std::string path = create_chain(3) + "/file";
  create_file(directories_.back(), "file");
  // Every table has the directories, so the reader needs no update.
  for (int index = 0; index < 100; ++index) start_reader(path);
  Process& reader = start_process({.ack = Acknowledgment::kEarly});
  std::set<uint64_t> durably_read_inodes;
  reader.client.on_execute = [&](const Minitransaction& items, const ExecuteOptions& options) {
    for (const auto& item : items.get_items()) {
      if (options.ack != Acknowledgment::kDurable || item.length != sizeof(Inode)) continue;
      durably_read_inodes.insert(make_address(item.node_id, item.offset) / sizeof(Inode));
    }
  };
  warm_up(reader, path);
  EXPECT_EQ(record_requests(reader, walk_path(*reader.file_system, path)).size(), 2);
  for (const InodeId directory : directories_) {
    EXPECT_TRUE(durably_read_inodes.contains(directory.number));
  }
}

TEST_F(PathTest, RollbackOfARenameRestoresThePath) {
  const std::string path = create_chain(3);
  Process& reader = start_reader(path, {.ack = Acknowledgment::kEarly});
  cluster_.save_state();
  run_task(reader->rename(root_, "d", root_, "moved"));
  expect_path_errno(reader, "moved/d/d", 0);
  cluster_.roll_back();
  expect_path_errno(reader, path, 0);
  expect_path_errno(reader, "moved/d/d", ENOENT);
}

// Moves the root's child from the name "<n>" to "<n + 1>", and then stores n + 1 as its owner.
Task<> rename_repeatedly(FileSystem& file_system, InodeId directory, uint32_t& finished_count,
                         uint32_t end_count) {
  const InodeId root = file_system.get_root();
  while (finished_count < end_count) {
    co_await file_system.rename(root, std::to_string(finished_count), root,
                                std::to_string(finished_count + 1));
    const AttributeChanges changes = {.user_id = finished_count + 1};
    co_await file_system.set_attributes(directory, changes);
    ++finished_count;
    // Lets the readers register again.
    for (int index = 0; index < 150; ++index) co_await file_system.get_attributes(root);
  }
  co_return kDone;
}

// Expects that no answer is older than the updates that had finished when its operation began.
Task<> read_repeatedly(FileSystem& file_system, const uint32_t& finished_count, uint32_t end_count,
                       bool walks) {
  for (uint32_t number = 0; number < end_count;) {
    const uint32_t start_count = finished_count;
    const std::string path = fmt::format("{}/d/d/file", number);
    Error error;
    if (walks) {
      const auto found = co_await walk_path(file_system, path).capture();
      error = found.error();
      EXPECT_TRUE(!found.ok() || (*found)[1].user_id >= start_count);
    } else {
      const auto found = co_await file_system.lookup_path(file_system.get_root(), path).capture();
      error = found.error();
    }
    if (error.number == 0) {
      EXPECT_GE(number, start_count);
    } else {
      EXPECT_EQ(error.number, ENOENT) << error.message;
      // The rename of this name has at least begun.
      EXPECT_LE(number, finished_count);
      ++number;
    }
  }
  co_return kDone;
}

TEST_F(PathTest, ConcurrentReadersNeverSeeAFinishedUpdateUndone) {
  create_chain(3);
  create_file(directories_.back(), "file");
  run_task(fs_->rename(root_, "d", root_, "0"));
  constexpr uint32_t kEndCount = 40;
  uint32_t finished_count = 0;
  int running_count = 0;
  const auto start = [&](Task<> task) {
    ++running_count;
    start_task(std::move(task), [&](const Result<>& result) {
      EXPECT_TRUE(result.ok()) << result.error().message;
      --running_count;
    });
  };
  std::array<FileSystem*, 6> readers = {};
  for (FileSystem*& reader : readers) reader = start_process().file_system.get();
  cluster_.abort_probability = cluster_.unknown_outcome_probability = 0.01;
  start(rename_repeatedly(*fs_, directories_[1], finished_count, kEndCount));
  for (FileSystem* reader : readers) {
    for (const bool walks : {false, true, true}) {
      start(read_repeatedly(*reader, finished_count, kEndCount, walks));
    }
  }
  while (running_count > 0) cluster_.poll({});
  expect_consistent();
}

TEST_F(PathTest, ListingReturnsAttributesInOneRequestPerNode) {
  constexpr int kFileCount = 300;
  create_chain(1);
  const InodeId directory = directories_[1];
  std::set<NodeId> inode_node_ids = {3};
  for (int index = 0; index < kFileCount; ++index) {
    const InodeId file = create_file(directory, std::to_string(index));
    run_task(fs_->truncate(file, index));
    // A few collisions in a row send an inode to another node.
    inode_node_ids.insert(file.get_node_id());
  }
  const InodeId remote = run_task(fs_->make_directory(directory, "remote", {.node_id = 3})).inode;
  run_task(fs_->wait_for_background_tasks());
  Process& reader = start_process({.timeout = std::chrono::milliseconds(100)});
  // The directory's inode, its index, its records and the inodes on each node.
  std::multiset<NodeId> expected = {8, 8, 8};
  expected.insert(inode_node_ids.begin(), inode_node_ids.end());
  EXPECT_EQ(record_requests(reader, reader->read_directory_plus(directory)), expected);
  EXPECT_EQ(record_requests(reader, reader->lookup(directory, "0")).size(), 1);
  for (const bool is_stopped : {false, true}) {
    if (is_stopped) cluster_.stopped_node_ids = {3};
    const std::vector<EntryWithAttributes> entries =
        run_task(reader->read_directory_plus(directory));
    EXPECT_EQ(entries.size(), kFileCount + 1);
    for (const auto& [entry, attributes] : entries) {
      ASSERT_EQ(attributes.has_value(), entry.inode.get_node_id() != 3 || !is_stopped);
      if (entry.inode == remote) continue;
      EXPECT_EQ(std::to_string(attributes->size), entry.name);
    }
  }
  cluster_.stopped_node_ids.clear();
}

TEST_F(PathTest, UncachedNamesOfOneDirectoryAreReadAhead) {
  constexpr int kFileCount = 300;
  const std::string path = create_chain(4);
  for (int index = 0; index < kFileCount; ++index) {
    create_file(directories_.back(), std::to_string(index));
  }
  run_task(fs_->wait_for_background_tasks());
  Process& reader = start_process();
  size_t request_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    request_count +=
        record_requests(reader, reader->lookup_path(root_, fmt::format("{}/{}", path, index)))
            .size();
  }
  EXPECT_LT(request_count, 2.5 * kFileCount);
}

TEST_F(PathTest, ChangeOfAttributesReturnsThemInOneRequest) {
  const InodeId file = create_file_with_contents("file", Bytes(10000, 'x'));
  Trace trace;
  const AttributeChanges changes = {.permissions = 0600, .size = 10, .modification_time = 5};
  const Attributes changed =
      run_task(fs_->set_and_get_attributes(file, changes).record_trace(trace));
  EXPECT_EQ(trace.exchange_count, 1);
  const Attributes expected = run_task(fs_->get_attributes(file));
  EXPECT_EQ(std::tuple(changed.mode, changed.size, changed.block_count, changed.modification_time),
            std::tuple(S_IFREG | 0600, 10, 1, 5));
  EXPECT_EQ(changed.change_time, expected.change_time);
  EXPECT_EQ(changed.data_version, expected.data_version);
}

}  // namespace
}  // namespace minitx::fs
