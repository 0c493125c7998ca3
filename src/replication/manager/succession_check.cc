#include "manager/succession_check.h"

namespace minitx {
namespace {

// The first probe spares the replicas of a large cluster, and each repetition asks all nodes.
constexpr size_t kFirstNodeCount = 3;
constexpr Duration kRetryDelay = 200ms;

}  // namespace

void SuccessionCheck::run_when_confirmed(std::weak_ptr<bool> lifetime, Task task) {
  waiters_.push_back({probe_id_ + 1, std::move(lifetime), std::move(task)});
  if (!first_timer_.is_pending()) first_timer_.defer([this] { start_probe(kFirstNodeCount); });
}

void SuccessionCheck::start_probe(size_t max_node_count) {
  std::erase_if(waiters_, [](const Waiter& waiter) { return waiter.lifetime.expired(); });
  if (waiters_.empty()) return;
  send_probe_(++probe_id_, max_node_count);
  if (retry_timer_.is_pending()) return;
  retry_timer_.start_after(kRetryDelay, [this] { start_probe(SIZE_MAX); });
}

void SuccessionCheck::confirm_probe(uint64_t probe_id) {
  while (!waiters_.empty() && waiters_.front().min_probe_id <= probe_id) {
    Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    if (!waiter.lifetime.expired()) waiter.task();
  }
  if (waiters_.empty()) retry_timer_.cancel();
}

}  // namespace minitx
