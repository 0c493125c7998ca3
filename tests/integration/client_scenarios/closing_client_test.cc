// A client that closes with more output than its connections take at once.
#include <future>

#include "scenario.h"

namespace minitx {
namespace {

void start_large_updates(Session& session) {
  constexpr uint64_t kWriteBytes = 200'000;
  const Bytes data(kWriteBytes, 'x');
  for (uint64_t offset = kWriteBytes; offset <= 200 * kWriteBytes; offset += kWriteBytes) {
    session.execute_async(Minitransaction().write(0, offset, data).write(1, offset, data),
                          {.timeout = kTimeout}, [](const TransactionResult&) {});
  }
}

void connect_and_pause_node(Session& session) {
  ASSERT_TRUE(session.execute(Minitransaction().add(0, 0, 1).add(1, 0, 1), {.timeout = kTimeout})
                  .committed);
  request_fault("pause_node");
}

TEST(ClosingClientTest, ClosesDuringLargeUpdatesOfAPausedNode) {
  const std::unique_ptr<Client> client = connect_client(/*use_background_thread=*/false);
  const auto session = client->create_session();
  connect_and_pause_node(*session);
  start_large_updates(*session);
}

TEST(ClosingClientTest, ClosesInAPolledCallback) {
  std::unique_ptr<Client> client = connect_client(/*use_background_thread=*/false);
  const auto session = client->create_session();
  connect_and_pause_node(*session);
  client->schedule_callback(0s, [&] {
    start_large_updates(*session);
    client.reset();
  });
  while (client != nullptr) client->poll(kTimeout);
}

TEST(ClosingClientTest, ClosesInABackgroundCallback) {
  std::unique_ptr<Client> client = connect_client();
  const auto session = client->create_session();
  connect_and_pause_node(*session);
  std::promise<void> has_returned;
  std::promise<void> has_closed;
  client->schedule_callback(0s, [&] {
    has_returned.get_future().wait();
    start_large_updates(*session);
    client.reset();
    has_closed.set_value();
  });
  has_returned.set_value();
  has_closed.get_future().wait();
}

}  // namespace
}  // namespace minitx
