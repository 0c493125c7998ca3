// Idle connections to all managers, on which a new leader announces itself. Without them, a replica
// or client would leave a frozen leader only after a long timeout.
#pragma once

#include <list>

#include "protocol/reconnecting_channel.h"

namespace minitx {

// The sender_id of a Hello with ConnectionPurpose::kLeaderWatch. Afterwards the watcher sends
// SubscriptionProbe, which the manager returns.
enum class WatcherKind : uint8_t { kClient, kReplica };

// The manager has started to lead, or was leading when the connection opened.
struct LeaderNotice {
  static constexpr MessageType kType = 12;
  MINITX_FIELDS()
};

class LeaderWatcher {
 public:
  // Receives the leader's index in the addresses. It must not call set_addresses.
  using Callback = absl::AnyInvocable<void(size_t)>;

  // The references must outlive the watcher.
  LeaderWatcher(ClusterId cluster_id, WatcherKind kind, Scheduler& scheduler, Network& network,
                Callback on_leader);

  // Watches nothing if there is only one manager.
  void set_addresses(const std::vector<std::string>& addresses);
  // Returns the number of watched managers that have answered on their present connection.
  size_t count_answering_managers() const;
  bool is_manager_answering(const std::string& address) const;

 private:
  class Watch final : private ReconnectingChannel::Owner {
   public:
    Watch(LeaderWatcher& watcher, size_t index, const std::string& address);

    bool has_answered() const;
    const std::string& get_address() const { return channel_.get_address(); }

   private:
    void open_connection() override { connect(channel_.get_address()); }
    void connect(const std::string& address);
    void send_probe() override { channel_.get_channel().send(SubscriptionProbe{}); }
    Status handle_message(ByteView message) override;
    void handle_failure(const Status& reason, ChannelState last_state) override;

    LeaderWatcher& watcher_;
    const size_t index_;
    ReconnectingChannel channel_;
  };

  const ClusterId cluster_id_;
  const WatcherKind kind_;
  Scheduler& scheduler_;
  Network& network_;
  Callback on_leader_;
  std::list<Watch> watches_;
};

}  // namespace minitx
