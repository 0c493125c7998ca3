#include "mount_fixture.h"

namespace minitx::mount {
namespace {

using DirectoryServiceTest = MountFixture;

TEST_F(DirectoryServiceTest, AnOffsetFromBeforeARemovalRepeatsNoEntry) {
  for (const char* name : {"a", "b", "c"}) create_file(root_, name);
  const HandleId handle_id =
      std::get<OpenReply>(
          run_call(server_.directories, &DirectoryService::open_directory, kRootNodeId))
          .handle_id;
  const auto list_entries = [&](uint64_t offset) {
    return std::get<DirectoryReply>(run_call(server_.directories, &DirectoryService::read_directory,
                                             handle_id, offset, 4096))
        .entries;
  };
  const auto entries = list_entries(0);
  ASSERT_EQ(entries.size(), 6);
  run_task(fs_->unlink(root_, entries[5].name));
  ASSERT_EQ(list_entries(entries[2].next_cursor).size(), 2);
  EXPECT_THAT(list_entries(entries[4].next_cursor), IsEmpty());
}

}  // namespace
}  // namespace minitx::mount
