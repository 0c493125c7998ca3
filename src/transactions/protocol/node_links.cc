#include "protocol/node_links.h"

#include <algorithm>

#include "base/errors.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

constexpr Duration kInitialBackoff = 10ms;
constexpr Duration kMaxBackoff = 500ms;
// A connection whose handshake or probe is unanswered for this long is replaced, since the node
// may have a new primary. The timeout doubles with each failure, so that overload cannot prevent
// every handshake.
constexpr Duration kInitialLivenessTimeout = 1s;
constexpr Duration kMaxLivenessTimeout = 4s;
constexpr uint32_t kNewPrimaryAttemptCount = 5;
constexpr size_t kRelayCandidateCount = 4;
// A peer tests a relay after this much silence, by which time a failed primary has been reported.
constexpr Duration kRelayProbeDelay = 250ms;
constexpr Duration kRelayProbeInterval = 50ms;
// The interval doubles, because a link that passes only small messages answers each probe.
constexpr Duration kMaxDirectProbeInterval = 60s;
// A primary is probed after at least this much silence, and suspected after as much again.
constexpr Duration kMinSuspicionDelay = 30ms;
constexpr Duration kReplyProbeInterval = 250ms;
constexpr int kSilenceFactor = 8;
// With the first sample as the start value, one slow answer would hide a failure for seconds.
constexpr Duration kInitialResponseTime = 100us;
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

NodeLink::NodeLink(NodeLinks& links, NodeId node_id)
    : links_(links),
      node_id_(node_id),
      timer_(links.scheduler_),
      response_time_(kInitialResponseTime),
      suspicion_timer_(links.scheduler_),
      reply_probe_timer_(links.scheduler_),
      direct_probe_timer_(links.scheduler_),
      relay_probe_timer_(links.scheduler_) {}

// Any message ends a suspicion, but only a sent message reveals a silent connection or proxy.
void NodeLink::schedule_reply_probe() {
  if (reply_probe_timer_.is_pending()) return;
  reply_probe_timer_.start_after(kReplyProbeInterval, [this] {
    if (!links_.observer_.awaits_reply(node_id_)) return;
    if (is_ready() && !suspicion_timer_.is_pending()) probe_primary();
    schedule_reply_probe();
  });
}

void NodeLink::expect_reply() {
  schedule_reply_probe();
  if (suspicion_timer_.is_pending()) return;
  suspicion_timer_.start_after(get_silence_limit(kMinSuspicionDelay), [this] {
    probe_primary();
    suspicion_timer_.start_after(get_silence_limit(kMinSuspicionDelay),
                                 [this] { open_standby_connection(); });
  });
}

void NodeLink::open_standby_connection() {
  const FailureEntry* entry = links_.durability_.get_failure_log().find_latest_entry(node_id_);
  if (entry == nullptr || node_id_ >= links_.get_nodes().size()) return;
  // Among equal logs, an election prefers the first replica.
  for (const ReplicaConfig& replica : links_.get_nodes()[node_id_].replicas) {
    if (replica.address == entry->primary_address) continue;
    if (!standby_) standby_ = std::make_unique<StandbyConnection>(links_.scheduler_);
    standby_->open(links_.network_, replica.address);
    return links_.observer_.handle_suspected_primary();
  }
}

void NodeLink::probe_primary() {
  if (probe_time_) return;
  probe_time_ = links_.scheduler_.get_time();
  if (links_.hello_.purpose == ConnectionPurpose::kPeer || was_relayed_) {
    relay_probe_timer_.start_after(get_silence_limit(kRelayProbeDelay), [this] {
      if (probe_time_ && direct_probe_timer_.is_pending()) probe_direct_route();
      relay_probes_.clear();
      if (links_.hello_.purpose == ConnectionPurpose::kPeer) probe_next_relay();
    });
  }
  if (is_ready()) {
    request_time_ = *probe_time_;
    send(Watch{});
  }
  ensure_connection();
}

Duration NodeLink::get_silence() const {
  return probe_time_ ? links_.scheduler_.get_time() - *probe_time_ : Duration::zero();
}

