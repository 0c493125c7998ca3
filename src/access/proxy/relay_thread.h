// One thread of a proxy: a Relay with its event loop, its sockets and its rings.
//
// An idle thread sleeps until a socket or a process wakes it. While the proxy paces its output, the
// thread instead polls a few times per slot, so that neither packets nor processes wake it.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "config/cluster_config.h"
#include "links/relay.h"
#include "runtime/ring_connection.h"
#include "runtime/tcp_network.h"

namespace minitx {

// What the threads of one proxy share.
struct ProxyPacers {
  explicit ProxyPacers(const Settings& settings);

  OutputPacer host_links;
  // A wake-up of a server also costs a sync and messages to other replicas. Clients are not paced:
  // most have one request in flight, so waiting would save nothing.
  OutputPacer server_rings;
};

// Runs once for each thread of a proxy, with that thread's loop. May return nullptr.
using DelegateFactoryCreator =
    std::function<std::unique_ptr<StreamDelegateFactory>(EventLoop& loop)>;

class RelayThread {
 public:
  // `pacers` must outlive the thread. `credential` is that of the proxy.
  static StatusOr<std::unique_ptr<RelayThread>> start(
      const ClusterConfig& config, Credential credential, size_t min_local_client_count,
      ProxyPacers& pacers, std::shared_ptr<DelegatedLogEnds> delegated_ends,
      const DelegateFactoryCreator& create_delegates);
  // Stops the thread, and closes its links.
  ~RelayThread();

  // These functions are thread-safe.
  void add_process(FileDescriptor socket, TrafficClass traffic_class);
  size_t get_client_count() const { return client_count_; }

 private:
  explicit RelayThread(ProxyPacers& pacers) : pacers_(pacers) {}
  void run_loop();

  ProxyPacers& pacers_;
  std::unique_ptr<EventLoop> loop_;
  RingPoller poller_;
  std::unique_ptr<TcpNetwork> network_;
  std::unique_ptr<StreamDelegateFactory> delegates_;
  std::unique_ptr<Relay> relay_;
  std::atomic<size_t> client_count_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace minitx
