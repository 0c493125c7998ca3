// A client that closes with more output than its connections take at once.
#include "scenario.h"

namespace minitx {
namespace {

TEST(ClosingClientTest, ClosesDuringLargeUpdatesOfAPausedNode) {
  constexpr uint64_t kWriteBytes = 200'000;
  const std::unique_ptr<Client> client = connect_client(/*use_background_thread=*/false);
  const auto session = client->create_session();
  ASSERT_TRUE(session->execute(Minitransaction().add(0, 0, 1).add(1, 0, 1), {.timeout = kTimeout})
                  .committed);
  request_fault("pause_node");
  const Bytes data(kWriteBytes, 'x');
  for (uint64_t offset = kWriteBytes; offset <= 200 * kWriteBytes; offset += kWriteBytes) {
    session->execute_async(Minitransaction().write(0, offset, data).write(1, offset, data),
                           {.timeout = kTimeout}, [](const TransactionResult&) {});
  }
}

}  // namespace
}  // namespace minitx
