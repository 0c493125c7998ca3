// The replicas and clients that want to know when this manager starts to lead. See LeaderWatcher.
#pragma once

#include <list>
#include <optional>

#include "protocol/message_channel.h"

namespace minitx {

class WatcherSet {
 public:
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello,
                         bool is_leader);
  // Tells the replicas first, since their elections are what the clients wait for.
  void announce_leadership();

 private:
  std::list<std::optional<MessageChannel>> channels_;
};

}  // namespace minitx
