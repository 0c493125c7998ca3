#include "protocol/handshake.h"

#include "base/errors.h"

namespace minitx {

StatusOr<Hello> check_hello(ByteView message, const Connection& connection, ClusterId cluster_id) {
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
  if (!hello || hello->magic != kProtocolMagic ||
      hello->purpose > ConnectionPurpose::kAdministration) {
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
                                  hello->purpose == ConnectionPurpose::kSubscriber;
  if (!is_open_to_clients && connection.get_peer_credential() != Credential::kCluster) {
    return make_error(StatusCode::kPermissionDenied,
                      "the connection requires the cluster credential: purpose={}",
                      static_cast<int>(hello->purpose));
  }
  return *hello;
}

Status check_chain_hash(const Hello& hello, const FailureLog& failure_log) {
  if (hello.failure_epoch > failure_log.get_epoch() ||
      hello.chain_hash == failure_log.get_chain_hash(hello.failure_epoch)) {
    return {};
  }
  return make_error(StatusCode::kCorruption, "failure logs diverge: failure_epoch={}",
                    hello.failure_epoch);
}

void send_failure_entries(Connection& connection, const FailureLog& failure_log,
                          FailureEpoch peer_epoch) {
  if (peer_epoch >= failure_log.get_epoch()) return;
  const std::span<const FailureEntry> entries = failure_log.get_entries_after(peer_epoch);
  send_message(connection, FailureEntries{peer_epoch, {entries.begin(), entries.end()}});
}

}  // namespace minitx
