#include "env/scheduler.h"

#include <utility>

namespace minitx {

void Timer::start_at(TimePoint deadline, Task task) {
  cancel();
  deadline_ = deadline;
  task_ = std::move(task);
  timer_id_ = scheduler_.start_timer(deadline, [this] {
    timer_id_ = 0;
    std::exchange(task_, nullptr)();
  });
}

void Timer::start_after(Duration delay, Task task) {
  start_at(scheduler_.get_time() + delay, std::move(task));
}

void Timer::cancel() {
  if (timer_id_ != 0) scheduler_.cancel_timer(std::exchange(timer_id_, 0));
}

}  // namespace minitx
