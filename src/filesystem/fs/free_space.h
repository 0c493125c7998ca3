// Guesses which inodes, cells and blocks are free. Not thread-safe.
//
// The result of an allocate item cannot be an address, so an update that fills what it allocates
// must choose the unit itself, and claim it with a one-bit compare and a one-bit write. A client
// first reuses what it freed, then picks at random, and reads a node's bitmaps only after a guess
// on that node was wrong. Nothing is reserved, so a dead client leaks nothing.
#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <random>
#include <vector>

#include "fs/channel.h"
#include "fs/group_table.h"
#include "fs/layout.h"

namespace minitx::fs {

class FreeSpace {
 public:
  FreeSpace(Channel& channel, GroupTable& groups, const Geometry& geometry, std::mt19937_64& random)
      : channel_(channel), groups_(groups), geometry_(geometry), random_(random) {}

  // Returns `count` adjacent bits that are probably clear, on `node_id` unless it is full. See also
  // is_bound_to_node. They are not returned again before end_claim. Fails with ENOSPC.
  Task<BitmapBits> take(Table table, NodeId node_id, size_t count, Deadline deadline);
  // Like take, but only on `node_id`. Returns nothing if that node was recently found full.
  Task<std::optional<BitmapBits>> take_on_node(Table table, NodeId node_id, size_t count,
                                               Deadline deadline);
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

 private:
  struct Pool {
    std::vector<BitmapBits> candidates;  // Used from the back.
    bool allows_blind_guess = true;
    // Until then, the node counts as full without a search of its bitmaps.
    Deadline next_search_time;
  };

  Pool& get_pool(Table table, NodeId node_id);
  uint64_t get_claimed_mask(Address word_address) const;
  std::optional<BitmapBits> take_candidate(Pool& pool, size_t count);
  // Replaces the candidates, reading bitmaps until one has a run of `count` clear bits.
  Task<> refill_pool(Table table, NodeId node_id, size_t count, Deadline deadline);
  // Replaces the candidates with a few adjacent words of `group`. Returns like add_candidates.
  Task<bool> sample_bitmap(Table table, Address group, size_t count, Deadline deadline);
  // Returns whether it added one of the bitmap `words` at `address`, which takes a run of `count`
  // clear bits.
  bool add_candidates(Table table, Address address, ByteView words, size_t count);
  void start_refill(Table table, NodeId node_id);

  Channel& channel_;
  GroupTable& groups_;
  const Geometry& geometry_;
  std::mt19937_64& random_;
  absl::node_hash_map<uint64_t, Pool> pools_;
  // By word address: the bits between take() and end_claim().
  absl::flat_hash_map<Address, uint64_t> claimed_masks_;
  std::array<uint64_t, kTables.size()> taken_counts_ = {};
  std::array<uint64_t, kTables.size()> ended_counts_ = {};
};

}  // namespace minitx::fs
