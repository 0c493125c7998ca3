#include "fs_bench/job_start.h"

#include "fs/status.h"
#include "fs_bench/job_files.h"
#include "fs_bench/tree.h"

namespace minitx::fs_bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStartWindow = 1s;
// One client of this many only lists, after its first create.
constexpr uint32_t kClientsPerLister = 16;

enum Kind : uint32_t { kFirstCreate, kCreate, kListPage };
enum Counter : uint32_t {
  kListings,
  kListedEntries,
  kCacheMisses,
  kStaleCaches,
  kSlotCollisions,
  kBitmapCollisions
};

struct PathComponent {
  std::string name;
  InodeId inode;
};

// What set-up has created.
struct Job {
  std::vector<PathComponent> path;  // From the root to the parent of `directories`.
  std::vector<PathComponent> directories;
  std::optional<JobFiles> files;
};

class JobWorker : public bench::Worker {
 public:
  JobWorker(bench::ClientContext& context, Job& job, std::unique_ptr<fs::FileSystem> file_system)
      : context_(context),
        job_(job),
        slots_(context.get_options().depth),
        file_system_(std::move(file_system)) {}

  void start_operation(uint32_t slot_index) override {
    const bool is_lister = context_.get_client_index() % kClientsPerLister == kClientsPerLister - 1;
    const Kind kind = !std::exchange(has_started_, true) ? kFirstCreate
                      : is_lister                        ? kListPage
                                                         : kCreate;
    fs::Trace& trace = slots_[slot_index].trace;
    trace = {};
    Task<> task = kind == kListPage ? list_page(slots_[slot_index]) : create_file(slot_index);
    fs::start_task(std::move(task).record_trace(trace), [this, slot_index, kind,
                                                         &trace](const fs::Result<>& result) {
      if (kind != kListPage) count_extra_exchanges(trace);
      context_.finish_operation(slot_index, {kind,
                                             make_status(result.error()),
                                             trace.exchange_count,
                                             {trace.node_ids.begin(), trace.node_ids.end()}});
    });
  }

  Status finish() override { return make_status(file_system_->wait(file_system_->sync()).error()); }

 private:
  struct Slot {
    fs::Trace trace;
    bool has_unknown_outcome = false;  // Applies to the create of the next file.
    std::optional<ListingCheck> listing;
    uint32_t directory_index = 0;
    uint64_t cursor = 0;
  };

  void count_extra_exchanges(const fs::Trace& trace) {
    context_.add_to_counter(kCacheMisses, trace.cache_miss_count);
    context_.add_to_counter(kStaleCaches, trace.stale_cache_count);
    context_.add_to_counter(kSlotCollisions, trace.slot_collision_count);
    context_.add_to_counter(kBitmapCollisions, trace.bitmap_collision_count);
  }

  void report_difference(const std::string& difference) {
    if (!difference.empty()) context_.report_wrong_answer(difference);
  }

  Task<InodeId> look_up_component(InodeId parent, const PathComponent& component) {
    const fs::Attributes found = co_await file_system_->lookup(parent, component.name);
    if (found.inode != component.inode) {
      report_difference(fmt::format("a lookup found another inode: name={}", component.name));
    }
    co_return found.inode;
  }

  // Looks up the whole path at the client's first use of each directory.
  Task<InodeId> resolve_directory(uint32_t index) {
    if (directories_[index]) co_return *directories_[index];
    InodeId parent = file_system_->get_root();
    for (const PathComponent& component : job_.path) {
      parent = co_await look_up_component(parent, component);
    }
    directories_[index] = co_await look_up_component(parent, job_.directories[index]);
    co_return *directories_[index];
  }

  Task<> create_file(uint32_t slot_index) {
    Slot& slot = slots_[slot_index];
    const JobFile file =
        job_.files->get_next_file(context_.get_client_index() * slots_.size() + slot_index);
    const InodeId directory = co_await resolve_directory(file.get_directory_index());
    auto created = co_await file_system_->create(directory, file.get_name()).capture();
    if (created.error().number == EINPROGRESS) slot.has_unknown_outcome = true;
    if (created.error().number == EEXIST && slot.has_unknown_outcome) {
      created = co_await file_system_->lookup(directory, file.get_name()).capture();
    } else if (created.error().number == EEXIST) {
      report_difference(created.error().message);
    }
    if (!created.ok()) co_return created.error();
    slot.has_unknown_outcome = false;
    job_.files->acknowledge_file(file, created->inode);
    co_return fs::kDone;
  }

