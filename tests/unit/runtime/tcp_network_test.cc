#include <sys/resource.h>

#include "base/codec.h"
#include "runtime/credentials.h"
#include "transport/frame_reader.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kMebibyte = size_t{1} << 20;

TEST(AddressTest, RecognizesLoopbackAddresses) {
  for (const char* address : {"localhost:1", "127.0.0.1:80", "127.9.9.9:65535", "[::1]:80"}) {
    EXPECT_TRUE(is_loopback_address(address)) << address;
  }
  for (const char* address : {"0.0.0.0:80", "192.0.2.1:80", "[::]:80", "127.0.0.1.invalid:80"}) {
    EXPECT_FALSE(is_loopback_address(address)) << address;
  }
}

TEST(FrameReaderTest, ReassemblesFramesFromInputsOfEverySize) {
  const std::vector<Bytes> expected_messages = {"first", "", Bytes(100, 'x'), ""};
  Bytes stream;
  for (const Bytes& message : expected_messages) stream += encode(message);
  for (size_t input_size = 1; input_size <= stream.size(); ++input_size) {
    FrameReader reader;
    std::vector<Bytes> messages;
    for (size_t offset = 0; offset < stream.size(); offset += input_size) {
      for (ByteView input = ByteView(stream).substr(offset, input_size); !input.empty();) {
        const auto frame = reader.read_frame(input, 100);
        if (frame.outcome != FrameReader::Outcome::kComplete) break;
        messages.emplace_back(frame.data, frame.length);
      }
    }
    EXPECT_EQ(messages, expected_messages) << "input_size=" << input_size;
    EXPECT_EQ(reader.get_allocated_bytes(), 0);
  }
}

TEST(FrameReaderTest, AllocatesByBytesReceivedNotByAnnouncedLength) {
  const Bytes stream = encode(FrameLength{kMaxMessageBytes}) + Bytes(96, 'x');
  ByteView input = stream;
  FrameReader reader;
  EXPECT_EQ(reader.read_frame(input, kMaxMessageBytes).outcome, FrameReader::Outcome::kIncomplete);
  EXPECT_LE(reader.get_allocated_bytes(), 2 * stream.size());
}

// The parameter tells whether connections use TLS.
class TransportTest : public EchoTest, public testing::WithParamInterface<bool> {
 protected:
  TransportTest() {
    if (!GetParam()) return;
    EXPECT_TRUE(generate_credentials(directory_).ok());
    options_.credentials_directory = directory_;
  }

  NetworkOptions options_{.credential = Credential::kCluster};
};

INSTANTIATE_TEST_SUITE_P(PlainAndTls, TransportTest, testing::Bool());

TEST_P(TransportTest, DeliversMessagesOfEverySizeInOrder) {
  start_server(options_);
  Endpoint& client = connect_client(options_, address_);
  std::mt19937 random(1);
  std::vector<Bytes> expected_messages = {"hello", ""};
  for (size_t size = 1; size < 16 * kMebibyte; size += 1 + size / 2) {
    Bytes& message = expected_messages.emplace_back(size, '\0');
    for (char& byte : message) byte = static_cast<char>(random());
    expected_messages.emplace_back("small");
  }
  for (const Bytes& message : expected_messages) client.send_message(message);
  ASSERT_TRUE(wait_until([&] { return client.messages.size() == expected_messages.size(); }));
  EXPECT_TRUE(client.messages == expected_messages);
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
  EXPECT_EQ(accepted_[0].connection->get_peer_credential(), Credential::kCluster);
}

TEST_P(TransportTest, DestructionInAHandlerSendsTheLastMessageAndStopsDelivery) {
  on_server_message_ = [](Endpoint& endpoint, ByteView) {
    endpoint.send_message("refusal");
    endpoint.connection.reset();
  };
  start_server(options_);
  Endpoint& client = connect_client(options_, address_);
  client.send_message("first");
  client.send_message("second");
  ASSERT_TRUE(wait_until([&] { return client.is_closed(); }));
  EXPECT_THAT(client.messages, ElementsAre("refusal"));
  EXPECT_THAT(accepted_[0].messages, ElementsAre("first"));
  EXPECT_FALSE(accepted_[0].is_closed());
}

