// Recognises the compare-and-retry loops of a client's sessions.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "coordinator/transaction.h"

namespace minitx {

// A retry promptly compares a range that has just failed, with other expected bytes. The state is
// kept per range, so a retry may come after other transactions, and from another session. A
// transaction that polls for fixed bytes, or fails once and leaves, gets no reservation, since it
// would not use it.
class CompareRetryTracker {
 public:
  // Makes a new transaction use the reservation of an earlier failure, request one, or do neither.
  // `failed_compare_hash` is the session's: the last value that record_result set.
  void classify_transaction(Transaction& transaction, uint64_t failed_compare_hash, TimePoint now);
  // Precondition: `transaction.result.status` is ok.
  void record_result(const Transaction& transaction, uint64_t& failed_compare_hash, TimePoint now);

 private:
  // The reservation that came with a failed compare.
  struct Grant {
    Duration start_time;
    NodeAddress queue;
    SessionId session_id;
    uint64_t actual_hash;
    TimePoint time;
  };
  struct RangeState {
    TimePoint time;  // Of the last failure, or of the last commit that needed a reservation.
    // Of the last failure: its expected bytes, and its transaction.
    uint64_t failed_hash = 0;
    Duration failed_start_time{};
    NodeAddress queue;
    SessionId committed_session_id = 0;
    // Even a first attempt requests a reservation.
    bool is_contended = false;
    std::optional<Grant> grant;
  };
  // The node, the offset, and whether the transactions are updates: a read between two attempts of
  // an update must not end its reservation.
  using Key = std::tuple<NodeId, uint64_t, bool>;

  RangeState* find_range(const Transaction& transaction, const Minitransaction::Item& item,
                         TimePoint now);
  std::optional<NodeAddress> find_validated_address(const Transaction& transaction, TimePoint now);
  static bool take_grant(Transaction& transaction, RangeState& range, uint64_t expected_hash,
                         bool is_polling, TimePoint now);
  void record_failure(const Transaction& transaction, uint64_t& failed_compare_hash, TimePoint now);
  void record_commit(const Transaction& transaction, TimePoint now);

  absl::btree_map<Key, RangeState> ranges_;
  TimePoint sweep_time_;
};

}  // namespace minitx
