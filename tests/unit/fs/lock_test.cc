// File locks across processes, and fencing.
#include <set>

#include "fs/volume.h"
#include "process_fixture.h"
#include "unit/known_bugs.h"

namespace minitx::fs {
namespace {

using enum LockMode;

constexpr FileLock kExclusiveLock = {.mode = kExclusive};
constexpr FileLock kUnlock = {};

class LockTest : public ProcessFixture {
 protected:
  Process& first_ = start_process({.ack = Acknowledgment::kEarly});
  Process& second_ = start_process();
  InodeId file_ = create_file(root_, "lock");
};

TEST_F(LockTest, RejectsBadArguments) {
  EXPECT_EQ(get_errno(fs_->set_lock(file_, {.first_offset = 2, .last_offset = 1})), EINVAL);
  EXPECT_EQ(get_errno(fs_->set_lock(file_, {.last_offset = kMaxLockOffset + 1})), EINVAL);
  EXPECT_EQ(get_errno(fs_->set_lock(file_, {.kind = LockKind::kWholeFile, .last_offset = 1})),
            EINVAL);
  EXPECT_EQ(get_errno(fs_->set_lock({}, kExclusiveLock)), ESTALE);
  const auto opened = FileSystem::open(cluster_, {.client_timeout = {}});
  EXPECT_EQ(opened.error().message, "client_timeout_ms=0 is not between 10 and 3600000");
}

TEST_F(LockTest, ReportsTheConflictingLock) {
  run_task(first_->set_lock(file_, {LockKind::kRange, kShared, 1, 10, 19, 77}));
  run_task(first_->set_lock(file_, {LockKind::kRange, kShared, 1, 20, 29, 77}));
  const auto get_conflict = [&](Process& process, uint64_t owner) {
    const FileLock lock =
        run_task(process->find_conflicting_lock(file_, {.mode = kExclusive, .owner = owner}))
            .value_or(FileLock());
    return std::tuple(lock.mode, lock.first_offset, lock.last_offset, lock.process_id);
  };
  EXPECT_EQ(get_conflict(first_, 2), std::tuple(kShared, 10, 29, 77));
  EXPECT_EQ(get_conflict(second_, 1), std::tuple(kShared, 10, 29, 0));
  EXPECT_EQ(std::get<LockMode>(get_conflict(first_, 1)), kUnlocked);
}

TEST_F(LockTest, TheTaskOfAFailedQueryBlocksNoOtherCall) {
  run_task(fs_->unlink(root_, "lock"));
  std::array queries = {first_->find_conflicting_lock(file_, kExclusiveLock),
                        first_->find_conflicting_lock(file_, kExclusiveLock)};
  for (auto& query : queries) query.start();
  cluster_.run_until_idle();
  EXPECT_TRUE(queries[1].is_finished());
}

TEST_F(LockTest, CallsTakeEffectInOrder) {
  std::vector<int> errors;
  for (uint64_t owner = 0; owner < 20; ++owner) {
    for (const LockMode mode : {kExclusive, kUnlocked}) {
      start_task(first_->set_lock(file_, {.mode = mode, .owner = owner}),
                 [&](const Result<>& result) { errors.push_back(result.error().number); });
    }
  }
  cluster_.run_until_idle();
  EXPECT_EQ(errors, std::vector<int>(40, 0));
  expect_no_references(2);
}

TEST_F(LockTest, GrantsAreDurableAndFencingAddsNoParticipant) {
  const InodeId data = run_task(fs_->create(root_, "data", {.node_id = 2})).inode;
  Acknowledgment last_ack = Acknowledgment::kEarly;
  first_.client.on_execute = [&](const Minitransaction&, const ExecuteOptions& options) {
    last_ack = options.ack;
  };
  run_task(first_->set_lock(file_, kExclusiveLock));
  first_.client.on_execute = nullptr;
  EXPECT_EQ(last_ack, Acknowledgment::kDurable);
  run_task(first_->write(data, 0, "x"));
  Trace trace;
  run_task(first_->write(data, 0, "y").record_trace(trace));
  EXPECT_EQ(trace.exchange_count, 1);
  EXPECT_THAT(trace.node_ids, testing::ElementsAre(2));
}

TEST_F(LockTest, AWaitCanBeCancelled) {
  run_task(first_->set_lock(file_, kExclusiveLock));
  const Duration end_time = cluster_.get_time() + kRecoveryTime;
  const auto is_cancelled = [&] { return cluster_.get_time() > end_time; };
  EXPECT_EQ(get_errno(second_->wait_for_lock(file_, kExclusiveLock, is_cancelled)), EINTR);
}

TEST_F(LockTest, TwoOwnersCanBothConvertASharedWholeFileLock) {
  FileLock lock = {.kind = LockKind::kWholeFile, .mode = kShared};
  run_task(first_->set_lock(file_, lock));
  run_task(second_->set_lock(file_, lock));
  lock.mode = kExclusive;
  int granted_count = 0;
  for (Process* process : {&first_, &second_}) {
    start_task((*process)->wait_for_lock(file_, lock), [&, process](const Result<>& result) {
      granted_count += result.ok() ? 1 : 0;
      start_task((*process)->set_lock(file_, {.kind = lock.kind}), [](const Result<>&) {});
    });
  }
  cluster_.run_until_idle();
  EXPECT_EQ(granted_count, 2);
}

// Holds the lock for nearly all of the time.
Task<> relock_until(FileSystem& file_system, InodeId file, const bool& is_finished) {
  while (!is_finished) {
    co_await file_system.wait_for_lock(file, kExclusiveLock);
    co_await file_system.get_volume().channel.sleep_for(std::chrono::milliseconds(5));
    co_await file_system.set_lock(file, kUnlock);
  }
  co_return kDone;
}

TEST_F(LockTest, AProcessThatKeepsRelockingDoesNotStarveAnother) {
  bool is_finished = false;
  start_task(relock_until(*first_.file_system, file_, is_finished), [](const Result<>&) {});
  for (int index = 0; index < 20; ++index) {
    cluster_.run_for(std::chrono::milliseconds(30));
    const Duration start_time = cluster_.get_time();
    run_task(second_->wait_for_lock(file_, kExclusiveLock));
    EXPECT_LT(cluster_.get_time() - start_time, std::chrono::milliseconds(100));
    run_task(second_->set_lock(file_, kUnlock));
  }
  is_finished = true;
  cluster_.run_until_idle();
}

TEST_F(LockTest, AWaiterGetsTheLockOfADeadProcessAfterItsTimeout) {
  run_task(first_->set_lock(file_, kExclusiveLock));
  first_.kill();
  const Duration start_time = cluster_.get_time();
  run_task(second_->wait_for_lock(file_, kExclusiveLock));
  EXPECT_GE(cluster_.get_time() - start_time, kClientTimeout);
  EXPECT_LT(cluster_.get_time() - start_time, kClientTimeout * 11 / 10);
  EXPECT_EQ(expect_consistent().lock_count, 1);
}

TEST_F(LockTest, AnExpiredHolderIsFencedOnEveryNodeUntilItUnlocks) {
  const FileLock first_range = {.mode = kExclusive, .last_offset = 9};
  run_task(first_->set_lock(file_, first_range));
  run_task(first_->set_lock(file_, {.mode = kShared, .first_offset = 10}));
  cluster_.resize_node(3, 64 * kMebibyte);
  std::vector<InodeId> files;
  for (NodeId node_id = 0; node_id < 4; ++node_id) {
    const CreateOptions options = {.node_id = node_id};
    files.push_back(run_task(first_->create(root_, std::to_string(node_id), options)).inode);
    ASSERT_EQ(files.back().get_node_id(), node_id);
    run_task(first_->write(files.back(), 0, "first"));
  }

  // These are sent before the expiry, and arrive after it.
  first_.client.pause();
  std::vector<int> errors;
  const auto record_error = [&](const auto& result) { errors.push_back(result.error().number); };
  for (const InodeId file : files) {
    start_task(first_->write(file, 0, "stale"), record_error);
    start_task(first_->read(file, 0, 5), record_error);
  }
  run_task(second_->wait_for_lock(file_, kExclusiveLock));
  for (const InodeId file : files) run_task(second_->write(file, 0, "fresh"));
  first_.client.resume();
  cluster_.run_until_idle();
  EXPECT_EQ(errors, std::vector<int>(8, EIO));
  for (const InodeId file : files) EXPECT_EQ(run_task(second_->read(file, 0, 5)), "fresh");

  EXPECT_EQ(get_errno(first_->set_lock(file_, {.last_offset = 9})), EIO);
  EXPECT_EQ(get_errno(first_->lookup(root_, "absent")), EIO);
  EXPECT_EQ(get_errno(first_->set_lock(file_, {.first_offset = 10})), EIO);
  EXPECT_EQ(get_errno(first_->set_lock(file_, kExclusiveLock)), EAGAIN);
  run_task(second_->set_lock(file_, kUnlock));
  run_task(first_->set_lock(file_, kExclusiveLock));
  run_task(first_->write(files[0], 0, "again"));
}

TEST_F(LockTest, TheExpiryOfOneHolderDoesNotFenceAnother) {
  run_task(first_->set_lock(file_, {.mode = kShared}));
  run_task(second_->set_lock(file_, {.mode = kShared}));
  pause_until_expired(first_);
  run_task(second_->write(file_, 0, "x"));
  run_task(second_->set_lock(file_, kExclusiveLock));
}

TEST_F(LockTest, SeveralDeadHoldersExpireTogether) {
  const auto resume_sweepers = std::tuple(fs_->get_volume().state.pause_sweeper(),
                                          first_->get_volume().state.pause_sweeper(),
                                          second_->get_volume().state.pause_sweeper());
  for (int index = 0; index < 4; ++index) {
    Process& holder = start_process();
    run_task(holder->set_lock(file_, {.mode = kShared}));
    holder.kill();
  }
  const Duration start_time = cluster_.get_time();
  run_task(second_->wait_for_lock(file_, kExclusiveLock));
  EXPECT_LT(cluster_.get_time() - start_time, kClientTimeout * 11 / 10);
}

TEST_F(LockTest, AnExpiryNeedsOnlyTheNodesThatWereUsedUnderTheLock) {
  const InodeId file = run_task(fs_->create(root_, "other", {.node_id = 1})).inode;
  run_task(first_->open_inode(file));
  run_task(first_->set_lock(file_, kExclusiveLock));
  run_task(first_->set_lock(file_, kUnlock));
  cluster_.run_for(kClientTimeout);
  run_task(first_->set_lock(file, kExclusiveLock));
  first_.kill();
  cluster_.stopped_node_ids = {0, 2};
  EXPECT_EQ(get_errno(second_->set_lock(file, kExclusiveLock)), EAGAIN);
  cluster_.run_for(kClientTimeout * 11 / 10);
  EXPECT_EQ(get_errno(second_->set_lock(file, kExclusiveLock)), 0);
  cluster_.stopped_node_ids.clear();
}

TEST_F(LockTest, AnExpiryNeedsNoNodeButThatOfTheLock) {
  const InodeId file = run_task(fs_->create(root_, "other", {.node_id = 1})).inode;
  run_task(first_->set_lock(file_, kExclusiveLock));
  run_task(first_->write(file, 0, "data"));
  first_.kill();
  cluster_.stopped_node_ids = {1};
  EXPECT_EQ(get_errno(second_->set_lock(file_, kExclusiveLock)), EAGAIN);
  cluster_.run_for(kRecoveryTime);
  const int error_number = get_errno(second_->set_lock(file_, kExclusiveLock));
  cluster_.stopped_node_ids.clear();
  EXPECT_KNOWN_BUG("KB23", EXPECT_EQ(error_number, 0));
}

TEST_F(LockTest, APausedHolderKeepsItsLock) {
  run_task(first_->set_lock(file_, kExclusiveLock));
  pause_until_expired(first_);
  const int error_number = get_errno(first_->write(file_, 0, "data"));
  EXPECT_KNOWN_BUG("W34", EXPECT_EQ(error_number, 0));
}

TEST_F(LockTest, FullDisksExpireNoHolder) {
  run_task(first_->set_lock(file_, kExclusiveLock));
  // The refusal makes that client watch the holder.
  EXPECT_EQ(get_errno(second_->set_lock(file_, kExclusiveLock)), EAGAIN);
  cluster_.has_full_disks = true;
  cluster_.run_for(kClientTimeout + kClientTimeout / 4);
  // The holder's next heartbeat loses the race against the other clients.
  first_.client.pause();
  cluster_.has_full_disks = false;
  cluster_.run_for(kClientTimeout / 4);
  first_.client.resume();
  EXPECT_EQ(get_errno(second_->set_lock(file_, kExclusiveLock)), EAGAIN);
  EXPECT_EQ(get_errno(first_->write(file_, 0, "data")), 0);
}

class ManyNodesLockTest : public ProcessFixture {
 protected:
  ManyNodesLockTest() : ProcessFixture(FencedNodes::kBitCount + 2, 8 * kMebibyte) {}
};

TEST_F(ManyNodesLockTest, AnExpiryNeedsNoUnusedNode) {
  const InodeId file =
      run_task(fs_->create(root_, "file", {.node_id = FencedNodes::kBitCount + 1})).inode;
  Process& holder = start_process();
  Process& waiter = start_process();
  run_task(holder->set_lock(file, kExclusiveLock));
  holder.kill();
  cluster_.stopped_node_ids = {1};
  EXPECT_EQ(get_errno(waiter->set_lock(file, kExclusiveLock)), EAGAIN);
  cluster_.run_for(2 * kClientTimeout);
  const int error_number = get_errno(waiter->set_lock(file, kExclusiveLock));
  cluster_.stopped_node_ids.clear();
  EXPECT_KNOWN_BUG("KB23", EXPECT_EQ(error_number, 0));
}

TEST_F(ManyNodesLockTest, AnExpiryFencesANodeWithALargeId) {
  const InodeId lock_file = create_file(root_, "lock");
  const InodeId file =
      run_task(fs_->create(root_, "file", {.node_id = FencedNodes::kBitCount + 1})).inode;
  Process& holder = start_process();
  run_task(holder->set_lock(lock_file, kExclusiveLock));
  run_task(holder->write(file, 0, "first"));
  holder.client.pause();
  int error_number = 0;
  start_task(holder->write(file, 0, "stale"),
             [&](const Result<>& result) { error_number = result.error().number; });
  run_task(fs_->wait_for_lock(lock_file, kExclusiveLock));
  holder.client.resume();
  cluster_.run_until_idle();
  EXPECT_EQ(error_number, EIO);
  EXPECT_EQ(run_task(fs_->read(file, 0, 5)), "first");
}

TEST_F(LockTest, AnExpiryWithoutLocksCausesNoError) {
  run_task(first_->set_lock(file_, kExclusiveLock));
  run_task(first_->set_lock(file_, kUnlock));
  pause_until_expired(first_);
  run_task(first_->set_lock(file_, kExclusiveLock));
  EXPECT_EQ(get_errno(second_->set_lock(file_, kExclusiveLock)), EAGAIN);
}

TEST_F(LockTest, AnOutageOfTheWholeClusterExpiresNobody) {
  run_task(first_->set_lock(file_, kExclusiveLock));
  EXPECT_EQ(get_errno(second_->set_lock(file_, kExclusiveLock)), EAGAIN);
  cluster_.abort_probability = 1;
  cluster_.run_for(kRecoveryTime);
  cluster_.abort_probability = 0;
  cluster_.run_for(kRecoveryTime);
  run_task(first_->write(file_, 0, "x"));
}

TEST_F(LockTest, AChangeWithAnUnknownOutcomeKeepsTheOtherRanges) {
  constexpr FileLock kFirstBytes = {.mode = kExclusive, .last_offset = 9};
  constexpr FileLock kLaterBytes = {.mode = kExclusive, .first_offset = 10};
  std::vector<Minitransaction> sent;
  const auto change_without_outcome = [&](const FileLock& lock, bool is_committed) {
    sent.clear();
    first_.client.on_execute = [&](const auto& items, const auto&) { sent.push_back(items); };
    cluster_.withholds_outcomes = true;
    cluster_.unknown_outcome_probability = 1;
    cluster_.abort_probability = is_committed ? 0 : 1;
    EXPECT_EQ(get_errno(first_->set_lock(file_, lock)), EINPROGRESS);
    cluster_.abort_probability = cluster_.unknown_outcome_probability = 0;
    first_.client.on_execute = nullptr;
  };
  run_task(first_->set_lock(file_, kFirstBytes));
  change_without_outcome(kLaterBytes, /*is_committed=*/true);
  ASSERT_EQ(get_errno(first_->write(file_, 0, "data")), 0);
  cluster_.run_for(kClientTimeout / 2);
  EXPECT_EQ(get_errno(second_->set_lock(file_, kFirstBytes)), EAGAIN);
  EXPECT_FALSE(run_task(second_->find_conflicting_lock(file_, kLaterBytes)));

  // A delayed downgrade must not commit after the owner has locked its range again.
  change_without_outcome({.mode = kShared, .last_offset = 9}, /*is_committed=*/false);
  run_task(first_->set_lock(file_, kFirstBytes));
  EXPECT_FALSE(cluster_.execute_now(sent.at(0)).committed);
  expect_consistent();
}

TEST_F(LockTest, AnUnlockThatFailsIsRepeated) {
  Process& process = start_process({.timeout = std::chrono::milliseconds(100)});
  run_task(process->set_lock(file_, kExclusiveLock));
  cluster_.abort_probability = 1;
  EXPECT_EQ(get_errno(process->set_lock(file_, kUnlock)), ETIMEDOUT);
  cluster_.abort_probability = 0;
  run_task(second_->wait_for_lock(file_, kExclusiveLock));
}

class LockModelTest : public ProcessFixture, public testing::WithParamInterface<int> {
 protected:
  LockModelTest() : ProcessFixture(3, 12 * kMebibyte) {
    cluster_.abort_probability = cluster_.unknown_outcome_probability = 0.02;
  }

