// Lets a server's port take both direct connections and the links of proxies.
//
// It holds an accepted connection until its first message. After a LinkHello, each stream that the
// proxy opens goes to the accept callback. Otherwise the connection itself does, with that message.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "transport/framed_connection.h"

namespace minitx {

class StreamAcceptor {
 public:
  // A stream is refused if the network has this many connections, streams included.
  static constexpr size_t kMaxConnectionCount = 65536;

  explicit StreamAcceptor(ConnectionSet& set) : set_(set) {}

  // Once `callback` has expired, open streams continue and new ones are refused.
  void add_connection(std::unique_ptr<FramedConnection> connection,
                      std::weak_ptr<Network::AcceptCallback> callback);

 private:
  class PendingConnection;
  class AcceptedLink;

  ConnectionSet& set_;
  // The pending connections and the links.
  absl::flat_hash_map<ConnectionId, std::unique_ptr<ConnectionHandler>> handlers_;
};

}  // namespace minitx
