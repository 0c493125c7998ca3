#include "simulated_env/network.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "base/errors.h"
#include "simulated_env/process.h"

namespace minitx {
namespace {

constexpr int kLargeMessagePartCount = 16;

}  // namespace

// One end of a connection.
struct SimulatedNetwork::Socket {
  struct Message {
    WorldTime arrival_time;
    Bytes data;
  };

  uint64_t id = 0;
  // Null once the socket is closed.
  SimulatedProcess* process = nullptr;
  HostIndex host = 0;
  HostIndex peer_host = 0;
  ConnectionHandler* handler = nullptr;
  bool is_established = false;
  std::weak_ptr<Socket> peer;
  BallotTag ballot_tag = 0;
  LogEnd log_end;
  PublishedReceipt peer_receipt;
  // The peer's machine lost power, so it answers the next message with a reset.
  bool has_lost_peer = false;
  std::vector<Bytes> unsent_messages;
  size_t unsent_bytes = 0;
  // If set, the handler awaits handle_drain, which is due at this many queued bytes.
  std::optional<size_t> drain_bytes;

  std::deque<Message> inbound_messages;
  size_t inbound_bytes = 0;
  WorldTime last_arrival_time{0};
  bool is_held = false;
  // If set, the close arrives after inbound_messages, at last_arrival_time.
  const char* close_reason = nullptr;
  // The close is a local event, which no partition holds.
  bool is_reset = false;
};

class SimulatedNetwork::SocketConnection final : public Connection {
 public:
  SocketConnection(SimulatedNetwork& network, SocketPointer socket)
      : network_(network), socket_(std::move(socket)) {}
  ~SocketConnection() override {
    network_.send_messages(*socket_);
    network_.close_socket(*socket_);
  }

  void set_handler(ConnectionHandler& handler) override { socket_->handler = &handler; }

  char* append_message(size_t size) override {
    MINITX_CHECK(size <= kMaxMessageBytes, "size={} limit={}", size, kMaxMessageBytes);
    if (socket_->process == nullptr) {
      socket_->unsent_messages.clear();
    } else if (socket_->unsent_messages.empty()) {
      socket_->process->post_send(
          [&network = network_, socket = socket_] { network.send_messages(*socket); });
    }
    if (socket_->process != nullptr) socket_->process->charge_message(size);
    socket_->unsent_bytes += size;
    return socket_->unsent_messages.emplace_back(size, '\0').data();
  }

  size_t get_queued_bytes() const override { return network_.get_queued_bytes(*socket_); }

  bool check_send_capacity(size_t /*message_bytes*/, size_t max_queued_bytes) override {
    if (get_queued_bytes() < max_queued_bytes) return true;
    socket_->drain_bytes = max_queued_bytes / 2;
    return false;
  }

  Credential get_peer_credential() const override {
    return network_.client_hosts_.contains(socket_->peer_host) ? Credential::kClient
                                                               : Credential::kCluster;
  }

  void publish_ballot_tag(BallotTag tag, LogEnd log_end) override {
    socket_->ballot_tag = tag;
    socket_->log_end = log_end;
  }
  LogEnd get_peer_log_end() const override {
    const SocketPointer peer = socket_->peer.lock();
    return peer ? peer->log_end : LogEnd();
  }
  BallotTag get_peer_ballot_tag() const override {
    const SocketPointer peer = socket_->peer.lock();
    return peer && peer->process != nullptr ? peer->ballot_tag : 0;
  }
  void publish_receipt(const PublishedReceipt& receipt) override {
    if (const SocketPointer peer = socket_->peer.lock()) peer->peer_receipt = receipt;
  }
  PublishedReceipt get_peer_receipt() const override { return socket_->peer_receipt; }

 private:
  SimulatedNetwork& network_;
  SocketPointer socket_;
};

class SimulatedNetwork::SocketListener final : public Listener {
 public:
  explicit SocketListener(Port& port) : port_(port), accept_(port.accept) {}
  ~SocketListener() override {
    if (port_.accept == accept_) port_ = {.host = port_.host};
  }

