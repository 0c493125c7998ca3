#include "fs/directory_format.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

namespace minitx::fs {
namespace {

constexpr size_t kNameOffset = sizeof(InodeId) + 1;

}  // namespace

bool Slot::has_same_entry(Slot other) const {
  return ((std::bit_cast<uint64_t>(*this) ^ std::bit_cast<uint64_t>(other)) & kSlotEntryMask) == 0;
}

uint64_t hash_name(InodeId directory, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), directory.generation);
}

std::optional<size_t> find_matching_slot(const Window& window, uint64_t hash) {
  for (size_t index = 0; index < window.size(); ++index) {
    if (window[index].matches_hash(hash, index)) return index;
    if (window[index].pass_count == 0) break;
  }
  return std::nullopt;
}

void compute_pass_counts(DirectoryBlock& block) {
  for (Slot& slot : block) slot.pass_count = 0;
  for (size_t index = 0; index < block.size(); ++index) {
    const size_t displacement = std::min<size_t>(block[index].displacement, index);
    for (size_t passed = index - displacement; passed < index; ++passed) ++block[passed].pass_count;
  }
}

size_t get_record_bytes(std::string_view name) {
  return divide_up(kNameOffset + name.size(), kCellBytes) * kCellBytes;
}

Bytes encode_record(const Record& record) {
  Bytes bytes(get_record_bytes(record.name), '\0');
  view_bytes(record.inode).copy(bytes.data(), sizeof(InodeId));
  bytes[sizeof(InodeId)] = static_cast<char>(record.name.size());
  record.name.copy(bytes.data() + kNameOffset, record.name.size());
  return bytes;
}

std::optional<Record> decode_record(ByteView bytes) {
  const size_t name_length = static_cast<uint8_t>(bytes[sizeof(InodeId)]);
  if (name_length == 0 || kNameOffset + name_length > bytes.size()) return std::nullopt;
  return Record{parse_bytes<InodeId>(bytes), bytes.substr(kNameOffset, name_length)};
}

std::optional<InodeId> match_record_name(ByteView bytes, std::string_view name) {
  const std::optional<Record> record = decode_record(bytes);
  return record && record->name == name ? std::optional(record->inode) : std::nullopt;
}

}  // namespace minitx::fs
