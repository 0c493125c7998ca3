// The process `minitx proxy`: carries the connections of a host's clients and servers over a few
// links to each other host. It keeps no state that matters; see docs/proxy.md.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "proxy/relay_thread.h"

namespace minitx {

inline constexpr size_t kMaxProxyThreadCount = 64;
// Each thread has its own links to the other hosts, and a busy link needs fewer packets per
// message. So a thread takes this many clients before the next one takes any. More would
// make it queue at 375 operations per second and client; see journal/client-wake-ups.md.
inline constexpr size_t kMinClientsPerThread = 100;

// Returns the index of the thread that takes the next client.
size_t select_proxy_thread(std::span<const size_t> client_counts);

size_t get_default_proxy_thread_count();

class Proxy {
 public:
  // Accepts processes on `loop`, which must outlive the proxy. Serves servers only if it can read
  // the cluster credential. Precondition: 1 <= thread_count <= kMaxProxyThreadCount.
  static StatusOr<std::unique_ptr<Proxy>> start(
      EventLoop& loop, const ClusterConfig& config, size_t thread_count,
      const DelegateFactoryCreator& create_delegates = nullptr);

  std::vector<size_t> get_client_counts() const;

 private:
  Proxy(EventLoop& loop, const Settings& settings) : pacers_(settings), no_sockets_(loop, {}) {}
  Status add_listener(const ClusterConfig& config, FileDescriptor listener,
                      absl::AnyInvocable<void(FileDescriptor)> callback);

  ProxyPacers pacers_;
  std::vector<std::unique_ptr<RelayThread>> threads_;
  SocketSet no_sockets_;
  std::vector<std::unique_ptr<Listener>> listeners_;
};

// Serves until SIGTERM or SIGINT.
Status run_proxy(const ClusterConfig& config, size_t thread_count,
                 const DelegateFactoryCreator& create_delegates = nullptr);

}  // namespace minitx
