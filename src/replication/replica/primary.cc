#include "replica/primary.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <limits>

#include "base/errors.h"
#include "control/quorum.h"

namespace minitx {
namespace {

// A hand-over restarts each copy, so a stall must then last this many more disk_stall_timeouts.
constexpr int kCopyStallFactor = 10;
// A client repeats its read if the follower that confirms it lacks more unpersisted batches.
constexpr size_t kMaxBatchDigestCount = 8;

}  // namespace

Primary::Primary(const Hello& hello, std::string address, const Promote& promotion,
                 const ReplicaOptions& options, Scheduler& scheduler, Network& network,
                 LocalCopy& copy, Observer& observer)
    : options_(options),
      scheduler_(scheduler),
      copy_(copy),
      observer_(observer),
      ballot_(static_cast<Ballot>(hello.sender_id)),
      context_{options, scheduler, network, copy, *this, hello, std::move(address)},
      exclusion_(promotion, options.exclusion_delay, scheduler.get_time()),
      start_record_reader_(std::in_place, copy.get_log(), copy.get_log().get_last_lsn()),
      last_lsn_(make_lsn(ballot_, 0)),
      flush_timer_(scheduler),
      lazy_flush_timer_(scheduler),
      read_round_timer_(scheduler),
      heartbeat_timer_(scheduler),
      term_end_timer_(scheduler) {
  const Bytes payload = encode(TermRecord::kType, TermRecord{observer.create_term()});
  const Status status = copy_.get_applier().add_record(last_lsn_, payload);
  MINITX_CHECK(status.ok(), "{}", status.message());
  copy_.get_log().append_record(last_lsn_, payload.size(),
                                [&](char* output) { payload.copy(output, payload.size()); });
  copy_.flush_log();
  commit_groups_.push_back({last_lsn_, scheduler_.get_time(), payload.size()});
}

void Primary::update_followers(const NodeConfig& node) {
  std::vector<std::unique_ptr<FollowerLink>> old_links = std::exchange(links_, {});
  for (const ReplicaConfig& replica : node.replicas) {
    if (replica.address == context_.primary_address) {
      own_index_ = links_.size();
      continue;
    }
    const auto found = std::find_if(old_links.begin(), old_links.end(), [&](const auto& link) {
      return link && link->get_address() == replica.address;
    });
    links_.push_back(found != old_links.end()
                         ? std::move(*found)
                         : std::make_unique<FollowerLink>(context_, replica.address));
  }
  if (!links_.empty() && !heartbeat_timer_.is_pending()) {
    heartbeat_timer_.start_after(options_.heartbeat_interval, [this] { send_heartbeats(); });
  }
}

Lsn Primary::append_record(size_t size, Urgency urgency, absl::FunctionRef<void(char*)> fill) {
  copy_.get_log().append_record(++last_lsn_, size, fill);
  if (urgency == Urgency::kImmediate) {
    expedite_records();
  } else if (!flush_timer_.is_pending() && !lazy_flush_timer_.is_pending()) {
    schedule_lazy_flush();
  }
  return last_lsn_;
}

// The delay counts from the end of the last awaited sync. A sync that directly followed it would
// delay the requests that its replies cause, which also wait for the syncs of other nodes.
void Primary::schedule_lazy_flush() {
  const Duration delay = std::clamp<Duration>(get_sync_latency(), options_.lazy_record_delay,
                                              10 * options_.lazy_record_delay);
  lazy_flush_timer_.start_after(
      delay, [this] { commit_groups_.empty() ? flush_log() : schedule_lazy_flush(); });
}

void Primary::expedite_records() {
  const Lsn expedited_lsn =
      commit_groups_.empty() ? get_persisted_lsn() : commit_groups_.back().last_lsn;
  if (expedited_lsn == last_lsn_) return;
  if (flush_timer_.is_pending() && !commit_groups_.empty()) {
    commit_groups_.back().last_lsn = last_lsn_;
    return;
  }
  commit_groups_.push_back({last_lsn_, scheduler_.get_time()});
  flush_timer_.defer([this] { flush_log(); });
}

void Primary::request_submission(Lsn lsn) {
  if (lsn <= awaited_submission_lsn_) return;
  awaited_submission_lsn_ = lsn;
  if (submission_timer_.is_pending()) return;
  submission_timer_.defer([this] {
    if (copy_.get_log().get_sealed_lsn() < awaited_submission_lsn_) flush_log();
    copy_.get_log().submit_records();
    for (const auto& link : links_) link->request_submission(awaited_submission_lsn_);
  });
}

void Primary::flush_log() {
  lazy_flush_timer_.cancel();
  copy_.flush_log();
  if (links_.empty()) copy_.get_log().confirm_synced_records();
}

void Primary::handle_sealed_batch(ByteView batch) {
  const BatchHeader header = get_batch_header(batch);
  unpersisted_bytes_.add_bytes(header.get_last_lsn(), batch.size());
  if (latest_batch_ends_.size() == kMaxBatchDigestCount) latest_batch_ends_.pop_front();
  latest_batch_ends_.push_back({header.get_last_lsn(), find_digest(header.get_last_lsn())});
  if (!commit_groups_.empty() && header.first_lsn <= commit_groups_.back().last_lsn) {
    commit_groups_.back().sealed_bytes += batch.size();
  }
  for (const auto& link : links_) link->handle_sealed_batch(batch);
}

template <typename Value>
Value Primary::get_majority_value(Value own_value, Value FollowerProgress::*field) const {
  absl::InlinedVector<Value, kMaxReplicaCount> values;
  for (const auto& link : links_) values.push_back(link->get_progress().*field);
  values.insert(values.begin() + own_index_, own_value);
  if (const auto index = exclusion_.get_uncounted_index(); index && *index < values.size()) {
    values[*index] = {};
  }
  const auto median = values.begin() + (get_majority_count(values.size()) - 1);
  std::nth_element(values.begin(), median, values.end(), std::greater<>());
  return *median;
}

Lsn Primary::update_own_synced_lsn() {
  Log& log = copy_.get_log();
  if (!links_.empty()) return log.get_synced_lsn();
  // No other replica would reveal that damage has removed the last frame.
  if (!commit_groups_.empty() && commit_groups_.back().last_lsn > log.get_confirmed_lsn()) {
    log.confirm_synced_records();
  } else if (log.get_confirmed_lsn() < log.get_synced_lsn() && !lazy_flush_timer_.is_pending()) {
    schedule_lazy_flush();
  }
  if (copy_.has_lost_chunk()) copy_.drop_damaged_copy();
  if (log.is_damaged()) copy_.get_storage().expedite_repair();
  return log.get_confirmed_lsn();
}

// Early acknowledgments must stop at the first slow sync, and not when the average follows.
void Primary::raise_sync_latency(Duration latency) {
  if (latency > std::max(kMaxEarlySyncLatency, get_sync_latency())) {
    sync_latency_ = SmoothedDuration(latency);
  }
}

void Primary::remove_commit_groups(Lsn persisted_lsn) {
  const TimePoint now = scheduler_.get_time();
  const Duration max_latency = now - get_oldest_unpersisted_time();
  uint64_t byte_count = 0;
  while (!commit_groups_.empty() && commit_groups_.front().last_lsn <= persisted_lsn) {
    const Duration latency = now - commit_groups_.front().start_time;
    sync_latency_.add_sample(latency);
    raise_sync_latency(latency);
    byte_count += commit_groups_.front().sealed_bytes;
    commit_groups_.pop_front();
  }
  if (byte_count == 0) return;
  backlog_limit_.add_sample(byte_count, max_latency, now);
  if (lazy_flush_timer_.is_pending()) schedule_lazy_flush();
}

void Primary::update_exclusion() {
  if (links_.size() + 1 != Exclusion::kReplicaCount) return;
  ExclusionTracker::Positions positions;
  positions[own_index_] = {true, copy_.get_log().get_synced_lsn()};
  for (size_t index = 0; index < links_.size(); ++index) {
    const FollowerProgress& progress = links_[index]->get_progress();
    // A follower with a frozen disk still answers heartbeats.
    const bool is_syncing = progress.is_disk_healthy || progress.synced_lsn >= get_persisted_lsn();
    positions[index + (index >= own_index_)] = {
        progress.is_voter && links_[index]->is_responsive() && is_syncing, progress.synced_lsn};
  }
  if (exclusion_.update_positions(positions, get_persisted_lsn(), observer_.has_leading_manager(),
                                  scheduler_.get_time())) {
    observer_.handle_report_change();
  }
}

void Primary::handle_stored_exclusion(const Exclusion& stored) {
  if (!exclusion_.handle_stored_exclusion(stored, last_lsn_)) return;
  // The marker is a lazy record, which would wait for the commits that wait for it.
  flush_log();
  update_positions();
}

void Primary::update_positions() {
  if (exclusion_.get_uncounted_index()) update_exclusion();
  confirmed_read_round_ =
      std::max(confirmed_read_round_,
               get_majority_value(context_.read_round, &FollowerProgress::read_round));
  replicated_lsn_ =
      std::max(replicated_lsn_, get_majority_value(last_lsn_, &FollowerProgress::received_lsn));
  submitted_lsn_ = std::max(submitted_lsn_, get_majority_value(copy_.get_log().get_submitted_lsn(),
                                                               &FollowerProgress::submitted_lsn));
  const Lsn synced_lsn = get_majority_value(update_own_synced_lsn(), &FollowerProgress::synced_lsn);
  // An earlier ballot's record can lose an election although a majority has it.
  if (get_lsn_ballot(synced_lsn) == ballot_) {
    start_record_reader_.reset();
    copy_.raise_persisted_lsn(synced_lsn);
    unpersisted_bytes_.release_bytes(synced_lsn);
    remove_commit_groups(synced_lsn);
  }
  for (const auto& link : links_) link->release_exiting_follower(replicated_lsn_);
  if (is_handing_over_) check_hand_over();
  observer_.handle_log_progress();
}

TimePoint Primary::get_oldest_unpersisted_time() const {
  return commit_groups_.empty() ? scheduler_.get_time() : commit_groups_.front().start_time;
}

ReadTicket Primary::register_read() {
  if (!read_round_timer_.is_pending()) {
    read_round_timer_.defer([this] {
      ++context_.read_round;
      for (const auto& link : links_) link->send_read_round();
    });
  }
  return context_.read_round + 1;
}

bool Primary::is_read_confirmed(ReadTicket ticket) {
  return links_.empty() || ticket <= confirmed_read_round_;
}

BallotTag Primary::get_voter_tag(size_t link_index) const {
  const FollowerLink& link = *links_[link_index];
  const bool is_counted =
      link.get_progress().is_voter &&
      exclusion_.get_uncounted_index() != link_index + (link_index >= own_index_);
  return is_counted ? make_ballot_tag(link.get_incarnation(), ballot_) : 0;
}

// The tags are random, so their sum identifies them.
uint64_t Primary::get_voter_set_id() const {
  uint64_t id = links_.size() << 48;
  size_t voter_count = 0;
  for (size_t index = 0; index < links_.size(); ++index) {
    const BallotTag tag = get_voter_tag(index);
    id += tag;
    voter_count += tag != 0;
  }
  return is_majority(voter_count + 1, links_.size() + 1) ? id : 0;
}

Quorum Primary::get_voters() const {
  Quorum quorum{static_cast<uint32_t>(get_majority_count(links_.size() + 1) - 1), {}};
  for (size_t index = 0; index < links_.size(); ++index) {
    const BallotTag tag = get_voter_tag(index);
    if (tag != 0) quorum.voters.push_back({links_[index]->get_address(), tag});
  }
  return quorum;
}

void Primary::append_batch_digests(std::vector<uint32_t>& digests) const {
  for (const LogEnd& end : latest_batch_ends_) {
    if (end.lsn > get_persisted_lsn()) digests.push_back(end.digest);
  }
}

size_t Primary::get_connected_count() const {
  return std::ranges::count_if(links_, &FollowerLink::is_connected);
}

bool Primary::has_quorum() const {
  return is_majority(get_connected_count() + 1, links_.size() + 1);
}

bool Primary::has_follower_majority() const {
  return is_majority(get_connected_count(), links_.size() + 1);
}

bool Primary::has_majority_without(const FollowerLink& follower, Lsn lsn) const {
  const size_t voter_count = std::ranges::count_if(links_, [&](const auto& link) {
    const FollowerProgress& progress = link->get_progress();
    return link.get() != &follower && progress.is_voter && progress.is_disk_healthy &&
           progress.synced_lsn >= lsn;
  });
  return is_established() && copy_.is_disk_healthy() && copy_.get_log().get_synced_lsn() >= lsn &&
         is_majority(voter_count + 1, links_.size() + 1);
}

Status Primary::get_write_status() const {
  MINITX_RETURN_IF_ERROR(copy_.get_storage().get_write_status());
  if (unpersisted_bytes_.get_byte_count() <= options_.max_unpersisted_bytes) return {};
  return make_error(StatusCode::kUnavailable,
                    "the followers lag: unpersisted_bytes={} max_unpersisted_bytes={}",
                    unpersisted_bytes_.get_byte_count(), options_.max_unpersisted_bytes);
}

bool Primary::has_healthy_follower_majority() const {
  const size_t healthy_count = std::ranges::count_if(links_, [](const auto& link) {
    return link->get_progress().is_voter && link->get_progress().is_disk_healthy;
  });
  return is_majority(healthy_count, links_.size() + 1);
}

Lsn Primary::get_retained_lsn() const {
  Lsn lsn = std::numeric_limits<Lsn>::max();
  for (const auto& link : links_) lsn = std::min(lsn, link->get_retained_lsn());
  return lsn;
}

// The past syncs of a majority do not show a slow disk that the next record needs, because a
// follower with a fast one has become unreachable since.
void Primary::predict_sync_latency() {
  const auto get_latency = [this](bool is_healthy, Duration latest_latency) {
    return is_healthy ? latest_latency : options_.disk_stall_timeout;
  };
  absl::InlinedVector<Duration, kMaxReplicaCount> latencies{
      get_latency(copy_.is_disk_healthy(), copy_.get_latest_sync_latency())};
  for (const auto& link : links_) {
    const FollowerProgress& progress = link->get_progress();
    if (!progress.is_voter || !link->is_responsive()) continue;
    latencies.push_back(get_latency(progress.is_disk_healthy, progress.latest_sync_latency));
  }
  const size_t majority_count = get_majority_count(links_.size() + 1);
  if (latencies.size() < majority_count || latencies.size() > links_.size()) return;
  std::ranges::sort(latencies);
  raise_sync_latency(latencies[majority_count - 1]);
  backlog_limit_.add_sample(0, latencies[majority_count - 1], scheduler_.get_time());
}

// Returns whether a follower could win without a further read of this replica's disk. Unless the
// other voters are a majority, the election includes this replica, and needs its whole log.
bool Primary::can_follower_win_election() const {
  size_t voter_count = 0;
  for (const auto& link : links_) {
    if (!link->is_responsive() || !link->get_progress().is_disk_healthy) continue;
    if (link->has_sent_whole_log()) return true;
    voter_count += link->counts_in_election();
  }
  return is_majority(voter_count, links_.size() + 1);
}

void Primary::send_heartbeats() {
  heartbeat_timer_.start_after(options_.heartbeat_interval, [this] { send_heartbeats(); });
  predict_sync_latency();
  update_exclusion();
  copy_.get_log().set_retained_lsn(get_retained_lsn(), options_.min_retained_log_bytes);
  const bool is_read_stalled = std::ranges::any_of(links_, &FollowerLink::is_read_stalled);
  size_t healthy_count = 0;
  bool has_successor = false;
  for (const auto& link : links_) {
    const FollowerProgress& progress = link->get_progress();
    const bool is_healthy = link->is_responsive() && progress.is_disk_healthy;
    healthy_count += is_healthy;
    const bool has_better_disk =
        is_read_stalled ||
        copy_.is_disk_worse_than(progress.synced_lsn, progress.latest_sync_latency);
    has_successor = has_successor || (is_healthy && progress.is_voter && has_better_disk);
  }
  has_successor = has_successor && is_majority(healthy_count, links_.size() + 1) &&
                  (!is_read_stalled || can_follower_win_election());
  stalled_heartbeat_count_ = has_successor ? stalled_heartbeat_count_ + 1 : 0;
  if (std::ranges::any_of(links_, &FollowerLink::is_copying) && !copy_.has_lost_chunk() &&
      copy_.get_storage().get_write_status().code() != StatusCode::kResourceExhausted &&
      stalled_heartbeat_count_ * options_.heartbeat_interval <
          kCopyStallFactor * options_.disk_stall_timeout) {
    has_successor = false;
  }
  context_.requests_hand_over = has_successor || observer_.is_failure_entry_unreachable();
  for (const auto& link : links_) link->send_heartbeat();
  if (std::exchange(requests_hand_over_, has_successor) != has_successor) {
    observer_.handle_report_change();
  }
  if (!copy_.has_lost_chunk()) return;
  has_successor ? observer_.handle_disk_failure() : resign_after_chunk_loss();
}

// This log may be the only current one, so a successor must get it first. The replica then stays a
// voter, which lets a bare majority elect that successor.
void Primary::resign_after_chunk_loss() {
  const size_t voter_count = std::ranges::count_if(links_, [&](const auto& link) {
    return link->is_responsive() && link->get_progress().synced_lsn >= get_persisted_lsn();
  });
  if (is_established() && is_majority(voter_count + 1, links_.size() + 1)) {
    observer_.handle_disk_failure();
  } else if (std::ranges::any_of(links_, &FollowerLink::is_sending_log)) {
    unusable_heartbeat_count_ = 0;
  } else if (++unusable_heartbeat_count_ * options_.heartbeat_interval >
             options_.follower_timeout) {
    copy_.drop_damaged_copy();
  }
}

void Primary::start_hand_over() {
  if (std::exchange(is_handing_over_, true)) return;
  if (!term_end_timer_.is_pending()) {
    term_end_timer_.start_after(options_.hand_over_timeout,
                                [this] { observer_.handle_term_end(ballot_); });
  }
  flush_log();
  check_hand_over();
}

// Once every voter has the whole log, any of them can win the election and none has to truncate.
void Primary::check_hand_over() {
  const bool is_complete = std::all_of(links_.begin(), links_.end(), [&](const auto& link) {
    return !link->get_progress().is_voter || link->get_progress().received_lsn == last_lsn_;
  });
  if (is_complete) term_end_timer_.defer([this] { observer_.handle_term_end(ballot_); });
}

void Primary::handle_higher_ballot(Ballot ballot) {
  if (ballot <= ballot_ || ballot > kMaxBallot) return;
  term_end_timer_.defer([this, ballot] { observer_.handle_term_end(ballot); });
}

void Primary::handle_log_conflict() {
  term_end_timer_.defer([this] { observer_.handle_term_end(ballot_); });
}

}  // namespace minitx
