// A relay's route around its broken link to another host, through the proxy of a third.
//
// The detour becomes active only if the third host reaches the destination while the direct link
// stays silent, so a host that is dead or paused causes none. It has a link of its own to the third
// host. Closing that link moves all its streams back, because their processes reconnect.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "links/link.h"

namespace minitx {

struct DetourOptions {
  // A detour is tested after one to two of these without an answer, and used after two more.
  Duration check_interval = 100ms;
  // Limits the pause between tests of third hosts that fail.
  Duration max_retry_interval = 8s;
  // The streams move back once the direct link has answered for this long.
  Duration hold_time = 5s;
};

class Detour {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Opens the direct link to `host` if there is none. Returns whether it answers.
    virtual bool check_direct_link(const std::string& host) = 0;
    virtual void close_direct_link(const std::string& host) = 0;
    // In a deterministic order.
    virtual std::vector<std::string> list_third_hosts(const std::string& host) const = 0;
    // Returns the name of this host for the reports of the broken link.
    virtual std::string get_local_host() const = 0;
  };

  struct Context {
    Scheduler& scheduler;
    Network& network;
    Owner& owner;
    ClusterId cluster_id;
    uint16_t port;
    LinkTimeouts timeouts;
    DetourOptions options;
  };

  // `context` must outlive the detour.
  Detour(const Context& context, std::string host);
  ~Detour();

  // Call while the direct link is silent, and after it has failed.
  void start_search(Duration delay);
  // Call when the direct link answers. An active detour continues for hold_time.
  void stop_search();
  // Returns nullptr unless the detour is active.
  Link* get_link() const;

 private:
  class ThirdHostLink;

  void schedule_check(Duration delay);
  void check_route();
  void check_active_route(bool is_direct_link_up);
  void try_next_host();
  void abandon_third_host();
  void close_link();

  const Context& context_;
  const std::string host_;
  std::unique_ptr<ThirdHostLink> link_;
  size_t third_host_index_;
  uint32_t failure_count_ = 0;
  // The last check found the probe answered.
  bool is_confirmed_ = false;
  bool is_active_ = false;
  // Since the last probe was sent.
  int check_count_ = 0;
  TimePoint last_silence_time_;
  Timer timer_;
};

}  // namespace minitx
