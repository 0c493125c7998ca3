// A connection that fails while its handler is told of a partly received message.
#include "runtime/credentials.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

constexpr size_t kSendQueueBytes = 1000;

struct OverflowingHandler final : ConnectionHandler {
  void handle_message(ByteView /*message*/) override {}
  void handle_close(const Status& reason) override { close_reason = reason; }
  void handle_partial_message(size_t /*message_bytes*/) override {
    connection->append_message(kSendQueueBytes + 1);
  }

  std::unique_ptr<Connection> connection;
  Status close_reason;
};

TEST_F(EchoTest, TlsConnectionMayFailInTheHandlerOfAPartialMessage) {
  ASSERT_TRUE(generate_credentials(directory_).ok());
  start_server({directory_, Credential::kCluster, {.max_send_queue_bytes = kSendQueueBytes}});
  Endpoint& client = connect_client({directory_}, address_);
  ASSERT_TRUE(is_echoed(client));
  OverflowingHandler handler;
  handler.connection = std::move(accepted_[0].connection);
  handler.connection->set_handler(handler);
  client.send_message(Bytes(4 * kLargeMessageBytes, 'x'));
  ASSERT_TRUE(wait_until([&] { return !handler.close_reason.ok(); }));
  EXPECT_EQ(handler.close_reason.code(), StatusCode::kResourceExhausted);
}

}  // namespace
}  // namespace minitx
