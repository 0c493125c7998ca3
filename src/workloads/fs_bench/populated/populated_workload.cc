#include "fs_bench/populated/populated_workload.h"

#include <cmath>

#include "base/durations.h"
#include "base/shared_array.h"
#include "fs/status.h"
#include "fs_bench/operations.h"
#include "fs_bench/populated/frames.h"
#include "fs_bench/populated/populated_worker.h"
#include "fs_bench/populated/tree_status.h"
#include "fs_bench/tree.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs_bench {
namespace {

constexpr uint32_t kDefaultFilesPerClient = 32;
// The rate for which a closed loop's schedule is sized. A faster client repeats its schedule.
constexpr double kClosedLoopOperationsPerClientSecond = 20'000;
constexpr uint64_t kMaxTotalVisitCount = uint64_t{1} << 25;
constexpr size_t kMaxRunningRestoreCount = 256;

class PopulatedWorkload : public bench::Workload {
 public:
  explicit PopulatedWorkload(FsOptions options) : options_(std::move(options)) {}

  std::string get_name() const override { return "fs populated"; }
  std::vector<bench::OperationKind> get_operation_kinds() const override {
    return list_operation_kinds();
  }
  std::vector<std::string> get_counter_names() const override {
    return {kPopulatedCounterNames.begin(), kPopulatedCounterNames.end()};
  }
  double get_operations_per_update() const override { return 1 + options_.reads_per_update; }

  Status set_up(Client& client, const bench::BenchOptions& options) override {
    bench_options_ = &options;
    MINITX_RETURN_IF_ERROR(check_options());
    MINITX_ASSIGN_OR_RETURN(const auto file_system, open_for_set_up(client, options));
    MINITX_ASSIGN_OR_RETURN(shape_,
                            make_status_or(file_system->wait(find_filled_tree(*file_system))));
    run_key_ = options.start_time ? options.start_time->count() : options.seed;
    visit_count_ = choose_visit_count();
    schedule_.emplace(shape_, options, visit_count_, options_.zipf_exponent, run_key_);
    changes_.emplace(size_t{options.client_count} * visit_count_);
    if (options_.files_per_client == 0) {
      options_.files_per_client =
          std::max(kDefaultFilesPerClient, options.rate == 0 ? options.depth : 0);
    }
    MINITX_ASSIGN_OR_RETURN(journal_,
                            Journal::create("", std::random_device()(),
                                            options.client_count * options_.files_per_client));
    return make_status(
        file_system->wait(record_run_start(*file_system, run_key_, options.first_client_index))
            .error());
  }

  StatusOr<std::unique_ptr<bench::Worker>> create_worker(bench::ClientContext& context) override {
    const size_t index = context.get_client_index() - bench_options_->first_client_index;
    const size_t file_count = options_.files_per_client;
    return create_populated_worker(
        context, options_,
        {.shape = shape_,
         .schedule = &*schedule_,
         .visits = schedule_->get_visits(index),
         .changes = changes_->subspan(index * visit_count_, visit_count_),
         .journal = journal_.get(),
         .records = journal_->get_records().subspan(index * file_count, file_count)});
  }

  Status verify(Client& client, uint32_t, bench::Counters& counters) override {
    MINITX_ASSIGN_OR_RETURN(const auto file_system, open_for_set_up(client, *bench_options_));
    MINITX_ASSIGN_OR_RETURN(counters["files_verified"], journal_->verify(*file_system));
    return {};
  }

  Status tear_down(Client& client) override {
    MINITX_ASSIGN_OR_RETURN(const auto file_system, open_for_set_up(client, *bench_options_));
    return make_status(file_system->wait(restore_tree(*file_system)).error());
  }