  Task<> list_page(Slot& slot) {
    if (!slot.listing) {
      slot.directory_index = context_.get_random()() % kJobDirectoryCount;
      slot.listing.emplace(*job_.files, slot.directory_index);
      slot.cursor = 0;
    }
    const InodeId directory = co_await resolve_directory(slot.directory_index);
    const auto entries = co_await file_system_->read_directory(directory, slot.cursor);
    if (entries.empty()) {
      report_difference(slot.listing->check_completeness());
      slot.listing.reset();
      context_.add_to_counter(kListings);
    } else {
      report_difference(slot.listing->check_entries(entries));
      slot.cursor = entries.back().next_cursor;
      context_.add_to_counter(kListedEntries, entries.size());
    }
    co_return fs::kDone;
  }

  bench::ClientContext& context_;
  Job& job_;
  bool has_started_ = false;
  std::array<std::optional<InodeId>, kJobDirectoryCount> directories_;
  std::vector<Slot> slots_;
  std::unique_ptr<fs::FileSystem> file_system_;
};

class JobStartWorkload : public bench::Workload {
 public:
  explicit JobStartWorkload(FsOptions options) : options_(std::move(options)) {}

  std::string get_name() const override { return "fs job-start"; }
  std::vector<bench::OperationKind> get_operation_kinds() const override {
    return {{"first_create", true}, {"create", true}, {"list_page", false}};
  }
  std::vector<std::string> get_counter_names() const override {
    return {"listings",
            "listed_entries",
            "update_cache_misses",
            "update_stale_caches",
            "update_slot_collisions",
            "update_bitmap_collisions"};
  }
  double get_operations_per_update() const override {
    const double client_count = bench_options_->total_client_count;
    return client_count / (client_count - std::floor(client_count / kClientsPerLister));
  }
  std::optional<Duration> get_cold_start_window() const override { return kStartWindow; }

  Status set_up(Client& client, const bench::BenchOptions& options) override {
    if (!options_.journal_path.empty() || options_.reads_per_update > 0) {
      return {StatusCode::kInvalidArgument, "job-start takes neither --journal nor --read-ratio"};
    }
    bench_options_ = &options;
    job_.files.emplace(options.first_client_index * options.depth,
                       options.client_count * options.depth);
    MINITX_ASSIGN_OR_RETURN(const auto file_system, open_for_set_up(client, options));
    return make_status(
        file_system->wait(create_directories(*file_system, client.get_node_count())).error());
  }

  StatusOr<std::unique_ptr<bench::Worker>> create_worker(bench::ClientContext& context) override {
    MINITX_ASSIGN_OR_RETURN(auto file_system, open_for_client(context));
    return std::unique_ptr<bench::Worker>(
        std::make_unique<JobWorker>(context, job_, std::move(file_system)));
  }

  Status verify(Client& client, uint32_t, bench::Counters&) override {
    MINITX_ASSIGN_OR_RETURN(const auto file_system, open_for_set_up(client, *bench_options_));
    for (uint32_t index = 0; index < kJobDirectoryCount; ++index) {
      ListingCheck listing(*job_.files, index);
      MINITX_ASSIGN_OR_RETURN(const auto entries,
                              make_status_or(file_system->wait(
                                  list_directory(*file_system, job_.directories[index].inode))));
      std::string difference = listing.check_entries(entries);
      if (difference.empty()) difference = listing.check_completeness();
      if (!difference.empty()) return {StatusCode::kCorruption, difference};
    }
    return {};
  }

 private:
  // The hosts of one run have the same start time, and so the same directories.
  Task<> create_directories(fs::FileSystem& file_system, uint32_t node_count) {
    const Duration start_time =
        bench_options_->start_time.value_or(std::chrono::system_clock::now().time_since_epoch());
    const uint64_t job_id = start_time / 1ms;
    const std::vector<std::string> names = {
        "bench", "jobs", std::to_string(job_id), "sequence", "shot", "lighting", "version"};
    InodeId parent = file_system.get_root();
    for (const std::string& name : names) {
      parent = co_await open_directory(file_system, parent, name, std::nullopt);
      job_.path.push_back({name, parent});
    }
    for (uint32_t index = 0; index < kJobDirectoryCount; ++index) {
      const std::string name = fmt::format("layer{}", index);
      const NodeId node_id = (parent.get_node_id() + 1 + index) % node_count;
      const InodeId directory = co_await open_directory(file_system, parent, name, node_id);
      job_.directories.push_back({name, directory});
    }
    co_return fs::kDone;
  }

  const FsOptions options_;
  const bench::BenchOptions* bench_options_ = nullptr;
  Job job_;
};

}  // namespace

std::unique_ptr<bench::Workload> create_job_start_workload(FsOptions options) {
  return std::make_unique<JobStartWorkload>(std::move(options));
}

}  // namespace minitx::fs_bench
