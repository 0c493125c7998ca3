#include "fs_bench/populated/populate.h"

#include <sys/stat.h>

#include <atomic>
#include <thread>

#include "base/durations.h"
#include "base/shared_array.h"
#include "bench/harness.h"
#include "bench/process_group.h"
#include "fs/status.h"
#include "fs_bench/populated/frames.h"
#include "fs_bench/populated/tree_status.h"
#include "fs_bench/tree.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs_bench {
namespace {

using namespace std::chrono_literals;
using bench::Clock;

// Within one client, each of these levels runs inside the one before.
constexpr size_t kRunningShotCount = 4;
constexpr size_t kRunningLayerCount = 8;
constexpr size_t kRunningFrameCount = 4;
// A shot's directory gets these permissions once all its frames exist.
constexpr uint32_t kCompleteShotPermissions = 0775;
constexpr Duration kProgressInterval = 1s;
constexpr Duration kExitPollInterval = 20ms;

// The clients of one host and their parent process share this.
struct Progress {
  std::atomic<uint64_t> started_shot_count;
  std::atomic<uint64_t> file_count;
  std::atomic<uint64_t> created_file_count;
  std::atomic<uint64_t> exchange_count;
};

struct HostShare {
  TreeShape shape;
  InodeId farm;
  std::vector<uint32_t> shot_indexes;
  uint64_t file_count = 0;
};

// The work of one client process.
class ShotFiller {
 public:
  ShotFiller(fs::FileSystem& file_system, const HostShare& share, bool repairs_tree,
             Progress& progress)
      : file_system_(file_system),
        share_(share),
        repairs_tree_(repairs_tree),
        progress_(progress) {}

  Task<> fill_share() {
    const std::function<Task<>(size_t)> make_task = [&](size_t) { return fill_next_shots(); };
    co_await fs::run_in_parallel(kRunningShotCount, kRunningShotCount, make_task);
    co_return co_await file_system_.wait_for_background_tasks();
  }

 private:
  Task<> fill_next_shots() {
    while (true) {
      const uint64_t position = progress_.started_shot_count++;
      if (position >= share_.shot_indexes.size()) co_return fs::kDone;
      co_await fill_shot(share_.shot_indexes[position]);
    }
  }

  Task<> fill_shot(uint32_t shot_index) {
    const uint32_t first_layer_index = shot_index * kLayersPerShot;
    const auto path = share_.shape.get_path(first_layer_index);
    InodeId directory = share_.farm;
    for (size_t depth = 0; depth + 1 < path.size(); ++depth) {
      directory = co_await open_directory(file_system_, directory, path[depth], std::nullopt);
    }
    const fs::Attributes shot = co_await file_system_.get_attributes(directory);
    if (shot.mode == (S_IFDIR | kCompleteShotPermissions) && !repairs_tree_) {
      progress_.file_count += share_.shape.count_shot_frames(shot_index);
      co_return fs::kDone;
    }
    const std::function<Task<>(size_t)> make_task = [&](size_t index) {
      return fill_layer(directory, share_.shape.get_layer(first_layer_index + index));
    };
    co_await fs::run_in_parallel(kLayersPerShot, kRunningLayerCount, make_task);
    const fs::AttributeChanges changes = {.permissions = kCompleteShotPermissions};
    co_return co_await file_system_.set_attributes(directory, changes);
  }

  Task<> fill_layer(InodeId shot, Layer layer) {
    const auto path = share_.shape.get_path(layer.index);
    const InodeId directory =
        co_await open_directory(file_system_, shot, path.back(), std::nullopt);
    if (repairs_tree_) co_await remove_run_names(file_system_, directory);
    const std::function<Task<>(size_t)> make_task = [&](size_t index) {
      return fill_frame({layer, directory, static_cast<uint32_t>(index)});
    };
    co_return co_await fs::run_in_parallel(layer.frame_count, kRunningFrameCount, make_task);
  }

  Task<> fill_frame(Frame frame) {
    fs::Trace trace;
    Task<bool> task =
        (repairs_tree_ ? restore_frame : create_frame)(file_system_, frame).record_trace(trace);
    const bool is_created = co_await task;
    ++progress_.file_count;
    if (!is_created) co_return fs::kDone;
    progress_.exchange_count += trace.exchange_count;
    ++progress_.created_file_count;
    co_return fs::kDone;
  }

