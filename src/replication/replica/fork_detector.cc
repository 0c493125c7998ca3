#include "replica/fork_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

// These constants bound the lists of a replica that gets no answers from the managers.
constexpr size_t kMaxPinCount = 16;
constexpr size_t kMaxCheckedPositionCount = 64;

bool contains_position(std::span<const LogPosition> positions, const LogPosition& position) {
  return std::ranges::find(positions, position) != positions.end();
}

// Returns whether `positions` has `position` afterwards.
bool insert_position(const LogPosition& position, size_t max_count,
                     std::vector<LogPosition>& positions) {
  if (contains_position(positions, position)) return true;
  if (positions.size() >= max_count) return false;
  positions.push_back(position);
  return true;
}

}  // namespace

struct ForkDetector::StoredState {
  std::vector<LogDigests::StoredRun> runs;
  // The owner of `pins`. Other replicas import the checkpoint too.
  ReplicaId replica_id = 0;
  Pins pins;
  MINITX_FIELDS(runs, replica_id, pins)
};

Bytes ForkDetector::serialize_state(Lsn persisted_lsn) const {
  return encode(StoredState{digests_.copy_runs(persisted_lsn), replica_id_,
                            are_pins_partial_ ? Pins{} : pins_});
}

Status ForkDetector::restore_state(ByteView state) {
  StoredState stored;
  if (!state.empty() && !decode_into(state, stored)) {
    return make_error(StatusCode::kCorruption, "malformed log digests: byte_count={}",
                      state.size());
  }
  digests_ = LogDigests(stored.runs);
  if (!has_reported_ && stored.replica_id == replica_id_) {
    pins_ = std::move(stored.pins);
    are_pins_partial_ = true;
  } else if (std::exchange(are_pins_partial_, false)) {
    pins_ = {};
  }
  return {};
}

void ForkDetector::clear_conflict() {
  conflict_lsn_ = 0;
  is_author_ = false;
}

void ForkDetector::record_conflict(Lsn lsn) {
  if (conflict_lsn_ != 0 && conflict_lsn_ <= lsn) return;
  spdlog::error("another server knows different records, so a primary was reverted: lsn={:#x}",
                lsn);
  conflict_lsn_ = lsn;
}

bool ForkDetector::check_position(const LogPosition& position) {
  const LogPosition last = digests_.get_last_position();
  const bool is_forgotten = is_author_ && position.digest != 0 &&
                            position.term_digest == last.term_digest && position.lsn > last.lsn;
  if (!is_forgotten && !digests_.contradicts(position)) return true;
  record_conflict(position.lsn);
  return false;
}

void ForkDetector::check_witnessed_lsn(Lsn lsn, LogDigest digest) {
  const Lsn last_lsn = digests_.get_last_position().lsn;
  const LogDigest own_digest = digests_.find_position(lsn).digest;
  if ((is_author_ && get_lsn_ballot(lsn) == get_lsn_ballot(last_lsn) && lsn > last_lsn) ||
      are_different_digests(digest, own_digest)) {
    record_conflict(lsn);
  }
}

void ForkDetector::check_persisted_positions(std::span<const PersistedPosition> positions,
                                             bool is_voter) {
  checked_positions_.clear();
  Lsn answered_lsn = 0;
  for (const auto& [position, replica_id] : positions) {
    if (!check_position(position) || position.lsn > digests_.get_last_position().lsn) continue;
    if (replica_id == replica_id_ && position.lsn > pins_.start_lsn) {
      if (digests_.find_position(position.lsn).digest == 0 &&
          !contains_position(pins_.positions, position)) {
        record_conflict(position.lsn);
        continue;
      }
      answered_lsn = std::max(answered_lsn, position.lsn);
    }
    checked_positions_.push_back(position);
  }
  if (conflict_lsn_ != 0) return;
  // A restart forgets the pins after the checkpoint, which the next checkpoint must not hide.
  pins_.start_lsn = is_voter ? std::max(pins_.start_lsn, answered_lsn) : Pins::kUnknownLsn;
  are_pins_partial_ = false;
  std::erase_if(pins_.positions,
                [&](const LogPosition& pin) { return pin.lsn <= pins_.start_lsn; });
  // The manager may receive these after it has sent `positions`.
  std::ranges::copy(pins_.positions, std::back_inserter(checked_positions_));
}

void ForkDetector::add_positions(Report& report) {
  const ReplicaStatus& status = report.status;
  has_reported_ = true;
  report.conflict_lsn = conflict_lsn_;
  // The copy is missing, or is being replaced.
  if (status.last_lsn == 0) return;
  report.last_position = digests_.find_position(status.last_lsn);
  // A voter's log reaches every position that an earlier process of this replica has reported.
  if (is_voter(status) && pins_.start_lsn == Pins::kUnknownLsn) pins_.start_lsn = status.last_lsn;
  const LogPosition position = digests_.find_position(status.persisted_lsn);
  if (position.digest == 0 || get_lsn_index(position.lsn) == 0) return;
  const bool is_pinned = is_voter(status) && position.lsn > pins_.start_lsn &&
                         insert_position(position, kMaxPinCount, pins_.positions);
  report.persisted_position = {position, is_pinned ? replica_id_ : 0};
  report.checked_positions = checked_positions_;
  insert_position(position, kMaxCheckedPositionCount, checked_positions_);
}

}  // namespace minitx
