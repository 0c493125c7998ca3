#include <map>

#include "fixture.h"

namespace minitx::fs {
namespace {

class PlacementTest : public FileSystemFixture {
 protected:
  PlacementTest() : FileSystemFixture(4) {}

  // Returns the number of new directories by node id.
  std::map<NodeId, int> create_directories(int count) {
    std::map<NodeId, int> counts;
    for (int index = 0; index < count; ++index) {
      ++counts[create_directory(root_, std::to_string(index)).get_node_id()];
    }
    return counts;
  }
};

TEST_F(PlacementTest, DirectoriesGoToEveryNodeThatServesAndToNoOther) {
  fs_ = open_file_system({.timeout = std::chrono::seconds(2)});
  cluster_.stopped_node_ids = {2};
  EXPECT_THAT(create_directories(200),
              testing::ElementsAre(testing::Key(0), testing::Key(1), testing::Key(3)));
  cluster_.stopped_node_ids.clear();
  expect_consistent();
}

TEST_F(PlacementTest, DirectoriesStayOnTheParentNodeIfNoOtherServes) {
  fs_ = open_file_system({.timeout = std::chrono::seconds(2)});
  cluster_.stopped_node_ids = {1, 2, 3};
  EXPECT_THAT(create_directories(20), testing::ElementsAre(testing::Pair(0, 20)));
  cluster_.stopped_node_ids.clear();
}

TEST_F(PlacementTest, UsageIsExtrapolatedFromTheNodesThatServe) {
  fs_ = open_file_system({.timeout = std::chrono::seconds(2)});
  run_task(fs_->create(root_, "file", {.node_id = 1}));
  run_task(fs_->create(root_, "other", {.node_id = 1}));
  cluster_.stopped_node_ids = {2};
  const Usage usage = run_task(fs_->get_usage());
  // Three of four nodes have the root and the two files.
  EXPECT_EQ(usage.inode_count - usage.free_inode_count, 4);
  cluster_.stopped_node_ids.clear();
}

}  // namespace
}  // namespace minitx::fs