TEST_P(TransportTest, ReportsARefusedConnectionAndDiscardsLaterMessages) {
  Endpoint& client = connect_client(options_, address_);
  EXPECT_FALSE(client.is_closed());
  EXPECT_FALSE(is_echoed(client));
  EXPECT_EQ(client.close_reason.code(), StatusCode::kUnavailable);
  EXPECT_THAT(client.close_reason.message(), HasSubstr(address_));
  client.send_message("discarded");
  loop_->flush();
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
}

TEST_P(TransportTest, LimitsTheFirstMessage) {
  start_server(options_);
  connect_client(options_, address_).send_message(Bytes(kMaxFirstMessageBytes + 1, 'x'));
  ASSERT_TRUE(wait_until_accepted_closes(0));
  EXPECT_THAT(accepted_[0].close_reason.message(), HasSubstr("size=65537 limit=65536"));
}

TEST_P(TransportTest, ClosesOnlySilentConnectionsAtTheHandshakeTimeout) {
  options_.limits.handshake_timeout = 500ms;
  start_server(options_);
  Endpoint& client = connect_client(options_, address_);
  ASSERT_TRUE(is_echoed(client));
  const FileDescriptor silent_socket = connect_raw_socket(address_);
  ASSERT_TRUE(wait_until_accepted_closes(1));
  EXPECT_THAT(accepted_[1].close_reason.message(), HasSubstr("timeout_ms=500"));
  EXPECT_TRUE(is_echoed(client));
}

TEST_P(TransportTest, ClosesAConnectionWhoseSendQueueOverflows) {
  options_.limits.max_send_queue_bytes = kMebibyte;
  start_server(options_);
  Endpoint& client = connect_client(options_, address_);
  ASSERT_TRUE(is_echoed(client));
  for (int count = 0; count < 3; ++count) client.send_message(Bytes(kMebibyte / 2, 'x'));
  EXPECT_FALSE(client.is_closed());
  ASSERT_TRUE(wait_until_accepted_closes(0));
  EXPECT_EQ(client.close_reason.code(), StatusCode::kResourceExhausted);
}

TEST_P(TransportTest, ClosesTheLargestConnectionAtTheMemoryLimit) {
  NetworkOptions server_options = options_;
  server_options.limits.max_buffer_bytes = kMebibyte;
  start_server(server_options);
  Endpoint& small_client = connect_client(options_, address_);
  ASSERT_TRUE(is_echoed(small_client));
  Endpoint& large_client = connect_client(options_, address_);
  large_client.send_message("hello");
  large_client.send_message(Bytes(8 * kMebibyte, 'x'));
  ASSERT_TRUE(wait_until_accepted_closes(1));
  EXPECT_THAT(accepted_[1].close_reason.message(), HasSubstr("max_buffer_bytes=1048576"));
  EXPECT_TRUE(is_echoed(small_client));
}

TEST_P(TransportTest, SmallMessagesOnManyConnectionsCloseNone) {
  NetworkOptions server_options = options_;
  server_options.limits.max_buffer_bytes = kMebibyte;
  start_server(server_options);
  std::vector<Endpoint*> clients;
  for (int count = 0; count < 100; ++count) {
    clients.push_back(&connect_client(options_, address_));
    ASSERT_TRUE(is_echoed(*clients.back()));
  }
  for (Endpoint& endpoint : accepted_) endpoint.send_message("ping");
  for (Endpoint* client : clients) ASSERT_TRUE(is_echoed(*client));
}

TEST_F(EchoTest, ReportsACloseThatArrivesTogetherWithTheLastMessage) {
  on_server_message_ = nullptr;
  start_server({});
  send_raw_bytes(connect_raw_socket(address_), encode(Bytes("last")));
  ASSERT_TRUE(wait_until_accepted_closes(0));
  EXPECT_THAT(accepted_[0].messages, ElementsAre("last"));
}