Duration NodeLink::get_silence_limit(Duration minimum) const {
  return std::max(minimum, kSilenceFactor * response_time_.get_value());
}

void NodeLink::record_response_time(Duration response_time) {
  response_time_.add_sample(std::min(response_time, kInitialLivenessTimeout));
}

void NodeLink::watch_lsn(Lsn lsn) {
  if (lsn > watched_lsn_) {
    watched_lsn_ = lsn;
    if (is_ready()) send(Watch{lsn});
  }
  ensure_connection();
}

bool NodeLink::may_open_ahead() const {
  return !channel_ && !timer_.is_pending() && links_.scheduler_.get_time() >= min_opening_time_;
}

void NodeLink::queue_opening() {
  if (!may_open_ahead()) return;
  is_queued_ = true;
  links_.opening_queue_.add_node(node_id_);
}

bool NodeLink::run_queued_opening() {
  is_queued_ = false;
  if (!may_open_ahead()) return false;
  open_connection();
  return true;
}

bool NodeLink::is_needed() const {
  return probe_time_ || watched_lsn_ > links_.durability_.get_persisted_lsn(node_id_);
}

void NodeLink::ensure_connection() {
  if (timer_.is_pending() || !is_needed()) return;
  if (channel_) {
    start_liveness_timer();
  } else {
    open_connection();
  }
}

std::string NodeLink::choose_address() const {
  const FailureEntry* entry = links_.durability_.get_failure_log().find_latest_entry(node_id_);
  if (node_id_ >= links_.get_nodes().size()) return entry == nullptr ? "" : entry->primary_address;
  // Any replica answers with the failure entries that name the current primary.
  const std::vector<ReplicaConfig>& replicas = links_.get_nodes()[node_id_].replicas;
  if (entry == nullptr) return replicas[failure_count_ % replicas.size()].address;
  // A new primary refuses until it has its own failure entry, and another replica may be the silent
  // machine that it replaces.
  const bool may_serve_soon = was_refused_ && failure_count_ < kNewPrimaryAttemptCount;
  // During a failover, the other replicas would only spend a handshake on a refusal.
  const bool is_failing_over = standby_ && standby_->is_awaiting_failover() && !needs_relay();
  if (may_serve_soon || is_failing_over || failure_count_ % 2 == 0) return entry->primary_address;
  if (needs_relay()) {
    const std::vector<std::string> addresses = list_relay_addresses(*entry);
    if (!addresses.empty()) return addresses[failure_count_ / 2 % addresses.size()];
  }
  return replicas[failure_count_ / 2 % replicas.size()].address;
}

// Only the link to the primary may be broken.
bool NodeLink::needs_relay() const { return was_relayed_ || get_silence() >= kMaxLivenessTimeout; }

// Any other replica relays a peer's connection, and the node's followers relay a client's.
std::vector<std::string> NodeLink::list_relay_addresses(const FailureEntry& entry) const {
  const std::vector<NodeConfig>& nodes = links_.get_nodes();
  std::vector<std::string> addresses;
  const bool is_peer = links_.hello_.purpose == ConnectionPurpose::kPeer;
  const size_t node_count = is_peer ? nodes.size() : 1;
  for (size_t distance = 0; distance < node_count && addresses.size() < kRelayCandidateCount;
       ++distance) {
    const size_t node_id = (node_id_ + distance) % nodes.size();
    if (is_peer && node_id == links_.hello_.sender_id) continue;
    for (const ReplicaConfig& replica : nodes[node_id].replicas) {
      if (replica.address != entry.primary_address) addresses.push_back(replica.address);
    }
  }
  return addresses.empty() ? links_.manager_addresses_ : addresses;
}

Hello NodeLink::create_hello() const {
  Hello hello = links_.hello_;
  hello.node_id = node_id_;
  hello.failure_log = links_.durability_.get_failure_log().create_summary();
  return hello;
}

