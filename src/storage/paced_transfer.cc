#include "storage/paced_transfer.h"

#include <algorithm>

namespace minitx {
namespace {

constexpr uint64_t kStepPieceCount = 4;

}  // namespace

PacedTransfer::PacedTransfer(StorageContext& context, PausePolicy get_pause)
    : scheduler_(context.scheduler),
      piece_bytes_(round_up_to_block(context.options.step_bytes / kStepPieceCount)),
      get_pause_(std::move(get_pause)),
      timer_(context.scheduler) {}

void PacedTransfer::read_extents(File& file, std::span<const Extent> extents, AlignedBuffer& buffer,
                                 DiskCallback callback) {
  std::span<char> output = buffer.reset(sum_padded_sizes(extents));
  for (const Extent& extent : extents) {
    for (uint64_t position = 0; position < extent.get_padded_size(); position += piece_bytes_) {
      const auto piece = output.first(std::min(piece_bytes_, extent.get_padded_size() - position));
      output = output.subspan(piece.size());
      pieces_.emplace_back(
          [&file, offset = extent.file_offset + position, piece](DiskCallback on_done) {
            file.read(offset, piece, std::move(on_done));
          });
    }
  }
  callback_ = std::move(callback);
  start_piece();
}

void PacedTransfer::write(File& file, uint64_t offset, ByteView data, DiskCallback callback) {
  for (uint64_t position = 0; position < data.size(); position += piece_bytes_) {
    pieces_.emplace_back([&file, offset = offset + position,
                          piece = data.substr(position, piece_bytes_)](DiskCallback on_done) {
      file.write(offset, piece, std::move(on_done));
    });
  }
  callback_ = std::move(callback);
  start_piece();
}

void PacedTransfer::start_piece() {
  pieces_.front()([this, start_time = scheduler_.get_time()](const Status& status) {
    finish_piece(status, start_time);
  });
  pieces_.pop_front();
}

void PacedTransfer::finish_piece(const Status& status, TimePoint start_time) {
  if (!status.ok()) {
    pieces_.clear();
    return std::exchange(callback_, nullptr)(status);
  }
  const Duration pause = get_pause_ ? get_pause_(scheduler_.get_time() - start_time) : 0ms;
  if (pause == 0ms) return continue_transfer();
  timer_.start_after(pause, [this] { continue_transfer(); });
}

void PacedTransfer::continue_transfer() {
  if (!pieces_.empty()) return start_piece();
  std::exchange(callback_, nullptr)({});
}

}  // namespace minitx
