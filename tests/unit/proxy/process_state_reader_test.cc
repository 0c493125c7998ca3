#include "proxy/process_state_reader.h"

#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <string>
#include <thread>

namespace minitx {
namespace {

using enum ProcessState;

TEST(ProcessStateTest, ParsesTheStateAndTheFlags) {
  EXPECT_EQ(parse_process_state("7 (minitx) R 1 7 7 0 -1 4194304 12"), kRunnable);
  EXPECT_EQ(parse_process_state("7 (minitx) D 1 7 7 0 -1 4194304 12"), kBlocked);
  EXPECT_EQ(parse_process_state("7 (minitx) R 1 7 7 0 -1 4194308 12"), kExiting);
  EXPECT_EQ(parse_process_state("7 (minitx) D 1 7 7 0 -1 4195328 12"), kExiting);
  EXPECT_EQ(parse_process_state("7 (a) R (b) S 1 7 7 0 -1 4194304 12"), kBlocked);
  EXPECT_EQ(parse_process_state("7 (minitx) R 1"), kBlocked);
  EXPECT_EQ(parse_process_state(""), kBlocked);
}

TEST(ProcessStateTest, FollowsAChildUntilItIsReaped) {
  std::array<std::string, 3> arguments{"/bin/sh", "-c", "ulimit -t 60; while :; do :; done"};
  const std::array<char*, 4> pointers{arguments[0].data(), arguments[1].data(),
                                      arguments[2].data()};
  pid_t process_id = 0;
  ASSERT_EQ(posix_spawn(&process_id, pointers[0], nullptr, nullptr, pointers.data(), environ), 0);
  ProcessStateReader read_state = create_process_state_reader(process_id);
  ProcessState state = kBlocked;
  while ((state = read_state()) == kBlocked) std::this_thread::yield();
  EXPECT_EQ(state, kRunnable);

  const auto signal_and_wait = [process_id](int signal_number, int wait_options) {
    siginfo_t information{};
    ASSERT_EQ(kill(process_id, signal_number), 0);
    ASSERT_EQ(waitid(P_PID, process_id, &information, wait_options), 0);
  };
  signal_and_wait(SIGSTOP, WSTOPPED);
  EXPECT_EQ(read_state(), kBlocked);
  signal_and_wait(SIGKILL, WEXITED | WNOWAIT);
  EXPECT_EQ(read_state(), kExiting);
  ASSERT_EQ(waitpid(process_id, nullptr, 0), process_id);
  EXPECT_EQ(read_state(), kExiting);
}

TEST(ProcessStateTest, ProcessOfAnotherPidNamespaceHasNoReader) {
  EXPECT_FALSE(create_process_state_reader(0));
}

}  // namespace
}  // namespace minitx
