#include "monitoring/exporter.h"

#include <absl/strings/match.h>
#include <httplib.h>
#include <spdlog/spdlog.h>

#include <list>
#include <mutex>
#include <semaphore>
#include <thread>

#include "administration/health.h"
#include "base/file_descriptor.h"
#include "config/cluster_file.h"
#include "config/files.h"
#include "monitoring/metrics.h"

namespace minitx {
namespace {

constexpr ptrdiff_t kMaxConnectionCount = 512;
constexpr size_t kMaxRequestBytes = size_t{32} << 10;
// httplib parses this header with a regular expression that recurses for each character.
constexpr size_t kMaxRangeHeaderBytes = 256;
constexpr size_t kMaxReportedProblemCount = 20;
// Bounds the load that HTTP requests can put on the cluster.
constexpr Duration kMinPollInterval = 200ms;

// Thread-safe.
class ReportCache {
 public:
  ReportCache(std::string cluster_file, std::unique_ptr<AdministrationClient> client)
      : cluster_file_(std::move(cluster_file)),
        file_config_(client->get_config()),
        client_(std::move(client)) {}

  std::shared_ptr<const ClusterReport> get_report() {
    const std::lock_guard lock(mutex_);
    if (report_ == nullptr || Clock::now() - poll_time_ >= kMinPollInterval) {
      reload_cluster_file();
      report_ = std::make_shared<ClusterReport>(client_->get_health_report());
      poll_time_ = Clock::now();
    }
    return report_;
  }

 private:
  using Clock = std::chrono::steady_clock;

  // Keeps the current processes while the file is unreadable, as during an edit.
  void reload_cluster_file() {
    StatusOr<ClusterConfig> config = load_cluster_config(cluster_file_);
    if (!config.ok()) return;
    const auto encode_processes = [](const ClusterConfig& each) {
      return encode(each.cluster_id, list_manager_addresses(each.managers), each.nodes);
    };
    ClusterConfig client_config = *config;
    if (encode_processes(*config) == encode_processes(file_config_)) {
      // A client reads its credentials once, and the servers may have new ones.
      if (report_ == nullptr || report_->has_leader()) return;
      client_config.managers = client_->get_config().managers;
      client_config.nodes = client_->get_config().nodes;
    }
    if (auto client = AdministrationClient::create(std::move(client_config)); client.ok()) {
      client_ = *std::move(client);
      file_config_ = *std::move(config);
    }
  }

  std::mutex mutex_;
  const std::string cluster_file_;
  // As client_ received it. That also follows the managers' membership.
  ClusterConfig file_config_;
  std::unique_ptr<AdministrationClient> client_;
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

// Ends after kMaxRequestBytes of input. httplib has set the timeouts of the blocking socket.
class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(socket_t descriptor) : socket_(descriptor) {}

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, size_t size) override {
    if (remaining_bytes_ == 0) return -1;
    const ssize_t length = recv(socket_.get(), data, std::min(size, remaining_bytes_), 0);
    for (ssize_t index = 0; index < length; ++index, --remaining_bytes_) {
      line_ += data[index];
      if (line_.size() > kMaxRangeHeaderBytes && absl::StartsWithIgnoreCase(line_, "range"))
        return -1;
      if (data[index] == '\n') line_.clear();
    }
    return length;
  }
  ssize_t write(const char* data, size_t size) override {
    return send(socket_.get(), data, size, MSG_NOSIGNAL);
  }
  // No handler uses the addresses.
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_.get(); }

 private:
  FileDescriptor socket_;
  std::string line_;
  size_t remaining_bytes_ = kMaxRequestBytes;
};

// Serves one request per connection, because an idle persistent connection would occupy a thread.
class BoundedServer final : public httplib::Server {
  bool process_and_close_socket(socket_t socket) override {
    BoundedStream stream(socket);
    std::unique_lock lock(mutex_);
    sockets_.push_back(socket);
    // Slow requests must not occupy every thread. A request that has arrived still gets its answer.
    if (std::ssize(sockets_) > kMaxConnectionCount / 2) {
      shutdown(sockets_.front(), SHUT_RD);
      sockets_.pop_front();
    }
    lock.unlock();
    bool is_closed = false;
    const bool is_served = process_request(stream, /*close_connection=*/true, is_closed, nullptr);
    lock.lock();
    sockets_.remove(socket);
    return is_served;
  }

  std::mutex mutex_;
  std::list<socket_t> sockets_;  // The oldest comes first.
};

}  // namespace

Status run_exporter(const std::string& cluster_file, const HostAndPort& address) {
  MINITX_ASSIGN_OR_RETURN(auto client, AdministrationClient::create(cluster_file));
  ReportCache cache(cluster_file, std::move(client));
  BoundedServer server;
  server.new_task_queue = [] { return new ThreadPerConnection(); };
  // httplib would decompress the body of any other method.
  server.set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    using enum httplib::Server::HandlerResponse;
    if (request.method == "GET" || request.method == "HEAD") return Unhandled;
    response.status = 405;
    return Handled;
  });
  // The default, SO_REUSEPORT, would let two exporters share a port without an error.
  int listening_socket = -1;
  server.set_socket_options([&](int socket) {
    listening_socket = socket;
    const int enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  server.Get("/metrics", [&](const httplib::Request&, httplib::Response& response) {
    // httplib would compress set_content, which with Brotli takes 9 s for 200 nodes.
    const auto text = std::make_shared<std::string>(format_metrics(*cache.get_report()));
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
  server.listen_after_bind();
  return make_system_error("accept on", name);
}

}  // namespace minitx
