#include <algorithm>

#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

TEST_F(EchoTest, BurstOfLargeRequestsClosesNoClient) {
  on_server_message_ = nullptr;
  NetworkOptions options;
  options.limits.max_buffer_bytes = 4 << 20;
  start_server(options);
  constexpr size_t kClientCount = 100;
  for (size_t index = 0; index < kClientCount; ++index) {
    connect_client(NetworkOptions{}, address_).send_message("hello");
  }
  const auto wait_for_messages = [&](size_t message_count) {
    return wait_until([&] {
      return accepted_.size() == kClientCount &&
             std::ranges::all_of(accepted_, [&](const Endpoint& endpoint) {
               return endpoint.is_closed() || endpoint.messages.size() == message_count;
             });
    });
  };
  ASSERT_TRUE(wait_for_messages(1));
  for (const Endpoint& client : clients_) client.send_message(Bytes(1 << 20, 'x'));
  ASSERT_TRUE(wait_for_messages(2));
  EXPECT_EQ(std::ranges::count_if(accepted_, &Endpoint::is_closed), 0);
}

TEST_F(EchoTest, ReplyAboveTheMemoryLimitArrives) {
  on_server_message_ = [](Endpoint& endpoint, ByteView) {
    endpoint.send_message(Bytes(3 << 20, 'x'));
    endpoint.send_message("next");
  };
  NetworkOptions options;
  options.limits.max_buffer_bytes = 2 << 20;
  start_server(options);
  const Endpoint& client = connect_client(NetworkOptions{}, address_);
  client.send_message("request");
  ASSERT_TRUE(wait_until([&] { return client.messages.size() == 2 || client.is_closed(); }));
  EXPECT_EQ(client.messages.size(), 2);
}

}  // namespace
}  // namespace minitx
