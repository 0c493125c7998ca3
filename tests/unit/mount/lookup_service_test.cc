#include "mount_fixture.h"
#include "unit/known_bugs.h"

namespace minitx::mount {
namespace {

using LookupServiceTest = MountFixture;

TEST_F(LookupServiceTest, EachNameOfAFileHasItsOwnNode) {
  run_task(fs_->link(file_, root_, "link"));
  EXPECT_NE(get_node_id("file"), get_node_id("link"));
}

TEST_F(LookupServiceTest, TheNamesOfASocketShareANode) {
  const fs::InodeId socket = run_task(fs_->create(root_, "socket", {.type = S_IFSOCK})).inode;
  run_task(fs_->link(socket, root_, "link"));
  EXPECT_EQ(get_node_id("socket"), get_node_id("link"));
}

TEST_F(LookupServiceTest, ANodeFollowsTheMountsOwnRename) {
  const FuseNodeId node_id = get_node_id();
  run_call(server_.names, &NameService::move_name, make_name("file"), make_name("new"), 0);
  EXPECT_EQ(get_node_id("new"), node_id);
  const NodeTable& nodes = server_.context.nodes;
  EXPECT_EQ(nodes.get_location(*nodes.get_node(node_id)).path, "./new");
}

TEST_F(LookupServiceTest, ADirectoryKeepsItsNodeButARacingRenameIsRepeated) {
  create_directory(root_, "first");
  const FuseNodeId node_id = get_node_id("first");
  run_task(fs_->rename(root_, "first", root_, "second"));
  EXPECT_EQ(get_node_id("second"), node_id);

  kernel_.has_inode_lock = true;
  run_task(fs_->rename(root_, "second", root_, "third"));
  EXPECT_EQ(get_error_number(look_up("third")), ESTALE);
  EXPECT_EQ(get_node_id("third"), node_id);
}

// Another process revalidates a name between the requests of a caller that holds the directory's
// lock. The parameter is the thread id of that caller.
class RevalidationTest : public MountFixture, public testing::WithParamInterface<ThreadId> {
 protected:
  RevalidationTest() {
    caller_.thread_id = GetParam();
    kernel_.has_inode_lock = true;
  }

