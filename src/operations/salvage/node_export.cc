#include "salvage/node_export.h"

#include <array>

#include "backup/discarding_image.h"
#include "base/errors.h"
#include "storage/run_writer.h"

namespace minitx {
namespace {

constexpr size_t kReadAheadChunkCount = 4;
constexpr size_t kWriteBytes = size_t{8} << 20;

Manifest make_empty_manifest(const NodePlan& plan, const SalvagedImage& image) {
  DiscardingImage empty_image;
  empty_image.grow(image.get_size());
  const Lsn lsn = compute_exported_lsn(plan);
  return {.anchor = {.log_id = lsn, .checkpoint_lsn = lsn, .synced_lsn = lsn, .ballot_ends = {lsn}},
          .consistent_lsn = lsn,
          .snapshot = NodeState(plan.node_id, empty_image).serialize_snapshot(),
          .image_bytes = image.get_size(),
          .chunk_bytes = image.get_chunk_bytes(),
          .persisted_lsn = lsn};
}

bool is_zero_line(const char* line) {
  uint64_t bits = 0;
  for (size_t offset = 0; offset < kLineBytes; offset += sizeof(bits)) {
    bits |= load_fixed<uint64_t>({line + offset, sizeof(bits)});
  }
  return bits == 0;
}

// Returns whether the page at `page_offset` has a nonzero line.
bool add_nonzero_lines(ByteView chunk, uint32_t page_offset, RunWriter& writer) {
  bool has_data = false;
  const uint32_t page_end = page_offset + kDiskBlockBytes;
  for (uint32_t offset = page_offset; offset < page_end; offset += kLineBytes) {
    const uint32_t start_offset = offset;
    while (offset < page_end && !is_zero_line(chunk.data() + offset)) offset += kLineBytes;
    if (offset == start_offset) continue;
    writer.add_run(start_offset, chunk.substr(start_offset, offset - start_offset));
    has_data = true;
  }
  return has_data;
}

// Appends a full copy of `chunk` to `buffer`, which will be written at `file_offset`.
ChunkRecord encode_chunk(uint32_t chunk_index, ByteView chunk, uint64_t file_offset,
                         AlignedBuffer& buffer) {
  ChunkRecord record{chunk_index};
  uint64_t resident_bytes = 0;
  for (uint32_t page_offset = 0; page_offset < chunk.size();) {
    const size_t start_size = buffer.get_size();
    RunWriter writer(buffer);
    for (;
         page_offset < chunk.size() && buffer.get_size() - start_size < StorageOptions().step_bytes;
         page_offset += kDiskBlockBytes) {
      if (add_nonzero_lines(chunk, page_offset, writer)) resident_bytes += kDiskBlockBytes;
    }
    const ByteView runs = buffer.get_view().substr(start_size);
    if (runs.empty()) break;
    record.extents.push_back(
        {file_offset + start_size, static_cast<uint32_t>(runs.size()), compute_checksum(runs)});
    buffer.pad_to_block();
  }
  record.is_dense = resident_bytes >= kMinDenseChunkBytes;
  return record;
}

// Reads the chunks of an image that have data, in order, with several reads in flight.
class ChunkReader {
 public:
  ChunkReader(std::unique_ptr<SalvagedImage> image, const WaitFunction& wait_until)
      : wait_until_(wait_until), image_(std::move(image)) {}

  Status visit_chunks(absl::FunctionRef<Status(uint32_t chunk_index, ByteView)> visitor) {
    for (Slot& slot : slots_) start_read(slot);
    for (size_t index = 0; slots_[index].chunk_index; index = (index + 1) % slots_.size()) {
      Slot& slot = slots_[index];
      wait_until_([&] { return !slot.is_reading; });
      const uint32_t chunk_index = *slot.chunk_index;
      MINITX_ASSIGN_OR_RETURN(const ByteView chunk,
                              image_->read_chunk(chunk_index, slot.buffer.get_view()));
      start_read(slot);
      MINITX_RETURN_IF_ERROR(visitor(chunk_index, chunk));
    }
    return {};
  }

 private:
  struct Slot {
    std::optional<uint32_t> chunk_index;
    AlignedBuffer buffer;
    bool is_reading = false;
  };

