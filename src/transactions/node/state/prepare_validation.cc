#include "node/state/prepare_validation.h"

#include "base/errors.h"
#include "protocol/item_validation.h"
#include "protocol/vote_tally.h"

namespace minitx {
namespace {

bool has_valid_participants(const Prepare& prepare, NodeId node_id, Token token,
                            const DurabilityTable& durability) {
  const ParticipantList& participants = prepare.participants;
  NodeId min_node_id = 0;
  bool has_own_token = false;
  for (const ParticipantToken& participant : participants) {
    if (participant.node_id < min_node_id ||
        !durability.is_known_ballot(participant.node_id, participant.token)) {
      return false;
    }
    min_node_id = participant.node_id + 1;
    has_own_token |= participant.node_id == node_id && participant.token == token;
  }
  return has_own_token;
}

bool has_valid_reservation(const Prepare& prepare, uint64_t node_bytes) {
  if (!prepare.has_queued_step()) return prepare.reservation_step <= ReservationStep::kUse;
  return prepare.participants.size() == 1 && prepare.reservation_queue.offset < node_bytes;
}

bool has_valid_layout(const PrepareItem& item, bool is_update) {
  if (item.kind == ItemKind::kCompare) return item.data.size() == item.length;
  if (item.kind == ItemKind::kWrite) return item.data.size() == item.length && is_update;
  if (!item.mask.empty()) return false;
  if (item.kind == ItemKind::kIndirectRead) return item.offset == 0;
  if (!item.data.empty()) return false;
  if (item.kind == ItemKind::kRead) return true;
  return is_update && (item.kind == ItemKind::kAllocate || item.length == sizeof(uint64_t));
}

bool has_valid_indirect_reads(const Prepare& prepare) {
  IndirectReadValidator validator;
  return !prepare.is_update && prepare.participants.size() == 1 &&
         std::ranges::all_of(prepare.items, [&](const PrepareItem& item) {
           return validator
               .validate_item({item.kind, 0, item.offset, item.length, item.operand}, item.data)
               .ok();
         });
}

bool is_valid_substitution(const Substitution& substitution, const Prepare& prepare) {
  if (substitution.item_position >= prepare.items.size()) return false;
  const PrepareItem& item = prepare.items[substitution.item_position];
  return item.kind == ItemKind::kWrite && substitution.width <= sizeof(uint64_t) &&
         uint64_t{substitution.data_offset} + substitution.width <= item.length &&
         substitution.participant_index < prepare.participants.size();
}

bool has_valid_allocations(const Prepare& prepare, const std::vector<uint64_t>& allocations) {
  size_t position = 0;
  for (const PrepareItem& item : prepare.items) {
    for (uint64_t count = 0; item.kind == ItemKind::kAllocate && count < item.operand; ++count) {
      if (position == allocations.size() || allocations[position++] / 8 >= item.length)
        return false;
    }
  }
  return position == allocations.size();
}

}  // namespace

Status validate_prepare(const Prepare& prepare, NodeId node_id, Token token, uint64_t node_bytes,
                        const DurabilityTable& durability) {
  bool is_well_formed = has_valid_participants(prepare, node_id, token, durability) &&
                        has_valid_reservation(prepare, node_bytes);
  ItemValidator validator;
  bool has_indirect_read = false;
  for (const PrepareItem& item : prepare.items) {
    if (!validator.accept_item(item, item.mask.size(), node_bytes)) [[unlikely]] {
      return validator.describe_rejection({.kind = item.kind,
                                           .node_id = node_id,
                                           .offset = item.offset,
                                           .length = item.length,
                                           .operand = item.operand,
                                           .mask_length = item.mask.size()},
                                          node_bytes);
    }
    is_well_formed = is_well_formed && has_valid_layout(item, prepare.is_update);
    has_indirect_read |= item.kind == ItemKind::kIndirectRead;
  }
  is_well_formed = is_well_formed && (!has_indirect_read || has_valid_indirect_reads(prepare));
  for (const Substitution& substitution : prepare.substitutions) {
    is_well_formed = is_well_formed && is_valid_substitution(substitution, prepare);
  }
  if (is_well_formed) return {};
  return make_error(StatusCode::kInvalidArgument, "malformed prepare: node_id={} sequence={}",
                    node_id, prepare.sequence);
}

bool is_valid_vote(const VoteRecord& vote, NodeId node_id, uint64_t node_bytes,
                   const DurabilityTable& durability, Prepare& prepare) {
  if (!decode_into(vote.prepare, prepare) || !prepare.is_update || prepare.participants.size() < 2)
    return false;
  const std::optional<size_t> own_index = find_participant(prepare.participants, node_id);
  return own_index && durability.is_well_formed(vote.vector) &&
         validate_prepare(prepare, node_id, prepare.participants[*own_index].token, node_bytes,
                          durability)
             .ok() &&
         has_valid_allocations(prepare, vote.allocations);
}

}  // namespace minitx
