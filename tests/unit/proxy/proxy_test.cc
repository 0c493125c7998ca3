// A client, a proxy shard and an echo server on one event loop, over real sockets.
#include "proxy/proxy.h"

#include "proxy/proxy_network.h"
#include "proxy/proxy_shard.h"
#include "proxy/proxy_socket.h"
#include "runtime/credentials.h"
#include "runtime/socket.h"
#include "runtime/stream_acceptor.h"
#include "runtime/tcp_listener.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr ProxyClientOptions kLongTimeouts = {.ping_delay = 1h, .retry_delay = 1h};
constexpr ProxyClientOptions kFrequentSearches = {
    .ping_delay = 1h, .ping_timeout = 1h, .retry_delay = 10ms};

template <typename Message>
Bytes encode_frame(const Message& message) {
  return encode(encode(message));
}

// Returns the received bytes, or std::nullopt once the peer has closed the socket.
std::optional<Bytes> receive_available_bytes(const FileDescriptor& descriptor) {
  Bytes buffer(65536, '\0');
  const ssize_t size = recv(descriptor.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return std::nullopt;
  return buffer.substr(0, std::max<ssize_t>(size, 0));
}

class ProxyTest : public EchoTest {
 protected:
  ProxyTest() { config_.cluster_id = loop_->generate_random(); }

  void enable_tls() {
    config_.credentials_directory = directory_ + "/credentials";
    ASSERT_TRUE(generate_credentials(config_.credentials_directory).ok());
  }

  void start_server_and_proxy(NetworkOptions options = {.accepts_streams = true}) {
    options.credentials_directory = config_.credentials_directory;
    options.credential = Credential::kCluster;
    start_server(options);
    start_proxy();
  }

  void start_proxy() {
    shard_ = unwrap(ProxyShard::create(*loop_, config_));
    proxy_listener_ = unwrap(TcpListener::create(
        no_connections_, unwrap(create_proxy_listener(config_.cluster_id)),
        [this](FileDescriptor descriptor) { shard_->add_client(std::move(descriptor)); }));
  }

  Network& create_client(const ProxyClientOptions& options = kLongTimeouts) {
    return *client_networks_.emplace_back(unwrap(create_client_network(*loop_, config_, options)));
  }

  Endpoint& open_stream() { return connect_client(create_client(), address_); }

  // Returns a client's socket that has sent a hello, and then `frames`.
  FileDescriptor connect_raw_client(const Bytes& frames, const LinkHello& hello = {}) {
    FileDescriptor descriptor = unwrap(connect_to_proxy(config_)).descriptor;
    send_raw_bytes(descriptor, encode_frame(hello) + frames);
    return descriptor;
  }

  Bytes encode_open_frame() const {
    return encode_frame(LinkFrame{LinkFrameType::kOpen, 1, 0, address_});
  }

  // Sends `data` `count` times, unless the peer closes the socket first.
  void send_repeatedly(const FileDescriptor& descriptor, const Bytes& data, size_t count) {
    for (size_t offset = 0; offset < count * data.size(); loop_->run_pass(0s)) {
      const ByteView rest = ByteView(data).substr(offset % data.size());
      const ssize_t size =
          send(descriptor.get(), rest.data(), rest.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
      if (size < 0 && errno != EAGAIN) return;
      offset += std::max<ssize_t>(size, 0);
    }
  }

  [[nodiscard]] bool wait_until_socket_closes(const FileDescriptor& descriptor) {
    for (int count = 0; count < kTestTimeout / 1ms; ++count, run_for(1ms)) {
      if (!receive_available_bytes(descriptor)) return true;
    }
    return false;
  }

  ClusterConfig config_;
  SocketSet no_connections_{*loop_, {}};
  std::unique_ptr<ProxyShard> shard_;
  std::unique_ptr<Listener> proxy_listener_;
};

TEST(ProxyThreadTest, FillsThreadsInOrderAndThenEvenly) {
  constexpr size_t kFull = kMinClientsPerThread;
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{kFull - 1, 0, 0}), 0);
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{kFull, 1, 0}), 1);
  EXPECT_EQ(select_proxy_thread(std::vector<size_t>{kFull + 1, kFull + 1, kFull}), 2);
}

TEST_F(ProxyTest, ClientsShareOneConnectionAndGetOnlyTheirOwnMessages) {
  start_server_and_proxy();
  for (int index = 0; index < 20; ++index) {
    Endpoint& client = open_stream();
    client.send_message(std::to_string(index));
    client.send_message("");
  }
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(wait_until([&] { return clients_[index].messages.size() == 2; }));
    EXPECT_THAT(clients_[index].messages, ElementsAre(std::to_string(index), ""));
  }
  EXPECT_EQ(shard_->get_client_count(), 20);
  EXPECT_EQ(shard_->get_server_link_count(), 1);
  EXPECT_EQ(accepted_.size(), 20);
}

