#include "links/peer_monitor.h"

#include <utility>

#include "transport/output_pacer.h"

namespace minitx {
namespace {

constexpr int kPingsPerTimeout = 4;
// The kernel closes the sockets of a process only after it has unmapped its memory, so the samples
// find an exit sooner. With more peers than the limit, there is one sample per ping.
constexpr int kSamplesPerPing = 5;
constexpr size_t kMaxFrequentlySampledPeerCount = 64;

}  // namespace

PeerMonitor::PeerMonitor(Scheduler& scheduler, Duration timeout, LocalPeer local_peer,
                         Task send_ping, Task on_change)
    : scheduler_(scheduler),
      ping_interval_(timeout / kPingsPerTimeout),
      local_peer_(std::move(local_peer)),
      send_ping_(std::move(send_ping)),
      on_change_(std::move(on_change)),
      detector_(scheduler, timeout, [this] { set_state(ServerState::kSilent); }),
      tick_timer_(scheduler) {}

void PeerMonitor::start_pings() {
  if (tick_timer_.is_pending()) return;
  if (local_peer_.read_state) ++*local_peer_.sampled_peer_count;
  detector_.record_progress();
  next_ping_time_ = TimePoint::min();
  run_tick();
}

void PeerMonitor::stop_pings() {
  if (!tick_timer_.is_pending()) return;
  if (local_peer_.read_state) --*local_peer_.sampled_peer_count;
  tick_timer_.cancel();
  detector_.cancel();
  state_ = ServerState::kAlive;
}

void PeerMonitor::record_pong() {
  if (!tick_timer_.is_pending()) return;
  detector_.record_progress();
  set_state(ServerState::kAlive);
}

void PeerMonitor::set_state(ServerState state) {
  if (state_ != ServerState::kExiting && std::exchange(state_, state) != state) on_change_();
}

void PeerMonitor::run_tick() {
  const TimePoint now = scheduler_.get_time();
  // All deadlines are multiples of this, so that the monitors of a thread share its wake-ups.
  const Duration sample_interval = ping_interval_ / kSamplesPerPing;
  if (now >= next_ping_time_) {
    next_ping_time_ = round_up_time(now + ping_interval_ - sample_interval, sample_interval);
    send_ping_();
  }
  const bool is_sampled_frequently =
      local_peer_.read_state && sample_interval > 0s &&
      *local_peer_.sampled_peer_count <= kMaxFrequentlySampledPeerCount;
  tick_timer_.start_at(
      is_sampled_frequently ? round_up_time(now, sample_interval) : next_ping_time_,
      [this] { run_tick(); });
  if (!local_peer_.read_state) return;
  const ProcessState process_state = local_peer_.read_state();
  if (process_state == ProcessState::kRunnable) record_pong();
  if (process_state == ProcessState::kExiting) set_state(ServerState::kExiting);
}

}  // namespace minitx
