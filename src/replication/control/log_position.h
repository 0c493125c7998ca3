// The identity of a prefix of a node's log. A primary whose memory is reverted uses LSNs again, and
// so forks the log of its term. Equal LSNs therefore name equal logs only with equal digests (I3).
#pragma once

#include <xxhash.h>

#include <string_view>

#include "protocol/failure_log.h"

namespace minitx {

// Never 0, which stands for an unknown digest.
using LogDigest = uint32_t;

inline bool are_different_digests(LogDigest left, LogDigest right) {
  return left != 0 && right != 0 && left != right;
}

struct LogPosition {
  Lsn lsn = 0;
  // The digest of the record that starts the ballot of `lsn`, which has the term id.
  LogDigest term_digest = 0;
  // The digest of the records of that ballot up to `lsn`.
  LogDigest digest = 0;
  bool operator==(const LogPosition&) const = default;
  MINITX_FIELDS(lsn, term_digest, digest)
};

// Stands for a replica's address. It is never 0.
using ReplicaId = uint32_t;

inline ReplicaId compute_replica_id(std::string_view address) {
  return static_cast<ReplicaId>(XXH3_64bits(address.data(), address.size())) | 1;
}

// The position of a persisted record.
struct PersistedPosition {
  LogPosition position;
  // The replica that has reported the position and remembers it beyond its checkpoints, or 0.
  ReplicaId replica_id = 0;
  bool operator==(const PersistedPosition&) const = default;
  MINITX_FIELDS(position, replica_id)
};

// Returns whether the replica at `address` was the primary that appended the record at `lsn`. If
// logs differ at that record, this replica was reverted, and its log proves nothing. The records of
// any other log may be persisted, since their author has synced them too.
inline bool is_author(const FailureLog& failure_log, NodeId node_id, std::string_view address,
                      Lsn lsn) {
  const FailureEntry* entry = failure_log.find_entry(node_id, get_lsn_ballot(lsn));
  return entry != nullptr && entry->primary_address == address;
}

}  // namespace minitx
