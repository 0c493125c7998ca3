#include "simulator/host.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "simulator/proxy_host.h"

namespace minitx::simulator {

Host::Host(SimulationState& state, std::string name)
    : state_(state), name_(std::move(name)), disk_(state.world, "/" + name_) {
  disk_.get_options() = state.scenario.disk;
}

void Host::assign_machine(std::string machine, uint32_t first_port) {
  machine_ = std::move(machine);
  port = first_port;
}

Network& Host::get_network(TrafficClass traffic_class, Credential credential) {
  if (!state_.scenario.proxies) return *process_;
  if (!routed_network_) {
    routed_network_ = create_routed_network(state_, *process_, machine_, traffic_class, credential);
  }
  return *routed_network_;
}

void Host::start() {
  if (is_running() || is_out_of_service || is_held) return;
  spdlog::debug("start {}", name_);
  ++start_count_;
  process_ = std::make_unique<SimulatedProcess>(state_.world, name_);
  process_->set_pass_duration({1us, state_.random.draw_choice<Duration>({5us, 5us, 200us})});
  // With the highest cost, one request uses the RequestScheduler's budget of a pass.
  const auto request_cost = state_.random.draw_choice<Duration>({0us, 0us, 0us, 10us, 1ms});
  process_->set_cpu_costs({request_cost / 100, request_cost, request_cost / 100});
  mount_ = disk_.mount(*process_);
  start_program();
}

void Host::crash(CrashKind kind) {
  const bool is_power_loss = kind == CrashKind::kPowerLoss;
  spdlog::debug("crash {} is_power_loss={}", name_, is_power_loss);
  if (is_running()) {
    is_power_loss ? process_->lose_power() : process_->kill();
    destroy_program();
    routed_network_.reset();
    mount_.reset();
    process_.reset();
  }
  if (is_power_loss) disk_.lose_power();
}

void Host::pause() {
  spdlog::debug("pause {}", name_);
  if (is_running()) process_->pause();
}

void Host::freeze() {
  spdlog::debug("freeze {}", name_);
  if (is_running()) process_->freeze();
}

void Host::resume() {
  spdlog::debug("resume {}", name_);
  last_resume_time_ = state_.world.get_time();
  if (is_running()) process_->resume();
}

void Host::schedule_after_pass(Task task) {
  state_.world.schedule_task(0ns, [this, count = start_count_, task = std::move(task)]() mutable {
    if (is_running() && count == start_count_) task();
  });
}

void Host::handle_fatal_error(const Status& error) {
  if (error.code() != StatusCode::kIoError && !is_out_of_service) {
    state_.report_violation(
        make_violation("fatal_error", fmt::format("host={} {}", name_, error.message())));
  }
  schedule_after_pass([this] {
    crash(CrashKind::kKill);
    state_.world.schedule_task(state_.random.draw_duration({1ms, 100ms}), [this] { start(); });
  });
}

}  // namespace minitx::simulator
