// The search for free units on nodes that are full or nearly full.
#include <set>

#include "fs/placement.h"
#include "fs/transaction.h"
#include "minitx/fs/parallel.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class FreeSpaceFixture : public ProcessFixture {
 protected:
  using ProcessFixture::ProcessFixture;

  // Marks the inodes of a node as used, except for the bits that `get_free_mask` returns for the
  // index of each bitmap word.
  void fill_node(NodeId node_id, const std::function<uint64_t(uint64_t)>& get_free_mask = nullptr) {
    const uint64_t group_count = *cluster_.get_node_size(node_id) / kGroupBytes - 1;
    for (uint64_t group_index = 0, word_index = 0; group_index < group_count; ++group_index) {
      Bytes bitmap;
      for (; bitmap.size() < layout_.unit_count / 8; ++word_index)
        bitmap += view_bytes(~(get_free_mask ? get_free_mask(word_index) : 0));
      const uint64_t offset = get_offset(get_group_address(node_id, group_index));
      cluster_.execute_now(
          Minitransaction().write(node_id, offset + layout_.bitmap_offset, bitmap));
    }
  }

  Task<Attributes> create_on_node(Process& process, NodeId node_id) {
    return process->create(root_, std::to_string(++file_count_), {.node_id = node_id});
  }

  Task<> claim_inode(Process& process, NodeId node_id) {
    return run_transaction(process->get_volume(), [node_id](Transaction& transaction) {
      return commit_claim(transaction, node_id);
    });
  }

  // Returns the minitransactions per claim, including those in the background.
  double count_requests(Process& process, NodeId node_id, size_t claim_count, size_t depth) {
    double request_count = 0;
    process.client.on_execute = [&](const auto&, const auto&) { ++request_count; };
    const std::function<Task<>(size_t)> make_task = [&](size_t) {
      return claim_inode(process, node_id);
    };
    run_task(run_in_parallel(claim_count, depth, make_task));
    cluster_.run_until_idle();
    process.client.on_execute = nullptr;
    return request_count / static_cast<double>(claim_count);
  }

  const TableLayout layout_ = Geometry()[Table::kInodes];
  int file_count_ = 0;

 private:
  static Task<> commit_claim(Transaction& transaction, NodeId node_id) {
    co_await transaction.claim(Table::kInodes, node_id);
    co_await transaction.commit();
    co_return kDone;
  }
};

class LargeNodeTest : public FreeSpaceFixture {
 protected:
  LargeNodeTest() : FreeSpaceFixture(2, 10240 * kMebibyte) {}
};

TEST_F(LargeNodeTest, AClaimTakesAboutOneRequestWhereverTheLastPercentIs) {
  // Single inodes, whole words, and the last groups, which is how 0.4.0 filled a node.
  const std::vector<std::function<uint64_t(uint64_t)>> distributions = {
      [](uint64_t index) { return index % 3 == 0 ? 0 : uint64_t{1} << index % 64; },
      [](uint64_t index) { return index % 101 == 0 ? UINT64_MAX : 0; },
      [](uint64_t index) { return index / 64 >= 2534 ? UINT64_MAX : 0; }};
  for (const auto& distribution : distributions) {
    for (const size_t depth : {1, 256}) {
      fill_node(1, distribution);
      EXPECT_LT(count_requests(start_process(), 1, 4000, depth), 1.15) << "depth=" << depth;
    }
  }
}

TEST_F(LargeNodeTest, ANewClientReadsBeforeItGuessesOnADenseNode) {
  fill_node(1, [](uint64_t index) { return index % 10 == 0 ? UINT64_MAX : 0; });
  count_requests(start_process(), 1, 2000, 1);
  uint32_t exchange_count = 0;
  for (int index = 0; index < 20; ++index)
    exchange_count += count_exchanges(claim_inode(start_process(), 1));
  EXPECT_EQ(exchange_count, 2 * 20);
}

