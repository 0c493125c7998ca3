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
  struct Entry {
    TimePoint deadline;
    AttemptId attempt_id;
    Token token = 0;
  };

  bool is_empty() const { return request_count_ == 0; }
  bool has_requests(ClientId client_id) const;
  void push_request(const Entry& request);
  // Precondition: !is_empty().
  Entry pop_request();
  // Charges the client of the last popped request.
  void charge_client(Duration cost);

 private:
  struct IsLater {
    bool operator()(const Entry& first, const Entry& second) const {
      return first.deadline != second.deadline
                 ? first.deadline > second.deadline
                 : first.attempt_id.sequence > second.attempt_id.sequence;
    }
  };
  struct Client {
    std::priority_queue<Entry, absl::InlinedVector<Entry, 4>, IsLater> requests;
    // It may run while this is positive. A client without requests stays until its debt is paid.
    Duration credit{};
  };

  absl::flat_hash_map<ClientId, Client> clients_;
  std::deque<ClientId> round_ids_;  // The keys of clients_. The first is the current client.
  size_t request_count_ = 0;
};

}  // namespace minitx
