// Answers ProbeLinks. Two followers otherwise exchange nothing until an election needs their link.
#pragma once

#include <map>

#include "config/cluster_config.h"
#include "env/scheduler.h"
#include "protocol/message_channel.h"

namespace minitx {

class LinkProbe {
 public:
  // Receives the addresses that have not answered within kLinkProbeTimeout.
  using Callback = absl::AnyInvocable<void(std::vector<std::string>)>;

  // Connects to the other replicas of `node`, and to `manager_addresses`. The destructor suppresses
  // the callback.
  LinkProbe(Scheduler& scheduler, Network& network, const Hello& hello, const NodeConfig& node,
            const std::string& own_address, const std::vector<std::string>& manager_addresses,
            Callback callback);

 private:
  void handle_probe_end();
  void report_result();

  Callback callback_;
  std::vector<std::string> silent_addresses_;
  std::map<std::string, MessageChannel> channels_;  // By address.
  Timer timer_;
};

}  // namespace minitx
