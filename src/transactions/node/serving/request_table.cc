#include "node/serving/request_table.h"

#include <algorithm>

#include "base/sorted_keys.h"

namespace minitx {
namespace {

// A buffer of a retained request has at most this much capacity beyond twice its size.
constexpr size_t kMaxUnusedBytes = 1024;

// Calls `visitor` with each buffer whose size a client controls, and to which no view refers.
template <typename RequestType, typename Visitor>
void visit_buffers(RequestType& request, Visitor visitor) {
  visitor(request.reads);
  visitor(request.accesses);
  visitor(request.allocations);
  visitor(request.vector);
  visitor(request.prepare.items);
  visitor(request.prepare.substitutions);
  visitor(request.prepare.participants);
  visitor(request.prepare.vector);
  visitor(request.prepare.confirmation.open_sequences);
}

size_t get_buffer_bytes(const Request& request) {
  size_t byte_count = request.message.capacity();
  visit_buffers(request,
                [&](const auto& buffer) { byte_count += buffer.capacity() * sizeof(buffer[0]); });
  return byte_count;
}

// RequestCost::memory_bytes counts sizes, but a reused object has the capacities of earlier
// requests.
void release_unused_capacity(Request& request) {
  const auto shrink_buffer = [](auto& buffer, size_t size) {
    if (buffer.capacity() > 2 * size + kMaxUnusedBytes / sizeof(buffer[0])) buffer.shrink_to_fit();
  };
  visit_buffers(request, [&](auto& buffer) { shrink_buffer(buffer, buffer.size()); });
  if (request.message.empty()) shrink_buffer(request.message, request.encoded_prepare.size());
}

}  // namespace

Request& RequestTable::start_request() {
  if (!scratch_request_) scratch_request_ = pool_.take_object();
  Request& request = *scratch_request_;
  request.stage = Request::Stage::kRunning;
  request.point_wait_count = 0;
  request.resource_wait_time.reset();
  request.populator.reset();
  request.accesses.clear();
  request.message.clear();
  request.allocations.clear();
  request.indirect_reads.clear_ranges();
  request.reads.clear();
  request.vote_lsn = 0;
  request.is_sealed = false;
  request.is_resolved = false;
  request.is_batched = false;
  request.leader_start_time.reset();
  return request;
}

void RequestTable::retain_request(Request& request) {
  if (&request != scratch_request_.get()) return;
  release_unused_capacity(request);
  copy_borrowed_message(request);
  const size_t request_bytes = request.cost.memory_bytes;
  memory_bytes_ += request_bytes;
  Client& client = clients_[request.get_id().client_id];
  client.memory_bytes += request_bytes;
  request.client_index = client.requests.size();
  client.requests.push_back(&request);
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
  const auto entry = clients_.find(request.get_id().client_id);
  Client& client = entry->second;
  client.memory_bytes -= request_bytes;
  client.requests[request.client_index] = client.requests.back();
  client.requests.back()->client_index = request.client_index;
  client.requests.pop_back();
  if (client.requests.empty()) clients_.erase(entry);
  const auto found = requests_.find(request.get_id());
  pool_.recycle_object(std::move(found->second), get_buffer_bytes(request));
  requests_.erase(found);
}

size_t RequestTable::get_memory_bytes(ClientId client_id) const {
  const auto found = clients_.find(client_id);
  return found == clients_.end() ? 0 : found->second.memory_bytes;
}

bool RequestTable::has_update(ClientId client_id) const {
  return std::ranges::any_of(list_client_requests(client_id),
                             [](const Request* request) { return request->prepare.is_update; });
}

Request* RequestTable::find_request(const AttemptId& attempt_id) const {
  const auto found = requests_.find(attempt_id);
  return found == requests_.end() ? nullptr : found->second.get();
}

std::vector<Request*> RequestTable::list_requests(Request::Stage stage) const {
  std::vector<Request*> requests;
  for (const auto& [attempt_id, request] : requests_) {
    if (request->stage == stage) requests.push_back(request.get());
  }
  std::ranges::sort(requests, {}, &Request::get_id);
  return requests;
}

std::vector<Request*> RequestTable::list_client_requests(ClientId client_id) const {
  const auto found = clients_.find(client_id);
  if (found == clients_.end()) return {};
  std::vector<Request*> requests(found->second.requests.begin(), found->second.requests.end());
  std::ranges::sort(requests, {}, &Request::get_id);
  return requests;
}

std::vector<AttemptId> RequestTable::get_attempt_ids() const { return get_sorted_keys(requests_); }

std::vector<AttemptId> RequestTable::get_attempt_ids(ClientId client_id, Token token) const {
  std::vector<AttemptId> attempt_ids;
  for (const Request* request : list_client_requests(client_id)) {
    if (request->token == token) attempt_ids.push_back(request->get_id());
  }
  return attempt_ids;
}

}  // namespace minitx
