#include "node/serving/admission.h"

#include <algorithm>

#include "base/errors.h"
#include "node/state/prepare_validation.h"

namespace minitx {
namespace {

constexpr Duration kMinPeerSilence = 50ms;
// Each client may use this fraction of max_queued_request_bytes, whatever the others use.
constexpr size_t kGuaranteedShareDivisor = 4096;
// The share must fit a small request, since open votes keep their memory while a peer is down.
constexpr size_t kMinGuaranteedShareBytes = 1024;
// Every checkpoint copies the retained bytes in one step, which delays all requests.
constexpr size_t kMaxRetainedBytes = size_t{128} << 20;
// An update leaves this multiple of its own retained bytes free, so that large results cannot stop
// small updates.
constexpr size_t kHeadroomFactor = 16;
constexpr size_t kMaxHeadroomBytes = size_t{32} << 20;
static_assert(2 * kMaxTransactionBytes +
                      (kMaxItemCount + kMaxAllocatedBitCount) *
                          (sizeof(UndoItem) + sizeof(PrepareItem)) +
                      kMaxHeadroomBytes <
                  kMaxRetainedBytes,
              "the largest update must fit on an idle node");

// Returns an estimate of the most that the update keeps, as a vote or as a commit.
size_t estimate_retained_bytes(const Request& request, NodeId node_id) {
  size_t byte_count = sizeof(ClientOutcomes::Entry) + request.cost.read_bytes +
                      request.allocations.size() * sizeof(uint64_t);
  const auto is_remote = [&](const Point& point) { return point.node_id != node_id; };
  if (request.is_distributed() || std::ranges::any_of(request.vector, is_remote)) {
    byte_count += request.encoded_prepare.size() + request.accesses.size() * sizeof(UndoItem) +
                  request.prepare.participants.size() * sizeof(PendingVote);
  }
  return byte_count;
}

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

bool Admission::add_unproven_votes(const Request& vote, Decision& decision) const {
  const ParticipantList& participants = vote.prepare.participants;
  if (!vote.prepare.is_update || !decision.is_commit ||
      decision.votes.size() != participants.size() ||
      !is_rule_enabled(SafetyRule::kPersistenceProofs)) {
    return true;
  }
  const DurabilityTable& durability = context_.get_durability();
  for (size_t index = 0; index < participants.size(); ++index) {
    const Point point{participants[index].node_id, decision.votes[index].lsn};
    if (point.node_id == context_.node_id) continue;
    if (!durability.is_known_ballot(point.node_id, point.lsn)) return false;
    // A vote that is both proven and lost stops its node. The other participants keep the commit.
    if (!durability.is_covered_by_data_loss(point)) durability.merge_point(point, decision.vector);
  }
  return true;
}

Status Admission::check_arrival(const Request& request, const MemoryUsage& usage) const {
  // A client may use as much as remains free. One client thus gets half of the limit, and n clients
  // leave 1/(n+1) of it to the others.
  const size_t max_bytes = context_.settings.max_queued_request_bytes;
  if (usage.node_bytes + usage.client_bytes > max_bytes &&
      usage.client_bytes + request.encoded_prepare.size() >
          std::max(max_bytes / kGuaranteedShareDivisor, kMinGuaranteedShareBytes)) {
    return make_error(StatusCode::kUnavailable,
                      "node overloaded: node_id={} queued_bytes={} client_queued_bytes={} "
                      "max_queued_request_bytes={}",
                      context_.node_id, usage.node_bytes, usage.client_bytes, max_bytes);
  }
  return validate_prepare(request.prepare, context_.node_id, request.token,
                          context_.state.get_image().get_size(), context_.get_durability());
}

Status Admission::check_dependencies(const Request& request) const {
  const DurabilityTable& durability = context_.get_durability();
  if (durability.get_data_losses().empty() || !durability.is_lost(request.vector)) return {};
  return make_error(StatusCode::kDataLoss,
                    "data loss: the bytes depend on durable updates that another node has lost; "
                    "the operator must run `minitx salvage`: node_id={} lost_node_id={}",
                    context_.node_id, durability.get_data_losses().begin()->first);
}

Status Admission::check_retention(const Request& request) const {
  const size_t request_bytes = estimate_retained_bytes(request, context_.node_id);
  const size_t node_bytes = context_.state.get_retained_bytes();
  // The client's outcomes count twice, so it may use as much as remains free.
  const size_t client_bytes =
      context_.state.get_outcomes().get_retained_bytes(request.get_id().client_id);
  const size_t headroom_bytes = std::min(kHeadroomFactor * request_bytes, kMaxHeadroomBytes);
  if (node_bytes + client_bytes + request_bytes + headroom_bytes <= kMaxRetainedBytes) return {};
  return make_error(StatusCode::kUnavailable,
                    "too many unconfirmed results and open votes: node_id={} request_bytes={} "
                    "retained_bytes={} client_retained_bytes={} max_retained_bytes={}",
                    context_.node_id, request_bytes, node_bytes, client_bytes, kMaxRetainedBytes);
}

Status Admission::check_run(const Request& request) {
  if (context_.scheduler.get_time() > request.deadline) {
    return make_error(StatusCode::kTimeout, "the request waited too long: node_id={} timeout_us={}",
                      context_.node_id, (request.deadline - request.arrival_time) / 1us);
  }
  if (context_.drained_lsn && request.prepare.is_update) {
    return make_error(StatusCode::kUnavailable, "the primary is stopping: node_id={}",
                      context_.node_id);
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
