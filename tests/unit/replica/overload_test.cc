// Overload and heavy clients, in simulated time, on servers whose work costs CPU time.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <random>

#include "node/participant.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

// A node serves about 9,000 requests per second. A refusal costs a tenth as much as a request.
constexpr CpuCosts kServerCosts{.per_message = 5us, .per_request = 100us, .per_kibibyte = 200ns};
constexpr Duration kMaxSmallLatency = 20ms;
constexpr uint64_t kWordCount = 100'000;
constexpr uint64_t kProbeOffset = 8 * kWordCount;

// The steps of one operation, which share its timeout.
using Operation = std::vector<Minitransaction>;

struct Load {
  std::function<Operation()> create_operation;
  size_t client_count = 4;
  // Operations in flight over all clients.
  size_t max_open_count = SIZE_MAX;
  // Arrivals per second. With 0, max_open_count operations are always in flight.
  double rate = 0;
  Duration timeout = 10s;
};

struct LoadResult {
  double goodput = 0;  // Operations per second that succeeded within their timeout.
  size_t failure_count = 0;
  // Of another client's small updates, which must all succeed at their first attempt.
  Duration max_probe_latency{};
};

class OverloadTest : public TestCluster {
 protected:
  void SetUp() override {
    replica_options_ = {.storage = {.min_segment_bytes = 1 << 20, .max_segment_bytes = 1 << 20}};
  }

  void start_servers() {
    start_cluster(3, 2);
    for (TestMachine& machine : machines_) {
      machine.process->set_cpu_costs(kServerCosts);
      machine.disk.get_options().sync_latency = {200us, 300us};
    }
  }

  // Checks that no primary is replaced.
  LoadResult measure_load(const Load& load) {
    const FailureEpoch start_epoch = get_failure_epoch();
    load_ = load;
    while (clients_.size() < load.client_count) {
      clients_.emplace_back(world_, config_, clients_.size());
    }
    increment_counter();
    is_running_ = true;
    result_ = {};
    while (load.rate == 0 && open_count_ < load.max_open_count) start_operation();
    run_probe();
    generate_load(kWarmUp);
    success_count_ = 0;
    generate_load(kDuration);
    result_.goodput = static_cast<double>(success_count_) / (kDuration / 1.0s);
    is_running_ = false;
    wait_until([&] { return open_count_ == 0 && !is_probing_; });
    EXPECT_EQ(get_failure_epoch(), start_epoch);
    fmt::print("rate={:.0f} goodput={:.0f} failure_count={} max_probe_latency_us={}\n", load.rate,
               result_.goodput, result_.failure_count, result_.max_probe_latency / 1us);
    return result_;
  }

  // One client repeats `operation`, one at a time.
  void expect_no_delay_of_small_requests(const Operation& operation) {
    const LoadResult result = measure_load(
        {.create_operation = [&] { return operation; }, .client_count = 1, .max_open_count = 1});
    EXPECT_GT(result.goodput, 0);
    EXPECT_EQ(result.failure_count, 0);
    EXPECT_LE(result.max_probe_latency, kMaxSmallLatency);
    expect_equal_images();
  }

  uint64_t draw_offset() { return 8 * (1 + random_() % (kWordCount - 1)); }

  // A read of node 0, then an update of it, and in one of four cases of node 1 too.
  Operation create_file_operation() {
    Minitransaction update = Minitransaction().add(0, draw_offset(), 1);
    if (random_() % 4 == 0) update.add(1, draw_offset(), 1);
    return {Minitransaction().read(0, draw_offset(), 8), update};
  }

  double measure_peak() {
    return measure_load({.create_operation = create_file_operation_, .max_open_count = 256})
        .goodput;
  }

  const std::function<Operation()> create_file_operation_ = [this] {
    return create_file_operation();
  };

 private:
  static constexpr Duration kWarmUp = 300ms;
  static constexpr Duration kDuration = 500ms;

  struct Client {
    Client(SimulatedWorld& world, const ClusterConfig& config, size_t index)
        : process(world, fmt::format("client{}", index)), coordinator(config, process, process) {}
    SimulatedProcess process;
    Coordinator coordinator;
    const SessionId session_id = coordinator.create_session({});
  };

  void generate_load(Duration duration) {
    if (load_.rate == 0) return world_.run_for(duration);
    std::exponential_distribution<double> gap_ns(load_.rate / 1e9);
    for (const WorldTime end_time = world_.get_time() + duration; world_.get_time() < end_time;) {
      world_.run_for(Duration(std::llround(gap_ns(random_))));
      if (open_count_ < load_.max_open_count) start_operation();
    }
  }

