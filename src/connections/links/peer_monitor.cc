#include "links/peer_monitor.h"

#include <utility>

namespace minitx {
namespace {

constexpr int kPingsPerTimeout = 4;

}  // namespace

PeerMonitor::PeerMonitor(Scheduler& scheduler, Duration timeout, Task send_ping, Task on_change)
    : ping_interval_(timeout / kPingsPerTimeout),
      send_ping_(std::move(send_ping)),
      on_change_(std::move(on_change)),
      detector_(scheduler, timeout, [this] { on_change_(); }),
      ping_timer_(scheduler) {}

void PeerMonitor::start_pings() {
  if (ping_timer_.is_pending()) return;
  detector_.record_progress();
  send_next_ping();
}

void PeerMonitor::stop_pings() {
  ping_timer_.cancel();
  detector_.cancel();
}

void PeerMonitor::record_pong() {
  if (!ping_timer_.is_pending()) return;
  const bool was_silent = is_silent();
  detector_.record_progress();
  if (was_silent) on_change_();
}

void PeerMonitor::send_next_ping() {
  ping_timer_.start_after(ping_interval_, [this] { send_next_ping(); });
  send_ping_();
}

}  // namespace minitx
