#include "fs_bench/worker.h"

#include <algorithm>
#include <deque>
#include <numeric>

#include "base/errors.h"
#include "fs/status.h"
#include "fs_bench/operations.h"
#include "fs_bench/tree.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs_bench {
namespace {

enum Counter : uint32_t {
  kRollbackNotices,
  kFilesRolledBack,
  kFilesAbandoned,
  kCacheMisses,
  kStaleCaches,
  kSlotCollisions,
  kBitmapCollisions
};
constexpr uint32_t kLookupsPerDirectory = 2;
// Thousands of clients set up at once.
constexpr size_t kMaxRunningSetupCount = 4;

class FsWorker : public bench::Worker {
 public:
  FsWorker(bench::ClientContext& context, const FsOptions& options, ClientShare share)
      : context_(context),
        options_(options),
        share_(std::move(share)),
        planner_(share_.directories, context.get_client().get_node_count(), options.zipf_exponent,
                 context.get_random(), share_.pool),
        node_mix_(options.node_mix.begin(), options.node_mix.end()),
        read_chance_(options.reads_per_update / (1 + options.reads_per_update)),
        spare_block_count_(share_.max_block_count),
        checked_rollback_counts_(share_.records.size()),
        traces_(context.get_options().depth) {
    for (FileRecord& record : share_.records) {
      idle_records_.push_back(&record);
      record.set_verifiable(context.get_options().execute_options.ack == Acknowledgment::kDurable);
    }
  }

  Status open() {
    const auto on_rollback = [this](const RollbackNotice&) {
      // A durable acknowledgment is never undone, so no notice excuses a difference.
      if (context_.get_options().execute_options.ack == Acknowledgment::kEarly) ++rollback_count_;
      context_.add_to_counter(kRollbackNotices);
    };
    MINITX_ASSIGN_OR_RETURN(file_system_, open_for_client(context_, on_rollback));
    return make_status(file_system_->wait(fill_cache()).error());
  }

  void start_operation(uint32_t slot_index) override {
    if (idle_records_.empty()) return waiting_slots_.push_back(slot_index);
    fs::Trace& trace = traces_[slot_index];
    trace = {.node_ids = std::move(trace.node_ids)};
    const Plan plan = take_plan();
    fs::start_task(run_plan(plan).record_trace(trace),
                   [this, slot_index, operation = plan.operation](const fs::Result<>& result) {
                     finish_operation(slot_index, operation, result.error());
                   });
  }

  Status finish() override { return make_status(file_system_->wait(make_durable()).error()); }

 private:
  // Looks up the client's files and directories, as the application would have before it used them.
  Task<> fill_cache() {
    // A directory is repeated in proportion to its size, and so to its number of pointer blocks.
    std::vector<Location> locations;
    for (uint32_t index = 0; index < kLookupsPerDirectory * share_.directories.size(); ++index) {
      locations.push_back(
          {share_.directories[index % share_.directories.size()], UINT32_MAX - index});
    }
    const std::function<Task<>(size_t)> make_task = [&](size_t index) {
      if (index < locations.size()) return look_up_absent_name(locations[index]);
      return check_file(share_.records[index - locations.size()]);
    };
    co_return co_await fs::run_in_parallel(locations.size() + share_.records.size(),
                                           kMaxRunningSetupCount, make_task);
  }

  Task<> look_up_absent_name(Location location) {
    const FileState absent;
    const FileState other = {.name = location};
    const std::string difference =
        co_await compare_file(*file_system_, get_key(share_.records[0]), absent, other);
    if (!difference.empty()) context_.report_wrong_answer(difference);
    co_return fs::kDone;
  }

  // A difference is a wrong answer, unless there was a rollback since the file's last check.
  Task<> check_file(FileRecord& record) {
    const uint32_t rollback_count = rollback_count_;
    const FileState state = record.get_state();
    const std::string difference =
        co_await compare_file(*file_system_, get_key(record), state, record.get_other_state());
    if (!difference.empty()) handle_difference(record, difference);
    get_checked_rollback_count(record) = rollback_count;
    co_return fs::kDone;
  }

  void handle_difference(FileRecord& record, const std::string& difference) {
    if (get_checked_rollback_count(record) == rollback_count_)
      return context_.report_wrong_answer(difference);
    context_.add_to_counter(kFilesRolledBack);
    record.reset_file_state();
  }

  Task<> make_durable() {
    uint32_t rollback_count = 0;
    do {
      rollback_count = rollback_count_;
      for (FileRecord* record : idle_records_) {
        if (get_checked_rollback_count(*record) != rollback_count_) co_await check_file(*record);
      }
      const fs::Result<> synced = co_await file_system_->sync().capture();
      if (!synced.ok() && synced.error().number != EIO) co_return synced.error();
    } while (rollback_count != rollback_count_);
    for (FileRecord* record : idle_records_) record->set_verifiable(true);
    co_return fs::kDone;
  }

