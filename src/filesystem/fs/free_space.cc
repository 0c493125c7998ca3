#include "fs/free_space.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "fs/errors.h"

namespace minitx::fs {
namespace {

constexpr size_t kMaxCandidateCount = 1024;
// A refill keeps this many words, and more until it has kUnitsPerRefill units and two for each
// waiter. Few, because a candidate becomes less likely to be free as it ages, and so that bitmaps
// fill evenly: an allocate item fails on a full one.
constexpr uint64_t kWordsPerRefill = 4;
constexpr uint64_t kUnitsPerRefill = 32;
constexpr uint64_t kMaxBitmapsPerRead = 256;
// A read waits for every open claim in its range, and delays the later ones. So the first sample is
// only this fraction of a node's words, and the later ones are as small as its free space allows.
constexpr uint64_t kFirstSampleDivisor = 256;
constexpr uint64_t kMaxFirstSampleWordCount = 1024;
constexpr uint64_t kSampleGrowthFactor = 8;
// The shares of free units in a sample at which the hints change. The gap between each hint's two
// limits keeps it from alternating.
constexpr double kMinShareToClearFull = 1.0 / 256;
constexpr double kMaxShareToSetDense = 0.5;
constexpr double kMinShareToClearDense = 0.85;
constexpr uint64_t kMinDenseSampleWordCount = 64;
constexpr Duration kSubstituteTimeout = std::chrono::seconds(1);
constexpr Duration kDistrustDuration = std::chrono::minutes(1);

// The groups of a node in a random order. Probing adjacent groups would fill them in long runs,
// which every later search would have to cross.
class GroupPermutation {
 public:
  GroupPermutation(uint64_t group_count, std::mt19937_64& random)
      : group_count_(group_count), index_(random() % group_count), stride_(random() % group_count) {
    while (std::gcd(stride_, group_count) != 1) ++stride_;
  }
  uint64_t take_index() { return std::exchange(index_, (index_ + stride_) % group_count_); }