  void start_operation() {
    ++open_count_;
    run_step(clients_[random_() % load_.client_count], load_.create_operation(),
             world_.get_time() + load_.timeout);
  }

  void run_step(Client& client, Operation steps, WorldTime deadline) {
    const Minitransaction step = std::move(steps.front());
    steps.erase(steps.begin());
    client.coordinator.execute(client.session_id, step, {.timeout = deadline - world_.get_time()},
                               [this, &client, steps, deadline](const TransactionResult& result) {
                                 const bool is_success =
                                     result.committed && world_.get_time() < deadline;
                                 if (is_success && !steps.empty())
                                   return run_step(client, steps, deadline);
                                 ++(is_success ? success_count_ : result_.failure_count);
                                 --open_count_;
                                 if (is_running_ && load_.rate == 0) start_operation();
                               });
  }

  void run_probe() {
    is_probing_ = is_running_;
    if (!is_running_) return;
    coordinator_->execute(session_id_, Minitransaction().add(0, kProbeOffset, 1), {},
                          [this, start_time = world_.get_time()](const TransactionResult& result) {
                            EXPECT_TRUE(result.committed) << result.status.message();
                            EXPECT_EQ(result.attempt_count, 1);
                            result_.max_probe_latency =
                                std::max(result_.max_probe_latency, world_.get_time() - start_time);
                            world_.schedule_task(5ms, [this] { run_probe(); });
                          });
  }

  std::mt19937_64 random_{1};
  std::deque<Client> clients_;
  Load load_;
  LoadResult result_;
  bool is_running_ = false;
  bool is_probing_ = false;
  size_t open_count_ = 0;
  size_t success_count_ = 0;
};

TEST_F(OverloadTest, ExcessLoadKeepsTheGoodputOfThePeak) {
  start_servers();
  const double peak = measure_peak();
  for (const double factor : {4, 10}) {
    const LoadResult result = measure_load({.create_operation = create_file_operation_,
                                            .max_open_count = 1024,
                                            .rate = factor * peak});
    EXPECT_GE(result.goodput, 0.9 * peak);
    EXPECT_EQ(result.failure_count, 0);
    EXPECT_LE(result.max_probe_latency, kMaxSmallLatency);
  }
}

// Without a limit on the operations in flight, a queue in arrival order would serve only requests
// that are about to expire. The node still pays for each refusal.
TEST_F(OverloadTest, QueueThatOutgrowsTheTimeoutDoesNotCollapse) {
  start_servers();
  const double peak = measure_peak();
  for (const auto& [factor, min_ratio] : {std::pair(2, 0.8), {4, 0.75}, {10, 0.5}}) {
    const LoadResult result = measure_load(
        {.create_operation = create_file_operation_, .rate = factor * peak, .timeout = 100ms});
    EXPECT_GE(result.goodput, min_ratio * peak);
    EXPECT_GT(result.failure_count, 0);
  }
}

TEST_F(OverloadTest, ClientThatExhaustsItsMemoryGetsNoOtherClientRefused) {
  config_.settings.max_queued_request_bytes = 256 << 10;
  start_servers();
  const LoadResult result = measure_load(
      {.create_operation = create_file_operation_, .client_count = 1, .max_open_count = 1024});
  EXPECT_GT(get_replica(0).replica->get_participant()->get_statistics().refusal_count, 0);
  EXPECT_LE(result.max_probe_latency, kMaxSmallLatency);
}

TEST_F(OverloadTest, PipelineOfLargeWritesDelaysASmallUpdateLittle) {
  start_servers();
  Operation operation{Minitransaction().write(0, 8, Bytes(256 << 10, 'x'))};
  const LoadResult result = measure_load(
      {.create_operation = [&] { return operation; }, .client_count = 1, .max_open_count = 256});
  EXPECT_EQ(result.failure_count, 0);
  EXPECT_LE(result.max_probe_latency, kMaxSmallLatency);
}

TEST_F(OverloadTest, LargestWriteRunsInSlices) {
  start_servers();
  Operation operation(1);
  const Bytes data(kProbeOffset - 8, 'x');
  while ((operation[0].get_items().size() + 1) * data.size() <= kMaxTransactionBytes) {
    operation[0].write(0, 8, data);
  }
  expect_no_delay_of_small_requests(operation);
}

class StagedWriteTest : public OverloadTest {
 protected:
  static constexpr uint64_t kSliceBytes = 4096;
  static constexpr uint64_t kWriteBytes = 200 * kSliceBytes;

