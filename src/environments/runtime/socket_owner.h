// Authenticates the peer of a loopback connection without TLS: the kernel names its user.
#pragma once

#include <sys/types.h>

#include <optional>

#include "runtime/address.h"
#include "runtime/netlink.h"

namespace minitx {

// A user namespace shows every user that it does not map as the overflow user.
bool may_be_unmapped(uid_t user_id);
// Returns true for root, for this process's user and for `owner_id`: the owner of a file that
// already decides whom this process trusts.
bool is_trusted_user(uid_t user_id, uid_t owner_id);

class SocketOwnerResolver {
 public:
  SocketOwnerResolver();

  // Returns the user of the other end of the connected TCP socket `descriptor`, or nothing if that
  // end is not an open socket of this network namespace.
  std::optional<uid_t> find_peer_user(int descriptor, bool is_accepted);

 private:
  struct SocketEntry {
    int state = 0;
    uid_t user_id = 0;
    uint64_t inode = 0;  // 0 before accept and after close.
  };

  std::optional<SocketEntry> find_socket(const SocketAddress& local, const SocketAddress& remote);

  // Stays open, because a server at its descriptor limit still accepts tools.
  NetlinkSocket netlink_;
};

}  // namespace minitx