void NodeLink::schedule_direct_probe() {
  const TimePoint now = links_.scheduler_.get_time();
  if (now - std::exchange(direct_probe_time_, now) > 2 * kMaxDirectProbeInterval) {
    direct_probe_count_ = 0;
  }
  direct_probe_timer_.start_after(
      double_duration(kRelayProbeDelay, direct_probe_count_++, kMaxDirectProbeInterval), [this] {
        probe_direct_route();
        schedule_direct_probe();
      });
}

void NodeLink::probe_direct_route() {
  const FailureEntry* entry = links_.durability_.get_failure_log().find_latest_entry(node_id_);
  // With this membership version, the answer has no Membership.
  const Hello hello{.cluster_id = links_.hello_.cluster_id,
                    .purpose = ConnectionPurpose::kSubscriber,
                    .sender_id = UINT64_MAX};
  direct_probe_ = std::make_unique<RouteProbe>(
      links_.network_, entry->primary_address, hello, ManagerAddresses::kType, [this] {
        handle_close({StatusCode::kUnavailable, "the direct link works again"});
      });
}

// A primary that is only slow answers on the current connection first, which then stays.
void NodeLink::probe_next_relay() {
  const FailureEntry* entry = links_.durability_.get_failure_log().find_latest_entry(node_id_);
  if (!probe_time_ || entry == nullptr || node_id_ >= links_.get_nodes().size()) return;
  const std::vector<std::string> addresses = list_relay_addresses(*entry);
  if (relay_probes_.size() >= addresses.size()) return;
  const std::string& address = addresses[relay_probes_.size()];
  relay_probes_.push_back(std::make_unique<RouteProbe>(
      links_.network_, address, create_hello(), Welcome::kType, [this, address] {
        relay_probes_.clear();
        if (get_silence() < kRelayProbeDelay) return;
        relay_probe_timer_.cancel();
        if (channel_) handle_close({StatusCode::kUnavailable, "only a relay reaches the primary"});
        open_connection(address);
      }));
  // A relay on the host of either primary is behind the same broken link.
  relay_probe_timer_.start_after(get_silence_limit(kRelayProbeInterval),
                                 [this] { probe_next_relay(); });
}

void NodeLink::open_connection(std::string address) {
  const FailureLog& failure_log = links_.durability_.get_failure_log();
  address_ = std::move(address);
  was_refused_ = false;
  channel_.emplace(standby_ ? standby_->connect(links_.network_, address_, *this)
                            : links_.network_.connect(address_, *this),
                   links_.durability_, links_.scheduler_);
  channel_->report_membership_version(links_.membership_);
  Hello hello = create_hello();
  if (const FailureEntry* entry = failure_log.find_latest_entry(node_id_);
      hello.purpose == ConnectionPurpose::kClient && needs_relay() && entry != nullptr &&
      address_ != entry->primary_address) {
    hello.purpose = ConnectionPurpose::kRelayedClient;
  }
  send_message(channel_->get_connection(), hello);
  request_time_ = links_.scheduler_.get_time();
  start_liveness_timer();
  if (new_primary_epoch_ == 0) return;
  // Until the Welcome corrects this, only queries are sent, and they name no points.
  channel_->assume_peer_epoch(std::exchange(new_primary_epoch_, 0));
  start_accepting_queries();
}

void NodeLink::start_accepting_queries() {
  if (!std::exchange(accepts_queries_, true)) links_.observer_.handle_new_connection(node_id_);
}

void NodeLink::start_liveness_timer() {
  timer_.start_after(kInitialLivenessTimeout, [this] { check_liveness(); });
}

void NodeLink::check_liveness() {
  const Duration timeout =
      is_ready() ? kMaxLivenessTimeout
                 : double_duration(kInitialLivenessTimeout, failure_count_, kMaxLivenessTimeout);
  if ((probe_time_ || !is_ready()) && links_.scheduler_.get_time() - request_time_ >= timeout) {
    // A link that drops only large packets passes every handshake, so a relay comes first.
    if (is_ready() && !was_relayed_ && links_.hello_.purpose == ConnectionPurpose::kClient &&
        node_id_ < links_.get_nodes().size() && links_.get_nodes()[node_id_].replicas.size() > 1) {
      failure_count_ = 1;
    }
    handle_close(make_error(StatusCode::kUnavailable, "no answer: timeout_ms={}", timeout / 1ms));
    if (is_needed()) probe_primary();
  } else if (is_needed() || !is_ready()) {
    start_liveness_timer();
    if (is_ready()) probe_primary();
  }
}

