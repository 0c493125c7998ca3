#include "fs/free_space.h"

#include <algorithm>
#include <bit>

#include "fs/errors.h"

namespace minitx::fs {
namespace {

constexpr size_t kMaxCandidateCount = 1024;
// Few, because a candidate becomes less likely to be free as it ages, and so that bitmaps fill
// evenly: an allocate item fails on a full one.
constexpr size_t kWordsPerRefill = 4;
constexpr uint64_t kMaxBitmapsPerRead = 256;
// A search of a full node reads all its bitmaps.
constexpr Duration kFullNodeSearchInterval = std::chrono::seconds(10);

// Returns the bits of `mask` at which a run of `count` set bits starts.
uint64_t find_run_starts(uint64_t mask, size_t count) {
  for (size_t length = 1; length < count; ++length) mask &= mask >> 1;
  return mask;
}

uint64_t make_pool_key(Table table, NodeId node_id) {
  return node_id * kTables.size() + static_cast<size_t>(table);
}

}  // namespace

Task<BitmapBits> FreeSpace::take(Table table, NodeId node_id, size_t count, Deadline deadline) {
  // The second pass also reads the nodes that were full earlier, and those that are new.
  for (const bool is_last_pass : {false, true}) {
    if (is_last_pass) {
      channel_.refresh_membership();
      co_await groups_.load();
    }
    const uint32_t node_count = channel_.get_node_count();
    for (uint32_t index = 0; index < (is_bound_to_node(table) ? 1 : node_count); ++index) {
      const NodeId candidate_id = (node_id + index) % node_count;
      if (is_last_pass) get_pool(table, candidate_id).next_search_time = {};
      const auto bits = co_await take_on_node(table, candidate_id, count, deadline);
      if (bits) co_return *bits;
    }
  }
  co_return make_errno(ENOSPC, "no free {}: node_id={} count={}", geometry_[table].name, node_id,
                       count);
}

Task<std::optional<BitmapBits>> FreeSpace::take_on_node(Table table, NodeId node_id, size_t count,
                                                        Deadline deadline) {
  Pool& pool = get_pool(table, node_id);
  const TableLayout& layout = geometry_[table];
  if (groups_.has_new_groups(node_id)) co_await groups_.adopt_groups(node_id, deadline);
  const uint64_t group_count = groups_.get_group_count(node_id);
  while (true) {
    if (const std::optional<BitmapBits> bits = take_candidate(pool, count)) {
      if (pool.candidates.empty() && !pool.allows_blind_guess) start_refill(table, node_id);
      taken_counts_[static_cast<size_t>(table)] += count;
      co_return bits;
    }
    if (group_count == 0 || Deadline::clock::now() < pool.next_search_time) co_return std::nullopt;
    if (pool.allows_blind_guess) {
      const uint64_t word_index = random_() % layout.get_word_count();
      const Address group = get_group_address(node_id, random_() % group_count);
      const Address word_address = group + layout.bitmap_offset + word_index * sizeof(uint64_t);
      const uint64_t mask = layout.get_valid_mask(word_index) & ~get_claimed_mask(word_address);
      pool.allows_blind_guess = find_run_starts(mask, count) != 0;
      add_candidate_bits(table, {word_address, mask});
    } else {
      co_await refill_pool(table, node_id, count, deadline);
    }
  }
}

std::optional<BitmapBits> FreeSpace::take_candidate(Pool& pool, size_t count) {
  for (size_t index = pool.candidates.size(); index-- > 0;) {
    BitmapBits& candidate = pool.candidates[index];
    const uint64_t starts =
        find_run_starts(candidate.mask & ~get_claimed_mask(candidate.word_address), count);
    if (starts == 0) continue;
    // Clients that hold the same word must not all take its lowest bit.
    const int rotation = static_cast<int>(random_() % 64);
    const int start = (std::countr_zero(std::rotr(starts, rotation)) + rotation) % 64;
    const BitmapBits bits = {candidate.word_address, ((uint64_t{1} << count) - 1) << start};
    claimed_masks_[bits.word_address] |= bits.mask;
    candidate.mask &= ~bits.mask;
    if (candidate.mask == 0) pool.candidates.erase(pool.candidates.begin() + index);
    return bits;
  }
  return std::nullopt;
}

uint64_t FreeSpace::get_claimed_mask(Address word_address) const {
  const auto entry = claimed_masks_.find(word_address);
  return entry == claimed_masks_.end() ? 0 : entry->second;
}

void FreeSpace::end_claim(Table table, BitmapBits bits) {
  ended_counts_[static_cast<size_t>(table)] += std::popcount(bits.mask);
  const auto entry = claimed_masks_.find(bits.word_address);
  entry->second &= ~bits.mask;
  if (entry->second == 0) claimed_masks_.erase(entry);
}

void FreeSpace::add_candidate_bits(Table table, BitmapBits bits) {
  std::vector<BitmapBits>& candidates = get_pool(table, get_node_id(bits.word_address)).candidates;
  if (candidates.size() >= kMaxCandidateCount) {
    candidates.erase(candidates.begin(), candidates.begin() + kMaxCandidateCount / 2);
  }
  candidates.push_back(bits);
}

void FreeSpace::add_random_unit(Table table, Address group) {
  const TableLayout& layout = geometry_[table];
  const uint64_t offset = layout.table_offset + random_() % layout.unit_count * layout.unit_bytes;
  add_candidate_bits(table, layout.get_bits(group + offset));
}

void FreeSpace::handle_wrong_guess(Table table, BitmapBits bits) {
  const NodeId node_id = get_node_id(bits.word_address);
  get_pool(table, node_id).allows_blind_guess = false;
  start_refill(table, node_id);
}

void FreeSpace::start_refill(Table table, NodeId node_id) {
  channel_.start_background_task(make_pool_key(table, node_id),
                                 refill_pool(table, node_id, 1, channel_.make_deadline()));
}

Task<> FreeSpace::refill_pool(Table table, NodeId node_id, size_t count, Deadline deadline) {
  const TableLayout& layout = geometry_[table];
  const uint64_t group_count = groups_.get_group_count(node_id);
  // A freed unit can be on a node that another client has adopted since the last load.
  if (group_count == 0) co_return co_await groups_.load();
  const uint64_t first_index = random_() % group_count;
  bool has_found =
      co_await sample_bitmap(table, get_group_address(node_id, first_index), count, deadline);
  for (uint64_t read_count = 0; read_count < group_count && !has_found;) {
    const uint64_t batch_size =
        std::min({read_count * 4 + 1, kMaxBitmapsPerRead, group_count - read_count});
    Minitransaction items;
    for (uint64_t index = 0; index < batch_size; ++index, ++read_count) {
      const Address group = get_group_address(node_id, (first_index + read_count) % group_count);
      items.read(node_id, get_offset(group) + layout.bitmap_offset,
                 layout.get_word_count() * sizeof(uint64_t));
    }
    const TransactionResult result = co_await channel_.execute(items, deadline);
    get_pool(table, node_id).candidates.clear();
    for (uint64_t index = 0; index < batch_size && !has_found; ++index) {
      const Address bitmap_address = make_address(node_id, items.get_items()[index].offset);
      has_found = add_candidates(table, bitmap_address, result.reads[index], count);
    }
  }
  get_pool(table, node_id).next_search_time =
      has_found ? Deadline() : Deadline::clock::now() + kFullNodeSearchInterval;
  co_return kDone;
}

// A read waits for every open claim in its range, and delays the later ones, so most refills must
// not read a whole bitmap.
Task<bool> FreeSpace::sample_bitmap(Table table, Address group, size_t count, Deadline deadline) {
  const TableLayout& layout = geometry_[table];
  const uint64_t word_count = std::min<uint64_t>(kWordsPerRefill, layout.get_word_count());
  const uint64_t first_index = random_() % (layout.get_word_count() - word_count + 1);
  const Address address = group + layout.bitmap_offset + first_index * sizeof(uint64_t);
  Minitransaction items;
  items.read(get_node_id(address), get_offset(address), word_count * sizeof(uint64_t));
  const TransactionResult result = co_await channel_.execute(items, deadline);
  get_pool(table, get_node_id(group)).candidates.clear();
  co_return add_candidates(table, address, result.reads[0], count);
}

bool FreeSpace::add_candidates(Table table, Address address, ByteView words, size_t count) {
  const TableLayout& layout = geometry_[table];
  const uint64_t word_count = words.size() / sizeof(uint64_t);
  const uint64_t first_index = random_() % word_count;
  size_t added_count = 0;
  for (uint64_t step = 0; step < word_count && added_count < kWordsPerRefill; ++step) {
    const uint64_t index = (first_index + step) % word_count;
    const Address word_address = address + index * sizeof(uint64_t);
    const uint64_t used_mask = parse_bytes<uint64_t>(words, index) | get_claimed_mask(word_address);
    const uint64_t word_index =
        (word_address % kGroupBytes - layout.bitmap_offset) / sizeof(uint64_t);
    const uint64_t free_mask = layout.get_valid_mask(word_index) & ~used_mask;
    if (find_run_starts(free_mask, count) == 0) continue;
    add_candidate_bits(table, {word_address, free_mask});
    ++added_count;
  }
  return added_count > 0;
}

FreeSpace::Pool& FreeSpace::get_pool(Table table, NodeId node_id) {
  return pools_[make_pool_key(table, node_id)];
}

}  // namespace minitx::fs
