// A server host. A primary's process sees each request once, and its reply waits in the relays for
// a majority of the logs. A follower's process receives each record, but nothing waits for it.
#include <thread>

#include "bench/process_group.h"
#include "floor_probe/host_log.h"
#include "floor_probe/relay.h"
#include "measurement.h"

namespace minitx::floor_probe {
namespace {

// Process `replica_index * primary_count + node_id / server_count` is that replica of the node.
struct Placement {
  size_t get_process_index(uint32_t node_id) const {
    const size_t replica_index =
        (server_index + server_count - node_id % server_count) % server_count;
    return replica_index * primary_count + node_id / server_count;
  }

  size_t server_index;
  size_t server_count;
  size_t primary_count;  // Of the host with the most.
};

class ClientRelay final : public Relay {
 public:
  ClientRelay(Host& host, uint32_t relay_index, Duration send_interval, const Placement& placement)
      : Relay(host, relay_index, send_interval), placement_(placement) {}

  Ring& get_reply_ring() { return *replies_; }

 private:
  void handle_link_message(uint16_t link_index, Message message) override {
    message.link_index = link_index;
    message.relay_index = get_relay_index();
    send_to_process(placement_.get_process_index(message.node_id), message);
  }

  void handle_process_message(const Message& message) override {
    send_to_link(message.link_index, message);
  }

  Clock::time_point finish_iteration() override {
    replies_->consume_messages([this](const Message& reply) { handle_process_message(reply); });
    return Clock::time_point::max();
  }

  const Placement placement_;
  const std::unique_ptr<Ring> replies_ = std::make_unique<Ring>();  // To persisted updates.
};

// Its first links lead to the followers' hosts, and the others come from the primaries' hosts.
class ReplicationRelay final : public Relay {
 public:
  ReplicationRelay(Host& host, const ClusterOptions& options, const Placement& placement,
                   std::deque<ClientRelay>& client_relays)
      : Relay(host, options.relay_count, options.send_interval),
        signals_(host.signals),
        placement_(placement),
        log_(options.directory, host.signals[options.relay_count]),
        follower_positions_(options.replica_count - 1) {
    for (ClientRelay& relay : client_relays) reply_writers_.emplace_back(relay.get_reply_ring());
  }

 private:
  struct HeldMessage {
    uint64_t log_position;
    Message message;
  };

  void handle_process_message(const Message& update) override {
    const uint64_t position = log_.append_bytes(update.size);
    for (size_t index = 0; index < follower_positions_.size(); ++index) {
      send_to_link(index, {.position = position,
                           .node_id = update.node_id,
                           .size = update.size,
                           .kind = MessageKind::kRecord});
    }
    held_replies_.push_back({position, update});
    held_replies_.back().message.size = sizeof(Message);
  }

  void handle_link_message(uint16_t link_index, Message message) override {
    if (message.kind == MessageKind::kAcknowledgment) {
      follower_positions_.at(link_index) = message.position;
      return;
    }
    send_to_process(placement_.get_process_index(message.node_id), message);
    held_acknowledgments_.push_back({log_.append_bytes(message.size),
                                     {.position = message.position,
                                      .link_index = link_index,
                                      .kind = MessageKind::kAcknowledgment}});
  }

  Clock::time_point finish_iteration() override {
    log_.request_sync();
    send_acknowledgments();
    return send_replies();
  }

  // An acknowledgment covers all earlier records of its link.
  void send_acknowledgments() {
    const uint64_t synced_position = log_.get_synced_position();
    absl::InlinedVector<std::optional<Message>, 8> latest_by_link;
    for (auto& held = held_acknowledgments_;
         !held.empty() && held.front().log_position <= synced_position; held.pop_front()) {
      const Message& message = held.front().message;
      if (message.link_index >= latest_by_link.size())
        latest_by_link.resize(message.link_index + 1);
      latest_by_link[message.link_index] = message;
    }
    for (const std::optional<Message>& message : latest_by_link) {
      if (message) send_to_link(message->link_index, *message);
    }
  }

  Clock::time_point send_replies() {
    absl::InlinedVector<uint64_t, 8> positions(follower_positions_.begin(),
                                               follower_positions_.end());
    positions.push_back(log_.get_synced_position());
    std::sort(positions.begin(), positions.end(), std::greater());
    const uint64_t majority_position = positions[positions.size() / 2];
    for (; !held_replies_.empty() && held_replies_.front().log_position <= majority_position;
         held_replies_.pop_front()) {
      const Message& reply = held_replies_.front().message;
      reply_writers_[reply.relay_index].push_message(reply);
    }
    Clock::time_point deadline = Clock::time_point::max();
    for (size_t index = 0; index < reply_writers_.size(); ++index) {
      if (reply_writers_[index].flush_backlog()) signals_[index].wake_relay();
      if (reply_writers_[index].has_backlog()) deadline = Clock::now() + RingWriter::kRetryInterval;
    }
    return deadline;
  }

  std::vector<RelaySignal>& signals_;
  const Placement placement_;
  HostLog log_;
  // How much of this host's log each follower's host has synced.
  std::vector<uint64_t> follower_positions_;
  std::vector<RingWriter> reply_writers_;
  std::deque<HeldMessage> held_replies_;
  std::deque<HeldMessage> held_acknowledgments_;
};

[[noreturn]] void run_replica(Host& host, size_t process_index) {
  set_process_role("replica");
  ProcessEndpoint endpoint(host, process_index);
  const size_t replication_relay_index = host.signals.size() - 1;
  while (true) {
    endpoint.exchange_messages(Clock::time_point::max(), [&](const Message& message) {
      if (message.kind == MessageKind::kRecord) return;
      const bool is_read = message.kind == MessageKind::kRead;
      endpoint.send_message(is_read ? message.relay_index : replication_relay_index, message);
    });
  }
}

}  // namespace

void run_server(const ClusterOptions& options, uint32_t server_index, Duration lifetime) {
  const Clock::time_point exit_time = Clock::now() + lifetime;
  const size_t server_count = options.servers.size();
  const Placement placement{server_index, server_count,
                            (options.node_count + server_count - 1) / server_count};
  Host host(placement.primary_count * options.replica_count, options.relay_count + 1);
  bench::ProcessGroup replicas;
  for (size_t index = 0; index < host.mailboxes.size(); ++index) {
    require_ok(replicas.start_child([&]() -> int { run_replica(host, index); }));
  }

  become_relay_process();
  const std::string& own_host = options.servers[server_index];
  std::deque<ClientRelay> client_relays;
  for (uint32_t index = 0; index < options.relay_count; ++index) {
    client_relays.emplace_back(host, index, options.send_interval, placement);
  }
  ReplicationRelay replication_relay(host, options, placement, client_relays);
  replication_relay.set_listener(listen_on_port(own_host, options.port));
  for (uint32_t index = 1; index < options.replica_count; ++index) {
    replication_relay.add_link(
        connect_to_port(options.servers[(server_index + index) % server_count], options.port));
  }
  replication_relay.start_thread();
  for (uint32_t index = 0; index < options.relay_count; ++index) {
    client_relays[index].set_listener(listen_on_port(own_host, options.port + 1 + index));
    client_relays[index].start_thread();
  }
  std::this_thread::sleep_until(exit_time);
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace minitx::floor_probe
