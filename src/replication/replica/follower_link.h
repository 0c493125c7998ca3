// The primary's connection to one follower. It sends the checkpoint and old log that the follower
// lacks, then each new batch. A follower that is slow or gone costs no memory: the link falls back
// to reading the log.
#pragma once

#include <optional>

#include "base/byte_window.h"
#include "protocol/message_channel.h"
#include "replica/discard_check.h"
#include "replica/journal_messages.h"
#include "replica/local_copy.h"
#include "replica/replication_messages.h"

namespace minitx {

// What a follower has confirmed on its current connection. All zero unless it is a voter.
struct FollowerProgress {
  Lsn received_lsn = 0;
  Lsn submitted_lsn = 0;
  Lsn synced_lsn = 0;
  uint64_t read_round = 0;
  bool is_voter = false;
  bool is_disk_healthy = false;
  Duration latest_sync_latency{};
};

class FollowerLink {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual Lsn get_retained_lsn() const = 0;
    virtual bool is_receipt_awaited() const = 0;
    virtual bool is_submission_awaited() const = 0;
    // Returns whether a majority of healthy voters, without `follower`, has synced `lsn`.
    virtual bool has_majority_without(const FollowerLink& follower, Lsn lsn) const = 0;
    virtual void handle_follower_progress() = 0;
    // The next two methods must not destroy the link.
    // Returns false if a later process has the address. Otherwise no earlier one is accepted again.
    virtual bool accept_generation(const std::string& address, Generation generation) = 0;
    virtual void handle_higher_ballot(Ballot ballot) = 0;
    // The follower has records that may be persisted, and that the primary's log excludes.
    virtual void handle_log_conflict() = 0;
  };

  // What the links of one primary share.
  struct Context {
    const ReplicaOptions& options;
    Scheduler& scheduler;
    Network& network;
    LocalCopy& copy;
    Observer& observer;
    Hello hello;
    std::string primary_address;
    uint64_t read_round = 0;
    uint64_t sent_append_count = 0;
    bool requests_hand_over = false;
    // One link at a time changes its route, so that the followers do not all report the primary.
    TimePoint next_route_change_time = TimePoint::min();
  };

  // Connects, and reconnects after each failure. `context` must outlive the link.
  FollowerLink(Context& context, std::string address);

  const std::string& get_address() const { return address_; }
  const FollowerProgress& get_progress() const { return progress_; }
  // Precondition: get_progress().is_voter.
  uint64_t get_incarnation() const { return session_.incarnation; }
  // Returns whether the follower has answered one of the last two heartbeats.
  bool is_responsive() const { return session_.silent_heartbeat_count < 2; }
  bool is_connected() const { return session_.received_count > 0 && is_responsive(); }
  bool is_copying() const { return session_.follows_copy && session_.phase != Phase::kStreaming; }
  bool counts_in_election() const { return progress_.is_voter || session_.has_connected_as_voter; }
  bool has_sent_whole_log() const { return session_.phase == Phase::kStreaming; }
  bool is_sending_log() const { return session_.phase >= Phase::kReading; }
  // Returns whether the follower has waited for the primary's disk for disk_stall_timeout.
  bool is_read_stalled() const;
  // Returns the LSN after which the log is worth keeping for this follower.
  Lsn get_retained_lsn() const;
  // See ReplicatedLog::may_follower_end_between.
  bool may_end_between(Lsn first_lsn, Lsn last_lsn) const {
    return first_lsn <= max_sent_lsn_ && max_synced_lsn_ < last_lsn;
  }

  void handle_sealed_batch(ByteView batch);
  // Call once per heartbeat_interval. Sends few heartbeats to an idle follower whose proxies
  // monitor the primary.
  void send_heartbeat();
  void send_read_round();
  // Disconnects an exiting follower that has all that was sent, once `replicated_lsn` or that is
  // persisted.
  void release_exiting_follower(Lsn replicated_lsn);
  // Tells the follower that a reply waits for `lsn`, unless it knows that.
  void request_submission(Lsn lsn);
  // See ReplicatedLog.
  void announce_request(size_t message_bytes);
  bool has_unsent_announcement() const { return announcement_timer_.is_pending(); }

