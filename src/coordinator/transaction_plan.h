// Splits a minitransaction among its participants, and joins their results.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "protocol/transaction_messages.h"

namespace minitx {

class TransactionPlan {
 public:
  // The items of one participant.
  struct Share {
    NodeId node_id = 0;
    // The range of positions in the items sorted by node.
    uint32_t begin = 0;
    uint32_t end = 0;
    uint64_t read_bytes = 0;
    uint32_t allocated_bit_count = 0;
  };

  // Copies `transaction`. Fails with kInvalidArgument, naming the first invalid item.
  Status assign_transaction(const Minitransaction& transaction, std::span<const NodeConfig> nodes);
  // Returns a plan of the compare items that `is_selected` accepts, whose results keep this plan's
  // indexes.
  TransactionPlan select_compares(
      absl::FunctionRef<bool(const Minitransaction::Item&)> is_selected) const;

  const Minitransaction& get_transaction() const { return transaction_; }
  // By node id.
  std::span<const Share> get_shares() const { return {shares_.data(), shares_.size()}; }
  bool is_update() const { return is_update_; }
  uint64_t get_total_bytes() const { return total_bytes_; }

  // Sets the items and substitutions of `prepare`, which then refer to this plan.
  void fill_prepare(const Share& share, Prepare& prepare) const;
  // These return false if the sizes in the replies do not match the items. `read_data` and `votes`
  // have an element per share.
  bool fill_success(std::span<Bytes> read_data, std::span<const VoteSummary> votes,
                    TransactionResult& result) const;
  bool fill_failure(const Share& share, const Reply& reply, TransactionResult& result) const;

 private:
  // Where the result of one allocate item is.
  struct Allocation {
    uint32_t share_index = 0;
    uint32_t position = 0;
    uint32_t count = 0;
  };

  void assign_shares();
  Status validate_references(size_t item_index) const;

  Minitransaction transaction_;
  std::vector<uint32_t> sorted_indexes_;
  // For each item, its index among the items of its kind.
  std::vector<uint32_t> kind_indexes_;
  std::vector<Allocation> allocations_;
  absl::InlinedVector<Share, 3> shares_;
  uint32_t read_count_ = 0;
  uint64_t total_bytes_ = 0;
  bool is_update_ = false;
};

}  // namespace minitx