 private:
  uint64_t group_count_;
  uint64_t index_;
  uint64_t stride_;
};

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
  std::optional<BitmapBits> bits = co_await take_on_node(table, node_id, count, deadline);
  if (bits) co_return *bits;
  Pool& pool = get_pool(table, node_id);
  if (!is_bound_to_node(table)) bits = co_await take_on_substitute(pool, count, deadline);
  if (bits) co_return *bits;
  // Neither a hint nor a sample proves that a node is full.
  channel_.refresh_membership();
  co_await groups_.load(deadline);
  const uint32_t node_count = channel_.get_node_count();
  const NodeId first_id = pool.substitute_id.value_or(node_id);
  for (uint32_t index = 0; index < (is_bound_to_node(table) ? 1 : node_count); ++index) {
    const NodeId candidate_id = (first_id + index) % node_count;
    if (groups_.has_new_groups(candidate_id)) co_await groups_.adopt_groups(candidate_id, deadline);
    if (groups_.get_group_count(candidate_id) == 0) continue;
    bits = co_await take_after_search(get_pool(table, candidate_id), count, Extent::kAllGroups,
                                      deadline);
    if (!bits) continue;
    pool.substitute_id = candidate_id;
    co_return *bits;
  }
  co_return make_errno(ENOSPC, "no free {}: node_id={} count={}", geometry_[table].name, node_id,
                       count);
}

Task<std::optional<BitmapBits>> FreeSpace::take_on_node(Table table, NodeId node_id, size_t count,
                                                        Deadline deadline) {
  Pool& pool = get_pool(table, node_id);
  if (groups_.has_new_groups(node_id)) co_await groups_.adopt_groups(node_id, deadline);
  std::optional<BitmapBits> bits = take_candidate(pool, count);
  if (!bits) {
    if (groups_.get_group_count(node_id) == 0 || check_if_full(pool)) co_return std::nullopt;
    if (pool.allows_blind_guess) add_blind_guess(pool, count);
    bits = take_candidate(pool, count);
  }
  if (!bits) bits = co_await take_after_search(pool, count, Extent::kManyGroups, deadline);
  if (pool.candidates.empty() && !pool.allows_blind_guess && !check_if_full(pool))
    start_refill(pool, Extent::kManyGroups);
  co_return bits;
}

Task<std::optional<BitmapBits>> FreeSpace::take_on_substitute(Pool& pool, size_t count,
                                                              Deadline deadline) {
  // Keeping one substitute limits the participants of an update with many blocks.
  if (pool.substitute_id) {
    const auto bits = co_await take_if_serving(pool.table, *pool.substitute_id, count, deadline);
    if (bits) co_return bits;
  }
  channel_.refresh_membership();
  std::vector<NodeId> node_ids(channel_.get_node_count());
  std::iota(node_ids.begin(), node_ids.end(), 0);
  std::shuffle(node_ids.begin(), node_ids.end(), random_);
  for (const NodeId node_id : node_ids) {
    if (summary_.is_full(pool.table, node_id)) continue;
    pool.substitute_id = node_id;
    const auto bits = co_await take_if_serving(pool.table, node_id, count, deadline);
    if (bits) co_return bits;
  }
  co_return std::nullopt;
}

Task<std::optional<BitmapBits>> FreeSpace::take_if_serving(Table table, NodeId node_id,
                                                           size_t count, Deadline deadline) {
  if (Deadline::clock::now() < distrust_end_time_ && !serving_node_ids_.contains(node_id)) {
    const bool is_serving = co_await probe_channel_.probe_node(node_id, kProbeTimeout);
    if (!is_serving) co_return std::nullopt;
    serving_node_ids_.insert(node_id);
  }
  // The search of a node's bitmaps can be the first request to it.
  const Deadline search_deadline = std::min(deadline, Deadline::clock::now() + kSubstituteTimeout);
  const auto bits = co_await take_on_node(table, node_id, count, search_deadline).capture();
  if (bits.ok()) co_return *bits;
  if (bits.error().number != ETIMEDOUT || search_deadline == deadline) co_return bits.error();
  distrust_substitutes();
  co_return std::nullopt;
}

void FreeSpace::distrust_substitutes() {
  distrust_end_time_ = Deadline::clock::now() + kDistrustDuration;
  serving_node_ids_.clear();
}

NodeId FreeSpace::draw_node() {
  const auto first_id = static_cast<NodeId>(random_() % channel_.get_node_count());
  bool is_full = false;
  for (const Table table : kTables)
    is_full |= summary_.is_full(table, first_id) && check_if_full(get_pool(table, first_id));
  if (!is_full) return first_id;
  std::vector<NodeId> node_ids;
  for (NodeId node_id = 0; node_id < channel_.get_node_count(); ++node_id) {
    const auto is_table_full = [&](Table table) { return summary_.is_full(table, node_id); };
    if (channel_.get_group_count(node_id) > 0 && std::ranges::none_of(kTables, is_table_full))
      node_ids.push_back(node_id);
  }
  return node_ids.empty() ? first_id : node_ids[random_() % node_ids.size()];
}

bool FreeSpace::check_if_full(Pool& pool) {
  const Deadline now = Deadline::clock::now();
  if (now < pool.next_search_time) return true;
  if (!summary_.is_full(pool.table, pool.node_id)) return false;
  pool.next_search_time = now + kFullHintDuration;
  pool.substitute_id.reset();
  start_refill(pool, Extent::kFewGroups);
  summary_.start_synchronization();
  return true;
}

void FreeSpace::add_blind_guess(Pool& pool, size_t count) {
  if (pool.table == Table::kInodes && summary_.is_dense(pool.node_id)) {
    pool.allows_blind_guess = false;
    // The same operation needs a cell next.
    Pool& cells = get_pool(Table::kCells, pool.node_id);
    if (cells.candidates.empty() && std::exchange(cells.allows_blind_guess, false))
      start_refill(cells, Extent::kFewGroups);
    return;
  }
  const TableLayout& layout = geometry_[pool.table];
  const uint64_t word_index = random_() % layout.get_word_count();
  const Address group =
      get_group_address(pool.node_id, random_() % groups_.get_group_count(pool.node_id));
  const Address word_address = group + layout.bitmap_offset + word_index * sizeof(uint64_t);
  const uint64_t mask = layout.get_valid_mask(word_index) & ~get_claimed_mask(word_address);
  pool.allows_blind_guess = find_run_starts(mask, count) != 0;
  add_candidate_bits(pool.table, {word_address, mask});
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
    taken_counts_[static_cast<size_t>(pool.table)] += count;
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
  Pool& pool = get_pool(table, get_node_id(bits.word_address));
  pool.allows_blind_guess = false;
  // The word is in use, or another client is filling it.
  std::erase_if(pool.candidates,
                [&](BitmapBits candidate) { return candidate.word_address == bits.word_address; });
  if (!check_if_full(pool)) start_refill(pool, Extent::kManyGroups);
}

Task<std::optional<BitmapBits>> FreeSpace::take_after_search(Pool& pool, size_t count,
                                                             Extent extent, Deadline deadline) {
  const uint64_t earlier_search_count = pool.full_search_count;
  ++pool.searcher_count;
  const KeyedMutex::Guard guard =
      co_await search_mutex_.acquire(make_pool_key(pool.table, pool.node_id));
  const absl::Cleanup end_search = [&pool] { --pool.searcher_count; };
  if (const std::optional<BitmapBits> bits = take_candidate(pool, count)) co_return bits;
  const bool is_exhaustive = extent == Extent::kAllGroups;
  const bool has_failed =
      pool.failed_search_number > earlier_search_count && pool.failed_unit_count <= count;
  if (is_exhaustive ? has_failed : check_if_full(pool)) co_return std::nullopt;
  if (is_exhaustive) ++pool.full_search_count;
  const bool has_found = co_await search_bitmaps(pool, count, extent, deadline);
  if (is_exhaustive && !has_found) {
    pool.failed_search_number = pool.full_search_count;
    pool.failed_unit_count = count;
  }
  co_return take_candidate(pool, count);
}

void FreeSpace::start_refill(Pool& pool, Extent extent) {
  if (pool.searcher_count > 0) return;
  channel_.start_background_task(make_pool_key(pool.table, pool.node_id),
                                 refill_pool(pool, extent));
}

Task<> FreeSpace::refill_pool(Pool& pool, Extent extent) {
  // A freed unit can be on a node that another client has adopted since the last load.
  if (groups_.get_group_count(pool.node_id) == 0) co_return co_await groups_.load();
  ++pool.searcher_count;
  const KeyedMutex::Guard guard =
      co_await search_mutex_.acquire(make_pool_key(pool.table, pool.node_id));
  (void)co_await search_bitmaps(pool, 1, extent, channel_.make_deadline()).capture();
  --pool.searcher_count;
  co_return kDone;
}

Task<bool> FreeSpace::search_bitmaps(Pool& pool, size_t count, Extent extent, Deadline deadline) {
  const TableLayout& layout = geometry_[pool.table];
  const uint64_t words_per_bitmap = layout.get_word_count();
  const uint64_t group_count = groups_.get_group_count(pool.node_id);
  GroupPermutation permutation(group_count, random_);
  uint64_t word_count = pool.sample_word_count;
  if (word_count == 0) {
    word_count = std::clamp(group_count * words_per_bitmap / kFirstSampleDivisor, kWordsPerRefill,
                            kMaxFirstSampleWordCount);
  }
  for (uint64_t remaining_count = std::min(group_count, static_cast<uint64_t>(extent));
       remaining_count > 0;) {
    const uint64_t range_word_count = std::min(word_count, words_per_bitmap);
    const uint64_t range_count =
        std::min({word_count / range_word_count, kMaxBitmapsPerRead, remaining_count});
    if (range_word_count == words_per_bitmap) remaining_count -= range_count;
    Minitransaction items;
    for (uint64_t index = 0; index < range_count; ++index) {
      const Address group = get_group_address(pool.node_id, permutation.take_index());
      const uint64_t first_index = random_() % (words_per_bitmap - range_word_count + 1);
      items.read(pool.node_id,
                 get_offset(group) + layout.bitmap_offset + first_index * sizeof(uint64_t),
                 range_word_count * sizeof(uint64_t));
    }
    Sample sample = co_await read_sample(pool.table, items, count, deadline);
    pool.candidates.clear();
    if (!sample.free_words.empty()) {
      accept_sample(pool, std::move(sample));
      co_return true;
    }
    word_count = sample.word_count * kSampleGrowthFactor;
  }
  if (extent == Extent::kFewGroups) co_return false;
  pool.next_search_time = Deadline::clock::now() + kFullHintDuration;
  if (count == 1 && pool.table != Table::kStates && !summary_.is_full(pool.table, pool.node_id)) {
    summary_.set_full(pool.table, pool.node_id, true);
    // The choice of a substitute needs the hints of the other nodes.
    co_await summary_.synchronize_hints();
  }
  co_return false;
}

Task<FreeSpace::Sample> FreeSpace::read_sample(Table table, const Minitransaction& items,
                                               size_t count, Deadline deadline) {
  const TableLayout& layout = geometry_[table];
  const TransactionResult result = co_await channel_.execute(items, deadline);
  Sample sample;
  for (size_t item_index = 0; item_index < result.reads.size(); ++item_index) {
    const Minitransaction::Item& item = items.get_items()[item_index];
    for (uint64_t index = 0; index < item.length / sizeof(uint64_t); ++index, ++sample.word_count) {
      const Address address = make_address(item.node_id, item.offset + index * sizeof(uint64_t));
      const uint64_t word_index = (address % kGroupBytes - layout.bitmap_offset) / sizeof(uint64_t);
      uint64_t mask = layout.get_valid_mask(word_index) &
                      ~parse_bytes<uint64_t>(result.reads[item_index], index);
      if (mask != 0) mask &= ~get_claimed_mask(address);
      if (find_run_starts(mask, count) == 0) continue;
      sample.free_words.push_back({address, mask});
      sample.free_unit_count += std::popcount(mask);
    }
  }
  co_return sample;
}

void FreeSpace::accept_sample(Pool& pool, Sample sample) {
  const uint64_t min_unit_count = kUnitsPerRefill + 2 * pool.searcher_count;
  // The next sample should have those units, in at least two words.
  pool.sample_word_count =
      std::max({kWordsPerRefill, divide_up(sample.word_count * 2, sample.free_words.size()),
                divide_up(sample.word_count * min_unit_count, sample.free_unit_count)});
  std::shuffle(sample.free_words.begin(), sample.free_words.end(), random_);
  uint64_t unit_count = 0;
  for (const BitmapBits& word : sample.free_words) {
    if (pool.candidates.size() >=
        (unit_count < min_unit_count ? kMaxCandidateCount / 2 : kWordsPerRefill))
      break;
    pool.candidates.push_back(word);
    unit_count += std::popcount(word.mask);
  }
  const double free_share =
      static_cast<double>(sample.free_unit_count) / static_cast<double>(sample.word_count * 64);
  if (free_share >= kMinShareToClearFull) {
    pool.next_search_time = {};
    summary_.set_full(pool.table, pool.node_id, false);
  }
  if (pool.table == Table::kInodes && sample.word_count >= kMinDenseSampleWordCount) {
    const bool is_dense = summary_.is_dense(pool.node_id);
    summary_.set_dense(pool.node_id,
                       free_share < (is_dense ? kMinShareToClearDense : kMaxShareToSetDense));
  }
  if (summary_.has_changes()) summary_.start_synchronization();
}

FreeSpace::Pool& FreeSpace::get_pool(Table table, NodeId node_id) {
  return pools_.try_emplace(make_pool_key(table, node_id), Pool{table, node_id}).first->second;
}

}  // namespace minitx::fs
