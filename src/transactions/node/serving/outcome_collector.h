// Drops the outcomes that nobody can ask for any more (S5).
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <utility>

#include "node/serving/primary_context.h"
#include "node/serving/request_table.h"
#include "protocol/node_links.h"

namespace minitx {

// Expires disconnected clients, and asks the other participants for their progress.
class OutcomeCollector {
 public:
  // Treats every client in the state as just disconnected.
  OutcomeCollector(PrimaryContext& context, NodeLinks& links);

  void handle_client_connect(ClientId client_id, Token token);
  void handle_client_disconnect(ClientId client_id);
  // Drops the outcomes of a client that has closed. That does not count as an expiry.
  void release_client(ClientId client_id, const RequestTable& requests);
  // Starts asking for progress if any outcome waits for it. Cheap enough to call per commit.
  void schedule_progress_requests();
  void handle_progress(NodeId node_id, const Progress& message);

 private:
  struct Presence {
    uint32_t connection_count = 0;
    TimePoint expiry_time;  // If connection_count is 0.
  };

  void expire_client(ClientId client_id);
  void schedule_expiry(ClientId client_id);
  void expire_due_clients();
  void send_progress_requests();

  PrimaryContext& context_;
  NodeLinks& links_;
  absl::flat_hash_map<ClientId, Presence> presences_;
  absl::btree_set<std::pair<TimePoint, ClientId>> expiries_;
  Timer expiry_timer_;
  Timer progress_timer_;
  uint32_t round_count_ = 0;
};

}  // namespace minitx
