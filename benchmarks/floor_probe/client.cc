// A client host. An update sends one request to each of its nodes, and waits for all replies.
#include <absl/container/flat_hash_map.h>

#include <thread>

#include "bench/process_group.h"
#include "bench/report.h"
#include "bench/sample_collector.h"
#include "bench/zipf.h"
#include "floor_probe/relay.h"
#include "measurement.h"

namespace minitx::floor_probe {
namespace {

// An operation without an answer this long after the end has failed.
constexpr Duration kDrainTimeout = 3s;
// The exit of a process would delay the last operations of the others.
constexpr Duration kExitDelay = 300ms;
constexpr Duration kCollectionInterval = 20ms;
constexpr Duration kDefaultStartDelay = 200ms;

class FloorDescription final : public bench::WorkloadDescription {
 public:
  std::string get_name() const override { return "floor"; }
  // In the order of MessageKind.
  std::vector<bench::OperationKind> get_operation_kinds() const override {
    return {{"update", true}, {"read", false}};
  }
};

// Relay r of n has the links to the servers r, r + n, r + 2n and so on.
class ServerRelay final : public Relay {
 public:
  ServerRelay(Host& host, uint32_t relay_index, const ClusterOptions& options)
      : Relay(host, relay_index, options.send_interval), options_(options) {}

 private:
  void handle_link_message(uint16_t /*link_index*/, Message message) override {
    send_to_process(message.client_index, message);
  }
  void handle_process_message(const Message& message) override {
    send_to_link(message.node_id % options_.servers.size() / options_.relay_count, message);
  }

  const ClusterOptions& options_;
};

class LoadGenerator {
 public:
  LoadGenerator(const ClusterOptions& options, const bench::BenchOptions& load, Host& host,
                bench::ClientChannel& channel, uint16_t client_index)
      : options_(options),
        load_(load),
        channel_(channel),
        client_index_(client_index),
        endpoint_(host, client_index),
        ranks_(uint64_t{options.node_count} * options.directories_per_node, options.zipf_exponent),
        node_mix_(options.node_mix.begin(), options.node_mix.end()),
        is_read_(options.reads_per_update / (1 + options.reads_per_update)),
        gap_seconds_(load.rate * (1 + options.reads_per_update) / load.total_client_count) {}

  void generate_load() {
    const std::atomic<Clock::rep>& start_ticks = channel_.get_run_state().start_ticks;
    while (start_ticks == 0) std::this_thread::sleep_for(kCollectionInterval);
    const Clock::time_point start_time{Clock::duration(start_ticks)};
    measurement_start_time_ = start_time + load_.warm_up;
    const Clock::time_point end_time = measurement_start_time_ + load_.duration;
    const Clock::time_point drain_deadline = end_time + kDrainTimeout;
    const auto handle_reply = [this](const Message& reply) { count_reply(reply); };
    for (Clock::time_point arrival_time = start_time + draw_gap(); arrival_time < end_time;
         arrival_time += draw_gap()) {
      while (Clock::now() < arrival_time) endpoint_.exchange_messages(arrival_time, handle_reply);
      start_operation(arrival_time);
    }
    while (!operations_.empty() && Clock::now() < drain_deadline) {
      endpoint_.exchange_messages(drain_deadline, handle_reply);
    }
    for (const auto& [position, operation] : operations_) record_sample(operation);
    std::this_thread::sleep_until(end_time + kExitDelay);
  }

 private:
  struct Operation {
    Clock::time_point start_time;
    MessageKind kind;
    absl::InlinedVector<NodeId, 4> unanswered_node_ids;
    uint16_t node_count;
  };

  Duration draw_gap() { return std::chrono::duration_cast<Duration>(gap_seconds_(random_) * 1s); }

  void start_operation(Clock::time_point start_time) {
    const bool is_read = is_read_(random_);
    Operation& operation = operations_[++operation_count_];
    operation.start_time = start_time;
    operation.kind = is_read ? MessageKind::kRead : MessageKind::kUpdate;
    operation.node_count = is_read ? 1 : std::min(1 + node_mix_(random_), options_.node_count);
    auto& node_ids = operation.unanswered_node_ids;
    while (node_ids.size() < operation.node_count) {
      const NodeId node_id = ranks_.generate_rank(random_) % options_.node_count;
      if (std::count(node_ids.begin(), node_ids.end(), node_id) > 0) continue;
      node_ids.push_back(node_id);
      endpoint_.send_message(node_id % options_.servers.size() % options_.relay_count,
                             {.position = operation_count_,
                              .node_id = node_id,
                              .size = is_read ? options_.read_bytes : options_.update_bytes,
                              .client_index = client_index_,
                              .kind = operation.kind});
    }
  }

