#include "links/relay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/sorted_keys.h"
#include "config/address.h"

namespace minitx {

class Relay::RelayLink : public Link {
 public:
  RelayLink(Relay& relay, Side side, std::optional<LinkTimeouts> timeouts)
      : Link(relay.scheduler_, side, timeouts), relay_(relay), link_id_(++relay.last_link_id_) {}

  using Link::end_streams;
  using Link::send_frame;
  // May destroy this link.
  virtual void check_token() {}

 protected:
  // `credential` is what the peer has proven. `target` is null if there is no route.
  void route_stream(StreamId stream_id, StreamRequest request, Credential credential, Link* target,
                    bool is_last_hop);

  void handle_failure(const Status& /*reason*/) override { relay_.links_.erase(link_id_); }

  Relay& relay_;

 private:
  const uint64_t link_id_;
};

class Relay::ProcessLink final : public RelayLink {
 public:
  // A paused process keeps its streams, as it would keep its sockets.
  ProcessLink(Relay& relay, std::unique_ptr<Connection> connection, TrafficClass traffic_class,
              Task on_close)
      : RelayLink(relay, Side::kAccepting, std::nullopt),
        is_client_(traffic_class == TrafficClass::kClient),
        on_close_(std::move(on_close)) {
    relay.client_count_ += is_client_;
    enable_monitoring(relay.options_.process_timeout);
    set_connection(std::move(connection), relay.options_.cluster_id);
  }

  void check_token() override {
    if (!is_established() || has_valid_token()) return;
    const Status reason(StatusCode::kPermissionDenied, "the process's credential is retired");
    end_streams(reason);
    handle_failure(reason);
  }

 private:
  bool has_valid_token() { return relay_.authenticate_(token_) == credential_; }

  PeerState read_peer_state() override { return get_connection().read_peer_state(); }

  Status check_hello(const LinkHello& hello) override {
    const std::optional<Credential> credential = relay_.authenticate_(hello.token);
    if (!credential) return {StatusCode::kPermissionDenied, "the process has an unknown token"};
    credential_ = *credential;
    token_ = hello.token;
    return {};
  }

  bool handle_open(StreamId stream_id, const StreamRequest& request) override {
    if (request.route != Route::kDirect || !request.source_host.empty()) return false;
    Link* target = relay_.find_server(request.address);
    const bool is_last_hop = target != nullptr;
    if (!is_last_hop) {
      target = relay_.connect_to_host(request.address);
    } else if (is_client_ && relay_.client_count_ < relay_.options_.min_local_client_count) {
      target = nullptr;
    }
    route_stream(stream_id, request, credential_, target, is_last_hop);
    return true;
  }

  bool handle_announcement(FrameType type, ByteView payload) override {
    if (type == FrameType::kToken) {
      token_ = payload;
      return has_valid_token();
    }
    const ByteView address = payload;
    if (type == FrameType::kRoute) {
      relay_.connect_to_host(address);
      return true;
    }
    if (type != FrameType::kListen || credential_ != Credential::kCluster ||
        !split_address(address).ok())
      return false;
    relay_.add_server(*this, addresses_.emplace_back(address));
    return true;
  }

  void handle_failure(const Status& reason) override {
    spdlog::debug("a process has left: {}", reason.message());
    for (const std::string& address : addresses_) {
      const auto entry = relay_.servers_.find(address);
      if (entry != relay_.servers_.end() && entry->second == this) relay_.servers_.erase(entry);
    }
    relay_.client_count_ -= is_client_;
    if (on_close_) on_close_();
    RelayLink::handle_failure(reason);
  }

  const bool is_client_;
  Credential credential_ = Credential::kNone;
  Bytes token_;
  std::vector<std::string> addresses_;  // At which the process listens.
  Task on_close_;
};

class Relay::OutgoingHostLink final : public RelayLink {
 public:
  OutgoingHostLink(Relay& relay, std::string host)
      : RelayLink(relay, Side::kConnecting, relay.options_.timeouts), host_(std::move(host)) {
    set_connection(relay.network_.connect(join_address(host_, relay.options_.port), get_handler()),
                   relay.options_.cluster_id);
  }

