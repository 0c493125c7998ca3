// A fork inside a call of the library.
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "minitx/c_packed.h"
#include "scenario.h"

namespace minitx {
namespace {

int wait_for_child(pid_t pid) {
  int wait_status = -1;
  waitpid(pid, &wait_status, 0);
  return wait_status;
}

// Ends the child when its only thread exits, without the exit handlers of the parent.
struct ChildExit {
  ~ChildExit() { _exit(0); }
};

void fork_in_callback(bool use_background_thread) {
  constexpr int kRequestCount = 8;
  const std::unique_ptr<Client> client = connect_client(use_background_thread);
  const std::unique_ptr<Session> session = client->create_session();
  std::atomic<pid_t> pid = -1;
  std::atomic<int> callback_count = 0;
  const auto handle_result = [&](const Status&) {
    if (pid == 0) _exit(1);
    if (pid < 0) pid = fork();
    if (pid == 0) {
      alarm(60);
      thread_local const ChildExit kExit;
    }
    ++callback_count;
  };
  client->schedule_callback(0s, [&] {
    for (int index = 0; index < kRequestCount; ++index) {
      session->wait_until_durable_async(kTimeout, handle_result);
    }
  });
  while (callback_count < kRequestCount) {
    use_background_thread ? std::this_thread::sleep_for(1ms) : client->poll(kTimeout);
    if (pid == 0) _exit(0);
  }
  EXPECT_EQ(wait_for_child(pid), 0);
  EXPECT_TRUE(session->execute(Minitransaction().add(0, 0, 1), {.timeout = kTimeout}).committed);
}

TEST(ForkTest, ChildOfAPolledCallbackRunsNoOther) { fork_in_callback(false); }
TEST(ForkTest, ChildOfABackgroundCallbackRunsNoOther) { fork_in_callback(true); }

TEST(ForkTest, InheritedCallFails) {
  constexpr uint64_t kTimeoutMicroseconds = kTimeout / 1us;
  minitx_client_t* client = nullptr;
  minitx_session_t* session = nullptr;
  minitx_client_connect(std::getenv("MINITX_CLUSTER"), kTimeoutMicroseconds, &client, nullptr);
  minitx_session_create(client, nullptr, nullptr, nullptr, &session, nullptr);
  request_fault("pause_node");
  const Bytes request = pack_increment(MINITX_ACK_DURABLE, kTimeoutMicroseconds);
  minitx_call_t* call = minitx_call_start(session, request.data(), request.size(), 0);
  const pid_t pid = fork();
  if (pid == 0) {
    minitx_call_wait(call, kTimeoutMicroseconds);
    _exit(call->reply != nullptr && call->reply[0] == MINITX_FAILED_PRECONDITION ? 0 : 1);
  }
  EXPECT_EQ(wait_for_child(pid), 0);
  minitx_call_destroy(call);
  minitx_session_destroy(session);
  minitx_client_destroy(client);
}

}  // namespace
}  // namespace minitx
