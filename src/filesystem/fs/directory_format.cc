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

void compute_pass_counts(DirectoryBlock& block) {
  for (Slot& slot : block) slot.pass_count = 0;
  for (size_t index = 0; index < block.size(); ++index) {
    const size_t displacement = std::min<size_t>(block[index].displacement, index);
    for (size_t passed = index - displacement; passed < index; ++passed) ++block[passed].pass_count;
  }
}

Bytes encode_record(const Record& record) {
  Bytes bytes(divide_up(kNameOffset + record.name.size(), kCellBytes) * kCellBytes, '\0');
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

}  // namespace minitx::fs
