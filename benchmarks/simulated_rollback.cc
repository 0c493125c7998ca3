// Rollback depth of the production code at a load that one machine cannot generate in real time.
//
// Runs 200 nodes and 4,000 sessions with early acknowledgments in simulated time, where a message
// takes 20 to 100 us. All replicas of node 0 lose power, and with it their unsynced writes.
#include <CLI/CLI.hpp>
#include <set>

#include "base/errors.h"
#include "bench/rollback_trace.h"
#include "bench/zipf.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

constexpr NodeId kNodeCount = 200;
constexpr size_t kClientCount = 40;
constexpr size_t kSessionCount = 4000;
constexpr Duration kWarmUp = 100ms;

struct Options {
  size_t replica_count = 1;
  size_t nodes_per_update = 3;
  uint64_t downtime_ms = 200;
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
    generate_load(kWarmUp);
    const int64_t warm_up_end_us = get_time_us();
    generate_load(bench::kPromisedRollbackDepth);
    trace_.crash_us = get_time_us();
    for (size_t index = 0; index < options_.replica_count; ++index) get_replica(index).lose_power();
    generate_load(1ms * options_.downtime_ms);
    trace_.restart_us = get_time_us();
    for (size_t index = 0; index < options_.replica_count; ++index)
      start_machine(get_replica(index));
    wait_until([&] { return idle_sessions_.size() == sessions_.size(); });
    wait_until_healthy();
    world_.run_for(1s);
    std::erase_if(trace_.updates, [&](const auto& update) {
      return update.end_us < warm_up_end_us && update.outcome != bench::UpdateOutcome::kUndone;
    });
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
    uint32_t index = 0;
    SessionId id = 0;
  };

  int64_t get_time_us() const { return (world_.get_time() - WorldTime()) / 1us; }

  void start_clients() {
    for (size_t index = 0; index < kClientCount; ++index) {
      clients_.emplace_back(world_, config_, index);
    }
    while (sessions_.size() < kSessionCount) add_session();
    world_.run_for(100ms);
  }

  void add_session() {
    const auto index = static_cast<uint32_t>(sessions_.size());
    Session& session = sessions_.emplace_back(Session{clients_[index % kClientCount], index});
    const auto handle_notice = [this, &session](const RollbackNotice& notice) {
      for (const TransactionId id : notice.transaction_ids) {
        trace_.updates[session.client.update_indexes.at(id)].outcome =
            bench::UpdateOutcome::kUndone;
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
    const size_t index = trace_.updates.size();
    bench::TracedUpdate& update =
        trace_.updates.emplace_back(bench::TracedUpdate{session.index, get_time_us()});
    std::set<NodeId> node_ids;
    while (node_ids.size() < options_.nodes_per_update) node_ids.insert(random_() % kNodeCount);
    Minitransaction transaction;
    for (const NodeId node_id : node_ids) {
      const uint64_t word_index = ranges_.generate_rank(random_);
      update.word_ids.push_back(bench::make_word_id(node_id, word_index));
      const uint64_t offset = sizeof(index) * word_index;
      transaction.read(node_id, offset, sizeof(index)).write(node_id, offset, encode(index));
    }
    const TransactionId id = session.client.coordinator.execute(
        session.id, transaction, {.ack = Acknowledgment::kEarly},
        [this, &session, index](const TransactionResult& result) {
          trace_.updates[index].end_us = get_time_us();
          if (!result.committed) trace_.updates[index].outcome = bench::UpdateOutcome::kFailed;
          idle_sessions_.push_back(&session);
        });
    session.client.update_indexes[id] = index;
  }

  void print_report() const {
    bench::Counters counters;
    const Status status = bench::analyze_rollback_trace(trace_, counters);
    for (const auto& [name, count] : counters) fmt::print("{}={}\n", name, count);
    MINITX_CHECK(status.ok(), "{}", status.message());
  }

  const Options options_;
  bench::RandomEngine random_;
  const bench::ZipfDistribution ranges_{options_.range_count, 0.8};
  std::deque<Client> clients_;
  std::deque<Session> sessions_;
  std::vector<Session*> idle_sessions_;
  bench::RollbackTrace trace_;
};

}  // namespace
}  // namespace minitx

int main(int argument_count, char** arguments) {
  minitx::Options options;
  CLI::App app("Measures rollback depth at 200 nodes in simulated time");
  app.option_defaults()->always_capture_default();
  app.add_option("--replicas", options.replica_count)->check(CLI::Range(1, 7));
  app.add_option("--nodes-per-update", options.nodes_per_update)->check(CLI::Range(1, 200));
  app.add_option("--downtime-ms", options.downtime_ms)->check(CLI::Range(1, 5000));
  app.add_option("--sync-us", options.sync_us)->check(CLI::Range(1, 1'000'000));
  app.add_option("--rate", options.rate, "Updates per second")->check(CLI::Range(1, 1'000'000));
  app.add_option("--ranges", options.range_count, "Zipf 0.8 ranges per node")
      ->check(CLI::Range(1, 131'072));
  app.add_option("--seed", options.seed, "Of the load");
  CLI11_PARSE(app, argument_count, arguments);
  minitx::RollbackExperiment(options).TestBody();
}
