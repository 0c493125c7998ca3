#include "links/routed_network.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "config/address.h"
#include "links/quorum_check_stream.h"
#include "links/stream_connection.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr int kMaxSearchIntervalFactor = 16;

class IdleHandler final : public ConnectionHandler {
  void handle_message(ByteView /*message*/) override {}
  void handle_close(const Status& /*reason*/) override {}
};

// Returns an empty string if `address` is malformed.
std::string find_host(std::string_view address) {
  const auto parsed_address = split_address(address);
  return parsed_address.ok() ? parsed_address->host : "";
}

}  // namespace

ConnectionHandler& get_idle_handler() {
  // Never destroyed, because clients may outlive static objects.
  static IdleHandler& handler = *new IdleHandler;
  return handler;
}

class RoutedNetwork::ProxyLink final : public Link {
 public:
  ProxyLink(RoutedNetwork& network, std::unique_ptr<Connection> connection)
      : Link(network.scheduler_, Side::kConnecting, network.options_.timeouts),
        network_(network),
        transport_(*connection) {
    if (network.ballot_tag_ != 0) publish_ballot_tag();
    set_connection(std::move(connection), network.options_.cluster_id, network.options_.token);
  }

  using Link::end_streams;
  using Link::send_frame;
  void publish_ballot_tag() {
    transport_.publish_ballot_tag(network_.ballot_tag_, network_.log_end_);
  }
  PublishedReceipt get_receipt() const { return transport_.get_peer_receipt(); }
  // Afterwards the proxy sends no receipt that counts.
  void withdraw_ballot_tag() { transport_.publish_ballot_tag(0, {}); }

  bool is_relay_busy() const { return is_relay_busy_; }

 private:
  void handle_establishment() override { network_.is_proxy_trusted_ = true; }

  bool handle_open(StreamId stream_id, const StreamRequest& request) override {
    if (request.kind == StreamKind::kMonitor) return true;
    const auto listener = network_.listeners_.find(request.address);
    if (listener == network_.listeners_.end()) {
      refuse_stream(stream_id, {kNoRouteCode, "the server no longer listens"});
      return true;
    }
    auto stream = std::make_unique<StreamConnection>(network_.streams_, request.credential);
    accept_stream(*stream, stream_id, request.traffic_class);
    // The copy survives a callback that destroys the listener.
    const std::shared_ptr<AcceptCallback> callback = listener->second;
    (*callback)(std::move(stream));
    return true;
  }

  bool handle_announcement(FrameType type, ByteView payload) override {
    const std::optional<bool> is_busy = decode<bool>(payload);
    if (type != FrameType::kLoad || !is_busy) return false;
    is_relay_busy_ = *is_busy;
    return true;
  }

  void handle_failure(const Status& reason) override {
    // The load may be the cause, and moving every connection back and forth would add to it.
    uint32_t& backoff_count = network_.search_backoff_count_;
    backoff_count = has_timed_out() ? backoff_count + is_established() : 0;
    network_.detach_from_proxy(reason);
  }

  RoutedNetwork& network_;
  Connection& transport_;
  bool is_relay_busy_ = false;
};

