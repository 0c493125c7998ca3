#include "client/fork_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <utility>
#include <vector>

#include "runtime/host_resolver.h"

namespace minitx {

struct ForkGuard::Registry {
  Registry() {
    pthread_atfork(lock_clients, unlock_clients, abandon_clients);
    // Clients may outlive every exit handler.
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
    OPENSSL_atexit(stop_clients);
  }

  // OpenSSL still frees its state at exit if it was initialized before this library was loaded. The
  // mutexes then stay locked, so that no thread uses it during the rest of the exit.
  static void stop_clients() {
    const std::lock_guard lock(instance.mutex);
    for (ForkGuard* guard : std::exchange(instance.guards, {})) guard->mutex_.lock();
    instance.is_stopped = true;
  }

  static void lock_clients() {
    HostResolver::suspend_lookups();  // First, so that the clients run during a slow lookup.
    instance.mutex.lock();
    for (ForkGuard* guard : instance.guards) guard->mutex_.lock();
  }

  static void unlock_clients() {
    for (ForkGuard* guard : instance.guards) guard->mutex_.unlock();
    instance.mutex.unlock();
    HostResolver::resume_lookups();
  }

  static void abandon_clients() {
    for (ForkGuard* guard : instance.guards) guard->loop_.close_inherited_descriptors();
    unlock_clients();
    instance.guards.clear();
    ++instance.fork_count;
  }

  // Created when the library loads, because a fork could interrupt a later initialization. Never
  // destroyed, because clients may outlive static objects.
  static Registry& instance;

  std::mutex mutex;
  std::vector<ForkGuard*> guards;
  uint64_t fork_count = 0;  // Changes only while the process has one thread.
  std::atomic<bool> is_stopped = false;
};

ForkGuard::Registry& ForkGuard::Registry::instance = *new Registry;

ForkGuard::ForkGuard(std::mutex& mutex, EventLoop& loop)
    : mutex_(mutex), loop_(loop), fork_count_(Registry::instance.fork_count) {
  const std::lock_guard lock(Registry::instance.mutex);
  Registry::instance.guards.push_back(this);
}

ForkGuard::~ForkGuard() {
  const std::lock_guard lock(Registry::instance.mutex);
  std::erase(Registry::instance.guards, this);
}

bool ForkGuard::is_inherited() const {
  return fork_count_ != Registry::instance.fork_count || is_process_exiting();
}

bool ForkGuard::is_process_exiting() { return Registry::instance.is_stopped; }

void ForkGuard::guard_thread_exit() {
  // C++ destroys thread-local objects before OpenSSL's own handler runs, which then has no work.
  struct ExitHandler {
    ~ExitHandler() {
      const std::lock_guard lock(Registry::instance.mutex);
      if (!is_process_exiting()) OPENSSL_thread_stop();
    }
  };
  thread_local const ExitHandler kHandler;
}

}  // namespace minitx
