#include "monitoring/exporter.h"

#include <httplib.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <semaphore>
#include <thread>

#include "administration/health.h"
#include "config/files.h"
#include "monitoring/metrics.h"
#include "monitoring/usage_poller.h"

namespace minitx {
namespace {

// httplib waits with select, which takes only descriptors below 1,024.
constexpr ptrdiff_t kMaxConnectionCount = 512;
constexpr size_t kMaxRequestBodyBytes = 1024;
constexpr size_t kMaxReportedProblemCount = 20;
// Bounds the load that HTTP requests can put on the cluster.
constexpr Duration kMinPollInterval = 200ms;

// Thread-safe.
class ReportCache {
 public:
  explicit ReportCache(AdministrationClient& client) : client_(client) {}

  std::shared_ptr<const ClusterReport> get_report() {
    const std::lock_guard lock(mutex_);
    if (report_ == nullptr || Clock::now() - poll_time_ >= kMinPollInterval) {
      report_ = std::make_shared<ClusterReport>(client_.get_cluster_report());
      poll_time_ = Clock::now();
    }
    return report_;
  }

 private:
  using Clock = std::chrono::steady_clock;

  std::mutex mutex_;
  AdministrationClient& client_;
  std::shared_ptr<const ClusterReport> report_;
  Clock::time_point poll_time_;
};

// A connection occupies a thread while it is idle too, for up to 5 s, so each gets its own.
class ThreadPerConnection final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve_connection) override {
    free_slots_->acquire();
    try {
      std::thread([free_slots = free_slots_, serve_connection] {
        serve_connection();
        free_slots->release();
      }).detach();
    } catch (const std::system_error&) {
      serve_connection();
      free_slots_->release();
    }
  }

  void shutdown() override {
    for (ptrdiff_t count = 0; count < kMaxConnectionCount; ++count) free_slots_->acquire();
  }

 private:
  using Semaphore = std::counting_semaphore<kMaxConnectionCount>;

  std::shared_ptr<Semaphore> free_slots_ = std::make_shared<Semaphore>(kMaxConnectionCount);
};

}  // namespace

Status run_exporter(AdministrationClient& client, const std::string& cluster_file,
                    const HostAndPort& address) {
  std::optional<UsagePoller> usage_poller;
  ReportCache cache(client);
  httplib::Server server;
  server.new_task_queue = [] { return new ThreadPerConnection(); };
  server.set_payload_max_length(kMaxRequestBodyBytes);
  // An idle persistent connection would occupy a thread.
  server.set_keep_alive_max_count(1);
  // The default, SO_REUSEPORT, would let two exporters share a port without an error.
  int listening_socket = -1;
  server.set_socket_options([&](int socket) {
    listening_socket = socket;
    const int enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  server.Get("/metrics", [&](const httplib::Request&, httplib::Response& response) {
    // httplib would compress set_content, which with Brotli takes 9 s for 200 nodes.
    const auto text = std::make_shared<std::string>(
        format_metrics(*cache.get_report(), usage_poller->get_usage()));
    response.set_content_provider(text->size(), "text/plain; version=0.0.4",
                                  [text](size_t offset, size_t length, httplib::DataSink& sink) {
                                    return offset + length <= text->size() &&
                                           sink.write(text->data() + offset, length);
                                  });
  });
  server.Get("/ready", [&](const httplib::Request&, httplib::Response& response) {
    const auto report = cache.get_report();
    const ClusterHealth health = assess_health(*report);
    response.status = health.available_node_count == report->status.nodes.size() ? 200 : 503;
    response.set_content(format_health(*report, health, kMaxReportedProblemCount), "text/plain");
  });
  const std::string name = join_address(address.host, address.port);
  if (!server.bind_to_port(address.host, address.port)) return make_system_error("listen on", name);
  // With httplib's backlog of 5, a burst of connections makes the next one wait for a second.
  listen(listening_socket, SOMAXCONN);
  spdlog::info("serving http://{0}/metrics and http://{0}/ready", name);
  usage_poller.emplace(cluster_file);
  server.listen_after_bind();
  return make_system_error("accept on", name);
}

}  // namespace minitx
