// Delivers the last messages of a client that closes. They free its locks, and can follow more
// output than a socket takes at once.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "client/loop_driver.h"
#include "protocol/message_channel.h"

namespace minitx {

class ConnectionDrainer {
 public:
  // `network` has created `connections`. All methods require the mutex of `driver`.
  ConnectionDrainer(LoopDriver& driver, std::unique_ptr<Network> network,
                    std::vector<std::unique_ptr<Connection>> connections);

  // Waits until the peers have closed the connections, or for 1 s none has taken a byte or
  // answered a request.
  void drain_connections(LoopDriver::Lock& lock);

 private:
  size_t count_queued_bytes();

  LoopDriver& driver_;
  const std::unique_ptr<Network> network_;
  std::list<MessageChannel> channels_;
  bool is_drained_;
  bool has_new_reply_ = false;
};

}  // namespace minitx
