// The committed outcomes that one client has not confirmed.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "protocol/transaction_messages.h"

namespace minitx {

// A sorted array. Outcomes nearly always enter at its end and leave at its front, without an
// allocation.
class ClientOutcomes {
 public:
  struct Results {
    Bytes reads;
    std::vector<VoteSummary> votes;
  };
  struct Entry {
    uint64_t sequence;
    Token token;
    Lsn commit_lsn;
    Lsn local_lsn;
    std::unique_ptr<Results> results;  // Null if there are none.
  };

  // By sequence.
  std::span<const Entry> get_entries() const { return std::span(entries_).subspan(begin_); }
  const Entry* find_entry(uint64_t sequence) const;

  void add_entry(Entry entry);
  void remove_entry(uint64_t sequence);
  void remove_confirmed_entries(const Confirmation& confirmation);

 private:
  size_t find_position(uint64_t sequence) const;

  // The first `begin_` elements are removed ones.
  std::vector<Entry> entries_;
  size_t begin_ = 0;
};

}  // namespace minitx
