#include "control/wait_kind.h"

namespace minitx {

std::string_view get_wait_kind_name(WaitKind kind) {
  switch (kind) {
    case WaitKind::kElection:
      return "election";
    case WaitKind::kCommitStall:
      return "commit_stall";
    case WaitKind::kNoFollowers:
      return "no_followers";
    case WaitKind::kAbsentReplica:
      return "absent_replica";
    case WaitKind::kAbsentWitness:
      return "absent_witness";
    case WaitKind::kLostCopies:
      return "lost_copies";
    case WaitKind::kOldCopies:
      return "old_copies";
    case WaitKind::kDivergedCopies:
      return "diverged_copies";
    case WaitKind::kDataLoss:
      return "data_loss";
    case WaitKind::kNoBallots:
      return "no_ballots";
    case WaitKind::kNotJoined:
      return "not_joined";
    case WaitKind::kNone:
      break;
  }
  return "none";
}

bool is_transient(WaitKind kind) { return kind < WaitKind::kAbsentReplica; }

}  // namespace minitx
