// Runs streams from a client through a relay to an echo server, in memory, while links fail and
// receive arbitrary frames.
#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <deque>
#include <list>

#include "base/errors.h"
#include "proxy/relay_link.h"
#include "runtime/event_loop.h"
#include "runtime/stream_acceptor.h"
#include "runtime/stream_link.h"

namespace minitx {
namespace {

// Keeps its output until the fuzzer passes it on.
class MemoryConnection final : public FramedConnection {
 public:
  MemoryConnection(ConnectionSet& set, bool is_accepted)
      : FramedConnection(set, is_accepted,
                         is_accepted ? FlushPhase::kAccepted : FlushPhase::kOutgoing) {}
  ~MemoryConnection() override { close_connection(); }

  Credential get_peer_credential() const override { return Credential::kClient; }
  std::string get_peer_name() const override { return "memory"; }
  void write_output() override {}
  using FramedConnection::deliver_messages;

  Bytes take_output() {
    Bytes output;
    for (ByteQueue& queue = get_send_queue(); !queue.is_empty();) {
      output += queue.get_front();
      queue.remove_prefix(queue.get_front().size());
    }
    return output;
  }

 private:
  void close_transport() override {}
  void resume_input() override {}
};

class ClientLink final : public StreamLink {
 public:
  using StreamLink::StreamLink;

 private:
  void handle_link_close(const Status& /*reason*/) override {}
};

class Relay final : public RelayLink {
 public:
  using RelayLink::set_connection;

  Relay* server_link = nullptr;

 private:
  Status check_hello(ByteView message) override { return decode_link_hello(message).status(); }
  void handle_close(const Status& reason) override { close_streams(make_close_frame(0, reason)); }

  bool handle_open_frame(const LinkFrame& frame) override {
    if (server_link == nullptr || frame.stream_id <= last_stream_id_) return false;
    last_stream_id_ = frame.stream_id;
    send_link_message(server_link->get_connection(), frame);
    join_streams(*this, frame.stream_id, *server_link, frame.stream_id);
    return true;
  }

  StreamId last_stream_id_ = 0;
};

void send_bytes(Connection& connection, ByteView message) {
  message.copy(connection.append_message(message.size()), message.size());
}

struct EchoStream final : ConnectionHandler {
  void handle_message(ByteView message) override { send_bytes(*connection, message); }
  void handle_close(const Status& /*reason*/) override { connection.reset(); }

  std::unique_ptr<Connection> connection;
};

struct ClientStream final : ConnectionHandler {
  void handle_message(ByteView message) override {
    const bool is_expected = !expected_messages.empty() && expected_messages.front() == message;
    has_wrong_echo |= !is_expected;
    if (is_expected) expected_messages.pop_front();
  }
  void handle_close(const Status& /*reason*/) override { connection.reset(); }

  std::unique_ptr<Connection> connection;
  std::deque<Bytes> expected_messages;
  bool has_wrong_echo = false;
};

class LinkChain {
 public:
  explicit LinkChain(EventLoop& loop) : loop_(loop), set_(loop, {}), acceptor_(set_) {
    client_link_.emplace(set_, create_connection(0), ByteView());
    relays_[0].set_connection(create_connection(1));
    relays_[0].server_link = &relays_[1];
    relays_[1].set_connection(create_connection(2));
    acceptor_.add_connection(create_connection(3), accept_callback_);
  }

  void run_step(FuzzedDataProvider& input) {
    const auto selector = input.ConsumeIntegral<uint8_t>();
    const size_t index = selector % 4;
    switch (selector / 4 % 8) {
      case 0:
        return client_streams_[index].connection.reset();
      case 1:
        return inject_frame(index, input);
      case 2:
        is_faulty_ = true;
        if (auto* end = find_end(index)) end->fail({StatusCode::kUnavailable, "injected"});
        return;
      case 3:
      case 4:
        return send_request(client_streams_[index], input);
      default:
        transfer_output(index);
    }
  }

