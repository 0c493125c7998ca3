#include "proxy/proxy.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "base/errors.h"
#include "config/address.h"
#include "config/cluster_process.h"
#include "proxy/proxy_socket.h"
#include "runtime/credentials.h"
#include "runtime/signal_watcher.h"
#include "runtime/tcp_listener.h"

namespace minitx {
namespace {

constexpr size_t kCoresPerThread = 4;
constexpr size_t kMaxDefaultThreadCount = 8;
// Below this, direct connections within a host are faster; see journal/host-links.md.
constexpr size_t kMinRelayedLocalClientCount = 100;
static_assert(kMinRelayedLocalClientCount <= kMinClientsPerThread);
// With fewer server hosts, the lanes would have unequal loads.
constexpr size_t kMinHostCountForLanes = 4;
// Every process of the host waits for the proxy, so it should not queue for a CPU behind them.
constexpr int kNiceValue = -10;

// Each lane costs a client a ring, and the proxy a descriptor per client.
size_t choose_lane_count(const ClusterConfig& config, size_t thread_count) {
  std::set<std::string> hosts;
  for (const ClusterProcess& process : list_processes(config)) {
    hosts.insert(get_address_host(process.address));
  }
  return hosts.size() >= kMinHostCountForLanes && thread_count >= 2 ? 2 : 1;
}

}  // namespace

size_t select_proxy_thread(std::span<const size_t> client_counts, size_t lane_index,
                           size_t lane_count) {
  size_t choice = lane_index;
  for (size_t index = lane_index; index < client_counts.size(); index += lane_count) {
    if (client_counts[index] < kMinClientsPerThread * lane_count) return index;
    if (client_counts[index] < client_counts[choice]) choice = index;
  }
  return choice;
}

size_t get_default_proxy_thread_count() {
  return std::clamp<size_t>(std::thread::hardware_concurrency() / kCoresPerThread, 1,
                            kMaxDefaultThreadCount);
}

StatusOr<std::unique_ptr<Proxy>> Proxy::start(EventLoop& loop, const ClusterConfig& config,
                                              size_t thread_count,
                                              DelegateFactoryCreator create_delegates) {
  std::unique_ptr<Proxy> proxy(new Proxy(loop, config.settings));
  const std::string& directory = config.credentials_directory;
  const bool serves_servers =
      directory.empty() ||
      access(get_credential_path(directory, Credential::kCluster).c_str(), R_OK) == 0;
  const size_t lane_count = choose_lane_count(config, thread_count);
  while (proxy->threads_.size() < thread_count) {
    // The other threads get clients only once the first of their lane has many.
    const bool may_have_few_clients =
        proxy->threads_.size() < lane_count && !config.settings.always_relay_local_clients;
    MINITX_ASSIGN_OR_RETURN(
        auto thread,
        RelayThread::start(config, serves_servers ? Credential::kCluster : Credential::kClient,
                           may_have_few_clients ? kMinRelayedLocalClientCount : 0, proxy->pacers_,
                           proxy->threads_.size(), create_delegates));
    proxy->threads_.push_back(std::move(thread));
  }
  MINITX_ASSIGN_OR_RETURN(
      ProxyListeners listeners,
      create_proxy_listeners(config.cluster_id, find_trusted_owner(config, Credential::kClient),
                             lane_count, serves_servers ? thread_count : 0));
  for (size_t index = 0; index < listeners.relays.size(); ++index) {
    MINITX_RETURN_IF_ERROR(
        proxy->add_listener(config, std::move(listeners.relays[index]),
                            [&thread = *proxy->threads_[index]](FileDescriptor socket) {
                              thread.add_process(std::move(socket), TrafficClass::kServer);
                            }));
  }
  for (size_t index = 0; index < lane_count; ++index) {
    MINITX_RETURN_IF_ERROR(proxy->add_listener(
        config, std::move(listeners.lanes[index]),
        [&self = *proxy, index, lane_count](FileDescriptor socket) {
          self.threads_[select_proxy_thread(self.get_client_counts(), index, lane_count)]
              ->add_process(std::move(socket), TrafficClass::kClient);
        }));
  }
  return proxy;
}

Status Proxy::add_listener(const ClusterConfig& config, FileDescriptor listener,
                           absl::AnyInvocable<void(FileDescriptor)> callback) {
  // Without tokens, the user is the only proof of a process.
  auto accept_process = [has_tokens = !config.credentials_directory.empty(),
                         owner_id = config.owner_id,
                         callback = std::move(callback)](FileDescriptor socket) mutable {
    if (has_tokens || has_trusted_peer(socket, owner_id)) callback(std::move(socket));
  };
  MINITX_ASSIGN_OR_RETURN(
      listeners_.emplace_back(),
      TcpListener::create(no_sockets_, std::move(listener), std::move(accept_process)));
  return {};
}

std::vector<size_t> Proxy::get_client_counts() const {
  std::vector<size_t> counts;
  counts.reserve(threads_.size());
  for (const auto& thread : threads_) counts.push_back(thread->get_client_count());
  return counts;
}

Status run_proxy(const ClusterConfig& config, size_t thread_count,
                 DelegateFactoryCreator create_delegates) {
  raise_descriptor_limit();
  // The relay threads inherit the priority. Without CAP_SYS_NICE the call fails, which only raises
  // the latency under load.
  setpriority(PRIO_PROCESS, 0, kNiceValue);
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto signal_watcher,
                          SignalWatcher::create(*loop, {SIGTERM, SIGINT}, [&](int signal_number) {
                            spdlog::info("stopping on signal {}", signal_number);
                            loop->stop();
                          }));
  MINITX_ASSIGN_OR_RETURN(const auto proxy,
                          Proxy::start(*loop, config, thread_count, create_delegates));
  spdlog::info("started the proxy: pid={} cluster_id={:016x} thread_count={}", getpid(),
               config.cluster_id, thread_count);
  loop->run();
  return {};
}

}  // namespace minitx
