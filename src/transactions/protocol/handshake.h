// Framing, and the messages that every kind of connection shares.
//
// A message is a MessageType byte followed by the encoding of a struct whose kType is that byte.
// The connecting side sends Hello first.
#pragma once

#include <xxhash.h>

#include <string>
#include <vector>

#include "base/codec.h"
#include "config/cluster_config.h"
#include "env/network.h"
#include "protocol/failure_log.h"

namespace minitx {

// 1-15: this file. 16-63: transaction_messages.h. 64-127: replication. 128-191: between manager
// and replica. 192-255: administration.
using MessageType = uint8_t;

inline constexpr uint32_t kProtocolMagic = 0x58544e4d;  // "MNTX"
inline constexpr uint16_t kProtocolVersion = 5;

// Only kClient, kSubscriber, kLeaderWatch, kRelayedClient and kWitness are open to
// Credential::kClient.
enum class ConnectionPurpose : uint8_t {
  kClient,          // Client to primary.
  kPeer,            // Primary to another node's primary.
  kSubscriber,      // To a manager, which sends and keeps updating FailureEntries and Membership.
  kReplication,     // Between the replicas of one node.
  kControl,         // Replica to manager.
  kAdministration,  // Command-line tool to manager or replica.
  kLeaderWatch,     // Client or replica to every manager.
  kConsensus,       // Between managers.
  kRelayedClient = 9,  // As kClient, through a follower. It never has the cluster credential.
  kRelayedControl,     // As kControl, through another manager. sender_id is the target's index.
  kWitness,            // Process without a leading manager to any server; see witness_link.h.
};

struct Hello {
  static constexpr MessageType kType = 1;
  uint32_t magic = kProtocolMagic;
  uint16_t version = kProtocolVersion;
  ClusterId cluster_id = 0;
  ConnectionPurpose purpose = ConnectionPurpose::kClient;
  // The node that the connection concerns.
  NodeId node_id = 0;
  // The client id for kClient, and the sender's node id for kPeer. For kSubscriber, the client's
  // membership: its digest to a manager, and its version to a replica. A command sends 0.
  uint64_t sender_id = 0;
  FailureLogSummary failure_log;
  // The last persisted LSN and position_proof that a client or peer has received from the node. A
  // revert of the primary's memory ends its connections, so each new one lets it check its log.
  Lsn seen_lsn = 0;
  uint64_t position_proof = 0;
  // Only for kPeer: the node's persisted LSN, as the sender knows it from any source.
  Lsn known_persisted_lsn = 0;
  MINITX_FIELDS(magic, version, cluster_id, purpose, node_id, sender_id, failure_log, seen_lsn,
                position_proof, known_persisted_lsn)
};

// The last message before a close. Only kUnavailable and kResourceExhausted are worth a retry.
struct Refusal {
  static constexpr MessageType kType = 2;
  StatusCode code = StatusCode::kUnavailable;
  std::string message;
  MINITX_FIELDS(code, message)
};

// Returns whether the server at an address belongs to another cluster, node, version or user.
inline bool is_foreign_server_refusal(const Status& reason) {
  return reason.code() == StatusCode::kFailedPrecondition ||
         reason.code() == StatusCode::kPermissionDenied;
}

struct FailureEntries {
  static constexpr MessageType kType = 3;
  FailureEpoch start_epoch = 0;
  std::vector<FailureEntry> entries;
  MINITX_FIELDS(start_epoch, entries)
};

// The moves of one replica of a node.
struct Replacement {
  NodeId node_id = 0;
  uint32_t replica_index = 0;
  // The membership version of the last move.
  uint64_t version = 0;
  // Sorted. They order two moves even if a manager with an old state made the second.
  std::vector<std::string> former_addresses;
  MINITX_FIELDS(node_id, replica_index, version, former_addresses)
};

// The current nodes, indexed by node id, and the managers.
struct Membership {
  static constexpr MessageType kType = 4;
  uint64_t version = 0;
  std::vector<NodeConfig> nodes;
  // Sorted by node id and replica index. They decide which copy has a replica's newer address.
  std::vector<Replacement> replacements;
  // The managers' addresses. Empty in a membership that a release up to 0.4.0 has stored.
  std::vector<std::string> managers;
  // The first of `managers` was the only one, and leads alone until another has connected to it.
  bool has_pending_managers = false;
  // These nodes get the next node ids, each once all its replicas have connected to the leader.
  std::vector<NodeConfig> planned_nodes;
  MINITX_FIELDS(version, nodes, replacements, managers, has_pending_managers, planned_nodes)
};

// A version does not identify a membership, because managers that have lost their state reuse it.
inline uint64_t compute_membership_digest(const Membership& membership) {
  const Bytes encoded = encode(membership);
  return XXH3_64bits(encoded.data(), encoded.size());
}

// Replaces the Membership for a new subscriber that already has it.
struct MembershipUnchanged {
  static constexpr MessageType kType = 13;
  MINITX_FIELDS()
};

// From a subscriber that waits for a failure entry. The manager sends it back, and sends the next
// entries first to the subscribers with a recent probe, in the order of the probes.
struct SubscriptionProbe {
  static constexpr MessageType kType = 5;
  // The answer follows every membership that the manager had when this probe arrived.
  uint64_t refresh_id = 0;
  MINITX_FIELDS(refresh_id)
};

// A replica answers a kSubscriber connection once: with the FailureEntries and the Membership that
// the subscriber lacks, and then with this message. One of several managers without etcd sends it
// first to each replica and subscriber, unless it has no leader and may thus be outdated.
struct ManagerAddresses {
  static constexpr MessageType kType = 9;
  std::vector<std::string> addresses;
  MINITX_FIELDS(addresses)
};

template <typename Message>
void send_message(Connection& connection, const Message& message) {
  encode_to(connection.append_message(get_encoded_size(Message::kType, message)), Message::kType,
            message);
}

// Returns 0, which no message uses, if `message` is empty.
inline MessageType get_message_type(ByteView message) {
  return message.empty() ? 0 : static_cast<MessageType>(message.front());
}

// Returns std::nullopt if `message` has another type or is malformed.
template <typename Message>
std::optional<Message> decode_message(ByteView message) {
  if (get_message_type(message) != Message::kType) return std::nullopt;
  return decode<Message>(message.substr(1));
}

// Decodes the first message of `connection` and checks its version, cluster and credential.
StatusOr<Hello> check_hello(ByteView message, const Connection& connection, ClusterId cluster_id);

// Precondition: epoch <= failure_log.get_epoch().
FailureEntries copy_entries_after(const FailureLog& failure_log, FailureEpoch epoch);

// Send the entries after `peer_epoch`, or those that `peer_log` may lack, if there are any.
void send_failure_entries(Connection& connection, const FailureLog& failure_log,
                          FailureEpoch peer_epoch);
inline void send_failure_entries(Connection& connection, const FailureLog& failure_log,
                                 const FailureLogSummary& peer_log) {
  send_failure_entries(connection, failure_log, failure_log.find_common_epoch(peer_log));
}

inline void send_refusal(Connection& connection, const Status& reason) {
  send_message(connection, Refusal{reason.code(), reason.message()});
}

}  // namespace minitx
