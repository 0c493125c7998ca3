#include "proxy/proxy_network.h"

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/errors.h"
#include "proxy/proxy_socket.h"
#include "runtime/stream_link.h"
#include "runtime/tcp_connection.h"

namespace minitx {
namespace {

class ProxyNetwork final : public Network {
 public:
  ProxyNetwork(std::unique_ptr<TcpNetwork> network, const ClusterConfig& config, Bytes token,
               const ProxyClientOptions& options)
      : network_(std::move(network)),
        set_(network_->get_connection_set()),
        config_{.cluster_id = config.cluster_id,
                .credentials_directory = config.credentials_directory},
        token_(std::move(token)),
        options_(options) {}

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    const TimePoint now = set_.get_loop().get_time();
    if (link_ == nullptr && now >= retry_time_) open_link();
    const auto bypass = bypass_deadlines_.find(address);
    if (link_ == nullptr || (bypass != bypass_deadlines_.end() && now < bypass->second) ||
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

 private:
  class ProxyLink final : public StreamLink {
   public:
    ProxyLink(ProxyNetwork& network, std::unique_ptr<FramedConnection> connection)
        : StreamLink(network.set_, std::move(connection), network.token_),
          network_(network),
          silence_timer_(network.set_.get_loop()) {}

   private:
    void handle_message(ByteView message) override {
      silence_timer_.cancel();
      StreamLink::handle_message(message);
    }

    void handle_output() override {
      if (silence_timer_.is_pending()) return;
      silence_timer_.start_after(network_.options_.ping_delay, [this] { send_ping(); });
    }

    void send_ping() {
      send_link_message(get_connection(), LinkFrame{LinkFrameType::kPing});
      const Duration timeout = network_.options_.ping_timeout;
      silence_timer_.start_after(timeout, [this, timeout] {
        get_connection().fail(make_error(
            StatusCode::kUnavailable, "the proxy does not answer: timeout_ms={}", timeout / 1ms));
      });
    }

    void handle_bypass_frame(const std::string& address) override {
      network_.bypass_deadlines_[address] = network_.get_next_retry_time();
    }

    void handle_link_close(const Status& /*reason*/) override { network_.close_link(); }

    ProxyNetwork& network_;
    Timer silence_timer_;
  };

  TimePoint get_next_retry_time() { return set_.get_loop().get_time() + options_.retry_delay; }

  void open_link() {
    retry_time_ = get_next_retry_time();
    StatusOr<ProxySocket> socket = connect_to_proxy(config_);
    if (!socket.ok()) return;
    auto connection =
        std::make_unique<TcpConnection>(set_, get_proxy_socket_name(config_.cluster_id));
    connection->adopt_socket(std::move(socket->descriptor));
    link_ = std::make_unique<ProxyLink>(*this, std::move(connection));
  }

  void close_link() {
    retry_time_ = get_next_retry_time();
    link_.reset();
  }

  const std::unique_ptr<TcpNetwork> network_;
  ConnectionSet& set_;
  const ClusterConfig config_;  // Only the fields that locate the proxy.
  const Bytes token_;
  const ProxyClientOptions options_;
  std::unique_ptr<ProxyLink> link_;  // Null without a proxy.
  TimePoint retry_time_ = TimePoint::min();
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
  if (!config.settings.use_proxy) return std::unique_ptr<Network>(std::move(network));
  MINITX_ASSIGN_OR_RETURN(Bytes token, load_proxy_token(config));
  return std::unique_ptr<Network>(
      std::make_unique<ProxyNetwork>(std::move(network), config, std::move(token), options));
}

}  // namespace minitx
