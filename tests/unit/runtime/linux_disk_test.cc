#include "runtime/linux_disk.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

#include "config/files.h"
#include "runtime/write_ring.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

struct alignas(kDiskBlockBytes) Block : std::array<char, kDiskBlockBytes> {
  explicit Block(char value) : array() { fill(value); }
  ByteView get_view() const { return {data(), size()}; }
};

// Makes io_uring_setup fail on the calling thread, as Docker's default seccomp profile does.
void prohibit_io_uring() {
  std::array<sock_filter, 4> instructions = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

class LinuxDiskTest : public RuntimeTest {
 protected:
  Status run_operation(absl::FunctionRef<void(DiskCallback)> start_operation) {
    std::optional<Status> result;
    start_operation([&](Status status) { result = std::move(status); });
    EXPECT_FALSE(result.has_value());
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }));
    return result.value();
  }

  Status write_block(uint64_t offset, char value) {
    const Block block(value);
    return run_operation([&](DiskCallback callback) {
      file_->write_and_sync(offset, block.get_view(), std::move(callback));
    });
  }

  std::string data_directory_ = directory_ + "/parent/data/";
  std::unique_ptr<Disk> disk_ =
      unwrap(open_disk(*loop_, data_directory_, OpenMode::kCreateIfMissing));
  std::unique_ptr<File> file_ = unwrap(disk_->open_file("log", OpenMode::kCreateIfMissing));
};

TEST_F(LinuxDiskTest, SubmitsMoreUnalignedWritesThanTheKernelQueueHolds) {
  file_ = unwrap(disk_->open_file("log", OpenMode::kExistingBuffered));
  Bytes expected;
  for (int index = 0; index < 100; ++index) {
    const Bytes data(3, static_cast<char>(index));
    const Status status = run_operation([&](DiskCallback callback) {
      file_->write_and_submit_sync(expected.size(), data, std::move(callback));
    });
    ASSERT_TRUE(status.ok()) << status.message();
    expected += data;
  }
  Block block('x');
  ASSERT_TRUE(unwrap(disk_->open_file("log", OpenMode::kExisting))->read_blocking(0, block).ok());
  EXPECT_EQ(block.get_view().substr(0, expected.size()), expected);
}

TEST_F(LinuxDiskTest, LinksOnlyAFileOfItsUserInADirectoryOfItsUser) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the owner requires root";
  const std::string parent = directory_ + "/parent";
  const std::string path = parent + "/shared";
  ASSERT_TRUE(replace_file(path, "").ok());
  const auto link_file = [&] {
    return run_operation(
        [&](DiskCallback callback) { disk_->link_file(path, "link", std::move(callback)); });
  };
  for (const std::string& foreign_path : {path, parent}) {
    ASSERT_EQ(chown(foreign_path.c_str(), 65532, 0), 0);
    EXPECT_EQ(link_file().code(), StatusCode::kPermissionDenied) << foreign_path;
    EXPECT_FALSE(disk_->has_file("link"));
    ASSERT_EQ(chown(foreign_path.c_str(), 0, 0), 0);
  }
  EXPECT_EQ(link_file().message(), "");
  EXPECT_TRUE(disk_->has_file("link"));
}

TEST_F(LinuxDiskTest, ReadsWrittenBytesAndZerosElsewhere) {
  ASSERT_TRUE(write_block(kDiskBlockBytes, 'a').ok());
  EXPECT_EQ(file_->get_size(), 2 * kDiskBlockBytes);
  EXPECT_TRUE(run_operation([&](auto callback) { file_->sync(std::move(callback)); }).ok());

  file_ = unwrap(disk_->open_file("log", OpenMode::kExisting));
  EXPECT_EQ(file_->get_size(), 2 * kDiskBlockBytes);
  std::array<Block, 3> blocks = {Block('x'), Block('x'), Block('x')};
  const std::span buffer(reinterpret_cast<char*>(blocks.data()), sizeof(blocks));
  ASSERT_TRUE(
      run_operation([&](auto callback) { file_->read(0, buffer, std::move(callback)); }).ok());
  EXPECT_THAT(blocks[0], Each('\0'));
  EXPECT_THAT(blocks[1], Each('a'));
  EXPECT_THAT(blocks[2], Each('\0'));
}

