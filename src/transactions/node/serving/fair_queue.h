// Queued requests, shared fairly between their clients.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <queue>
#include <vector>

#include "env/scheduler.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// Deficit round robin: each client with requests gets the same CPU time, whatever their number and
// size. A client's own requests run by deadline, so the later steps of an operation precede the
// first step of a newer one.
class FairQueue {
 public:
  bool is_empty() const { return request_count_ == 0; }
  bool has_requests(ClientId client_id) const;
  void push_request(const AttemptId& attempt_id, TimePoint deadline);
  // Precondition: !is_empty().
  AttemptId pop_request();
  // Charges the client of the last popped request.
  void charge_client(Duration cost);

 private:
  struct Client {
    using Entry = std::pair<TimePoint, uint64_t>;  // A deadline and a sequence.
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> requests;
    // It may run while this is positive. A client without requests stays until its debt is paid.
    Duration credit{};
  };

  absl::flat_hash_map<ClientId, Client> clients_;
  std::deque<ClientId> round_ids_;  // The keys of clients_. The first is the current client.
  size_t request_count_ = 0;
};

}  // namespace minitx
