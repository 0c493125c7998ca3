// The network of a SimulatedWorld, with the behaviour of TCP: a connection delivers a prefix of its
// messages in order, and connections are delayed independently. A partition holds messages; when it
// ends, they are delivered or the connection is reset.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "env/network.h"
#include "simulated_env/event_queue.h"
#include "simulated_env/random.h"

namespace minitx {

class SimulatedProcess;
class SimulatedWorld;

using HostIndex = uint32_t;

struct SimulatedNetworkOptions {
  // One way.
  DurationRange delay{20us, 100us};
  // A delay of one message, and so of the later ones on its connection, as after a lost packet.
  double spike_probability = 0;
  DurationRange spike_delay{1ms, 30ms};
  // Added to the delay of a message of kLargeMessageBytes or more, which arrives in parts
  // meanwhile.
  Duration large_message_duration = Duration::zero();
  // From the end of a partition to the arrival of the held messages.
  DurationRange retransmission_delay{100us, 20ms};
  // That a connection with held messages is reset when the partition ends.
  double reset_after_partition_probability = 0;
  // That the messages in flight from a killed process are cut short, as by a TCP reset.
  double loss_on_kill_probability = 0;
  // Until a connection to a machine without power fails.
  Duration keepalive_timeout = 10s;
  // Undelivered bytes beyond this many count in Connection::get_queued_bytes.
  size_t socket_buffer_bytes = size_t{256} << 10;
};

struct MessageEvent {
  const std::string& source_host;
  const std::string& destination_host;
  ByteView data;
  // False when the message leaves its sender, true just before the receiver handles it.
  bool is_delivery;
};

class SimulatedNetwork {
 public:
  using Observer = std::function<void(const MessageEvent&)>;
  // Returns the messages to deliver instead of the event's.
  using Editor = std::function<std::vector<Bytes>(const MessageEvent&)>;

  explicit SimulatedNetwork(SimulatedWorld& world) : world_(world) {}

  SimulatedNetworkOptions& get_options() { return options_; }
  // `observer` must not change the world.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }
  void set_message_editor(Editor editor) { editor_ = std::move(editor); }
  // The peers of `host` see Credential::kClient instead of kCluster.
  void assign_client_credential(const std::string& host) {
    client_hosts_.insert(get_host_index(host));
  }

  // Holds the messages from `source_host` to `destination_host`, and new connections either way.
  // Blocks nest: a link is open once each has been undone.
  void block_link(const std::string& source_host, const std::string& destination_host);
  void unblock_link(const std::string& source_host, const std::string& destination_host);
  // Blocks both directions.
  void partition_hosts(const std::string& first_host, const std::string& second_host);
  // Removes every block.
  void heal_partitions();
  // Resets each connection of `host` with `probability`. Messages in flight may be lost.
  void reset_connections(const std::string& host, double probability = 1);

  uint64_t get_delivered_message_count() const { return delivered_message_count_; }

 private:
  friend class SimulatedProcess;
  class SocketConnection;
  class SocketListener;
  struct Socket;
  using SocketPointer = std::shared_ptr<Socket>;
  enum class Termination : uint8_t { kKill, kPowerLoss };
  using Link = std::pair<HostIndex, HostIndex>;

  struct Port {
    HostIndex host;
    // Null while nobody listens.
    SimulatedProcess* process = nullptr;
    std::shared_ptr<Network::AcceptCallback> accept;
  };

  HostIndex get_host_index(const std::string& host);
  HostIndex power_on_host(const std::string& host);
  void remove_process(SimulatedProcess& process, Termination termination);
  std::unique_ptr<Connection> connect(SimulatedProcess& process, const std::string& address,
                                      ConnectionHandler& handler);
  StatusOr<std::unique_ptr<Listener>> listen(SimulatedProcess& process, const std::string& address,
                                             Network::AcceptCallback callback);

  SocketPointer create_socket(SimulatedProcess& process);
  bool is_reachable(HostIndex source, HostIndex destination) const;
  WorldTime draw_arrival_time();
  void notify_observers(const Socket& receiver, ByteView data, bool is_delivery);
  void open_connection(const SocketPointer& client, const std::string& address);
  void accept_connection(const SocketPointer& client, const Port& port);
  void send_messages(Socket& socket);
  size_t get_queued_bytes(const Socket& socket) const;
  void report_drain(Socket& socket);
  void close_socket(Socket& socket);
  void send_close(const SocketPointer& receiver, const char* reason);
  void reset_socket(const SocketPointer& socket, const char* reason);
  void drop_random_suffix(Socket& receiver);
  void schedule_delivery(const SocketPointer& receiver, WorldTime time);
  void deliver_messages(const SocketPointer& receiver, WorldTime time);
  void deliver_edited_messages(Socket& receiver, ByteView data);
  void retransmit_messages(const SocketPointer& receiver);
  void resend_to_lost_peer(const SocketPointer& socket);
  void retry_held_operations();

  SimulatedWorld& world_;
  SimulatedNetworkOptions options_;
  std::map<std::string, HostIndex> host_indexes_;
  std::vector<std::string> host_names_;
  std::vector<bool> is_host_powered_;
  std::vector<Observer> observers_;
  Editor editor_;
  std::set<HostIndex> client_hosts_;
  std::multiset<Link> blocked_links_;
  std::map<std::string, Port> ports_;
  // The open sockets, in order of creation.
  std::map<uint64_t, SocketPointer> sockets_;
  uint64_t socket_count_ = 0;
  // Deliveries and connection attempts that wait for a partition or a power loss to end.
  std::vector<Task> held_operations_;
  uint64_t delivered_message_count_ = 0;
};

}  // namespace minitx