TEST_F(ProxyTest, SmallMessagePassesOneOfManyWindows) {
  enable_tls();
  start_server_and_proxy();
  Network& network = create_client();
  Endpoint& bulk_client = connect_client(network, address_);
  Endpoint& other_client = connect_client(network, address_);
  ASSERT_TRUE(is_echoed(bulk_client));
  Bytes message(20 * kStreamWindowBytes + 1, '\0');
  for (char& byte : message) byte = static_cast<char>(loop_->generate_random());
  bulk_client.send_message(message);
  EXPECT_TRUE(is_echoed(other_client));
  EXPECT_EQ(bulk_client.messages.size(), 1);
  ASSERT_TRUE(wait_until([&] { return bulk_client.messages.size() == 2; }));
  EXPECT_TRUE(bulk_client.messages.back() == message);
}

TEST_F(ProxyTest, CloseFollowsTheLastMessageInBothDirections) {
  start_server_and_proxy();
  Endpoint& first_client = open_stream();
  first_client.send_message("last request");
  first_client.connection.reset();
  ASSERT_TRUE(wait_until_accepted_closes(0));
  EXPECT_THAT(accepted_[0].messages, ElementsAre("last request"));

  Endpoint& second_client = open_stream();
  ASSERT_TRUE(is_echoed(second_client));
  accepted_[1].send_message("last reply");
  accepted_[1].connection.reset();
  ASSERT_TRUE(wait_until([&] { return second_client.is_closed(); }));
  EXPECT_THAT(second_client.messages, ElementsAre("ping", "last reply"));
}

TEST_F(ProxyTest, DeadClientClosesOnlyItsStreams) {
  start_server_and_proxy();
  Endpoint& live_client = open_stream();
  ASSERT_TRUE(is_echoed(live_client));
  FileDescriptor descriptor = connect_raw_client(encode_open_frame());
  ASSERT_TRUE(wait_until([&] { return accepted_.size() == 2; }));
  descriptor = {};
  EXPECT_TRUE(wait_until_accepted_closes(1));
  EXPECT_TRUE(is_echoed(live_client));
}

TEST_F(ProxyTest, StoppedClientHoldsOneWindowAndDelaysNoOther) {
  start_server_and_proxy();
  const FileDescriptor descriptor = connect_raw_client(encode_open_frame());
  ASSERT_TRUE(wait_until([&] { return accepted_.size() == 1; }));
  accepted_[0].send_message(Bytes(10 * kStreamWindowBytes, 'x'));
  Endpoint& live_client = open_stream();
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(is_echoed(live_client));
  EXPECT_EQ(accepted_[0].connection->get_queued_bytes(),
            9 * kStreamWindowBytes + kFrameHeaderBytes);
  EXPECT_LT(shard_->get_buffer_bytes(), 2 * kStreamWindowBytes);
}

TEST_F(ProxyTest, FullSendQueueClosesOnlyItsStream) {
  start_server_and_proxy({.limits = {.max_send_queue_bytes = 1000}, .accepts_streams = true});
  Endpoint& first_client = open_stream();
  Endpoint& second_client = open_stream();
  first_client.send_message(Bytes(2000, 'x'));
  EXPECT_TRUE(wait_until([&] { return first_client.is_closed(); }));
  EXPECT_TRUE(is_echoed(second_client));
}

TEST_F(ProxyTest, DeadProxyClosesEveryStreamAndClientsConnectDirectly) {
  start_server_and_proxy();
  Network& network = create_client();
  Endpoint& client = connect_client(network, address_);
  ASSERT_TRUE(is_echoed(client));
  proxy_listener_.reset();
  shard_.reset();
  ASSERT_TRUE(wait_until([&] { return client.is_closed() && accepted_[0].is_closed(); }));
  EXPECT_EQ(client.close_reason.code(), StatusCode::kUnavailable);
  EXPECT_TRUE(is_echoed(connect_client(network, address_)));
}

TEST_F(ProxyTest, ClientLeavesASilentProxy) {
  start_server({});
  const FileDescriptor listener = unwrap(create_proxy_listener(config_.cluster_id));
  Network& network = create_client({.ping_delay = 10ms, .ping_timeout = 10ms, .retry_delay = 1h});
  Endpoint& client = connect_client(network, address_);
  EXPECT_FALSE(is_echoed(client));
  EXPECT_THAT(client.close_reason.message(), HasSubstr("the proxy does not answer"));
  EXPECT_TRUE(is_echoed(connect_client(network, address_)));
}