TEST_F(LinuxDiskTest, RenamesListsAndRemovesFiles) {
  EXPECT_EQ(disk_->open_file("image", OpenMode::kExisting).status().code(), StatusCode::kNotFound);
  ASSERT_TRUE(disk_->open_file("image", OpenMode::kCreateIfMissing).ok());
  ASSERT_TRUE(disk_->rename_file("log", "archive").ok());
  EXPECT_TRUE(write_block(0, 'a').ok());
  EXPECT_THAT(unwrap(disk_->list_files()), ElementsAre("archive", "image"));
  ASSERT_TRUE(disk_->remove_file("image").ok());
  EXPECT_TRUE(
      run_operation([&](auto callback) { disk_->sync_directory(std::move(callback)); }).ok());
  EXPECT_THAT(unwrap(disk_->list_files()), ElementsAre("archive"));
}

TEST_F(LinuxDiskTest, ReportsEveryRemovalByAnotherProcess) {
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(disk_->open_file("image", OpenMode::kCreateIfMissing).ok());
    // Otherwise the removal has the same timestamp as the creation.
    while (disk_->poll_directory_change() && round % 2 == 0) {
    }
    ASSERT_TRUE(disk_->has_file("image"));
    ASSERT_EQ(unlink((data_directory_ + "/image").c_str()), 0);
    EXPECT_TRUE(disk_->poll_directory_change());
    EXPECT_FALSE(disk_->has_file("image"));
  }
}

TEST_F(LinuxDiskTest, LocksTheDirectoryUntilDestruction) {
  EXPECT_EQ(open_disk(*loop_, data_directory_, OpenMode::kExisting).status().code(),
            StatusCode::kFailedPrecondition);
  file_.reset();
  disk_.reset();
  EXPECT_TRUE(open_disk(*loop_, data_directory_, OpenMode::kExisting).ok());
  EXPECT_EQ(open_disk(*loop_, directory_ + "/missing", OpenMode::kExisting).status().code(),
            StatusCode::kNotFound);
}

TEST_F(LinuxDiskTest, DestructionInACallbackFinishesOtherWritesWithoutTheirCallbacks) {
  constexpr size_t kBlockCount = 100;
  const Block block('b');
  int callback_count = 0;
  for (size_t index = 0; index < kBlockCount; ++index) {
    file_->write(index * kDiskBlockBytes, block.get_view(), [&](const Status&) {
      ++callback_count;
      file_.reset();
    });
  }
  ASSERT_TRUE(wait_until([&] { return file_ == nullptr; }));
  EXPECT_EQ(std::filesystem::file_size(data_directory_ + "log"), kBlockCount * kDiskBlockBytes);
  run_for(5ms);
  EXPECT_EQ(callback_count, 1);
}

TEST_F(LinuxDiskTest, DestroyingOneFileKeepsTheSyncedOverwritesOfAnother) {
  constexpr size_t kBlockCount = 50;
  ASSERT_TRUE(write_block(kBlockCount * kDiskBlockBytes, 'a').ok());
  auto destroyed_file = unwrap(disk_->open_file("log", OpenMode::kExisting));
  const Block block('b');
  size_t success_count = 0;
  for (size_t index = 0; index < kBlockCount; ++index) {
    destroyed_file->write_and_sync(0, block.get_view(), [](const Status&) { ADD_FAILURE(); });
    file_->write_and_sync(index * kDiskBlockBytes, block.get_view(),
                          [&](const Status& status) { success_count += status.ok() ? 1 : 0; });
  }
  destroyed_file.reset();
  ASSERT_TRUE(wait_until([&] { return success_count == kBlockCount; }));
  for (size_t index = 0; index < kBlockCount; ++index) {
    Block read_block('x');
    ASSERT_TRUE(file_->read_blocking(index * kDiskBlockBytes, read_block).ok());
    EXPECT_EQ(read_block.get_view(), block.get_view());
  }
}

