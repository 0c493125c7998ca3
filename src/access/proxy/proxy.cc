#include "proxy/proxy.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>

#include "base/errors.h"
#include "proxy/proxy_socket.h"
#include "runtime/signal_watcher.h"
#include "runtime/tcp_listener.h"

namespace minitx {
namespace {

constexpr size_t kCoresPerThread = 4;
constexpr size_t kMaxDefaultThreadCount = 8;
// Below this, direct connections within a host are faster; see journal/host-links.md.
constexpr size_t kMinRelayedLocalClientCount = 100;
static_assert(kMinRelayedLocalClientCount <= kMinClientsPerThread);
// Every process of the host waits for the proxy, so it should not queue for a CPU behind them.
constexpr int kNiceValue = -10;

}  // namespace

size_t select_proxy_thread(std::span<const size_t> client_counts) {
  auto choice = std::find_if(client_counts.begin(), client_counts.end(),
                             [](size_t count) { return count < kMinClientsPerThread; });
  if (choice == client_counts.end())
    choice = std::min_element(client_counts.begin(), client_counts.end());
  return choice - client_counts.begin();
}

size_t get_default_proxy_thread_count() {
  return std::clamp<size_t>(std::thread::hardware_concurrency() / kCoresPerThread, 1,
                            kMaxDefaultThreadCount);
}

StatusOr<std::unique_ptr<Proxy>> Proxy::start(EventLoop& loop, const ClusterConfig& config,
                                              size_t thread_count,
                                              const DelegateFactoryCreator& create_delegates) {
  std::unique_ptr<Proxy> proxy(new Proxy(loop, config.settings));
  const std::string cluster_path = find_credential_path(config, Credential::kCluster);
  const bool serves_servers = cluster_path.empty() || access(cluster_path.c_str(), R_OK) == 0;
  const auto delegated_ends = std::make_shared<DelegatedLogEnds>();
  while (proxy->threads_.size() < thread_count) {
    // The other threads get clients only once the first has many.
    const bool may_have_few_clients =
        proxy->threads_.empty() && !config.settings.always_relay_local_clients;
    MINITX_ASSIGN_OR_RETURN(
        proxy->threads_.emplace_back(),
        RelayThread::start(config, serves_servers ? Credential::kCluster : Credential::kClient,
                           may_have_few_clients ? kMinRelayedLocalClientCount : 0, proxy->pacers_,
                           delegated_ends, create_delegates));
  }
  MINITX_ASSIGN_OR_RETURN(
      ProxyListeners listeners,
      create_proxy_listeners(config.cluster_id, find_trusted_owner(config, Credential::kClient),
                             serves_servers ? thread_count : 0));
  for (size_t index = 0; index < listeners.relays.size(); ++index) {
    MINITX_RETURN_IF_ERROR(
        proxy->add_listener(config, std::move(listeners.relays[index]),
                            [&thread = *proxy->threads_[index]](FileDescriptor socket) {
                              thread.add_process(std::move(socket), TrafficClass::kServer);
                            }));
  }
  MINITX_RETURN_IF_ERROR(proxy->add_listener(
      config, std::move(listeners.clients), [&self = *proxy](FileDescriptor socket) {
        self.threads_[select_proxy_thread(self.get_client_counts())]->add_process(
            std::move(socket), TrafficClass::kClient);
      }));
  return proxy;
}

Status Proxy::add_listener(const ClusterConfig& config, FileDescriptor listener,
                           absl::AnyInvocable<void(FileDescriptor)> callback) {
  // Without tokens, the user is the only proof of a process.
  auto accept_process = [has_tokens = !config.credentials_directory.empty(),
                         owner_id = config.owner_id,
                         callback = std::move(callback)](FileDescriptor socket) mutable {
    if (has_tokens || find_trusted_peer(socket, owner_id)) callback(std::move(socket));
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
                 const DelegateFactoryCreator& create_delegates) {
  raise_descriptor_limit();
  // The threads inherit it. It fails without the privilege, which costs only latency under load.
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
