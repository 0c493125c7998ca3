#include "proxy/proxy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <vector>

#include "base/errors.h"
#include "proxy/proxy_shard.h"
#include "proxy/proxy_socket.h"
#include "runtime/signal_watcher.h"
#include "runtime/tcp_listener.h"

namespace minitx {
namespace {

constexpr size_t kCoresPerThread = 2;

struct ShardThread {
  Status start_thread(const ClusterConfig& config) {
    MINITX_ASSIGN_OR_RETURN(loop, EventLoop::create());
    loop->enable_overload_handling();
    MINITX_ASSIGN_OR_RETURN(shard, ProxyShard::create(*loop, config));
    thread = std::thread([this] {
      pthread_setname_np(pthread_self(), "minitx-proxy");
      loop->run();
    });
    return {};
  }

  ~ShardThread() {
    if (!thread.joinable()) return;
    loop->post_task([this] { loop->stop(); });
    thread.join();
  }

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<ProxyShard> shard;
  std::thread thread;
};

void assign_client(std::vector<ShardThread>& threads, FileDescriptor descriptor) {
  std::vector<size_t> client_counts;
  client_counts.reserve(threads.size());
  for (const ShardThread& thread : threads)
    client_counts.push_back(thread.shard->get_client_count());
  threads[select_proxy_thread(client_counts)].shard->add_client(std::move(descriptor));
}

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
                            kMaxProxyThreadCount);
}

Status run_proxy(const ClusterConfig& config, size_t thread_count) {
  raise_descriptor_limit();
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto signal_watcher,
                          SignalWatcher::create(*loop, {SIGTERM, SIGINT}, [&](int signal_number) {
                            spdlog::info("stopping on signal {}", signal_number);
                            loop->stop();
                          }));
  std::vector<ShardThread> threads(thread_count);
  for (ShardThread& thread : threads) MINITX_RETURN_IF_ERROR(thread.start_thread(config));
  MINITX_ASSIGN_OR_RETURN(FileDescriptor socket, create_proxy_listener(config.cluster_id));
  SocketSet no_connections(*loop, {});
  MINITX_ASSIGN_OR_RETURN(
      const auto listener,
      TcpListener::create(no_connections, std::move(socket), [&](FileDescriptor descriptor) {
        assign_client(threads, std::move(descriptor));
      }));
  spdlog::info("started the proxy: pid={} cluster_id={:016x} thread_count={}", getpid(),
               config.cluster_id, thread_count);
  loop->run();
  return {};
}

}  // namespace minitx