TEST_F(LinuxDiskTest, SyncsOverwritesWhereIoUringIsProhibited) {
  file_.reset();
  disk_.reset();
  std::thread([this] {
    ASSERT_NO_FATAL_FAILURE(prohibit_io_uring());
    ASSERT_THAT(WriteRing::create(*loop_, -1).status().message(), HasSubstr("not permitted"));
    disk_ = unwrap(open_disk(*loop_, data_directory_, OpenMode::kExisting));
    file_ = unwrap(disk_->open_file("log", OpenMode::kExisting));
    for (const char value : {'a', 'b'}) {
      ASSERT_TRUE(write_block(0, value).ok());
      Block block('x');
      ASSERT_TRUE(file_->read_blocking(0, block).ok());
      EXPECT_THAT(block, Each(value));
    }
  }).join();
}

TEST_F(LinuxDiskTest, TruncationFreesTheEndOfAFile) {
  ASSERT_TRUE(write_block(2 * kDiskBlockBytes, 'a').ok());
  ASSERT_TRUE(run_operation([&](auto callback) {
                file_->truncate(kDiskBlockBytes, std::move(callback));
              }).ok());
  EXPECT_EQ(file_->get_size(), kDiskBlockBytes);
  EXPECT_EQ(std::filesystem::file_size(data_directory_ + "log"), kDiskBlockBytes);
}

class DescriptorShortageTest : public LinuxDiskTest {
 protected:
  DescriptorShortageTest() {
    getrlimit(RLIMIT_NOFILE, &original_limit_);
    const rlimit small_limit{128, original_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &small_limit);
    take_free_descriptors();
  }
  ~DescriptorShortageTest() override { setrlimit(RLIMIT_NOFILE, &original_limit_); }

  void take_free_descriptors() {
    while (taken_descriptors_.emplace_back(dup(STDERR_FILENO)).is_open()) {
    }
  }

  rlimit original_limit_{};
  std::vector<FileDescriptor> taken_descriptors_;
};

TEST_F(DescriptorShortageTest, OpensListsAndRemovesFilesWithoutAFreeDescriptor) {
  ASSERT_TRUE(run_operation([&](auto callback) {
                disk_->create_file("extents", std::move(callback));
              }).ok());
  // More files than the reserve has descriptors, so closed ones must return to it.
  for (int round = 0; round < 50; ++round) {
    take_free_descriptors();
    auto file = disk_->open_file("extents", OpenMode::kExisting);
    ASSERT_TRUE(file.ok()) << file.status().message();
    file_ = *std::move(file);
    ASSERT_TRUE(write_block(round * kDiskBlockBytes, 'a').ok());
  }
  take_free_descriptors();
  EXPECT_TRUE(disk_->remove_file("log").ok());
  EXPECT_THAT(unwrap(disk_->list_files()), ElementsAre("extents"));
}

TEST_F(DescriptorShortageTest, ReportsAnExhaustedReserveAsATemporaryFailure) {
  std::vector<StatusOr<std::unique_ptr<File>>> files;
  while (files.emplace_back(disk_->open_file("log", OpenMode::kExisting)).ok()) {
  }
  EXPECT_EQ(files.back().status().code(), StatusCode::kResourceExhausted);
  EXPECT_THAT(files.back().status().message(), HasSubstr("log: Too many open files"));
}

TEST_F(LinuxDiskTest, ReportsExhaustedSpaceWithPathAndOffset) {
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit small_limit{kDiskBlockBytes, original_limit.rlim_max};
  setrlimit(RLIMIT_FSIZE, &small_limit);
  const Status status = write_block(kDiskBlockBytes, 'a');
  setrlimit(RLIMIT_FSIZE, &original_limit);
  EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
  EXPECT_THAT(status.message(), HasSubstr("log at offset=4096 length=4096"));
}

}  // namespace
}  // namespace minitx
