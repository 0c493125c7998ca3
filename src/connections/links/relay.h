// The logic of one thread of a proxy: it joins the streams of local processes to each other and to
// the proxies of other hosts. The relays of one proxy share nothing.
//
// A relay opens one link to each host that its processes use. It accepts links at the hosts of its
// servers' addresses. A stream from another host can only reach a local server.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "links/client_load.h"
#include "links/link.h"
#include "links/relayed_stream.h"
#include "links/tag_table.h"

namespace minitx {

struct RelayOptions {
  ClusterId cluster_id = 0;
  uint16_t port = 0;  // The port of the proxy on every server host.
  // Bounds the bytes that wait for congested links. Above it, a stream with a long backlog closes.
  size_t max_backlog_bytes = 16 * kMaxMessageBytes;
  // With fewer clients than this, they get no route to the servers of their own host. The relay
  // would add two wake-ups to each exchange, and find few messages to coalesce.
  size_t min_local_client_count = 0;
  LinkTimeouts timeouts;  // The timeouts of the links between hosts.
  // A monitored process is silent after it has been blocked this long without a pong. Another
  // host's proxy is silent after 3/8 of it, because its work is short and has priority.
  Duration process_timeout = 200ms;
  ClientLoadOptions client_load;
  // Creates the delegates of the streams from servers to local servers. It must outlive the relay,
  // and may be null.
  StreamDelegateFactory* delegates = nullptr;
  // The same for all relays of one proxy.
  std::shared_ptr<DelegatedLogEnds> delegated_ends = std::make_shared<DelegatedLogEnds>();
};

class Relay {
 public:
  // Returns what a process's token proves.
  using Authenticator = absl::AnyInvocable<std::optional<Credential>(ByteView token)>;

  // A stream above this limit of either of its links has no route.
  static constexpr size_t kMaxStreamsPerLink = size_t{1} << 18;
  static constexpr size_t kMaxHostCount = 8192;

  // Both references must outlive the relay.
  Relay(Scheduler& scheduler, Network& network, Authenticator authenticate,
        const RelayOptions& options);
  ~Relay();

  // `on_close` runs when the relay has closed the connection. Without `read_state`, a busy process
  // counts as silent.
  void add_process(std::unique_ptr<Connection> connection, TrafficClass traffic_class,
                   Task on_close = nullptr, ProcessStateReader read_state = nullptr);

  size_t get_link_count() const { return links_.size(); }
  size_t get_backlog_bytes() const { return streams_.get_backlog_bytes(); }

 private:
  class RelayLink;
  class ProcessLink;
  class OutgoingHostLink;
  class IncomingHostLink;

  struct Host {
    OutgoingHostLink* link = nullptr;
    // The last link timed out, as behind a firewall or at a hung proxy. Streams do not wait
    // for the next one.
    bool is_silent = false;
    // Set if the host is this one.
    bool is_local = false;
    std::unique_ptr<Listener> listener;
  };

  template <typename LinkType, typename... Arguments>
  LinkType& create_link(Arguments&&... arguments);
  void add_server(ProcessLink& link, const std::string& address);
  void schedule_load_sample();
  // Returns nullptr unless a local process listens at `address`.
  Link* find_server(std::string_view address) const;
  // Starts to connect if there is no link. Returns nullptr if a stream must not wait for it.
  OutgoingHostLink* connect_to_host(std::string_view address);

  Scheduler& scheduler_;
  Network& network_;
  Authenticator authenticate_;
  const RelayOptions options_;
  size_t sampled_peer_count_ = 0;  // See LocalPeer.
  RelayedStreams streams_;
  TagTable server_tags_{*options_.delegated_ends};
  absl::btree_map<uint64_t, std::unique_ptr<RelayLink>> links_;  // By time of creation.
  uint64_t last_link_id_ = 0;
  std::vector<ProcessLink*> process_links_;
  size_t client_count_ = 0;
  ClientLoad client_load_{options_.client_load};
  Timer load_timer_{scheduler_};
  absl::flat_hash_map<std::string, ProcessLink*> servers_;  // By address.
  absl::flat_hash_map<std::string, Host> hosts_;
};

}  // namespace minitx
