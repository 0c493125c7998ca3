// Operations of one FileSystem object that run at the same time.
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class ConcurrencyTest : public ProcessFixture {
 protected:
  ConcurrencyTest() : ProcessFixture(1, 8 * kMebibyte) {}

  InodeId file_ = create_file(root_, "file");
};

TEST_F(ConcurrencyTest, EverySyncReportsARollback) {
  Process& process = start_process({.ack = Acknowledgment::kEarly});
  cluster_.save_state();
  run_task(process->write(file_, 0, "lost"));
  cluster_.roll_back();
  std::vector<int> errors;
  for (int index = 0; index < 3; ++index) {
    start_task(process->sync(),
               [&](const Result<>& result) { errors.push_back(result.error().number); });
  }
  cluster_.run_until_idle();
  EXPECT_EQ(errors, std::vector<int>(3, EIO));
  EXPECT_EQ(get_errno(process->sync()), 0);
}

}  // namespace
}  // namespace minitx::fs
