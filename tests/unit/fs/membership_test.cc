// A client that does not know all nodes yet.
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class MembershipTest : public ProcessFixture {};

TEST_F(MembershipTest, AFileOnAnAddedNodeIsNotStale) {
  Process& process = start_process();
  const NodeId node_id = cluster_.get_node_count();
  cluster_.resize_node(node_id, 64 * kMebibyte);
  process.client.unknown_node_count = 1;
  process.client.on_execute = [&process, node_id](const Minitransaction& items,
                                                  const ExecuteOptions&) {
    if (items.get_items()[0].node_id == node_id) process.client.unknown_node_count = 0;
  };
  const InodeId file = run_task(start_process()->create(root_, "file", {.node_id = node_id})).inode;
  ASSERT_EQ(file.get_node_id(), node_id);
  EXPECT_EQ(get_errno(process->get_attributes(file)), 0);
}

TEST_F(MembershipTest, AFileOnAnUnknownNodeIsNotStaleWithoutAManager) {
  Process& process = start_process({.timeout = std::chrono::seconds(2)});
  const NodeId node_id = cluster_.get_node_count();
  cluster_.resize_node(node_id, 64 * kMebibyte);
  process.client.unknown_node_count = 1;
  const InodeId file = run_task(start_process()->create(root_, "file", {.node_id = node_id})).inode;
  EXPECT_EQ(get_errno(process->get_attributes(file)), ETIMEDOUT);
  const InodeId absent_file = {file.number + (uint64_t{1} << 32), file.generation};
  EXPECT_EQ(get_errno(process->get_attributes(absent_file)), ESTALE);
}

}  // namespace
}  // namespace minitx::fs