  fs::FileSystem& file_system_;
  const HostShare& share_;
  const bool repairs_tree_;
  Progress& progress_;
};

// Holds no connection afterwards, so that the process can fork.
Status run_with_file_system(const bench::BenchOptions& options,
                            absl::FunctionRef<Task<>(fs::FileSystem&)> make_task) {
  return bench::run_with_client(options, [&](Client& client) {
    MINITX_ASSIGN_OR_RETURN(const auto file_system, open_for_set_up(client, options));
    return make_status(file_system->wait(make_task(*file_system)).error());
  });
}

Task<TreeShape> choose_shape(fs::FileSystem& file_system, const PopulateOptions& options) {
  if (options.repairs_tree) co_return co_await find_filled_tree(file_system);
  const fs::Usage usage = co_await file_system.get_usage();
  const TreeShape shape = TreeShape::fit_to_inodes(
      options.common.seed, static_cast<uint64_t>(options.fill_fraction * usage.inode_count));
  if (shape.shot_count > 0) co_return shape;
  co_return fs::Error{
      EINVAL, fmt::format("--fill is too small for one shot: fill={} inode_count={} "
                          "shot_file_count={}",
                          options.fill_fraction, usage.inode_count, shape.count_shot_frames(0))};
}

Task<> plan_share(fs::FileSystem& file_system, const PopulateOptions& options, HostShare& share) {
  const bench::BenchOptions& common = options.common;
  share.shape = co_await choose_shape(file_system, options);
  share.farm = co_await create_farm(file_system, share.shape.seed);
  for (uint32_t shot_index = 0; shot_index < share.shape.shot_count; ++shot_index) {
    const uint32_t client_index = shot_index % common.total_client_count;
    if (client_index < common.first_client_index ||
        client_index >= common.first_client_index + common.client_count) {
      continue;
    }
    share.shot_indexes.push_back(shot_index);
    share.file_count += share.shape.count_shot_frames(shot_index);
  }
  co_return fs::kDone;
}

Task<> record_completion(fs::FileSystem& file_system, const PopulateOptions& options,
                         uint32_t shot_count) {
  if (options.repairs_tree && options.common.first_client_index == 0) {
    co_await record_repair(file_system);
  }
  co_return co_await record_filled_share(file_system, shot_count, options.common);
}

int run_client(const PopulateOptions& options, const HostShare& share, Progress& progress) {
  std::optional<ShotFiller> filler;
  const Status status = run_with_file_system(options.common, [&](fs::FileSystem& file_system) {
    return filler.emplace(file_system, share, options.repairs_tree, progress).fill_share();
  });
  if (!status.ok()) fmt::print(stderr, "a client failed: {}\n", status.message());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

double compute_mean(uint64_t sum, uint64_t count) {
  return static_cast<double>(sum) / std::max<uint64_t>(count, 1);
}

Status wait_for_clients(bench::ProcessGroup& clients, const Progress& progress,
                        uint64_t total_file_count) {
  Clock::time_point last_time = Clock::now();
  uint64_t last_created_count = 0;
  uint64_t last_exchange_count = 0;
  while (clients.get_running_count() > 0) {
    std::this_thread::sleep_for(kExitPollInterval);
    while (const auto exit = clients.reap_child()) {
      if (exit->wait_status == 0) continue;
      return make_error(StatusCode::kAborted,
                        "the tree is incomplete: file_count={} expected_file_count={}; repeat the "
                        "command to continue",
                        progress.file_count.load(), total_file_count);
    }
    const Duration elapsed_time = Clock::now() - last_time;
    if (elapsed_time < kProgressInterval) continue;
    const uint64_t created_count = progress.created_file_count - last_created_count;
    const uint64_t exchange_count = progress.exchange_count - last_exchange_count;
    fmt::print(stderr, "{} of {} files ({}%): {:.0f} creates/s, {:.2f} exchanges per create\n",
               progress.file_count.load(), total_file_count,
               100 * progress.file_count / std::max<uint64_t>(total_file_count, 1),
               created_count / to_seconds(elapsed_time),
               compute_mean(exchange_count, created_count));
    last_time += elapsed_time;
    last_created_count += created_count;
    last_exchange_count += exchange_count;
  }
  return {};
}

}  // namespace

StatusOr<PopulateReport> populate_tree(PopulateOptions options) {
  const Clock::time_point start_time = Clock::now();
  MINITX_RETURN_IF_ERROR(bench::resolve_client_range(options.common));
  HostShare share;
  MINITX_RETURN_IF_ERROR(run_with_file_system(options.common, [&](fs::FileSystem& file_system) {
    return plan_share(file_system, options, share);
  }));
  const SharedArray<Progress> shared_progress(1);
  Progress& progress = shared_progress[0];
  bench::ProcessGroup clients;
  for (uint32_t index = 0; index < options.common.client_count; ++index) {
    MINITX_RETURN_IF_ERROR(
        clients.start_child([&] { return run_client(options, share, progress); }));
  }
  MINITX_RETURN_IF_ERROR(wait_for_clients(clients, progress, share.file_count));
  MINITX_RETURN_IF_ERROR(run_with_file_system(options.common, [&](fs::FileSystem& file_system) {
    return record_completion(file_system, options, share.shape.shot_count);
  }));
  return PopulateReport{
      .layer_count = share.shot_indexes.size() * kLayersPerShot,
      .file_count = progress.file_count,
      .created_file_count = progress.created_file_count,
      .exchanges_per_create = compute_mean(progress.exchange_count, progress.created_file_count),
      .duration_seconds = to_seconds(Clock::now() - start_time)};
}

}  // namespace minitx::fs_bench
