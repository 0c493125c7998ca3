#include "replica/replica.h"

#include "base/errors.h"
#include "replica/offline_writer.h"
#include "replica/replica_core.h"

namespace minitx {
namespace {

class DirectoryFormatter final : public OfflineWriter {
 public:
  DirectoryFormatter(Scheduler& scheduler, Disk& disk, ReplicaMetadata metadata,
                     DiskCallback callback)
      : OfflineWriter(scheduler, std::move(callback)),
        metadata_(std::move(metadata)),
        storage_({}, disk, scheduler, *this) {}

 private:
  void start_writes() override {
    storage_.format(metadata_, [this](const Status& status) { finish_writes(status); });
  }

  const ReplicaMetadata metadata_;
  Storage storage_;
};

}  // namespace

void format_replica_directory(ClusterId cluster_id, NodeId node_id, Scheduler& scheduler,
                              Disk& disk, DiskCallback callback) {
  Status status = read_metadata(disk).status();
  if (status.code() == StatusCode::kNotFound) {
    return OfflineWriter::run_writer(std::make_unique<DirectoryFormatter>(
        scheduler, disk, ReplicaMetadata{cluster_id, node_id}, std::move(callback)));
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

bool Replica::holds_unverified_only_copy() const {
  return core_ && core_->holds_unverified_only_copy();
}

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