  void count_reply(const Message& reply) {
    const auto entry = operations_.find(reply.position);
    if (entry != operations_.end() && entry->second.kind == reply.kind) {
      auto& node_ids = entry->second.unanswered_node_ids;
      if (auto* const node = std::find(node_ids.begin(), node_ids.end(), reply.node_id);
          node != node_ids.end()) {
        node_ids.erase(node);
        if (node_ids.empty()) record_sample(operations_.extract(entry).mapped());
        return;
      }
    }
    ++channel_.get_run_state().wrong_answer_count;
  }

  void record_sample(const Operation& operation) {
    const bench::Sample sample{
        .start_us = (operation.start_time - measurement_start_time_) / 1us,
        .latency_us = static_cast<uint32_t>((Clock::now() - operation.start_time) / 1us + 1),
        .attempt_count = 1,
        .node_count = operation.node_count,
        .kind_index = static_cast<uint8_t>(operation.kind),
        .failed = !operation.unanswered_node_ids.empty()};
    while (!channel_.append_sample(client_index_, sample)) std::this_thread::sleep_for(1ms);
  }

  const ClusterOptions& options_;
  const bench::BenchOptions& load_;
  bench::ClientChannel& channel_;
  const uint16_t client_index_;
  ProcessEndpoint endpoint_;
  bench::RandomEngine random_{std::random_device()()};
  bench::ZipfDistribution ranks_;
  std::discrete_distribution<uint32_t> node_mix_;
  std::bernoulli_distribution is_read_;
  std::exponential_distribution<double> gap_seconds_;
  Clock::time_point measurement_start_time_;
  uint64_t operation_count_ = 0;
  absl::flat_hash_map<uint64_t, Operation> operations_;
};

Clock::time_point choose_start_time(const bench::BenchOptions& load) {
  if (!load.start_time) return Clock::now() + kDefaultStartDelay;
  const Duration delay = *load.start_time - std::chrono::system_clock::now().time_since_epoch();
  if (delay < 0s) {
    require_ok(make_error(StatusCode::kTimeout, "connected after the start time: late_ms={}",
                          -delay / 1ms));
  }
  return Clock::now() + delay;
}

}  // namespace

void run_clients(const ClusterOptions& options, const bench::BenchOptions& load, bool prints_json) {
  Host host(load.client_count, options.relay_count);
  bench::ClientChannel channel(load.client_count);
  bench::ProcessGroup clients;
  for (uint32_t index = 0; index < load.client_count; ++index) {
    require_ok(clients.start_child([&] {
      set_process_role("client");
      LoadGenerator(options, load, host, channel, static_cast<uint16_t>(index)).generate_load();
      return EXIT_SUCCESS;
    }));
  }

  become_relay_process();
  std::deque<ServerRelay> relays;
  for (uint32_t index = 0; index < options.relay_count; ++index) {
    relays.emplace_back(host, index, options);
  }
  const uint32_t host_index = (load.first_client_index + load.client_count / 2) / load.client_count;
  for (size_t index = 0; index < options.servers.size(); ++index) {
    relays[index % options.relay_count].add_link(connect_to_port(
        options.servers[index], options.port + 1 + host_index % options.relay_count));
  }
  for (ServerRelay& relay : relays) relay.start_thread();

  const FloorDescription description;
  bench::SampleCollector collector(description, load, channel);
  channel.get_run_state().start_ticks = choose_start_time(load).time_since_epoch().count();
  while (clients.get_running_count() > 0) {
    std::this_thread::sleep_for(kCollectionInterval);
    collector.collect_samples();
    while (const auto exit = clients.reap_child()) {
      MINITX_CHECK(exit->wait_status == 0, "a client failed: wait_status={}", exit->wait_status);
    }
  }
  const bench::Measurements measurements = collector.take_measurements();
  fmt::print("{}", prints_json ? bench::build_json_report(measurements).dump() + "\n"
                               : bench::format_text_report(measurements));
  const bool is_printed = std::fflush(stdout) == 0;
  std::_Exit(is_printed && measurements.wrong_answer_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace minitx::floor_probe
