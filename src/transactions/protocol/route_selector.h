// Chooses how a NodeLink reaches its node's primary: directly, through a replica that names the
// primary, or through a relay.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "base/smoothed_duration.h"
#include "protocol/durability_table.h"
#include "protocol/route_probe.h"
#include "protocol/standby_connection.h"

namespace minitx {

// The state that the routes of one client or primary share.
struct RouteContext {
  bool is_peer() const { return hello.purpose == ConnectionPurpose::kPeer; }

  const Hello hello;  // Has the fields that all the connections share.
  const DurabilityTable& durability;
  Scheduler& scheduler;
  Network& network;
  Membership membership;
  std::vector<std::string> manager_addresses;
};

// How promptly a primary answers.
struct Responsiveness {
  // Returns for how long the oldest probe has been unanswered; zero if none is.
  Duration get_silence(Scheduler& scheduler) const {
    return probe_time ? scheduler.get_time() - *probe_time : Duration::zero();
  }
  Duration get_silence_limit(Duration minimum) const {
    return std::max(minimum, kSilenceFactor * response_time.get_value());
  }

  static constexpr int kSilenceFactor = 8;
  std::optional<TimePoint> probe_time;
  // With the first sample as the start value, one slow answer would hide a failure for seconds.
  SmoothedDuration response_time{100us};
};

class RouteSelector {
 public:
  // A probe has found a better route than the link's: the relay at `relay_address`, or the direct
  // one if that is empty.
  using RouteCallback = absl::AnyInvocable<void(const std::string& relay_address)>;

  RouteSelector(const RouteContext& context, NodeId node_id, const Responsiveness& responsiveness,
                RouteCallback on_better_route);

  // Returns the node's latest failure entry, which names its primary, or nullptr.
  const FailureEntry* find_primary() const {
    return context_.durability.get_failure_log().find_latest_entry(node_id_);
  }
  std::string choose_address() const;
  // Connects to `address`, and sends the Hello.
  std::unique_ptr<Connection> open_route(std::string address, ConnectionHandler& handler);
  const std::string& get_address() const { return address_; }
  // Connects to the primary's likely successor. Returns false if there is none.
  bool open_standby_connection();
  // Call when a probe of the primary starts. Tests the other routes if it stays unanswered.
  void schedule_route_probes();

  // These functions report what has become of the last open_route.
  void record_welcome(Ballot ballot);
  void record_refusal() { was_refused_ = true; }
  void record_timeout_after_welcome();
  // Returns `reason` with the address, and with a permanent code only if no address is left.
  Status record_close(const Status& reason, bool was_ready);

  // Counts the openings that have failed since the last Welcome or reset_failures.
  uint32_t get_failure_count() const { return failure_count_; }
  void reset_failures() { failure_count_ = 0; }
  bool was_refused() const { return was_refused_; }
  // Sets Hello::seen_lsn and Hello::position_proof of the later connections.
  void record_position(Lsn persisted_lsn, uint64_t position_proof) {
    seen_lsn_ = persisted_lsn;
    position_proof_ = position_proof;
  }

 private:
  // Returns no replicas if the membership lacks the node.
  std::span<const ReplicaConfig> get_replicas() const;
  bool needs_relay() const;
  std::vector<std::string> list_relay_addresses(const FailureEntry& primary) const;
  Hello create_hello() const;
  void schedule_direct_probe();
  void probe_direct_route();
  void probe_next_relay();

  const RouteContext& context_;
  const NodeId node_id_;
  Lsn seen_lsn_ = 0;
  uint64_t position_proof_ = 0;
  const Responsiveness& responsiveness_;
  RouteCallback on_better_route_;
  std::string address_;
  uint32_t failure_count_ = 0;
  bool was_refused_ = false;  // The last connection ended with a Refusal.
  bool was_relayed_ = false;  // The last Welcome came through a relay.
  // Since the last Welcome, these have answered as servers that this process cannot use.
  absl::btree_set<std::string> foreign_addresses_;
  std::unique_ptr<RouteProbe> direct_probe_;
  Timer direct_probe_timer_{context_.scheduler};  // Pending while a relayed connection is ready.
  uint32_t direct_probe_count_ = 0;
  TimePoint direct_probe_time_;
  std::vector<std::unique_ptr<RouteProbe>> relay_probes_;
  Timer relay_probe_timer_{context_.scheduler};
  std::unique_ptr<StandbyConnection> standby_;  // Null until it is first needed.
};

}  // namespace minitx