  uint64_t draw_index(uint64_t limit) { return random_() % limit; }
  Process& start_seeded_process(const FileSystemOptions& options) {
    Process& process = start_process(options);
    process->get_volume().random.seed(random_());
    run_task(process->pin(root_));
    return process;
  }

  // Adds 1 to a counter that the lock protects, and logs the value that it has written.
  Task<> increment_counter(FileSystem& file_system, FileLock lock) {
    co_await file_system.wait_for_lock(lock_file_, lock);
    const Bytes text = co_await file_system.read(counter_file_, 0, 100);
    co_await file_system.get_volume().channel.sleep_for(std::chrono::milliseconds(draw_index(20)));
    const int value = text.empty() ? 1 : std::stoi(text) + 1;
    co_await file_system.write(counter_file_, 0, std::to_string(value));
    EXPECT_TRUE(written_values_.insert(value).second) << value;
    co_return kDone;
  }

  // Replaces a name with an open file, which must keep its contents while others replace it.
  Task<> use_temporary_file(FileSystem& file_system) {
    const std::string name = std::to_string(random_());
    const CreateOptions options = {.node_id = draw_index(3), .opens_inode = true};
    const Attributes file = co_await file_system.create(root_, name, options);
    (void)co_await file_system.write(file.inode, 0, name).capture();
    (void)co_await file_system.rename(root_, name, root_, "shared").capture();
    co_await file_system.get_volume().channel.sleep_for(std::chrono::milliseconds(draw_index(50)));
    const Result<Bytes> contents = co_await file_system.read(file.inode, 0, 100).capture();
    if (contents.ok() && !contents->empty()) {
      EXPECT_EQ(*contents, name);
    }
    (void)co_await file_system.close_inode(file.inode).capture();
    co_return kDone;
  }

