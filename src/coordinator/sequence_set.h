// An ordered set of attempt sequences. The lowest is stored inline, because a client seldom has
// more than one attempt in flight on a node.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

namespace minitx {

class SequenceSet {
 public:
  bool is_empty() const { return lowest_ == 0; }
  // Precondition: !is_empty().
  uint64_t get_lowest() const { return lowest_; }
  // Ascending.
  std::vector<uint64_t> list_sequences() const {
    if (is_empty()) return {};
    std::vector<uint64_t> sequences = {lowest_};
    sequences.insert(sequences.end(), others_.begin(), others_.end());
    return sequences;
  }

  // Precondition: `sequence` is positive, and higher than every element.
  void append_sequence(uint64_t sequence) {
    if (is_empty()) {
      lowest_ = sequence;
    } else {
      others_.insert(others_.end(), sequence);
    }
  }
  void erase_sequence(uint64_t sequence) {
    if (sequence != lowest_) {
      others_.erase(sequence);
    } else if (others_.empty()) {
      lowest_ = 0;
    } else {
      lowest_ = *others_.begin();
      others_.erase(others_.begin());
    }
  }

 private:
  uint64_t lowest_ = 0;
  absl::btree_set<uint64_t> others_;
};

}  // namespace minitx
