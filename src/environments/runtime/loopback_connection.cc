#include "runtime/loopback_connection.h"

#include "base/errors.h"

namespace minitx {

LoopbackConnection::LoopbackConnection(SocketOwnerResolver& resolver, uid_t owner_id,
                                       SocketSet& set, std::string address)
    : TcpConnection(set, std::move(address)), resolver_(resolver), owner_id_(owner_id) {}

// An untrusted client stays connected until its first message, so that it gets a refusal.
LoopbackConnection::LoopbackConnection(SocketOwnerResolver& resolver, uid_t owner_id,
                                       SocketSet& set, FileDescriptor descriptor)
    : TcpConnection(set, std::move(descriptor)), resolver_(resolver), owner_id_(owner_id) {
  const std::optional<uid_t> user_id = resolver_.find_peer_user(get_descriptor(), true);
  if (user_id && is_trusted_user(*user_id, owner_id_)) peer_credential_ = Credential::kCluster;
}

void LoopbackConnection::start_stream() {
  const std::optional<uid_t> user_id = resolver_.find_peer_user(get_descriptor(), false);
  if (!user_id) {
    return fail({StatusCode::kUnavailable, "sock_diag reports no open socket of the server"});
  }
  if (may_be_unmapped(*user_id)) {
    return fail(
        make_error(StatusCode::kPermissionDenied,
                   "the server's user is unknown, because this user namespace shows every "
                   "unmapped user as server_uid={}; map the server's user to another id, or "
                   "give the cluster credentials",
                   *user_id));
  }
  if (!is_trusted_user(*user_id, owner_id_)) {
    return fail(make_error(StatusCode::kPermissionDenied,
                           "the server's user is not root, this process's user or the owner of "
                           "cluster.toml, and the cluster has no credentials: server_uid={}",
                           *user_id));
  }
  peer_credential_ = Credential::kCluster;
  finish_handshake();
}

}  // namespace minitx