  void revalidate_name(const std::string& name) {
    if (GetParam() != kUnknownThreadId) caller_.thread_id = GetParam() + 1;
    look_up(name);
    caller_.thread_id = GetParam();
  }
  // Returns the node that the caller has found under "first", which another directory then has.
  FuseNodeId rotate_directory() {
    create_directory(root_, "first");
    const FuseNodeId node_id = get_node_id("first");
    run_task(fs_->rename(root_, "first", root_, "second"));
    create_directory(root_, "first");
    revalidate_name("first");
    return node_id;
  }
};

INSTANTIATE_TEST_SUITE_P(, RevalidationTest, testing::Values(kUnknownThreadId, 7));

TEST_P(RevalidationTest, TheSecondOfTwoEqualRenamesDoesNotFindOneNodeTwice) {
  create_directory(root_, "first");
  look_up("first");
  run_task(fs_->rename(root_, "first", root_, "second"));
  revalidate_name("first");
  EXPECT_EQ(get_error_number(look_up("second")), ESTALE);
}

TEST_P(RevalidationTest, RemovalSucceedsOnlyForTheDirectoryThatTheKernelMarks) {
  rotate_directory();
  const auto remove_directory = [&] {
    return get_error_number(
        run_call(server_.names, &NameService::remove_name, make_name("first"), true));
  };
  ASSERT_EQ(remove_directory(), ESTALE);
  look_up("first");
  EXPECT_EQ(remove_directory(), 0);
  EXPECT_THAT(list_names(root_), testing::UnorderedElementsAre("file", "second"));
}

TEST_P(RevalidationTest, TheTableFollowsTheDentryThatTheKernelMoves) {
  const FuseNodeId node_id = rotate_directory();
  look_up("third");
  const int error_number = get_error_number(
      run_call(server_.names, &NameService::move_name, make_name("first"), make_name("third"), 0));
  ASSERT_EQ(error_number, GetParam() == kUnknownThreadId ? ESTALE : 0);
  EXPECT_EQ(server_.context.nodes.get_node(node_id)->name.name,
            error_number == 0 ? "third" : "first");
}

TEST_P(RevalidationTest, TheOwnerRemovesAReplacedFileFromAStickyDirectory) {
  caller_ = {1000, 1000, GetParam()};
  run_task(fs_->set_attributes(root_, {.permissions = 01777}));
  get_attributes(kRootNodeId);
  look_up("file");
  run_task(fs_->unlink(root_, "file"));
  run_task(fs_->create(root_, "file", {.user_id = 1000}));
  look_up("file");
  const Reply reply = run_call(server_.names, &NameService::remove_name, make_name("file"), false);
  EXPECT_EQ(get_error_number(reply), 0);
}

TEST_P(RevalidationTest, AForgottenDirectoryCausesNoRepetition) {
  forget_node(rotate_directory());
  look_up("first");
  const Reply reply = run_call(server_.names, &NameService::remove_name, make_name("first"), true);
  EXPECT_EQ(get_error_number(reply), 0);
}

TEST_P(RevalidationTest, TheStickyBitProtectsAFileThatOnlyAnotherProcessHasFound) {
  caller_ = {1000, 1000, GetParam()};
  run_task(fs_->set_attributes(root_, {.permissions = 01777}));
  run_task(fs_->set_attributes(file_, {.user_id = 1000}));
  get_attributes(kRootNodeId);
  look_up("file");
  run_task(fs_->unlink(root_, "file"));
  create_file(root_, "file");
  revalidate_name("file");
  const Reply reply = run_call(server_.names, &NameService::remove_name, make_name("file"), false);
  EXPECT_EQ(get_error_number(reply), ESTALE);
  EXPECT_THAT(list_names(root_), ElementsAre("file"));
}

TEST_F(LookupServiceTest, ACreateThatLosesTwoRacesAgainstSymbolicLinksOpensAFile) {
  const auto lose_race = [&]() -> const Call& {
    EXPECT_EQ(get_error_number(look_up("link")), ENOENT);
    run_task(fs_->make_symlink(root_, "link", "file"));
    return start_call(server_.names, &NameService::create_file, make_name("link"), S_IFREG | 0644,
                      O_WRONLY);
  };
  ASSERT_EQ(get_error_number(wait_for_reply(lose_race())), ESTALE);
  run_task(fs_->unlink(root_, "link"));
  const Call& repetition = lose_race();
  cluster_.run_for(100ms);
  run_task(fs_->unlink(root_, "link"));
  EXPECT_EQ(get_error_number(wait_for_reply(repetition)), 0);

  run_task(fs_->unlink(root_, "link"));
  const int error_number = get_error_number(wait_for_reply(lose_race()));
  EXPECT_KNOWN_BUG("CALL4", EXPECT_EQ(error_number, 0));
}

TEST_F(LookupServiceTest, AnUnlinkedFileIsFreedWhenTheKernelForgetsIt) {
  const FuseNodeId node_id = get_node_id();
  run_call(server_.names, &NameService::remove_name, make_name("file"), false);
  EXPECT_EQ(read_stored_bytes(), "old");
  forget_node(node_id);
  cluster_.run_until_idle();
  EXPECT_EQ(get_errno(fs_->get_attributes(file_)), ESTALE);
}

TEST_F(LookupServiceTest, AForgottenDirectoryKeepsItsIdUntilItsLastChildIsGone) {
  const fs::InodeId directory = create_directory(root_, "directory");
  const FuseNodeId directory_id = get_node_id("directory");
  const auto get_child_id = [&](const std::string& name) {
    const Reply reply =
        run_call(server_.lookups, &LookupService::look_up, Name{directory_id, name});
    return std::get<EntryReply>(reply).node_id;
  };
  create_file(directory, "watched");
  create_file(directory, "moved");
  const FuseNodeId watched_id = get_child_id("watched");
  forget_node(directory_id);
  ASSERT_EQ(get_node_id("directory"), directory_id);
  EXPECT_EQ(get_child_id("watched"), watched_id);

  get_child_id("moved");
  run_call(server_.names, &NameService::move_name, Name{directory_id, "moved"}, make_name("moved"),
           0);
  forget_node(directory_id);
  forget_node(watched_id);
  EXPECT_EQ(server_.context.nodes.get_nodes().size(), 2);
}

TEST_F(LookupServiceTest, AnUndeliveredCreateLeavesNoNodeAndNoOpenFile) {
  kernel_.accepts_replies = false;
  run_call(server_.names, &NameService::create_file, make_name("new"), S_IFREG | 0644, O_WRONLY);
  cluster_.run_until_idle();
  EXPECT_EQ(server_.context.nodes.get_nodes().size(), 1);
  const fs::InodeId inode = run_task(fs_->lookup(root_, "new")).inode;
  run_task(fs_->unlink(root_, "new"));
  EXPECT_EQ(get_errno(fs_->get_attributes(inode)), ESTALE);
}

TEST_F(LookupServiceTest, AnUnprivilegedEvictionKeepsOpenFilesAndDirectories) {
  options_.max_node_count = 3;
  kernel_.is_privileged = false;
  create_directory(root_, "directory");
  create_file(root_, "unused");
  open_file(get_node_id(), O_RDONLY);
  look_up("directory");
  look_up("unused");
  EXPECT_THAT(kernel_.take_event_names(), IsEmpty());
  look_up("file");
  look_up("file");
  EXPECT_THAT(kernel_.take_event_names(), ElementsAre("drop_unused"));
  EXPECT_THAT(kernel_.dropped_names, ElementsAre("unused"));
}

TEST_F(LookupServiceTest, TheStickyBitProtectsAFileThatTheKernelHasNotChecked) {
  caller_ = {1000, 1000};
  run_task(fs_->set_attributes(root_, {.permissions = 01777}));
  run_task(fs_->set_attributes(file_, {.user_id = 1000}));
  get_attributes(kRootNodeId);
  look_up("file");
  run_task(fs_->unlink(root_, "file"));
  create_file(root_, "file");
  const Reply reply = run_call(server_.names, &NameService::remove_name, make_name("file"), false);
  EXPECT_EQ(get_error_number(reply), ESTALE);
  EXPECT_THAT(list_names(root_), ElementsAre("file"));
}

}  // namespace
}  // namespace minitx::mount
