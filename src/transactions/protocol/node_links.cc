#include "protocol/node_links.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/retry_policy.h"

namespace minitx {
namespace {

// A primary is probed after at least this much silence, and suspected after as much again.
constexpr Duration kMinSuspicionDelay = 30ms;
constexpr Duration kReplyProbeInterval = 250ms;
// A new primary first serves the requests that have waited for it. Connections ahead of need start
// after half to all of this time.
constexpr Duration kFailoverOpeningDelay = 1s;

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
  }
  ensure_connection();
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
      const DurabilityTable& durability = context_.durability;
      if (message.persistence_proof != 0 && !durability.get_data_losses().contains(node_id_)) {
        const FailureEntry* entry = routes_.find_primary();
        if (entry != nullptr && entry->ballot == get_lsn_ballot(message.persisted_lsn)) {
          proven_lsn_ = {node_id_, message.persisted_lsn, message.persistence_proof,
                         entry->term_id};
        }
      }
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
  welcome_ballot_ = ballot;
  term_id_ = welcome.term_id;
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
