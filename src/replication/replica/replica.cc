#include "replica/replica.h"

#include "base/errors.h"
#include "replica/replica_core.h"

namespace minitx {
namespace {

// Owns itself from its construction until the directory is formatted.
class DirectoryFormatter final : private FailureOnlyStorageHandler {
 public:
  DirectoryFormatter(Scheduler& scheduler, Disk& disk, DiskCallback callback)
      : scheduler_(scheduler),
        storage_({}, disk, scheduler, *this),
        callback_(std::move(callback)) {}

  static void run(std::unique_ptr<DirectoryFormatter> self, const ReplicaMetadata& metadata) {
    DirectoryFormatter& formatter = *self;
    formatter.self_ = std::move(self);
    formatter.storage_.format(metadata,
                              [&formatter](const Status& status) { formatter.finish(status); });
  }

 private:
  void finish(const Status& status) {
    if (!self_) return;
    scheduler_.start_timer(TimePoint::min(), [self = std::move(self_), status]() mutable {
      DiskCallback callback = std::move(self->callback_);
      self.reset();
      callback(status);
    });
  }

  void handle_storage_failure(const Status& failure) override { finish(failure); }

  Scheduler& scheduler_;
  Storage storage_;
  DiskCallback callback_;
  std::unique_ptr<DirectoryFormatter> self_;
};

}  // namespace

void format_replica_directory(ClusterId cluster_id, NodeId node_id, Scheduler& scheduler,
                              Disk& disk, DiskCallback callback) {
  Status status = read_metadata(disk).status();
  if (status.code() == StatusCode::kNotFound) {
    return DirectoryFormatter::run(
        std::make_unique<DirectoryFormatter>(scheduler, disk, std::move(callback)),
        {cluster_id, node_id});
  }
  if (status.ok()) {
    status =
        make_error(StatusCode::kFailedPrecondition,
                   "the directory already holds a replica: directory={}", disk.get_directory());
  }
  scheduler.start_timer(TimePoint::min(),
                        [callback = std::move(callback), status]() mutable { callback(status); });
}

Replica::Replica(const ClusterConfig& config, NodeId node_id, std::string address, uint32_t pid,
                 Scheduler& scheduler, Network& network, Disk& disk, const ReplicaOptions& options)
    : fatal_error_timer_(scheduler),
      core_(std::make_unique<ReplicaCore>(config, node_id, std::move(address), pid, scheduler,
                                          network, disk, options, [this](Status error) {
                                            fatal_error_timer_.defer(
                                                [this, error = std::move(error)] {
                                                  core_.reset();
                                                  on_fatal_error_(error);
                                                });
                                          })) {}

Replica::~Replica() = default;

Status Replica::start(FatalErrorCallback on_fatal_error) {
  on_fatal_error_ = std::move(on_fatal_error);
  return core_->start();
}

bool Replica::has_stop_timed_out() const { return core_ && core_->has_stop_timed_out(); }

void Replica::stop(Task on_stopped) {
  if (core_) core_->stop(std::move(on_stopped));
}

ReplicaStatus Replica::get_status() const { return core_ ? core_->get_status() : ReplicaStatus{}; }

const Participant* Replica::get_participant() const {
  return core_ ? core_->get_participant() : nullptr;
}

const NodeState* Replica::get_node_state() const {
  return core_ && core_->get_copy().is_loaded() ? &core_->get_copy().get_state() : nullptr;
}

Image* Replica::get_image() {
  return get_node_state() != nullptr ? &core_->get_copy().get_storage().get_image() : nullptr;
}

}  // namespace minitx
