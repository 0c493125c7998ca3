// Owns the requests that wait or hold locks on a primary.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/object_pool.h"
#include "node/serving/request.h"

namespace minitx {

// A request that finishes on arrival never enters the index, and its memory is reused.
class RequestTable {
 public:
  // Returns the scratch request, reset except for the capacity of its buffers. It stays valid
  // until the next call, or, once retained, until it is removed.
  Request& start_request();
  // Adds the scratch request to the index; does nothing for one that is already there.
  void retain_request(Request& request);
  // Invalidates `request`, which may be the scratch request.
  void remove_request(Request& request);

  Request* find_request(const AttemptId& attempt_id) const;
  // Both by attempt id. To remove requests during an iteration, use get_attempt_ids.
  std::vector<Request*> list_requests(Request::Stage stage) const;
  std::vector<Request*> list_client_requests(ClientId client_id) const;
  // Both in ascending order.
  std::vector<AttemptId> get_attempt_ids() const;
  std::vector<AttemptId> get_attempt_ids(ClientId client_id, Token token) const;
  bool has_update(ClientId client_id) const;
  size_t get_request_count() const { return requests_.size(); }
  size_t get_memory_bytes() const { return memory_bytes_; }
  size_t get_memory_bytes(ClientId client_id) const;

 private:
  struct Client {
    size_t memory_bytes = 0;
    absl::InlinedVector<Request*, 2> requests;  // By Request::client_index. Never empty.
  };

  absl::flat_hash_map<AttemptId, std::unique_ptr<Request>> requests_;
  absl::flat_hash_map<ClientId, Client> clients_;
  std::unique_ptr<Request> scratch_request_;
  ObjectPool<Request> pool_;
  size_t memory_bytes_ = 0;
};

}  // namespace minitx
