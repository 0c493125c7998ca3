#include "runtime/host_resolver.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <shared_mutex>
#include <utility>

#include "runtime/background_thread.h"

namespace minitx {
namespace {

constexpr size_t kMaxThreadCount = 4;
// A connection starts a lookup only if the last one of its host ended this long ago.
constexpr Duration kRefreshInterval = 1s;
// For the hosts that have no address yet.
constexpr Duration kRetryInterval = 5s;

struct LookupLocks {
  std::mutex admission;       // Keeps new lookups from starving suspend_lookups.
  std::shared_mutex running;  // Shared by the running lookups.
};
LookupLocks lookup_locks;
static_assert(std::is_trivially_destructible_v<LookupLocks>, "lookups outlive static objects");

// Uses a thread of its own, because glibc also takes its resolver's lock when that thread exits.
StatusOr<SocketAddress> look_up_host(const std::string& host) {
  std::unique_lock admission_lock(lookup_locks.admission);
  const std::shared_lock running_lock(lookup_locks.running);
  admission_lock.unlock();
  std::optional<StatusOr<SocketAddress>> address;
  auto thread = start_background_thread("minitx-lookup", [&] {
    address = resolve_address({host, 0});
  });
  if (!thread.ok()) return thread.status();
  thread->join();
  return *std::move(address);
}

}  // namespace

struct HostResolver::LookupQueue {
  // Requires the mutex.
  static void post_result(const std::shared_ptr<LookupQueue>& queue, std::string host,
                          StatusOr<SocketAddress> address) {
    if (queue->resolver == nullptr) return;
    queue->resolver->loop_.post_task([queue, host = std::move(host), address = std::move(address)] {
      // Only a thread that runs the loop changes `resolver`.
      if (queue->resolver != nullptr) queue->resolver->finish_lookup(host, address);
    });
  }

  std::mutex mutex;
  HostResolver* resolver = nullptr;  // Null once destroyed.
  std::deque<std::string> hosts;
  size_t thread_count = 0;
};

HostResolver::HostResolver(EventLoop& loop) : loop_(loop), queue_(std::make_shared<LookupQueue>()) {
  queue_->resolver = this;
}

HostResolver::~HostResolver() {
  const std::lock_guard lock(queue_->mutex);
  queue_->resolver = nullptr;
  queue_->hosts.clear();
}

void HostResolver::resolve_address(const HostAndPort& address, Callback callback) {
  Entry& entry = get_entry(address.host);
  if (!entry.address) entry.waiters.emplace_back(address.port, std::exchange(callback, nullptr));
  if (entry.refresh_time <= loop_.get_time() ||
      (!entry.address && entry.refresh_time != TimePoint::max())) {
    start_lookup(address.host, entry);
  }
  if (entry.address) return callback(entry.address->copy_with_port(address.port));
  // A connection waits for this lookup, so it precedes the prefetches.
  const std::lock_guard lock(queue_->mutex);
  std::stable_partition(queue_->hosts.begin(), queue_->hosts.end(),
                        [&](const std::string& host) { return host == address.host; });
}

void HostResolver::prefetch_host(const std::string& host) {
  Entry& entry = get_entry(host);
  if (!entry.address && entry.refresh_time <= loop_.get_time()) start_lookup(host, entry);
}

void HostResolver::suspend_lookups() {
  lookup_locks.admission.lock();
  const std::lock_guard wait_for_lookups(lookup_locks.running);
}

void HostResolver::resume_lookups() { lookup_locks.admission.unlock(); }

bool HostResolver::has_waiters() const {
  return std::ranges::any_of(entries_,
                             [](const auto& item) { return !item.second.waiters.empty(); });
}

HostResolver::Entry& HostResolver::get_entry(const std::string& host) {
  const auto [position, is_new] = entries_.try_emplace(host);
  Entry& entry = position->second;
  if (is_new) {
    entry.address = convert_numeric_address({host, 0});
    entry.refresh_time = entry.address ? TimePoint::max() : TimePoint::min();
  }
  return entry;
}

void HostResolver::start_lookup(const std::string& host, Entry& entry) {
  entry.refresh_time = TimePoint::max();
  const std::lock_guard lock(queue_->mutex);
  if (queue_->thread_count < kMaxThreadCount) {
    auto thread =
        start_background_thread("minitx-resolver", [queue = queue_] { run_lookups(queue); });
    if (thread.ok()) {
      thread->detach();
      ++queue_->thread_count;
    } else if (queue_->thread_count == 0) {
      return LookupQueue::post_result(queue_, host, thread.status());
    }
  }
  queue_->hosts.push_back(host);
}

void HostResolver::run_lookups(const std::shared_ptr<LookupQueue>& queue) {
  std::unique_lock lock(queue->mutex);
  while (!queue->hosts.empty()) {
    std::string host = std::move(queue->hosts.front());
    queue->hosts.pop_front();
    lock.unlock();
    StatusOr<SocketAddress> address = look_up_host(host);
    lock.lock();
    LookupQueue::post_result(queue, std::move(host), std::move(address));
  }
  --queue->thread_count;
}

void HostResolver::finish_lookup(const std::string& host, const StatusOr<SocketAddress>& address) {
  Entry& entry = entries_.at(host);
  entry.refresh_time = loop_.get_time() + kRefreshInterval;
  if (address.ok()) entry.address = *address;
  if (!entry.address && !retry_timer_.is_pending()) {
    retry_timer_.start_after(kRetryInterval, [this] {
      for (const auto& [known_host, known_entry] : entries_) prefetch_host(known_host);
    });
  }
  for (auto& [port, callback] : std::exchange(entry.waiters, {})) {
    callback(address.ok() ? address->copy_with_port(port) : address);
  }
}

}  // namespace minitx
