// The contents of cluster.toml. config/cluster_file.h reads and writes it.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "minitx/types.h"

namespace minitx {

using ClusterId = uint64_t;

inline constexpr size_t kMaxReplicaCount = 7;
inline constexpr size_t kMaxManagerCount = 16;

struct ReplicaConfig {
  std::string address;  // "host:port"
  std::string data_directory;
  std::string zone;
  MINITX_FIELDS(address, data_directory, zone)
};

struct NodeConfig {
  uint64_t size_bytes = 0;
  // The first replica is the preferred primary.
  std::vector<ReplicaConfig> replicas;
  MINITX_FIELDS(size_bytes, replicas)
};

struct ManagerConfig {
  std::string address;
  std::string data_directory;
  // Those from which `replace` has moved one of several managers.
  std::vector<std::string> former_addresses;
};

inline std::vector<std::string> list_manager_addresses(const std::vector<ManagerConfig>& managers) {
  std::vector<std::string> addresses;
  addresses.reserve(managers.size());
  for (const ManagerConfig& manager : managers) addresses.push_back(manager.address);
  return addresses;
}

// The [settings] table.
struct Settings {
  // A node drops the unconfirmed outcomes of a client that has been disconnected for this long.
  Duration client_expiry = std::chrono::seconds(120);
  // A node refuses new requests while the waiting ones occupy this much memory.
  uint64_t max_queued_request_bytes = uint64_t{256} << 20;
  // While a primary has open votes, it defers the further single-participant requests of a pass.
  uint64_t max_requests_per_pass = 512;
  // True: no disk fault reverts both a manager and a replica of its host. Two hosts that have both
  // then restart a node without its excluded third replica. It is off because the two share a disk
  // by default, whose revert would then lose updates. Turn it on if they are on separate devices,
  // and no host is ever restored from a snapshot. See journal/excluded-replicas.md.
  bool managers_have_own_disks = false;

  // These override the defaults of ReplicaOptions, StorageOptions and NetworkOptions.
  std::optional<Duration> primary_timeout;
  std::optional<uint64_t> catch_up_bytes_per_second;
  std::optional<uint64_t> checkpoint_log_bytes;
  std::optional<uint32_t> in_memory_replica_count;
  std::optional<uint64_t> max_buffer_bytes;
  std::optional<bool> tls_resumption;
  // False: processes connect directly even if a proxy runs on their host, and `up` starts none.
  bool use_proxy = true;
  // True: a proxy relays between the clients and servers of its own host even if the clients are
  // few.
  bool always_relay_local_clients = false;
  // False: each follower syncs every batch itself, also behind a proxy.
  bool use_host_journal = true;
  // True: replicas on one host replicate through its proxy, and so use the host journal, even while
  // the host is not busy. It is off because that slows the early acknowledgments of a lone client.
  // Turn it on to test the journal on one machine. See journal/host-journal.md.
  bool always_relay_local_replicas = false;
  // The default is the port below the lowest one of the cluster.
  std::optional<uint16_t> proxy_port;
  // Above these rates, a proxy coalesces its output to other hosts and to local servers.
  std::optional<uint32_t> proxy_packets_per_second;
  std::optional<uint32_t> proxy_wake_ups_per_second;
};

inline bool is_size_setting(std::string_view key) {
  return key.find("bytes") != std::string_view::npos;
}

// Calls `visit(key, field)` for each setting. A field is a Duration, a bool or an unsigned integer,
// and may be optional.
template <typename SettingsType, typename Visitor>
void visit_settings(SettingsType& settings, Visitor visit) {
  visit("client_expiry", settings.client_expiry);
  visit("max_queued_request_bytes", settings.max_queued_request_bytes);
  visit("max_requests_per_pass", settings.max_requests_per_pass);
  visit("managers_have_own_disks", settings.managers_have_own_disks);
  visit("primary_timeout", settings.primary_timeout);
  visit("catch_up_bytes_per_second", settings.catch_up_bytes_per_second);
  visit("checkpoint_log_bytes", settings.checkpoint_log_bytes);
  visit("in_memory_replica_count", settings.in_memory_replica_count);
  visit("max_buffer_bytes", settings.max_buffer_bytes);
  visit("tls_resumption", settings.tls_resumption);
  visit("use_proxy", settings.use_proxy);
  visit("always_relay_local_clients", settings.always_relay_local_clients);
  visit("use_host_journal", settings.use_host_journal);
  visit("always_relay_local_replicas", settings.always_relay_local_replicas);
  visit("proxy_port", settings.proxy_port);
  visit("proxy_packets_per_second", settings.proxy_packets_per_second);
  visit("proxy_wake_ups_per_second", settings.proxy_wake_ups_per_second);
}

struct ClusterConfig {
  ClusterId cluster_id = 0;
  std::vector<ManagerConfig> managers;
  // If empty, the managers replicate their state in their data directories.
  std::vector<std::string> etcd_endpoints;
  // The initial membership, indexed by node id. The manager holds the current one.
  std::vector<NodeConfig> nodes;
  // The nodes below this id start from a backup, so they are never formatted.
  uint32_t restored_node_count = 0;
  // Holds the TLS credentials. May be empty only if every address is a loopback address.
  std::string credentials_directory;
  Settings settings;
  // The user who owns the file. Without credentials, that user's processes are trusted.
  uint32_t owner_id = 0;
  // In a server with credentials, the cluster token. It is not in the file.
  std::string server_secret;
};

}  // namespace minitx
