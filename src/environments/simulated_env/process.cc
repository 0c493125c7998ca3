#include "simulated_env/process.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

constexpr double kMaxClockDrift = 500e-6;
constexpr Duration kMaxClockOrigin = 1000h;
constexpr DurationRange kWallClockOrigin{500'000h, 500'000h + 2ms};
// Beyond every simulation, and small enough to convert without overflow.
constexpr Duration kMaxTimerDelay = 100'000h;
constexpr size_t kMaxDeferredTasksPerPass = 1'000'000;

}  // namespace

SimulatedProcess::SimulatedProcess(SimulatedWorld& world, const std::string& host_name)
    : world_(world),
      host_name_(host_name),
      host_index_(world.get_network().power_on_host(host_name)),
      clock_origin_(world.get_random().draw_duration({10s, kMaxClockOrigin})),
      clock_rate_(1 + kMaxClockDrift * (2 * world.get_random().draw_fraction() - 1)),
      wall_clock_origin_(world.get_random().draw_duration(kWallClockOrigin)) {
  world_.processes_.push_back(this);
}

SimulatedProcess::~SimulatedProcess() {
  MINITX_CHECK(!is_in_pass(), "process destroyed inside its own pass: host_name={}", host_name_);
  kill();
  std::erase(world_.processes_, this);
  // A task may own a Timer, whose destructor calls cancel_timer.
  const auto timer_tasks = std::exchange(timer_tasks_, {});
  events_ = {};
}

TimePoint SimulatedProcess::get_time() { return is_in_pass() ? cached_time_ : read_clock(); }

TimePoint SimulatedProcess::read_clock() {
  const TimePoint time = convert_to_local_time(std::max(world_.get_time(), work_end_time_));
  return cached_time_ = std::max(cached_time_, time);
}

void SimulatedProcess::charge_time(Duration fixed_cost, size_t byte_count) {
  if (!is_in_pass()) return;
  work_end_time_ += fixed_cost + costs_.per_kibibyte * byte_count / 1024;
}

Scheduler::TimerId SimulatedProcess::start_timer(TimePoint deadline, Task task) {
  const TimerId timer_id = ++last_timer_id_;
  timer_tasks_.emplace(timer_id, std::move(task));
  if (deadline <= get_time()) {
    deferred_timers_.push_back(timer_id);
  } else {
    timers_.emplace(deadline, timer_id);
  }
  if (!is_in_pass()) update_wake_time();
  return timer_id;
}

std::unique_ptr<Connection> SimulatedProcess::connect(const std::string& address,
                                                      ConnectionHandler& handler) {
  return world_.get_network().connect(*this, address, handler);
}

StatusOr<std::unique_ptr<Listener>> SimulatedProcess::listen(const std::string& address,
                                                             AcceptCallback callback) {
  return world_.get_network().listen(*this, address, std::move(callback));
}

void SimulatedProcess::pause() {
  is_paused_ = true;
  update_wake_time();
}

void SimulatedProcess::freeze() {
  freeze_start_time_ = std::min(freeze_start_time_, world_.get_time());
  pause();
}

void SimulatedProcess::resume() {
  if (freeze_start_time_ != kEndOfTime) {
    freeze_end_time_ = world_.get_time();
    frozen_duration_ += freeze_end_time_ - std::exchange(freeze_start_time_, kEndOfTime);
  }
  is_paused_ = false;
  update_wake_time();
}

void SimulatedProcess::post_event(WorldTime time, Task task) {
  events_.push_event(time, std::move(task));
  request_wake(time);
}

void SimulatedProcess::post_send(Task task) {
  sends_.push_back(std::move(task));
  request_wake(world_.get_time());
}

WorldTime SimulatedProcess::get_running_time(WorldTime time) const {
  return std::clamp(time, freeze_end_time_, freeze_start_time_) - frozen_duration_;
}

TimePoint SimulatedProcess::convert_to_local_time(WorldTime time) const {
  return clock_origin_ + std::chrono::duration_cast<Duration>(get_running_time(time) * clock_rate_);
}

WorldTime SimulatedProcess::convert_to_world_time(TimePoint time) const {
  const Duration elapsed = std::min(time - clock_origin_, kMaxTimerDelay);
  // Rounds up, so that the local clock has reached `time` by then.
  return std::chrono::duration_cast<Duration>(elapsed / clock_rate_) + 3ns + frozen_duration_;
}

void SimulatedProcess::terminate(SimulatedNetwork::Termination termination) {
  if (!std::exchange(is_alive_, false)) return;
  wake_time_ = kEndOfTime;
  world_.get_network().remove_process(*this, termination);
}

void SimulatedProcess::request_wake(WorldTime time) {
  if (!is_alive_ || is_paused_) return;
  wake_time_ = std::min(wake_time_, std::max({time, busy_until_, world_.get_time()}));
}

void SimulatedProcess::update_wake_time() {
  while (!timers_.empty() && !timer_tasks_.contains(timers_.top().second)) timers_.pop();
  wake_time_ = kEndOfTime;
  request_wake(events_.get_next_time());
  if (!timers_.empty()) request_wake(convert_to_world_time(timers_.top().first));
  if (!deferred_timers_.empty() || !sends_.empty()) request_wake(world_.get_time());
}

void SimulatedProcess::run_pass() {
  if (std::exchange(has_delayed_sends_, false)) run_sends();
  work_end_time_ = world_.get_time();
  const Duration min_duration = world_.get_random().draw_duration(pass_duration_);
  run_ready_events();
  // As in an EventLoop, a timer that a task starts for the next pass must not run in this one.
  const TimePoint expiry_time = read_clock();
  while (!timers_.empty() && timers_.top().first <= expiry_time) {
    const TimerId timer_id = timers_.top().second;
    timers_.pop();
    run_timer(timer_id);
  }
  run_deferred_tasks();
  busy_until_ = std::max(work_end_time_, world_.get_time() + min_duration);
  has_delayed_sends_ = work_end_time_ > world_.get_time();
  if (!has_delayed_sends_) run_sends();
  update_wake_time();
}

void SimulatedProcess::run_sends() {
  if (is_alive_) {
    for (Task& send : sends_) send();
  }
  sends_.clear();
}

void SimulatedProcess::run_ready_events() {
  // A process that is paused just after it received its events handles them with an old time.
  const bool has_stale_time = world_.get_random().draw_chance(0.5);
  while (is_alive_ && events_.get_next_time() <= world_.get_time()) {
    const WorldTime time = has_stale_time ? events_.get_next_time() : world_.get_time();
    cached_time_ = std::max(cached_time_, convert_to_local_time(time));
    if (work_end_time_ > world_.get_time()) read_clock();
    events_.pop_event()();
  }
}

void SimulatedProcess::run_timer(TimerId timer_id) {
  auto timer = timer_tasks_.extract(timer_id);
  if (timer && is_alive_) timer.mapped()();
}

void SimulatedProcess::run_deferred_tasks() {
  for (size_t index = 0; index < deferred_timers_.size(); ++index) {
    MINITX_CHECK(index < kMaxDeferredTasksPerPass,
                 "deferred tasks never end: host_name={} limit={}", host_name_,
                 kMaxDeferredTasksPerPass);
    run_timer(deferred_timers_[index]);
  }
  deferred_timers_.clear();
}

}  // namespace minitx