TEST_F(ProxyTest, ClientKeepsAProxyWhoseServerIsSilent) {
  on_server_message_ = nullptr;
  start_server_and_proxy();
  Endpoint& client =
      connect_client(create_client({.ping_delay = 1ms, .ping_timeout = 500ms}), address_);
  client.send_message("unanswered");
  run_for(700ms);
  EXPECT_FALSE(client.is_closed());
}

TEST_F(ProxyTest, DirectConnectionsMoveToAProxyThatStartedLater) {
  start_server({.accepts_streams = true});
  Network& network = create_client(kFrequentSearches);
  Endpoint& first_client = connect_client(network, address_);
  Endpoint& second_client = connect_client(network, address_);
  ASSERT_TRUE(is_echoed(first_client));
  start_proxy();
  ASSERT_TRUE(wait_until([&] { return first_client.is_closed(); }));
  EXPECT_TRUE(second_client.is_closed());
  EXPECT_EQ(first_client.close_reason.code(), StatusCode::kUnavailable);
  ASSERT_TRUE(is_echoed(connect_client(network, address_)));
  EXPECT_EQ(shard_->get_client_count(), 1);
  EXPECT_EQ(shard_->get_server_link_count(), 1);
}

TEST_F(ProxyTest, DirectConnectionOutlastsAProxyThatDoesNotAnswer) {
  start_server({.accepts_streams = true});
  Network& network = create_client({.ping_timeout = 10ms, .retry_delay = 10ms});
  Endpoint& client = connect_client(network, address_);
  const FileDescriptor listener = unwrap(create_proxy_listener(config_.cluster_id));
  for (int count = 0; count < 20; ++count, run_for(5ms)) {
    ASSERT_TRUE(is_echoed(client));
    ASSERT_TRUE(is_echoed(connect_client(network, address_)));
  }
}

TEST_F(ProxyTest, DirectConnectionOutlastsAProxyThatRefusesTheToken) {
  start_server({.accepts_streams = true});
  Network& network = create_client(kFrequentSearches);
  Endpoint& client = connect_client(network, address_);
  enable_tls();
  start_proxy();
  run_for(100ms);
  EXPECT_TRUE(is_echoed(client));
}

TEST_F(ProxyTest, SettingDisablesTheProxy) {
  start_server_and_proxy();
  config_.settings.use_proxy = false;
  ASSERT_TRUE(is_echoed(open_stream()));
  EXPECT_EQ(shard_->get_client_count(), 0);
}

