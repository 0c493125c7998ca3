// The hosts that reach this one only by a detour, as the proxy announces them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "env/scheduler.h"

namespace minitx {

class BrokenLinks {
 public:
  void record_source(std::string_view host, TimePoint now) {
    std::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
    const std::string name(host.substr(0, kMaxHostBytes));
    if (expiry_times_.size() < kMaxHostCount || expiry_times_.contains(name)) {
      expiry_times_[name] = now + kLifetime;
    }
  }

  std::vector<std::string> list_sources(TimePoint now) const {
    std::vector<std::string> hosts;
    for (const auto& [host, expiry_time] : expiry_times_) {
      if (now < expiry_time) hosts.push_back(host);
    }
    return hosts;
  }

 private:
  // An announcement repeats twice a second.
  static constexpr Duration kLifetime = 2s;
  static constexpr size_t kMaxHostBytes = 255;
  static constexpr size_t kMaxHostCount = 64;

  std::map<std::string, TimePoint> expiry_times_;
};

}  // namespace minitx
