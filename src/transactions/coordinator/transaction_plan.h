// Splits a minitransaction among its participants, and joins their results.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "protocol/transaction_messages.h"

namespace minitx {

inline NodeAddress get_item_address(const Minitransaction::Item& item) {
  return {item.node_id, item.offset};
}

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
  // Returns a plan with one participant and no items.
  static TransactionPlan create_empty_plan(NodeId node_id);
  // These functions return a plan with one item per compare item of this plan: the same, or a read.
  TransactionPlan select_compares() const { return convert_compares(ItemKind::kCompare); }
  TransactionPlan read_compared_ranges() const { return convert_compares(ItemKind::kRead); }
  // Returns a plan with the compare and allocate items on the node of `failure`. It cannot commit:
  // a last compare item expects one byte of `failure.actual` that contradicts the failed item.
  TransactionPlan create_failure_check(const FailedCompare& failure) const;

  const Minitransaction& get_transaction() const { return transaction_; }
  // Precondition: the plan has more than `compare_index` compare items.
  const Minitransaction::Item& get_compare(uint32_t compare_index) const;
  // By node id.
  std::span<const Share> get_shares() const { return {shares_.data(), shares_.size()}; }
  bool is_update() const { return is_update_; }
  uint64_t get_total_bytes() const { return total_bytes_; }

  // Sets the items and substitutions of `prepare`, which then refer to this plan.
  void fill_prepare(const Share& share, Prepare& prepare) const;
  // These functions return false if the sizes in the replies do not match the items. `read_data`
  // and `votes` have an element per share.
  bool fill_success(std::span<Bytes> read_data, uint64_t skipped_reads,
                    std::span<const VoteSummary> votes, TransactionResult& result) const;
  bool fill_failure(const Share& share, const Reply& reply, TransactionResult& result) const;

 private:
  // Where the result of one allocate item is.
  struct Allocation {
    uint32_t share_index = 0;
    uint32_t position = 0;
    uint32_t count = 0;
  };

  TransactionPlan convert_compares(ItemKind kind) const;
  void assign_shares();
  Status validate_references(size_t item_index) const;

  Minitransaction transaction_;
  std::vector<uint32_t> sorted_indexes_;
  // For each item, its index among the items of its kind. Indirect reads count as reads.
  std::vector<uint32_t> kind_indexes_;
  std::vector<Allocation> allocations_;
  absl::InlinedVector<Share, 3> shares_;
  uint32_t read_count_ = 0;
  uint64_t total_bytes_ = 0;
  bool is_update_ = false;
  bool has_indirect_read_ = false;
};

}  // namespace minitx