  // Without a fault, every request of an open stream must come back unchanged and in order.
  void check_echoes() {
    for (bool has_output = true; has_output;) {
      has_output = false;
      for (size_t index = 0; index < end_ids_.size(); ++index) has_output |= transfer_output(index);
    }
    for (const ClientStream& stream : client_streams_) {
      const size_t missing_count = stream.connection ? stream.expected_messages.size() : 0;
      MINITX_CHECK(is_faulty_ || (!stream.has_wrong_echo && missing_count == 0),
                   "has_wrong_echo={} missing_count={}", stream.has_wrong_echo, missing_count);
    }
  }

 private:
  // The ends 0 and 1 form the client's link, and 2 and 3 the server's.
  std::unique_ptr<MemoryConnection> create_connection(size_t index) {
    auto connection = std::make_unique<MemoryConnection>(set_, index % 2 == 1);
    end_ids_[index] = connection->get_id();
    return connection;
  }

  // Returns nullptr if the end is closed.
  MemoryConnection* find_end(size_t index) {
    auto* end = static_cast<MemoryConnection*>(set_.find_connection(end_ids_[index]));
    return end == nullptr || end->is_closed() ? nullptr : end;
  }

  // Returns whether there was output.
  bool transfer_output(size_t index) {
    loop_.flush();
    MemoryConnection* source = find_end(index);
    const Bytes output = source == nullptr ? Bytes() : source->take_output();
    if (MemoryConnection* target = find_end(index ^ 1)) target->deliver_messages(output);
    return !output.empty();
  }

  void send_request(ClientStream& stream, FuzzedDataProvider& input) {
    if (stream.connection == nullptr) {
      stream.expected_messages.clear();
      stream.connection = client_link_->open_stream("server");
      stream.connection->set_handler(stream);
      // Only a stream's first message is limited to kMaxFirstMessageBytes.
      send_bytes(*stream.connection, stream.expected_messages.emplace_back("first"));
    }
    const auto byte = input.ConsumeIntegral<uint8_t>();
    const size_t size = byte < 250 ? byte : (byte - 249) * (kStreamWindowBytes / 4);
    send_bytes(*stream.connection, stream.expected_messages.emplace_back(size, byte));
  }

  void inject_frame(size_t index, FuzzedDataProvider& input) {
    is_faulty_ = true;
    LinkFrame frame;
    frame.type = static_cast<LinkFrameType>(input.ConsumeIntegralInRange(0, 8));
    frame.stream_id = input.ConsumeIntegralInRange(0, 15);
    frame.value = input.PickValueInArray({0U, 1U, 6U, 255U, kStreamWindowBytes, UINT32_MAX});
    const std::string payload = input.ConsumeRandomLengthString(16);
    frame.payload = payload;
    if (MemoryConnection* end = find_end(index)) end->deliver_messages(encode(encode(frame)));
  }

  void accept_stream(std::unique_ptr<Connection> connection) {
    EchoStream& stream = server_streams_.emplace_back();
    stream.connection = std::move(connection);
    stream.connection->set_handler(stream);
  }

  EventLoop& loop_;
  ConnectionSet set_;
  std::array<ConnectionId, 4> end_ids_{};
  std::list<EchoStream> server_streams_;
  std::shared_ptr<Network::AcceptCallback> accept_callback_ =
      std::make_shared<Network::AcceptCallback>(
          [this](std::unique_ptr<Connection> connection) { accept_stream(std::move(connection)); });
  StreamAcceptor acceptor_;
  std::array<Relay, 2> relays_;
  std::optional<ClientLink> client_link_;
  std::array<ClientStream, 4> client_streams_;
  bool is_faulty_ = false;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::unique_ptr<EventLoop> kLoop = *EventLoop::create();
  FuzzedDataProvider input(data, size);
  LinkChain chain(*kLoop);
  while (input.remaining_bytes() > 0) chain.run_step(input);
  chain.check_echoes();
  return 0;
}

}  // namespace minitx
