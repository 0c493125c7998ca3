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

namespace minitx {
namespace {

constexpr size_t kCoresPerThread = 8;
// Each thread costs a descriptor per client.
constexpr size_t kMaxDefaultThreadCount = 4;

struct ShardThread {
  ~ShardThread() {
    if (!thread.joinable()) return;
    loop->post_task([this] { loop->stop(); });
    thread.join();
  }

  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<ProxyShard> shard;
  std::thread thread;
};

}  // namespace

size_t get_default_proxy_thread_count() {
  return std::clamp<size_t>(std::thread::hardware_concurrency() / kCoresPerThread, 1,
                            kMaxDefaultThreadCount);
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
  // Shard 0 listens last, so a client that finds it finds them all.
  for (size_t index = thread_count; index-- > 0;) {
    ShardThread& thread = threads[index];
    MINITX_ASSIGN_OR_RETURN(thread.loop, EventLoop::create());
    if (getenv("X_PACE")) thread.loop->enable_overload_handling();
    MINITX_ASSIGN_OR_RETURN(auto listener, create_proxy_listener(config.cluster_id, index));
    MINITX_ASSIGN_OR_RETURN(thread.shard,
                            ProxyShard::create(*thread.loop, config, std::move(listener)));
    thread.thread = std::thread([&thread] {
      pthread_setname_np(pthread_self(), "minitx-proxy");
      thread.loop->run();
    });
  }
  spdlog::info("started the proxy: pid={} cluster_id={:016x} thread_count={}", getpid(),
               config.cluster_id, thread_count);
  loop->run();
  return {};
}

}  // namespace minitx
