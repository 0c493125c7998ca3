// The logic of one thread of a proxy: it joins the streams of local processes to each other and to
// the proxies of other hosts. The relays of one proxy share nothing.
//
// A relay opens one link to each host that its processes use. It accepts links at the hosts of its
// servers' addresses. A stream from another host can only reach a local server or, as part of a
// Detour, the proxy of a server host.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>

#include "links/detour.h"
#include "links/link.h"
#include "links/relayed_stream.h"

namespace minitx {

struct RelayOptions {
  ClusterId cluster_id = 0;
  uint16_t port = 0;  // Of the proxy on every server host.
  // Bounds the bytes that wait for congested links. Above it, a stream with a long backlog closes.
  size_t max_backlog_bytes = 16 * kMaxMessageBytes;
  // With fewer clients than this, they get no route to the servers of their own host. The relay
  // would add two wake-ups to each exchange, and find few messages to coalesce.
  size_t min_local_client_count = 0;
  // Of the links between hosts.
  LinkTimeouts timeouts{.ping_interval = 100ms, .max_silent_interval_count = 14};
  // The setting primary_timeout, to which the times of each FailureDetector are proportional.
  Duration process_timeout = 200ms;
  // For the streams between servers that end at this host. May be null, and must outlive the relay.
  StreamDelegateFactory* delegates = nullptr;
  DetourOptions detour;
  // The hosts that may serve a detour, besides those that the processes announce.
  std::vector<std::string> server_hosts;
  // Names a host without servers in the reports of its broken links.
  std::string host_name;
};

class Relay final : private Detour::Owner {
 public:
  // Returns what a process's token proves.
  using Authenticator = absl::AnyInvocable<std::optional<Credential>(ByteView token)>;

  // A stream above this limit of either of its links has no route.
  static constexpr size_t kMaxStreamsPerLink = size_t{1} << 18;
  static constexpr size_t kMaxHostCount = 8192;

  // Both references must outlive the relay.
  Relay(Scheduler& scheduler, Network& network, Authenticator authenticate,
        const RelayOptions& options);
  ~Relay() override;

  // `on_close` runs when the relay has closed the connection.
  void add_process(std::unique_ptr<Connection> connection, TrafficClass traffic_class,
                   Task on_close = nullptr);

  // Closes the link of each process whose token no longer proves its credential.
  void check_tokens();

  size_t get_link_count() const { return links_.size(); }
  size_t get_backlog_bytes() const { return streams_.get_backlog_bytes(); }

 private:
  class RelayLink;
  class ProcessLink;
  class OutgoingHostLink;
  class IncomingHostLink;

  struct Host {
    OutgoingHostLink* link = nullptr;
    // The last link timed out before it was established, as behind a firewall. Streams do not wait
    // for the next one.
    bool is_silent = false;
    // Set if the host is this one.
    bool is_local = false;
    std::unique_ptr<Listener> listener;
    // Null until the link first fails or falls silent.
    std::unique_ptr<Detour> detour;
  };

  template <typename LinkType, typename... Arguments>
  LinkType& create_link(Arguments&&... arguments);
  void add_server(ProcessLink& link, const std::string& address);
  // Returns nullptr unless a local process listens at `address`.
  Link* find_server(std::string_view address) const;
  // Returns the link of an active detour, or else the result of connect_directly.
  Link* connect_to_host(std::string_view address);
  // Starts to connect if there is no link. Returns nullptr if a stream must not wait for it.
  Link* connect_directly(const std::string& name, Host& host);
  // For a stream that another host sends through this one.
  Link* find_next_hop(std::string_view address);
  void search_detour(const std::string& name, Duration delay);
  void announce_broken_link(ByteView source_host);

  bool check_direct_link(const std::string& name) override;
  void close_direct_link(const std::string& name) override;
  std::vector<std::string> list_third_hosts(const std::string& name) const override;
  std::string get_local_host() const override { return local_host_; }

  Scheduler& scheduler_;
  Network& network_;
  Authenticator authenticate_;
  const RelayOptions options_;
  const Detour::Context detour_context_;
  std::string local_host_ = options_.host_name;
  RelayedStreams streams_;
  absl::btree_map<uint64_t, std::unique_ptr<RelayLink>> links_;  // By time of creation.
  uint64_t last_link_id_ = 0;
  size_t client_count_ = 0;
  absl::flat_hash_map<std::string, ProcessLink*> servers_;  // By address.
  absl::flat_hash_map<std::string, Host> hosts_;
};

}  // namespace minitx
