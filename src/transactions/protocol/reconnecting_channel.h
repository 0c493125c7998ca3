// An outgoing connection with the answer timeout, the probes and the backoff of a RetryPolicy.
//
// A server that is only busy keeps the connection for several timeouts, since a new handshake would
// add to its load.
#pragma once

#include "protocol/message_channel.h"
#include "protocol/retry_policy.h"

namespace minitx {

enum class ChannelState : uint8_t {
  kStopped,
  kBackoff,
  kOpening,  // The connection has had no answer.
  kAnswered,
  kProbing,
  kTimedOut,  // Only handle_failure sees this state.
};

class ReconnectingChannel {
 public:
  // The methods may call any method of the channel but its destructor.
  class Owner {
   public:
    virtual ~Owner() = default;
    // Chooses an address, and calls connect and await_answer.
    virtual void open_connection() = 0;
    // An error closes the connection.
    virtual Status handle_message(ByteView message) = 0;
    // The connection has closed in `last_state`. Must open another, or call schedule_retry.
    virtual void handle_failure(const Status& reason, ChannelState last_state) = 0;
    // See RetryPolicy::probe_interval.
    virtual void send_probe() {}
  };

  ReconnectingChannel(const RetryPolicy& policy, Scheduler& scheduler, Network& network,
                      Owner& owner);

  // Replaces the connection. The caller sends the Hello.
  MessageChannel& connect(const std::string& address);
  // Starts the timeout, and the periodic probes. Precondition: the connection is open.
  void await_answer();
  void record_answer();
  // Calls Owner::open_connection after the backoff, divided by `delay_divisor`.
  void schedule_retry(size_t delay_divisor = 1);
  void stop();

  // The backoff and the timeout double once per `address_count` failures.
  void set_address_count(size_t address_count);
  // The failures count from the last reset_failures.
  uint32_t get_failure_count() const { return failure_count_; }
  void reset_failures();

  // The server has announced that it serves, but may have refused this connection just before.
  void expect_stale_refusal() { may_be_stale_ = true; }
  // Opens another connection, and returns true, if the failed one had expect_stale_refusal.
  bool reopen_if_stale();

  ChannelState get_state() const { return state_; }
  const std::string& get_address() const { return address_; }
  MessageChannel& get_channel() { return channel_; }
  bool is_open() const { return channel_.is_open(); }

 private:
  void run_wait_step();
  // Returns how much longer to wait although `timeout` has expired, or zero.
  Duration extend_timeout(Duration timeout);
  void fail_connection(const Status& reason);

  const RetryPolicy policy_;
  Scheduler& scheduler_;
  Network& network_;
  Owner& owner_;
  MessageChannel channel_;
  std::string address_;
  ChannelState state_ = ChannelState::kStopped;
  bool may_be_stale_ = false;
  size_t address_count_ = 1;
  uint32_t failure_count_ = 0;
  // Only the failures by timeout lengthen the next timeout; refusals are prompt answers.
  uint32_t timeout_count_ = 0;
  // The sum of the steps since the last answer. Unlike a clock, it ignores a pause of this process.
  Duration waited_time_{};
  // Set from the expiry of the timeout until an answer or a failure.
  std::unique_ptr<ServerMonitor> monitor_;
  ServerState server_state_ = ServerState::kUnknown;
  Timer timer_;  // Ends the backoff, or a step of the wait.
};

}  // namespace minitx