  void start_read(Slot& slot) {
    slot.chunk_index.reset();
    slot.buffer.clear();
    for (; !slot.chunk_index; ++next_chunk_index_) {
      if (next_chunk_index_ * image_->get_chunk_bytes() >= image_->get_size()) return;
      if (image_->has_data(next_chunk_index_)) slot.chunk_index = next_chunk_index_;
    }
    const std::span<const Extent> extents = image_->find_extents(*slot.chunk_index);
    if (extents.empty() || image_->get_extent_file() == nullptr) return;
    slot.is_reading = true;
    read_extents(*image_->get_extent_file(), extents, slot.buffer, [&slot](const Status& status) {
      // With an empty buffer, read_chunk reads each extent by itself.
      if (!status.ok()) slot.buffer.clear();
      slot.is_reading = false;
    });
  }

  const WaitFunction& wait_until_;
  std::array<Slot, kReadAheadChunkCount> slots_;
  uint32_t next_chunk_index_ = 0;
  // The image is destroyed before the slots, because its file waits for the reads in flight.
  std::unique_ptr<SalvagedImage> image_;
};

}  // namespace

Lsn compute_exported_lsn(const NodePlan& plan) {
  return make_lsn(1, compute_checksum(encode(plan)) % (kMaxLsnIndex / 2) + 1);
}

Catalog make_catalog(const SalvagePlan& plan) {
  Catalog catalog{.cluster_id = plan.cluster_id, .time = plan.time};
  for (const NodePlan& node : plan.nodes) {
    catalog.nodes.push_back({node.size_bytes, compute_exported_lsn(node)});
  }
  return catalog;
}

bool is_node_exported(const NodePlan& plan, Disk& output) {
  const StatusOr<StoredCopy> copy = StoredCopy::open(output, plan.cluster_id, plan.node_id);
  return copy.ok() && copy->get_last_lsn() == compute_exported_lsn(plan);
}

StatusOr<bool> has_data_of_other_plan(const NodePlan& plan, Disk& output) {
  MINITX_ASSIGN_OR_RETURN(const StoredCopy copy,
                          StoredCopy::open(output, plan.cluster_id, plan.node_id));
  return copy.get_last_lsn() != compute_exported_lsn(plan) && !copy.get_manifest().chunks.empty();
}

StatusOr<std::unique_ptr<SalvagedImage>> load_exported_image(const NodePlan& plan, Disk& output) {
  if (!is_node_exported(plan, output)) {
    return make_error(StatusCode::kNotFound, "directory={} is no finished export of this plan",
                      output.get_directory());
  }
  MINITX_ASSIGN_OR_RETURN(const StoredCopy copy,
                          StoredCopy::open(output, plan.cluster_id, plan.node_id));
  return SalvagedImage::load({plan.cluster_id, plan.node_id, plan.size_bytes, plan.source_address,
                              copy.compute_fingerprint(), copy.get_last_lsn()},
                             &output);
}

Status export_node(const NodePlan& plan, Disk* source, Disk& output, Scheduler& scheduler,
                   const WaitFunction& wait_until, const ByteCounter& count_bytes,
                   SalvagedImage::RepairImages repair_images) {
  MINITX_ASSIGN_OR_RETURN(auto image, SalvagedImage::load(plan, source, std::move(repair_images)));
  Manifest manifest = make_empty_manifest(plan, *image);
  BlockingWriter writer(scheduler, output, wait_until, count_bytes);
  MINITX_RETURN_IF_ERROR(writer.remove_files());
  writer.begin_file(kExtentFileName);
  AlignedBuffer buffer;
  ChunkReader reader(std::move(image), wait_until);
  MINITX_RETURN_IF_ERROR(reader.visit_chunks([&](uint32_t chunk_index, ByteView chunk) {
    ChunkRecord record = encode_chunk(chunk_index, chunk, writer.get_file_offset(), buffer);
    if (!record.extents.empty()) manifest.chunks.push_back(std::move(record));
    return buffer.get_size() < kWriteBytes ? Status() : writer.append_buffer(buffer);
  }));
  MINITX_RETURN_IF_ERROR(writer.append_buffer(buffer));
  MINITX_RETURN_IF_ERROR(writer.finish_file());
  MINITX_RETURN_IF_ERROR(writer.store_mirrored_value(kManifestName, encode_manifest(manifest)));
  // The metadata comes last, and marks the export as finished.
  return writer.store_mirrored_value(kMetadataName,
                                     encode(ReplicaMetadata{plan.cluster_id, plan.node_id}));
}

}  // namespace minitx