 private:
  Port& port_;
  std::shared_ptr<Network::AcceptCallback> accept_;
};

void SimulatedNetwork::block_link(const std::string& source_host,
                                  const std::string& destination_host) {
  blocked_links_.insert({get_host_index(source_host), get_host_index(destination_host)});
}

void SimulatedNetwork::unblock_link(const std::string& source_host,
                                    const std::string& destination_host) {
  blocked_links_.extract({get_host_index(source_host), get_host_index(destination_host)});
  retry_held_operations();
}

void SimulatedNetwork::partition_hosts(const std::string& first_host,
                                       const std::string& second_host) {
  block_link(first_host, second_host);
  block_link(second_host, first_host);
}

void SimulatedNetwork::heal_partitions() {
  blocked_links_.clear();
  retry_held_operations();
}

void SimulatedNetwork::reset_connections(const std::string& host, double probability) {
  const HostIndex host_index = get_host_index(host);
  for (const auto& [id, socket] : sockets_) {
    if (socket->host == host_index && world_.get_random().draw_chance(probability)) {
      reset_socket(socket, "connection reset");
    }
  }
}

HostIndex SimulatedNetwork::get_host_index(const std::string& host) {
  const auto [entry, is_new] = host_indexes_.try_emplace(host, host_indexes_.size());
  if (is_new) {
    host_names_.push_back(host);
    is_host_powered_.push_back(true);
  }
  return entry->second;
}

HostIndex SimulatedNetwork::power_on_host(const std::string& host) {
  const HostIndex host_index = get_host_index(host);
  if (!is_host_powered_[host_index]) {
    is_host_powered_[host_index] = true;
    retry_held_operations();
  }
  return host_index;
}

void SimulatedNetwork::remove_process(SimulatedProcess& process, Termination termination) {
  const bool is_silent = termination == Termination::kPowerLoss;
  if (is_silent) is_host_powered_[process.get_host_index()] = false;
  for (auto& [address, port] : ports_) {
    if (port.process == &process) port = {.host = port.host};
  }
  for (auto entry = sockets_.begin(); entry != sockets_.end();) {
    const SocketPointer socket = (entry++)->second;
    if (socket->process != &process) continue;
    const SocketPointer peer = socket->peer.lock();
    if (peer && (is_silent || world_.get_random().draw_chance(options_.loss_on_kill_probability))) {
      drop_random_suffix(*peer);
    }
    if (peer && is_silent) {
      socket->peer.reset();
      peer->has_lost_peer = true;
      world_.schedule_task(options_.keepalive_timeout,
                           [this, peer] { reset_socket(peer, "keepalive timeout"); });
    }
    close_socket(*socket);
  }
}

std::unique_ptr<Connection> SimulatedNetwork::connect(SimulatedProcess& process,
                                                      const std::string& address,
                                                      ConnectionHandler& handler) {
  const SocketPointer socket = create_socket(process);
  socket->handler = &handler;
  // The handshake takes a round trip.
  const Duration delay = 2 * (draw_arrival_time() - world_.get_time());
  world_.schedule_task(delay, [this, socket, address] { open_connection(socket, address); });
  return std::make_unique<SocketConnection>(*this, socket);
}

StatusOr<std::unique_ptr<Listener>> SimulatedNetwork::listen(SimulatedProcess& process,
                                                             const std::string& address,
                                                             Network::AcceptCallback callback) {
  Port& port = ports_[address];
  if (port.process != nullptr) {
    return make_error(StatusCode::kUnavailable, "address in use: address={}", address);
  }
  port = {process.get_host_index(), &process,
          std::make_shared<Network::AcceptCallback>(std::move(callback))};
  return std::unique_ptr<Listener>(std::make_unique<SocketListener>(port));
}

SimulatedNetwork::SocketPointer SimulatedNetwork::create_socket(SimulatedProcess& process) {
  auto socket = std::make_shared<Socket>();
  socket->id = ++socket_count_;
  socket->host = socket->peer_host = process.get_host_index();
  if (process.is_alive()) {
    socket->process = &process;
    sockets_.emplace(socket->id, socket);
  }
  return socket;
}

bool SimulatedNetwork::is_reachable(HostIndex source, HostIndex destination) const {
  return is_host_powered_[destination] && !blocked_links_.contains({source, destination});
}

WorldTime SimulatedNetwork::draw_arrival_time() {
  return world_.get_time() + world_.get_random().draw_duration(options_.delay);
}

void SimulatedNetwork::notify_observers(const Socket& receiver, ByteView data, bool is_delivery) {
  for (Observer& observer : observers_) {
    observer({host_names_[receiver.peer_host], host_names_[receiver.host], data, is_delivery});
  }
}

void SimulatedNetwork::open_connection(const SocketPointer& client, const std::string& address) {
  if (client->process == nullptr || client->is_reset) return;
  const auto entry = ports_.find(address);
  if (entry == ports_.end()) return reset_socket(client, "connection refused");
  const Port& port = entry->second;
  if (!is_reachable(client->host, port.host) || !is_reachable(port.host, client->host)) {
    held_operations_.emplace_back([this, client, address] { open_connection(client, address); });
  } else if (port.process == nullptr) {
    reset_socket(client, "connection refused");
  } else {
    accept_connection(client, port);
  }
}

void SimulatedNetwork::accept_connection(const SocketPointer& client, const Port& port) {
  const SocketPointer server = create_socket(*port.process);
  server->peer = client;
  server->peer_host = client->host;
  client->peer = server;
  client->peer_host = server->host;
  client->is_established = server->is_established = true;
  port.process->post_event(world_.get_time(), [this, server, &port] {
    auto connection = std::make_unique<SocketConnection>(*this, server);
    // The copy survives a callback that destroys the listener.
    if (const auto accept = port.accept) (*accept)(std::move(connection));
  });
  client->process->post_send([this, client] { send_messages(*client); });
}

void SimulatedNetwork::send_messages(Socket& socket) {
  if (socket.process == nullptr || !socket.is_established || socket.unsent_messages.empty()) return;
  const SocketPointer peer = socket.peer.lock();
  if (std::exchange(socket.has_lost_peer, false)) {
    resend_to_lost_peer(sockets_.at(socket.id));
  } else if (peer && peer->process != nullptr && peer->close_reason == nullptr) {
    WorldTime arrival_time = std::max(peer->last_arrival_time, draw_arrival_time());
    schedule_delivery(peer, arrival_time);
    for (Bytes& data : socket.unsent_messages) {
      if (world_.get_random().draw_chance(options_.spike_probability)) {
        arrival_time += world_.get_random().draw_duration(options_.spike_delay);
        schedule_delivery(peer, arrival_time);
      }
      if (data.size() >= kLargeMessageBytes) {
        const auto report_part = [peer, size = data.size()] {
          if (peer->process != nullptr) peer->handler->handle_partial_message(size);
        };
        peer->process->post_event(world_.get_time(), report_part);
        if (options_.large_message_duration > Duration::zero()) {
          for (int part_index = 0; part_index < kLargeMessagePartCount; ++part_index) {
            peer->process->post_event(arrival_time, report_part);
            arrival_time += options_.large_message_duration / kLargeMessagePartCount;
          }
          schedule_delivery(peer, arrival_time);
        }
      }
      notify_observers(*peer, data, false);
      peer->inbound_messages.push_back({arrival_time, std::move(data)});
    }
    peer->inbound_bytes += socket.unsent_bytes;
    peer->last_arrival_time = arrival_time;
  }
  socket.unsent_messages.clear();
  socket.unsent_bytes = 0;
  report_drain(socket);
}

size_t SimulatedNetwork::get_queued_bytes(const Socket& socket) const {
  const SocketPointer peer = socket.peer.lock();
  const size_t in_flight = peer ? peer->inbound_bytes : 0;
  return socket.unsent_bytes + in_flight - std::min(in_flight, options_.socket_buffer_bytes);
}

void SimulatedNetwork::report_drain(Socket& socket) {
  if (!socket.drain_bytes || socket.process == nullptr ||
      get_queued_bytes(socket) > *socket.drain_bytes) {
    return;
  }
  socket.drain_bytes.reset();
  socket.process->post_event(world_.get_time(), [pointer = sockets_.at(socket.id)] {
    if (pointer->process != nullptr) pointer->handler->handle_drain();
  });
}

void SimulatedNetwork::close_socket(Socket& socket) {
  if (std::exchange(socket.process, nullptr) == nullptr) return;
  if (const SocketPointer peer = socket.peer.lock()) send_close(peer, "closed by peer");
  socket.inbound_messages.clear();
  sockets_.erase(socket.id);
}

void SimulatedNetwork::send_close(const SocketPointer& receiver, const char* reason) {
  if (receiver->close_reason != nullptr) return;
  receiver->close_reason = reason;
  receiver->last_arrival_time = std::max(receiver->last_arrival_time, draw_arrival_time());
  schedule_delivery(receiver, receiver->last_arrival_time);
}

// The peer learns of the reset when `socket` closes.
void SimulatedNetwork::reset_socket(const SocketPointer& socket, const char* reason) {
  if (const SocketPointer peer = socket->peer.lock()) drop_random_suffix(*peer);
  socket->inbound_messages.clear();
  socket->inbound_bytes = 0;
  socket->is_established = socket->is_held = false;
  socket->is_reset = true;
  socket->close_reason = reason;
  socket->last_arrival_time = world_.get_time();
  schedule_delivery(socket, world_.get_time());
}

void SimulatedNetwork::drop_random_suffix(Socket& receiver) {
  auto& messages = receiver.inbound_messages;
  const size_t kept_count = world_.get_random().draw_integer(0, messages.size());
  for (; messages.size() > kept_count; messages.pop_back()) {
    receiver.inbound_bytes -= messages.back().data.size();
  }
}

void SimulatedNetwork::schedule_delivery(const SocketPointer& receiver, WorldTime time) {
  if (receiver->process == nullptr) return;
  receiver->process->post_event(time, [this, receiver, time] { deliver_messages(receiver, time); });
}

void SimulatedNetwork::deliver_messages(const SocketPointer& receiver, WorldTime time) {
  if (receiver->process == nullptr || receiver->is_held) return;
  if (!receiver->is_reset && !is_reachable(receiver->peer_host, receiver->host)) {
    receiver->is_held = true;
    held_operations_.emplace_back([this, receiver] { retransmit_messages(receiver); });
    return;
  }
  auto& messages = receiver->inbound_messages;
  // Closing the socket clears `messages`.
  while (!messages.empty() && messages.front().arrival_time <= time) {
    const Bytes data = std::move(messages.front().data);
    messages.pop_front();
    receiver->inbound_bytes -= data.size();
    if (const SocketPointer sender = receiver->peer.lock()) report_drain(*sender);
    ++delivered_message_count_;
    receiver->process->charge_message(data.size());
    world_.add_to_digest(data);
    notify_observers(*receiver, data, true);
    if (editor_) {
      deliver_edited_messages(*receiver, data);
    } else {
      receiver->handler->handle_message(data);
    }
  }
  if (receiver->process != nullptr && receiver->close_reason != nullptr &&
      receiver->last_arrival_time <= time) {
    close_socket(*receiver);
    receiver->handler->handle_close({StatusCode::kUnavailable, receiver->close_reason});
  }
}

void SimulatedNetwork::deliver_edited_messages(Socket& receiver, ByteView data) {
  const MessageEvent event{host_names_[receiver.peer_host], host_names_[receiver.host], data, true};
  for (const Bytes& message : editor_(event)) {
    if (receiver.process != nullptr) receiver.handler->handle_message(message);
  }
}

void SimulatedNetwork::retransmit_messages(const SocketPointer& receiver) {
  receiver->is_held = false;
  if (is_reachable(receiver->peer_host, receiver->host) &&
      world_.get_random().draw_chance(options_.reset_after_partition_probability)) {
    reset_socket(receiver, "connection reset");
  } else {
    schedule_delivery(receiver, world_.get_time());
  }
}

void SimulatedNetwork::resend_to_lost_peer(const SocketPointer& socket) {
  if (socket->process == nullptr) return;
  if (is_reachable(socket->host, socket->peer_host)) {
    send_close(socket, "connection reset");
  } else {
    held_operations_.emplace_back([this, socket] { resend_to_lost_peer(socket); });
  }
}

void SimulatedNetwork::retry_held_operations() {
  for (Task& operation : std::exchange(held_operations_, {})) {
    world_.schedule_task(world_.get_random().draw_duration(options_.retransmission_delay),
                         std::move(operation));
  }
}

}  // namespace minitx