 private:
  enum class Phase : uint8_t {
    kConnecting,
    kAwaitingFollow,
    kAwaitingRepair,
    kCopying,
    kReading,
    kStreaming
  };
  // The state of one connection.
  struct Session {
    Phase phase = Phase::kConnecting;
    uint64_t received_count = 0;
    uint32_t silent_heartbeat_count = 0;
    uint64_t incarnation = 0;
    bool has_connected_as_voter = false;
    bool is_forked = false;  // See BeginCopy.
    bool is_relayed_locally = false;
    std::optional<JournalReceipt> receipt;  // The latest.
    uint32_t skipped_heartbeat_count = 0;   // Since the last Append that the follower answers.
    // Of the last Append.
    uint64_t sent_received_count = 0;
    uint64_t append_count = 0;
    Lsn sent_persisted_lsn = 0;
    Lsn sent_retained_lsn = 0;
    Lsn rejoin_lsn = 0;
    Lsn sent_lsn = 0;
    Lsn awaited_lsn = 0;  // The value of sent_lsn at the last Append with awaits_submission.
    uint64_t sent_piece_count = 0;
    // By piece count while copying, by LSN afterwards.
    ByteWindow window;
    std::unique_ptr<CheckpointExport> checkpoint;
    std::unique_ptr<LogReader> reader;
    std::unique_ptr<DiscardCheck> discard_check;  // Set while the follower lacks space for a copy.
    // From the start of a copy until the follower has reached the end of the log.
    bool follows_copy = false;
    bool is_log_full = false;  // On the follower.
    bool is_primary_monitored = false;
    bool is_exiting = false;
    // Set while a read is in progress.
    std::optional<TimePoint> read_start_time;
    // The rate limit allows the next read from this time on.
    TimePoint next_read_time = TimePoint::min();
  };

  void connect();
  void reconnect();
  bool should_change_route() const;
  // Returns whether a heartbeat would only show that the primary is alive.
  bool is_idle() const;
  bool handle_message(const Follow& follow);
  bool handle_message(const AppendReply& acknowledgment);
  bool handle_message(const Depose& depose);
  void handle_receipt(const JournalReceipt& receipt);
  void apply_receipt();
  // Returns whether the log from `position` on is still there, with the digest to compare.
  bool can_continue_log(const LogPosition& position) const;
  void begin_copy();
  void update_discard_check(bool lacks_space);
  void begin_log(Lsn last_lsn);
  bool is_window_full() const;
  void update_reader_retention();
  void read_next();
  void handle_piece(const StatusOr<Bytes>& piece);
  void handle_batches(const StatusOr<std::vector<Bytes>>& batches);
  void handle_read_failure(const Status& failure);
  Duration get_extra_timeout() const;
  void limit_rate(size_t byte_count);
  void send_batch(ByteView batch);
  void send_append(AppendKind kind, ByteView data, LogDigest previous_digest = 0);

  Context& context_;
  const std::string address_;
  MessageChannel channel_;
  Session session_;
  FollowerProgress progress_;
  SmoothedDuration round_trip_time_;
  uint32_t retry_count_ = 0;
  Lsn retained_lsn_;
  // Of all connections. The follower may have any record of an earlier ballot.
  Lsn max_sent_lsn_ = make_lsn(static_cast<Ballot>(context_.hello.sender_id), 0);
  Lsn max_synced_lsn_ = 0;
  Duration extra_timeout_{};
  Timer announcement_timer_{context_.scheduler};  // Pending until the pass after an announcement.
  TimePoint extra_timeout_end_time_ = TimePoint::min();
  // Reconnects, or begins or resumes reading.
  Timer timer_;
};

}  // namespace minitx
