// Rollback depth of the production code at a load that one machine cannot generate in real time.
//
// Runs 200 nodes and 4,000 sessions with early acknowledgments in simulated time, where a message
// takes 20 to 100 us. All replicas of node 0 lose power, and with it their unsynced writes.
#include <CLI/CLI.hpp>
#include <set>

#include "base/errors.h"
#include "bench/histogram.h"
#include "bench/zipf.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

constexpr NodeId kNodeCount = 200;
constexpr size_t kParticipantCount = 3;
constexpr size_t kClientCount = 40;
constexpr size_t kSessionCount = 4000;
constexpr Duration kWarmUp = 100ms;
// The promised rollback depth, and the time for which the node stays down.
constexpr Duration kWindow = 200ms;
constexpr Duration kPeerInterval = 10ms;

struct Options {
  size_t replica_count = 1;
  uint64_t sync_us = 250;
  double rate = 200'000;
  uint64_t range_count = 5000;
  uint64_t seed = 1;
};

class RollbackExperiment final : public TestCluster {
 public:
  explicit RollbackExperiment(const Options& options) : options_(options), random_(options.seed) {}

  void TestBody() override {
    replica_options_ = {.storage = {.min_segment_bytes = 1 << 20, .max_segment_bytes = 1 << 20}};
    start_cluster(options_.replica_count, kNodeCount);
    const Duration sync_latency = 1us * options_.sync_us;
    for (TestMachine& machine : machines_) {
      machine.disk.get_options().sync_latency = {sync_latency * 9 / 10, sync_latency * 11 / 10};
    }
    start_clients();
    crash_time_ = world_.get_time() + kWarmUp + kWindow;
    generate_load(kWarmUp + kWindow);
    for (size_t index = 0; index < options_.replica_count; ++index) get_replica(index).lose_power();
    generate_load(kWindow);
    for (size_t index = 0; index < options_.replica_count; ++index) start(get_replica(index));
    wait_until([&] { return idle_sessions_.size() == sessions_.size(); });
    wait_until_healthy();
    world_.run_for(1s);
    print_report();
  }

 private:
  struct Client {
    Client(SimulatedWorld& world, const ClusterConfig& config, size_t index)
        : process(world, fmt::format("client{}", index)), coordinator(config, process, process) {}
    SimulatedProcess process;
    Coordinator coordinator;
    std::map<TransactionId, size_t> update_indexes;
  };
  struct Session {
    Client& client;
    SessionId id = 0;
  };
  struct Update {
    std::set<NodeId> node_ids;
    WorldTime start_time{};
    std::optional<WorldTime> acknowledgment_time;
    bool is_undone = false;
  };

  void start_clients() {
    for (size_t index = 0; index < kClientCount; ++index) {
      clients_.emplace_back(world_, config_, index);
    }
    while (sessions_.size() < kSessionCount) add_session();
    world_.run_for(100ms);
  }

  void add_session() {
    Session& session = sessions_.emplace_back(Session{clients_[sessions_.size() % kClientCount]});
    const auto handle_notice = [this, &session](const RollbackNotice& notice) {
      for (const TransactionId id : notice.transaction_ids) {
        updates_[session.client.update_indexes.at(id)].is_undone = true;
      }
      MINITX_CHECK(
          session.client.coordinator.acknowledge_rollback(session.id, notice.failure_epoch).ok(),
          "failure_epoch={}", notice.failure_epoch);
    };
    session.id = session.client.coordinator.create_session({.on_rollback = handle_notice});
    idle_sessions_.push_back(&session);
  }

  void generate_load(Duration duration) {
    std::exponential_distribution<double> gap_ns(options_.rate / 1e9);
    for (const WorldTime end_time = world_.get_time() + duration; world_.get_time() < end_time;) {
      world_.run_for(Duration(std::llround(gap_ns(random_))));
      if (idle_sessions_.empty()) add_session();
      std::swap(idle_sessions_[random_() % idle_sessions_.size()], idle_sessions_.back());
      start_update(*idle_sessions_.back());
      idle_sessions_.pop_back();
    }
  }

