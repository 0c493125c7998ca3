// The checks that reject a prepare before it is evaluated.
#pragma once

#include "node/serving/primary_context.h"
#include "node/serving/request.h"
#include "protocol/node_links.h"

namespace minitx {

class Admission {
 public:
  Admission(const PrimaryContext& context, NodeLinks& links) : context_(context), links_(links) {}

  // Returns whether each remote point of a client's `vector` is within kMaxUnconfirmedRecordCount.
  // Asks the nodes of the others for their persisted LSNs.
  bool check_client_points(const DependencyVector& vector);
  // Runs once per request. `queued_bytes` is the memory of the waiting requests and held replies.
  Status check_arrival(const Request& request, size_t queued_bytes) const;
  // Runs before each evaluation: a request takes no locks if it could not be resolved now.
  Status check_peers(const Request& request);

 private:
  const PrimaryContext& context_;
  NodeLinks& links_;
};

}  // namespace minitx
