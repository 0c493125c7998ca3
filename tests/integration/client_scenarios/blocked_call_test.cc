// Calls that are blocked because node 0 does not answer.
#include <future>

#include "scenario.h"

namespace minitx {
namespace {

TEST(BlockedCallTest, DestructionEndsTheCalls) {
  constexpr size_t kThreadCount = 4;
  request_fault("pause_node");
  for (int round = 0; round < 40; ++round) {
    std::unique_ptr<Client> client = connect_client(round % 2 == 0);
    std::unique_ptr<Session> session = client->create_session();
    std::vector<std::future<TransactionResult>> calls(kThreadCount);
    for (auto& call : calls) {
      call = std::async(std::launch::async, [pointer = session.get()] {
        return pointer->execute(Minitransaction().add(0, 0, 1), {.timeout = kTimeout});
      });
    }
    // Each call that has started has taken a transaction id.
    for (size_t probe_count = 1;
         session->execute_async({}, {}, nullptr) < probe_count + kThreadCount; ++probe_count) {
      std::this_thread::sleep_for(1ms);
    }
    session.reset();
    client.reset();
    for (auto& call : calls) EXPECT_EQ(call.get().status.code(), StatusCode::kOutcomeUnknown);
  }
}

}  // namespace
}  // namespace minitx
