// A preloaded library that offsets the wall clock of one process, and no other clock.
//
// $FAULT_CLOCK_FILE holds the offset in seconds as a native 64-bit integer, which a test may
// overwrite at any time. libfaketime is unsuitable: it also shifts the deadlines of timerfd_settime
// on monotonic clocks.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const std::atomic<int64_t>* map_offset() {
  const char* path = getenv("FAULT_CLOCK_FILE");
  const int descriptor = path != nullptr ? open(path, O_RDONLY) : -1;
  const void* address = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) abort();
  close(descriptor);
  return static_cast<const std::atomic<int64_t>*>(address);
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* result) {
  static const auto read_clock =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const std::atomic<int64_t>* const offset_seconds = map_offset();
  const int error = read_clock(clock, result);
  if (error == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    result->tv_sec += *offset_seconds;
  }
  return error;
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