TEST_F(EchoTest, StopsReadingFromAPeerThatDoesNotReadItsReplies) {
  on_server_message_ = [](Endpoint& endpoint, ByteView) {
    endpoint.send_message(Bytes(kMebibyte, 'x'));
  };
  start_server({});
  const FileDescriptor raw_socket = connect_raw_socket(address_);
  constexpr size_t kRequestCount = 100;
  for (size_t count = 0; count < kRequestCount; ++count) {
    send_raw_bytes(raw_socket, encode(Bytes("request")));
    run_for(1ms);
  }
  EXPECT_LT(accepted_.at(0).messages.size(), kRequestCount / 2);

  Bytes buffer(kMebibyte, '\0');
  EXPECT_TRUE(wait_until([&] {
    while (recv(raw_socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT) > 0) {
    }
    return accepted_[0].messages.size() == kRequestCount;
  }));
}

class DescriptorLimitTest : public EchoTest {
 protected:
  DescriptorLimitTest() {
    rlimit original_limit{};
    getrlimit(RLIMIT_NOFILE, &original_limit);
    const rlimit small_limit{256, original_limit.rlim_max};
    setrlimit(RLIMIT_NOFILE, &small_limit);
    start_server({});
    setrlimit(RLIMIT_NOFILE, &original_limit);
  }
};

TEST_F(DescriptorLimitTest, FullServerReadsTheFirstMessageOfEachConnectionOfABurst) {
  size_t message_count = 0;
  on_server_message_ = [&](Endpoint& endpoint, ByteView) {
    ++message_count;
    endpoint.connection.reset();
  };
  std::vector<FileDescriptor> sockets(64);
  for (FileDescriptor& socket : sockets) {
    socket = connect_raw_socket(address_);
    send_raw_bytes(socket, encode(Bytes("hello")));
  }
  std::vector<FileDescriptor> fillers;
  while (fillers.emplace_back(dup(sockets[0].get())).get() < 191) {
  }
  ASSERT_TRUE(wait_until([&] { return accepted_.size() == sockets.size(); }));
  EXPECT_TRUE(wait_until([&] { return message_count == sockets.size(); })) << message_count;
}

TEST_F(DescriptorLimitTest, AConnectionFloodLeavesDescriptorsForFilesAndNewClients) {
  std::vector<FileDescriptor> silent_sockets(120);
  for (FileDescriptor& silent_socket : silent_sockets) silent_socket = connect_raw_socket(address_);
  ASSERT_TRUE(wait_until([&] { return accepted_.size() == silent_sockets.size(); }));
  EXPECT_EQ(accepted_[0].close_reason.code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(FileDescriptor(dup(silent_sockets[0].get())).get(), 192);
  EXPECT_TRUE(is_echoed(connect_client({}, address_)));
}

TEST_F(EchoTest, RefusesToListenBeyondLoopbackWithoutCredentials) {
  const auto network = unwrap(create_tcp_network(*loop_, {}));
  const auto listener = network->listen("0.0.0.0" + address_.substr(address_.find(':')), nullptr);
  EXPECT_EQ(listener.status().code(), StatusCode::kPermissionDenied);
  EXPECT_THAT(listener.status().message(), HasSubstr("credentials_directory"));
}

TEST_F(EchoTest, ListensAgainOnAPortWithLiveConnections) {
  start_server({});
  ASSERT_TRUE(is_echoed(connect_client({}, address_)));
  EXPECT_THAT(server_network_->listen(address_, nullptr).status().message(), HasSubstr("in use"));
  listener_.reset();
  EXPECT_TRUE(server_network_->listen(address_, nullptr).ok());
}

TEST_F(EchoTest, ClosesAClientBeforeALargerOutgoingConnectionAtTheMemoryLimit) {
  on_server_message_ = nullptr;
  NetworkOptions server_options;
  server_options.limits.max_buffer_bytes = 8 * kMebibyte;
  start_server(server_options);
  connect_client(NetworkOptions{}, address_).send_message("hello");
  ASSERT_TRUE(wait_until([&] { return !accepted_.empty() && !accepted_[0].messages.empty(); }));
  const Endpoint& outgoing = connect_client(*server_network_, address_);
  outgoing.send_message("hello");
  outgoing.send_message(Bytes(5 * kMebibyte, 'x'));
  accepted_[0].send_message(Bytes(4 * kMebibyte, 'x'));
  accepted_[0].send_message("x");
  ASSERT_TRUE(wait_until([&] { return accepted_[0].is_closed() || outgoing.is_closed(); }));
  EXPECT_FALSE(outgoing.is_closed());
}

}  // namespace
}  // namespace minitx
