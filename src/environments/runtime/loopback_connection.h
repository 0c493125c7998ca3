// A TcpConnection of a cluster without credentials. Each end checks the other's user once, and the
// bytes are not transformed; see docs/security.md.
#pragma once

#include "runtime/socket_owner.h"
#include "runtime/tcp_connection.h"

namespace minitx {

class LoopbackConnection final : public TcpConnection {
 public:
  // `resolver` must outlive the connection. `owner_id` is for is_trusted_user.
  LoopbackConnection(SocketOwnerResolver& resolver, uid_t owner_id, SocketSet& set,
                     std::string address);
  LoopbackConnection(SocketOwnerResolver& resolver, uid_t owner_id, SocketSet& set,
                     FileDescriptor descriptor);

  Credential get_peer_credential() const override { return peer_credential_; }

 private:
  void start_stream() override;

  SocketOwnerResolver& resolver_;
  const uid_t owner_id_;
  Credential peer_credential_ = Credential::kNone;
};

}  // namespace minitx
