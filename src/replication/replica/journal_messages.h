// Messages between a follower and its host's proxy, which syncs and acknowledges batches on the
// follower's behalf, and from that proxy to the primary. docs/host-journal.md describes them:
//
//   primary             proxy                    follower
//                       <-  JournalRequest
//                       JournalOffer    ->       links the file into its data directory
//                       <-  JournalGrant
//   Append  ->          syncs it
//   <-  JournalReceipt
//                       Append, JournalProgress -> later, many at once
//                       <-  JournalRelease       after each sync of its own log
//                       <-  JournalRevocation    before it reports to an election
//                       JournalEnd      ->
//                       <-  JournalRetirement    once its data directory needs no entry
#pragma once

#include <string>

#include "control/log_position.h"
#include "env/quorum_check.h"
#include "protocol/handshake.h"

namespace minitx {

struct JournalRequest {
  static constexpr MessageType kType = 90;
  NodeId node_id = 0;
  std::string data_directory;
  // From the offer until its JournalRetirement, the data directory may refer to the file.
  uint64_t grant_id = 0;
  MINITX_FIELDS(node_id, data_directory, grant_id)
};

// Answers a JournalRequest once a file is ready. See JournalReference for the fields.
struct JournalOffer {
  static constexpr MessageType kType = 91;
  std::string path;
  uint64_t file_id = 0;
  uint64_t ring_bytes = 0;
  uint64_t synced_position = 0;
  MINITX_FIELDS(path, file_id, ring_bytes, synced_position)
};

struct JournalGrant {
  static constexpr MessageType kType = 92;
  uint64_t file_id = 0;
  uint64_t grant_id = 0;
  MINITX_FIELDS(file_id, grant_id)
};

struct JournalRelease {
  static constexpr MessageType kType = 93;
  Lsn synced_lsn = 0;
  LogDigest digest = 0;
  MINITX_FIELDS(synced_lsn, digest)
};

// Requests the held batches and a JournalProgress.
struct JournalFlush {
  static constexpr MessageType kType = 94;
  uint64_t flush_id = 0;
  MINITX_FIELDS(flush_id)
};

// Follows every batch that has had a receipt so far.
struct JournalProgress {
  static constexpr MessageType kType = 95;
  uint64_t synced_position = 0;
  uint64_t flush_id = 0;  // The latest that the proxy has received.
  MINITX_FIELDS(synced_position, flush_id)
};

// Ends the grant, or declines an offer.
struct JournalRevocation {
  static constexpr MessageType kType = 96;
  MINITX_FIELDS()
};

// Answers each JournalGrant at most once. It follows every batch that has had a receipt, and the
// proxy sends no further receipt under that grant.
struct JournalEnd {
  static constexpr MessageType kType = 97;
  MINITX_FIELDS()
};

// The entries of an ended grant may be overwritten. Its stream may have closed by then.
struct JournalRetirement {
  static constexpr MessageType kType = 98;
  uint64_t grant_id = 0;
  MINITX_FIELDS(grant_id)
};

struct JournalReceipt {
  static constexpr MessageType kType = 99;
  // The follower's data directory durably holds the log up to here.
  Lsn synced_lsn = 0;
  // The follower was not fenced when this round arrived.
  uint64_t read_round = 0;
  // What the follower published after that sync and that arrival. The receipt counts only if this
  // is the tag that the primary knows, as for a read that a client's proxy confirms.
  BallotTag ballot_tag = 0;
  // The Append::sent_lsn of `read_round`. The primary may have been reverted since it sent that.
  Lsn round_lsn = 0;
  MINITX_FIELDS(synced_lsn, read_round, ballot_tag, round_lsn)
};

}  // namespace minitx
