// Runs the benchmark's clients in one process, on a MemoryCluster.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "fs_bench/operations.h"
#include "fs_bench/workload.h"
#include "unit/fs/memory_cluster.h"

namespace minitx::fs_bench {

inline constexpr uint32_t kClientCount = 16;

struct Totals {
  uint64_t operation_count = 0;
  uint64_t exchange_count = 0;
  uint64_t wrong_answer_count = 0;
  std::array<uint64_t, 3> counts_by_node_count = {};
  std::map<uint32_t, uint64_t> counts_by_kind;
};

struct TestContext : bench::ClientContext {
  TestContext(const bench::BenchOptions& options, Client& client, uint32_t index, Totals& totals)
      : options(options), client(client), index(index), random(index), totals(totals) {}

  const bench::BenchOptions& get_options() const override { return options; }
  Client& get_client() override { return client; }
  uint32_t get_client_index() const override { return index; }
  bench::RandomEngine& get_random() override { return random; }
  void finish_operation(uint32_t, const bench::OperationResult& result) override {
    EXPECT_TRUE(result.status.ok()) << result.status.message();
    ++totals.operation_count;
    totals.exchange_count += result.attempt_count;
    ++totals.counts_by_kind[result.kind_index];
    if (!is_update(static_cast<Operation>(result.kind_index))) return;
    ++totals.counts_by_node_count[std::clamp<size_t>(result.node_ids.size(), 1, 3) - 1];
  }
  void report_wrong_answer(const std::string&) override { ++totals.wrong_answer_count; }
  void add_to_counter(uint32_t, uint64_t) override {}
  bench::Clock::time_point get_start_time(uint32_t) const override { return {}; }
  bench::Clock::time_point get_fault_time() const override { return {}; }

  const bench::BenchOptions& options;
  Client& client;
  uint32_t index;
  bench::RandomEngine random;
  Totals& totals;
  std::unique_ptr<bench::Worker> worker;
};

class WorkloadTest : public testing::Test {
 protected:
  void start_clients(Acknowledgment ack) {
    options_.execute_options.ack = ack;
    ASSERT_TRUE(workload_->set_up(cluster_, options_).ok());
    for (uint32_t index = 0; index < kClientCount; ++index) {
      TestContext& context = contexts_.emplace_back(options_, cluster_, index, totals_);
      context.worker = *workload_->create_worker(context);
    }
  }

  void run_rounds(int round_count) {
    for (int index = 0; index < round_count; ++index) {
      for (TestContext& context : contexts_) context.worker->start_operation(0);
      cluster_.run_until_idle();
    }
  }

  void run_rounds_and_roll_back() {
    cluster_.save_state();
    run_rounds(20);
    cluster_.roll_back();
  }

  Status finish_and_verify() {
    for (TestContext& context : contexts_) EXPECT_TRUE(context.worker->finish().ok());
    bench::Counters counters;
    return workload_->verify(cluster_, 0, counters);
  }

  fs::MemoryCluster cluster_{8, 64 << 20};
  bench::BenchOptions options_ = {
      .client_count = kClientCount, .total_client_count = kClientCount, .depth = 1};
  std::unique_ptr<bench::Workload> workload_ = create_workload({.files_per_client = 64});
  Totals totals_;
  std::deque<TestContext> contexts_;
};

}  // namespace minitx::fs_bench
