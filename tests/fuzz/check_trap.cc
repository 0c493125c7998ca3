#include "fuzz/check_trap.h"

#include <sanitizer/lsan_interface.h>

#include <csetjmp>

namespace minitx {
namespace {

std::jmp_buf jump_target;
bool is_trap_enabled = false;

}  // namespace

void run_until_check_failure(absl::FunctionRef<void()> function) {
  const __lsan::ScopedDisabler leak_check_disabler;
  is_trap_enabled = true;
  if (setjmp(jump_target) == 0) function();
  is_trap_enabled = false;
}

// The linker redirects only this program's calls. The sanitizers and libstdc++ still abort.
extern "C" [[noreturn]] void __real_abort();
extern "C" [[noreturn]] void __wrap_abort() {
  if (is_trap_enabled) std::longjmp(jump_target, 1);
  __real_abort();
}

}  // namespace minitx
