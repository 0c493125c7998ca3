#include "node/serving/admission.h"

#include "base/errors.h"
#include "node/state/prepare_validation.h"

namespace minitx {
namespace {

constexpr Duration kMinPeerSilence = 50ms;
// Each client may use this fraction of max_queued_request_bytes, whatever the others use.
constexpr size_t kGuaranteedShareDivisor = 4096;

}  // namespace

bool Admission::check_client_points(const DependencyVector& vector) {
  bool is_plausible = true;
  for (const Point& point : vector) {
    const Lsn known_lsn = context_.get_durability().get_persisted_lsn(point.node_id);
    if (point.lsn > known_lsn + kMaxUnconfirmedRecordCount && point.node_id != context_.node_id &&
        get_lsn_ballot(point.lsn) == get_lsn_ballot(known_lsn)) {
      links_.get_link(point.node_id).probe_primary();
      is_plausible = false;
    }
  }
  return is_plausible;
}

Status Admission::check_arrival(const Request& request, Credential credential,
                                const MemoryUsage& usage) const {
  // validate_prepare rejects an item that modifies bytes unless is_update is set.
  if (request.prepare.is_update && credential < Credential::kClient) {
    return make_error(StatusCode::kPermissionDenied,
                      "the credential is read-only: node_id={}; an update requires client.pem",
                      context_.node_id);
  }
  // A client may use as much as remains free. One client thus gets half of the limit, and n clients
  // leave 1/(n+1) of it to the others.
  const size_t max_bytes = context_.settings.max_queued_request_bytes;
  if (usage.node_bytes + usage.client_bytes > max_bytes &&
      usage.client_bytes + request.encoded_prepare.size() > max_bytes / kGuaranteedShareDivisor) {
    return make_error(StatusCode::kUnavailable,
                      "node overloaded: node_id={} queued_bytes={} client_queued_bytes={} "
                      "max_queued_request_bytes={}",
                      context_.node_id, usage.node_bytes, usage.client_bytes, max_bytes);
  }
  return validate_prepare(request.prepare, context_.node_id, request.token,
                          context_.state.get_image().get_size(), context_.get_durability());
}

Status Admission::check_run(const Request& request) {
  if (context_.scheduler.get_time() > request.deadline) {
    return make_error(StatusCode::kTimeout, "the request waited too long: node_id={} timeout_us={}",
                      context_.node_id, (request.deadline - request.arrival_time) / 1us);
  }
  for (const ParticipantToken& participant : request.prepare.participants) {
    if (participant.node_id == context_.node_id) continue;
    NodeLink& link = links_.get_link(participant.node_id);
    link.open_if_closed();
    if (link.is_unresponsive(kMinPeerSilence)) {
      return make_error(StatusCode::kUnavailable, "node_id={} cannot reach node_id={}",
                        context_.node_id, participant.node_id);
    }
  }
  return {};
}

}  // namespace minitx
