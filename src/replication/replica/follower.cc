#include "replica/follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/huge_pages.h"
#include "base/safety_rules.h"

namespace minitx {
namespace {

// These bound values from the wire.
constexpr Duration kMaxExtraTimeout = 3s;
constexpr size_t kMaxReassembledBytes = 2 * kMaxMessageBytes;
// Unused capacity counts toward `ulimit -v`.
constexpr size_t kMaxFragmentGrowthBytes = size_t{32} << 20;

// Grows by large steps, since each copies the earlier fragments. Unused capacity is not resident.
void append_fragment(Bytes& fragments, ByteView data) {
  if (fragments.size() + data.size() > fragments.capacity()) {
    Bytes larger;
    const size_t size = fragments.size() + data.size();
    larger.reserve(size + std::min(7 * size, kMaxFragmentGrowthBytes));
    advise_huge_block(larger.data(), larger.capacity());
    larger += fragments;
    fragments.swap(larger);
  }
  fragments += data;
}

}  // namespace

Follower::Follower(const ReplicaOptions& options, Scheduler& scheduler, Network& network,
                   LocalCopy& copy, Observer& observer)
    : options_(options),
      scheduler_(scheduler),
      copy_(copy),
      observer_(observer),
      channel_(
          [this](ByteView message) {
            return dispatch_message<Append, Lead, BeginCopy, BeginLog, DiscardOldData>(
                message, [this](const auto& decoded) { return handle_message(decoded); });
          },
          [this] { disconnect(); }),
      journal_(scheduler, network, copy, channel_,
               [this] {
                 is_voter_ = is_voter_ && copy_.is_intact();
                 observer_.handle_follower_change();
               }),
      primary_detector_(options, scheduler, network, [this] { handle_detector_change(); }),
      flush_timer_(scheduler),
      acknowledgment_timer_(scheduler) {}

void Follower::accept_connection(std::unique_ptr<Connection> connection, Ballot ballot) {
  session_.ballot = ballot;
  connection->exempt_from_memory_limit();
  channel_.adopt(std::move(connection));
}

void Follower::disconnect() {
  journal_.end_session();
  primary_detector_.stop_monitoring();
  acknowledgment_timer_.cancel();
  submission_timer_.cancel();
  exit_timer_.cancel();
  ++session_id_;
  session_ = {};
  incarnation_ = scheduler_.generate_random();
  if (copy_.has_incomplete_import()) copy_.abort_import();
  observer_.handle_follower_change();
}

void Follower::leave_primary() {
  if (!is_voter_ || !has_primary() || session_.phase != Phase::kStreaming) return disconnect();
  exit_timer_.start_after(options_.disk_stall_timeout, [this] { disconnect(); });
  schedule_acknowledgment(Duration::zero());
}

bool Follower::is_catching_up() const {
  return channel_.is_open() && (!is_voter_ || session_.phase != Phase::kStreaming ||
                                copy_.get_log().get_last_lsn() < session_.rejoin_lsn);
}

void Follower::check_membership() {
  if (session_.phase != Phase::kAwaitingLead && !observer_.is_member(session_.primary_address)) {
    disconnect();
  }
}

bool Follower::handle_message(const Lead& lead) {
  if (session_.phase != Phase::kAwaitingLead || copy_.is_busy() || copy_.is_import_staged() ||
      !observer_.is_member(lead.primary_address)) {
    return false;
  }
  const std::span<const PrimaryTerm> terms =
      copy_.is_loaded() ? std::span(copy_.get_terms()) : std::span<const PrimaryTerm>();
  has_refused_old_primary_ = !observer_.may_follow_history(lead.terms);
  if (has_refused_old_primary_) return false;
  const Ballot diverged_ballot = find_diverged_ballot(terms, lead.terms);
  std::vector<Lsn> primary_ends = lead.ballot_ends;
  // Records of this term came from this primary, although a delayed Lead may not list them.
  extend_ballot_ends(primary_ends, make_lsn(session_.ballot, kMaxLsnIndex));
  if (diverged_ballot != 0) {
    std::erase_if(primary_ends, [&](Lsn lsn) { return get_lsn_ballot(lsn) >= diverged_ballot; });
  }
  const Lsn persisted_lsn = copy_.get_stored_persisted_lsn();
  has_refused_old_primary_ = find_common_lsn({persisted_lsn}, primary_ends) != persisted_lsn &&
                             !observer_.may_discard_record(persisted_lsn);
  if (has_refused_old_primary_) return false;
  session_.primary_address = lead.primary_address;
  primary_detector_.start_monitoring(lead.primary_address);
  session_.phase = Phase::kPreparing;
  session_.primary_lsn = lead.ballot_ends.empty() ? 0 : lead.ballot_ends.back();
  if (copy_.is_damaged()) {
    // An aborted import returns only to the synced records, and a voter must not forget any.
    if (copy_.is_loaded() && copy_.get_log().get_synced_lsn() < copy_.get_log().get_last_lsn()) {
      return false;
    }
    session_.phase = Phase::kPrepared;
    channel_.send(Follow{.incarnation = incarnation_,
                         .needs_copy = true,
                         .is_voter = is_voter_,
                         .generation = generation_});
    return true;
  }
  // A formatted directory of a node that has data may replace a lost disk.
  const bool has_data =
      std::ranges::any_of(lead.ballot_ends, [](Lsn lsn) { return get_lsn_index(lsn) != 0; });
  if (!copy_.is_loaded() || (has_data && copy_.is_intact() && copy_.is_consistent() &&
                             copy_.get_log().get_last_lsn() == 0)) {
    copy_.erase();
    return true;
  }
  const Log& log = copy_.get_log();
  const Lsn common_lsn = find_common_lsn(log.get_ballot_ends(), primary_ends);
  if (common_lsn < log.get_last_lsn()) {
    copy_.truncate_log(common_lsn);
  } else {
    handle_copy_change();
  }
  return true;
}

void Follower::handle_copy_change() {
  if (!copy_.is_loaded()) is_voter_ = false;
  if (session_.phase != Phase::kPreparing && session_.phase != Phase::kImporting) return;
  session_.phase = Phase::kPrepared;
  session_.written_piece_count = session_.copied_bytes = session_.copy_total_bytes = 0;
  if (!copy_.is_loaded()) return disconnect();
  const LogDigests& digests = copy_.get_digests();
  const Lsn persisted_lsn = std::max(copy_.get_persisted_lsn(), copy_.get_stored_persisted_lsn());
  channel_.send(Follow{digests.find_position(copy_.get_log().get_last_lsn()),
                       digests.find_position(persisted_lsn), incarnation_, /*needs_copy=*/false,
                       copy_.is_log_full(), is_voter_, generation_});
}

// A voter stays one, since it keeps its data until the copy has all that it held. A replica with a
// forked log has forgotten records.
bool Follower::handle_message(const BeginCopy& begin) {
  if (session_.phase != Phase::kPrepared) return false;
  session_.phase = Phase::kImporting;
  session_.copy_total_bytes = begin.total_bytes;
  session_.was_intact = copy_.is_intact();
  is_voter_ = is_voter_ && !begin.is_forked;
  copy_.begin_import(session_.primary_lsn, begin.is_forked);
  observer_.handle_follower_change();
  return true;
}

bool Follower::handle_message(const BeginLog& begin) {
  if (session_.phase != Phase::kPrepared || !copy_.is_loaded() || copy_.has_lost_chunk()) {
    return false;
  }
  session_.phase = Phase::kStreaming;
  copy_.get_fork_detector().clear_conflict();
  update_log_end();
  session_.rejoin_lsn = std::max(begin.rejoin_lsn, copy_.get_storage().get_consistent_lsn());
  if (!is_rule_enabled(SafetyRule::kCatchUpBeforeQuorum)) is_voter_ = true;
  primary_detector_.record_progress();
  complete_catch_up();
  schedule_acknowledgment(Duration::zero());
  return true;
}

bool Follower::lacks_space_for_copy() const {
  return (copy_.has_incomplete_import() || copy_.is_import_staged()) &&
         (session_.was_intact || copy_.is_damaged()) &&
         copy_.get_storage().get_write_status().code() == StatusCode::kResourceExhausted;
}

bool Follower::handle_message(const DiscardOldData&) {
  if (!lacks_space_for_copy()) return true;
  is_voter_ = false;
  copy_.erase();
  return false;
}

bool Follower::handle_message(const Append& append) {
  if (session_.phase == Phase::kAwaitingLead || !session_.revert_detector.check_append(append))
    return false;
  primary_detector_.set_extra_timeout(std::clamp(append.extra_timeout, {}, kMaxExtraTimeout));
  session_.round_trip_time = append.round_trip_time;
  session_.read_round = append.read_round;
  if (session_.is_hand_over_requested != append.requests_hand_over) {
    session_.is_hand_over_requested = append.requests_hand_over;
    observer_.handle_follower_change();
  }
  // The fragments of a large batch are all sent before any of them is acknowledged.
  if (std::exchange(session_.received_count, append.received_count) != append.received_count ||
      append.kind == AppendKind::kFragment) {
    // A primary that does not hear this follower makes no progress, and must be replaced.
    session_.send_time = append.send_time;
    session_.arrival_time = scheduler_.get_time();
    primary_detector_.record_progress();
  }

  bool is_valid = true;
  if (append.kind == AppendKind::kHeartbeat || append.kind == AppendKind::kReadRound) {
    schedule_acknowledgment(Duration::zero());
  } else if (append.kind == AppendKind::kFragment) {
    if (session_.fragments.empty()) session_.fragments = spare_fragments_.take_object();
    append_fragment(session_.fragments, append.data);
    is_valid = session_.fragments.size() <= kMaxReassembledBytes;
    schedule_acknowledgment(Duration::zero());
  } else if (session_.fragments.empty()) {
    is_valid = append.kind == AppendKind::kBatch
                   ? handle_batch(append.data, append)
                   : append.kind == AppendKind::kCheckpointPiece && handle_piece(append.data);
  } else {
    if (append.kind != AppendKind::kLastFragment) return false;
    Bytes data = std::exchange(session_.fragments, {});
    append_fragment(data, append.data);
    is_valid =
        session_.phase == Phase::kImporting ? handle_piece(data) : handle_batch(data, append);
    data.clear();
    spare_fragments_.keep_object(std::move(data));
  }
  if (is_valid && session_.phase == Phase::kStreaming) {
    Log& log = copy_.get_log();
    copy_.raise_persisted_lsn(std::min(append.persisted_lsn, log.get_last_lsn()));
    log.set_retained_lsn(append.retained_lsn, options_.min_retained_log_bytes);
    if (append.awaits_submission) schedule_submission();
  }
  return is_valid;
}

bool Follower::handle_batch(ByteView batch, const Append& append) {
  if (session_.phase != Phase::kStreaming) return false;
  if (const Status status = copy_.append_batch(batch, append.previous_digest); !status.ok()) {
    spdlog::warn("a batch from the primary is refused: {}", status.message());
    return false;
  }
  update_log_end();
  // An inconsistent copy reports no LSN, so a graceful stop would see no progress.
  if (!copy_.is_consistent()) session_.copied_bytes += batch.size();
  if (!flush_timer_.is_pending()) {
    flush_timer_.defer([this] {
      if (copy_.is_loaded()) copy_.flush_log();
    });
  }
  const bool is_urgent =
      append.awaits_receipt && copy_.get_sync_latency() > session_.round_trip_time;
  schedule_acknowledgment(is_urgent ? Duration::zero() : options_.acknowledgment_delay);
  return true;
}

void Follower::update_log_end() {
  const Lsn lsn = copy_.get_log().get_last_lsn();
  session_.log_end = {lsn, copy_.get_digests().find_position(lsn).digest};
  observer_.handle_log_end_change();
}

// A sync that is faster than a round trip makes the submission unnecessary, unless it is late.
void Follower::schedule_submission() {
  awaited_lsn_ = copy_.get_log().get_last_lsn();
  if (submission_timer_.is_pending()) return;
  const bool is_urgent = copy_.get_sync_latency() > session_.round_trip_time;
  submission_timer_.start_at(
      is_urgent ? TimePoint::min() : scheduler_.get_time() + options_.acknowledgment_delay, [this] {
        if (copy_.is_loaded() && copy_.get_log().get_submitted_lsn() < awaited_lsn_) {
          copy_.get_log().submit_records();
        }
      });
}

bool Follower::handle_piece(ByteView piece) {
  if (session_.phase != Phase::kImporting) return false;
  session_.copied_bytes = std::min(session_.copied_bytes + piece.size(), session_.copy_total_bytes);
  copy_.import_piece(piece, [this, session_id = session_id_] {
    if (session_id != session_id_) return;
    ++session_.written_piece_count;
    schedule_acknowledgment(Duration::zero());
  });
  return true;
}

void Follower::handle_detector_change() {
  if (!has_primary()) incarnation_ = scheduler_.generate_random();
  // The primary must resume its frequent heartbeats before primary_timeout expires.
  if (!primary_detector_.is_monitored()) schedule_acknowledgment(Duration::zero());
  observer_.handle_follower_change();
}

void Follower::handle_storage_progress() {
  if (copy_.has_lost_chunk()) {
    // An election may need the log of a voter. Its next connection asks for a copy.
    if (!is_voter_) return copy_.drop_damaged_copy();
    if (session_.phase == Phase::kStreaming) return disconnect();
  }
  if (session_.phase != Phase::kStreaming) return;
  if (session_.copied_bytes != 0 && copy_.is_consistent()) session_.copied_bytes = 0;
  complete_catch_up();
  if (copy_.get_log().get_synced_lsn() > session_.acknowledged_synced_lsn ||
      copy_.get_log().get_submitted_lsn() > session_.acknowledged_submitted_lsn) {
    schedule_acknowledgment(Duration::zero());
  }
}

void Follower::complete_catch_up() {
  if (is_voter_ && copy_.is_intact()) return;
  if (session_.is_marking_intact || copy_.get_log().get_synced_lsn() < session_.rejoin_lsn) return;
  const auto become_voter = [this, session_id = session_id_] {
    if (session_id != session_id_) return;
    spdlog::info("the replica has caught up: ballot={} rejoin_lsn={:#x}", session_.ballot,
                 session_.rejoin_lsn);
    is_voter_ = true;
    schedule_acknowledgment(Duration::zero());
    observer_.handle_follower_change();
  };
  if (copy_.is_intact()) return become_voter();
  session_.is_marking_intact = true;
  copy_.mark_intact(become_voter);
}

void Follower::schedule_acknowledgment(Duration delay) {
  const TimePoint deadline =
      delay == Duration::zero() ? TimePoint::min() : scheduler_.get_time() + delay;
  if (acknowledgment_timer_.is_pending() && acknowledgment_timer_.get_deadline() <= deadline) {
    return;
  }
  acknowledgment_timer_.start_at(deadline, [this] { send_acknowledgment(); });
}

void Follower::send_acknowledgment() {
  AppendReply acknowledgment{.append_send_time = session_.send_time,
                             .hold_time = scheduler_.get_time() - session_.arrival_time,
                             .read_round = session_.read_round,
                             .written_piece_count = session_.written_piece_count,
                             .is_disk_healthy = copy_.is_disk_healthy(),
                             .latest_sync_latency = copy_.get_latest_sync_latency(),
                             .is_log_full = copy_.is_log_full(),
                             .lacks_space_for_copy = lacks_space_for_copy(),
                             .is_primary_monitored = primary_detector_.is_monitored(),
                             .incarnation = incarnation_,
                             .is_exiting = exit_timer_.is_pending()};
  if (session_.phase == Phase::kStreaming) {
    acknowledgment.received_lsn = copy_.get_log().get_last_lsn();
    acknowledgment.synced_lsn = copy_.get_log().get_synced_lsn();
    session_.acknowledged_submitted_lsn = copy_.get_log().get_submitted_lsn();
    if (session_.acknowledged_submitted_lsn > acknowledgment.synced_lsn) {
      acknowledgment.submitted_lsn = session_.acknowledged_submitted_lsn;
    }
    // A restart drops the records of a staged import, also those that are synced.
    acknowledgment.is_voter = is_voter_ && !copy_.is_import_staged();
  }
  session_.acknowledged_synced_lsn = acknowledgment.synced_lsn;
  ++acknowledgment_count_;
  channel_.send(acknowledgment);
  if (acknowledgment.is_voter && !journal_.report_progress()) disconnect();
}

}  // namespace minitx
