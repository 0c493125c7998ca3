#include "fs_bench/workload.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "fs/status.h"
#include "fs_bench/job_start.h"
#include "fs_bench/operations.h"
#include "fs_bench/pool.h"
#include "fs_bench/populated/populated_workload.h"
#include "fs_bench/tree.h"
#include "fs_bench/worker.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs_bench {
namespace {

// A client works in this many draws from the Zipf distribution, so all clients share the hottest
// directories, and a few share each cold one.
constexpr size_t kDirectoryDrawsPerClient = 128;
constexpr uint64_t kDefaultTotalFileCount = 16384;
constexpr uint64_t kMinDefaultFilesPerClient = 16;
constexpr uint64_t kMaxDefaultFilesPerClient = 256;
// A run uses at most this fraction of the free inodes and blocks.
constexpr uint64_t kFreeSpaceDivisor = 3;
// Rounding each directory up to a power of two can double this.
constexpr double kReservedBlockFraction = 0.2;
constexpr size_t kMaxRunningCreationCount = 256;

class FsWorkload : public bench::Workload {
 public:
  explicit FsWorkload(FsOptions options) : options_(std::move(options)) {}

  std::string get_name() const override { return "fs"; }
  std::vector<bench::OperationKind> get_operation_kinds() const override {
    return list_operation_kinds();
  }
  std::vector<std::string> get_counter_names() const override {
    return {kCounterNames.begin(), kCounterNames.end()};
  }
  double get_operations_per_update() const override { return 1 + options_.reads_per_update; }
  std::optional<std::vector<NodeId>> get_used_node_ids() const override {
    if (options_.scenario == Scenario::kMixed) return std::nullopt;
    return std::vector<NodeId>{0};
  }

  Status set_up(Client& client, const bench::BenchOptions& options) override {
    if (options_.creates_only && options_.scenario == Scenario::kMixed) {
      return {StatusCode::kInvalidArgument, "--creates-only requires a directory --scenario"};
    }
    bench_options_ = &options;
    if (!options.overwrites_data) {
      MINITX_RETURN_IF_ERROR(Journal::check_replaceable(options_.journal_path));
    }
    if (options_.pool_size != 0 && options_.scenario != Scenario::kMixed) {
      return {StatusCode::kInvalidArgument, "--pool-size requires --scenario mixed"};
    }
    MINITX_ASSIGN_OR_RETURN(const auto file_system, open_for_set_up(client, *bench_options_));
    MINITX_RETURN_IF_ERROR(
        make_status(file_system->wait(remove_finished_runs(*file_system, options)).error()));
    MINITX_ASSIGN_OR_RETURN(fs::Usage usage,
                            make_status_or(file_system->wait(file_system->get_usage())));
    if (options_.scenario != Scenario::kMixed) {
      usage.free_inode_count /= client.get_node_count();
      usage.free_block_count /= client.get_node_count();
    }
    MINITX_ASSIGN_OR_RETURN(files_per_client_, choose_files_per_client(usage.free_inode_count));
    std::vector<DirectorySpec> specs = list_directories(client.get_node_count());
    choose_reservations(specs, usage.block_count / client.get_node_count());
    MINITX_ASSIGN_OR_RETURN(const std::vector<InodeId> directories,
                            make_status_or(file_system->wait(prepare_directories(
                                *file_system, options, std::move(specs),
                                options_.scenario != Scenario::kSeparateDirectories))));
    if (options_.pool_size != 0) {
      const uint64_t file_count = uint64_t{files_per_client_} * options.total_client_count;
      MINITX_ASSIGN_OR_RETURN(
          pool_,
          make_status_or(file_system->wait(prepare_pool(*file_system, options_, file_count))));
    }
    MINITX_RETURN_IF_ERROR(create_shares(directories, usage.free_block_count));
    return make_status(
        file_system->wait(create_files(*file_system, client.get_node_count())).error());
  }

  StatusOr<std::unique_ptr<bench::Worker>> create_worker(bench::ClientContext& context) override {
    const uint32_t index = context.get_client_index() - bench_options_->first_client_index;
    return fs_bench::create_worker(context, options_, shares_[index]);
  }

  Status verify(Client& client, uint32_t, bench::Counters& counters) override {
    MINITX_ASSIGN_OR_RETURN(const auto file_system, open_for_set_up(client, *bench_options_));
    MINITX_ASSIGN_OR_RETURN(counters["files_verified"], journal_->verify(*file_system));
    if (!options_.journal_path.empty() || options_.creates_only) return {};
    return make_status(
        file_system->wait(mark_run_finished(*file_system, *bench_options_, run_id_)).error());
  }

 private:
  // For kMixed, in the order of their Zipf ranks.
  std::vector<DirectorySpec> list_directories(uint32_t node_count) const {
    if (options_.scenario == Scenario::kSharedDirectory) return {{"shared", 0}};
    std::vector<DirectorySpec> specs;
    if (options_.scenario == Scenario::kSeparateDirectories) {
      for (uint32_t index = 0; index < bench_options_->client_count; ++index) {
        specs.push_back({fmt::format("client{}", bench_options_->first_client_index + index), 0});
      }
      return specs;
    }
    for (uint32_t rank = 0; rank < node_count * options_.directories_per_node; ++rank) {
      specs.push_back({std::to_string(rank / node_count), rank % node_count});
    }
    return specs;
  }

