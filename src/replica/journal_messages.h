// Messages between a follower and its host's proxy, which syncs and acknowledges batches on the
// follower's behalf, and from that proxy to the primary. docs/replication.md describes them:
//
//   primary             proxy                   follower
//                       <-  JournalRequest
//                       JournalOffer   ->       links the file into its data directory
//                       <-  JournalGrant
//   Append  ->          syncs; forwards later
//   <-  JournalReceipt  <-  JournalRelease      after each sync of its own log
//                       <-  JournalRevocation   before it reports to an election
//                       JournalEnd     ->
#pragma once

#include <string>

#include "protocol/handshake.h"

namespace minitx {

struct JournalRequest {
  static constexpr MessageType kType = 80;
  NodeId node_id = 0;
  std::string data_directory;
  MINITX_FIELDS(node_id, data_directory)
};

// Also follows a JournalEnd, when the proxy has started a new file.
struct JournalOffer {
  static constexpr MessageType kType = 81;
  std::string path;
  MINITX_FIELDS(path)
};

struct JournalGrant {
  static constexpr MessageType kType = 82;
  std::string file_name;
  uint64_t log_id = 0;
  MINITX_FIELDS(file_name, log_id)
};

struct JournalRelease {
  static constexpr MessageType kType = 83;
  Lsn synced_lsn = 0;
  MINITX_FIELDS(synced_lsn)
};

// The proxy closes the stream.
struct JournalRevocation {
  static constexpr MessageType kType = 84;
  MINITX_FIELDS()
};

// Answers each JournalGrant once. The proxy sends no further receipt under that grant.
struct JournalEnd {
  static constexpr MessageType kType = 85;
  // No receipt has exceeded it.
  Lsn last_lsn = 0;
  MINITX_FIELDS(last_lsn)
};

struct JournalReceipt {
  static constexpr MessageType kType = 86;
  // The records in (start_lsn, synced_lsn] are synced. They count once the follower has also synced
  // start_lsn.
  Lsn start_lsn = 0;
  Lsn synced_lsn = 0;
  uint64_t read_round = 0;
  MINITX_COMPACT_FIELDS(start_lsn, synced_lsn, read_round)
};

template <typename Message>
void send_to_proxy(Connection& connection, const Message& message) {
  connection.send_to_proxy(encode(Message::kType, message));
}

}  // namespace minitx
