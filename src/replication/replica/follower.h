// The receiving side of replication: matches the log with a primary's, catches up, appends and
// acknowledges batches, and detects that the primary is gone.
#pragma once

#include <optional>

#include "control/control_messages.h"
#include "env/spare_object.h"
#include "protocol/message_channel.h"
#include "replica/journal_client.h"
#include "replica/local_copy.h"
#include "replica/primary_detector.h"
#include "replica/replication_messages.h"

namespace minitx {

class Follower {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual bool is_member(const std::string& address) const = 0;
    // Returns whether an operator has given up the record at `lsn`.
    virtual bool may_discard_record(Lsn lsn) const = 0;
    // Returns whether a log with `terms` may replace this one.
    virtual bool may_follow_history(std::span<const PrimaryTerm> terms) = 0;
    // The result of is_voter, has_primary or is_fenced may have changed.
    virtual void handle_follower_change() = 0;
    // The result of get_log_end has changed.
    virtual void handle_log_end_change() = 0;
  };

  // The references must outlive the follower.
  Follower(const ReplicaOptions& options, Scheduler& scheduler, Network& network, LocalCopy& copy,
           Observer& observer);

  // Follows the primary of `ballot`. The caller has checked the ballot.
  // Precondition: is_fenced(), and the copy is not busy.
  void accept_connection(std::unique_ptr<Connection> connection, Ballot ballot);
  // Acknowledges nothing more to the current primary. The proxy may do so until is_fenced().
  void disconnect();
  // Disconnects once the primary has persisted the records whose replies relied on this follower,
  // or after disk_stall_timeout. Other nodes could otherwise hold points that no watermark covers.
  void leave_primary();
  // Disconnects from a primary that is no longer a member.
  void check_membership();
  void handle_copy_change();
  void handle_storage_progress();
  // See JournalClient.
  void run_when_complete(Task task) { journal_.run_when_complete(std::move(task)); }
  bool uses_journal() const { return journal_.is_granted(); }

  // A voter has forgotten nothing that a quorum relies on it for, and so counts toward quorums. A
  // restart or a lost copy ends that (S14).
  bool is_voter() const { return is_voter_; }
  Generation get_generation() const { return generation_; }
  void set_generation(Generation generation) { generation_ = generation; }
  void set_voter(bool is_voter) { is_voter_ = is_voter; }
  uint64_t get_incarnation() const { return incarnation_; }
  // LSN 0 until the log matches that of the present primary.
  LogEnd get_log_end() const { return session_.log_end; }
  bool has_primary() const { return primary_detector_.has_primary(); }
  // Returns whether it follows no primary, and its log has all that was acknowledged.
  bool is_fenced() const { return !channel_.is_open() && !journal_.is_revoking(); }
  bool is_catching_up() const;
  bool is_hand_over_requested() const { return session_.is_hand_over_requested; }
  // Returns whether the latest primary was refused, because it lacks a persisted record of this
  // copy.
  bool has_refused_old_primary() const { return has_refused_old_primary_; }
  // Returns whether an import is running that leaves an intact copy, even if it is aborted.
  bool is_replacing_intact_copy() const {
    return session_.phase == Phase::kImporting && session_.was_intact;
  }
  uint64_t get_copied_bytes() const { return session_.copied_bytes; }
  uint64_t get_copy_total_bytes() const { return session_.copy_total_bytes; }
  uint64_t get_acknowledgment_count() const { return acknowledgment_count_; }

 private:
  enum class Phase : uint8_t { kAwaitingLead, kPreparing, kPrepared, kImporting, kStreaming };
  // The state of one connection.
  struct Session {
    Phase phase = Phase::kAwaitingLead;
    Ballot ballot = 0;
    std::string primary_address;
    Lsn primary_lsn = 0;  // The end of its log at Lead.
    Lsn rejoin_lsn = 0;
    LogEnd log_end;
    bool is_marking_intact = false;
    bool is_hand_over_requested = false;  // By the connection.
    Bytes fragments;
    // Of the latest Append which showed that the primary hears this follower.
    TimePoint send_time = TimePoint::min();
    TimePoint arrival_time;
    uint64_t received_count = 0;
    RevertDetector revert_detector;
    uint64_t read_round = 0;
    Duration round_trip_time{};
    Lsn acknowledged_submitted_lsn = 0;
    Lsn acknowledged_synced_lsn = 0;
    uint64_t written_piece_count = 0;
    uint64_t copied_bytes = 0;
    uint64_t copy_total_bytes = 0;
    bool was_intact = false;  // At BeginCopy.
  };

  bool handle_message(const Lead& lead);
  bool handle_message(const BeginCopy& begin);
  bool handle_message(const BeginLog& begin);
  bool handle_message(const DiscardOldData& permission);
  bool lacks_space_for_copy() const;
  bool handle_message(const Append& append);
  bool handle_batch(ByteView batch, const Append& append);
  bool handle_piece(ByteView piece);
  void handle_detector_change();
  void update_log_end();
  void complete_catch_up();
  void schedule_submission();
  void schedule_acknowledgment(Duration delay);
  void send_acknowledgment();

  const ReplicaOptions& options_;
  Scheduler& scheduler_;
  LocalCopy& copy_;
  Observer& observer_;
  // Changes whenever the primary is lost. A primary whose memory has been reverted meanwhile
  // then fails on the AppendReply that has the new value, so no proxy confirms its reads.
  uint64_t incarnation_ = scheduler_.generate_random();
  bool is_voter_ = false;
  Generation generation_;
  bool has_refused_old_primary_ = false;
  uint64_t acknowledgment_count_ = 0;

  MessageChannel channel_;
  JournalClient journal_;
  // Identifies the session in callbacks that may outlive it.
  uint64_t session_id_ = 0;
  Session session_;
  SpareObject<Bytes> spare_fragments_{scheduler_};
  PrimaryDetector primary_detector_;
  Timer flush_timer_;
  Timer acknowledgment_timer_;
  Timer exit_timer_{scheduler_};  // Pending from leave_primary until the disconnection.
  Timer submission_timer_{scheduler_};
  Lsn awaited_lsn_ = 0;  // Valid while submission_timer_ is pending.
};

}  // namespace minitx
