// Guesses which inodes, cells and blocks are free. Not thread-safe.
//
// The result of an allocate item cannot be an address, so an update that fills what it allocates
// must choose the unit itself, and claim it with a one-bit compare and a one-bit write. A client
// first reuses what it freed, then picks at random, and reads a random sample of a node's bitmaps
// once a guess on that node was wrong or SpaceSummary says that it would be. Concurrent operations
// share that read. Nothing is reserved, so a dead client leaks nothing.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <optional>
#include <random>
#include <vector>

#include "fs/channel.h"
#include "fs/group_table.h"
#include "fs/keyed_mutex.h"
#include "fs/layout.h"
#include "fs/space_summary.h"

namespace minitx::fs {

class FreeSpace {
 public:
  // Only `summary_channel` is used for SpaceSummary, so that no update depends on its node.
  FreeSpace(Channel& channel, Channel& summary_channel, GroupTable& groups,
            const Geometry& geometry, std::mt19937_64& random)
      : channel_(channel),
        probe_channel_(summary_channel),
        summary_(summary_channel),
        groups_(groups),
        geometry_(geometry),
        random_(random) {}

  Task<> load_summary() { return summary_.synchronize_hints(); }
  // Must precede Channel::close.
  void close() { search_mutex_.close(); }

  // Returns `count` adjacent bits that are probably clear, on `node_id` unless it is full. See also
  // is_bound_to_node. They are not returned again before end_claim. Fails with ENOSPC only after a
  // read of all bitmaps that began during the call.
  Task<BitmapBits> take(Table table, NodeId node_id, size_t count, Deadline deadline);
  // Like take, but only on `node_id`. Returns nothing if that node is probably full.
  Task<std::optional<BitmapBits>> take_on_node(Table table, NodeId node_id, size_t count,
                                               Deadline deadline);
  // Returns a random node, which has free inodes, cells and blocks if any node is known to.
  NodeId draw_node();
  void end_claim(Table table, BitmapBits bits);
  // The units that were ever taken, and those among them whose claims have ended.
  uint64_t get_taken_count(Table table) const { return taken_counts_[static_cast<size_t>(table)]; }
  uint64_t get_ended_count(Table table) const { return ended_counts_[static_cast<size_t>(table)]; }
  // Adds bits that were freed, or taken and not used.
  void add_candidate_bits(Table table, BitmapBits bits);
  // Makes a random unit of `group` the next guess on its node.
  void add_random_unit(Table table, Address group);
  // Reports that `bits` from take() were not clear.
  void handle_wrong_guess(Table table, BitmapBits bits);
  // Reports that a node has not answered, which may be the substitute of a full one.
  void distrust_substitutes();

 private:
  // What this client knows of one table on one node.
  struct Pool {
    Table table;
    NodeId node_id;
    std::vector<BitmapBits> candidates;  // Used from the back.
    bool allows_blind_guess = true;
    // Until then, the node counts as full without a search of its bitmaps.
    Deadline next_search_time;
    // The node that replaces this one while it is full.
    std::optional<NodeId> substitute_id;
    // The first read of the next search has this many words. 0 before the first search.
    uint64_t sample_word_count = 0;
    // The tasks that hold or await this pool's key of search_mutex_.
    size_t searcher_count = 0;
    // The searches with Extent::kAllGroups that have begun. The last one that found nothing had the
    // number `failed_search_number`, and sought `failed_unit_count` adjacent units.
    uint64_t full_search_count = 0;
    uint64_t failed_search_number = 0;
    size_t failed_unit_count = 0;
  };
  // The number of bitmaps after which a search gives up.
  enum class Extent : uint64_t { kFewGroups = 16, kManyGroups = 512, kAllGroups = UINT64_MAX };
  // The bitmap words of one read.
  struct Sample {
    // The words that have a run of the requested length, and their clear bits.
    std::vector<BitmapBits> free_words;
    uint64_t free_unit_count = 0;
    uint64_t word_count = 0;
  };

  Pool& get_pool(Table table, NodeId node_id);
  uint64_t get_claimed_mask(Address word_address) const;
  std::optional<BitmapBits> take_candidate(Pool& pool, size_t count);
  void add_blind_guess(Pool& pool, size_t count);
  // Returns whether the node is probably full. Checks an old hint in the background.
  bool check_if_full(Pool& pool);
  // Like take_on_node, on any node without a hint that it is full.
  Task<std::optional<BitmapBits>> take_on_substitute(Pool& pool, size_t count, Deadline deadline);
  // Like take_on_node, and also returns nothing if the node is found unavailable.
  Task<std::optional<BitmapBits>> take_if_serving(Table table, NodeId node_id, size_t count,
                                                  Deadline deadline);
  // Waits for the searches of earlier callers, and runs one itself unless they give its answer.
  Task<std::optional<BitmapBits>> take_after_search(Pool& pool, size_t count, Extent extent,
                                                    Deadline deadline);
  // Does nothing while the pool has a search.
  void start_refill(Pool& pool, Extent extent);
  Task<> refill_pool(Pool& pool, Extent extent);
  // Replaces the candidates, reading ever larger samples until one has a run of `count` clear bits.
  // Returns whether one had.
  Task<bool> search_bitmaps(Pool& pool, size_t count, Extent extent, Deadline deadline);
  Task<Sample> read_sample(Table table, const Minitransaction& items, size_t count,
                           Deadline deadline);
  // Derives the candidates, the hints and the size of the next sample from one with free words.
  void accept_sample(Pool& pool, Sample sample);

  Channel& channel_;
  Channel& probe_channel_;
  SpaceSummary summary_;
  GroupTable& groups_;
  const Geometry& geometry_;
  std::mt19937_64& random_;
  absl::node_hash_map<uint64_t, Pool> pools_;
  KeyedMutex search_mutex_;
  // Until then, each substitute must have answered a probe since distrust_substitutes.
  Deadline distrust_end_time_;
  absl::flat_hash_set<NodeId> serving_node_ids_;
  // By word address: the bits between take() and end_claim().
  absl::flat_hash_map<Address, uint64_t> claimed_masks_;
  std::array<uint64_t, kTables.size()> taken_counts_ = {};
  std::array<uint64_t, kTables.size()> ended_counts_ = {};
};

}  // namespace minitx::fs
