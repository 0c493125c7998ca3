// The checks that reject a prepare before it is evaluated.
#pragma once

#include "node/serving/primary_context.h"
#include "node/serving/request.h"
#include "protocol/node_links.h"

namespace minitx {

// The memory of the requests that wait or hold locks, and of the held replies.
struct MemoryUsage {
  size_t node_bytes = 0;
  size_t client_bytes = 0;
};

class Admission {
 public:
  Admission(const PrimaryContext& context, NodeLinks& links) : context_(context), links_(links) {}

  // Returns whether each remote point of a client's `vector` is within kMaxUnconfirmedRecordCount.
  // Asks the nodes of the others for their persisted LSNs.
  bool check_client_points(const DependencyVector& vector);
  // Adds to the vector of a client's `decision` the other votes that are not known to be persisted,
  // so that the commit stays speculative (S17). Returns false if one of them has an unknown ballot.
  bool add_unproven_votes(const Request& vote, Decision& decision) const;
  // Runs once per request.
  Status check_arrival(const Request& request, const MemoryUsage& usage) const;
  // Runs before each evaluation. A request takes no locks after its deadline, or if it could not be
  // resolved now.
  Status check_run(const Request& request);
  // Fails if the collected dependencies include a commit that a data loss has left undecidable
  // (S15).
  Status check_dependencies(const Request& request) const;
  // Runs before the vote or the commit of an update, and bounds NodeState::get_retained_bytes.
  Status check_retention(const Request& request) const;

 private:
  const PrimaryContext& context_;
  NodeLinks& links_;
};

}  // namespace minitx