  void start_update(Session& session) {
    const size_t index = updates_.size();
    Update& update = updates_.emplace_back(Update{.start_time = world_.get_time()});
    while (update.node_ids.size() < kParticipantCount)
      update.node_ids.insert(random_() % kNodeCount);
    Minitransaction transaction;
    for (const NodeId node_id : update.node_ids) {
      const uint64_t offset = sizeof(index) * ranges_.generate_rank(random_);
      transaction.read(node_id, offset, sizeof(index)).write(node_id, offset, encode(index));
    }
    const TransactionId id = session.client.coordinator.execute(
        session.id, transaction, {.ack = Acknowledgment::kEarly},
        [this, &session, &update](const TransactionResult& result) {
          if (result.committed) update.acknowledgment_time = world_.get_time();
          idle_sessions_.push_back(&session);
        });
    session.client.update_indexes[id] = index;
  }

  void print_report() const {
    bench::LatencyHistogram normal_latencies;
    std::set<std::pair<int64_t, NodeId>> peers;
    std::set<NodeId> undone_node_ids;
    size_t undone_count = 0;
    Duration max_age{};
    for (const Update& update : updates_) {
      if (!update.acknowledgment_time) continue;
      const Duration age = crash_time_ - *update.acknowledgment_time;
      if (update.is_undone) {
        ++undone_count;
        max_age = std::max(max_age, age);
        undone_node_ids.insert(update.node_ids.begin(), update.node_ids.end());
      }
      if (age < 0s || age >= kWindow) continue;
      normal_latencies.record_latency((*update.acknowledgment_time - update.start_time) / 1us);
      if (!update.node_ids.contains(0)) continue;
      for (const NodeId node_id : update.node_ids) {
        if (node_id != 0) peers.emplace(age / kPeerInterval, node_id);
      }
    }
    const double normal_p99_us = normal_latencies.get_quantile(0.99);
    fmt::print(
        "peers_per_10_ms={} last_200_ms_update_count={} undone_update_count={} "
        "undone_node_count={} max_undone_age_us={} normal_p50_us={} normal_p99_us={} "
        "unaffected_within_p99={:.1f}%\n",
        peers.size() / (kWindow / kPeerInterval), normal_latencies.get_total_count(), undone_count,
        undone_node_ids.size(), max_age / 1us, normal_latencies.get_quantile(0.5), normal_p99_us,
        100 * compute_timely_fraction(1us * std::llround(normal_p99_us)));
  }

  // Of the updates that started while node 0 was down and do not name it. Those that wait because
  // they depend on the node count as late.
  double compute_timely_fraction(Duration latency_limit) const {
    double total_count = 0;
    double timely_count = 0;
    for (const Update& update : updates_) {
      if (update.start_time < crash_time_ || update.node_ids.contains(0)) continue;
      ++total_count;
      timely_count += update.acknowledgment_time &&
                      *update.acknowledgment_time - update.start_time <= latency_limit;
    }
    return timely_count / total_count;
  }

  const Options options_;
  bench::RandomEngine random_;
  const bench::ZipfDistribution ranges_{options_.range_count, 0.8};
  std::deque<Client> clients_;
  std::deque<Session> sessions_;
  std::vector<Session*> idle_sessions_;
  std::deque<Update> updates_;
  WorldTime crash_time_{};
};

}  // namespace
}  // namespace minitx

int main(int argument_count, char** arguments) {
  minitx::Options options;
  CLI::App app("Measures rollback depth at 200 nodes in simulated time");
  app.option_defaults()->always_capture_default();
  app.add_option("--replicas", options.replica_count)->check(CLI::Range(1, 7));
  app.add_option("--sync-us", options.sync_us)->check(CLI::Range(1, 1'000'000));
  app.add_option("--rate", options.rate, "Three-node updates per second")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--ranges", options.range_count, "Zipf 0.8 ranges per node")
      ->check(CLI::Range(1, 131'072));
  app.add_option("--seed", options.seed, "Of the load");
  CLI11_PARSE(app, argument_count, arguments);
  minitx::RollbackExperiment(options).TestBody();
}