  StatusOr<uint32_t> choose_files_per_client(uint64_t free_inode_count) const {
    const uint64_t client_count = bench_options_->total_client_count;
    const uint64_t limit = free_inode_count / kFreeSpaceDivisor / client_count;
    const uint64_t busy_count = bench_options_->rate == 0 ? bench_options_->depth : 0;
    const uint64_t default_count =
        std::max(2 * busy_count, std::clamp(kDefaultTotalFileCount / client_count,
                                            kMinDefaultFilesPerClient, kMaxDefaultFilesPerClient));
    const uint64_t count =
        options_.files_per_client != 0 ? options_.files_per_client : std::min(default_count, limit);
    if (count > 0 && count <= limit) return static_cast<uint32_t>(count);
    return make_error(StatusCode::kResourceExhausted,
                      "too few free inodes: free_inode_count={} client_count={} "
                      "files_per_client={} limit={}",
                      free_inode_count, client_count, std::max<uint64_t>(count, 1), limit);
  }

  // Reserves in proportion to the traffic, up to a fraction of the blocks of the busiest node.
  void choose_reservations(std::vector<DirectorySpec>& specs, uint64_t blocks_per_node) const {
    const bool is_separate = options_.scenario == Scenario::kSeparateDirectories;
    const auto get_weight = [&](size_t rank) {
      return is_separate ? 1 : std::pow(rank + 1.0, -options_.zipf_exponent);
    };
    double total_weight = 0;
    double first_node_weight = 0;
    for (size_t rank = 0; rank < specs.size(); ++rank) {
      total_weight += get_weight(rank);
      if (specs[rank].node_id == 0) first_node_weight += get_weight(rank);
    }
    const uint32_t client_count =
        is_separate ? bench_options_->client_count : bench_options_->total_client_count;
    const double entries_per_weight =
        std::min(options_.reserve_factor * get_existing_fraction() * files_per_client_ *
                     client_count / total_weight,
                 kReservedBlockFraction * blocks_per_node *
                     fs::FileSystemOptions().split_entry_count / first_node_weight);
    for (size_t rank = 0; rank < specs.size(); ++rank) {
      specs[rank].reserved_entry_count =
          static_cast<uint64_t>(entries_per_weight * get_weight(rank));
    }
  }

  // Returns the fraction of a client's files that exist in the steady state.
  double get_existing_fraction() const {
    return options_.scenario == Scenario::kMixed ? 0.85 : 0.5;
  }

  Status create_shares(const std::vector<InodeId>& directories, uint64_t free_block_count) {
    const uint32_t client_count = bench_options_->client_count;
    MINITX_ASSIGN_OR_RETURN(journal_, Journal::create(options_.journal_path, run_id_,
                                                      client_count * files_per_client_));
    random_.seed(bench_options_->seed + bench_options_->first_client_index);
    const bench::ZipfDistribution ranks(directories.size(), options_.zipf_exponent);
    for (uint32_t index = 0; index < client_count; ++index) {
      ClientShare& share = shares_.emplace_back();
      share.journal = journal_.get();
      share.pool = pool_;
      share.records = journal_->get_records().subspan(index * files_per_client_, files_per_client_);
      share.max_block_count =
          free_block_count / kFreeSpaceDivisor / bench_options_->total_client_count;
      share.directories = {
          directories[options_.scenario == Scenario::kSeparateDirectories ? index : 0]};
      while (options_.scenario == Scenario::kMixed &&
             share.directories.size() < kDirectoryDrawsPerClient) {
        share.directories.push_back(directories[ranks.generate_rank(random_)]);
      }
    }
    return {};
  }

  // Creates about as many files as exist in the steady state, and as many off their directory's
  // node.
  Task<> create_files(fs::FileSystem& file_system, uint32_t node_count) {
    const bool is_mixed = options_.scenario == Scenario::kMixed;
    std::vector<Plan> plans;
    for (const ClientShare& share : shares_) {
      Planner planner(share.directories, node_count, 0, random_, pool_);
      for (FileRecord& record : share.records) {
        if (!std::bernoulli_distribution(get_existing_fraction())(random_)) continue;
        plans.push_back(planner.plan_create_or_unlink(record, is_mixed && random_() % 100 < 40));
      }
    }
    const std::function<Task<>(size_t)> make_task = [&](size_t index) {
      return create_file(file_system, plans[index]);
    };
    co_await fs::run_in_parallel(plans.size(), kMaxRunningCreationCount, make_task);
    co_return co_await file_system.wait_for_background_tasks();
  }

  Task<> create_file(fs::FileSystem& file_system, const Plan& plan) {
    const std::string difference =
        co_await execute_plan(file_system, journal_->get_key(*plan.record), plan);
    if (!difference.empty()) co_return fs::Error{EIO, difference};
    co_return fs::kDone;
  }

  FsOptions options_;
  const bench::BenchOptions* bench_options_ = nullptr;
  // Independent of the seed, so that a repeated run has new names.
  uint32_t run_id_ = std::random_device()();
  uint32_t files_per_client_ = 0;
  std::optional<PoolShare> pool_;
  bench::RandomEngine random_;
  std::unique_ptr<Journal> journal_;
  std::vector<ClientShare> shares_;
};

}  // namespace

std::unique_ptr<bench::Workload> create_workload(FsOptions options) {
  // FsWorkload refuses a pool in any other scenario than its mixed one.
  if (options.pool_size != 0) return std::make_unique<FsWorkload>(std::move(options));
  if (options.scenario == Scenario::kJobStart) return create_job_start_workload(std::move(options));
  if (options.scenario == Scenario::kPopulated)
    return create_populated_workload(std::move(options));
  return std::make_unique<FsWorkload>(std::move(options));
}

}  // namespace minitx::fs_bench
