// A preloaded library that steps the wall clock of one process, and stops its CLOCK_BOOTTIME, on
// which all timers of minitx run. CLOCK_MONOTONIC stays real for the recorded history.
//
// $FAULT_CLOCK_FILE holds a ClockOffsets. libfaketime is unsuitable: it shifts all clocks together.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

struct ClockOffsets {
  // A test may overwrite it at any time.
  std::atomic<int64_t> wall_offset_seconds;
  // A test may raise it between SIGSTOP and SIGCONT, by at most the time between the two.
  std::atomic<int64_t> stopped_nanoseconds;
};

// By descriptor, the absolute deadline of each armed timerfd on the faulty clock; otherwise 0.
std::array<std::atomic<int64_t>, 1 << 16> timer_deadlines;

const ClockOffsets& get_offsets() {
  static const auto* const offsets = [] {
    const char* path = getenv("FAULT_CLOCK_FILE");
    const int descriptor = path != nullptr ? open(path, O_RDONLY) : -1;
    const void* address = mmap(nullptr, sizeof(ClockOffsets), PROT_READ, MAP_SHARED, descriptor, 0);
    if (address == MAP_FAILED) abort();
    close(descriptor);
    return static_cast<const ClockOffsets*>(address);
  }();
  return *offsets;
}

template <typename Function>
Function* find_real_function(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

int64_t convert_to_nanoseconds(const timespec& time) {
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

timespec convert_to_timespec(int64_t nanoseconds) {
  return {nanoseconds / kNanosecondsPerSecond, nanoseconds % kNanosecondsPerSecond};
}

const auto set_real_timer = find_real_function<decltype(timerfd_settime)>("timerfd_settime");

// Repeats until neither input has changed, since the signal handler and the owner both call it.
int arm_timer(int descriptor) {
  while (true) {
    const int64_t deadline = timer_deadlines[descriptor];
    const int64_t stopped = get_offsets().stopped_nanoseconds;
    const itimerspec setting{.it_value = convert_to_timespec(deadline ? deadline + stopped : 0)};
    const int result = set_real_timer(descriptor, TFD_TIMER_ABSTIME, &setting, nullptr);
    if (deadline == timer_deadlines[descriptor] && stopped == get_offsets().stopped_nanoseconds) {
      return result;
    }
  }
}

// The kernel's timers have expired during the stop, although the faulty clock has not advanced.
void postpone_timers(int /*signal_number*/) {
  if (get_offsets().stopped_nanoseconds == 0) return;
  const int old_errno = errno;
  for (size_t descriptor = 0; descriptor < timer_deadlines.size(); ++descriptor) {
    if (timer_deadlines[descriptor] != 0) arm_timer(static_cast<int>(descriptor));
  }
  errno = old_errno;
}

[[gnu::constructor]] void install_signal_handler() {
  get_offsets();
  signal(SIGCONT, postpone_timers);
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* result) {
  static const auto read_clock = find_real_function<decltype(clock_gettime)>("clock_gettime");
  int64_t stopped = 0;
  do {
    stopped = get_offsets().stopped_nanoseconds;
    if (const int error = read_clock(clock, result)) return error;
  } while (stopped != get_offsets().stopped_nanoseconds);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    result->tv_sec += get_offsets().wall_offset_seconds;
  } else if (clock == CLOCK_BOOTTIME) {
    *result = convert_to_timespec(convert_to_nanoseconds(*result) - stopped);
  }
  return 0;
}

// Assumes that every timer with an absolute deadline is a one-shot timer on CLOCK_BOOTTIME.
extern "C" int timerfd_settime(int descriptor, int flags, const itimerspec* setting,
                               itimerspec* old_setting) {
  if (flags != TFD_TIMER_ABSTIME) return set_real_timer(descriptor, flags, setting, old_setting);
  timer_deadlines.at(descriptor) = convert_to_nanoseconds(setting->it_value);
  return arm_timer(descriptor);
}

extern "C" int clock_nanosleep(clockid_t clock, int flags, const timespec* time,
                               timespec* remainder) {
  static const auto sleep = find_real_function<decltype(clock_nanosleep)>("clock_nanosleep");
  const bool is_shifted = clock == CLOCK_BOOTTIME && flags == TIMER_ABSTIME;
  if (!is_shifted) return sleep(clock, flags, time, remainder);
  const timespec deadline =
      convert_to_timespec(convert_to_nanoseconds(*time) + get_offsets().stopped_nanoseconds);
  return sleep(clock, flags, &deadline, remainder);
}

extern "C" int gettimeofday(timeval* result, void*) {
  timespec now{};
  const int error = clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(result, &now);
  return error;
}

extern "C" time_t time(time_t* result) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}
