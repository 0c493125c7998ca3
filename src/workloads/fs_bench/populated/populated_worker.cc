// The updates are those of the mixed scenario, whose files are created, changed and removed. Here,
// a record takes an assigned frame of the current layer in place of creating a file, and creates
// that frame again after its removal. The proportions stay, and the tree keeps its shape.
#include "fs_bench/populated/populated_worker.h"

#include <sys/stat.h>

#include <deque>

#include "base/errors.h"
#include "fs/status.h"
#include "fs_bench/operations.h"
#include "fs_bench/populated/frames.h"
#include "fs_bench/tree.h"

namespace minitx::fs_bench {
namespace {

constexpr uint32_t kMaxSpareBlockCount = 3;
// The shares of all reads, in percent. Together with the lookups among the reads of records, a
// fifth of the lookups are for absent names. The remaining reads get the attributes of a frame.
constexpr uint32_t kRecordReadPercent = 10;
constexpr uint32_t kAbsentLookupPercent = 10;
constexpr uint32_t kFrameLookupPercent = 33;

class PopulatedWorker : public bench::Worker {
 public:
  PopulatedWorker(bench::ClientContext& context, const FsOptions& options,
                  const PopulatedShare& share, std::unique_ptr<fs::FileSystem> file_system)
      : context_(context),
        random_(context.get_random()),
        share_(share),
        planner_({}, context.get_client().get_node_count(), options.zipf_exponent, random_),
        node_mix_(options.node_mix.begin(), options.node_mix.end()),
        read_chance_(options.reads_per_update / (1 + options.reads_per_update)),
        taken_frames_(share.records.size()),
        traces_(context.get_options().depth),
        file_system_(std::move(file_system)) {
    for (FileRecord& record : share_.records) idle_records_.push_back(&record);
  }

  void start_operation(uint32_t slot_index) override {
    if (!visit_ && !is_resolving_) return start_next_visit(slot_index);
    if (!can_start_operation()) return waiting_slots_.push_back(slot_index);
    --remaining_operation_count_;
    if (!read_chance_(random_)) return start_update(slot_index);
    if (remaining_operation_count_ <= 0 && !is_resolving_) return start_next_visit(slot_index);
    start_read(slot_index);
  }

 private:
  struct FoundFrame {
    Frame frame;
    InodeId inode;
  };
  struct CurrentVisit {
    size_t index = 0;
    Layer layer;
    InodeId directory;
    uint32_t taken_count = 0;
    std::vector<FoundFrame> found_frames;
  };
  // A frame that a record has taken, and not yet created again.
  struct TakenFrame {
    Frame frame;
    bool* is_changed = nullptr;
  };

  bool can_start_operation() const { return visit_ ? !idle_records_.empty() : !is_resolving_; }

  // `task` returns a description of a wrong answer, or an empty string.
  void run_operation(uint32_t slot_index, Operation operation, Task<std::string> task) {
    fs::Trace& trace = traces_[slot_index];
    trace = {.node_ids = std::move(trace.node_ids)};
    fs::start_task(std::move(task).record_trace(trace),
                   [this, slot_index, operation](const fs::Result<std::string>& result) {
                     finish_operation(slot_index, operation, result);
                   });
  }

  void finish_operation(uint32_t slot_index, Operation operation,
                        const fs::Result<std::string>& result) {
    const std::string difference = result.ok() ? *result : describe_wrong_error(result.error());
    if (!difference.empty()) {
      context_.report_wrong_answer(
          fmt::format("{}: {}", kOperationNames[static_cast<size_t>(operation)], difference));
    }
    const fs::Trace& trace = traces_[slot_index];
    const bench::OperationResult operation_result = {
        static_cast<uint32_t>(operation),
        difference.empty() ? make_status(result.error()) : Status(),
        trace.exchange_count,
        {trace.node_ids.begin(), trace.node_ids.end()}};
    while (!waiting_slots_.empty() && can_start_operation()) {
      const uint32_t waiting_index = waiting_slots_.front();
      waiting_slots_.pop_front();
      start_operation(waiting_index);
    }
    context_.finish_operation(slot_index, operation_result);
  }

  // Other slots stay in the previous layer until the path is resolved.
  void start_next_visit(uint32_t slot_index) {
    is_resolving_ = true;
    remaining_operation_count_ =
        kMeanOperationsPerVisit / 2 + random_() % (kMeanOperationsPerVisit + 1);
    run_operation(slot_index, Operation::kResolvePath,
                  enter_layer(started_visit_count_++ % share_.visits.size()));
  }

