#include "bench/cpu_meter.h"

#include <ctime>

#include "base/durations.h"

namespace minitx::bench {

CpuMeter::CpuMeter(std::span<const pid_t> pids) {
  add_processes(pids);
  take_sample();
  for (auto& [pid, usage] : usages_) usage.initial_time = usage.latest_time;
}

void CpuMeter::add_processes(std::span<const pid_t> pids) {
  for (const pid_t pid : pids) usages_.try_emplace(pid);
}

void CpuMeter::take_sample() {
  for (auto& [pid, usage] : usages_) {
    clockid_t clock_id = 0;
    timespec time{};
    if (clock_getcpuclockid(pid, &clock_id) == 0 && clock_gettime(clock_id, &time) == 0) {
      usage.latest_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    }
  }
}

double CpuMeter::get_cpu_seconds() const {
  Duration total_time{};
  for (const auto& [pid, usage] : usages_) total_time += usage.latest_time - usage.initial_time;
  return to_seconds(total_time);
}

}  // namespace minitx::bench
