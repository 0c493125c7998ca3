#include "runtime/process_state.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace minitx {
namespace {

TEST(ProcessStateTest, RunningAndUnknownProcessesAreAlive) {
  EXPECT_EQ(read_process_state(getpid()), PeerState::kAlive);
  EXPECT_EQ(read_process_state(0), PeerState::kAlive);
}

TEST(ProcessStateTest, StoppedProcessIsExitingOnceItIsKilled) {
  const pid_t child_id = fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0) _exit(raise(SIGSTOP));
  siginfo_t event{};
  waitid(P_PID, child_id, &event, WSTOPPED);
  EXPECT_EQ(read_process_state(child_id), PeerState::kStopped);
  kill(child_id, SIGKILL);
  waitid(P_PID, child_id, &event, WEXITED | WNOWAIT);
  EXPECT_EQ(read_process_state(child_id), PeerState::kExiting);
  waitpid(child_id, nullptr, 0);
}

}  // namespace
}  // namespace minitx
