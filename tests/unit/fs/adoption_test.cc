// A running client, after another one has erased other data and adopted its groups.
#include "faulty_client.h"
#include "fixture.h"
#include "fs/usage.h"
#include "fs/volume.h"

namespace minitx::fs {
namespace {

class AdoptionTest : public FileSystemFixture {
 protected:
  AdoptionTest() : FileSystemFixture(1, 8 * kMebibyte) {
    cluster_.resize_node(1, 8 * kMebibyte);
    cluster_.execute_now(Minitransaction().write(1, kGroupBytes, "other data"));
    run_task(fs_->get_usage());
    const FormatOptions options = {.may_overwrite = [](ByteView) { return true; }};
    run_task(other_->get_volume().groups.adopt_all_groups(options));
  }

  InodeId fill_file_system(const std::string& name) {
    const InodeId file = run_task(other_->create(root_, name)).inode;
    while (get_errno(other_->append(file, Bytes(kBlockBytes, 'x'))) == 0) continue;
    return file;
  }

  std::unique_ptr<FileSystem> other_ = open_file_system();
};

TEST_F(AdoptionTest, UsageIncludesTheAdoptedGroups) {
  EXPECT_EQ(run_task(fs_->get_usage()).block_count, 2 * Geometry()[Table::kBlocks].unit_count);
}

TEST_F(AdoptionTest, AWrongGuessOnAnAdoptedNodeGivesEnospc) {
  const InodeId file = fill_file_system("old");
  run_task(fs_->truncate(file, 0));
  fill_file_system("new");
  EXPECT_EQ(get_errno(fs_->write(file, 0, Bytes(4 * kBlockBytes, 'y'))), ENOSPC);
  expect_consistent();
}

class GrowthTest : public FileSystemFixture {
 protected:
  GrowthTest() : FileSystemFixture(2, 16 * kMebibyte) {}

  uint64_t count_groups() {
    return run_task(fs_->get_usage()).block_count / Geometry()[Table::kBlocks].unit_count;
  }
};

TEST_F(GrowthTest, AFileSystemWithoutATableLeavesLaterDataAlone) {
  const InodeId file = create_file(root_, "file");
  while (get_errno(fs_->append(file, Bytes(kMebibyte, 'x'))) == 0) continue;
  fs_.reset();
  cluster_.resize_node(1, 24 * kMebibyte);
  cluster_.resize_node(2, 16 * kMebibyte);
  cluster_.execute_now(Minitransaction()
                           .write(0, kGroupTableAddress, Bytes(kGroupTableBytes, '\0'))
                           .write(1, 21 * kMebibyte, "other data")
                           .write(2, kGroupBytes, Bytes(kMebibyte, 'o')));
  fs_ = open_file_system();
  EXPECT_EQ(count_groups(), 3 + 4);
  expect_consistent();
}

TEST_F(GrowthTest, UsageOmitsAnAddedNodeUntilItServes) {
  fs_ = open_file_system({.timeout = std::chrono::seconds(4)});
  cluster_.resize_node(2, 16 * kMebibyte);
  cluster_.stopped_node_ids = {2};
  EXPECT_EQ(count_groups(), 6);
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(count_groups(), 9);
}

TEST_F(GrowthTest, OtherDataThatLooksLikeBitmapsIsNotPartOfAVersion1FileSystem) {
  // The last groups of nodes 0 and 1 then have only blocks or directory records.
  const InodeId file = create_file(root_, "file");
  for (int index = 0; index < 20; ++index) create_file(root_, std::to_string(index));
  while (get_errno(fs_->append(file, Bytes(kMebibyte, 'x'))) == 0) continue;
  fs_.reset();
  cluster_.resize_node(2, 16 * kMebibyte);
  cluster_.execute_now(
      Minitransaction()
          .write(0, kGroupTableAddress, Bytes(kGroupTableBytes, '\0'))
          .write(0, kSuperblockAddress + offsetof(Superblock, version), view_bytes(uint32_t{1}))
          .write(2, kGroupBytes + kFirstBitmapOffset, Bytes(kMebibyte, 'h'))
          .write(2, 2 * kGroupBytes + kFirstBitmapOffset, "other data"));
  fs_ = open_file_system();
  EXPECT_EQ(count_groups(), 3 + 3);
  expect_consistent();
}

// Writes other data as `minitx load` does, before one minitransaction of a format or an adoption.
class GuardedWriteTest : public testing::Test {
 protected:
  // Answers the blocking read of FileSystemExtent.
  class BlockingSession : public Session {
   public:
    explicit BlockingSession(MemoryCluster& cluster) : cluster_(cluster) {}
    TransactionResult execute(const Minitransaction& items, const ExecuteOptions&) override {
      return cluster_.execute_now(items);
    }
    TransactionId execute_async(const Minitransaction&, const ExecuteOptions&,
                                ResultCallback) override {
      std::abort();
    }
    void get_outcome_async(TransactionId, Duration, ResultCallback) override { std::abort(); }
    void wait_until_durable_async(Duration, StatusCallback) override { std::abort(); }
    std::optional<RollbackNotice> get_rollback_notice() override { std::abort(); }
    Status acknowledge_rollback(FailureEpoch) override { std::abort(); }
    Status wait_until_durable(Duration) override { std::abort(); }
    TransactionResult get_outcome(TransactionId, Duration) override { std::abort(); }

