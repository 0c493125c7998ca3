#include "storage/paced_transfer.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "storage/disk_queue.h"

namespace minitx {
namespace {

constexpr uint64_t kStepPieceCount = 4;
constexpr int kPauseFactor = 7;
constexpr Duration kMaxPause = 20ms;

}  // namespace

Duration get_background_pause(Duration elapsed) {
  return std::min(kPauseFactor * elapsed, kMaxPause);
}

PacedTransfer::PacedTransfer(StorageContext& context, PausePolicy get_pause)
    : scheduler_(context.scheduler),
      piece_bytes_(round_up_to_block(context.options.step_bytes / kStepPieceCount)),
      round_bytes_(piece_bytes_),
      get_pause_(std::move(get_pause)),
      window_(context.background_allowance),
      timer_(context.scheduler) {}

void PacedTransfer::read_extents(File& file, std::span<const Extent> extents, AlignedBuffer& buffer,
                                 DiskCallback callback) {
  for (const Extent& extent : extents) add_pieces(extent.file_offset, extent.get_padded_size());
  written_file_ = nullptr;
  start_transfer(
      [&file, output = buffer.reset(sum_padded_sizes(extents))](const Piece& piece,
                                                                DiskCallback on_done) {
        file.read(piece.file_offset, output.subspan(piece.buffer_offset, piece.size),
                  std::move(on_done));
      },
      std::move(callback));
}

void PacedTransfer::write_extents(File& file, std::span<const Extent> extents, ByteView buffer,
                                  DiskCallback callback) {
  for (const Extent& extent : extents) add_pieces(extent.file_offset, extent.get_padded_size());
  start_writes(file, buffer, std::move(callback));
}

void PacedTransfer::write(File& file, uint64_t offset, ByteView data, DiskCallback callback) {
  add_pieces(offset, data.size());
  start_writes(file, data, std::move(callback));
}

void PacedTransfer::add_pieces(uint64_t file_offset, size_t size) {
  while (size > 0) {
    const Piece last = pieces_.empty() ? Piece{} : pieces_.back();
    const bool extends_last =
        last.size > 0 && last.size < piece_bytes_ && last.file_offset + last.size == file_offset;
    if (!extends_last) pieces_.push_back({file_offset, last.buffer_offset + last.size, 0});
    const size_t added_bytes = std::min(size, piece_bytes_ - pieces_.back().size);
    pieces_.back().size += added_bytes;
    file_offset += added_bytes;
    size -= added_bytes;
  }
}

void PacedTransfer::start_writes(File& file, ByteView buffer, DiskCallback callback) {
  if (is_rule_enabled(SafetyRule::kMeasuredBacklog)) written_file_ = &file;
  start_transfer(
      [&file, buffer](const Piece& piece, DiskCallback on_done) {
        file.write(piece.file_offset, buffer.substr(piece.buffer_offset, piece.size),
                   std::move(on_done));
      },
      std::move(callback));
}

void PacedTransfer::start_transfer(PieceTransfer transfer_piece, DiskCallback callback) {
  transfer_piece_ = std::move(transfer_piece);
  callback_ = std::move(callback);
  start_round();
}

void PacedTransfer::start_round() {
  if (pieces_.empty()) return std::exchange(callback_, nullptr)(std::exchange(status_, {}));
  const TimePoint start_time = scheduler_.get_time();
  const auto finish_operation = [this, start_time](Status status) {
    if (status_.ok()) status_ = std::move(status);
    if (--running_count_ == 0) finish_round(scheduler_.get_time() - start_time);
  };
  uint64_t free_bytes = written_file_ == nullptr ? UINT64_MAX : window_.get_free_bytes(start_time);
  if (free_bytes == 0) {
    ++running_count_;
    return written_file_->sync(make_sync_callback([this, finish_operation](Status status) {
      window_.record_sync(scheduler_.get_time());
      finish_operation(std::move(status));
    }));
  }
  for (uint64_t cost_bytes = 0; !pieces_.empty() && free_bytes > 0;) {
    Piece piece = pieces_.front();
    cost_bytes += std::max(piece.size, piece_bytes_ / 2);
    if (cost_bytes > round_bytes_) break;
    const size_t size = std::min(piece.size, free_bytes);
    pieces_.front() = {piece.file_offset + size, piece.buffer_offset + size, piece.size - size};
    if (std::exchange(piece.size, size) == size) pieces_.pop_front();
    free_bytes -= size;
    if (written_file_ != nullptr) window_.record_write(size, start_time);
    ++running_count_;
    transfer_piece_(piece, finish_operation);
  }
}

void PacedTransfer::finish_round(Duration elapsed) {
  if (!status_.ok()) pieces_.clear();
  const Duration pause = get_pause_ && status_.ok() ? get_pause_(elapsed) : 0ms;
  if (pause == 0ms) return start_round();
  timer_.start_after(pause, [this] { start_round(); });
}

}  // namespace minitx
