#include "unit/replica/contention_load.h"

#include <algorithm>

#include "base/errors.h"
#include "base/node_ids.h"

namespace minitx {
namespace {

constexpr uint64_t kWordBytes = sizeof(uint64_t);
constexpr uint64_t kBystanderOffset = kWordBytes;
constexpr uint64_t kPrivateOffset = 4096;
constexpr uint64_t kPrivateWordCount = 100'000;
constexpr Duration kMaxNormalLatency = 20ms;
// Without this limit, a second backlog of any length would count as a burst.
constexpr Duration kMaxBurstDelay = 5ms;

}  // namespace

ContentionResult ContentionLoad::measure_contention(const ContentionOptions& options) {
  ContentionLoad load(options);
  load.TestBody();
  return load.result_;
}

void ContentionLoad::TestBody() {
  start_clients();
  if (options_.has_bystander) run_bystander();
  for (size_t index = 0; options_.rate == 0 && index < options_.session_count; ++index) {
    start_operation(add_worker());
  }
  generate_load(options_.rate, options_.warm_up);
  const uint64_t initial_wait_count = count_dependency_waits();
  is_measuring_ = true;
  generate_load(options_.rate, options_.duration);
  is_measuring_ = false;
  end_time_ = world_.get_time();

  const auto commit_count = static_cast<double>(commit_count_);
  result_.commits_per_second = commit_count / (options_.duration / 1.0s);
  result_.attempts_per_commit = static_cast<double>(attempt_count_) / commit_count;
  result_.dependency_waits_per_commit =
      static_cast<double>(count_dependency_waits() - initial_wait_count) / commit_count;
  for (const Worker& worker : workers_) {
    result_.max_latency =
        std::max(result_.max_latency, *end_time_ - worker.start_time.value_or(*end_time_));
  }
  std::ranges::sort(bystander_latencies_);
  if (!bystander_latencies_.empty()) {
    result_.bystander_latency = bystander_latencies_[bystander_latencies_.size() * 99 / 100];
  }
  generate_load(options_.recovery_rate, options_.recovery_duration);
  wait_until([&] { return idle_workers_.size() == workers_.size(); });
  if (options_.compares_words) check_words();
}

void ContentionLoad::start_clients() {
  replica_options_ = {.storage = {.min_segment_bytes = 1 << 20, .max_segment_bytes = 1 << 20}};
  start_cluster(options_.replica_count, options_.hot_node_count + options_.private_node_count);
  for (TestMachine& machine : machines_) {
    machine.disk.get_options().sync_latency = {options_.sync_latency * 9 / 10,
                                               options_.sync_latency * 11 / 10};
    machine.process->set_cpu_costs({.per_message = options_.message_cpu_time});
  }
  while (clients_.size() < options_.client_count) {
    clients_.emplace_back(world_, config_, clients_.size());
  }
  world_.run_for(100ms);
  world_.get_network().get_options().spike_probability = options_.spike_probability;
}

ContentionLoad::Worker& ContentionLoad::add_worker() {
  Coordinator& coordinator = clients_[workers_.size() % clients_.size()].coordinator;
  return workers_.emplace_back(Worker{coordinator, workers_.size(), coordinator.create_session({}),
                                      std::vector<uint64_t>(options_.hot_node_count)});
}

void ContentionLoad::generate_load(double rate, Duration duration) {
  if (rate == 0) return world_.run_for(duration);
  std::exponential_distribution<double> gap_ns(rate / 1e9);
  for (const WorldTime end_time = world_.get_time() + duration; world_.get_time() < end_time;) {
    world_.run_for(Duration(std::llround(gap_ns(random_))));
    if (idle_workers_.empty()) idle_workers_.push_back(&add_worker());
    std::swap(idle_workers_[random_() % idle_workers_.size()], idle_workers_.back());
    Worker& worker = *idle_workers_.back();
    idle_workers_.pop_back();
    start_operation(worker);
  }
}

void ContentionLoad::start_operation(Worker& worker) {
  worker.start_time = world_.get_time();
  if (end_time_) {
    worker.earlier_finish_count = recovery_finish_count_;
    ++recovery_start_count_;
  }
  worker.node_ids = list_node_ids(options_.hot_node_count);
  if (options_.chooses_pairs) {
    std::ranges::shuffle(worker.node_ids, random_);
    worker.node_ids.resize(2);
  }
  options_.reads_first ? read_words(worker) : update_words(worker);
}

void ContentionLoad::read_words(Worker& worker) {
  Minitransaction transaction;
  for (const NodeId node_id : worker.node_ids) transaction.read(node_id, 0, kWordBytes);
  execute_step(worker, transaction, [this, &worker](const TransactionResult& result) {
    for (size_t index = 0; index < worker.node_ids.size(); ++index) {
      worker.values[worker.node_ids[index]] = *decode<uint64_t>(result.reads[index]);
    }
    update_words(worker);
  });
}

void ContentionLoad::update_words(Worker& worker) {
  Minitransaction transaction;
  for (const NodeId node_id : worker.node_ids) {
    if (options_.compares_words) transaction.compare(node_id, 0, encode(worker.values[node_id]));
    transaction.write(node_id, 0, encode(worker.values[node_id] + 1));
  }
  for (NodeId index = 0; index < options_.private_node_count; ++index) {
    transaction.write(options_.hot_node_count + index,
                      kPrivateOffset + worker.index % kPrivateWordCount * kWordBytes, "private");
  }
  execute_step(worker, transaction, [this, &worker](const TransactionResult& result) {
    if (is_measuring_) attempt_count_ += result.attempt_count;
    if (result.committed) return finish_operation(worker, true);
    for (const FailedCompare& failure : result.failed_compares) {
      worker.values[worker.node_ids[failure.index]] = *decode<uint64_t>(failure.actual);
    }
    if (options_.replaces_session) {
      worker.coordinator.close_session(worker.session_id);
      worker.session_id = worker.coordinator.create_session({});
    }
    options_.reads_before_retry ? read_words(worker) : update_words(worker);
  });
}

// Calls `callback` if the result has no error, and otherwise ends the operation.
void ContentionLoad::execute_step(Worker& worker, const Minitransaction& transaction,
                                  ResultCallback callback) {
  const Duration timeout = *worker.start_time + options_.timeout - world_.get_time();
  if (timeout <= Duration::zero()) return finish_operation(worker, false);
  worker.coordinator.execute(
      worker.session_id, transaction,
      {options_.ack, options_.repeats_timeout ? options_.timeout : timeout},
      [this, &worker, callback = std::move(callback)](const TransactionResult& result) mutable {
        if (result.status.ok()) return callback(result);
        if (result.status.code() == StatusCode::kAborted && options_.repeats_timeout) {
          return update_words(worker);
        }
        if (result.status.code() != StatusCode::kOutcomeUnknown) {
          return finish_operation(worker, false);
        }
        worker.coordinator.get_outcome(worker.session_id, result.transaction_id, kTimeout,
                                       [this, &worker](const TransactionResult& outcome) {
                                         if (outcome.committed)
                                           increment_count_ += worker.node_ids.size();
                                         finish_operation(worker, false);
                                       });
      });
}

void ContentionLoad::finish_operation(Worker& worker, bool is_committed) {
  const WorldTime start_time = *std::exchange(worker.start_time, std::nullopt);
  const Duration latency = world_.get_time() - start_time;
  if (is_committed) {
    increment_count_ += worker.node_ids.size();
    for (const NodeId node_id : worker.node_ids) ++worker.values[node_id];
  }
  if (is_measuring_) {
    ++(is_committed ? commit_count_ : result_.timeout_count);
    result_.max_latency = std::max(result_.max_latency, latency);
  }
  if (worker.earlier_finish_count) record_recovery_operation(worker, start_time);
  if (options_.rate == 0 && !end_time_) return start_operation(worker);
  idle_workers_.push_back(&worker);
}

// Once the overload's queue has drained, a random burst of arrivals can exceed kMaxNormalLatency by
// itself. The syncs of the other operations of that burst are no effect of the overload.
void ContentionLoad::record_recovery_operation(const Worker& worker, WorldTime start_time) {
  const int64_t burst_count =
      has_drained_ ? recovery_finish_count_ - *worker.earlier_finish_count : 0;
  const auto burst_delay = std::min<Duration>(burst_count * options_.sync_latency, kMaxBurstDelay);
  if (world_.get_time() - start_time > kMaxNormalLatency + burst_delay) {
    result_.recovery_time = std::max(result_.recovery_time, start_time - *end_time_);
  }
  has_drained_ |= ++recovery_finish_count_ == recovery_start_count_;
}

void ContentionLoad::run_bystander() {
  Minitransaction transaction;
  for (NodeId node_id = 0; node_id < options_.hot_node_count; ++node_id) {
    transaction.write(node_id, kBystanderOffset, "other");
  }
  coordinator_->execute(session_id_, transaction, {options_.ack},
                        [this, start_time = world_.get_time()](const TransactionResult&) {
                          if (is_measuring_) {
                            bystander_latencies_.push_back(world_.get_time() - start_time);
                          }
                          if (end_time_) return;
                          world_.schedule_task(2ms + 4 * options_.sync_latency,
                                               [this] { run_bystander(); });
                        });
}

uint64_t ContentionLoad::count_dependency_waits() {
  uint64_t wait_count = 0;
  for (const TestMachine& machine : machines_) {
    for (const auto& [name, value] : machine.get_status().statistics) {
      if (name == "dependency_wait_count") wait_count += value;
    }
  }
  return wait_count;
}

void ContentionLoad::check_words() {
  uint64_t word_sum = 0;
  for (NodeId node_id = 0; node_id < options_.hot_node_count; ++node_id) {
    word_sum += read_counter(node_id);
  }
  MINITX_CHECK(word_sum == increment_count_, "wrong counters: word_sum={} increment_count={}",
               word_sum, increment_count_);
}

}  // namespace minitx
