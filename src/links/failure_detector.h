// The failure detector of one link, which all its streams share. See journal/failure-detection.md.
//
// Every received frame counts as an answer, so a busy link needs no ping, and a queue in front of
// a pong is no silence. Time is counted in ticks, of which a pause of this process consumes one.
#pragma once

#include <optional>
#include <utility>

#include "env/network.h"
#include "env/scheduler.h"

namespace minitx {

struct LinkTimeouts {
  // An unmonitored link that has sent a frame and received none in this interval sends a ping.
  Duration ping_interval = 500ms;
  // Any link fails once a ping has been unanswered for this many intervals.
  uint32_t max_silent_interval_count = 2;

  Duration get_failure_timeout() const { return ping_interval * max_silent_interval_count; }
};

class FailureDetector {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void send_ping() = 0;
    virtual PeerState read_peer_state() = 0;
    // is_silent has changed, and not because of stop_monitoring.
    virtual void handle_silence_change() = 0;
    // has_timed_out has become true. May destroy the detector.
    virtual void handle_timeout() = 0;
  };

  // Without `timeouts`, a silent peer never times out. `observer` must outlive the detector.
  FailureDetector(Scheduler& scheduler, std::optional<LinkTimeouts> timeouts, Observer& observer);

  // For a message that the peer must answer, as it would a ping.
  void await_answer();
  // Not for a ping or a pong.
  void record_sent_frame() {
    if (!std::exchange(has_unanswered_frame_, true) && !timer_.is_pending()) schedule_tick();
  }
  void record_received_frame(bool is_pong) {
    period_frame_count_ += !is_pong;
    has_unanswered_frame_ = false;
    has_received_frame_ = true;
    if (silence_) end_silence();
  }

  // Until stop_monitoring, the peer is pinged whether or not the link sends, and becomes silent
  // after a fraction of `primary_timeout`. Does nothing if the monitoring has started.
  void start_monitoring(Duration primary_timeout);
  void stop_monitoring();

  bool is_silent() const { return is_silent_; }
  Duration get_silence() const { return silence_.value_or(Duration::zero()); }
  bool has_timed_out() const {
    return timeouts_ && get_silence() >= timeouts_->get_failure_timeout();
  }

 private:
  bool is_monitoring() const { return tick_interval_ != Duration::zero(); }
  void schedule_tick();
  void run_tick();
  // Returns whether the peer is due a ping, if it has answered the earlier ones.
  bool update_period();
  bool check_silence();
  void end_silence();

  // The members that every frame touches come first.
  bool has_unanswered_frame_ = false;
  bool has_received_frame_ = false;  // Since the last tick.
  uint32_t period_frame_count_ = 0;
  std::optional<Duration> silence_;  // Since the first unanswered ping.
  Timer timer_;

  Scheduler& scheduler_;
  const std::optional<LinkTimeouts> timeouts_;
  Observer& observer_;
  Duration tick_interval_{};  // Zero unless the peer is monitored.
  TimePoint period_end_time_;
  bool is_busy_ = false;
  bool is_silent_ = false;
  // The latest part of silence_, in which the peer was stopped.
  Duration stopped_time_{};
};

}  // namespace minitx
