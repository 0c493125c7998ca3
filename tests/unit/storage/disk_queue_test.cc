#include "storage/disk_queue.h"

#include <filesystem>
#include <thread>

#include "runtime/linux_disk.h"
#include "storage/segment_remover.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

class DiskQueueTest : public RuntimeTest, public FailureOnlyStorageHandler {
 protected:
  void handle_storage_failure(const Status& failure) override { failure_ = failure; }

  Status failure_;
};

TEST_F(DiskQueueTest, FileThatIsRemovedBeforeItsOpenIsCreatedAgain) {
  const std::unique_ptr<Disk> disk = unwrap(open_disk(*loop_, directory_, OpenMode::kExisting));
  StorageContext context{{}, *disk, *loop_, *this};
  std::unique_ptr<File> file;
  DiskQueue queue(context);
  queue.push_create("new", file);
  // A worker creates the file, and the loop opens it.
  loop_->flush();
  while (!disk->has_file("new")) std::this_thread::sleep_for(1ms);
  ASSERT_TRUE(disk->remove_file("new").ok());
  ASSERT_TRUE(wait_until([&] { return file != nullptr || !failure_.ok(); }));
  EXPECT_EQ(failure_.message(), "");
}

TEST_F(DiskQueueTest, SurplusSegmentMayBeRemovedDuringItsTruncation) {
  constexpr uint64_t kFileBytes = uint64_t{4} << 20;
  const std::unique_ptr<Disk> disk = unwrap(open_disk(*loop_, directory_, OpenMode::kExisting));
  for (const char* name : {"first", "second"}) {
    ASSERT_TRUE(disk->open_file(name, OpenMode::kCreateIfMissing).ok());
  }
  const std::string path = directory_ + "/first";
  std::filesystem::resize_file(path, kFileBytes);
  StorageContext context{{}, *disk, *loop_, *this};
  SegmentRemover remover(context);
  remover.add_segment({"first", kFileBytes});
  remover.add_segment({"second", 0});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::file_size(path) < kFileBytes; }));
  ASSERT_TRUE(disk->remove_file("first").ok());
  ASSERT_TRUE(wait_until([&] { return !disk->has_file("second") || !failure_.ok(); }));
  EXPECT_EQ(failure_.message(), "");
}

}  // namespace
}  // namespace minitx
