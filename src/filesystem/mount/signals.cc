#include "mount/signals.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

namespace minitx::mount {
namespace {

// It is ignored by default, so its handler changes nothing for other senders.
constexpr int kInterruptSignal = SIGURG;

std::atomic<bool> has_stop_signal = false;
std::atomic<int> device_descriptor = -1;
std::array<struct sigaction, NSIG> previous_actions;

void close_device_and_repeat_signal(int number, siginfo_t* signal_info, void* /*context*/) {
  close(device_descriptor.exchange(-1));
  sigaction(number, &previous_actions[number], nullptr);
  // A memory fault repeats by itself, with its address.
  const bool is_fault = (number == SIGSEGV || number == SIGBUS) && signal_info->si_code > 0;
  if (!is_fault) std::raise(number);
}

}  // namespace

void install_stop_handlers() {
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) {
    if (std::signal(number, [](int) { has_stop_signal = true; }) == SIG_IGN) {
      std::signal(number, SIG_IGN);
    }
  }
  std::signal(SIGPIPE, SIG_IGN);
  // Unlike std::signal, this omits SA_RESTART.
  struct sigaction action = {};
  action.sa_handler = [](int) {};
  sigaction(kInterruptSignal, &action, nullptr);
}

void interrupt_thread(pid_t thread_id) { tgkill(getpid(), thread_id, kInterruptSignal); }

bool is_stop_requested() { return has_stop_signal; }

void install_core_dump_handlers(int fuse_descriptor) {
  device_descriptor = fuse_descriptor;
  struct sigaction action = {};
  action.sa_sigaction = close_device_and_repeat_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int number :
       {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ}) {
    sigaction(number, nullptr, &previous_actions[number]);
    if (previous_actions[number].sa_handler != SIG_IGN) sigaction(number, &action, nullptr);
  }
}

}  // namespace minitx::mount
