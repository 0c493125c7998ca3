#include "node/serving/fair_queue.h"

namespace minitx {
namespace {

// A client's credit per round. Its replies of one round share a frame and a wake-up.
constexpr Duration kQuantum = 100us;

}  // namespace

bool FairQueue::has_requests(ClientId client_id) const {
  const auto found = clients_.find(client_id);
  return found != clients_.end() && !found->second.requests.empty();
}

void FairQueue::push_request(const Entry& request) {
  const auto [entry, is_new] = clients_.try_emplace(request.attempt_id.client_id);
  if (is_new) {
    entry->second.credit = kQuantum;
    round_ids_.push_back(request.attempt_id.client_id);
  }
  entry->second.requests.push(request);
  ++request_count_;
}

FairQueue::Entry FairQueue::pop_request() {
  for (;; round_ids_.pop_front()) {
    const ClientId client_id = round_ids_.front();
    Client& client = clients_.at(client_id);
    if (client.credit <= Duration::zero()) {
      client.credit += kQuantum;
      round_ids_.push_back(client_id);
    } else if (client.requests.empty()) {
      clients_.erase(client_id);
    } else {
      const Entry request = client.requests.top();
      client.requests.pop();
      --request_count_;
      return request;
    }
  }
}

void FairQueue::charge_client(Duration cost) { clients_.at(round_ids_.front()).credit -= cost; }

}  // namespace minitx
