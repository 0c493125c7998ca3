// The recent writes of a primary, so that a read depends on the local log only if it must.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/lsn.h"
#include "node/locking/access.h"

namespace minitx {

// A ring of writes, chained by a hash of their bucket. Adding a write allocates nothing, and a
// persisted write needs no removal from its chain. A write enters its chain only when a search
// follows it, since the head of the chain is a cache miss.
class UnpersistedWrites {
 public:
  UnpersistedWrites();

  // Records that the modifying ones of `accesses` depend on `lsn`.
  void add_writes(std::span<const Access> accesses, Lsn lsn);
  void drop_persisted_writes(Lsn persisted_lsn);
  // Returns the highest LSN among the writes that share a bit with `accesses`, or 0. The LSN may
  // be persisted, or that of a masked write that only shares a byte, if the ring is large.
  Lsn find_highest_lsn(std::span<const Access> accesses);
  size_t get_run_count() const { return end_serial_ - begin_serial_; }

 private:
  // Bytes inside one bucket that have the same mask.
  struct Run {
    uint64_t offset;
    uint32_t length;
    uint8_t mask_byte;
    Lsn lsn;
    Lsn highest_lsn;  // The maximum of this run and all earlier ones.
    uint64_t previous_serial;
  };

  struct Chain {
    uint64_t last_serial = 0;
    // Includes the words of its runs, and those of the runs persisted since its last full search.
    WordMask words = 0;
  };

  void add_run(uint64_t offset, uint32_t length, uint8_t mask_byte, Lsn lsn);
  void chain_new_runs();
  // Returns the highest LSN among `found_lsn` and the runs that share a bit with `access`.
  Lsn search_chain(Chain& chain, const Access& access, Lsn found_lsn);
  Run& get_run(uint64_t serial) { return runs_[serial & (runs_.size() - 1)]; }
  static size_t get_chain_index(uint64_t bucket);

  // Holds the runs with serial numbers in [begin_serial_, end_serial_). The size is a power of 2.
  std::vector<Run> runs_;
  uint64_t begin_serial_ = 1;
  uint64_t end_serial_ = 1;
  uint64_t unchained_serial_ = 1;  // This run and the later ones are in no chain.
  Lsn highest_lsn_ = 0;
  std::vector<Chain> chains_;
};

}  // namespace minitx
