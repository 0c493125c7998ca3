// Resolves host names without blocking the event loop, and keeps the last address of each.
//
// A known address is used at once, however old it is, while a lookup refreshes it. So a failover
// needs no answer from the name server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "runtime/address.h"
#include "runtime/event_loop.h"

namespace minitx {

class HostResolver {
 public:
  using Callback = absl::AnyInvocable<void(const StatusOr<SocketAddress>&)>;

  explicit HostResolver(EventLoop& loop);
  // Drops the callbacks, and does not wait for running lookups.
  ~HostResolver();

  // Runs `callback` inside this call if the host is numeric or was resolved before.
  void resolve_address(const HostAndPort& address, Callback callback);
  // Looks `host` up in the background, repeatedly until that succeeds.
  void prefetch_host(const std::string& host);
  bool has_waiters() const;

  // For fork, whose child would inherit the locks that glibc holds during a lookup. Waits for the
  // running lookups of all resolvers, and starts none until resume_lookups.
  static void suspend_lookups();
  static void resume_lookups();

 private:
  struct LookupQueue;
  struct Entry {
    std::optional<SocketAddress> address;  // With port 0.
    TimePoint refresh_time;                // TimePoint::max() during a lookup, and if numeric.
    std::vector<std::pair<uint16_t, Callback>> waiters;  // Each with its port.
  };

  static void run_lookups(const std::shared_ptr<LookupQueue>& queue);
  Entry& get_entry(const std::string& host);
  void start_lookup(const std::string& host, Entry& entry);
  void finish_lookup(const std::string& host, const StatusOr<SocketAddress>& address);

  EventLoop& loop_;
  const std::shared_ptr<LookupQueue> queue_;  // Shared with the lookup threads.
  absl::flat_hash_map<std::string, Entry> entries_;
  Timer retry_timer_{loop_};
};

}  // namespace minitx
