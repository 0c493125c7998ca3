// The failure detector of one link, which all its monitor streams share.
#pragma once

#include "env/server_monitor.h"
#include "links/process_state.h"
#include "protocol/silence_detector.h"

namespace minitx {

// A peer on the proxy's own host.
struct LocalPeer {
  ProcessStateReader read_state;  // May be null.
  // The number of running monitors of the thread that have a read_state.
  size_t* sampled_peer_count = nullptr;
};

// Only a pong, bulk data, which flow control bounds, or a runnable process counts as progress, so a
// cut in either direction is a silence. A ping does not wait for the previous pong, so a long round
// trip or queue is none.
class PeerMonitor {
 public:
  // `on_change` runs after each change of get_state, except that of stop_pings.
  PeerMonitor(Scheduler& scheduler, Duration timeout, LocalPeer local_peer, Task send_ping,
              Task on_change);
  ~PeerMonitor() { stop_pings(); }

  // Does nothing if the pings have started.
  void start_pings();
  void stop_pings();
  void record_pong();
  // Never kUnknown.
  ServerState get_state() const { return state_; }

 private:
  void run_tick();
  void set_state(ServerState state);

  Scheduler& scheduler_;
  const Duration ping_interval_;
  LocalPeer local_peer_;
  Task send_ping_;
  Task on_change_;
  ServerState state_ = ServerState::kAlive;
  TimePoint next_ping_time_;
  SilenceDetector detector_;
  Timer tick_timer_;
};

}  // namespace minitx
