// What one heavy client costs another: the latency of small updates beside it, and its own rate.
// Without a workload it only times the small updates, so it is a probe beside any other load.
// Needs a node 0 of at least 1 GiB, whose data it overwrites. Prints one JSON object.
#include <fmt/format.h>
#include <minitx/client.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <future>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

namespace {

using namespace minitx;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kRegionBytes = 992 * kMebibyte;  // The small updates write after it.

struct Options {
  std::string cluster_file;
  std::string workload_name;
  double seconds = 2;
  NodeId node_count = 1;
  uint32_t probe_interval_us = 5000;
  NodeId probe_node_count = 1;
  bool is_early = false;

  Acknowledgment get_ack() const {
    return is_early ? Acknowledgment::kEarly : Acknowledgment::kDurable;
  }
};

struct Workload {
  size_t depth;
  std::function<Minitransaction(uint64_t index)> create_transaction;
  // The client stops reading its replies for this long after it has filled its pipeline.
  Duration stall_duration{};
};

Bytes generate_bytes(size_t byte_count) {
  Bytes bytes(byte_count, '\0');
  std::ranges::generate(bytes, std::minstd_rand(std::random_device()()));
  return bytes;
}

// Those that write move through the region, so they start on untouched pages. Each leaves room for
// the item on node 1.
std::map<std::string, Workload> create_workloads() {
  static const Bytes data = generate_bytes(kMaxTransactionBytes - sizeof(uint64_t));
  const auto write = [](uint64_t index, size_t size, bool is_masked) {
    const ByteView bytes = ByteView(data).substr(0, size);
    return Minitransaction().write(0, index * size % (kRegionBytes - size), bytes,
                                   is_masked ? bytes : ByteView());
  };
  const auto write_words = [](uint64_t index, uint64_t stride) {
    Minitransaction transaction;
    for (uint64_t word = index * kMaxItemCount + 1; word < (index + 1) * kMaxItemCount; ++word) {
      transaction.write(0, word * stride % kRegionBytes, "12345678");
    }
    return transaction;
  };
  const auto allocate = [](uint64_t index) {
    constexpr uint64_t kBitmapBytes = kMaxAllocatedBitCount / 8;
    const uint64_t offset = kRegionBytes + kMebibyte + index / 2 % 1024 * kBitmapBytes;
    if (index % 2 == 0) return Minitransaction().write(0, offset, Bytes(kBitmapBytes, '\0'));
    return Minitransaction().allocate(0, offset, kBitmapBytes, kMaxAllocatedBitCount);
  };
  const auto read = [](uint64_t) { return Minitransaction().read(0, 0, 16 * kMebibyte); };
  return {{"masked", {1, [=](uint64_t index) { return write(index, data.size(), true); }}},
          {"large", {1, [=](uint64_t index) { return write(index, data.size(), false); }}},
          {"scattered", {1, [=](uint64_t index) { return write_words(index, 4096); }}},
          {"overlapping", {1, [=](uint64_t index) { return write_words(index, 0); }}},
          {"allocate", {1, allocate}},
          {"pipelined", {512, [=](uint64_t index) { return write(index, kMebibyte, false); }}},
          {"reads", {48, read}},
          {"stalled", {48, read, 500ms}}};
}

// Returns the rate of the minitransactions that commit before `end_time`, and the error count.
nlohmann::json run_heavy_client(Client& client, const Workload& workload, const Options& options,
                                Clock::time_point end_time) {
  const auto session = client.create_session();
  uint64_t started_count = 0;
  uint64_t commit_count = 0;
  uint64_t error_count = 0;
  size_t open_count = 0;
  const auto can_start = [&] { return open_count < workload.depth && Clock::now() < end_time; };
  while (Clock::now() < end_time || open_count > 0) {
    if (can_start()) {
      ++open_count;
      Minitransaction transaction = workload.create_transaction(started_count++);
      for (NodeId node_id = 1; node_id < options.node_count; ++node_id) {
        transaction.add(node_id, kRegionBytes + sizeof(uint64_t), 1);
      }
      session->execute_async(transaction, {options.get_ack(), 30s},
                             [&](const TransactionResult& result) {
                               --open_count;
                               commit_count += result.committed && Clock::now() < end_time;
                               error_count += !result.committed;
                             });
      client.poll(0ms);
      if (open_count == workload.depth) std::this_thread::sleep_for(workload.stall_duration);
    } else {
      client.poll(1ms);
    }
  }
  return {{"heavy_per_second", commit_count / options.seconds}, {"heavy_error_count", error_count}};
}

// Each latency counts from the scheduled start.
nlohmann::json run_small_updates(Client& client, const Options& options,
                                 Clock::time_point end_time) {
  const auto session = client.create_session();
  std::vector<Duration> latencies;
  size_t started_count = 0;
  for (auto time = Clock::now(); time < end_time; time += 1us * options.probe_interval_us) {
    while (Clock::now() < time) client.poll(time - Clock::now());
    const NodeId node_id = started_count++ % options.probe_node_count;
    session->execute_async(Minitransaction().add(node_id, kRegionBytes, 1), {options.get_ack()},
                           [&latencies, time](const TransactionResult& result) {
                             latencies.push_back(result.committed ? Clock::now() - time : 1h);
                           });
  }
  while (latencies.size() < started_count) client.poll(1ms);
  std::ranges::sort(latencies);
  return {{"small_p50_ms", latencies[latencies.size() / 2] / 1.0ms},
          {"small_p99_ms", latencies[latencies.size() * 99 / 100] / 1.0ms},
          {"small_max_ms", latencies.back() / 1.0ms}};
}

// Opens the connections, so that no measured request waits for one.
StatusOr<std::unique_ptr<Client>> connect_client(const Options& options, NodeId node_count) {
  auto client = Client::connect(options.cluster_file, {.use_background_thread = false});
  for (NodeId node_id = 0; client.ok() && node_id < node_count; ++node_id) {
    const auto read = Minitransaction().read(node_id, kRegionBytes, 1);
    const Status status = (*client)->create_session()->execute(read).status;
    if (!status.ok()) return status;
  }
  return client;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, Workload> workloads = create_workloads();
  Options options;
  CLI::App app("Times small updates beside a heavy client");
  app.option_defaults()->always_capture_default();
  app.add_option("cluster_file", options.cluster_file)->required();
  app.add_option("--workload", options.workload_name)->check(CLI::IsMember(workloads));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 3600.0));
  app.add_option("--nodes", options.node_count, "Participants of each heavy minitransaction")
      ->check(CLI::Range(1, 2));
  app.add_option("--probe-interval-us", options.probe_interval_us, "0: no small updates");
  app.add_option("--probe-nodes", options.probe_node_count, "The small updates rotate over these")
      ->check(CLI::PositiveNumber);
  app.add_flag("--early", options.is_early, "Early acknowledgments for both clients");
  CLI11_PARSE(app, argument_count, arguments);

  const auto heavy_client = connect_client(options, options.node_count);
  const auto small_client = connect_client(options, options.probe_node_count);
  for (const Status& status : {heavy_client.status(), small_client.status()}) {
    if (status.ok()) continue;
    fmt::print(stderr, "{}\n", status.message());
    return 1;
  }
  const FailureEpoch start_epoch = (*heavy_client)->get_failure_epoch();
  const auto end_time = Clock::now() + std::chrono::duration_cast<Duration>(1s * options.seconds);
  std::future<nlohmann::json> probe;
  if (options.probe_interval_us > 0) {
    probe = std::async(std::launch::async,
                       [&] { return run_small_updates(**small_client, options, end_time); });
  }
  nlohmann::json report = nlohmann::json::object();
  if (!options.workload_name.empty()) {
    report =
        run_heavy_client(**heavy_client, workloads.at(options.workload_name), options, end_time);
  }
  if (probe.valid()) report.update(probe.get());
  report["failover_count"] =
      std::max((*heavy_client)->get_failure_epoch(), (*small_client)->get_failure_epoch()) -
      start_epoch;
  fmt::print("{}\n", report.dump());
}
