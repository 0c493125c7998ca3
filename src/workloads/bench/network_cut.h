// A silent network cut between one network namespace and the rest.
#pragma once

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "minitx/status.h"

namespace minitx::bench {

// Switches IPv4 forwarding in a router's namespace. That takes microseconds, and the router drops
// packets in both directions without an ICMP error. Needs CAP_SYS_ADMIN and CAP_NET_ADMIN.
class NetworkCut {
 public:
  // The arguments are paths such as /run/netns/NAME. Turns forwarding on. Fails if the router is
  // the caller's own namespace. Precondition: the process has a single thread.
  static StatusOr<std::unique_ptr<NetworkCut>> create(const std::string& inner_namespace,
                                                      const std::string& router_namespace);

  // Moves the calling thread behind the router.
  Status enter_inner_namespace() const;
  Status set_forwarding(bool is_enabled) const;

 private:
  FileDescriptor inner_namespace_;
  FileDescriptor forwarding_switch_;
};

}  // namespace minitx::bench
