#include "node/serving/request.h"

#include <algorithm>
#include <cstring>
#include <functional>

#include "base/data_map.h"
#include "base/errors.h"
#include "base/prefetch.h"
#include "protocol/item_validation.h"
#include "protocol/vote_tally.h"

namespace minitx {
namespace {

// Calls `visitor(access, item)` for each access of `request`, in item order.
template <typename Visitor>
void visit_accesses(const Request& request, Visitor visitor) {
  auto bit_index = request.allocations.begin();
  for (const PrepareItem& item : request.prepare.items) {
    const auto remaining_count = static_cast<uint64_t>(request.allocations.end() - bit_index);
    if (item.kind != ItemKind::kAllocate || remaining_count < item.operand) {
      visitor(get_item_access(item), item);
      continue;
    }
    for (uint64_t count = 0; count < item.operand; ++count) {
      visitor(make_bit_access(item.offset, *bit_index++), item);
    }
  }
}

void store_integer(char* target, uint64_t value) { std::memcpy(target, &value, sizeof(value)); }

// `access` is a copy, so the compiler knows that no store changes it, and vectorizes the loop.
void write_bits(char* target, const char* data, Access access) {
  if (access.mask == nullptr) {
    std::memcpy(target, data, access.length);
    return;
  }
  if (access.length == sizeof(uint64_t)) {
    const uint64_t mask = load_item_word(access.mask);
    return store_integer(target, (load_item_word(target) & ~mask) | (load_item_word(data) & mask));
  }
  for (size_t index = 0; index < access.length; ++index) {
    const char mask = access.mask[index];
    target[index] = static_cast<char>((target[index] & ~mask) | (data[index] & mask));
  }
}

UndoItem make_undo_item(const Access& access, uint64_t operand, const char* current_bytes) {
  UndoItem item{.offset = access.offset, .mode = access.mode, .operand = operand};
  if (access.mode != AccessMode::kWrite) {
    item.previous_value = load_item_word(current_bytes);
  } else {
    item.previous_data.assign(current_bytes, access.length);
    if (access.mask != nullptr) item.mask.assign(access.mask, access.length);
  }
  return item;
}

}  // namespace

void copy_borrowed_message(Request& request) {
  if (!request.message.empty()) return;
  const char* source = request.encoded_prepare.data();
  request.message = request.encoded_prepare;
  request.encoded_prepare = request.message;
  const auto relocate = [&](const char* data) { return request.message.data() + (data - source); };
  for (PrepareItem& item : request.prepare.items) {
    item.data = {relocate(item.data.data()), item.data.size()};
    item.mask = {relocate(item.mask.data()), item.mask.size()};
  }
  for (Access& access : request.accesses) {
    // The mask of an allocated bit is not in the message.
    if (std::greater_equal()(access.mask, source) &&
        std::less()(access.mask, source + request.message.size())) {
      access.mask = relocate(access.mask);
    }
  }
}

void restore_vote(const NodeState::OpenVote& open_vote, NodeId node_id, Request& request) {
  request.message = open_vote.record;
  VoteRecord record;
  const bool is_decoded =
      decode_into(request.message, record) && decode_into(record.prepare, request.prepare);
  const std::optional<size_t> own_index = find_participant(request.prepare.participants, node_id);
  MINITX_CHECK(is_decoded && own_index, "malformed vote record: lsn={:#x}", open_vote.lsn);
  request.encoded_prepare = record.prepare;
  request.cost = compute_request_cost(request.prepare, record.prepare.size());
  request.token = request.prepare.participants[*own_index].token;
  request.priority = {request.prepare.start_time, record.attempt_id};
  request.vote_lsn = open_vote.lsn;
  request.vector = record.vector;
  reset_origin_times(request.vector);
  request.reads = record.reads;
  request.allocations = record.allocations;
  collect_accesses(request);
}

void fill_vote_reply(const Request& vote, NodeId node_id, bool include_reads, Reply& reply) {
  reply.vector = vote.vector;
  reply.votes.push_back({node_id, vote.vote_lsn, vote.allocations});
  if (include_reads) reply.data = vote.reads;
}

void prefetch_items(const Prepare& prepare, Image& image) {
  const char* image_data = image.get_data();
  const uint64_t image_bytes = image.get_size();
  for (const PrepareItem& item : prepare.items) {
    if (item.kind != ItemKind::kCompare || item.length > kCacheLineBytes) {
      image.prefetch_range(item.offset, item.length);
    } else if (item.offset < image_bytes) {
      __builtin_prefetch(image_data + item.offset);
    }
  }
}

bool load_items(Request& request, Image& image) {
  bool is_loaded = true;
  if (!image.is_fully_loaded()) {
    for (const PrepareItem& item : request.prepare.items) {
      if (is_data_map_read(item) || item.kind == ItemKind::kIndirectRead) continue;
      is_loaded = image.load_range(item.offset, item.length) && is_loaded;
    }
  }
  return is_loaded && (!request.cost.has_indirect_read ||
                       request.indirect_reads.resolve_items(request.prepare, image));
}

Access get_item_access(const PrepareItem& item) {
  using enum AccessMode;
  // By ItemKind.
  static constexpr std::array kModes = {kRead, kRead, kWrite, kAdd, kMaximize, kWrite, kRead};
  static_assert(kModes.size() == static_cast<size_t>(ItemKind::kIndirectRead) + 1);
  const AccessMode mode = kModes[static_cast<size_t>(item.kind)];
  return {item.offset, item.length, mode, item.mask.empty() ? nullptr : item.mask.data()};
}

void collect_accesses(Request& request) {
  request.access_masks.clear();
  if (request.allocations.empty() && !request.cost.has_indirect_read) {
    request.accesses.resize(request.prepare.items.size());
    std::ranges::transform(request.prepare.items, request.accesses.begin(), get_item_access);
  } else {
    request.accesses.clear();
    visit_accesses(request, [&](const Access& access, const PrepareItem& item) {
      if (!request.cost.has_indirect_read || !is_read(item.kind))
        request.accesses.push_back(access);
    });
    for (const auto [offset, length] : request.indirect_reads.get_ranges()) {
      if (length > 0) request.accesses.push_back({offset, length, AccessMode::kRead});
    }
  }
  merge_accesses(request.accesses, request.access_masks);
}

void find_failed_compares(const Prepare& prepare, Image& image, std::vector<uint32_t>& positions) {
  for (const PrepareItem& item : prepare.items) {
    if (item.kind == ItemKind::kCompare &&
        !is_compare_satisfied(item.data, item.mask, image.read(item.offset, item.length))) {
      positions.push_back(&item - prepare.items.data());
    }
  }
}

bool substitute_allocations(Request& request, std::span<const VoteSummary> votes) {
  for (const Substitution& substitution : request.prepare.substitutions) {
    if (substitution.participant_index >= votes.size()) return false;
    copy_borrowed_message(request);
    const std::vector<uint64_t>& bit_indexes = votes[substitution.participant_index].allocations;
    if (substitution.allocation_position >= bit_indexes.size()) return false;
    const uint64_t value =
        substitution.base + bit_indexes[substitution.allocation_position] * substitution.scale;
    const ByteView data = request.prepare.items[substitution.item_position].data;
    const size_t position = data.data() - request.message.data() + substitution.data_offset;
    std::memcpy(request.message.data() + position, &value, substitution.width);
  }
  return true;
}

void apply_modifications(const Request& request, Image& image, CommitRecord& record) {
  record.writes.clear();
  record.undo_items.clear();
  visit_accesses(request, [&](const Access& access, const PrepareItem& item) {
    if (access.mode == AccessMode::kRead) return;
    char* target = image.modify(access.offset, access.length);
    if (!record.remote_points.empty() || access.mode == AccessMode::kMaximize) {
      record.undo_items.push_back(make_undo_item(access, item.operand, target));
    }
    if (access.mode == AccessMode::kAdd) {
      store_integer(target, load_item_word(target) + item.operand);
    } else if (access.mode == AccessMode::kMaximize) {
      store_integer(target, std::max(load_item_word(target), item.operand));
    } else {
      write_bits(target, item.kind == ItemKind::kAllocate ? access.mask : item.data.data(), access);
    }
    record.writes.push_back({access.offset, {target, access.length}});
  });
}

ImageWrite revert_modification(const UndoItem& item, Image& image) {
  const Access access = get_undo_access(item);
  char* target = image.modify(access.offset, access.length);
  if (item.mode == AccessMode::kAdd) {
    store_integer(target, load_item_word(target) - item.operand);
  } else if (item.mode == AccessMode::kMaximize) {
    store_integer(target, item.previous_value);
  } else {
    write_bits(target, item.previous_data.data(), access);
  }
  return {access.offset, {target, access.length}};
}

}  // namespace minitx