  // Draws files and operations until one has the number of nodes that the mix asks for.
  Plan take_plan() {
    bench::RandomEngine& random = context_.get_random();
    const bool is_read = options_.reads_per_update > 0 && read_chance_(random);
    const size_t node_count = std::min<size_t>(1 + node_mix_(random), cluster_node_count_);
    for (int draw_count = 1;; ++draw_count) {
      FileRecord*& record = idle_records_[random() % idle_records_.size()];
      if (options_.creates_only && !is_read) record->reset_file_state();
      const bool is_mixed_update = !is_read && options_.scenario == Scenario::kMixed;
      const Plan plan = is_read           ? planner_.plan_read(*record)
                        : is_mixed_update ? planner_.plan_update(*record, spare_block_count_)
                                          : planner_.plan_create_or_unlink(*record);
      if (is_mixed_update && plan.node_count != node_count && draw_count < kMaxDrawCount) continue;
      record = idle_records_.back();
      idle_records_.pop_back();
      return plan;
    }
  }

  Task<> run_plan(Plan plan) {
    FileRecord& record = *plan.record;
    const int64_t old_block_count = record.get_state().get_block_count();
    const int64_t reserved_count =
        std::max<int64_t>(old_block_count, plan.next_state.get_block_count());
    spare_block_count_ -= reserved_count - old_block_count;
    const auto result = co_await execute_plan(*file_system_, get_key(record), plan).capture();
    if (result.ok() && !result->empty()) {
      handle_difference(record, fmt::format("{} of file_index={}: {}",
                                            kOperationNames[static_cast<size_t>(plan.operation)],
                                            get_key(record).file_index, *result));
    }
    // A successful update does not prove that the rest of the state survived a rollback.
    if (result.ok() && get_checked_rollback_count(record) != rollback_count_) {
      (void)co_await check_file(record).capture();
    }
    spare_block_count_ += reserved_count - record.get_state().get_block_count();
    // An update of unknown outcome may still commit, so its file's names are not used again.
    if (record.is_pending()) {
      context_.add_to_counter(kFilesAbandoned);
      record.reset_file_state();
    }
    idle_records_.push_back(&record);
    if (!result.ok()) co_return result.error();
    co_return fs::kDone;
  }

  void finish_operation(uint32_t slot_index, Operation operation, const fs::Error& error) {
    const fs::Trace& trace = traces_[slot_index];
    const bench::OperationResult result = {static_cast<uint32_t>(operation),
                                           make_status(error),
                                           trace.exchange_count,
                                           {trace.node_ids.begin(), trace.node_ids.end()}};
    if (is_update(operation) && trace.exchange_count > 1) {
      context_.add_to_counter(kCacheMisses, trace.cache_miss_count);
      context_.add_to_counter(kStaleCaches, trace.stale_cache_count);
      context_.add_to_counter(kSlotCollisions, trace.slot_collision_count);
      context_.add_to_counter(kBitmapCollisions, trace.bitmap_collision_count);
    }
    if (!waiting_slots_.empty()) {
      const uint32_t waiting_index = waiting_slots_.front();
      waiting_slots_.pop_front();
      start_operation(waiting_index);
    }
    context_.finish_operation(slot_index, result);
  }

  FileKey get_key(const FileRecord& record) const { return share_.journal->get_key(record); }
  uint32_t& get_checked_rollback_count(const FileRecord& record) {
    return checked_rollback_counts_[&record - share_.records.data()];
  }

  bench::ClientContext& context_;
  const FsOptions& options_;
  ClientShare share_;
  Planner planner_;
  uint32_t cluster_node_count_ = context_.get_client().get_node_count();
  std::discrete_distribution<size_t> node_mix_;
  std::bernoulli_distribution read_chance_;
  int64_t spare_block_count_;
  uint32_t rollback_count_ = 0;
  // For each file: rollback_count_ when its state was last known to be right.
  std::vector<uint32_t> checked_rollback_counts_;
  // The files without an operation in flight, and the slots that wait for one.
  std::vector<FileRecord*> idle_records_;
  std::deque<uint32_t> waiting_slots_;
  std::vector<fs::Trace> traces_;
  std::unique_ptr<fs::FileSystem> file_system_;
};

}  // namespace

StatusOr<std::unique_ptr<bench::Worker>> create_worker(bench::ClientContext& context,
                                                       const FsOptions& options,
                                                       ClientShare share) {
  auto worker = std::make_unique<FsWorker>(context, options, std::move(share));
  MINITX_RETURN_IF_ERROR(worker->open());
  return std::unique_ptr<bench::Worker>(std::move(worker));
}

}  // namespace minitx::fs_bench
