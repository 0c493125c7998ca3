#include "protocol/reconnecting_channel.h"

#include "base/errors.h"

namespace minitx {
namespace {

// The proxies have this fraction of the timeout to report that the server is alive.
constexpr int kMonitorDelayDivisor = 4;
constexpr int kMaxBusyTimeoutFactor = 16;

}  // namespace

ReconnectingChannel::ReconnectingChannel(const RetryPolicy& policy, Scheduler& scheduler,
                                         Network& network, Owner& owner)
    : policy_(policy),
      scheduler_(scheduler),
      network_(network),
      owner_(owner),
      channel_(
          [this](ByteView message) {
            if (const Status status = owner_.handle_message(message); !status.ok()) {
              fail_connection(status);
            }
            return true;
          },
          [this] { fail_connection(channel_.get_close_reason()); }),
      timer_(scheduler) {}

MessageChannel& ReconnectingChannel::connect(const std::string& address) {
  state_ = ChannelState::kOpening;
  may_be_stale_ = false;
  monitor_.reset();
  address_ = address;
  channel_.connect(network_, address_);
  return channel_;
}

void ReconnectingChannel::await_answer() {
  waited_time_ = {};
  run_wait_step();
}

void ReconnectingChannel::run_wait_step() {
  const Duration timeout = policy_.get_timeout(timeout_count_ / address_count_);
  if (waited_time_ >= timeout) {
    if (const Duration extension = extend_timeout(timeout); extension > 0s) {
      waited_time_ += extension;
      return timer_.start_after(extension, [this] { run_wait_step(); });
    }
    ++timeout_count_;
    state_ = ChannelState::kTimedOut;
    return fail_connection(
        make_error(StatusCode::kUnavailable, "no answer: timeout_ms={}", timeout / 1ms));
  }
  if (state_ == ChannelState::kAnswered) state_ = ChannelState::kProbing;
  const bool is_periodic = policy_.probe_interval != Duration::zero();
  const Duration step = is_periodic ? policy_.probe_interval : timeout;
  waited_time_ += step;
  timer_.start_after(step, [this] { run_wait_step(); });
  if (is_periodic) owner_.send_probe();
}

Duration ReconnectingChannel::extend_timeout(Duration timeout) {
  if (monitor_ == nullptr) {
    server_state_ = ServerState::kUnknown;
    monitor_ =
        network_.monitor_server(address_, [this](ServerState state) { server_state_ = state; });
    if (monitor_ == nullptr) return 0s;
  } else if (server_state_ != ServerState::kAlive ||
             waited_time_ >= kMaxBusyTimeoutFactor * policy_.initial_timeout) {
    return 0s;
  }
  return timeout / kMonitorDelayDivisor;
}

void ReconnectingChannel::record_answer() {
  monitor_.reset();
  state_ = ChannelState::kAnswered;
  waited_time_ = {};
  if (policy_.probe_interval == Duration::zero()) timer_.cancel();
}

void ReconnectingChannel::fail_connection(const Status& reason) {
  monitor_.reset();
  channel_.close();
  owner_.handle_failure(reason, std::exchange(state_, ChannelState::kBackoff));
}

void ReconnectingChannel::schedule_retry(size_t delay_divisor) {
  const Duration delay = policy_.draw_delay(scheduler_, failure_count_++ / address_count_);
  timer_.start_after(delay / delay_divisor, [this] { owner_.open_connection(); });
}

void ReconnectingChannel::stop() {
  state_ = ChannelState::kStopped;
  monitor_.reset();
  channel_.close();
  timer_.cancel();
}

void ReconnectingChannel::set_address_count(size_t address_count) {
  address_count_ = address_count;
  timeout_count_ = 0;
}

void ReconnectingChannel::reset_failures() {
  may_be_stale_ = false;
  failure_count_ = timeout_count_ = 0;
}

bool ReconnectingChannel::reopen_if_stale() {
  if (!may_be_stale_) return false;
  owner_.open_connection();
  return true;
}

}  // namespace minitx