   private:
    MemoryCluster& cluster_;
  };
  class BlockingClient : public FaultyClient {
   public:
    explicit BlockingClient(MemoryCluster& cluster) : FaultyClient(cluster), cluster_(cluster) {}
    std::unique_ptr<Session> create_session(SessionOptions) override {
      return std::make_unique<BlockingSession>(cluster_);
    }

   private:
    MemoryCluster& cluster_;
  };

  static bool is_writable(MemoryCluster& cluster) {
    BlockingClient client(cluster);
    return FileSystemExtent(client).check_no_overlap(1, kOffset, kOffset + 1).ok();
  }

  // Expects for each step of `adopt` that a permitted write ends up outside the file system.
  static void check_each_step(bool is_formatted, const std::function<void(FileSystem&)>& adopt) {
    const FileSystemOptions options = {.use_background_thread = false, .format = FormatOptions()};
    uint64_t write_count = 0;
    for (uint64_t step_index = 0, step_count = 1; step_index < step_count; ++step_index) {
      MemoryCluster cluster(1, 8 * kMebibyte);
      if (is_formatted) {
        ASSERT_TRUE(FileSystem::open(cluster, options).ok());
      }
      cluster.resize_node(1, 16 * kMebibyte);
      FaultyClient client(cluster);
      step_count = 0;
      bool is_written = false;
      client.on_execute = [&](const auto&, const auto&) {
        if (step_count++ != step_index || !is_writable(cluster)) return;
        is_written = cluster.execute_now(Minitransaction().write(1, kOffset, "data")).committed;
      };
      if (const auto opened = FileSystem::open(client, options); opened.ok()) adopt(**opened);
      EXPECT_EQ(is_writable(cluster), is_written) << "step_index=" << step_index;
      write_count += is_written ? 1 : 0;
    }
    EXPECT_GE(write_count, 3);
  }

  static constexpr uint64_t kOffset = 13 * kMebibyte;
};

TEST_F(GuardedWriteTest, AFormatTakesNoWrittenGroup) {
  check_each_step(/*is_formatted=*/false, [](FileSystem&) {});
}

TEST_F(GuardedWriteTest, AnAdoptionTakesNoWrittenGroup) {
  check_each_step(/*is_formatted=*/true, [](FileSystem& file_system) {
    EXPECT_TRUE(file_system.wait(file_system.get_usage()).ok());
  });
}

TEST_F(GuardedWriteTest, AnAdoptionOfAllGroupsTakesNoWrittenGroup) {
  check_each_step(/*is_formatted=*/true, [](FileSystem& file_system) {
    const FormatOptions options;
    EXPECT_THAT(
        file_system.wait(file_system.get_volume().groups.adopt_all_groups(options)).error().number,
        testing::AnyOf(0, ENODEV));
  });
}

TEST(ClaimTest, AnotherClientFinishesAnInterruptedFormatOrAdoption) {
  const FileSystemOptions options = {.use_background_thread = false, .format = FormatOptions()};
  for (uint64_t count = 0;; ++count) {
    MemoryCluster cluster(1, 12 * kMebibyte);
    FaultyClient client(cluster);
    client.kill_after(count);
    const auto killed = FileSystem::open(client, options);
    cluster.resize_node(1, 12 * kMebibyte);
    const bool is_complete = killed.ok() && (*killed)->wait((*killed)->get_usage()).ok();
    const auto opened = FileSystem::open(cluster, options);
    ASSERT_TRUE(opened.ok()) << opened.error().message;
    EXPECT_EQ((*opened)->wait((*opened)->get_usage())->block_count,
              4 * Geometry()[Table::kBlocks].unit_count);
    if (is_complete) break;
  }
}

TEST_F(GrowthTest, AStoppedNodeWithoutGroupsIsNotAvailable) {
  fs_ = open_file_system({.timeout = std::chrono::seconds(2)});
  cluster_.resize_node(2, 16 * kMebibyte);
  cluster_.resize_node(3, kMebibyte);
  cluster_.resize_node(4, kMebibyte);
  cluster_.stopped_node_ids = {2, 3};
  const std::vector<NodeUsage> nodes = run_task(read_node_usage(fs_->get_volume(), UINT64_MAX));
  EXPECT_FALSE(nodes[2].is_available);
  EXPECT_FALSE(nodes[3].is_available);
  EXPECT_TRUE(nodes[4].is_available);
}

}  // namespace
}  // namespace minitx::fs
