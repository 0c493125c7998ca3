#include "bench/compare_loop.h"

namespace minitx::bench {
namespace {

constexpr Duration kMinBackoff = std::chrono::microseconds(100);
constexpr Duration kMaxBackoff = std::chrono::seconds(1);

}  // namespace

void CompareLoopSlot::begin_operation() {
  backoff_limit_ = kMinBackoff;
  execute_update();
}

void CompareLoopSlot::execute_update() {
  is_reading_ = false;
  transaction_.clear();
  for (NodeId node_id = 0; node_id < values_.size(); ++node_id) {
    transaction_.compare(node_id, 0, encode_word(values_[node_id]));
  }
  add_update_items();
  execute();
}

void CompareLoopSlot::execute_read() {
  is_reading_ = true;
  transaction_.clear();
  for (NodeId node_id = 0; node_id < values_.size(); ++node_id) {
    transaction_.read(node_id, 0, kWordBytes);
  }
  execute();
}

void CompareLoopSlot::handle_result(const TransactionResult& result) {
  if (is_reading_) {
    // A read is not an attempt to commit.
    attempt_count_ -= result.attempt_count;
    for (size_t index = 0; index < values_.size(); ++index) {
      values_[index] = decode_word(result.reads[index]);
    }
    return execute_update();
  }
  if (result.committed) {
    handle_commit(result);
    return finish_operation();
  }
  for (const FailedCompare& failure : result.failed_compares) {
    values_[failure.index] = decode_word(failure.actual);
  }
  if (has_timed_out()) return finish_operation({StatusCode::kTimeout, "no attempt committed"});
  if (policy_ == RetryPolicy::kReread) return execute_read();
  if (policy_ != RetryPolicy::kImmediate) replace_session();
  if (policy_ != RetryPolicy::kBackoff) return execute_update();
  const Duration delay(context_.get_random()() % backoff_limit_.count());
  backoff_limit_ = std::min(2 * backoff_limit_, kMaxBackoff);
  context_.get_client().schedule_callback(delay, [this] { execute_read(); });
}

}  // namespace minitx::bench
