#include "replica/batch_applier.h"

#include "storage/log_batch.h"

namespace minitx {
namespace {

// Bounds the memory, and the delay of a checkpoint, which needs an idle applier.
constexpr size_t kMaxQueuedBytes = size_t{64} << 20;

PagePopulator list_scattered_pages(ByteView payload) {
  PagePopulator populator;
  if (payload.size() < PagePopulator::kMinPageCount * get_encoded_size(ImageWrite{})) {
    return populator;
  }
  Decoder decoder(payload);
  RecordType type{};
  CommitRecord record;
  if (decoder.read(type) && type == RecordType::kCommit && decoder.read(record) &&
      record.writes.size() >= PagePopulator::kMinPageCount) {
    for (const ImageWrite& write : record.writes) populator.add_page(write.offset);
  }
  return populator;
}

}  // namespace

void BatchApplier::add_batch(ByteView batch) {
  Status status =
      visit_records(batch, [this](Lsn lsn, ByteView payload) { return add_record(lsn, payload); });
  if (!status.ok()) return on_failure_(std::move(status));
  // The queue then shrinks as fast as batches arrive, and no step is much longer than its batch.
  if (queued_bytes_ > kMaxQueuedBytes) apply_records(TimePoint::max(), 2 * batch.size());
}

Status BatchApplier::add_record(Lsn lsn, ByteView payload) {
  PagePopulator populator = list_scattered_pages(payload);
  if (is_idle() && populator.is_finished()) return state_.apply_record(lsn, payload);
  records_.push_back({lsn, Bytes(payload), std::move(populator)});
  queued_bytes_ += sizeof(Record) + payload.size();
  preview_record(payload);
  schedule_slice();
  return {};
}

void BatchApplier::preview_record(ByteView payload) {
  if (FailuresRecord record; decode_record(payload, record)) {
    if (!failure_log_) failure_log_ = state_.get_failure_log();
    std::ignore = failure_log_->merge_entries(record.failures.start_epoch, record.failures.entries);
  }
  if (TermRecord record; decode_record(payload, record)) {
    if (!terms_) terms_ = state_.get_terms();
    terms_->push_back(record.term);
  }
}

void BatchApplier::run_when_applied(Task task) {
  if (is_idle()) return task();
  tasks_.emplace_back(records_.back().lsn, std::move(task));
}

void BatchApplier::apply_records(TimePoint end_time, size_t max_bytes) {
  size_t applied_bytes = 0;
  while (!is_idle() && applied_bytes < max_bytes && scheduler_.read_clock() < end_time) {
    Record& record = records_.front();
    if (end_time != TimePoint::max() && !record.populator.is_finished()) {
      record.populator.populate_pages(state_.get_image(), scheduler_, end_time);
      continue;
    }
    Status status = state_.apply_record(record.lsn, record.payload);
    applied_bytes += record.payload.size();
    records_.pop_front();
    if (!status.ok()) {
      records_.clear();
      on_failure_(std::move(status));
    }
  }
  if (!is_idle()) return;
  queued_bytes_ = 0;
  failure_log_.reset();
  terms_.reset();
}

void BatchApplier::schedule_slice() {
  if (is_idle() || slice_timer_.is_pending()) return;
  slice_timer_.start_after(kNextPassDelay, [this] {
    apply_records(scheduler_.read_clock() + kPassBudget);
    while (!tasks_.empty() && (is_idle() || tasks_.front().first < records_.front().lsn)) {
      Task task = std::move(tasks_.front().second);
      tasks_.pop_front();
      task();
    }
    schedule_slice();
  });
}

}  // namespace minitx
