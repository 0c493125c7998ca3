#include "storage/disk_queue.h"

#include <thread>

#include "runtime/linux_disk.h"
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

}  // namespace
}  // namespace minitx
