#include "proxy/proxy_shard.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

#include "base/errors.h"
#include "config/cluster_process.h"
#include "proxy/proxy_socket.h"
#include "runtime/credentials.h"
#include "runtime/tcp_connection.h"

namespace minitx {

class ProxyShard::ServerLink final : public RelayLink {
 public:
  ServerLink(ProxyShard& shard, std::string address)
      : shard_(shard), address_(std::move(address)), ping_time_(get_time()) {
    set_connection(shard.network_->open_connection(address_, *this));
  }

  bool is_silent() const { return ping_time_ && get_time() - *ping_time_ >= kMaxServerSilence; }

  void open_stream(RelayLink& client_link, StreamId client_stream_id) {
    if (!ping_time_) {
      ping_time_ = get_time();
      send_link_message(get_connection(), LinkFrame{LinkFrameType::kPing});
    }
    send_link_message(get_connection(), LinkFrame{LinkFrameType::kOpen, ++last_stream_id_});
    join_streams(client_link, client_stream_id, *this, last_stream_id_);
  }

  // The link takes no new streams, and closes after its last one.
  void retire_link() {
    is_retired_ = true;
    shard_.current_server_links_.erase(address_);
    handle_stream_close();
  }

 private:
  TimePoint get_time() const { return shard_.set_.get_loop().get_time(); }

  void handle_message(ByteView message) override {
    ping_time_.reset();
    RelayLink::handle_message(message);
  }

  Status check_hello(ByteView message) override {
    Status status = decode_link_hello(message).status();
    is_incompatible_ = !status.ok();
    return status;
  }

  void handle_stream_close() override {
    if (!is_retired_ || get_stream_count() > 0 || get_connection().is_closed()) return;
    get_connection().write_output();
    get_connection().fail({StatusCode::kUnavailable, "replaced after a silence"});
  }

  void handle_close(const Status& reason) override {
    spdlog::debug("closed a server link: stream_count={}: {}", get_stream_count(),
                  reason.message());
    LinkFrame frame = make_close_frame(0, reason);
    if (is_incompatible_) frame.type = LinkFrameType::kBypass;
    close_streams(frame);
    if (!is_retired_) retire_link();
    shard_.server_links_.extract(this);
  }

  ProxyShard& shard_;
  const std::string address_;
  std::optional<TimePoint> ping_time_;  // Of the unanswered hello or ping.
  StreamId last_stream_id_ = 0;
  bool is_retired_ = false;
  bool is_incompatible_ = false;
};

class ProxyShard::ClientLink final : public RelayLink {
 public:
  ClientLink(ProxyShard& shard, FileDescriptor descriptor) : shard_(shard) {
    set_connection(std::make_unique<TcpConnection>(shard.set_, std::move(descriptor)));
  }

 private:
  Status check_hello(ByteView message) override {
    MINITX_ASSIGN_OR_RETURN(const LinkHello hello, decode_link_hello(message));
    if (shard_.token_.empty() || is_same_token(hello.token, shard_.token_)) return {};
    return {StatusCode::kPermissionDenied, "the client presented an unknown token"};
  }

  bool handle_open_frame(const LinkFrame& frame) override {
    if (frame.stream_id <= std::exchange(last_stream_id_, frame.stream_id)) return false;
    ServerLink* server_link = get_stream_count() < kMaxStreamsPerClient
                                  ? shard_.select_server_link(std::string(frame.payload))
                                  : nullptr;
    if (server_link != nullptr) {
      server_link->open_stream(*this, frame.stream_id);
    } else {
      const std::string reason =
          fmt::format("the proxy is full: client_stream_count={} server_link_count={}",
                      get_stream_count(), shard_.get_server_link_count());
      send_link_message(get_connection(),
                        LinkFrame{LinkFrameType::kBypass, frame.stream_id, 0, reason});
    }
    return true;
  }

  void handle_close(const Status& reason) override {
    spdlog::debug("closed a client link: stream_count={}: {}", get_stream_count(),
                  reason.message());
    close_streams(make_close_frame(0, {StatusCode::kUnavailable, "the client left its proxy"}));
    --shard_.client_count_;
    shard_.client_links_.extract(this);
  }

  ProxyShard& shard_;
  StreamId last_stream_id_ = 0;
};

StatusOr<std::unique_ptr<ProxyShard>> ProxyShard::create(EventLoop& loop,
                                                         const ClusterConfig& config) {
  NetworkOptions options{.credentials_directory = config.credentials_directory};
  options.limits.max_buffer_bytes =
      config.settings.max_buffer_bytes.value_or(options.limits.max_buffer_bytes);
  MINITX_ASSIGN_OR_RETURN(auto network, create_tcp_network(loop, options));
  for (const ClusterProcess& process : list_processes(config))
    network->prepare_route(process.address);
  MINITX_ASSIGN_OR_RETURN(Bytes token, load_proxy_token(config));
  return std::unique_ptr<ProxyShard>(new ProxyShard(std::move(network), std::move(token)));
}

ProxyShard::ProxyShard(std::unique_ptr<TcpNetwork> network, Bytes token)
    : network_(std::move(network)), set_(network_->get_socket_set()), token_(std::move(token)) {}

ProxyShard::~ProxyShard() = default;

void ProxyShard::add_client(FileDescriptor descriptor) {
  ++client_count_;
  // The task is pending once per open descriptor.
  set_.get_loop().post_task([this, descriptor = std::move(descriptor)]() mutable {
    open_client_link(std::move(descriptor));
  });
}

void ProxyShard::open_client_link(FileDescriptor descriptor) {
  auto link = std::make_unique<ClientLink>(*this, std::move(descriptor));
  ClientLink* key = link.get();
  client_links_.emplace(key, std::move(link));
}

ProxyShard::ServerLink* ProxyShard::select_server_link(const std::string& address) {
  if (const auto entry = current_server_links_.find(address);
      entry != current_server_links_.end()) {
    if (!entry->second->is_silent()) return entry->second;
    entry->second->retire_link();
  }
  if (server_links_.size() >= kMaxServerLinkCount) return nullptr;
  auto link = std::make_unique<ServerLink>(*this, address);
  ServerLink* key = link.get();
  server_links_.emplace(key, std::move(link));
  return current_server_links_[address] = key;
}

}  // namespace minitx