// An outgoing connection. While it is direct, it is also the stream of its own probes.
class RoutedNetwork::RoutedConnection final : public Connection,
                                              public LinkStream,
                                              private ConnectionHandler {
 public:
  RoutedConnection(RoutedNetwork& network, std::string address, ConnectionHandler& handler)
      : network_(network), handler_(&handler), address_(std::move(address)) {
    if (network.links_.empty() || !network.is_proxy_trusted_ || find_host(address_).empty()) {
      connect_directly({});
      return;
    }
    auto stream = std::make_unique<StreamConnection>(
        network.streams_, address_, [this](ByteView frames) { connect_directly(frames); });
    stream->set_handler(handler);
    network.open_stream(*stream, address_, StreamKind::kConnection);
    transport_ = std::move(stream);
  }

  ~RoutedConnection() override { stop_probing(); }

  void set_handler(ConnectionHandler& handler) override {
    handler_ = &handler;
    if (direct_id_ == 0) transport_->set_handler(handler);
  }
  char* append_message(size_t size) override { return transport_->append_message(size); }
  size_t get_queued_bytes() const override { return transport_->get_queued_bytes(); }
  bool check_send_capacity(size_t message_bytes, size_t max_queued_bytes) override {
    const bool has_capacity = transport_->check_send_capacity(message_bytes, max_queued_bytes);
    was_congested_ |= !has_capacity;
    return has_capacity;
  }
  void set_large_input_paused(bool is_paused) override {
    transport_->set_large_input_paused(is_paused);
  }
  void exempt_from_memory_limit() override {
    is_exempt_ = true;
    transport_->exempt_from_memory_limit();
  }
  Credential get_peer_credential() const override { return transport_->get_peer_credential(); }
  std::unique_ptr<QuorumCheck> open_quorum_check(const Quorum& quorum,
                                                 QuorumCheckHandler& handler) override {
    if (network_.links_.empty() || !network_.is_proxy_trusted_) return nullptr;
    const StreamId companion_id =
        direct_id_ == 0 ? static_cast<StreamConnection&>(*transport_).get_stream_id() : 0;
    return std::make_unique<QuorumCheckStream>(network_.select_link(find_host(address_)),
                                               CheckRequest{companion_id, quorum}, handler);
  }

  void send_probe() {
    if (get_link() == nullptr && !find_host(address_).empty()) {
      network_.open_stream(*this, address_, StreamKind::kProbe);
    }
  }

 private:
  void handle_message(ByteView message) override { handler_->handle_message(message); }
  void handle_drain() override { handler_->handle_drain(); }
  void handle_partial_message(size_t message_bytes) override {
    handler_->handle_partial_message(message_bytes);
  }
  void handle_close(const Status& reason) override {
    stop_probing();
    timer_->cancel();
    transport_->set_handler(get_idle_handler());
    handler_->handle_close(reason);
  }

  void stop_probing() {
    if (get_link() != nullptr) get_link()->close_stream(*this, {StatusCode::kUnavailable, ""});
    network_.direct_connections_.erase(direct_id_);
  }

  void connect_directly(ByteView frames) {
    transport_ = network_.direct_network_->connect(address_, *this);
    if (is_exempt_) transport_->exempt_from_memory_limit();
    for (Decoder decoder(frames); !decoder.get_remainder().empty();) {
      ByteView message;
      MINITX_CHECK(decoder.read(message), "incomplete message: frame_bytes={}", frames.size());
      message.copy(transport_->append_message(message.size()), message.size());
    }
    direct_id_ = ++network_.last_direct_id_;
    network_.direct_connections_.emplace(direct_id_, this);
    network_.schedule_search();
    timer_ = std::make_unique<Timer>(network_.scheduler_);
    // The owner may await a drain call of the stream.
    if (was_congested_) timer_->defer([this] { handler_->handle_drain(); });
  }

  bool handle_data(ByteView /*payload*/) override { return false; }
  bool handle_credit(uint32_t /*credit_bytes*/) override { return false; }
  ByteView peek_output() override { return {}; }
  void consume_output(size_t /*size*/) override {}

  void handle_end(const Status& reason) override {
    if (!reason.ok()) return;
    stop_probing();
    // A client moves all its connections at once, so that a minitransaction is interrupted only
    // once. A primary that left all its followers at once would be deposed.
    const Duration interval = network_.options_.search_interval;
    const Duration delay = network_.options_.traffic_class == TrafficClass::kClient
                               ? Duration::zero()
                               : Duration(network_.scheduler_.generate_random() % interval.count());
    timer_->start_after(delay, [this] {
      handle_close({StatusCode::kUnavailable, "the connection moves to the proxy"});
    });
  }

  std::unique_ptr<Connection> transport_;
  bool was_congested_ = false;
  bool is_exempt_ = false;  // From the memory limit.
  RoutedNetwork& network_;
  ConnectionHandler* handler_;
  const std::string address_;
  // These two fields are set once the connection is direct.
  uint64_t direct_id_ = 0;
  std::unique_ptr<Timer> timer_;
};

class RoutedNetwork::RoutedListener final : public Listener {
 public:
  RoutedListener(RoutedNetwork& network, std::string address, std::unique_ptr<Listener> listener)
      : network_(network), address_(std::move(address)), direct_listener_(std::move(listener)) {}
  ~RoutedListener() override { network_.listeners_.erase(address_); }

  Status check_capacity(int extra_count) override {
    return direct_listener_ ? direct_listener_->check_capacity(extra_count) : Status();
  }

 private:
  RoutedNetwork& network_;
  const std::string address_;
  const std::unique_ptr<Listener> direct_listener_;
};

RoutedNetwork::RoutedNetwork(Scheduler& scheduler, std::shared_ptr<Network> direct_network,
                             ProxyConnector connect_to_proxy, RoutingOptions options)
    : scheduler_(scheduler),
      direct_network_(std::move(direct_network)),
      connect_to_proxy_(std::move(connect_to_proxy)),
      options_(std::move(options)),
      streams_(scheduler, options_.limits) {
  attach_to_proxy();
  // A proxy that appears later must first answer.
  is_proxy_trusted_ = !links_.empty();
}

RoutedNetwork::~RoutedNetwork() = default;

std::unique_ptr<Connection> RoutedNetwork::connect(const std::string& address,
                                                   ConnectionHandler& handler) {
  if (is_neighbor(address)) return direct_network_->connect(address, handler);
  return connect_through_proxy(address, handler);
}

std::unique_ptr<Connection> RoutedNetwork::connect_through_proxy(const std::string& address,
                                                                 ConnectionHandler& handler) {
  return std::make_unique<RoutedConnection>(*this, address, handler);
}

bool RoutedNetwork::should_relay_locally(const std::string& address) const {
  return (options_.always_relays_locally ||
          std::ranges::any_of(links_, &ProxyLink::is_relay_busy)) &&
         is_neighbor(address);
}

void RoutedNetwork::send_to_delegate_factories(ByteView message) {
  for (const auto& link : links_) link->send_frame({FrameType::kDelegateFactory}, message);
}

