// Tells the participants of a wide commit when it is durable.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/node_links.h"
#include "protocol/point_waiters.h"

namespace minitx {

// The client follows a commit's points anyway, so k messages replace the k(k-1) watches between its
// participants. A notice that is never sent only delays them; see DurableNotice.
class DurabilityAnnouncer {
 public:
  DurabilityAnnouncer(const DurabilityTable& durability, NodeLinks& links)
      : durability_(durability), links_(links) {}

  // Call after sending `decision`, a commit of an update. The caller watches its points.
  void add_commit(const Decision& decision);
  void handle_persisted_lsn(NodeId node_id, Lsn lsn);
  void handle_failure_entries();

 private:
  struct Commit {
    std::vector<NodeId> node_ids;
    DependencyVector vector;
  };

  // Precondition: the commit is not in waiters_.
  void await_next_point(uint64_t sequence);

  const DurabilityTable& durability_;
  NodeLinks& links_;
  absl::btree_map<uint64_t, Commit> commits_;  // By sequence.
  PointWaiters<uint64_t> waiters_;
};

}  // namespace minitx
