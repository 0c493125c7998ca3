// Owns the requests that wait or hold locks on a primary.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/object_pool.h"
#include "node/serving/request.h"

namespace minitx {

// A request that finishes on arrival never enters the index, and its memory is reused.
class RequestTable {
 public:
  using Index = absl::btree_map<AttemptId, std::unique_ptr<Request>>;

  // Returns the scratch request, reset except for the capacity of its buffers. It stays valid
  // until the next call, or, once retained, until it is removed.
  Request& start_request();
  // Adds the scratch request to the index; does nothing for one that is already there.
  void retain_request(Request& request);
  // Invalidates `request`, which may be the scratch request.
  void remove_request(Request& request);

  Request* find_request(const AttemptId& attempt_id) const;
  // By attempt id. To remove requests during an iteration, use get_attempt_ids.
  const Index& get_index() const { return requests_; }
  // Both in ascending order.
  std::vector<AttemptId> get_attempt_ids() const;
  std::vector<AttemptId> get_attempt_ids(ClientId client_id, Token token) const;
  bool has_update(ClientId client_id) const;
  size_t get_request_count() const { return requests_.size(); }
  size_t get_memory_bytes() const { return memory_bytes_; }
  size_t get_memory_bytes(ClientId client_id) const;

 private:
  Index requests_;
  std::unique_ptr<Request> scratch_request_;
  ObjectPool<Request> pool_;
  size_t memory_bytes_ = 0;
  absl::flat_hash_map<ClientId, size_t> client_bytes_;  // No value is 0.
};

}  // namespace minitx
