#include "protocol/route_selector.h"

#include "base/errors.h"
#include "protocol/retry_policy.h"
#include "protocol/transaction_messages.h"

namespace minitx {
namespace {

constexpr uint32_t kNewPrimaryAttemptCount = 5;
constexpr size_t kRelayCandidateCount = 4;
// A peer tests a relay after this much silence, by which time a failed primary has been reported.
constexpr Duration kRelayProbeDelay = 250ms;
constexpr Duration kRelayProbeInterval = 50ms;
// The interval doubles, because a link that passes only small messages answers each probe.
constexpr Duration kMaxDirectProbeInterval = 60s;

}  // namespace

RouteSelector::RouteSelector(const RouteContext& context, NodeId node_id,
                             const Responsiveness& responsiveness, RouteCallback on_better_route)
    : context_(context),
      node_id_(node_id),
      responsiveness_(responsiveness),
      on_better_route_(std::move(on_better_route)) {}

std::span<const ReplicaConfig> RouteSelector::get_replicas() const {
  if (node_id_ >= context_.membership.nodes.size()) return {};
  return context_.membership.nodes[node_id_].replicas;
}

std::string RouteSelector::choose_address() const {
  const FailureEntry* primary = find_primary();
  const std::span<const ReplicaConfig> replicas = get_replicas();
  if (replicas.empty()) return primary == nullptr ? "" : primary->primary_address;
  // Any replica answers with the failure entries that name the current primary.
  if (primary == nullptr) return replicas[failure_count_ % replicas.size()].address;
  // A new primary refuses until it has its own failure entry, and another replica may be the silent
  // machine that it replaces.
  const bool may_serve_soon = was_refused_ && failure_count_ < kNewPrimaryAttemptCount;
  // During a failover, the other replicas would only spend a handshake on a refusal.
  const bool is_failing_over = standby_ && standby_->is_awaiting_failover() && !needs_relay();
  if (may_serve_soon || is_failing_over || failure_count_ % 2 == 0) return primary->primary_address;
  if (needs_relay()) {
    const std::vector<std::string> addresses = list_relay_addresses(*primary);
    if (!addresses.empty()) return addresses[failure_count_ / 2 % addresses.size()];
  }
  return replicas[failure_count_ / 2 % replicas.size()].address;
}

// Only the link to the primary may be broken.
bool RouteSelector::needs_relay() const {
  return was_relayed_ ||
         responsiveness_.get_silence(context_.scheduler) >= kNodeLinkPolicy.max_timeout;
}

// Any other replica relays a peer's connection, and the node's followers relay a client's.
std::vector<std::string> RouteSelector::list_relay_addresses(const FailureEntry& primary) const {
  const std::vector<NodeConfig>& nodes = context_.membership.nodes;
  std::vector<std::string> addresses;
  const size_t node_count = context_.is_peer() ? nodes.size() : 1;
  for (size_t distance = 0; distance < node_count && addresses.size() < kRelayCandidateCount;
       ++distance) {
    const size_t node_id = (node_id_ + distance) % nodes.size();
    if (context_.is_peer() && node_id == context_.hello.sender_id) continue;
    for (const ReplicaConfig& replica : nodes[node_id].replicas) {
      if (replica.address != primary.primary_address) addresses.push_back(replica.address);
    }
  }
  return addresses.empty() ? context_.manager_addresses : addresses;
}

Hello RouteSelector::create_hello() const {
  Hello hello = context_.hello;
  hello.node_id = node_id_;
  hello.failure_log = context_.durability.get_failure_log().create_summary();
  hello.seen_lsn = seen_lsn_;
  hello.position_proof = position_proof_;
  if (context_.is_peer())
    hello.known_persisted_lsn = context_.durability.get_persisted_lsn(node_id_);
  return hello;
}

std::unique_ptr<Connection> RouteSelector::open_route(std::string address,
                                                      ConnectionHandler& handler) {
  address_ = std::move(address);
  was_refused_ = false;
  auto connection = standby_ ? standby_->connect(context_.network, address_, handler)
                             : context_.network.connect(address_, handler);
  Hello hello = create_hello();
  if (const FailureEntry* primary = find_primary(); !context_.is_peer() && needs_relay() &&
                                                    primary != nullptr &&
                                                    address_ != primary->primary_address) {
    hello.purpose = ConnectionPurpose::kRelayedClient;
  }
  send_message(*connection, hello);
  return connection;
}

bool RouteSelector::open_standby_connection() {
  const FailureEntry* primary = find_primary();
  if (primary == nullptr) return false;
  // Among equal logs, an election prefers the first replica.
  const std::span<const ReplicaConfig> replicas = get_replicas();
  const auto successor = std::ranges::find_if(
      replicas, [&](const auto& replica) { return replica.address != primary->primary_address; });
  if (successor == replicas.end()) return false;
  if (!standby_) standby_ = std::make_unique<StandbyConnection>(context_.scheduler);
  standby_->open(context_.network, successor->address);
  return true;
}

void RouteSelector::record_welcome(Ballot ballot) {
  const FailureEntry& primary = *find_primary();
  was_relayed_ = ballot == primary.ballot && address_ != primary.primary_address;
  relay_probes_.clear();
  if (was_relayed_) schedule_direct_probe();
  failure_count_ = 0;
  foreign_addresses_.clear();
}

// A link that drops only large packets passes every handshake, so a relay comes first.
void RouteSelector::record_timeout_after_welcome() {
  if (!was_relayed_ && !context_.is_peer() && get_replicas().size() > 1) failure_count_ = 1;
}

Status RouteSelector::record_close(const Status& reason, bool was_ready) {
  direct_probe_timer_.cancel();
  direct_probe_.reset();
  if (!was_ready) ++failure_count_;
  StatusCode code = reason.code();
  // Another server may have the address of a stopped replica.
  if (is_foreign_server_refusal(reason)) {
    foreign_addresses_.insert(address_);
    for (const ReplicaConfig& replica : get_replicas()) {
      if (!foreign_addresses_.contains(replica.address)) code = StatusCode::kUnavailable;
    }
  }
  return make_error(code, "node_id={} address={}: {}", node_id_, address_, reason.message());
}

void RouteSelector::schedule_route_probes() {
  if (!context_.is_peer() && !was_relayed_) return;
  relay_probe_timer_.start_after(responsiveness_.get_silence_limit(kRelayProbeDelay), [this] {
    if (responsiveness_.probe_time && direct_probe_timer_.is_pending()) probe_direct_route();
    relay_probes_.clear();
    if (context_.is_peer()) probe_next_relay();
  });
}

void RouteSelector::schedule_direct_probe() {
  const TimePoint now = context_.scheduler.get_time();
  if (now - std::exchange(direct_probe_time_, now) > 2 * kMaxDirectProbeInterval) {
    direct_probe_count_ = 0;
  }
  direct_probe_timer_.start_after(
      double_duration(kRelayProbeDelay, direct_probe_count_++, kMaxDirectProbeInterval), [this] {
        probe_direct_route();
        schedule_direct_probe();
      });
}

void RouteSelector::probe_direct_route() {
  // With this membership version, the answer has no Membership.
  const Hello hello{.cluster_id = context_.hello.cluster_id,
                    .purpose = ConnectionPurpose::kSubscriber,
                    .sender_id = UINT64_MAX};
  direct_probe_ =
      std::make_unique<RouteProbe>(context_.network, find_primary()->primary_address, hello,
                                   ManagerAddresses::kType, [this] { on_better_route_(""); });
}

// A primary that is only slow answers on the current connection first, which then stays.
void RouteSelector::probe_next_relay() {
  const FailureEntry* primary = find_primary();
  if (!responsiveness_.probe_time || primary == nullptr || get_replicas().empty()) return;
  const std::vector<std::string> addresses = list_relay_addresses(*primary);
  if (relay_probes_.size() >= addresses.size()) return;
  const std::string& address = addresses[relay_probes_.size()];
  relay_probes_.push_back(std::make_unique<RouteProbe>(
      context_.network, address, create_hello(), Welcome::kType, [this, address] {
        relay_probes_.clear();
        if (responsiveness_.get_silence(context_.scheduler) < kRelayProbeDelay) return;
        relay_probe_timer_.cancel();
        on_better_route_(address);
      }));
  // A relay on the host of either primary is behind the same broken link.
  relay_probe_timer_.start_after(responsiveness_.get_silence_limit(kRelayProbeInterval),
                                 [this] { probe_next_relay(); });
}

}  // namespace minitx
