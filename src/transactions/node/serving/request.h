// A prepare on its way through a participant, and the operations on its items.
#pragma once

#include <vector>

#include "node/locking/access_merging.h"
#include "node/locking/lock_table.h"
#include "node/node_state.h"
#include "node/serving/indirect_reads.h"
#include "node/serving/work_budget.h"
#include "node/state/page_populator.h"

namespace minitx {

struct Request : LockOwner {
  enum class Stage : uint8_t {
    kRunning,
    kQueued,    // In the RequestScheduler.
    kDeferred,  // Until RunPrepare.
    kAwaitingReservation,
    kAwaitingLocks,
    kAwaitingPoints,    // It would inherit points that are too old or too many.
    kAwaitingResource,  // Image pages, or space in the log.
    kAwaitingOutput,    // In the OutputGate.
    kVoted,
  };

  const AttemptId& get_id() const { return priority.attempt_id; }
  bool is_distributed() const { return prepare.participants.size() > 1; }
  bool is_durable() const { return prepare.await_persistence || prepare.is_durable_without_wait; }

  Token token = 0;
  size_t client_index = 0;  // Among its client's requests in the RequestTable.
  // Holds `encoded_prepare`. Empty while that is still in the connection's buffer.
  Bytes message;
  ByteView encoded_prepare;
  Prepare prepare;
  RequestCost cost;
  BudgetCharge charge;
  AccessMasks access_masks;  // The masks of the merged `accesses`.

  Stage stage = Stage::kRunning;
  TimePoint arrival_time;
  TimePoint deadline = TimePoint::max();  // After it, the client revokes or abandons the attempt.
  TimePoint stage_time;
  // The start of its consecutive waits in kAwaitingResource and kAwaitingOutput.
  std::optional<TimePoint> resource_wait_time;
  uint32_t point_wait_count = 0;
  std::optional<PagePopulator> populator;  // Only of a request with many items.
  // The awaited points in kAwaitingPoints; otherwise the dependencies.
  DependencyVector vector;
  std::vector<uint64_t> allocations;
  IndirectReads indirect_reads;
  Bytes reads;

  // For kVoted. A read-only vote has LSN 0.
  Lsn vote_lsn = 0;
  bool is_sealed = false;
  // The decision is a resolver's, which does not wait until the votes are submitted.
  bool is_resolved = false;
};

// Makes `request` independent of the connection's buffer, if it is not yet.
void copy_borrowed_message(Request& request);

// Fills `request` from a vote in the log of `node_id`.
void restore_vote(const NodeState::OpenVote& open_vote, NodeId node_id, Request& request);

// Sets the vector and the vote summary of `reply`, and its data if `include_reads`.
void fill_vote_reply(const Request& vote, NodeId node_id, bool include_reads, Reply& reply);

// Makes the cache misses of all items overlap each other. `prepare` need not be valid.
void prefetch_items(const Prepare& prepare, Image& image);
// Starts loading every range of `request`, and returns whether all are accessible. Resolves its
// indirect reads.
bool load_items(Request& request, Image& image);

// For an allocate item, returns a write of its whole range.
Access get_item_access(const PrepareItem& item);
// Sets the accesses of `request`: of each item, and of each bit in `request.allocations`.
void collect_accesses(Request& request);

void find_failed_compares(const Prepare& prepare, Image& image, std::vector<uint32_t>& positions);

// Stores the allocation results of `votes` in the write items of `request`. Returns false if
// `votes` lacks one.
bool substitute_allocations(Request& request, std::span<const VoteSummary> votes);

// Applies the modifications of `request`, and sets the writes and undo items of `record`.
void apply_modifications(const Request& request, Image& image, CommitRecord& record);
// Returns the changed bytes as a view of the image.
ImageWrite revert_modification(const UndoItem& item, Image& image);

}  // namespace minitx
