// One run of a simulated process, with its own clock origin and drift. It handles events in passes,
// as env/scheduler.h describes. Its methods may also be called from outside a pass; the messages
// and deferred tasks of such a call go with the next pass. See simulated_env/world.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>
#include <string>
#include <utility>
#include <vector>

#include "env/network.h"
#include "env/scheduler.h"
#include "simulated_env/world.h"

namespace minitx {

// The CPU time of a process. Its clock advances by these within a pass, and its messages leave when
// the pass ends.
struct CpuCosts {
  Duration per_message{};  // Sent or received.
  Duration per_request{};  // See Scheduler::charge_request.
  Duration per_kibibyte{};
};

class SimulatedProcess final : public Scheduler, public Network {
 public:
  // `host_name` identifies the machine in partitions; addresses need not contain it. Starting a
  // process powers its machine on.
  SimulatedProcess(SimulatedWorld& world, const std::string& host_name);
  SimulatedProcess(const SimulatedProcess&) = delete;
  SimulatedProcess& operator=(const SimulatedProcess&) = delete;
  // Kills the process. Must not run inside one of its passes.
  ~SimulatedProcess() override;

  TimePoint get_time() override;
  TimePoint read_clock() override;
  Duration get_wall_time() override {
    return wall_clock_origin_ + get_running_time(world_.get_time());
  }
  uint64_t generate_random() override { return world_.get_random().draw_bits(); }
  TimerId start_timer(TimePoint deadline, Task task) override;
  bool has_pending_events() const override { return has_pending_events_; }
  void set_pending_events(bool has_events) { has_pending_events_ = has_events; }
  void cancel_timer(TimerId timer_id) override { timer_tasks_.erase(timer_id); }
  void charge_request(size_t byte_count) override { charge_time(costs_.per_request, byte_count); }
  void charge_message(size_t byte_count) { charge_time(costs_.per_message, byte_count); }

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override;
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override;

  // SIGSTOP and SIGCONT. The clock runs on.
  void pause();
  void resume();
  // Like pause, but all its clocks stand still until resume, as in a paused virtual machine.
  void freeze();
  // SIGKILL: no callback runs again, and the peers see the connections close.
  void kill() { terminate(SimulatedNetwork::Termination::kKill); }
  // Like kill, but the peers see nothing until the machine is back or their keepalive expires.
  void lose_power() { terminate(SimulatedNetwork::Termination::kPowerLoss); }
  void step_wall_clock(Duration step) { wall_clock_origin_ += step; }
  // Sets the time from one pass to the next, during which events accumulate.
  void set_pass_duration(DurationRange range) { pass_duration_ = range; }
  void set_cpu_costs(const CpuCosts& costs) { costs_ = costs; }

  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return is_paused_; }
  const std::string& get_host_name() const { return host_name_; }
  HostIndex get_host_index() const { return host_index_; }

  // Runs `task` as an event handler of this process, no earlier than `time`.
  void post_event(WorldTime time, Task task);
  // Runs `task` at the end of the current or next pass, after the deferred tasks.
  void post_send(Task task);

 private:
  friend class SimulatedWorld;
  using TimerKey = std::pair<TimePoint, TimerId>;

  // Returns `time` less the periods in which the clocks stood still. A time before the end of the
  // latest such period counts as that end.
  WorldTime get_running_time(WorldTime time) const;
  TimePoint convert_to_local_time(WorldTime time) const;
  WorldTime convert_to_world_time(TimePoint time) const;
  bool is_in_pass() const { return world_.get_running_process() == this; }
  void terminate(SimulatedNetwork::Termination termination);
  void request_wake(WorldTime time);
  void update_wake_time();
  void charge_time(Duration fixed_cost, size_t byte_count);
  void run_pass();
  void run_sends();
  void run_ready_events();
  void run_timer(TimerId timer_id);
  void run_deferred_tasks();

  SimulatedWorld& world_;
  const std::string host_name_;
  const HostIndex host_index_;
  const TimePoint clock_origin_;
  const double clock_rate_;
  Duration wall_clock_origin_;
  DurationRange pass_duration_{1us, 10us};
  CpuCosts costs_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  // kEndOfTime while the clocks run.
  WorldTime freeze_start_time_ = kEndOfTime;
  WorldTime freeze_end_time_{0};
  Duration frozen_duration_{0};

  WorldTime wake_time_ = kEndOfTime;
  WorldTime busy_until_{0};
  // The end of the charged work. It is ahead of the world's time until the pass has ended.
  WorldTime work_end_time_{0};
  TimePoint cached_time_;
  EventQueue events_;
  // A cancelled timer leaves only timer_tasks_; its id is skipped later.
  absl::flat_hash_map<TimerId, Task> timer_tasks_;
  std::priority_queue<TimerKey, std::vector<TimerKey>, std::greater<>> timers_;
  std::vector<TimerId> deferred_timers_;
  std::vector<Task> sends_;
  bool has_delayed_sends_ = false;  // They precede the next pass.
  TimerId last_timer_id_ = 0;
  bool has_pending_events_ = false;
};

}  // namespace minitx
