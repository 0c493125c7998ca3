#include "storage/journal_link.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/errors.h"
#include "base/safety_rules.h"

namespace minitx {
namespace {

Status open_journal(Disk& disk, const JournalReference& reference, std::unique_ptr<File>& file) {
  auto result = disk.open_file(kJournalLinkName, OpenMode::kExisting);
  if (!result.ok() && result.status().code() != StatusCode::kNotFound) return result.status();
  if (!result.ok() || !reference.has_valid_size() || (*result)->get_size() < reference.ring_bytes) {
    return make_damage_error(disk, kJournalLinkName, 0, "the file is missing or truncated");
  }
  file = *std::move(result);
  return {};
}

StatusOr<Bytes> extract_batches(const Disk& disk, ByteView ring, const JournalReference& reference,
                                Lsn last_lsn) {
  StatusOr<Bytes> batches = extract_journal_batches(ring, reference, last_lsn);
  if (batches.ok()) return batches;
  return make_damage_error(disk, kJournalLinkName, 0, batches.status().message());
}

}  // namespace

StatusOr<Bytes> read_journal_batches(Disk& disk, const JournalReference& reference, Lsn last_lsn) {
  std::unique_ptr<File> file;
  MINITX_RETURN_IF_ERROR(open_journal(disk, reference, file));
  AlignedBuffer ring;
  MINITX_RETURN_IF_ERROR(
      convert_read_error(file->read_blocking(0, ring.reset(reference.ring_bytes))));
  return extract_batches(disk, ring.get_view(), reference, last_lsn);
}

void JournalLink::restore(const JournalReference& reference) {
  reference_ = reference;
  state_ = State::kRetained;
  if (reference.file_id == 0) remove_file();
}

DiskCallback JournalLink::continue_attachment(Task next_step) {
  return [this, lifetime = std::weak_ptr(lifetime_),
          next_step = std::move(next_step)](const Status& status) mutable {
    if (lifetime.expired()) return;
    status.ok() ? next_step() : finish_attachment(status);
  };
}

void JournalLink::attach(const std::string& path, const JournalReference& reference,
                         DiskCallback callback) {
  state_ = State::kChanging;
  on_attached_ = std::move(callback);
  context_.disk.link_file(path, kJournalLinkName,
                          continue_attachment([this, reference] { sync_link(reference); }));
}

void JournalLink::sync_link(const JournalReference& reference) {
  const Status status = open_journal(context_.disk, reference, file_);
  if (!status.ok()) return finish_attachment(status);
  // The file's link count must be durable too.
  file_->sync(continue_attachment([this, reference] {
    context_.disk.sync_directory(continue_attachment([this, reference] {
      reference_ = reference;
      store_metadata_([this] { finish_attachment({}); });
    }));
  }));
}

void JournalLink::finish_attachment(const Status& status) {
  state_ = State::kRetained;
  if (!status.ok()) remove_file();
  std::exchange(on_attached_, nullptr)(status);
  if (!status.ok()) context_.handler.handle_storage_progress();
}

void JournalLink::recover(DiskCallback callback) {
  if (file_ == nullptr) {
    const Status status = open_journal(context_.disk, reference_, file_);
    if (!status.ok()) return callback(status);
  }
  auto read_ring = [this, callback = std::move(callback)](const Status& status) mutable {
    if (!status.ok()) return callback(status);
    file_->read(0, ring_.reset(reference_.ring_bytes),
                [callback = std::move(callback)](const Status& result) mutable {
                  callback(convert_read_error(result));
                });
  };
  if (!is_rule_enabled(SafetyRule::kJournalSeal)) return read_ring({});
  file_->truncate(reference_.ring_bytes, std::move(read_ring));
}

StatusOr<Bytes> JournalLink::take_batches(Lsn last_lsn) {
  StatusOr<Bytes> batches = extract_batches(context_.disk, ring_.get_view(), reference_, last_lsn);
  ring_.clear(0);
  if (batches.ok() && !batches->empty()) {
    spdlog::info("records are recovered from the host journal: after_lsn={:#x} batch_bytes={}",
                 last_lsn, batches->size());
  }
  return batches;
}

void JournalLink::release(Lsn last_lsn, Task on_synced) {
  state_ = State::kReleased;
  required_lsn_ = last_lsn;
  on_synced_ = std::move(on_synced);
  remove_if_obsolete();
}

void JournalLink::handle_log_progress(uint64_t log_id, Lsn synced_lsn) {
  synced_lsn_ = synced_lsn;
  if (state_ >= State::kRetained && reference_.log_id != log_id) return release(0);
  remove_if_obsolete();
}

void JournalLink::remove_if_obsolete() {
  if (state_ != State::kReleased || synced_lsn_ < required_lsn_) return;
  state_ = State::kChanging;
  reference_ = {};
  std::exchange(on_synced_, nullptr)();
  store_metadata_([this] {
    remove_file();
    context_.handler.handle_storage_progress();
  });
}

void JournalLink::remove_file() {
  // A link that remains costs only space, and the next one replaces it.
  if (!is_removed()) std::ignore = context_.disk.remove_file(kJournalLinkName);
  file_.reset();
  state_ = State::kAbsent;
}

}  // namespace minitx
