// Authenticates the peer of a loopback connection without TLS: the kernel names its user.
#pragma once

#include <sys/types.h>

#include <optional>

#include "minitx/status.h"
#include "runtime/address.h"
#include "runtime/file_descriptor.h"

namespace minitx {

// Returns true for root, for this process's user and for `owner_id`: the owner of a file that
// already decides whom this process trusts.
bool is_trusted_user(uid_t user_id, uid_t owner_id);

class SocketOwnerResolver {
 public:
  // `uses_netlink` is false only in tests, which then read /proc/net as a kernel without sock_diag
  // requires.
  explicit SocketOwnerResolver(bool uses_netlink = true);

  // Returns the user of the other end of the connected TCP socket `descriptor`, or nothing if that
  // end is not an open socket of this network namespace.
  std::optional<uid_t> find_peer_user(int descriptor, bool is_accepted);

 private:
  struct SocketEntry {
    bool is_listening = false;
    uid_t user_id = 0;
    uint64_t inode = 0;  // 0 before accept and after close.
  };

  std::optional<SocketEntry> find_socket(const SocketAddress& local, const SocketAddress& remote);
  std::optional<SocketEntry> query_netlink(const SocketAddress& local, const SocketAddress& remote);
  static std::optional<SocketEntry> search_proc_file(const SocketAddress& local,
                                                     const SocketAddress& remote);

  // Stays open, because a server at its descriptor limit still accepts tools.
  FileDescriptor netlink_;
  bool has_netlink_answered_ = false;
};

}  // namespace minitx