  // The processes reconnect, and so get the detour. Destroys the link.
  void close_for_detour() {
    const Status reason(StatusCode::kUnavailable, "a detour replaces the link");
    interrupt_streams(reason);
    relay_.hosts_.at(host_).link = nullptr;
    RelayLink::handle_failure(reason);
  }

 private:
  void handle_silent_interval() override { relay_.search_detour(host_, Duration::zero()); }

  void handle_establishment() override {
    spdlog::info("opened a link: host={}", host_);
    Host& host = relay_.hosts_.at(host_);
    host.is_silent = false;
    if (host.detour) host.detour->stop_search();
  }

  bool handle_open(StreamId /*stream_id*/, const StreamRequest& /*request*/) override {
    return false;
  }

  void handle_failure(const Status& reason) override {
    Host& host = relay_.hosts_.at(host_);
    const bool is_silent = has_timed_out() && !is_established();
    const bool is_new_problem = is_established() || (is_silent && !host.is_silent);
    spdlog::log(is_new_problem ? spdlog::level::warn : spdlog::level::debug,
                "the link to host={} port={} failed: {}", host_, relay_.options_.port,
                reason.message());
    host.link = nullptr;
    host.is_silent = is_silent;
    // The delay keeps the handshakes out of the failover that may follow.
    relay_.search_detour(host_, relay_.options_.detour.check_interval);
    RelayLink::handle_failure(reason);
  }

  const std::string host_;
};

class Relay::IncomingHostLink final : public RelayLink {
 public:
  IncomingHostLink(Relay& relay, std::unique_ptr<Connection> connection)
      : RelayLink(relay, Side::kAccepting, relay.options_.timeouts) {
    enable_monitoring(relay.options_.process_timeout);
    set_connection(std::move(connection), relay.options_.cluster_id);
  }

