// Ordered, reliable message streams. See env/scheduler.h for the threading model.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>

#include "env/quorum_check.h"
#include "env/server_monitor.h"
#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

// Fits the largest minitransaction with masks, and its log record with undo data.
inline constexpr size_t kMaxMessageBytes = 4 * kMaxTransactionBytes;
// From this size on, a message waits for memory; see Connection::check_send_capacity.
inline constexpr size_t kLargeMessageBytes = size_t{64} << 10;
// A sender that can wait adds nothing to a send queue of this size.
inline constexpr size_t kSendBacklogBytes = size_t{4} << 20;

// What the peer of a connection has proven. Without TLS, on loopback, a peer of a trusted user has
// kCluster, and any other kNone.
enum class Credential : uint8_t { kNone, kClient, kCluster };

// The used part of the process's descriptor limit: below a half, below three quarters, or more.
enum class DescriptorUsage : uint8_t { kLow, kMedium, kHigh };

// The highest LSN that a proxy has acknowledged for a follower under one grant of a host journal.
struct PublishedReceipt {
  uint64_t grant_id = 0;
  uint64_t synced_lsn = 0;
};

class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  // `message` is valid until the call returns, even if the call destroys the connection.
  virtual void handle_message(ByteView message) = 0;
  // The last call: the connection failed to open, was closed by the peer, or its send queue
  // overflowed.
  virtual void handle_close(const Status& reason) = 0;
  // Follows a call of Connection::check_send_capacity that returned false.
  virtual void handle_drain() {}
  // More bytes of a message of kLargeMessageBytes or more have arrived. Must not destroy the
  // connection.
  virtual void handle_partial_message(size_t /*message_bytes*/) {}
  // From the delegate in the proxy of the accepting side; see links/stream_delegate.h.
  virtual void handle_delegate_message(ByteView /*message*/) {}
};

// The destructor, which may run inside a handler, sends what it can without waiting, closes the
// connection and suppresses further handler calls.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual void set_handler(ConnectionHandler& handler) = 0;
  // Queues a message of `size` bytes, which the caller must fill before its next call. Allowed
  // before the connection is open, and after it has failed.
  virtual char* append_message(size_t size) = 0;
  virtual size_t get_queued_bytes() const = 0;
  // Returns false if the send queue has `max_queued_bytes` or more, or if the process lacks the
  // memory for a large message of `message_bytes`. ConnectionHandler::handle_drain then follows
  // once half of that queue has left, or once memory is free.
  virtual bool check_send_capacity(size_t message_bytes,
                                   size_t max_queued_bytes = kSendBacklogBytes) = 0;
  // While set, an accepted connection may stop reading at the next message of kLargeMessageBytes or
  // more, and an outgoing one at any message. Calls no handler.
  virtual void set_large_input_paused(bool /*is_paused*/) {}
  // For a connection whose protocol has its own window: max_buffer_bytes neither counts, delays nor
  // closes it.
  virtual void exempt_from_memory_limit() {}
  // Returns the size of the largest message that max_buffer_bytes lets the connection receive.
  virtual size_t get_max_input_bytes() const { return kMaxMessageBytes; }
  // Valid once a message has arrived.
  virtual Credential get_peer_credential() const = 0;
  // For an accepted connection. Does nothing unless this host's proxy carries it.
  virtual void send_to_delegate(ByteView /*message*/) {}
  // False if it shares its transport with other connections.
  virtual bool has_own_socket() const { return false; }
  // For a connection to a primary. Returns nullptr without a proxy. The check may outlive the
  // connection, but not its network.
  virtual std::unique_ptr<QuorumCheck> open_quorum_check(const Quorum& /*quorum*/,
                                                         QuorumCheckHandler& /*handler*/) {
    return nullptr;
  }
  // Between a replica and its proxy. The peer sees `tag` from the return of the call, without a
  // message, until the connection closes or the process dies. It then sees 0.
  virtual void publish_ballot_tag(BallotTag /*tag*/, LogEnd /*log_end*/) {}
  virtual BallotTag get_peer_ballot_tag() const { return 0; }
  // Belongs to the result of a later call of get_peer_ballot_tag, or to an earlier tag.
  virtual LogEnd get_peer_log_end() const { return {}; }
  // From a proxy to a replica, also without a message. The peer keeps the last value after a close
  // or the proxy's death. That includes each value that preceded a call of get_peer_ballot_tag
  // which did not return 0.
  virtual void publish_receipt(const PublishedReceipt& /*receipt*/) {}
  virtual PublishedReceipt get_peer_receipt() const { return {}; }
};

// The destructor stops accepting connections.
class Listener {
 public:
  virtual ~Listener() = default;
  // Fails with kResourceExhausted if the identified connections, plus `extra_count`, exceed what
  // the descriptor limit allows. A server still accepts a few more, for tools and other servers.
  virtual Status check_capacity(int /*extra_count*/) { return {}; }
};

class Network {
 public:
  // Must set the connection's handler or destroy the connection.
  using AcceptCallback = absl::AnyInvocable<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  // `address` is "host:port". Failures arrive through ConnectionHandler::handle_close.
  virtual std::unique_ptr<Connection> connect(const std::string& address,
                                              ConnectionHandler& handler) = 0;
  virtual StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                                     AcceptCallback callback) = 0;
  // Has the proxies report the state of the server that listens at `address`. They do not report a
  // stop of this host's proxy, so the caller still needs a timeout, but a long one. Returns null if
  // the network has no proxies. The network must outlive the monitor.
  virtual std::unique_ptr<ServerMonitor> monitor_server(const std::string& /*address*/,
                                                        ServerMonitor::Callback /*on_change*/) {
    return nullptr;
  }
  // Announces that a later connect may name `address`, so that it then needs no name lookup.
  virtual void prepare_route(const std::string& /*address*/) {}
  // Returns whether a connection waits for the lookup of its host name.
  virtual bool has_pending_lookup() const { return false; }
  virtual DescriptorUsage get_descriptor_usage() const { return DescriptorUsage::kLow; }
  // Once this returns, no proxy confirms an earlier tag of this process.
  virtual void publish_ballot_tag(BallotTag /*tag*/, LogEnd /*log_end*/) {}
  // Returns the LSN that a present or former proxy has published for this process's latest grant,
  // or 0.
  virtual uint64_t find_acknowledged_lsn(uint64_t /*grant_id*/) const { return 0; }

  // Connections between the servers of one host are direct. Returns true if `address` is such a
  // server, and the host is so busy that replication is cheaper through the proxy.
  virtual bool should_relay_locally(const std::string& /*address*/) const { return false; }
  // Like connect, but also uses the proxy for a server of this host.
  virtual std::unique_ptr<Connection> connect_through_proxy(const std::string& address,
                                                            ConnectionHandler& handler) {
    return connect(address, handler);
  }
  // Like Connection::send_to_delegate, for a message that outlives its connection.
  virtual void send_to_delegate_factories(ByteView /*message*/) {}
};

}  // namespace minitx
