// What one heavy client costs another: the latency of small durable updates beside it, and its own
// rate. Needs a node 0 of at least 1 GiB.
//
//   heavy_client CLUSTER_FILE WORKLOAD SECONDS NODE_COUNT
//
// With a NODE_COUNT of 2, each heavy minitransaction also adds to a word of node 1.
#include <fmt/format.h>
#include <minitx/client.h>

#include <algorithm>
#include <map>
#include <random>
#include <thread>

namespace {

using namespace minitx;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint64_t kRegionBytes = 992 * kMebibyte;  // The small updates write after it.
constexpr Duration kProbeInterval = 5ms;

struct Workload {
  size_t depth;
  std::function<Minitransaction(uint64_t index)> create_transaction;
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
    return Minitransaction().allocate(0, index * kBitmapBytes, kBitmapBytes, kMaxAllocatedBitCount);
  };
  return {{"masked", {1, [=](uint64_t index) { return write(index, data.size(), true); }}},
          {"scattered", {1, [=](uint64_t index) { return write_words(index, 4096); }}},
          {"overlapping", {1, [=](uint64_t index) { return write_words(index, 0); }}},
          {"allocate", {1, allocate}},
          {"pipelined", {512, [=](uint64_t index) { return write(index, kMebibyte, false); }}},
          {"reads", {48, [](uint64_t) { return Minitransaction().read(0, 0, 16 * kMebibyte); }}}};
}

// Prints the rate of the minitransactions that commit before `end_time`.
void run_heavy_client(Client& client, const Workload& workload, Clock::time_point end_time) {
  const Clock::time_point start_time = Clock::now();
  const auto session = client.create_session();
  uint64_t started_count = 0;
  uint64_t commit_count = 0;
  uint64_t error_count = 0;
  size_t open_count = 0;
  while (Clock::now() < end_time || open_count > 0) {
    if (open_count < workload.depth && Clock::now() < end_time) {
      ++open_count;
      session->execute_async(workload.create_transaction(started_count++), {.timeout = 30s},
                             [&](const TransactionResult& result) {
                               --open_count;
                               commit_count += result.committed && Clock::now() < end_time;
                               error_count += !result.committed;
                             });
    }
    client.poll(open_count < workload.depth && Clock::now() < end_time ? 0ms : 1ms);
  }
  fmt::print("heavy_per_second={:.1f} heavy_error_count={} ",
             commit_count / ((end_time - start_time) / 1.0s), error_count);
}

// Each latency counts from the scheduled start.
std::vector<Duration> run_small_updates(Client& client, Clock::time_point end_time) {
  const auto session = client.create_session();
  std::vector<Duration> latencies;
  size_t started_count = 0;
  for (auto time = Clock::now(); time < end_time; time += kProbeInterval, ++started_count) {
    while (Clock::now() < time) client.poll(time - Clock::now());
    session->execute_async(Minitransaction().add(0, kRegionBytes, 1), {},
                           [&latencies, time](const TransactionResult& result) {
                             latencies.push_back(result.committed ? Clock::now() - time : 1h);
                           });
  }
  while (latencies.size() < started_count) client.poll(1ms);
  std::ranges::sort(latencies);
  return latencies;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, Workload> workloads = create_workloads();
  if (argument_count != 5 || !workloads.contains(arguments[2]) || std::atoi(arguments[3]) <= 0) {
    fmt::print(stderr, "usage: heavy_client CLUSTER_FILE {} SECONDS 1|2\n",
               "masked|scattered|overlapping|allocate|pipelined|reads");
    return 2;
  }
  const auto heavy_client = Client::connect(arguments[1], {.use_background_thread = false});
  const auto small_client = Client::connect(arguments[1], {.use_background_thread = false});
  for (const Status& status : {heavy_client.status(), small_client.status()}) {
    if (status.ok()) continue;
    fmt::print(stderr, "{}\n", status.message());
    return 1;
  }
  Workload workload = workloads.at(arguments[2]);
  if (std::atoi(arguments[4]) > 1) {
    workload.create_transaction = [create = workload.create_transaction](uint64_t index) {
      Minitransaction transaction = create(index);
      transaction.add(1, 0, 1);
      return transaction;
    };
  }
  const Duration duration = 1s * std::atoi(arguments[3]);

  const FailureEpoch start_epoch = (*small_client)->get_failure_epoch();
  const Clock::time_point end_time = Clock::now() + duration;
  std::jthread thread([&] { run_heavy_client(**heavy_client, workload, end_time); });
  const std::vector<Duration> latencies = run_small_updates(**small_client, end_time);
  thread.join();
  fmt::print("small_p50_ms={:.1f} small_p99_ms={:.1f} small_max_ms={:.1f} failover_count={}\n",
             latencies[latencies.size() / 2] / 1.0ms,
             latencies[latencies.size() * 99 / 100] / 1.0ms, latencies.back() / 1.0ms,
             (*small_client)->get_failure_epoch() - start_epoch);
}
