#include "links/relay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "config/address.h"
#include "links/relayed_check.h"

namespace minitx {

class Relay::RelayLink : public Link {
 public:
  RelayLink(Relay& relay, Side side, std::optional<LinkTimeouts> timeouts)
      : Link(relay.scheduler_, side, timeouts), relay_(relay), link_id_(++relay.last_link_id_) {}

  using Link::end_streams;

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
              Task on_close, ProcessStateReader read_state)
      : RelayLink(relay, Side::kAccepting, std::nullopt),
        is_client_(traffic_class == TrafficClass::kClient),
        on_close_(std::move(on_close)) {
    relay.client_count_ += is_client_;
    relay.process_links_.push_back(this);
    relay.schedule_load_sample();
    create_monitor(relay.options_.process_timeout,
                   {std::move(read_state), &relay.sampled_peer_count_});
    set_connection(std::move(connection), relay.options_.cluster_id);
  }

  void sample_load() {
    if (is_client_) relay_.client_load_.add_client_frames(take_data_frame_count());
  }
  void send_load() {
    if (!is_client_) send_frame({FrameType::kLoad}, encode(relay_.client_load_.is_busy()));
  }

 private:
  void handle_establishment() override {
    if (relay_.client_load_.is_busy()) send_load();
  }

  Status check_hello(const LinkHello& hello) override {
    const std::optional<Credential> credential = relay_.authenticate_(hello.token);
    if (!credential) return {StatusCode::kPermissionDenied, "the process has an unknown token"};
    credential_ = *credential;
    return {};
  }

  bool handle_open(StreamId stream_id, const StreamRequest& request) override {
    Link* target = relay_.find_server(request.address);
    const bool is_last_hop = target != nullptr;
    if (!is_last_hop) {
      target = find_host_link(request.address);
    } else if (is_client_ && request.kind != StreamKind::kMonitor &&
               relay_.client_count_ < relay_.options_.min_local_client_count) {
      target = nullptr;
    }
    route_stream(stream_id, request, credential_, target, is_last_hop);
    return true;
  }

  Link* find_host_link(std::string_view address);
  bool handle_check_request(StreamId stream_id, const CheckRequest& request) override;

  bool handle_announcement(FrameType type, ByteView payload) override {
    if (type == FrameType::kRoute) {
      relay_.connect_to_host(payload);
      return true;
    }
    if (credential_ != Credential::kCluster) return false;
    if (type == FrameType::kDelegateFactory) {
      if (auto* delegates = relay_.options_.delegates) delegates->handle_server_message(payload);
      return true;
    }
    if (type != FrameType::kListen || !split_address(payload).ok()) return false;
    if (addresses_.empty()) relay_.server_tags_.add_server(get_connection());
    relay_.add_server(*this, addresses_.emplace_back(payload));
    return true;
  }

  void handle_failure(const Status& reason) override {
    spdlog::debug("a process has left: {}", reason.message());
    for (const std::string& address : addresses_) {
      const auto entry = relay_.servers_.find(address);
      if (entry != relay_.servers_.end() && entry->second == this) relay_.servers_.erase(entry);
    }
    if (!addresses_.empty()) relay_.server_tags_.remove_server(get_connection());
    relay_.client_count_ -= is_client_;
    std::erase(relay_.process_links_, this);
    if (on_close_) on_close_();
    RelayLink::handle_failure(reason);
  }

  const bool is_client_;
  Credential credential_ = Credential::kClient;
  std::vector<std::string> addresses_;  // At which the process listens.
  Task on_close_;
};

class Relay::OutgoingHostLink final : public RelayLink {
 public:
  OutgoingHostLink(Relay& relay, std::string host)
      : RelayLink(relay, Side::kConnecting, relay.options_.timeouts), host_(std::move(host)) {
    create_monitor(relay.options_.process_timeout / 8 * 3);
    set_connection(relay.network_.connect(join_address(host_, relay.options_.port), get_handler()),
                   relay.options_.cluster_id);
  }
  ~OutgoingHostLink() override { tag_query_->detach_link(); }

  const std::shared_ptr<TagQuery>& get_tag_query() const { return tag_query_; }

 private:
  bool handle_announcement(FrameType type, ByteView payload) override {
    return type == FrameType::kTagReply && tag_query_->handle_reply(payload);
  }

  void handle_establishment() override {
    spdlog::info("opened a link: host={}", host_);
    relay_.hosts_.at(host_).is_silent = false;
  }

  bool handle_open(StreamId /*stream_id*/, const StreamRequest& /*request*/) override {
    return false;
  }

  void handle_failure(const Status& reason) override {
    Host& host = relay_.hosts_.at(host_);
    const bool is_silent = has_timed_out();
    const bool is_new_problem = is_established() || (is_silent && !host.is_silent);
    spdlog::log(is_new_problem ? spdlog::level::warn : spdlog::level::debug,
                "the link to host={} port={} failed: {}", host_, relay_.options_.port,
                reason.message());
    host.link = nullptr;
    host.is_silent = is_silent;
    RelayLink::handle_failure(reason);
  }

