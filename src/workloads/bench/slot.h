// What the kv and hot workloads share: one session per operation in flight, with error handling.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "bench/client_channel.h"
#include "bench/footprint.h"
#include "bench/words.h"
#include "bench/workload.h"

namespace minitx::bench {

// These workloads overwrite only the start of each node, which the file system leaves unused.
inline constexpr uint64_t kScratchBytes = uint64_t{4} << 20;

// Zeroes the first `size_bytes` of the first `node_count` nodes, if check_footprint allows it.
// Only the host with the first client writes.
Status clear_nodes(Client& client, const BenchOptions& options, uint32_t node_count,
                   uint64_t size_bytes);
// Reads the same range of the first `node_count` nodes in one minitransaction.
StatusOr<std::vector<Bytes>> read_nodes(Client& client, uint32_t node_count, uint64_t offset,
                                        uint64_t length);

// Runs one operation at a time. It retries aborted and rolled-back minitransactions until the
// operation's timeout, and resolves unknown outcomes.
class Slot {
 public:
  Slot(ClientContext& context, uint32_t slot_index);
  virtual ~Slot() = default;

  void start_operation();
  // Blocks until the slot's results are durable, handling rollback notices.
  Status wait_until_durable();

 protected:
  // Fills the empty transaction_, sets kind_index_, and calls execute.
  virtual void begin_operation() = 0;
  // `result.status` is ok. Calls execute or finish_operation, now or later.
  virtual void handle_result(const TransactionResult& result) = 0;
  // The operation fails. Only with kOutcomeUnknown may the minitransaction have committed.
  virtual void handle_error(const Status& /*status*/) {}
  virtual void handle_rollback(const RollbackNotice& /*notice*/) {}

  void execute();
  void finish_operation(Status status = {});
  void replace_session();
  bool has_timed_out() const { return Clock::now() >= deadline_; }
  Clock::time_point get_start_time() const { return context_.get_start_time(slot_index_); }
  // Unique over all clients and hosts.
  uint32_t get_global_index() const;

  ClientContext& context_;
  Minitransaction transaction_;
  uint32_t kind_index_ = 0;
  uint32_t attempt_count_ = 0;

 private:
  void handle_reply(const TransactionResult& result, bool is_outcome_query);
  void acknowledge_rollback();

  const uint32_t slot_index_;
  std::unique_ptr<Session> session_;
  Clock::time_point deadline_;
};

class SlotWorker : public Worker {
 public:
  using SlotFactory = std::function<std::unique_ptr<Slot>(uint32_t slot_index)>;

  explicit SlotWorker(SlotFactory create_slot) : create_slot_(std::move(create_slot)) {}

  void start_operation(uint32_t slot_index) override;
  Status finish() override;

 private:
  SlotFactory create_slot_;
  std::vector<std::unique_ptr<Slot>> slots_;
};

// Returns a worker whose slots are SlotType(context, slot_index, state).
template <typename SlotType, typename State>
std::unique_ptr<Worker> create_slot_worker(ClientContext& context, State& state) {
  return std::make_unique<SlotWorker>(
      [&](uint32_t slot_index) { return std::make_unique<SlotType>(context, slot_index, state); });
}

// Tells whether this host's clients saw the outcome of every update of the run, so that the final
// state is known exactly.
class OutcomeTracker {
 public:
  void begin_run(Client& client, const BenchOptions& options);
  void record_error(const Status& status);
  // Ignores rollbacks, for a workload that accounts for them.
  bool has_every_outcome(uint32_t killed_client_count) const;
  // Likewise, for the updates of this host only.
  bool has_local_outcomes(uint32_t killed_client_count) const;
  // True if a crash may have undone an acknowledged minitransaction of any client.
  bool is_rollback_possible(Client& client) const;

 private:
  SharedArray<std::atomic<bool>> has_unknown_outcome_{1};
  bool is_only_host_ = true;
  bool is_early_ = false;
  FailureEpoch initial_failure_epoch_ = 0;
};

}  // namespace minitx::bench
