#include "salvage/salvaged_image.h"

#include "base/errors.h"
#include "node/serving/request.h"

namespace minitx {
namespace {

Status make_mismatch_error(const NodePlan& plan) {
  return make_error(StatusCode::kFailedPrecondition,
                    "the plan names a vote or a commit that the log lacks: node_id={} address={}",
                    plan.node_id, plan.source_address);
}

}  // namespace

StatusOr<std::unique_ptr<SalvagedImage>> SalvagedImage::load(const NodePlan& plan, Disk* source,
                                                             RepairImages repair_images) {
  MINITX_CHECK(repair_images.size() == plan.repairs.size(), "image_count={} repair_count={}",
               repair_images.size(), plan.repairs.size());
  std::unique_ptr<SalvagedImage> image(new SalvagedImage(plan, std::move(repair_images)));
  if (plan.source_address.empty()) return image;
  MINITX_ASSIGN_OR_RETURN(image->copy_, StoredCopy::open(*source, plan.cluster_id, plan.node_id));
  MINITX_RETURN_IF_ERROR(image->copy_->check_fingerprint(plan.source_fingerprint));
  image->chunk_bytes_ = image->copy_->get_manifest().chunk_bytes;
  MINITX_RETURN_IF_ERROR(image->apply_plan(plan));
  return image;
}

StatusOr<SalvagedImage::RepairImages> SalvagedImage::load_repairs(const NodePlan& plan,
                                                                  DiskFinder find_disk) {
  RepairImages images;
  for (const ChunkRepair& repair : plan.repairs) {
    MINITX_ASSIGN_OR_RETURN(images.emplace_back(),
                            load(make_repair_plan(plan, repair), find_disk(repair.source_address)));
  }
  return images;
}

Status SalvagedImage::apply_plan(const NodePlan& plan) {
  NodeState state(plan.node_id, *this);
  MINITX_RETURN_IF_ERROR(copy_->restore_snapshot(state));
  MINITX_RETURN_IF_ERROR(copy_->replay_records(
      plan.last_lsn, [&](Lsn lsn, ByteView payload) { return state.apply_record(lsn, payload); }));
  for (const Lsn lsn : plan.undone_commit_lsns) {
    if (state.get_speculative_commits().find_commit(lsn) == nullptr) {
      return make_mismatch_error(plan);
    }
    state.remove_lost_commit(lsn, [&](const UndoItem& item) { revert_modification(item, *this); });
  }
  for (const CommittedVote& commit : plan.committed_votes) {
    const auto open_vote = state.get_open_votes().find(commit.attempt_id);
    if (open_vote == state.get_open_votes().end()) return make_mismatch_error(plan);
    Request vote;
    restore_vote(open_vote->second, plan.node_id, vote);
    CommitRecord record;
    // A node also aborts a prepare that refers to an allocation which no vote has.
    if (substitute_allocations(vote, commit.votes)) apply_modifications(vote, *this, record);
  }
  store_modified_range();
  return modify_error_;
}

std::vector<NodeRange> SalvagedImage::clip_ranges(std::span<const NodeRange> ranges,
                                                  uint32_t chunk_index) const {
  const uint64_t chunk_offset = chunk_index * chunk_bytes_;
  std::vector<NodeRange> parts;
  for (const NodeRange& range : ranges) {
    const uint64_t offset = std::max(range.offset, chunk_offset);
    const uint64_t end = std::min(range.get_end(), chunk_offset + chunk_bytes_);
    if (offset < end) parts.push_back({range.node_id, offset, end - offset});
  }
  return parts;
}

StatusOr<bool> SalvagedImage::apply_repairs(uint32_t chunk_index) {
  bool has_repair = false;
  for (size_t index = 0; index < repairs_.size(); ++index) {
    for (const NodeRange& range : clip_ranges(repairs_[index].ranges, chunk_index)) {
      MINITX_ASSIGN_OR_RETURN(const Bytes data,
                              repair_images_[index]->read_range(range.offset, range.length));
      cached_chunk_.replace(range.offset % chunk_bytes_, data.size(), data);
      has_repair = true;
    }
  }
  return has_repair;
}

bool SalvagedImage::has_data(uint32_t chunk_index) const {
  if (!selected_ranges_.empty() && clip_ranges(selected_ranges_, chunk_index).empty()) return false;
  return !find_extents(chunk_index).empty() || writes_.get_uncopied_bytes(chunk_index) > 0;
}

std::span<const Extent> SalvagedImage::find_extents(uint32_t chunk_index) const {
  return copy_ ? copy_->get_manifest().find_extents(chunk_index) : std::span<const Extent>();
}

StatusOr<ByteView> SalvagedImage::read_chunk(uint32_t chunk_index, ByteView contents) {
  if (cached_chunk_index_ == chunk_index) return ByteView(cached_chunk_);
  cached_chunk_index_.reset();
  cached_chunk_.assign(chunk_bytes_, '\0');
  Status damage = copy_ ? copy_->apply_extents(chunk_index, contents, cached_chunk_) : Status();
  MINITX_ASSIGN_OR_RETURN(const bool has_repair, apply_repairs(chunk_index));
  if (!damage.ok() && !has_repair && clip_ranges(damaged_ranges_, chunk_index).empty())
    return damage;
  writes_.visit_writes(chunk_index, [&](uint32_t offset, ByteView data) {
    data.copy(cached_chunk_.data() + offset, data.size());
  });
  cached_chunk_index_ = chunk_index;
  return ByteView(cached_chunk_);
}

StatusOr<Bytes> SalvagedImage::read_range(uint64_t offset, uint64_t length) {
  Bytes range;
  while (range.size() < length) {
    const uint64_t position = offset + range.size();
    MINITX_ASSIGN_OR_RETURN(const ByteView chunk, read_chunk(position / chunk_bytes_));
    range += chunk.substr(position % chunk_bytes_, length - range.size());
  }
  return range;
}

char* SalvagedImage::modify(uint64_t offset, uint64_t length) {
  store_modified_range();
  StatusOr<Bytes> range = read_range(offset, length);
  if (modify_error_.ok()) modify_error_ = range.status();
  modified_offset_ = offset;
  modified_range_ = range.ok() ? *std::move(range) : Bytes(length, '\0');
  return modified_range_.data();
}

void SalvagedImage::store_modified_range() {
  write(modified_offset_, modified_range_);
  modified_range_.clear();
}

void SalvagedImage::write(uint64_t offset, ByteView data) {
  while (!data.empty()) {
    const auto chunk_index = static_cast<uint32_t>(offset / chunk_bytes_);
    const auto chunk_offset = static_cast<uint32_t>(offset % chunk_bytes_);
    const ByteView piece = data.substr(0, chunk_bytes_ - chunk_offset);
    writes_.add_write(chunk_index, chunk_offset, piece);
    if (cached_chunk_index_ == chunk_index) {
      piece.copy(cached_chunk_.data() + chunk_offset, piece.size());
    }
    offset += piece.size();
    data.remove_prefix(piece.size());
  }
}

}  // namespace minitx
