// The Network of a client or a server: a connection is a stream through the proxies if they have a
// route to its address, and a direct connection otherwise.
//
// A missing route is invisible to the caller. A proxy that exits or stops answering fails the
// connections that it carries. A direct connection fails once a probe finds a route, so that its
// owner replaces it.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "links/link.h"
#include "links/monitor_stream.h"
#include "transport/connection_set.h"

namespace minitx {

struct RoutingOptions {
  ClusterId cluster_id = 0;
  Bytes token;
  Credential credential = Credential::kClient;
  TrafficClass traffic_class = TrafficClass::kClient;
  ConnectionLimits limits;
  LinkTimeouts timeouts;
  // A process with direct connections looks for routes after a random half to all of this time. The
  // time doubles while a proxy runs and no route appears, and when a proxy in use falls silent.
  Duration search_interval = 2s;
  // Makes Network::should_relay_locally independent of the load.
  bool always_relays_locally = false;
};

// Returns a handler that ignores every call, for a connection that has no owner.
ConnectionHandler& get_idle_handler();

class RoutedNetwork final : public Network {
 public:
  // Returns connections to the proxy of this host, or none if there is no proxy. A server needs one
  // to each of the proxy's relays, and a client one to any. Their handlers need not be set.
  using ProxyConnector = absl::AnyInvocable<std::vector<std::unique_ptr<Connection>>()>;

  // `scheduler` must outlive the network, and the network its connections and listeners.
  RoutedNetwork(Scheduler& scheduler, std::shared_ptr<Network> direct_network,
                ProxyConnector connect_to_proxy, RoutingOptions options);
  ~RoutedNetwork() override;

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override;
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override;
  std::unique_ptr<ServerMonitor> monitor_server(const std::string& address,
                                                ServerMonitor::Callback on_change) override;
  void prepare_route(const std::string& address) override;
  DescriptorUsage get_descriptor_usage() const override {
    return direct_network_->get_descriptor_usage();
  }
  void publish_ballot_tag(BallotTag tag, LogEnd log_end) override;
  uint64_t find_acknowledged_lsn(uint64_t grant_id) const override;
  bool should_relay_locally(const std::string& address) const override;
  std::unique_ptr<Connection> connect_through_proxy(const std::string& address,
                                                    ConnectionHandler& handler) override;
  void send_to_delegate_factories(ByteView message) override;

  size_t get_direct_connection_count() const { return direct_connections_.size(); }

 private:
  class ProxyLink;
  class RoutedConnection;
  class RoutedListener;

  // Returns whether this is a server and `address` is on its host. Such a connection is normally
  // direct: it needs no packet, and the input of its sender is already coalesced.
  bool is_neighbor(const std::string& address) const;
  void attach_to_proxy();
  void detach_from_proxy(const Status& reason);
  // Precondition: !links_.empty().
  ProxyLink& select_link(const std::string& host);
  void open_stream(LinkStream& stream, const std::string& address, StreamKind kind);
  void schedule_search();
  void search_routes();

  Scheduler& scheduler_;
  const std::shared_ptr<Network> direct_network_;
  ProxyConnector connect_to_proxy_;
  const RoutingOptions options_;
  ConnectionSet streams_;
  std::vector<std::unique_ptr<ProxyLink>> links_;  // Empty without a proxy.
  // False from the failure of a proxy until the next one has answered. New connections are direct
  // meanwhile, because a stopped proxy still accepts links.
  bool is_proxy_trusted_ = true;
  BallotTag ballot_tag_ = 0;
  LogEnd log_end_;
  absl::btree_map<size_t, PublishedReceipt> former_receipts_;  // By the index of a closed link.
  absl::btree_map<std::string, std::shared_ptr<AcceptCallback>, std::less<>> listeners_;
  absl::btree_map<std::string, std::string> prepared_addresses_;     // One for each host.
  absl::btree_map<uint64_t, RoutedConnection*> direct_connections_;  // By time of creation.
  MonitorStream::Registry monitors_;
  uint64_t last_direct_id_ = 0;
  uint32_t search_backoff_count_ = 0;
  Timer search_timer_{scheduler_};
};

}  // namespace minitx
