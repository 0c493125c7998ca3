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
  size_t get_size() const { return is_empty() ? 0 : 1 + others_.size(); }
  // Precondition: !is_empty().
  uint64_t get_lowest() const { return lowest_; }
  // Returns the elements below `end_sequence`, ascending.
  std::vector<uint64_t> list_sequences(uint64_t end_sequence = UINT64_MAX) const {
    if (is_empty() || lowest_ >= end_sequence) return {};
    std::vector<uint64_t> sequences = {lowest_};
    sequences.insert(sequences.end(), others_.begin(), others_.lower_bound(end_sequence));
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