bool RoutedNetwork::is_neighbor(const std::string& address) const {
  if (options_.traffic_class != TrafficClass::kServer) return false;
  const std::string host = find_host(address);
  return is_loopback_host(host) || std::ranges::any_of(listeners_, [&](const auto& listener) {
           return find_host(listener.first) == host;
         });
}

StatusOr<std::unique_ptr<Listener>> RoutedNetwork::listen(const std::string& address,
                                                          AcceptCallback callback) {
  auto shared_callback = std::make_shared<AcceptCallback>(std::move(callback));
  MINITX_ASSIGN_OR_RETURN(
      auto listener,
      direct_network_->listen(address, [shared_callback](std::unique_ptr<Connection> connection) {
        (*std::shared_ptr(shared_callback))(std::move(connection));
      }));
  listeners_[address] = shared_callback;
  for (const auto& link : links_) link->send_frame({FrameType::kListen}, address);
  if (links_.empty()) schedule_search();
  return std::unique_ptr<Listener>(
      std::make_unique<RoutedListener>(*this, address, std::move(listener)));
}

std::unique_ptr<ServerMonitor> RoutedNetwork::monitor_server(const std::string& address,
                                                             ServerMonitor::Callback on_change) {
  auto monitor = std::make_unique<MonitorStream>(monitors_, address, std::move(on_change),
                                                 [this] { schedule_search(); });
  links_.empty() ? schedule_search() : open_stream(*monitor, address, StreamKind::kMonitor);
  return monitor;
}

void RoutedNetwork::prepare_route(const std::string& address) {
  const std::string host = find_host(address);
  if (host.empty() || !prepared_addresses_.try_emplace(host, address).second) return;
  direct_network_->prepare_route(address);
  if (!links_.empty()) select_link(host).send_frame({FrameType::kRoute}, address);
}

void RoutedNetwork::publish_ballot_tag(BallotTag tag, LogEnd log_end) {
  ballot_tag_ = tag;
  log_end_ = log_end;
  for (const auto& link : links_) link->publish_ballot_tag();
}

uint64_t RoutedNetwork::find_acknowledged_lsn(uint64_t grant_id) const {
  for (const auto& link : links_) {
    const PublishedReceipt receipt = link->get_receipt();
    if (receipt.grant_id == grant_id) return receipt.synced_lsn;
  }
  for (const auto& [index, receipt] : former_receipts_) {
    if (receipt.grant_id == grant_id) return receipt.synced_lsn;
  }
  return 0;
}

void RoutedNetwork::attach_to_proxy() {
  for (auto& connection : connect_to_proxy_()) {
    auto& link = links_.emplace_back(std::make_unique<ProxyLink>(*this, std::move(connection)));
    for (const auto& [address, callback] : listeners_) {
      link->send_frame({FrameType::kListen}, address);
    }
  }
  if (links_.empty()) return;
  for (const auto& [host, address] : prepared_addresses_) {
    select_link(host).send_frame({FrameType::kRoute}, address);
  }
}

void RoutedNetwork::detach_from_proxy(const Status& reason) {
  is_proxy_trusted_ = false;
  for (size_t index = 0; index < links_.size() && ballot_tag_ != 0; ++index) {
    links_[index]->withdraw_ballot_tag();
    const PublishedReceipt receipt = links_[index]->get_receipt();
    if (receipt.grant_id != 0) former_receipts_[index] = receipt;
  }
  for (const auto& link : std::exchange(links_, {})) link->end_streams(reason);
  search_timer_.cancel();
  schedule_search();
}

// All the servers of a host choose the same relay for another host, so that they share one link.
RoutedNetwork::ProxyLink& RoutedNetwork::select_link(const std::string& host) {
  size_t hash = 0;
  for (const char character : host) hash = hash * 31 + static_cast<uint8_t>(character);
  return *links_[hash % links_.size()];
}

void RoutedNetwork::open_stream(LinkStream& stream, const std::string& address, StreamKind kind) {
  select_link(find_host(address))
      .open_stream(stream, {options_.credential, options_.traffic_class, kind, address});
}

void RoutedNetwork::schedule_search() {
  if (search_timer_.is_pending()) return;
  const Duration interval = options_.search_interval;
  search_timer_.start_after(draw_backoff(scheduler_, interval, search_backoff_count_,
                                         interval * kMaxSearchIntervalFactor),
                            [this] { search_routes(); });
}

void RoutedNetwork::search_routes() {
  if (links_.empty()) {
    attach_to_proxy();
  } else {
    search_backoff_count_ = direct_connections_.empty() ? 0 : search_backoff_count_ + 1;
  }
  if (!links_.empty()) {
    for (const auto& [id, connection] : direct_connections_) connection->send_probe();
    for (MonitorStream* monitor : monitors_) {
      if (monitor->get_link() != nullptr) continue;
      open_stream(*monitor, monitor->get_address(), StreamKind::kMonitor);
    }
  }
  if (links_.empty() || !direct_connections_.empty()) schedule_search();
}

}  // namespace minitx
