#include "replica/primary_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace minitx {
namespace {

// Progress within this fraction of primary_timeout is more recent than any reported silence.
constexpr int kRecentProgressDivisor = 8;

}  // namespace

PrimaryDetector::PrimaryDetector(const ReplicaOptions& options, Scheduler& scheduler,
                                 Network& network, Task on_change)
    : options_(options),
      scheduler_(scheduler),
      network_(network),
      on_change_(std::move(on_change)),
      silence_detector_(scheduler, options.primary_timeout, [this] {
        spdlog::warn("the primary is silent: address={} timeout_ms={}", primary_address_,
                     silence_detector_.get_timeout() / 1ms);
        on_change_();
      }) {}

void PrimaryDetector::start_monitoring(const std::string& primary_address) {
  primary_address_ = primary_address;
  monitor_ =
      network_.monitor_server(primary_address, [this](ServerState state) { handle_report(state); });
}

void PrimaryDetector::stop_monitoring() {
  monitor_.reset();
  progress_time_.reset();
  set_state(ServerState::kUnknown);
}

void PrimaryDetector::record_progress() {
  if (state_ == ServerState::kExiting) return;
  const bool had_primary = has_primary();
  if (state_ == ServerState::kSilent) set_state(ServerState::kUnknown);
  progress_time_ = scheduler_.get_time();
  silence_detector_.record_progress();
  if (!had_primary) on_change_();
}

void PrimaryDetector::handle_report(ServerState state) {
  // A proxy that cannot see the process reports every long step as silence.
  const bool has_announced_step = silence_detector_.get_extra_timeout() > Duration::zero();
  if (state == ServerState::kSilent &&
      (has_announced_step || progress_time_ > scheduler_.get_time() - options_.primary_timeout /
                                                                          kRecentProgressDivisor)) {
    state = ServerState::kUnknown;
  }
  if (state == state_ || state_ == ServerState::kExiting) return;
  const bool had_primary = has_primary();
  set_state(state);
  if (state == ServerState::kSilent || state == ServerState::kExiting) {
    spdlog::warn("the proxies report that the primary is {}: address={}",
                 state == ServerState::kSilent ? "silent" : "exiting", primary_address_);
  } else if (had_primary) {
    silence_detector_.record_progress();
  }
  on_change_();
}

// Stops the timeout.
void PrimaryDetector::set_state(ServerState state) {
  state_ = state;
  silence_detector_.cancel();
  silence_detector_.set_base_timeout(
      state == ServerState::kAlive ? std::max(options_.follower_timeout, options_.primary_timeout)
                                   : options_.primary_timeout);
}

}  // namespace minitx
