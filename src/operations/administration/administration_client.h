// Blocking administration requests to the managers and replicas of one cluster. Presents the
// cluster credential. Not thread-safe.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/errors.h"
#include "config/cluster_config.h"
#include "control/administration_messages.h"
#include "runtime/event_loop.h"

namespace minitx {

enum class ManagerRole : uint8_t { kDown, kStandby, kLeader };

// Returns "down", "standby" or "leader".
std::string_view get_role_name(ManagerRole role);

// These functions return zeros if the replica does not report `name`.
uint64_t get_statistic(const ReplicaStatus& replica, std::string_view name);
LatencyHistogram get_histogram(const ReplicaStatus& replica, std::string_view name);
// Returns the serving primary of the node's ballot, or nullptr.
const ReplicaStatus* find_primary(const NodeStatus& node);

struct ManagerStatus {
  std::string address;
  ManagerRole role = ManagerRole::kDown;
  // Why the manager gave no cluster status.
  std::string problem;
};

struct ClusterReport {
  // Without a leading manager, this is assembled from the replicas' own answers.
  ClusterStatus status;
  std::vector<ManagerStatus> managers;
  // The nodes that commit, although the leader reaches too few of their replicas to know that.
  std::vector<NodeId> unsupervised_node_ids;
  // The broken links that a follower or a manager reports, by its address.
  std::map<std::string, std::string> link_problems;

  bool has_leader() const { return !status.manager_address.empty(); }
};

// What the leading manager has stored.
struct ManagerState {
  Membership membership;
  FailureLog failure_log;
};

// What the running replicas know.
struct ReplicaSurvey {
  // The merge of their memberships.
  Membership membership;
  // The managers' addresses, by the address of each replica that answered.
  std::map<std::string, std::vector<std::string>> managers_by_replica;
  bool has_replica_without_membership = false;
};

class AdministrationClient {
 public:
  static constexpr Duration kStatusTimeout = 2s;
  static constexpr Duration kChangeTimeout = 15s;

  static StatusOr<std::unique_ptr<AdministrationClient>> create(ClusterConfig config);
  static StatusOr<std::unique_ptr<AdministrationClient>> create(const std::string& cluster_file);

  // `nodes` follows the membership that the managers report, and includes its planned nodes.
  const ClusterConfig& get_config() const { return config_; }

  // Asks the managers and, if none leads, every replica. Each step waits up to kStatusTimeout,
  // after its name lookups.
  ClusterReport get_cluster_report();
  // Like get_cluster_report, but also asks the replicas of each node that the leader cannot judge.
  ClusterReport get_availability_report();
  // Like get_availability_report, but also tests what only a failover would use: the managers'
  // disks, and the links of the followers.
  ClusterReport get_health_report();
  // Asks only the managers: `status` is empty if none leads.
  ClusterReport poll_managers();
  // Asks the given replicas in parallel. One that does not answer has ReplicaRole::kDown.
  std::vector<ReplicaStatus> poll_replicas(
      const std::vector<std::pair<NodeId, std::string>>& node_ids_and_addresses);
  // Fails if a replica of `node_ids` could not grow to `size_bytes`, or if only a minority of a
  // node's replicas answers.
  Status check_node_size(const std::vector<NodeId>& node_ids, uint64_t size_bytes);
  // Replaces one of several managers that do not use etcd. Retries while none leads.
  Status reconfigure_managers(const SetManagers& request);
  // Needs no manager. Also brings the nodes of get_config() up to date.
  ReplicaSurvey survey_replicas(std::set<std::string> skipped_addresses = {});
  // Returns the answers of all replicas by address. One that has not synced the list has
  // ReplicaRole::kDown.
  std::map<std::string, ReplicaStatus> announce_managers(const SetManagers& request);

  // While no known manager answers, later requests then ask the replicas for further ones.
  void enable_manager_discovery() { discovers_managers_ = true; }
  // These two functions retry until `timeout` while no manager leads, and always try once.
  StatusOr<ManagerState> get_manager_state(Duration timeout = kChangeTimeout);
  // `Request` is a message that ChangeReply answers.
  template <typename Request>
  StatusOr<ChangeReply> apply_change(const Request& request, Duration timeout = kChangeTimeout) {
    return apply_encoded_change(encode(Request::kType, request), timeout);
  }

 private:
  class Exchange;
  using Exchanges = std::vector<std::unique_ptr<Exchange>>;

  explicit AdministrationClient(ClusterConfig config) : config_(std::move(config)) {}

  std::vector<ReplicaStatus> call_replicas(
      const std::vector<std::pair<NodeId, std::string>>& node_ids_and_addresses, ByteView request);
  // Takes the nodes from the replicas that answer in `report`. Returns whether they have changed.
  bool update_nodes_without_leader(const ClusterReport& report);
  void check_manager_disks(ClusterReport& report);
  void probe_follower_links(ClusterReport& report);
  void discover_managers();
  void adopt_node(NodeId node_id, NodeConfig& node);
  void adopt_membership(Membership& membership);
  // An empty `request` subscribes.
  Exchanges start_manager_exchanges(ByteView request, MessageType reply_type);
  void wait_for_exchanges(const Exchanges& exchanges, bool stops_at_success = false);
  StatusOr<std::unique_ptr<Exchange>> call_leader(ByteView request, MessageType reply_type,
                                                  Duration timeout);
  StatusOr<ChangeReply> apply_encoded_change(ByteView request, Duration timeout);

  ClusterConfig config_;
  bool discovers_managers_ = false;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Network> network_;
};

}  // namespace minitx