  // Returns when the first slices of the update are staged.
  void start_update(const Minitransaction& transaction) {
    config_.settings.write_slice_bytes = kSliceBytes;
    start_servers();
    get_replica(0).process->set_cpu_costs({.per_request = 1ms});
    increment_counter();
    const Lsn start_lsn = get_replica(1).get_status().last_lsn;
    coordinator_->execute(coordinator_->create_session({}), transaction, {},
                          [this](const TransactionResult& result) { result_ = result; });
    wait_until([&] { return get_replica(1).get_status().last_lsn > start_lsn + 10; });
  }
  const TransactionResult& wait_for_result() {
    EXPECT_FALSE(result_);
    wait_until([&] { return result_.has_value(); });
    return *result_;
  }
  Bytes read_range() { return execute(Minitransaction().read(0, 8, kWriteBytes)).reads.at(0); }

  std::optional<TransactionResult> result_;
};

TEST_F(StagedWriteTest, KeepsTheOtherBitsThatChangeDuringTheStaging) {
  start_update(
      Minitransaction().write(0, 8, Bytes(kWriteBytes, '\xff'), Bytes(kWriteBytes, '\x0f')));
  ASSERT_TRUE(execute(Minitransaction().write(0, 8, "\xa0")).committed);
  ASSERT_TRUE(wait_for_result().committed);
  expect_equal_images();
  get_replica(0).kill();
  EXPECT_TRUE(read_range() == "\xaf" + Bytes(kWriteBytes - 1, '\x0f'));
}

TEST_F(StagedWriteTest, ChangesNothingIfACompareFailsAfterTheStaging) {
  start_update(
      Minitransaction().compare(0, 0, encode(uint64_t{1})).write(0, 8, Bytes(kWriteBytes, 'x')));
  increment_counter();
  EXPECT_EQ(wait_for_result().failed_compares.size(), 1);
  expect_equal_images();
  get_replica(0).kill();
  EXPECT_TRUE(read_range() == Bytes(kWriteBytes, '\0'));
}

TEST_F(StagedWriteTest, IsInvisibleUntilItCommitsOnTheNextPrimary) {
  start_update(Minitransaction().write(0, 8, Bytes(kWriteBytes, 'x')));
  EXPECT_EQ(execute(Minitransaction().read(0, 8, 1)).reads.at(0), Bytes(1, '\0'));
  get_replica(0).kill();
  ASSERT_TRUE(wait_for_result().committed);
  EXPECT_TRUE(read_range() == Bytes(kWriteBytes, 'x'));
  start_machine(get_replica(0));
  wait_until_healthy();
  expect_equal_images();
}

// Its page faults take 0.2 s on each replica.
TEST_F(OverloadTest, ScatteredUpdateRunsInSlicesOnEveryReplica) {
  start_servers();
  Operation operation(1);
  for (size_t index = 1; index <= kMaxItemCount; ++index) operation[0].add(0, 8 * index, 1);
  expect_no_delay_of_small_requests(operation);
}

TEST_F(OverloadTest, FollowerWhoseStateLagsServesEveryUpdateAfterAFailover) {
  start_servers();
  // A later call of get_image would end the lag.
  const std::array follower_images{get_replica(1).replica->get_image(),
                                   get_replica(2).replica->get_image()};
  Minitransaction transaction;
  for (size_t index = 0; index < kMaxItemCount; ++index) transaction.add(0, 8 * index, 1);
  ASSERT_TRUE(execute(transaction).committed);
  increment_counter();
  for (Image* image : follower_images) ASSERT_EQ(image->read(0, 8), encode(uint64_t{0}));
  get_replica(0).kill();
  EXPECT_EQ(read_counter(), 2);
  start_machine(get_replica(0));
  wait_until_healthy();
  expect_equal_images();
}

TEST_F(OverloadTest, LongStepOfALargeRequestCausesNoFailover) {
  // It runs in one step, as it would with several participants.
  config_.settings.write_slice_bytes = kMaxTransactionBytes;
  start_servers();
  increment_counter();
  const FailureEpoch start_epoch = get_failure_epoch();
  get_replica(0).process->set_cpu_costs({.per_kibibyte = 3us});
  const Bytes data(kNodeBytes, 'x');
  Minitransaction transaction;
  for (size_t index = 0; index < kMaxTransactionBytes / kNodeBytes; ++index) {
    transaction.write(0, 0, data);
  }
  const WorldTime start_time = world_.get_time();
  EXPECT_TRUE(execute(transaction).committed);
  EXPECT_GT(world_.get_time() - start_time, 3 * replica_options_.primary_timeout / 2);
  EXPECT_EQ(get_failure_epoch(), start_epoch);

  // Later, a silent primary is replaced as fast as ever.
  world_.run_for(6s);
  get_replica(0).process->pause();
  EXPECT_LT(increment_counter(), 2 * replica_options_.primary_timeout);
}

}  // namespace
}  // namespace minitx
