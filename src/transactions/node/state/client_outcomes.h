// The committed outcomes that one client has not confirmed.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "protocol/transaction_messages.h"

namespace minitx {

// A sorted array. Outcomes nearly always enter at its end and leave at its front, without an
// allocation.
class ClientOutcomes {
 public:
  struct Entry {
    uint64_t sequence;
    Token token;
    Lsn commit_lsn;
    Lsn local_lsn;
    // The encoded reads and votes, or empty if there are none. They are hardly ever asked for, so
    // one allocation holds them all.
    Bytes results;

    size_t get_retained_bytes() const { return sizeof(Entry) + results.size(); }
  };

  // By sequence.
  std::span<const Entry> get_entries() const {
    return {entries_.data() + begin_, entries_.size() - begin_};
  }
  const Entry* find_entry(uint64_t sequence) const;
  size_t get_retained_bytes() const { return retained_bytes_; }

  void add_entry(Entry entry);
  void remove_entry(uint64_t sequence);
  void remove_confirmed_entries(const Confirmation& confirmation);

 private:
  size_t find_position(uint64_t sequence) const;

  // The first `begin_` elements are removed ones. Most clients have one outcome on a node.
  absl::InlinedVector<Entry, 1> entries_;
  size_t begin_ = 0;
  size_t retained_bytes_ = 0;
};

}  // namespace minitx