  const std::string host_;
  const std::shared_ptr<TagQuery> tag_query_ = std::make_shared<TagQuery>(relay_.scheduler_, *this);
};

Link* Relay::ProcessLink::find_host_link(std::string_view address) {
  return relay_.connect_to_host(address);
}

bool Relay::ProcessLink::handle_check_request(StreamId stream_id, const CheckRequest& request) {
  if (get_stream_count() >= kMaxStreamsPerLink) {
    refuse_stream(stream_id, {kNoRouteCode, "too many streams"});
    return true;
  }
  const auto check = std::make_shared<RelayedCheck>(relay_.server_tags_, request);
  for (const Voter& voter : request.quorum.voters) {
    const OutgoingHostLink* link =
        relay_.find_server(voter.address) ? nullptr : relay_.connect_to_host(voter.address);
    check->add_voter(voter.tag, link == nullptr ? nullptr : link->get_tag_query());
  }
  accept_stream(*check, stream_id, TrafficClass::kClient);
  RelayedCheck::start_check(check);
  return true;
}

class Relay::IncomingHostLink final : public RelayLink {
 public:
  IncomingHostLink(Relay& relay, std::unique_ptr<Connection> connection)
      : RelayLink(relay, Side::kAccepting, relay.options_.timeouts) {
    set_connection(std::move(connection), relay.options_.cluster_id);
  }

 private:
  bool handle_open(StreamId stream_id, const StreamRequest& request) override {
    route_stream(stream_id, request, get_connection().get_peer_credential(),
                 relay_.find_server(request.address), true);
    return true;
  }

  bool handle_announcement(FrameType type, ByteView payload) override {
    const auto tags = decode<std::vector<BallotTag>>(payload);
    if (type != FrameType::kTagRequest || !tags || tags->size() > kMaxRequestedTagCount) {
      return false;
    }
    std::vector<TagAnswer> answers;
    for (const BallotTag tag : *tags) {
      if (const auto end = relay_.server_tags_.find_log_end(tag)) answers.push_back({tag, *end});
    }
    send_frame({FrameType::kTagReply}, encode(answers));
    return true;
  }
};

void Relay::RelayLink::route_stream(StreamId stream_id, StreamRequest request,
                                    Credential credential, Link* target, bool is_last_hop) {
  request.credential = std::min(request.credential, credential);
  if (request.credential != Credential::kCluster) request.traffic_class = TrafficClass::kClient;
  if (target == nullptr ||
      std::max(get_stream_count(), target->get_stream_count()) >= kMaxStreamsPerLink) {
    return refuse_stream(stream_id, {kNoRouteCode, "no route"});
  }
  if (is_last_hop && request.kind == StreamKind::kProbe) return refuse_stream(stream_id, {});
  const bool has_delegate = is_last_hop && request.kind == StreamKind::kConnection &&
                            request.traffic_class == TrafficClass::kServer;
  const auto [incoming_end, outgoing_end] = relay_.streams_.create_stream(
      is_last_hop, has_delegate ? relay_.options_.delegates : nullptr, request.address);
  accept_stream(incoming_end, stream_id, request.traffic_class);
  target->open_stream(outgoing_end, request);
  if (request.kind == StreamKind::kMonitor) target->monitor_stream(outgoing_end, is_last_hop);
}

Relay::Relay(Scheduler& scheduler, Network& network, Authenticator authenticate,
             const RelayOptions& options)
    : scheduler_(scheduler),
      network_(network),
      authenticate_(std::move(authenticate)),
      options_(options),
      streams_(options.max_backlog_bytes, *options.delegated_ends) {}

Relay::~Relay() {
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
                        Task on_close, ProcessStateReader read_state) {
  create_link<ProcessLink>(std::move(connection), traffic_class, std::move(on_close),
                           std::move(read_state));
}

void Relay::schedule_load_sample() {
  if (load_timer_.is_pending() || options_.delegates == nullptr ||
      !client_load_.needs_samples(client_count_)) {
    return;
  }
  load_timer_.start_after(options_.client_load.sample_interval, [this] {
    for (ProcessLink* link : process_links_) link->sample_load();
    if (client_load_.finish_sample()) {
      for (ProcessLink* link : process_links_) link->send_load();
    }
    schedule_load_sample();
  });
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

Relay::OutgoingHostLink* Relay::connect_to_host(std::string_view address) {
  const auto parsed_address = split_address(address);
  if (!parsed_address.ok() || is_loopback_host(parsed_address->host) ||
      (hosts_.size() >= kMaxHostCount && !hosts_.contains(parsed_address->host))) {
    return nullptr;
  }
  Host& host = hosts_[parsed_address->host];
  if (host.is_local) return nullptr;
  if (host.link == nullptr) host.link = &create_link<OutgoingHostLink>(parsed_address->host);
  return host.is_silent ? nullptr : host.link;
}

}  // namespace minitx
