// backup.json, which describes a backup. It is written last, so it also marks the backup complete.
#pragma once

#include <string>
#include <vector>

#include "base/lsn.h"
#include "config/cluster_config.h"
#include "minitx/status.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// A vote that is open at the cut, with the outcome that its node logged after the cut.
struct CatalogVote {
  AttemptId attempt_id;
  bool is_committed = false;
};

struct CatalogNode {
  uint64_t size_bytes = 0;
  Lsn last_lsn = 0;
  // In the order of their attempt ids.
  std::vector<CatalogVote> open_votes;
};

struct Catalog {
  ClusterId cluster_id = 0;
  // Every node's copy has exactly this many failure entries.
  FailureEpoch failure_epoch = 0;
  // When the cut was taken, in RFC 3339 form.
  std::string time;
  std::vector<CatalogNode> nodes;
  // False for version 1, written by releases up to 0.2.1, whose nodes list no open_votes.
  bool has_vote_outcomes = true;
};

// Returns the data directory that holds the copy of `node_id`.
std::string get_node_directory(const std::string& backup_directory, NodeId node_id);

// Returns a hash of the catalog, which is never 0. Failure epochs and times can repeat.
uint64_t compute_backup_id(const Catalog& catalog);

Status save_catalog(const Catalog& catalog, const std::string& backup_directory);
// Fails with kNotFound if the backup is incomplete, or kCorruption.
StatusOr<Catalog> load_catalog(const std::string& backup_directory);

}  // namespace minitx
