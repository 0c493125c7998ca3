#include "protocol/node_links.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/backoff.h"
#include "protocol/retry_policy.h"

namespace minitx {
namespace {

// A primary is probed after at least this much silence, and suspected after as much again.
constexpr Duration kMinSuspicionDelay = 30ms;
constexpr Duration kReplyProbeInterval = 250ms;
// A new primary first serves the requests that have waited for it. Connections ahead of need start
// after half to all of this time.
constexpr Duration kFailoverOpeningDelay = 1s;
// The interval of watermark queries doubles from the first to the second. Primaries always use the
// second, since they have relays, and all of them would ask each other during a failover.
constexpr Duration kMinWatermarkQueryInterval = 30ms;
constexpr Duration kMaxWatermarkQueryInterval = 500ms;
constexpr size_t kMaxQueriedNodeCount = 16;  // Per interval.

}  // namespace

bool is_permanent_failure(const Status& reason) {
  return is_foreign_server_refusal(reason) || reason.code() == StatusCode::kCorruption ||
         reason.code() == StatusCode::kDataLoss;
}

void prepare_routes(Network& network, const std::vector<NodeConfig>& nodes) {
  for (const NodeConfig& node : nodes) {
    for (const ReplicaConfig& replica : node.replicas) network.prepare_route(replica.address);
  }
}

NodeLink::NodeLink(LinkContext& context, NodeId node_id)
    : context_(context),
      node_id_(node_id),
      routes_(context, node_id, responsiveness_,
              [this](const std::string& relay_address) { switch_route(relay_address); }) {}

// Any message ends a suspicion, but only a sent message reveals a silent connection or proxy.
void NodeLink::probe_unless_suspected() {
  if (is_ready() && !suspicion_timer_.is_pending()) probe_primary();
}

void NodeLink::start_suspicion_timer() {
  if (suspicion_timer_.is_pending()) return;
  suspicion_timer_.start_after(get_silence_limit(kMinSuspicionDelay), [this] {
    probe_primary();
    suspicion_timer_.start_after(get_silence_limit(kMinSuspicionDelay),
                                 [this] { suspect_primary(); });
  });
}

void NodeLink::suspect_primary() {
  if (routes_.open_standby_connection()) context_.observer.handle_suspected_primary();
}

void NodeLink::probe_primary() {
  if (responsiveness_.probe_time) return;
  responsiveness_.probe_time = context_.scheduler.get_time();
  routes_.schedule_route_probes();
  if (has_silent_watch(0ns)) context_.links.schedule_watermark_queries();
  if (is_ready()) {
    request_time_ = *responsiveness_.probe_time;
    send(Watch{});
  }
  ensure_connection();
}

void NodeLink::record_response_time(Duration response_time) {
  responsiveness_.response_time.add_sample(
      std::min(response_time, kNodeLinkPolicy.initial_timeout));
}

void NodeLink::watch_lsn(Lsn lsn) {
  if (lsn > watched_lsn_) {
    watched_lsn_ = lsn;
    if (is_ready()) send(Watch{lsn});
    if (has_silent_watch(0ns)) context_.links.schedule_watermark_queries();
  }
  ensure_connection();
}

bool NodeLink::has_silent_watch(Duration min_silence) const {
  return responsiveness_.probe_time && get_silence() >= min_silence &&
         watched_lsn_ > context_.durability.get_persisted_lsn(node_id_);
}

bool NodeLink::record_proof(Lsn persisted_lsn, uint64_t persistence_proof) {
  if (persistence_proof == 0 || context_.durability.get_data_losses().contains(node_id_))
    return false;
  const FailureEntry* entry = routes_.find_primary();
  if (entry == nullptr || entry->ballot != get_lsn_ballot(persisted_lsn)) return false;
  // Another node may have sent a later watermark first.
  if (proven_lsn_.term_id != entry->term_id || persisted_lsn >= proven_lsn_.persisted_lsn) {
    proven_lsn_ = {node_id_, persisted_lsn, persistence_proof, entry->term_id};
  }
  return true;
}

// Without its proof, a decision could not omit the points that the watermark covers (S17).
bool NodeLink::apply_watermark_reply(const WatermarkReply& reply) {
  const ProvenWatermark& watermark = reply.watermark;
  has_stopped_gracefully_ |=
      reply.is_final && watermark.persisted_lsn >= context_.durability.get_persisted_lsn(node_id_);
  if (watermark.persisted_lsn <= context_.durability.get_persisted_lsn(node_id_) ||
      !record_proof(watermark.persisted_lsn, watermark.persistence_proof)) {
    return false;
  }
  context_.observer.handle_persisted_lsn(node_id_, watermark.persisted_lsn);
  return true;
}

bool NodeLink::may_open_ahead() const {
  return !channel_ && !timer_.is_pending() && context_.scheduler.get_time() >= min_opening_time_;
}

void NodeLink::queue_opening() {
  if (!may_open_ahead()) return;
  is_queued_ = true;
  context_.opening_queue.add_node(node_id_);
}

bool NodeLink::run_queued_opening() {
  is_queued_ = false;
  if (!may_open_ahead()) return false;
  open_connection(routes_.choose_address());
  return true;
}

bool NodeLink::is_needed() const {
  return responsiveness_.probe_time ||
         watched_lsn_ > context_.durability.get_persisted_lsn(node_id_);
}

void NodeLink::ensure_connection() {
  if (timer_.is_pending() || !is_needed()) return;
  if (channel_) {
    start_liveness_timer();
  } else {
    open_connection(routes_.choose_address());
  }
}

void NodeLink::switch_route(const std::string& relay_address) {
  if (relay_address.empty()) {
    return handle_close({StatusCode::kUnavailable, "the direct link works again"});
  }
  if (channel_) handle_close({StatusCode::kUnavailable, "only a relay reaches the primary"});
  open_connection(relay_address);
}

void NodeLink::open_connection(std::string address) {
  channel_.emplace(routes_.open_route(std::move(address), *this), context_.durability,
                   context_.scheduler);
  channel_->report_membership_version(context_.membership);
  request_time_ = context_.scheduler.get_time();
  start_liveness_timer();
  if (new_primary_epoch_ == 0) return;
  // Until the Welcome corrects this, only queries are sent, and they name no points.
  channel_->assume_peer_epoch(std::exchange(new_primary_epoch_, 0));
  start_accepting_queries();
}

void NodeLink::start_accepting_queries() {
  if (!std::exchange(accepts_queries_, true)) context_.observer.handle_new_connection(node_id_);
}

void NodeLink::start_liveness_timer() {
  timer_.start_after(kNodeLinkPolicy.initial_timeout, [this] { check_liveness(); });
}

void NodeLink::check_liveness() {
  const Duration timeout = is_ready() ? kNodeLinkPolicy.max_timeout
                                      : kNodeLinkPolicy.get_timeout(routes_.get_failure_count());
  if ((responsiveness_.probe_time || !is_ready()) &&
      context_.scheduler.get_time() - request_time_ >= timeout) {
    if (is_ready()) routes_.record_timeout_after_welcome();
    handle_close(make_error(StatusCode::kUnavailable, "no answer: timeout_ms={}", timeout / 1ms));
    if (is_needed()) probe_primary();
  } else if (is_needed() || !is_ready()) {
    start_liveness_timer();
    if (is_ready()) probe_primary();
  }
}

void NodeLink::handle_close(const Status& reason) {
  const bool was_ready = is_ready();
  last_error_ = routes_.record_close(reason, was_ready);
  token_ = 0;
  accepts_queries_ = false;
  channel_.reset();
  context_.opening_queue.finish_opening(node_id_);
  // A killed primary can accept connections for a while after it has closed this one.
  if (!was_ready) suspicion_timer_.cancel();
  if (!was_ready && routes_.get_failure_count() == 1 && !routes_.was_refused()) {
    // Deferred, because follow_failure_entry also closes connections, and then cancels this.
    suspicion_timer_.defer([this] { suspect_primary(); });
  }
  const Duration delay =
      was_ready ? Duration::zero()
                : kNodeLinkPolicy.draw_delay(context_.scheduler, routes_.get_failure_count() - 1);
  timer_.start_after(delay, [this] { ensure_connection(); });
  // An unanswered watch counts as silence too, which leads to a relay.
  if (!was_ready && is_needed()) probe_primary();
  context_.observer.handle_link_down(node_id_, was_ready);
}

void NodeLink::handle_drain() { context_.observer.handle_link_up(node_id_); }

// The answer to a probe may be behind this message.
void NodeLink::handle_partial_message(size_t /*message_bytes*/) {
  request_time_ = context_.scheduler.get_time();
}

void NodeLink::follow_failure_entry(const FailureEntry& entry) {
  if (is_ready() && get_lsn_ballot(token_) >= entry.ballot) return;
  if (channel_ && (is_ready() || routes_.get_address() != entry.primary_address)) {
    handle_close(
        make_error(StatusCode::kUnavailable, "the primary has changed: ballot={}", entry.ballot));
  }
  suspicion_timer_.cancel();
  routes_.reset_failures();
  min_opening_time_ =
      context_.scheduler.get_time() +
      draw_backoff(context_.scheduler, kFailoverOpeningDelay, 0, kFailoverOpeningDelay);
  if (channel_) return;
  new_primary_epoch_ = context_.durability.get_failure_log().get_entry_epoch(entry);
  // A peer probes for votes, most of which their clients now revoke. It would also refuse their
  // retries because of the old primary's silence.
  if (context_.is_peer()) responsiveness_.probe_time.reset();
  // Not at once: the observer may have further entries to apply.
  timer_.defer([this] { ensure_connection(); });
}

void NodeLink::handle_message(ByteView message) {
  const bool was_ready = is_ready();
  suspicion_timer_.cancel();
  if (const Status status = dispatch_message(message); !status.ok()) {
    if (channel_) handle_close(status);
  } else if (is_ready() && (responsiveness_.probe_time || !was_ready)) {
    if (was_ready) record_response_time(get_silence());
    responsiveness_.probe_time.reset();
    start_accepting_queries();
    context_.observer.handle_link_up(node_id_);
  }
}

template <typename Message, typename Handler>
Status NodeLink::receive_message(ByteView input, Message& message, Handler handler) {
  if (is_ready() == (Message::kType == Welcome::kType) || !channel_->receive(input, message)) {
    return make_error(StatusCode::kInvalidArgument, "malformed message: type={} message_bytes={}",
                      Message::kType, input.size());
  }
  // The next Hello makes the primary check its log.
  if (channel_->is_peer_reverted())
    return {StatusCode::kUnavailable, "the primary has forgotten messages that it has sent"};
  if constexpr (requires { message.persisted_lsn; }) {
    if constexpr (requires { message.persistence_proof; }) {
      if (message.position_proof != 0)
        routes_.record_position(message.persisted_lsn, message.position_proof);
      record_proof(message.persisted_lsn, message.persistence_proof);
    }
    context_.observer.handle_persisted_lsn(node_id_, message.persisted_lsn);
  }
  handler();
  return {};
}

Status NodeLink::dispatch_message(ByteView message) {
  LinkObserver& observer = context_.observer;
  switch (get_message_type(message)) {
    case Reply::kType:
      return receive_message(message, context_.reply, [&] {
        watched_lsn_ = std::max(watched_lsn_, find_point_lsn(context_.reply.vector, node_id_));
        // A reply to a client leaves out that client's id.
        ClientId& client_id = context_.reply.attempt_id.client_id;
        if (client_id == 0 && !context_.is_peer()) {
          client_id = context_.hello.sender_id;
        }
        Reply& reply = context_.reply;
        observer.handle_reply(node_id_, reply);
        if (reply.data.capacity() > kLargeMessageBytes) Bytes().swap(reply.data);
      });
    case Watermark::kType: {
      Watermark watermark;
      return receive_message(message, watermark, [] {});
    }
    case WatermarkReply::kType: {
      WatermarkReply reply;
      return receive_message(message, reply, [&] { context_.links.handle_watermark_reply(reply); });
    }
    case Blocking::kType: {
      Blocking blocking;
      return receive_message(message, blocking,
                             [&] { observer.handle_blocking(node_id_, blocking); });
    }
    case Progress::kType: {
      Progress progress;
      return receive_message(message, progress,
                             [&] { observer.handle_progress(node_id_, progress); });
    }
    case VoterSet::kType: {
      VoterSet voters;
      return receive_message(message, voters, [&] { observer.handle_voter_set(node_id_, voters); });
    }
    case Welcome::kType: {
      Welcome welcome;
      return receive_message(message, welcome, [&] { handle_welcome(welcome); });
    }
    default:
      break;
  }
  // A relay has received part of a large message.
  if (decode_message<SubscriptionProbe>(message)) return {};
  if (const auto entries = decode_message<FailureEntries>(message)) {
    MINITX_RETURN_IF_ERROR(observer.merge_failure_entries(*entries));
    if (channel_) channel_->record_peer_entries(*entries);
    return {};
  }
  if (get_message_type(message) == Refusal::kType) routes_.record_refusal();
  return observer.merge_message(message);
}

void NodeLink::handle_welcome(const Welcome& welcome) {
  const FailureEntry* entry = routes_.find_primary();
  if (entry == nullptr || get_lsn_ballot(welcome.token) < entry->ballot) {
    handle_close(make_error(StatusCode::kUnavailable, "the primary is deposed: ballot={}",
                            get_lsn_ballot(welcome.token)));
    return;
  }
  const Ballot ballot = get_lsn_ballot(welcome.token);
  is_ballot_reused_ |=
      ballot == welcome_ballot_ && welcome.term_id != term_id_ && !context_.is_peer();
  if (is_ballot_reused_) {
    handle_close(make_error(StatusCode::kDataLoss,
                            "data loss: the node and the managers restarted on old data "
                            "directories; tell the operator, and connect again: reused_ballot={}",
                            welcome_ballot_));
    return;
  }
  routes_.record_welcome(ballot);
  has_stopped_gracefully_ = false;
  welcome_ballot_ = ballot;
  term_id_ = welcome.term_id;
  max_request_bytes_ = welcome.max_request_bytes;
  token_ = welcome.token;
  context_.opening_queue.finish_opening(node_id_);
  last_error_ = {};
  channel_->set_peer_log(welcome.failure_log);
  if (watched_lsn_ > welcome.persisted_lsn) {
    send(Watch{watched_lsn_});
  } else {
    timer_.cancel();
  }
}

NodeLinks::NodeLinks(const Hello& hello, std::vector<NodeConfig> nodes,
                     const DurabilityTable& durability, Scheduler& scheduler, Network& network,
                     LinkObserver& observer)
    : context_{
          {hello, durability, scheduler, network, {}, {}},
          *this,
          observer,
          {scheduler, [this](NodeId node_id) { return links_[node_id]->run_queued_opening(); }},
          {}} {
  set_membership({.nodes = std::move(nodes)});
}

void NodeLinks::set_membership(Membership membership) {
  context_.membership = std::move(membership);
  prepare_routes(context_.network, get_nodes());
}

NodeLink& NodeLinks::get_link(NodeId node_id) {
  if (node_id >= links_.size()) links_.resize(node_id + 1);
  if (!links_[node_id]) links_[node_id] = std::make_unique<NodeLink>(context_, node_id);
  return *links_[node_id];
}

void NodeLinks::expect_reply(NodeId node_id) {
  get_link(node_id).start_suspicion_timer();
  if (!reply_probe_timer_.is_pending()) schedule_reply_probes();
}

// The links share the timer, because each expiry wakes the process.
void NodeLinks::schedule_reply_probes() {
  reply_probe_timer_.start_after(kReplyProbeInterval, [this] {
    for (NodeId node_id = 0; node_id < links_.size(); ++node_id) {
      if (!links_[node_id] || !context_.observer.awaits_reply(node_id)) continue;
      links_[node_id]->probe_unless_suspected();
      if (!reply_probe_timer_.is_pending()) schedule_reply_probes();
    }
  });
}

void NodeLinks::schedule_watermark_queries() {
  if (watermark_query_timer_.is_pending()) return;
  const Duration interval =
      context_.is_peer() ? kMaxWatermarkQueryInterval
                         : double_duration(kMinWatermarkQueryInterval, watermark_query_cycle_count_,
                                           kMaxWatermarkQueryInterval);
  watermark_query_timer_.start_after(interval, [this] { send_watermark_queries(); });
}

// A node that has passed a point on watches it too, so it knows when the point is persisted.
void NodeLinks::send_watermark_queries() {
  std::vector<WatermarkQuery> queries;
  for (NodeId node_id = 0; node_id < links_.size(); ++node_id) {
    if (!links_[node_id] || !links_[node_id]->has_silent_watch(0ns)) continue;
    schedule_watermark_queries();
    if (links_[node_id]->has_silent_watch(kMinWatermarkQueryInterval)) {
      queries.push_back({node_id, context_.durability.get_persisted_lsn(node_id)});
    }
  }
  if (queries.empty()) {
    watermark_query_cycle_count_ = 0;
    return;
  }
  for (size_t count = 0; count < kMaxQueriedNodeCount && next_queried_index_ < links_.size();) {
    const std::unique_ptr<NodeLink>& link = links_[next_queried_index_++];
    if (!link || !link->is_ready() || link->get_silence() >= kMinWatermarkQueryInterval) continue;
    for (const WatermarkQuery& query : queries) link->send(query);
    ++count;
  }
  if (next_queried_index_ < links_.size()) return;
  next_queried_index_ = 0;
  ++watermark_query_cycle_count_;
}

void NodeLinks::handle_watermark_reply(const WatermarkReply& reply) {
  const NodeId node_id = reply.watermark.node_id;
  if (node_id < links_.size() && links_[node_id] && links_[node_id]->apply_watermark_reply(reply)) {
    watermark_query_cycle_count_ = 0;
  }
}

void NodeLinks::watch_points(const DependencyVector& vector, NodeId local_node_id) {
  for (const Point& point : vector) {
    if (point.node_id != local_node_id) get_link(point.node_id).watch_lsn(point.lsn);
  }
}

void NodeLinks::follow_failure_entries(std::span<const FailureEntry> entries) {
  for (const FailureEntry& entry : entries) {
    if (entry.node_id < links_.size() && links_[entry.node_id]) {
      links_[entry.node_id]->follow_failure_entry(
          *context_.durability.get_failure_log().find_latest_entry(entry.node_id));
    }
  }
}

}  // namespace minitx
