// Converts between a CommitRecord and a VoteCommitRecord, so that a log holds large data once.
#pragma once

#include "node/state/records.h"

namespace minitx {

// Less data is not worth a second decoding of the vote on every replica.
inline constexpr size_t kMinOmittedBytes = 512;

// Sets `record.item_positions`, and removes those writes from `record.commit`. Returns whether
// there are any. Precondition: the writes are those of `prepare` in item order, one per allocated
// bit.
bool omit_vote_writes(const Prepare& prepare, VoteCommitRecord& record);

// The inverse. The added writes point into `encoded_vote`, a VoteRecord. Returns false if `record`
// does not match it. Overwrites `prepare`, whose capacity it reuses.
[[nodiscard]] bool restore_vote_writes(ByteView encoded_vote, Prepare& prepare,
                                       VoteCommitRecord& record);

}  // namespace minitx
