#include "mount/attribute_delivery.h"

namespace minitx::mount {
namespace {

// The time that a thread gets to process a reply, if it sends no further request.
constexpr auto kReplyTimeout = std::chrono::milliseconds(100);
// Covers the replies to the last write, to the lookup or lock request, and to the getattr.
constexpr auto kDeliveryTimeout = 3 * kReplyTimeout;

}  // namespace

bool AttributeDelivery::start_delivery(pid_t thread_id) {
  record_request(thread_id);
  if (!is_needed_) return false;
  if (!is_running()) awaits_getattr_.clear();
  awaits_getattr_[thread_id] = true;
  end_time_ = Clock::now() + kDeliveryTimeout;
  return true;
}

bool AttributeDelivery::awaits_getattr(pid_t thread_id) const {
  return is_running() && awaits_getattr_.contains(thread_id) && awaits_getattr_.at(thread_id);
}

void AttributeDelivery::record_getattr_reply(pid_t thread_id) {
  if (!awaits_getattr(thread_id)) return;
  is_needed_ = false;
  awaits_getattr_[thread_id] = false;
  end_time_ = Clock::now() + kReplyTimeout;
}

void AttributeDelivery::record_request(pid_t thread_id) {
  awaits_getattr_.erase(thread_id);
  if (thread_id == writer_thread_id_ && thread_id != 0) write_end_time_ = {};
}

void AttributeDelivery::record_write_request(pid_t thread_id) {
  // All threads of other PID namespaces have id 0.
  if (thread_id != 0) record_request(thread_id);
  write_end_time_ = {};
}

void AttributeDelivery::record_write_reply(pid_t thread_id) {
  writer_thread_id_ = thread_id;
  write_end_time_ = Clock::now() + kReplyTimeout;
}

}  // namespace minitx::mount