  Task<InodeId> resolve_path(uint32_t layer_index) {
    const auto path = share_.shape.get_path(layer_index);
    std::vector<std::string> names(kFarmPath.begin(), kFarmPath.end());
    names.insert(names.end(), path.begin(), path.end());
    InodeId directory = file_system_->get_root();
    for (const std::string& name : names) {
      const fs::Attributes found = co_await file_system_->lookup(directory, name);
      directory = found.inode;
    }
    co_return directory;
  }

  // The attributes of its frames show whether the directory is the right one.
  Task<std::string> enter_layer(size_t visit_index) {
    const Layer layer = share_.shape.get_layer(share_.visits[visit_index].layer_index);
    const auto directory = co_await resolve_path(layer.index).capture();
    is_resolving_ = false;
    if (!directory.ok()) co_return directory.error();
    visit_ = CurrentVisit{visit_index, layer, *directory};
    share_.changes[visit_index].directory = *directory;
    planner_.set_directory(*directory);
    co_return std::string();
  }

  void start_read(uint32_t slot_index) {
    const uint32_t choice = random_() % 100;
    if (choice < kAbsentLookupPercent) {
      const uint32_t frame_count = visit_->layer.frame_count;
      const uint32_t index = frame_count + random_() % (kMaxFrameCount - frame_count);
      return run_operation(slot_index, Operation::kLookupAbsent,
                           look_up_absent_frame({visit_->layer, visit_->directory, index}));
    }
    if (choice >= 100 - kRecordReadPercent) {
      const size_t idle_index = random_() % idle_records_.size();
      if (idle_records_[idle_index]->get_state().has_inode_id()) {
        return start_plan(slot_index, idle_index, planner_.plan_read(*idle_records_[idle_index]));
      }
    }
    const std::vector<FoundFrame>& found_frames = visit_->found_frames;
    if (choice < kAbsentLookupPercent + kFrameLookupPercent || found_frames.empty()) {
      return run_operation(slot_index, Operation::kLookup, look_up_frame(draw_unassigned_frame()));
    }
    run_operation(slot_index, Operation::kGetattr,
                  read_frame_attributes(found_frames[random_() % found_frames.size()]));
  }

  Frame get_frame(uint32_t position) const {
    return {visit_->layer, visit_->directory,
            share_.schedule->get_frame_index(visit_->layer, position)};
  }

  Frame draw_unassigned_frame() {
    const uint32_t assigned_count = share_.schedule->get_assigned_count(visit_->layer);
    return get_frame(assigned_count + random_() % (visit_->layer.frame_count - assigned_count));
  }

  Task<std::string> look_up_frame(Frame frame) {
    const fs::Attributes found = co_await file_system_->lookup(frame.directory, frame.get_name());
    visit_->found_frames.push_back({frame, found.inode});
    co_return frame.layer.compare_frame(frame.index, found);
  }

  Task<std::string> look_up_absent_frame(Frame frame) {
    const auto found = co_await file_system_->lookup(frame.directory, frame.get_name()).capture();
    if (found.ok()) co_return "unexpected entry: " + frame.get_name();
    if (found.error().number != ENOENT) co_return found.error();
    co_return std::string();
  }

  Task<std::string> read_frame_attributes(FoundFrame target) {
    const fs::Attributes found = co_await file_system_->get_attributes(target.inode);
    co_return target.frame.layer.compare_frame(target.frame.index, found);
  }

  // Draws records and updates until one has the number of nodes that the mix asks for.
  void start_update(uint32_t slot_index) {
    const size_t node_count = std::min<size_t>(1 + node_mix_(random_), cluster_node_count_);
    for (int draw_count = 1;; ++draw_count) {
      const size_t idle_index = random_() % idle_records_.size();
      const Plan plan = plan_update(*idle_records_[idle_index]);
      if (plan.node_count == node_count || draw_count == kMaxDrawCount) {
        return start_plan(slot_index, idle_index, plan);
      }
    }
  }

  Plan plan_update(FileRecord& record) {
    const std::optional<TakenFrame>& taken = get_taken_frame(record);
    if (taken && !record.get_state().name.exists())
      return plan_frame_creation(record, taken->frame);
    const Plan plan = planner_.plan_update(record, kMaxSpareBlockCount);
    if (plan.operation != Operation::kCreate || plan.node_count > 1 || !take_frame(record)) {
      return plan;
    }
    return planner_.plan_update(record, kMaxSpareBlockCount);
  }

