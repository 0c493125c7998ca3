// The order in which a failed task destroys its variables and delivers its result.
#include <absl/cleanup/cleanup.h>

#include "fixture.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

using Events = std::vector<std::string>;
using testing::ElementsAre;

// A name that is too long fails without a suspension.
Task<> look_up_with_local(FileSystem& file_system, std::string name, Events& events) {
  const absl::Cleanup local = [&events] { events.emplace_back("inner"); };
  co_await file_system.lookup(file_system.get_root(), name);
  co_return kDone;
}

Task<> await_named_task(FileSystem& file_system, std::string name, Events& events) {
  Task<> task = look_up_with_local(file_system, name, events);
  const absl::Cleanup local = [&events] { events.emplace_back("outer"); };
  co_await task;
  co_return kDone;
}

Task<> capture_named_task(FileSystem& file_system, std::string name, Events& events) {
  Task<> task = await_named_task(file_system, name, events);
  const Result<> result = co_await task.capture();
  events.emplace_back(result.ok() ? "success" : "error");
  co_return kDone;
}

class FailedTaskTest : public FileSystemFixture, public testing::WithParamInterface<size_t> {
 protected:
  const std::string name_ = std::string(GetParam(), 'x');
  Events events_;
};

TEST_P(FailedTaskTest, LocalsAreDestroyedFromTheInsideBeforeACapture) {
  run_task(capture_named_task(*fs_, name_, events_));
  EXPECT_THAT(events_, ElementsAre("inner", "outer", "error"));
}

TEST_P(FailedTaskTest, LocalsAreDestroyedBeforeTheCallback) {
  start_task(look_up_with_local(*fs_, name_, events_), [&](const Result<>& result) {
    events_.emplace_back(result.ok() ? "success" : "error");
  });
  cluster_.run_until_idle();
  EXPECT_THAT(events_, ElementsAre("inner", "error"));
}

TEST_P(FailedTaskTest, LocalsAreDestroyedBeforeAParallelRunEnds) {
  const std::function<Task<>(size_t)> make_task = [&](size_t) {
    return look_up_with_local(*fs_, name_, events_);
  };
  start_task(run_in_parallel(1, 1, make_task), [&](const Result<>& result) {
    events_.emplace_back(result.ok() ? "success" : "error");
  });
  cluster_.run_until_idle();
  EXPECT_THAT(events_, ElementsAre("inner", "error"));
}

INSTANTIATE_TEST_SUITE_P(NameLengths, FailedTaskTest, testing::Values(1, kMaxNameBytes + 1));

}  // namespace
}  // namespace minitx::fs