 private:
  bool handle_open(StreamId stream_id, const StreamRequest& request) override {
    const Credential credential = get_connection().get_peer_credential();
    if (request.route == Route::kToThirdHost) {
      route_stream(stream_id, request, credential, relay_.find_next_hop(request.address), false);
    } else if (request.is_probe &&
               request.address.ends_with(fmt::format(":{}", relay_.options_.port))) {
      if (!request.source_host.empty()) relay_.announce_broken_link(request.source_host);
      refuse_stream(stream_id, {});
    } else {
      route_stream(stream_id, request, credential, relay_.find_server(request.address), true);
    }
    return true;
  }
};

void Relay::RelayLink::route_stream(StreamId stream_id, StreamRequest request,
                                    Credential credential, Link* target, bool is_last_hop) {
  request.credential = std::min(request.credential, credential);
  if (request.credential != Credential::kCluster) request.traffic_class = TrafficClass::kClient;
  if (target == nullptr ||
      std::max(get_stream_count(), target->get_stream_count()) >= kMaxStreamsPerLink) {
    // The opener of a detoured stream would wait in vain for a direct connection.
    const bool is_detoured = request.route != Route::kDirect;
    return refuse_stream(stream_id,
                         {is_detoured ? StatusCode::kUnavailable : kNoRouteCode, "no route"});
  }
  if (is_last_hop && request.is_probe) return refuse_stream(stream_id, {});
  const bool has_delegate = is_last_hop && request.traffic_class == TrafficClass::kServer;
  const auto [incoming_end, outgoing_end] = relay_.streams_.create_stream(
      is_last_hop, has_delegate ? relay_.options_.delegates : nullptr, request.address);
  accept_stream(incoming_end, stream_id, request.traffic_class);
  request.route = !is_last_hop && request.route == Route::kToThirdHost ? Route::kFromThirdHost
                                                                       : target->get_route();
  target->open_stream(outgoing_end, request);
}

Relay::Relay(Scheduler& scheduler, Network& network, Authenticator authenticate,
             const RelayOptions& options)
    : scheduler_(scheduler),
      network_(network),
      authenticate_(std::move(authenticate)),
      options_(options),
      detour_context_{scheduler,    network,          *this,         options.cluster_id,
                      options.port, options.timeouts, options.detour},
      streams_(options.max_backlog_bytes) {
  for (const std::string& name : options.server_hosts) {
    if (!is_loopback_host(name)) hosts_.try_emplace(name);
  }
}

Relay::~Relay() {
  for (const std::string& name : get_sorted_keys(hosts_)) hosts_.at(name).detour.reset();
  for (const auto& [link_id, link] : links_) {
    link->end_streams({StatusCode::kUnavailable, "the proxy has stopped"});
  }
}

template <typename LinkType, typename... Arguments>
LinkType& Relay::create_link(Arguments&&... arguments) {
  auto link = std::make_unique<LinkType>(*this, std::forward<Arguments>(arguments)...);
  LinkType& reference = *link;
  links_.emplace(last_link_id_, std::move(link));
  return reference;
}

void Relay::add_process(std::unique_ptr<Connection> connection, TrafficClass traffic_class,
                        Task on_close) {
  create_link<ProcessLink>(std::move(connection), traffic_class, std::move(on_close));
}

void Relay::check_tokens() {
  for (auto entry = links_.begin(); entry != links_.end();) {
    const uint64_t link_id = entry->first;
    entry->second->check_token();
    entry = links_.upper_bound(link_id);
  }
}

Link* Relay::find_server(std::string_view address) const {
  const auto entry = servers_.find(std::string(address));
  return entry == servers_.end() ? nullptr : entry->second;
}

void Relay::add_server(ProcessLink& link, const std::string& address) {
  // The process has bound the address, so an earlier owner has exited.
  servers_[address] = &link;
  const std::string host_name = get_address_host(address);
  Host& host = hosts_[host_name];
  host.is_local = true;
  local_host_ = host_name;
  if (host.listener || is_loopback_host(host_name)) return;
  auto listener = network_.listen(join_address(host_name, options_.port), [this](auto connection) {
    create_link<IncomingHostLink>(std::move(connection));
  });
  if (listener.ok()) {
    host.listener = *std::move(listener);
  } else {
    spdlog::error("other hosts must connect directly: {}", listener.status().message());
  }
}

Link* Relay::connect_to_host(std::string_view address) {
  const auto parsed_address = split_address(address);
  if (!parsed_address.ok() || is_loopback_host(parsed_address->host) ||
      (hosts_.size() >= kMaxHostCount && !hosts_.contains(parsed_address->host))) {
    return nullptr;
  }
  Host& host = hosts_[parsed_address->host];
  if (Link* link = host.detour ? host.detour->get_link() : nullptr) return link;
  return connect_directly(parsed_address->host, host);
}

Link* Relay::connect_directly(const std::string& name, Host& host) {
  if (host.is_local) return nullptr;
  if (host.link == nullptr) host.link = &create_link<OutgoingHostLink>(name);
  return host.is_silent ? nullptr : host.link;
}

Link* Relay::find_next_hop(std::string_view address) {
  const auto parsed_address = split_address(address);
  const auto entry = parsed_address.ok() ? hosts_.find(parsed_address->host) : hosts_.end();
  return entry == hosts_.end() ? nullptr : connect_directly(entry->first, entry->second);
}

void Relay::search_detour(const std::string& name, Duration delay) {
  Host& host = hosts_.at(name);
  if (!host.detour) host.detour = std::make_unique<Detour>(detour_context_, name);
  host.detour->start_search(delay);
}

bool Relay::check_direct_link(const std::string& name) {
  Host& host = hosts_.at(name);
  // The host has turned out to be this one.
  if (host.is_local) return true;
  connect_directly(name, host);
  if (!host.link->is_answering()) return false;
  host.link->send_frame({FrameType::kPing});
  return true;
}

void Relay::close_direct_link(const std::string& name) { hosts_.at(name).link->close_for_detour(); }

std::vector<std::string> Relay::list_third_hosts(const std::string& name) const {
  std::vector<std::string> names;
  for (const auto& [other_name, host] : hosts_) {
    if (other_name != name && !host.is_local && !host.is_silent) names.push_back(other_name);
  }
  std::ranges::sort(names);
  return names;
}

void Relay::announce_broken_link(ByteView source_host) {
  for (const std::string& address : get_sorted_keys(servers_)) {
    servers_.at(address)->send_frame({FrameType::kBrokenLink}, source_host);
  }
}

}  // namespace minitx