  static FileState make_frame_state(const FileRecord& record, const Frame& frame) {
    return {.name = frame.layer.get_location(frame.directory, frame.index),
            .type = S_IFREG,
            .permissions = frame.layer.get_create_options(frame.index).permissions,
            .last_sequence = record.get_state().last_sequence};
  }

  static Plan plan_frame_creation(FileRecord& record, const Frame& frame) {
    const fs::CreateOptions options = frame.layer.get_create_options(frame.index);
    const FileState state = make_frame_state(record, frame);
    return {.record = &record,
            .next_state = state,
            .location = state.name,
            .node_id = frame.directory.get_node_id(),
            .user_id = options.user_id,
            .group_id = options.group_id};
  }

  // Returns false if the visit has no assigned frame left, as in the busiest layers.
  bool take_frame(FileRecord& record) {
    const Visit& visit = share_.visits[visit_->index];
    if (visit_->taken_count == visit.assigned_count) return false;
    const uint32_t offset = visit_->taken_count++;
    bool& is_changed = share_.changes[visit_->index].is_changed[offset];
    // A client that repeats its schedule may still have the frame.
    if (std::exchange(is_changed, true)) return false;
    const Frame frame = get_frame(visit.first_position + offset);
    get_taken_frame(record) = TakenFrame{frame, &is_changed};
    FileState state = make_frame_state(record, frame);
    // The planner needs only the inode's node, which is usually that of its directory.
    state.inode.number = frame.directory.number;
    record.begin_update(state);
    record.finish_update();
    context_.add_to_counter(kTakenFramesCounter);
    return true;
  }

  void start_plan(uint32_t slot_index, size_t idle_index, const Plan& plan) {
    idle_records_[idle_index] = idle_records_.back();
    idle_records_.pop_back();
    run_operation(slot_index, plan.operation, run_plan(plan));
  }

  // An update that takes an inode id includes the lookup that an application would need.
  Task<std::string> look_up_and_execute(Plan& plan) {
    const FileKey key = share_.journal->get_key(*plan.record);
    const FileState& state = plan.record->get_state();
    if (state.name.exists() && !state.has_inode_id() && plan.operation != Operation::kUnlink &&
        plan.operation != Operation::kRename) {
      const fs::Attributes found =
          co_await file_system_->lookup(state.name.directory, make_name(key, state.name));
      std::string difference = compare_attributes(state, found);
      if (!difference.empty()) co_return difference;
      plan.next_state.inode = found.inode;
    }
    co_return co_await execute_plan(*file_system_, key, plan);
  }

  Task<std::string> run_plan(Plan plan) {
    FileRecord& record = *plan.record;
    auto result = co_await look_up_and_execute(plan).capture();
    std::optional<TakenFrame>& taken = get_taken_frame(record);
    const bool is_frame_restored =
        taken && plan.operation == Operation::kCreate && result.ok() && result->empty();
    if (is_frame_restored) *taken->is_changed = false;
    // An update of unknown outcome may still commit, so its file's names are not used again.
    if (is_frame_restored || record.is_pending()) {
      taken.reset();
      record.reset_file_state();
    }
    idle_records_.push_back(&record);
    if (!result.ok()) co_return result.error();
    co_return *std::move(result);
  }

  std::optional<TakenFrame>& get_taken_frame(const FileRecord& record) {
    return taken_frames_[&record - share_.records.data()];
  }

  bench::ClientContext& context_;
  bench::RandomEngine& random_;
  const PopulatedShare share_;
  Planner planner_;
  const uint32_t cluster_node_count_ = context_.get_client().get_node_count();
  std::discrete_distribution<size_t> node_mix_;
  std::bernoulli_distribution read_chance_;

  std::optional<CurrentVisit> visit_;
  size_t started_visit_count_ = 0;
  int64_t remaining_operation_count_ = 0;
  bool is_resolving_ = false;

  std::vector<std::optional<TakenFrame>> taken_frames_;  // One for each record.
  // The records without an operation in flight, and the slots that wait for one or for a layer.
  std::vector<FileRecord*> idle_records_;
  std::deque<uint32_t> waiting_slots_;
  std::vector<fs::Trace> traces_;
  std::unique_ptr<fs::FileSystem> file_system_;
};

}  // namespace

StatusOr<std::unique_ptr<bench::Worker>> create_populated_worker(bench::ClientContext& context,
                                                                 const FsOptions& options,
                                                                 const PopulatedShare& share) {
  MINITX_ASSIGN_OR_RETURN(auto file_system, open_for_client(context));
  return std::unique_ptr<bench::Worker>(
      std::make_unique<PopulatedWorker>(context, options, share, std::move(file_system)));
}

}  // namespace minitx::fs_bench
