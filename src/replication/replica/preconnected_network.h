// A Network that can open connections before they are requested. A follower that has lost its
// primary connects to the other replicas during the election, and uses those connections if it
// wins.
#pragma once

#include <map>

#include "protocol/standby_connection.h"

namespace minitx {

class PreconnectedNetwork final : public Network {
 public:
  PreconnectedNetwork(Scheduler& scheduler, Network& network)
      : scheduler_(scheduler), network_(network) {}

  // The connection closes after a few seconds, unless connect takes it.
  void preconnect(const std::string& address) {
    standbys_.try_emplace(address, scheduler_).first->second.open(network_, address);
  }

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    const auto entry = standbys_.find(address);
    return entry == standbys_.end() ? network_.connect(address, handler)
                                    : entry->second.connect(network_, address, handler);
  }

  bool should_relay_locally(const std::string& address) const override {
    return network_.should_relay_locally(address);
  }

  std::unique_ptr<Connection> connect_through_proxy(const std::string& address,
                                                    ConnectionHandler& handler) override {
    return network_.connect_through_proxy(address, handler);
  }

  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    return network_.listen(address, std::move(callback));
  }

 private:
  Scheduler& scheduler_;
  Network& network_;
  std::map<std::string, StandbyConnection> standbys_;  // By address.
};

}  // namespace minitx
