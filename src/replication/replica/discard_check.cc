#include "replica/discard_check.h"

namespace minitx {
namespace {

// A disk that is full for a shorter time keeps its old data.
constexpr Duration kVerificationDelay = 20s;

}  // namespace

DiscardCheck::DiscardCheck(const ReplicaOptions& options, Scheduler& scheduler, LocalCopy& copy)
    : options_(options), copy_(copy), lsn_(copy.get_log().get_sealed_lsn()), timer_(scheduler) {
  schedule_verification();
}

void DiscardCheck::schedule_verification() {
  checkpoint_.reset();
  timer_.start_after(kVerificationDelay, [this] {
    if (copy_.get_storage().is_repairing() || copy_.has_lost_chunk())
      return schedule_verification();
    checkpoint_ = copy_.get_storage().export_checkpoint();
    read_piece();
  });
}

void DiscardCheck::read_piece() {
  checkpoint_->read_piece([this](const StatusOr<Bytes>& piece) {
    if (!piece.ok()) {
      schedule_verification();
      return copy_.handle_read_failure(piece.status());
    }
    is_checkpoint_verified_ = checkpoint_->is_finished();
    if (is_checkpoint_verified_) return checkpoint_.reset();
    timer_.start_after(Duration(1s) * piece->size() / options_.catch_up_bytes_per_second,
                       [this] { read_piece(); });
  });
}

}  // namespace minitx
