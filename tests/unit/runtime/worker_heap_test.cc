#include <malloc.h>
#include <unistd.h>

#include "runtime/linux_disk.h"
#include "storage/storage.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

// Returns the size of the heaps of all threads but the main one, plus a constant.
int64_t measure_worker_heaps() {
  return static_cast<int64_t>(mallinfo2().arena) - reinterpret_cast<intptr_t>(sbrk(0));
}

class WorkerHeapTest : public RuntimeTest, protected FailureOnlyStorageHandler {
  void handle_storage_failure(const Status& failure) override { FAIL() << failure.message(); }
};

TEST_F(WorkerHeapTest, LargeManifestsLeaveNoMemoryOnDiskThreads) {
  constexpr int64_t kSnapshotBytes = 3 << 20;
  const auto disk = unwrap(open_disk(*loop_, directory_, OpenMode::kExisting));
  Storage storage({}, *disk, *loop_, *this);
  bool is_formatted = false;
  storage.format({}, [&](const Status& status) { is_formatted = status.ok(); });
  ASSERT_TRUE(wait_until([&] { return is_formatted; }));
  ASSERT_TRUE(
      storage.reload([](ByteView) { return Status(); }, [](Lsn, ByteView) { return Status(); })
          .ok());

  const int64_t initial_bytes = measure_worker_heaps();
  // The first buffer is mapped by itself. Freeing it makes malloc take later ones from a heap.
  for (int round = 0; round < 3; ++round) {
    storage.begin_checkpoint(Bytes(kSnapshotBytes, 'x'));
    ASSERT_TRUE(wait_until([&] { return !storage.is_checkpoint_running(); }));
  }
  EXPECT_LT(measure_worker_heaps() - initial_bytes, kSnapshotBytes / 2);
}

}  // namespace
}  // namespace minitx
