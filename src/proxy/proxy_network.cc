#include "proxy/proxy_network.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "protocol/backoff.h"
#include "proxy/proxy_socket.h"
#include "runtime/stream_link.h"
#include "runtime/tcp_connection.h"

namespace minitx {
namespace {

constexpr int kMaxRetryDelayFactor = 32;

bool is_pong(ByteView message) {
  const std::optional<LinkFrame> frame = decode_link_frame(message);
  return frame && frame->type == LinkFrameType::kPong;
}

class ProxyNetwork final : public Network {
 public:
  ProxyNetwork(std::unique_ptr<TcpNetwork> network, const ClusterConfig& config, Bytes token,
               const ProxyClientOptions& options)
      : network_(std::move(network)),
        set_(network_->get_socket_set()),
        config_{.cluster_id = config.cluster_id,
                .credentials_directory = config.credentials_directory},
        token_(std::move(token)),
        options_(options) {}

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    if (!std::exchange(has_searched_, true)) is_link_in_use_ = open_link();
    if (!is_link_in_use_) return connect_without_proxy(address, handler);
    const auto bypass = bypass_deadlines_.find(address);
    if ((bypass != bypass_deadlines_.end() && get_time() < bypass->second) ||
        address.size() > kMaxFramePayloadBytes) {
      return network_->connect(address, handler);
    }
    auto stream = link_->open_stream(address);
    stream->set_handler(handler);
    return stream;
  }

  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    return network_->listen(address, std::move(callback));
  }

  void prepare_route(const std::string& address) override { network_->prepare_route(address); }

 private:
  class ProxyLink final : public StreamLink {
   public:
    ProxyLink(ProxyNetwork& network, std::unique_ptr<FramedConnection> connection)
        : StreamLink(network.set_, std::move(connection), network.token_),
          network_(network),
          silence_timer_(network.set_.get_loop()) {}

    void send_ping() {
      send_link_message(get_connection(), LinkFrame{LinkFrameType::kPing});
      const Duration timeout = network_.options_.ping_timeout;
      silence_timer_.start_after(timeout, [this, timeout] {
        network_.record_silence();
        get_connection().fail(make_error(
            StatusCode::kUnavailable, "the proxy does not answer: timeout_ms={}", timeout / 1ms));
      });
    }

   private:
    void handle_message(ByteView message) override {
      silence_timer_.cancel();
      const bool is_first_pong = !network_.is_link_in_use_ && is_pong(message);
      StreamLink::handle_message(message);
      if (is_first_pong) network_.return_to_proxy();
    }

    void handle_output() override {
      if (silence_timer_.is_pending()) return;
      silence_timer_.start_after(network_.options_.ping_delay, [this] { send_ping(); });
    }

    void handle_bypass_frame(const std::string& address) override {
      network_.bypass_deadlines_[address] = network_.get_time() + network_.options_.retry_delay;
    }

    void handle_link_close(const Status& /*reason*/) override { network_.close_link(); }

    ProxyNetwork& network_;
    Timer silence_timer_;
  };

  TimePoint get_time() { return set_.get_loop().get_time(); }

  std::unique_ptr<Connection> connect_without_proxy(const std::string& address,
                                                    ConnectionHandler& handler) {
    auto connection = network_->open_connection(address, handler);
    direct_ids_.push_back(connection->get_id());
    if (!search_timer_.is_pending()) schedule_search();
    return connection;
  }

  void schedule_search() {
    const Duration limit = options_.retry_delay * kMaxRetryDelayFactor;
    const Duration delay = draw_backoff(set_.get_loop(), options_.retry_delay,
                                        std::max(silence_count_, 1U) - 1, limit);
    search_timer_.start_after(delay, [this] { search_for_proxy(); });
  }

  // A stopped proxy still accepts connections, so only the answer to the ping counts.
  void search_for_proxy() {
    std::erase_if(direct_ids_,
                  [&](ConnectionId id) { return set_.find_connection(id) == nullptr; });
    if (link_ == nullptr && open_link()) link_->send_ping();
    schedule_search();
  }

  void return_to_proxy() {
    is_link_in_use_ = true;
    search_timer_.cancel();
    for (const ConnectionId id : std::exchange(direct_ids_, {})) {
      if (FramedConnection* connection = set_.find_connection(id)) {
        connection->fail({StatusCode::kUnavailable, "the client moves to the proxy"});
      }
    }
  }

  void record_silence() {
    if (!is_link_in_use_) return;
    const bool is_repeated =
        get_time() - link_open_time_ < options_.retry_delay * kMaxRetryDelayFactor;
    silence_count_ = is_repeated ? silence_count_ + 1 : 1;
  }

  // Returns false if no proxy listens.
  bool open_link() {
    StatusOr<ProxySocket> socket = connect_to_proxy(config_);
    if (!socket.ok()) return false;
    auto connection =
        std::make_unique<TcpConnection>(set_, get_proxy_socket_name(config_.cluster_id));
    connection->adopt_socket(std::move(socket->descriptor));
    link_ = std::make_unique<ProxyLink>(*this, std::move(connection));
    link_open_time_ = get_time();
    return true;
  }

  void close_link() {
    is_link_in_use_ = false;
    link_.reset();
  }

  const std::unique_ptr<TcpNetwork> network_;
  SocketSet& set_;
  const ClusterConfig config_;  // Only the fields that locate the proxy.
  const Bytes token_;
  const ProxyClientOptions options_;
  std::unique_ptr<ProxyLink> link_;  // Null without a proxy.
  TimePoint link_open_time_;
  bool has_searched_ = false;
  // The first link is in use at once, and a later one when it has answered a ping.
  bool is_link_in_use_ = false;
  uint32_t silence_count_ = 0;  // Of consecutive links in use.
  // The connections that are direct for lack of a proxy. Each search removes the destroyed ones.
  std::vector<ConnectionId> direct_ids_;
  Timer search_timer_{set_.get_loop()};
  // The servers that do not accept links, and until when to connect to them directly.
  absl::flat_hash_map<std::string, TimePoint> bypass_deadlines_;
};

}  // namespace

StatusOr<std::unique_ptr<Network>> create_client_network(EventLoop& loop,
                                                         const ClusterConfig& config,
                                                         const ProxyClientOptions& options) {
  MINITX_ASSIGN_OR_RETURN(
      auto network,
      create_tcp_network(loop, {.credentials_directory = config.credentials_directory}));
  for (const ManagerConfig& manager : config.managers) network->prepare_route(manager.address);
  if (!config.settings.use_proxy) return std::unique_ptr<Network>(std::move(network));
  MINITX_ASSIGN_OR_RETURN(Bytes token, load_proxy_token(config));
  return std::unique_ptr<Network>(
      std::make_unique<ProxyNetwork>(std::move(network), config, std::move(token), options));
}

}  // namespace minitx
