#include "replica/log_digests.h"

#include <algorithm>

#include "base/safety_rules.h"
#include "storage/log_batch.h"

namespace minitx {

LogDigest extend_digest(LogDigest previous_digest, ByteView payload) {
  const uint64_t hash = XXH3_64bits_withSeed(payload.data(), payload.size(), previous_digest);
  return std::max(static_cast<LogDigest>(hash), LogDigest{1});
}

LogDigests::LogDigests(const std::vector<StoredRun>& runs) {
  for (const StoredRun& run : runs) {
    if (run.digests.empty()) continue;
    runs_.push_back({run.first_lsn, run.term_digest, {run.digests.begin(), run.digests.end()}});
  }
}

void LogDigests::add_record(Lsn lsn, ByteView payload) {
  if (get_lsn_index(lsn) == 0) {
    // Releases up to 0.3.0 logged no term id.
    if (payload.empty() || !is_rule_enabled(SafetyRule::kLogDigests)) return;
    const LogDigest digest = extend_digest(0, payload);
    runs_.push_back({lsn, digest, {digest}});
  } else if (!runs_.empty() && runs_.back().get_last_lsn() + 1 == lsn) {
    std::deque<LogDigest>& digests = runs_.back().digests;
    digests.push_back(extend_digest(digests.back(), payload));
  }
}

void LogDigests::add_batch(ByteView batch) {
  std::ignore = visit_records(batch, [this](Lsn lsn, ByteView payload) {
    add_record(lsn, payload);
    return Status();
  });
}

void LogDigests::remove_before(Lsn lsn, size_t min_kept_count) {
  size_t count = 0;
  for (const Run& run : runs_) count += run.digests.size();
  for (; count > min_kept_count && runs_.front().first_lsn < lsn; --count) {
    Run& run = runs_.front();
    ++run.first_lsn;
    run.digests.pop_front();
    if (run.digests.empty()) runs_.pop_front();
  }
}

void LogDigests::remove_after(Lsn lsn) {
  while (!runs_.empty() && runs_.back().first_lsn > lsn) runs_.pop_back();
  if (runs_.empty() || runs_.back().get_last_lsn() <= lsn) return;
  runs_.back().digests.resize(lsn - runs_.back().first_lsn + 1);
}

std::vector<LogDigests::StoredRun> LogDigests::copy_runs(Lsn first_lsn) const {
  std::vector<StoredRun> copies;
  for (const Run& run : runs_) {
    const Lsn lsn = std::max(first_lsn, run.first_lsn);
    if (run.get_last_lsn() < lsn) continue;
    copies.push_back(
        {lsn, run.term_digest, {run.digests.begin() + (lsn - run.first_lsn), run.digests.end()}});
  }
  return copies;
}

LogPosition LogDigests::find_position(Lsn lsn) const {
  const auto run = std::find_if(runs_.rbegin(), runs_.rend(),
                                [&](const Run& candidate) { return candidate.first_lsn <= lsn; });
  if (run == runs_.rend() || run->get_last_lsn() < lsn) return {lsn};
  return {lsn, run->term_digest, run->digests[lsn - run->first_lsn]};
}

LogPosition LogDigests::get_last_position() const {
  return runs_.empty() ? LogPosition{} : find_position(runs_.back().get_last_lsn());
}

bool LogDigests::contradicts(const LogPosition& position) const {
  const LogPosition own = find_position(position.lsn);
  return own.term_digest == position.term_digest &&
         are_different_digests(own.digest, position.digest);
}

}  // namespace minitx