// Another server may have the address of a stopped replica, so a refusal is permanent only once
// every address of the node has given one.
StatusCode NodeLink::record_refusal(const Status& reason) {
  if (!is_foreign_server_refusal(reason) || node_id_ >= links_.get_nodes().size())
    return reason.code();
  foreign_addresses_.insert(address_);
  const auto is_foreign = [&](const auto& replica) {
    return foreign_addresses_.contains(replica.address);
  };
  return std::ranges::all_of(links_.get_nodes()[node_id_].replicas, is_foreign)
             ? reason.code()
             : StatusCode::kUnavailable;
}

void NodeLink::handle_close(const Status& reason) {
  const bool was_ready = is_ready();
  last_error_ = make_error(record_refusal(reason), "node_id={} address={}: {}", node_id_, address_,
                           reason.message());
  token_ = 0;
  accepts_queries_ = false;
  channel_.reset();
  direct_probe_timer_.cancel();
  direct_probe_.reset();
  links_.opening_queue_.finish_opening(node_id_);
  // A killed primary can accept connections for a while after it has closed this one.
  if (!was_ready) suspicion_timer_.cancel();
  if (!was_ready && ++failure_count_ == 1 && !was_refused_) {
    // Deferred, because follow_failure_entry also closes connections, and then cancels this.
    suspicion_timer_.defer([this] { open_standby_connection(); });
  }
  const Duration delay =
      was_ready ? Duration::zero()
                : draw_backoff(links_.scheduler_, kInitialBackoff, failure_count_ - 1, kMaxBackoff);
  timer_.start_after(delay, [this] { ensure_connection(); });
  // An unanswered watch counts as silence too, which leads to a relay.
  if (!was_ready && is_needed()) probe_primary();
  links_.observer_.handle_link_down(node_id_, was_ready);
}

void NodeLink::handle_drain() { links_.observer_.handle_link_up(node_id_); }

// The answer to a probe may be behind this message.
void NodeLink::handle_partial_message(size_t /*message_bytes*/) {
  request_time_ = links_.scheduler_.get_time();
}

void NodeLink::follow_failure_entry(const FailureEntry& entry) {
  if (is_ready() && get_lsn_ballot(token_) >= entry.ballot) return;
  if (channel_ && (is_ready() || address_ != entry.primary_address)) {
    handle_close(
        make_error(StatusCode::kUnavailable, "the primary has changed: ballot={}", entry.ballot));
  }
  suspicion_timer_.cancel();
  failure_count_ = 0;
  min_opening_time_ =
      links_.scheduler_.get_time() +
      draw_backoff(links_.scheduler_, kFailoverOpeningDelay, 0, kFailoverOpeningDelay);
  if (channel_) return;
  new_primary_epoch_ = links_.durability_.get_failure_log().get_entry_epoch(entry);
  // A peer probes for votes, most of which their clients now revoke. It would also refuse their
  // retries because of the old primary's silence.
  if (links_.hello_.purpose == ConnectionPurpose::kPeer) probe_time_.reset();
  // Not at once: the observer may have further entries to apply.
  timer_.defer([this] { ensure_connection(); });
}

void NodeLink::handle_message(ByteView message) {
  const bool was_ready = is_ready();
  suspicion_timer_.cancel();
  if (const Status status = dispatch_message(message); !status.ok()) {
    if (channel_) handle_close(status);
  } else if (is_ready() && (probe_time_ || !was_ready)) {
    if (was_ready) record_response_time(get_silence());
    probe_time_.reset();
    start_accepting_queries();
    links_.observer_.handle_link_up(node_id_);
  }
}

