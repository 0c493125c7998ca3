#include "storage/extent.h"

#include "base/errors.h"
#include "storage/checksum.h"
#include "storage/storage_context.h"

namespace minitx {
namespace {

using Transfer =
    absl::FunctionRef<void(uint64_t file_offset, size_t buffer_offset, size_t size, DiskCallback)>;

// Starts one transfer for each series of extents that are adjacent in the file.
void transfer_extents(std::span<const Extent> extents, Transfer transfer, DiskCallback callback) {
  struct Join {
    size_t pending_count = 0;
    Status status;
    DiskCallback callback;
  };
  const auto join = std::make_shared<Join>(Join{.callback = std::move(callback)});
  size_t buffer_offset = 0;
  for (size_t index = 0; index < extents.size();) {
    const uint64_t file_offset = extents[index].file_offset;
    size_t size = 0;
    for (; index < extents.size() && extents[index].file_offset == file_offset + size; ++index) {
      size += extents[index].get_padded_size();
    }
    ++join->pending_count;
    transfer(file_offset, buffer_offset, size, [join](Status status) {
      if (join->status.ok()) join->status = std::move(status);
      if (--join->pending_count == 0) join->callback(join->status);
    });
    buffer_offset += size;
  }
}

}  // namespace

bool visit_runs(ByteView runs, uint64_t chunk_bytes,
                absl::FunctionRef<void(uint32_t, ByteView)> visitor) {
  while (!runs.empty()) {
    if (runs.size() < sizeof(RunHeader)) return false;
    const auto run = load_fixed<RunHeader>(runs);
    runs.remove_prefix(sizeof(run));
    if (run.length == 0 || run.length > runs.size() ||
        uint64_t{run.chunk_offset} + run.length > chunk_bytes) {
      return false;
    }
    visitor(run.chunk_offset, runs.substr(0, run.length));
    runs.remove_prefix(run.length);
  }
  return true;
}

void visit_valid_runs(ByteView runs, absl::FunctionRef<void(uint32_t, ByteView)> visitor) {
  MINITX_CHECK(visit_runs(runs, UINT32_MAX, visitor), "malformed runs: size={}", runs.size());
}

std::span<const Extent> get_base_extents(std::span<const Extent> extents, uint64_t step_bytes) {
  size_t count = 0;
  while (count < extents.size() && extents[count++].size >= step_bytes) {
  }
  return extents.first(count);
}

StatusOr<std::unique_ptr<File>> open_extent_file(Disk& disk) {
  auto file = disk.open_file(kExtentFileName, OpenMode::kExisting);
  if (file.status().code() != StatusCode::kNotFound) return file;
  return make_damage_error(disk, kExtentFileName, 0, "the file is missing");
}

uint64_t sum_padded_sizes(std::span<const Extent> extents) {
  uint64_t total_bytes = 0;
  for (const Extent& extent : extents) total_bytes += extent.get_padded_size();
  return total_bytes;
}

Status verify_extents(const Disk& disk, std::span<const Extent> extents, ByteView buffer,
                      uint64_t chunk_bytes) {
  for (const Extent& extent : extents) {
    const ByteView runs = buffer.substr(0, extent.size);
    if (compute_checksum(runs) != extent.checksum) {
      return make_damage_error(disk, kExtentFileName, extent.file_offset,
                               "checkpoint extent checksum mismatch");
    }
    if (!visit_runs(runs, chunk_bytes, [](uint32_t, ByteView) {})) {
      return make_damage_error(disk, kExtentFileName, extent.file_offset,
                               "malformed checkpoint extent");
    }
    buffer.remove_prefix(extent.get_padded_size());
  }
  return {};
}

void read_extents(File& file, std::span<const Extent> extents, AlignedBuffer& buffer,
                  DiskCallback callback) {
  const std::span<char> output = buffer.reset(sum_padded_sizes(extents));
  const auto read = [&](uint64_t file_offset, size_t offset, size_t size, DiskCallback on_done) {
    file.read(file_offset, output.subspan(offset, size), std::move(on_done));
  };
  transfer_extents(extents, read, std::move(callback));
}

void write_extents(File& file, std::span<const Extent> extents, ByteView buffer,
                   DiskCallback callback) {
  const auto write = [&](uint64_t file_offset, size_t offset, size_t size, DiskCallback on_done) {
    file.write(file_offset, buffer.substr(offset, size), std::move(on_done));
  };
  transfer_extents(extents, write, std::move(callback));
}

}  // namespace minitx