TEST_F(LargeNodeTest, TheLastInodeIsFoundAlthoughTheHintsAndSamplesMissIt) {
  fill_node(0);
  fill_node(1);
  cluster_.resize_node(2, kMebibyte);  // It has no group.
  Process& process = start_process();
  EXPECT_EQ(get_errno(create_on_node(process, 0)), ENOSPC);
  for (const uint64_t free_index : {0, 70'000, 2559 * 64 - 1}) {
    fill_node(1, [&](uint64_t index) { return index == free_index ? 1 : 0; });
    EXPECT_EQ(get_errno(create_on_node(free_index == 0 ? start_process() : process, 0)), 0);
    EXPECT_EQ(get_errno(create_on_node(process, 0)), ENOSPC);
  }
}

TEST_F(LargeNodeTest, ConcurrentClaimsShareTheSearchThatEndsWithEnospc) {
  fill_node(0);
  fill_node(1);
  Process& process = start_process();
  uint64_t bitmap_count = 0;
  process.client.on_execute = [&](const Minitransaction& items, const auto&) {
    for (const auto& item : items.get_items())
      bitmap_count += item.length == layout_.unit_count / 8;
  };
  std::vector<int> errors;
  for (int index = 0; index < 100; ++index) {
    start_task(claim_inode(process, 1),
               [&](const Result<>& result) { errors.push_back(result.error().number); });
  }
  while (errors.size() < 100) cluster_.poll({});
  process.client.on_execute = nullptr;
  EXPECT_THAT(errors, testing::Each(ENOSPC));
  EXPECT_LT(bitmap_count, 50 * 2 * 2559);
}

TEST_F(LargeNodeTest, AFailedSearchDoesNotBlockTheNextOne) {
  fill_node(1, [](uint64_t index) { return index % 10 == 0 ? UINT64_MAX : 0; });
  count_requests(start_process(), 1, 2000, 1);
  Process& process = start_process();
  Volume& volume = process->get_volume();
  volume.channel.start_background_task(
      UINT64_MAX, discard_result(volume.free_space.take(Table::kInodes, 1, 1, Deadline())));
  cluster_.run_until_idle();
  std::optional<int> error;
  start_task(claim_inode(process, 1),
             [&](const Result<>& result) { error = result.error().number; });
  cluster_.run_until_idle();
  EXPECT_EQ(error, 0);
}

class FullClusterTest : public FreeSpaceFixture {
 protected:
  static constexpr NodeId kFullCount = 200;

  FullClusterTest() : FreeSpaceFixture(kFullCount, 16 * kMebibyte) {
    for (NodeId node_id = 0; node_id < kFullCount; ++node_id) fill_node(node_id);
    EXPECT_EQ(get_errno(fs_->create(root_, "file")), ENOSPC);
    for (NodeId index = 0; index < 3; ++index)
      cluster_.resize_node(kFullCount + index, 1024 * kMebibyte);
    run_task(fs_->get_usage());
  }
};

TEST_F(FullClusterTest, NewClientsGoStraightToTheAddedNodes) {
  uint32_t exchange_count = 0;
  std::set<NodeId> node_ids;
  for (int index = 0; index < 60; ++index) {
    Process& process = start_process();
    exchange_count += count_exchanges(claim_inode(process, 5));
    node_ids.insert(run_task(create_on_node(process, 5)).inode.get_node_id());
  }
  EXPECT_LE(exchange_count, 70);
  EXPECT_THAT(node_ids, testing::ElementsAre(200, 201, 202));
}

TEST_F(FullClusterTest, NewDirectoriesAreSpreadOverTheAddedNodes) {
  Process& process = start_process();
  std::map<NodeId, int> counts;
  for (int index = 0; index < 600; ++index) {
    const Deadline deadline = process->get_volume().channel.make_deadline();
    ++counts[run_task(choose_node(process->get_volume(), root_, S_IFDIR, std::nullopt, deadline))];
  }
  EXPECT_THAT(counts, testing::SizeIs(3));
  EXPECT_THAT(counts, testing::Each(testing::Pair(testing::Ge(kFullCount), testing::Gt(120))));
}

TEST_F(FullClusterTest, ANodeIsUsedAgainAfterItsFilesAreRemoved) {
  fill_node(5, [](uint64_t) { return UINT64_MAX; });
  run_task(create_on_node(start_process(), 5));
  cluster_.run_until_idle();
  EXPECT_EQ(run_task(create_on_node(start_process(), 5)).inode.get_node_id(), 5);
}

TEST_F(FullClusterTest, AFullNodeIsLeftWhileTheNodeOfTheHintsIsStopped) {
  Process& process = start_process();
  fill_node(200);
  cluster_.stopped_node_ids = {0};
  EXPECT_EQ(get_errno(claim_inode(process, 200)), 0);
  cluster_.stopped_node_ids.clear();
}

TEST_F(FullClusterTest, AFullNodeIsLeftWhileItsSubstituteIsStopped) {
  Process& process = start_process();
  const NodeId substitute_id = run_task(create_on_node(process, 5)).inode.get_node_id();
  cluster_.stopped_node_ids = {substitute_id};
  const Result<Attributes> created = fs_->wait(create_on_node(process, 5));
  cluster_.stopped_node_ids.clear();
  ASSERT_TRUE(created.ok()) << created.error().message;
  EXPECT_NE(created->inode.get_node_id(), substitute_id);
}

TEST_F(FullClusterTest, NewClientsFindTheOnlyServingNodeWithSpace) {
  cluster_.stopped_node_ids = {200, 202};
  for (int index = 0; index < 4; ++index) {
    const Result<Attributes> created = fs_->wait(create_on_node(start_process(), 5));
    EXPECT_EQ(created.ok() ? created->inode.get_node_id() : 0, 201) << created.error().message;
  }
  cluster_.stopped_node_ids.clear();
}

TEST_F(ProcessFixture, WrongHintsCauseNoError) {
  cluster_.execute_now(
      Minitransaction().write(0, kSpaceSummaryAddress, Bytes(kSpaceSummaryBytes, '\xff')));
  Process& process = start_process();
  const InodeId directory = run_task(process->make_directory(root_, "directory")).inode;
  const InodeId file = run_task(process->create(directory, "file", {.opens_inode = true})).inode;
  run_task(process->write(file, 0, Bytes(kMebibyte, 'x')));
  EXPECT_EQ(expect_consistent().inode_count, 3);
}

}  // namespace
}  // namespace minitx::fs
