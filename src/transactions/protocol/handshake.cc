#include "protocol/handshake.h"

#include "base/errors.h"

namespace minitx {

StatusOr<Hello> check_hello(ByteView message, const Connection& connection, ClusterId cluster_id) {
  if (connection.get_peer_credential() == Credential::kNone) {
    return Status(StatusCode::kPermissionDenied,
                  "a cluster without credentials serves only root, the user of its servers and "
                  "the owner of their cluster.toml");
  }
  // Every version starts its Hello with these three fields.
  Decoder decoder(message);
  MessageType type = 0;
  uint32_t magic = 0;
  uint16_t version = 0;
  const bool has_prefix = decoder.read(type) && decoder.read(magic) && decoder.read(version);
  if (has_prefix && magic == kProtocolMagic && version != kProtocolVersion) {
    return make_error(StatusCode::kFailedPrecondition,
                      "unsupported protocol version: version={} supported_version={}", version,
                      kProtocolVersion);
  }
  const std::optional<Hello> hello = decode_message<Hello>(message);
  if (!hello || hello->magic != kProtocolMagic || hello->purpose > ConnectionPurpose::kWitness) {
    return make_error(StatusCode::kInvalidArgument, "malformed hello: message_bytes={}",
                      message.size());
  }
  if (hello->cluster_id != cluster_id) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the server belongs to another cluster: cluster_id={:016x} "
                      "server_cluster_id={:016x}",
                      hello->cluster_id, cluster_id);
  }
  const bool is_open_to_clients = hello->purpose == ConnectionPurpose::kClient ||
                                  hello->purpose == ConnectionPurpose::kSubscriber ||
                                  hello->purpose == ConnectionPurpose::kLeaderWatch ||
                                  hello->purpose == ConnectionPurpose::kRelayedClient ||
                                  hello->purpose == ConnectionPurpose::kWitness;
  if (!is_open_to_clients && connection.get_peer_credential() != Credential::kCluster) {
    return make_error(StatusCode::kPermissionDenied,
                      "the connection requires the cluster credential: purpose={}",
                      static_cast<int>(hello->purpose));
  }
  return *hello;
}

FailureEntries copy_entries_after(const FailureLog& failure_log, FailureEpoch epoch) {
  const std::span<const FailureEntry> entries = failure_log.get_entries_after(epoch);
  return {epoch, {entries.begin(), entries.end()}};
}

void send_failure_entries(Connection& connection, const FailureLog& failure_log,
                          FailureEpoch peer_epoch) {
  if (peer_epoch >= failure_log.get_epoch()) return;
  send_message(connection, copy_entries_after(failure_log, peer_epoch));
}

}  // namespace minitx