TEST_F(ProxyTest, SecondProxyIsRefused) {
  start_proxy();
  EXPECT_EQ(create_proxy_listener(config_.cluster_id).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(find_proxy_process_id(config_), getpid());
}

TEST_F(ProxyTest, ConnectionFailureReachesTheClient) {
  start_proxy();
  Endpoint& client = open_stream();
  EXPECT_FALSE(is_echoed(client));
  EXPECT_EQ(client.close_reason.code(), StatusCode::kUnavailable);
  EXPECT_THAT(client.close_reason.message(), HasSubstr("refused"));
  EXPECT_EQ(shard_->get_server_link_count(), 0);
}

TEST_F(ProxyTest, SilentServerLinkIsReplacedAndClosesAfterItsLastStream) {
  const SocketAddress address = unwrap(resolve_address(unwrap(split_address(address_))));
  const FileDescriptor silent_listener = unwrap(create_listening_socket(address));
  start_proxy();
  Endpoint& first_client = open_stream();
  ASSERT_TRUE(wait_until([&] { return shard_->get_server_link_count() == 1; }));
  run_for(ProxyShard::kMaxServerSilence);
  open_stream();
  ASSERT_TRUE(wait_until([&] { return shard_->get_server_link_count() == 2; }));
  EXPECT_FALSE(first_client.is_closed());
  first_client.connection.reset();
  EXPECT_TRUE(wait_until([&] { return shard_->get_server_link_count() == 1; }));
}

TEST_F(ProxyTest, ServerWithoutLinksIsReachedDirectly) {
  on_server_message_ = [](Endpoint& endpoint, ByteView message) {
    endpoint.send_message(is_link_hello(message) ? "refusal" : message);
  };
  start_server_and_proxy({});
  Network& network = create_client();
  EXPECT_FALSE(is_echoed(connect_client(network, address_)));
  EXPECT_TRUE(is_echoed(connect_client(network, address_)));
}

TEST_F(ProxyTest, ClosedListenerKeepsItsStreamsAndRefusesNewOnes) {
  start_server_and_proxy();
  Endpoint& client = open_stream();
  ASSERT_TRUE(is_echoed(client));
  listener_.reset();
  EXPECT_FALSE(is_echoed(open_stream()));
  EXPECT_TRUE(is_echoed(client));
}

TEST_F(ProxyTest, StreamsHaveOnlyTheClientCredential) {
  enable_tls();
  start_server_and_proxy();
  ASSERT_TRUE(is_echoed(open_stream()));
  EXPECT_EQ(shard_->get_server_link_count(), 1);
  EXPECT_EQ(accepted_[0].connection->get_peer_credential(), Credential::kClient);
}

TEST_F(ProxyTest, ClientWithoutTheTokenIsRefused) {
  enable_tls();
  start_server_and_proxy();
  for (const Bytes& token : {Bytes(), Bytes(kTokenBytes, 'x')}) {
    EXPECT_TRUE(
        wait_until_socket_closes(connect_raw_client(encode_open_frame(), {.token = token})));
  }
  EXPECT_EQ(shard_->get_server_link_count(), 0);
}

TEST_F(ProxyTest, InvalidFrameClosesOnlyItsLink) {
  start_server_and_proxy();
  Endpoint& live_client = open_stream();
  ASSERT_TRUE(is_echoed(live_client));
  const Bytes large_payload(kMaxFramePayloadBytes + 1, 'x');
  const std::vector<Bytes> frames = {
      encode(Bytes()),
      encode(Bytes("\x02short")),
      encode(UINT32_MAX),
      encode_frame(LinkFrame{LinkFrameType{0}, 1}),
      encode_frame(LinkFrame{LinkFrameType{99}, 1}),
      encode_frame(LinkFrame{LinkFrameType::kData, 1, 0, large_payload}),
      encode_frame(LinkFrame{LinkFrameType::kClose, 1, 0}),
      encode_frame(LinkFrame{LinkFrameType::kClose, 1, 256}),
      encode_frame(LinkFrame{LinkFrameType::kCredit, 1, UINT32_MAX}),
      encode_open_frame(),
  };
  for (const Bytes& frame : frames) {
    SCOPED_TRACE(&frame - frames.data());
    EXPECT_TRUE(wait_until_socket_closes(connect_raw_client(encode_open_frame() + frame)));
    const FileDescriptor server_socket = connect_raw_socket(address_);
    send_repeatedly(server_socket, encode_frame(LinkHello{}) + encode_open_frame() + frame, 1);
    EXPECT_TRUE(wait_until_socket_closes(server_socket));
  }
  EXPECT_TRUE(wait_until_socket_closes(connect_raw_client("", {.version = kLinkVersion + 1})));
  EXPECT_TRUE(wait_until_socket_closes(connect_raw_client(
      encode_open_frame() + encode_frame(LinkFrame{LinkFrameType::kCredit, 1, 1}))));
  EXPECT_TRUE(is_echoed(live_client));
}

TEST_F(ProxyTest, ClientThatExceedsItsWindowIsClosed) {
  const SocketAddress address = unwrap(resolve_address(unwrap(split_address(address_))));
  const FileDescriptor silent_listener = unwrap(create_listening_socket(address));
  start_proxy();
  const FileDescriptor descriptor = connect_raw_client(encode_open_frame());
  const Bytes payload(kMaxFramePayloadBytes, 'x');
  send_repeatedly(descriptor, encode_frame(LinkFrame{LinkFrameType::kData, 1, 0, payload}),
                  kStreamWindowBytes / payload.size() + 1);
  EXPECT_TRUE(wait_until_socket_closes(descriptor));
}

TEST_F(ProxyTest, ServerRefusesStreamsAboveItsLimit) {
  start_server({.accepts_streams = true});
  const FileDescriptor descriptor = connect_raw_socket(address_);
  Bytes frames = encode_frame(LinkHello{});
  for (StreamId id = 1; id <= StreamAcceptor::kMaxConnectionCount; ++id) {
    frames += encode_frame(LinkFrame{LinkFrameType::kOpen, id});
  }
  send_repeatedly(descriptor, frames, 1);
  // The link is itself a connection.
  EXPECT_TRUE(
      wait_until([&] { return accepted_.size() == StreamAcceptor::kMaxConnectionCount - 1; }));
  run_for(50ms);
  EXPECT_EQ(accepted_.size(), StreamAcceptor::kMaxConnectionCount - 1);
}

}  // namespace
}  // namespace minitx
