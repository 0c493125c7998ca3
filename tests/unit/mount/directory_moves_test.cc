#include "mount_fixture.h"

namespace minitx::mount {
namespace {

// Another mount has moved "directory" to "outer/parent/moved".
class DirectoryMovesTest : public MountFixture {
 protected:
  DirectoryMovesTest() {
    caller_.thread_id = 1;
    run_task(fs_->rename(root_, "directory", parent_, "moved"));
  }

  fs::InodeId directory_ = create_directory(root_, "directory");
  fs::InodeId parent_ = create_directory(create_directory(root_, "outer"), "parent");
  FuseNodeId node_id_ = get_node_id("directory");
};

TEST_F(DirectoryMovesTest, OnlyTheFirstRequestForAttributesLooksUpTheNewPath) {
  EXPECT_EQ(get_error_number(get_attributes(node_id_)), 0);
  EXPECT_EQ(get_error_number(get_attributes(node_id_)), 0);
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("look_up ./outer/parent/moved"));
  forget_node(node_id_);
  EXPECT_EQ(server_.context.nodes.get_nodes().size(), 1);
}

TEST_F(DirectoryMovesTest, AMountThatCannotDropNamesProbesTheNewParentOnce) {
  const FuseNodeId outer_id = get_node_id("outer");
  const Name parent_name = {outer_id, "parent"};
  const Reply parent = run_call(server_.lookups, &LookupService::look_up, parent_name);
  const Name name = {std::get<EntryReply>(parent).node_id, "moved"};
  kernel_.has_inode_lock = true;
  kernel_.is_privileged = false;
  for (int count = 0; count < 3; ++count) run_call(server_.lookups, &LookupService::look_up, name);
  EXPECT_EQ(kernel_.probe_count, 1);
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("drop_unused", "drop_unused", "drop_unused"));
}

TEST_F(DirectoryMovesTest, ANewParentWithTheOldParentsNumberIsFoundAtTheRepetition) {
  ASSERT_EQ(get_error_number(get_attributes(node_id_)), 0);
  const FuseNodeId parent_id = server_.context.nodes.get_node(node_id_)->name.parent_id;
  const fs::InodeId outer = run_task(fs_->lookup(root_, "outer")).inode;
  run_task(fs_->rename(parent_, "moved", root_, "moved"));
  run_task(fs_->remove_directory(outer, "parent"));
  cluster_.run_until_idle();
  // The node of a new directory is random.
  fs::InodeId new_parent = create_directory(outer, "new");
  for (int count = 0; new_parent.number != parent_.number; ++count) {
    ASSERT_LT(count, 1000);
    run_task(fs_->rename(outer, "new", outer, std::to_string(count)));
    new_parent = create_directory(outer, "new");
  }
  run_task(fs_->rename(root_, "moved", new_parent, "moved"));
  kernel_.take_event_names();
  ASSERT_EQ(get_error_number(get_attributes(parent_id)), ESTALE);
  EXPECT_EQ(get_error_number(get_attributes(node_id_)), 0);
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("look_up ./outer/new/moved"));
}

TEST_F(DirectoryMovesTest, ARenameOfTheDentryAvoidsTheNameOfAnotherNode) {
  create_directory(root_, "directory");
  look_up("directory");
  kernel_.path_state = PathState::kBusy;
  EXPECT_EQ(get_error_number(get_attributes(node_id_)), 0);
  EXPECT_THAT(kernel_.take_event_names(), testing::Contains("rename ./directory~"));
}

TEST_F(DirectoryMovesTest, APossibleLockHolderGetsEstaleAndOnlyItsRetryWaits) {
  kernel_.path_state = PathState::kBusy;
  kernel_.has_inode_lock = true;
  EXPECT_EQ(get_error_number(get_attributes(node_id_)), ESTALE);
  const Call& retry = start_call(server_.lookups, &LookupService::look_up, make_name("outer"));
  caller_.thread_id = 2;
  const Call& other = start_call(server_.lookups, &LookupService::look_up, make_name("outer"));
  run_for(1s);
  EXPECT_FALSE(retry.reply);
  EXPECT_TRUE(other.reply);
  kernel_.has_inode_lock = false;
  run_for(100ms);
  EXPECT_TRUE(retry.reply);
}

TEST_F(DirectoryMovesTest, WithoutHelpersTheDirectoryIsStaleUntilItsLookup) {
  kernel_.path_state = PathState::kUnreachable;
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(get_error_number(get_attributes(node_id_)), ESTALE);
  }
  FuseNodeId id = kRootNodeId;
  for (const char* name : {"outer", "parent", "moved"}) {
    const Reply reply = run_call(server_.lookups, &LookupService::look_up, Name{id, name});
    id = std::get<EntryReply>(reply).node_id;
  }
  EXPECT_EQ(id, node_id_);
  EXPECT_EQ(get_error_number(get_attributes(node_id_)), 0);
}

}  // namespace
}  // namespace minitx::mount
