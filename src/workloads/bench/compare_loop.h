// The retry loop of the scenarios that use only compare, read and write items.
#pragma once

#include "bench/slot.h"

namespace minitx::bench {

enum class RetryPolicy : uint8_t {
  kImmediate,   // Retries at once with the bytes of the failed compares.
  kNewSession,  // Likewise, in a new session.
  kReread,      // Reads the words again first.
  kBackoff,     // Sleeps for a random, exponentially growing time, and reads in a new session.
};

// Each update compares the word at offset 0 of the first `word_count` nodes.
class CompareLoopSlot : public Slot {
 public:
  CompareLoopSlot(ClientContext& context, uint32_t slot_index, uint32_t word_count,
                  RetryPolicy policy)
      : Slot(context, slot_index), values_(word_count), policy_(policy) {}

 protected:
  // Adds the items other than the compares to transaction_.
  virtual void add_update_items() = 0;
  // Sets values_ to the words after the update.
  virtual void handle_commit(const TransactionResult& result) = 0;

  // The words as the slot saw them last, by node id. They may be from different times.
  std::vector<uint64_t> values_;

 private:
  void begin_operation() final;
  void handle_result(const TransactionResult& result) final;
  void execute_update();
  void execute_read();

  const RetryPolicy policy_;
  bool is_reading_ = false;
  Duration backoff_limit_{};
};

}  // namespace minitx::bench
