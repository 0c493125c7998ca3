// The failure detector of one link, which all its monitored streams share.
#pragma once

#include "protocol/silence_detector.h"

namespace minitx {

// Only a pong or bulk data, which flow control bounds, counts as progress, so a cut in either
// direction is a silence. A ping does not wait for the previous pong, so a long round trip or queue
// is none.
class PeerMonitor {
 public:
  // `on_change` runs after each change of is_silent, except that of stop_pings.
  PeerMonitor(Scheduler& scheduler, Duration timeout, Task send_ping, Task on_change);

  // Does nothing if the pings have started.
  void start_pings();
  void stop_pings();
  void record_pong();
  bool is_silent() const { return ping_timer_.is_pending() && !detector_.is_waiting(); }

 private:
  void send_next_ping();

  const Duration ping_interval_;
  Task send_ping_;
  Task on_change_;
  SilenceDetector detector_;
  Timer ping_timer_;
};

}  // namespace minitx
