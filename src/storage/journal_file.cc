#include "storage/journal_file.h"

#include <algorithm>

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

uint64_t compute_frame_checksum(ByteView frame, std::string_view file_name, uint64_t offset) {
  return compute_leading_checksum(frame, compute_checksum(file_name, offset));
}

Status collect_frame_entries(ByteView input, uint64_t log_id, std::vector<JournalEntry>& entries) {
  while (input.size() >= sizeof(JournalEntryHeader)) {
    const auto header = load_fixed<JournalEntryHeader>(input);
    input.remove_prefix(sizeof(header));
    MINITX_RETURN_IF_ERROR(verify_batch(input).status());
    const ByteView batch = take_batch(input);
    if (header.log_id == log_id) entries.push_back({header.start_lsn, Bytes(batch)});
  }
  return {};
}

}  // namespace

void finish_journal_frame(AlignedBuffer& frame, std::string_view file_name, uint64_t offset) {
  const auto entry_bytes = static_cast<uint32_t>(frame.get_size() - sizeof(JournalFrameHeader));
  store_fixed(frame.get_data(), JournalFrameHeader{.entry_bytes = entry_bytes});
  store_fixed(frame.get_data(), compute_frame_checksum(frame.get_view(), file_name, offset));
  frame.pad_to_block();
}

Status collect_journal_entries(ByteView content, std::string_view file_name, uint64_t log_id,
                               std::vector<JournalEntry>& entries) {
  for (uint64_t offset = 0; offset + kDiskBlockBytes <= content.size(); offset += kDiskBlockBytes) {
    const auto header = load_fixed<JournalFrameHeader>(content.substr(offset));
    const ByteView frame = content.substr(offset, sizeof(header) + header.entry_bytes);
    if (header.format_version != JournalFrameHeader().format_version ||
        frame.size() != sizeof(header) + header.entry_bytes ||
        header.checksum != compute_frame_checksum(frame, file_name, offset)) {
      continue;
    }
    MINITX_RETURN_IF_ERROR(collect_frame_entries(frame.substr(sizeof(header)), log_id, entries));
    offset += round_up_to_block(frame.size()) - kDiskBlockBytes;
  }
  return {};
}

StatusOr<std::vector<Bytes>> select_next_batches(std::vector<JournalEntry> entries, Lsn last_lsn) {
  std::ranges::sort(entries, {}, [](const JournalEntry& entry) {
    return get_batch_header(entry.batch).previous_lsn;
  });
  std::vector<Bytes> batches;
  for (const JournalEntry& entry : entries) {
    const BatchHeader header = get_batch_header(entry.batch);
    if (get_lsn_ballot(header.first_lsn) != get_lsn_ballot(last_lsn) ||
        header.get_last_lsn() <= last_lsn) {
      continue;
    }
    if (header.previous_lsn <= last_lsn) {
      batches.push_back(slice_batch(entry.batch, last_lsn, header.get_last_lsn()));
      last_lsn = header.get_last_lsn();
    } else if (entry.start_lsn <= last_lsn) {
      return make_error(StatusCode::kCorruption,
                        "the host journal lacks synced records: after_lsn={:#x} before_lsn={:#x}",
                        last_lsn, header.first_lsn);
    }
  }
  return batches;
}

}  // namespace minitx
