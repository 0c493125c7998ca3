// The faults of proxies, alone and together with the other programs of their machine.
#include "simulator/fault_injector.h"

namespace minitx::simulator {

std::vector<Host*> FaultInjector::add_proxied_hosts(std::vector<Host*> hosts,
                                                    const std::vector<Host*>& candidates) const {
  for (const auto& proxy : cluster_.get_proxies()) {
    if (std::ranges::count(hosts, proxy.get()) == 0) continue;
    for (Host* host : candidates) {
      if (host->get_machine() == proxy->get_machine() && std::ranges::count(hosts, host) == 0) {
        hosts.push_back(host);
      }
    }
  }
  return hosts;
}

void FaultInjector::fail_proxy(bool may_include_machine) {
  if (cluster_.get_proxies().empty()) return;
  std::vector<Host*> hosts = {random_.draw_element(cluster_.get_proxies()).get()};
  if (may_include_machine && random_.draw_chance(0.3)) hosts = add_proxied_hosts(hosts, hosts_);
  switch (random_.draw_index(3)) {
    case 0:
      return crash_hosts(hosts, hosts.size() > 1 ? CrashKind::kPowerLoss : CrashKind::kKill);
    case 1:
      if (hosts.size() > 1) return isolate_hosts(hosts, draw_fault_duration());
      return crash_hosts(hosts, CrashKind::kKill);
    default:
      for (Host* host : hosts) host->pause();
      begin_fault(hosts, draw_fault_duration(), [hosts] {
        for (Host* host : hosts) host->resume();
      });
  }
}

}  // namespace minitx::simulator
