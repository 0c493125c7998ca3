#include "node/state/vote_writes.h"

#include <algorithm>

#include "protocol/item_validation.h"

namespace minitx {

bool omit_vote_writes(const Prepare& prepare, VoteCommitRecord& record) {
  record.item_positions.clear();
  const auto is_large_write = [](const PrepareItem& item) {
    return item.kind == ItemKind::kWrite && item.length >= kMinOmittedBytes;
  };
  if (std::ranges::none_of(prepare.items, is_large_write)) return false;
  // The vote has the data of these items as it was before the substitution.
  std::vector<bool> is_substituted(prepare.items.size());
  for (const Substitution& substitution : prepare.substitutions) {
    is_substituted[substitution.item_position] = true;
  }
  std::vector<ImageWrite>& writes = record.commit.writes;
  size_t write_index = 0;
  for (uint32_t position = 0; position < prepare.items.size(); ++position) {
    const PrepareItem& item = prepare.items[position];
    // A mask or a later item can make the resulting bytes differ from the data.
    if (is_large_write(item) && !is_substituted[position] &&
        writes[write_index].data == item.data) {
      record.item_positions.push_back(position);
      writes[write_index].data = {};
    }
    if (is_modification(item.kind))
      write_index += item.kind == ItemKind::kAllocate ? item.operand : 1;
  }
  std::erase_if(writes, [](const ImageWrite& write) { return write.data.empty(); });
  return !record.item_positions.empty();
}

bool restore_vote_writes(ByteView encoded_vote, Prepare& prepare, VoteCommitRecord& record) {
  VoteRecord vote;
  if (!decode_into(encoded_vote, vote) || !decode_into(vote.prepare, prepare)) return false;
  uint32_t min_position = 0;
  for (const uint32_t position : record.item_positions) {
    if (position < min_position || position >= prepare.items.size()) return false;
    min_position = position + 1;
    const PrepareItem& item = prepare.items[position];
    if (item.kind != ItemKind::kWrite) return false;
    // Every write has the final bytes of its range, so their order does not matter.
    record.commit.writes.push_back({item.offset, item.data});
  }
  return true;
}

}  // namespace minitx
