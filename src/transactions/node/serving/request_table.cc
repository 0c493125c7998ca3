#include "node/serving/request_table.h"

#include <algorithm>

namespace minitx {
namespace {

size_t get_buffer_bytes(const Request& request) {
  return request.message.capacity() + request.reads.capacity();
}

}  // namespace

Request& RequestTable::start_request() {
  if (!scratch_request_) scratch_request_ = pool_.take_object();
  Request& request = *scratch_request_;
  request.stage = Request::Stage::kRunning;
  request.point_wait_count = 0;
  request.populator.reset();
  request.message.clear();
  request.allocations.clear();
  request.indirect_reads.clear_ranges();
  request.reads.clear();
  request.vote_lsn = 0;
  request.is_sealed = false;
  request.is_batched = false;
  request.leader_start_time.reset();
  return request;
}

void RequestTable::retain_request(Request& request) {
  if (&request != scratch_request_.get()) return;
  copy_borrowed_message(request);
  const size_t request_bytes = request.cost.memory_bytes;
  memory_bytes_ += request_bytes;
  client_bytes_[request.get_id().client_id] += request_bytes;
  requests_.emplace(request.get_id(), std::move(scratch_request_));
}

void RequestTable::remove_request(Request& request) {
  request.access_masks.clear();
  if (&request == scratch_request_.get()) {
    if (get_buffer_bytes(request) > kMaxPooledBufferBytes) scratch_request_.reset();
    return;
  }
  const size_t request_bytes = request.cost.memory_bytes;
  memory_bytes_ -= request_bytes;
  const auto client = client_bytes_.find(request.get_id().client_id);
  client->second -= request_bytes;
  if (client->second == 0) client_bytes_.erase(client);
  const auto found = requests_.find(request.get_id());
  pool_.recycle_object(std::move(found->second), get_buffer_bytes(request));
  requests_.erase(found);
}

size_t RequestTable::get_memory_bytes(ClientId client_id) const {
  const auto found = client_bytes_.find(client_id);
  return found == client_bytes_.end() ? 0 : found->second;
}

bool RequestTable::has_update(ClientId client_id) const {
  return std::any_of(requests_.lower_bound({client_id, 0}),
                     requests_.upper_bound({client_id, UINT64_MAX}),
                     [](const auto& entry) { return entry.second->prepare.is_update; });
}

Request* RequestTable::find_request(const AttemptId& attempt_id) const {
  const auto found = requests_.find(attempt_id);
  return found == requests_.end() ? nullptr : found->second.get();
}

std::vector<AttemptId> RequestTable::get_attempt_ids() const {
  std::vector<AttemptId> attempt_ids;
  attempt_ids.reserve(requests_.size());
  for (const auto& [attempt_id, request] : requests_) attempt_ids.push_back(attempt_id);
  return attempt_ids;
}

std::vector<AttemptId> RequestTable::get_attempt_ids(ClientId client_id, Token token) const {
  std::vector<AttemptId> attempt_ids;
  for (auto entry = requests_.lower_bound({client_id, 0});
       entry != requests_.end() && entry->first.client_id == client_id; ++entry) {
    if (entry->second->token == token) attempt_ids.push_back(entry->first);
  }
  return attempt_ids;
}

}  // namespace minitx