 private:
  Status check_options() const {
    if (!options_.journal_path.empty() || options_.creates_only ||
        bench_options_->execute_options.ack != Acknowledgment::kDurable) {
      return {StatusCode::kInvalidArgument,
              "the populated scenario takes none of --journal, --creates-only and --ack early"};
    }
    if (options_.reads_per_update < 1) {
      return make_error(StatusCode::kInvalidArgument,
                        "the populated scenario resolves paths with its reads: read_ratio={} "
                        "min_read_ratio=1",
                        options_.reads_per_update);
    }
    if (bench_options_->client_count < bench_options_->total_client_count &&
        !bench_options_->start_time) {
      return {StatusCode::kInvalidArgument,
              "the hosts of a populated run need the same --start-at, which divides the files"};
    }
    return {};
  }

  uint32_t choose_visit_count() const {
    const bench::BenchOptions& options = *bench_options_;
    const double operations_per_second =
        options.rate > 0 ? options.rate * get_operations_per_update() / options.total_client_count
                         : kClosedLoopOperationsPerClientSecond;
    const double mean_count = operations_per_second *
                              to_seconds(options.warm_up + options.duration) /
                              kMeanOperationsPerVisit;
    return static_cast<uint32_t>(
        std::min<double>(2 + mean_count + std::sqrt(mean_count),
                         std::floor(1.0 * kMaxTotalVisitCount / options.total_client_count)));
  }

  Task<> restore_tree(fs::FileSystem& file_system) {
    const std::span<FileRecord> records = journal_->get_records();
    const std::function<Task<>(size_t)> remove_names = [&](size_t index) {
      return remove_record_names(file_system, records[index]);
    };
    co_await fs::run_in_parallel(records.size(), kMaxRunningRestoreCount, remove_names);
    const std::vector<Frame> frames = list_changed_frames();
    const std::function<Task<>(size_t)> restore = [&](size_t index) {
      return restore_changed_frame(file_system, frames[index]);
    };
    co_await fs::run_in_parallel(frames.size(), kMaxRunningRestoreCount, restore);
    co_return co_await record_run_end(file_system, run_key_, bench_options_->first_client_index);
  }

  // Includes the names of an update that was in flight when its client was killed.
  Task<> remove_record_names(fs::FileSystem& file_system, const FileRecord& record) {
    const FileState& state = record.get_state();
    const FileState& pending = record.is_pending() ? record.get_other_state() : FileState();
    const std::array locations = {state.name, state.link, pending.name, pending.link};
    for (const Location& location : locations) {
      const std::string name = make_name(journal_->get_key(record), location);
      if (!location.exists() || !is_run_name(name)) continue;
      const auto found = co_await file_system.lookup(location.directory, name).capture();
      if (!found.ok() && found.error().number != ENOENT) co_return found.error();
      if (!found.ok()) continue;
      const fs::DirectoryEntry entry = {name, found->inode};
      co_await remove_entry(file_system, location.directory, entry);
    }
    co_return fs::kDone;
  }

  static Task<> restore_changed_frame(fs::FileSystem& file_system, Frame frame) {
    co_await restore_frame(file_system, frame);
    co_return fs::kDone;
  }

  std::vector<Frame> list_changed_frames() const {
    std::vector<Frame> frames;
    for (size_t index = 0; index < changes_->size(); ++index) {
      const VisitChanges& changes = (*changes_)[index];
      const Visit& visit = schedule_->get_visits(index / visit_count_)[index % visit_count_];
      for (uint32_t offset = 0; offset < visit.assigned_count; ++offset) {
        if (!changes.is_changed[offset]) continue;
        const Layer layer = shape_.get_layer(visit.layer_index);
        frames.push_back({layer, changes.directory,
                          schedule_->get_frame_index(layer, visit.first_position + offset)});
      }
    }
    return frames;
  }

  FsOptions options_;
  const bench::BenchOptions* bench_options_ = nullptr;
  TreeShape shape_;
  uint64_t run_key_ = 0;
  uint32_t visit_count_ = 0;  // Per client.
  std::optional<VisitSchedule> schedule_;
  std::optional<SharedArray<VisitChanges>> changes_;
  std::unique_ptr<Journal> journal_;
};

}  // namespace

std::unique_ptr<bench::Workload> create_populated_workload(FsOptions options) {
  return std::make_unique<PopulatedWorkload>(std::move(options));
}

}  // namespace minitx::fs_bench