template <typename Message, typename Handler>
Status NodeLink::receive_message(ByteView input, Message& message, Handler handler) {
  if (is_ready() == (Message::kType == Welcome::kType) || !channel_->receive(input, message)) {
    return make_error(StatusCode::kInvalidArgument, "malformed message: type={} message_bytes={}",
                      Message::kType, input.size());
  }
  if constexpr (requires { message.persisted_lsn; }) {
    if constexpr (requires { message.persistence_proof; }) {
      const DurabilityTable& durability = links_.durability_;
      if (message.persistence_proof != 0 && !durability.get_data_losses().contains(node_id_)) {
        const FailureEntry* entry = durability.get_failure_log().find_latest_entry(node_id_);
        if (entry != nullptr && entry->ballot == get_lsn_ballot(message.persisted_lsn)) {
          proven_lsn_ = {node_id_, message.persisted_lsn, message.persistence_proof,
                         entry->term_id};
        }
      }
    }
    links_.observer_.handle_persisted_lsn(node_id_, message.persisted_lsn);
  }
  handler();
  return {};
}

Status NodeLink::dispatch_message(ByteView message) {
  LinkObserver& observer = links_.observer_;
  switch (get_message_type(message)) {
    case Reply::kType:
      return receive_message(message, links_.reply_, [&] {
        watched_lsn_ = std::max(watched_lsn_, find_point_lsn(links_.reply_.vector, node_id_));
        // A reply to a client leaves out that client's id.
        ClientId& client_id = links_.reply_.attempt_id.client_id;
        if (client_id == 0 && links_.hello_.purpose == ConnectionPurpose::kClient) {
          client_id = links_.hello_.sender_id;
        }
        Reply& reply = links_.reply_;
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
  if (auto membership = decode_message<Membership>(message)) {
    return observer.merge_membership(*std::move(membership));
  }
  if (const auto refusal = decode_message<Refusal>(message);
      refusal && refusal->code != StatusCode::kOk) {
    was_refused_ = true;
    return {refusal->code, refusal->message};
  }
  return make_error(StatusCode::kInvalidArgument, "unexpected message: type={}",
                    get_message_type(message));
}

void NodeLink::handle_welcome(const Welcome& welcome) {
  const FailureEntry* entry = links_.durability_.get_failure_log().find_latest_entry(node_id_);
  if (entry == nullptr || get_lsn_ballot(welcome.token) < entry->ballot) {
    handle_close(make_error(StatusCode::kUnavailable, "the primary is deposed: ballot={}",
                            get_lsn_ballot(welcome.token)));
    return;
  }
  const Ballot ballot = get_lsn_ballot(welcome.token);
  is_ballot_reused_ |= ballot == welcome_ballot_ && welcome.term_id != term_id_ &&
                       links_.hello_.purpose == ConnectionPurpose::kClient;
  if (is_ballot_reused_) {
    handle_close(make_error(StatusCode::kDataLoss,
                            "data loss: the node and the managers restarted on old data "
                            "directories; tell the operator, and connect again: reused_ballot={}",
                            welcome_ballot_));
    return;
  }
  was_relayed_ = ballot == entry->ballot && address_ != entry->primary_address;
  relay_probes_.clear();
  if (was_relayed_) schedule_direct_probe();
  welcome_ballot_ = ballot;
  term_id_ = welcome.term_id;
  token_ = welcome.token;
  links_.opening_queue_.finish_opening(node_id_);
  failure_count_ = 0;
  last_error_ = {};
  foreign_addresses_.clear();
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
    : hello_(hello),
      durability_(durability),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      opening_queue_(scheduler,
                     [this](NodeId node_id) { return links_[node_id]->run_queued_opening(); }) {
  set_membership({.nodes = std::move(nodes)});
}

void NodeLinks::set_membership(Membership membership) {
  membership_ = std::move(membership);
  prepare_routes(network_, membership_.nodes);
}

NodeLink& NodeLinks::get_link(NodeId node_id) {
  if (node_id >= links_.size()) links_.resize(node_id + 1);
  if (!links_[node_id]) links_[node_id] = std::make_unique<NodeLink>(*this, node_id);
  return *links_[node_id];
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
          *durability_.get_failure_log().find_latest_entry(entry.node_id));
    }
  }
}

}  // namespace minitx
