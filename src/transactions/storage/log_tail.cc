#include "storage/log_tail.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "storage/log_file_reader.h"
#include "storage/log_frame.h"
#include "storage/log_scan.h"

namespace minitx {
namespace {

// An entry is a log frame without its padding. Small entries share a page, so that concurrent syncs
// share one write of the disk.
constexpr uint64_t kEntryAlignment = 64;
// Above the largest backlog that allows an early result.
constexpr uint64_t kMaxFileBytes = uint64_t{8} << 20;
constexpr size_t kMaxEntryCount = 4096;
constexpr size_t kMaxKeptBufferBytes = size_t{256} << 10;

}  // namespace

StatusOr<Bytes> read_log_tail(Disk& disk, uint64_t log_id, const LogIndex& index) {
  if (!disk.has_file(kLogTailName)) return Bytes();
  LogFileReader reader(kMaxFileBytes);
  MINITX_RETURN_IF_ERROR(reader.open_file(disk, kLogTailName));
  const ByteView contents = reader.read_from(0, kMaxFileBytes);
  // The first frame of a segment has, or has truncated, all records that were appended before it.
  const uint64_t min_sequence =
      index.get_segments().empty() ? 0 : index.get_segments().back().sequence;
  std::multimap<Lsn, ByteView> entries;  // By the LSN before the entry.
  for (uint64_t offset = 0; offset < contents.size(); offset += kEntryAlignment) {
    const ByteView input = contents.substr(offset);
    const std::optional<FrameHeader> header = decode_frame_header(input, log_id, offset);
    if (!header || header->segment_sequence < min_sequence) continue;
    if (const StatusOr<ByteView> batches = decode_frame_batches(input, *header); batches.ok()) {
      entries.emplace(header->synced_lsn, *batches);
    }
  }
  Bytes tail;
  Lsn last_lsn = index.get_end_lsn();
  for (auto [previous_lsn, batches] : entries) {
    while (!batches.empty()) {
      const ByteView batch = take_batch(batches);
      const BatchHeader header = get_batch_header(batch);
      if (header.previous_lsn != last_lsn) continue;
      tail += batch;
      last_lsn = header.get_last_lsn();
    }
  }
  return tail;
}

void LogTailWriter::open_file() {
  if (file_ != nullptr || std::exchange(is_busy_, true)) return;
  auto on_durable = [this, lifetime = std::weak_ptr(lifetime_)](const Status& status) {
    if (lifetime.expired()) return;
    is_busy_ = false;
    // After a failure, replies wait for the log's own sync, and the next submission tries again.
    if (!status.ok()) return;
    auto file = context_.disk.open_file(kLogTailName, OpenMode::kExistingBuffered);
    if (!file.ok()) return;
    file_ = *std::move(file);
    on_progress_();
  };
  context_.disk.create_file(kLogTailName,
                            [&disk = context_.disk, on_durable](const Status& status) {
                              status.ok() ? disk.sync_directory(on_durable) : on_durable(status);
                            });
}

void LogTailWriter::submit_batches(std::span<const ByteView> batch_lists, Lsn synced_lsn,
                                   uint64_t segment_sequence) {
  // Until the log has synced the entries, the failed file is their only copy outside the process.
  if (has_failed_) {
    if (synced_lsn < submitted_lsn_) return;
    has_failed_ = false;
    clear_entries();
    file_.reset();
    std::ignore = context_.disk.remove_file(kLogTailName);
  }
  if (file_ == nullptr) return open_file();
  if (is_busy_) return;
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.last_lsn <= synced_lsn; });
  if (entries_.size() >= kMaxEntryCount) return;
  const Lsn previous_lsn = std::max(submitted_lsn_, synced_lsn);
  FrameHeader header{
      .segment_sequence = segment_sequence, .synced_lsn = previous_lsn, .last_lsn = previous_lsn};
  std::vector<ByteView> new_batches;
  uint64_t size = sizeof(header);
  for (ByteView batches : batch_lists) {
    while (!batches.empty()) {
      const ByteView batch = take_batch(batches);
      if (get_batch_header(batch).previous_lsn != header.last_lsn) continue;
      new_batches.push_back(batch);
      size += batch.size();
      header.last_lsn = get_batch_header(batch).get_last_lsn();
    }
  }
  size = (size + kEntryAlignment - 1) / kEntryAlignment * kEntryAlignment;
  const uint64_t offset = find_free_offset(size);
  if (new_batches.empty() || offset + size > kMaxFileBytes) return;
  buffer_.reset(sizeof(header));
  for (const ByteView batch : new_batches) buffer_.append(batch);
  finish_frame(buffer_, header, log_id_, offset, /*persisted_lsn=*/0);
  entries_[offset] = {offset + size, header.last_lsn};
  is_busy_ = true;
  file_->write_and_submit_sync(
      offset, buffer_.get_view().substr(0, size),
      [this, offset](const Status& status) { finish_write(offset, status); });
}

uint64_t LogTailWriter::find_free_offset(uint64_t size) const {
  uint64_t free_offset = 0;
  for (const auto& [offset, entry] : entries_) {
    if (free_offset + size <= offset) break;
    free_offset = entry.end_offset;
  }
  return free_offset;
}

void LogTailWriter::finish_write(uint64_t offset, const Status& status) {
  is_busy_ = false;
  buffer_.clear(kMaxKeptBufferBytes);
  if (status.code() == StatusCode::kResourceExhausted) {
    // No callback follows, since it would repeat the write at once.
    entries_.erase(offset);
    return;
  }
  // A write of a part of a page first reads it, so only a new file avoids an unreadable sector.
  if (!status.ok()) {
    spdlog::warn("{} is replaced, and replies wait for the log's sync until then: {}", kLogTailName,
                 status.message());
    has_failed_ = true;
    return;
  }
  if (file_->is_removed()) {
    clear_entries();
    file_.reset();
    return open_file();
  }
  if (entries_.contains(offset)) submitted_lsn_ = entries_.at(offset).last_lsn;
  on_progress_();
}

void LogTailWriter::clear_entries() {
  entries_.clear();
  submitted_lsn_ = 0;
}

}  // namespace minitx