  Task<> run_worker(Process& process, uint64_t owner) {
    const FileLock lock = {.mode = kExclusive, .owner = owner};
    const FileLock unlock = {.owner = owner};
    while (!is_finished_ && !process.client.is_killed()) {
      const Result<> result = co_await increment_counter(*process.file_system, lock).capture();
      if (!result.ok() && !process.client.is_killed()) {
        EXPECT_EQ(result.error().number, EIO) << result.error().message;
        ++fenced_count_;
      }
      (void)co_await process->set_lock(lock_file_, unlock).capture();
      (void)co_await use_temporary_file(*process.file_system).capture();
      co_await process->get_volume().channel.sleep_for(std::chrono::milliseconds(1));
    }
    co_return kDone;
  }

  Process* start_workers(Duration client_timeout) {
    Process& process = start_seeded_process({.client_timeout = client_timeout});
    for (uint64_t owner = 0; owner < 2; ++owner) {
      start_task(run_worker(process, owner), [](const Result<>&) {});
    }
    return &process;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  InodeId lock_file_ = run_task(fs_->create(root_, "lock", {.node_id = 1})).inode;
  InodeId counter_file_ = run_task(fs_->create(root_, "counter", {.node_id = 2})).inode;
  std::set<int> written_values_;
  int fenced_count_ = 0;
  bool is_finished_ = false;
};

TEST_P(LockModelTest, RangesMatchAModelOfEachByte) {
  constexpr size_t kByteCount = 24;
  constexpr size_t kOwnerCount = 6;
  const std::array<Process*, 3> processes = {&start_seeded_process({.cache_bytes = 0}),
                                             &start_seeded_process({}), &start_seeded_process({})};
  // By kind, owner and offset. The last element stands for all later offsets.
  std::array<std::array<std::array<LockMode, kByteCount>, kOwnerCount>, 2> modes = {};
  for (int step = 0; step < 2000 && !HasFailure(); ++step) {
    const size_t owner_index = draw_index(kOwnerCount);
    const bool is_whole_file = draw_index(5) == 0;
    const size_t first = is_whole_file ? 0 : draw_index(kByteCount);
    const size_t last =
        is_whole_file ? kByteCount - 1 : std::min(first + draw_index(8), kByteCount - 1);
    const FileLock lock = {is_whole_file ? LockKind::kWholeFile : LockKind::kRange,
                           static_cast<LockMode>(draw_index(4) % 3), owner_index / 3, first,
                           last == kByteCount - 1 ? kMaxLockOffset : last};
    auto& owners = modes[is_whole_file ? 1 : 0];
    bool has_conflict = false;
    for (size_t index = 0; index < kOwnerCount; ++index) {
      for (size_t offset = first; offset <= last && index != owner_index; ++offset) {
        const LockMode held = owners[index][offset];
        has_conflict |= (lock.mode == kExclusive && held != kUnlocked) ||
                        (lock.mode == kShared && held == kExclusive);
      }
    }
    Process& process = *processes[owner_index % 3];
    EXPECT_EQ(run_task(process->find_conflicting_lock(lock_file_, lock)).has_value(), has_conflict);
    EXPECT_EQ(get_errno(process->set_lock(lock_file_, lock)), has_conflict ? EAGAIN : 0);
    if (!has_conflict) std::fill_n(&owners[owner_index][first], last - first + 1, lock.mode);
  }
  uint64_t range_count = 0;
  for (const auto& owners : modes) {
    for (const auto& bytes : owners) {
      for (size_t offset = 0; offset < kByteCount; ++offset) {
        range_count +=
            bytes[offset] != kUnlocked && (offset == 0 || bytes[offset - 1] != bytes[offset]);
      }
    }
  }
  EXPECT_EQ(expect_consistent().lock_count, range_count);
}

TEST_P(LockModelTest, NoIncrementIsLostUnderKillsAndWrongExpiries) {
  constexpr Duration kTimeout = std::chrono::milliseconds(50);
  std::array<Process*, 4> processes = {};
  for (Process*& process : processes) process = start_workers(kTimeout);
  for (int step = 0; step < 150; ++step) {
    cluster_.run_for(std::chrono::microseconds(draw_index(60000)));
    Process*& process = processes[draw_index(processes.size())];
    if (draw_index(8) == 0) {
      process->client.kill_after(draw_index(5));
      process = start_workers(kTimeout);
    } else {
      process->client.pause();
      cluster_.run_for(std::chrono::milliseconds(draw_index(150)));
      process->client.resume();
    }
  }
  is_finished_ = true;
  cluster_.run_for(20 * kTimeout);
  cluster_.abort_probability = 0;
  const CheckReport report = run_task(check_file_system(*fs_));
  EXPECT_TRUE(report.is_consistent());
  EXPECT_EQ(report.hold_count + report.lock_count + report.unlinked_inodes.size(), 0);
  EXPECT_EQ(run_task(fs_->read(counter_file_, 0, 100)), std::to_string(written_values_.size()));
  EXPECT_GT(written_values_.size(), 100);
  EXPECT_GT(fenced_count_, 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LockModelTest, testing::Range(0, 2));

TEST_F(LockTest, TheDestructorReleasesMoreLocksThanItCanUnlock) {
  std::vector<InodeId> files;
  for (int index = 0; index < 100; ++index) {
    files.push_back(create_file(root_, std::to_string(index)));
    run_task(first_->set_lock(files.back(), kExclusiveLock));
  }
  // Each minitransaction takes 100 ms.
  first_.client.on_execute = [&](const auto&, const auto&) {
    first_.client.pause();
    cluster_.schedule_callback(std::chrono::milliseconds(100), [&] { first_.client.resume(); });
  };
  first_.file_system.reset();
  for (const InodeId file : files) ASSERT_EQ(get_errno(second_->set_lock(file, kExclusiveLock)), 0);
}

TEST_F(LockTest, TheLastUnlockFreesTheGapMap) {
  const InodeId file = create_file(root_, "sparse");
  run_task(first_->set_lock(file, kExclusiveLock));
  run_task(first_->write(file, 100, "data"));
  run_task(first_->set_lock(file, {.owner = kExclusiveLock.owner}));
  run_task(first_->wait_for_background_tasks());
  EXPECT_EQ(run_task(fs_->get_attributes(file)).block_count, 1);
}

}  // namespace
}  // namespace minitx::fs
