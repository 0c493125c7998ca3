// Detects that a replica is reachable again, while a relayed connection to it stays in use.
#pragma once

#include <memory>
#include <string>

#include "env/scheduler.h"
#include "protocol/handshake.h"

namespace minitx {

class DirectLinkProbe final : private ConnectionHandler {
 public:
  // `on_answer` may destroy the probe.
  DirectLinkProbe(ClusterId cluster_id, std::string address, Scheduler& scheduler, Network& network,
                  Task on_answer)
      : cluster_id_(cluster_id),
        address_(std::move(address)),
        network_(network),
        on_answer_(std::move(on_answer)),
        timer_(scheduler) {
    schedule_connection();
  }

 private:
  // A link that passes only small messages interrupts the relayed connection this often.
  static constexpr Duration kInterval = 60s;

  void schedule_connection() {
    timer_.start_after(kInterval, [this] {
      connection_ = network_.connect(address_, *this);
      // With this membership version, the answer has no Membership.
      send_message(*connection_, Hello{.cluster_id = cluster_id_,
                                       .purpose = ConnectionPurpose::kSubscriber,
                                       .sender_id = UINT64_MAX});
      schedule_connection();
    });
  }
  void handle_message(ByteView message) override {
    if (get_message_type(message) != ManagerAddresses::kType) return;
    connection_.reset();
    timer_.defer(std::move(on_answer_));
  }
  void handle_close(const Status& /*reason*/) override { connection_.reset(); }

  const ClusterId cluster_id_;
  const std::string address_;
  Network& network_;
  Task on_answer_;
  std::unique_ptr<Connection> connection_;
  Timer timer_;
};

}  // namespace minitx
