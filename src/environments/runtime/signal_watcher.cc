#include "runtime/signal_watcher.h"

#include <sys/signalfd.h>

#include <csignal>
#include <utility>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {

StatusOr<std::unique_ptr<SignalWatcher>> SignalWatcher::create(
    EventLoop& loop, std::initializer_list<int> signal_numbers, Callback callback) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.is_open()) return make_system_error("create", "a signal descriptor");
  std::unique_ptr<SignalWatcher> watcher(
      new SignalWatcher(loop, std::move(descriptor), std::move(callback)));
  MINITX_RETURN_IF_ERROR(loop.watch_descriptor(watcher->descriptor_.get(), EPOLLIN, *watcher));
  return watcher;
}

SignalWatcher::SignalWatcher(EventLoop& loop, FileDescriptor descriptor, Callback callback)
    : loop_(loop), descriptor_(std::move(descriptor)), callback_(std::move(callback)) {}

SignalWatcher::~SignalWatcher() { loop_.unwatch_descriptor(descriptor_.get()); }

void SignalWatcher::handle_events(uint32_t /*events*/) {
  signalfd_siginfo signal_info{};
  if (::read(descriptor_.get(), &signal_info, sizeof(signal_info)) > 0) {
    callback_(static_cast<int>(signal_info.ssi_signo));
  }
}

}  // namespace minitx
