#include "node/serving/admission.h"

#include "base/errors.h"
#include "node/state/prepare_validation.h"

namespace minitx {
namespace {

constexpr Duration kMinPeerSilence = 50ms;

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

Status Admission::check_arrival(const Request& request, size_t queued_bytes) const {
  if (queued_bytes > context_.settings.max_queued_request_bytes) {
    return make_error(StatusCode::kUnavailable,
                      "node overloaded: node_id={} queued_bytes={} max_queued_request_bytes={}",
                      context_.node_id, queued_bytes, context_.settings.max_queued_request_bytes);
  }
  return validate_prepare(request.prepare, context_.node_id, request.token,
                          context_.state.get_image().get_size(), context_.get_durability());
}

Status Admission::check_peers(const Request& request) {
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
