#include "storage/journal_file.h"

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// Returns the valid frames by position.
std::map<uint64_t, ByteView> find_frames(ByteView ring, uint64_t file_id) {
  std::map<uint64_t, ByteView> frames;
  for (uint64_t offset = 0; offset + kDiskBlockBytes <= ring.size(); offset += kDiskBlockBytes) {
    const auto header = load_fixed<JournalFrameHeader>(ring.substr(offset));
    if (header.position % ring.size() != offset ||
        header.entry_bytes > ring.size() - offset - sizeof(header)) {
      continue;
    }
    const ByteView frame = ring.substr(offset, sizeof(header) + header.entry_bytes);
    if (header.checksum == compute_leading_checksum(frame, file_id)) {
      frames.emplace(header.position, frame);
    }
  }
  return frames;
}

// Returns the entries of each required frame, oldest first.
StatusOr<std::vector<ByteView>> list_required_frames(ByteView ring,
                                                     const JournalReference& reference) {
  const std::map<uint64_t, ByteView> frames = find_frames(ring, reference.file_id);
  if (frames.empty() || frames.rbegin()->first < reference.synced_position) {
    return make_error(StatusCode::kCorruption,
                      "the host journal is old or damaged: frame_count={} synced_position={}",
                      frames.size(), reference.synced_position);
  }
  const uint64_t required_position =
      load_fixed<JournalFrameHeader>(frames.rbegin()->second).required_position;
  std::vector<ByteView> entry_lists;
  for (auto frame = frames.rbegin();;) {
    const auto header = load_fixed<JournalFrameHeader>(frame->second);
    entry_lists.push_back(frame->second.substr(sizeof(header)));
    if (header.position == 0 || header.previous_position < required_position) break;
    if (++frame == frames.rend() || frame->first != header.previous_position) {
      return make_error(StatusCode::kCorruption, "the host journal lacks a synced frame: offset={}",
                        header.previous_position % ring.size());
    }
  }
  std::ranges::reverse(entry_lists);
  return entry_lists;
}

}  // namespace

void finish_journal_frame(AlignedBuffer& frame, JournalFrameHeader header, uint64_t file_id) {
  header.entry_bytes = frame.get_size() - sizeof(header);
  store_fixed(frame.get_data(), header);
  store_fixed(frame.get_data(), compute_leading_checksum(frame.get_view(), file_id));
  frame.pad_to_block();
}

StatusOr<Bytes> extract_journal_batches(ByteView ring, const JournalReference& reference,
                                        Lsn last_lsn) {
  MINITX_ASSIGN_OR_RETURN(const auto entry_lists, list_required_frames(ring, reference));
  Bytes batches;
  size_t verified_bytes = 0;
  for (ByteView entries : entry_lists) {
    while (entries.size() >= sizeof(JournalEntryHeader)) {
      const auto entry = load_fixed<JournalEntryHeader>(entries);
      entries.remove_prefix(sizeof(entry));
      MINITX_ASSIGN_OR_RETURN(const BatchHeader header, verify_batch(entries));
      const ByteView batch = take_batch(entries);
      if (entry.grant_id != reference.grant_id || header.previous_lsn != last_lsn) continue;
      batches += batch;
      last_lsn = header.get_last_lsn();
      if (entry.is_verified != 0) verified_bytes = batches.size();
    }
  }
  batches.resize(verified_bytes);
  return batches;
}

Status visit_batches(ByteView batches, absl::FunctionRef<Status(ByteView)> visitor) {
  while (!batches.empty()) MINITX_RETURN_IF_ERROR(visitor(take_batch(batches)));
  return {};
}

}  // namespace minitx
