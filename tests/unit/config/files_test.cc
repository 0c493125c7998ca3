#include "config/files.h"

#include <absl/cleanup/cleanup.h>
#include <grp.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "config/edit_lock.h"

namespace minitx {
namespace {

constexpr uid_t kEditorId = 61001;
constexpr gid_t kSharedGroupId = 61002;

bool become_group_member() {
  return setgroups(1, &kSharedGroupId) == 0 && setgid(kEditorId) == 0 && setuid(kEditorId) == 0;
}

bool replace_file_as_group_member(const std::string& path) {
  return become_group_member() && replace_file(path, "new").ok();
}

TEST(EditLockDeathTest, FileOfAKilledEditorExcludesNoGroupMember) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the user requires root";
  std::string directory = testing::TempDir() + "edit_lock_XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  ASSERT_EQ(chown(directory.c_str(), 0, kSharedGroupId), 0);
  ASSERT_EQ(chmod(directory.c_str(), 0770), 0);
  const std::string path = directory + "/cluster.toml";
  // std::_Exit runs no destructor.
  EXPECT_EXIT(std::_Exit(EditLock::acquire(path).ok() ? 0 : 1), testing::ExitedWithCode(0), "");
  ASSERT_TRUE(std::filesystem::exists(path + ".lock"));

  EXPECT_EXIT(std::_Exit(become_group_member() && EditLock::acquire(path).ok() ? 0 : 1),
              testing::ExitedWithCode(0), "");
}

TEST(ReplaceFileDeathTest, KeepsTheGroupIfTheCallerCannotKeepTheOwner) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the user requires root";
  std::string directory = testing::TempDir() + "replace_file_XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  const std::string path = directory + "/cluster.toml";
  ASSERT_TRUE(replace_file(path, "old").ok());
  for (const std::string& shared_path : {directory, path}) {
    ASSERT_EQ(chown(shared_path.c_str(), 0, kSharedGroupId), 0);
    ASSERT_EQ(chmod(shared_path.c_str(), 0770), 0);
  }

  EXPECT_EXIT(std::_Exit(replace_file_as_group_member(path) ? 0 : 1), testing::ExitedWithCode(0),
              "");

  struct stat attributes {};
  ASSERT_EQ(stat(path.c_str(), &attributes), 0);
  EXPECT_EQ(attributes.st_gid, kSharedGroupId);
  EXPECT_EQ(attributes.st_mode & ACCESSPERMS, 0770);
}

}  // namespace
}  // namespace minitx
