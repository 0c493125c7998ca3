// Calls of the packed C interface that are started long before they are awaited.
#include <ctime>

#include "minitx/c_packed.h"
#include "scenario.h"

namespace minitx {
namespace {

// Returns the CPU time of many increments, of which the last is awaited first.
std::clock_t measure_cpu_time(char ack) {
  constexpr uint64_t kTimeoutMicroseconds = kTimeout / 1us;
  minitx_client_t* client = nullptr;
  minitx_session_t* session = nullptr;
  minitx_client_connect(std::getenv("MINITX_CLUSTER"), kTimeoutMicroseconds, &client, nullptr);
  minitx_session_create(client, nullptr, nullptr, nullptr, &session, nullptr);
  const Bytes request = pack_increment(ack, kTimeoutMicroseconds);
  std::vector<minitx_call_t*> calls(40'000);
  const std::clock_t start_time = std::clock();
  for (minitx_call_t*& call : calls) {
    call = minitx_call_start_indirect(session, request.data(), request.size(), 0);
  }
  for (; !calls.empty(); calls.pop_back()) {
    minitx_call_t* call = calls.back();
    while (call->reply == nullptr) minitx_call_wait(call, kTimeoutMicroseconds);
    EXPECT_EQ(call->reply[0], MINITX_OK);
    minitx_call_destroy(call);
  }
  const std::clock_t cpu_time = std::clock() - start_time;
  minitx_session_destroy(session);
  minitx_client_destroy(client);
  return cpu_time;
}

TEST(PackedCallTest, UnawaitedEarlyCallsHaveLinearCost) {
  const std::clock_t durable_time = measure_cpu_time(MINITX_ACK_DURABLE);
  EXPECT_LT(measure_cpu_time(MINITX_ACK_EARLY), 6 * durable_time);
}

}  // namespace
}  // namespace minitx
