#include "config/paths.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/file_descriptor.h"

namespace minitx {
namespace {

TEST(PathsTest, RootOpensNothingInADirectoryThatHasLostItsRequiredOwner) {
  if (geteuid() != 0) GTEST_SKIP() << "changing an owner requires root";
  constexpr uid_t kUserId = 65531;
  std::string directory = testing::TempDir() + "paths-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  require_directory_owner(directory, kUserId);
  for (const uid_t owner_id : {uid_t{0}, kUserId}) {
    ASSERT_EQ(chown(directory.c_str(), owner_id, -1), 0);
    const bool is_allowed = owner_id == kUserId;
    EXPECT_EQ(FileDescriptor(open_path(directory + "/", O_PATH)).is_open(), is_allowed);
    EXPECT_EQ(FileDescriptor(open_path(directory + "/file", O_WRONLY | O_CREAT, 0600)).is_open(),
              is_allowed);
    EXPECT_EQ(create_path(directory + "/outer/inner", DirectoryOwner::kParent, 0700) == 0,
              is_allowed);
    EXPECT_EQ(std::filesystem::is_empty(directory), !is_allowed);
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace minitx
