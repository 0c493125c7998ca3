// A replica's term as the primary of one ballot: group commit, the majority positions, the
// confirmation of reads and the hand-over.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "node/replicated_log.h"
#include "replica/backlog_limit.h"
#include "replica/exclusion_tracker.h"
#include "replica/follower_link.h"

namespace minitx {

class Primary final : public ReplicatedLog, private FollowerLink::Observer {
 public:
  // No method may destroy the Primary, except handle_term_end.
  class Observer {
   public:
    virtual ~Observer() = default;
    // See Participant.
    virtual void handle_log_progress() = 0;
    // Returns whether the primary cannot serve, because no manager can send its failure entry.
    virtual bool is_failure_entry_unreachable() const = 0;
    virtual bool has_leading_manager() const = 0;
    // See FollowerLink::Observer.
    virtual bool accept_generation(const std::string& address, Generation generation) = 0;
    // requests_hand_over or get_exclusion has changed.
    virtual void handle_report_change() = 0;
    // The checkpoint has lost a chunk, and a majority has the log.
    virtual void handle_disk_failure() = 0;
    // The hand-over is complete, a follower knows a higher ballot, or its log conflicts with this
    // one. `ballot` is the highest known.
    virtual void handle_term_end(Ballot ballot) = 0;
    virtual PrimaryTerm create_term() = 0;
  };

  // Appends the record that starts the ballot in `hello.sender_id`. The references must outlive the
  // primary. Call update_followers next.
  Primary(const Hello& hello, std::string address, const Promote& promotion,
          const ReplicaOptions& options, Scheduler& scheduler, Network& network, LocalCopy& copy,
          Observer& observer);

  void update_followers(const NodeConfig& node);
  void handle_sealed_batch(ByteView batch);
  void handle_storage_progress() { update_positions(); }
  void handle_stored_exclusion(const Exclusion& stored);
  const Exclusion& get_exclusion() const { return exclusion_.get_report(); }
  bool awaits_end_of_exclusion() const { return exclusion_.awaits_stored_end(); }
  // Ends the term once the followers have the whole log, or after hand_over_timeout. No record may
  // be appended afterwards.
  void start_hand_over();

  bool is_handing_over() const { return is_handing_over_; }
  // Returns whether the disk is full or stalled, and the followers can go on without it.
  bool requests_hand_over() const { return requests_hand_over_; }
  // Returns the number of connected followers.
  size_t get_connected_count() const;
  // Returns whether the connected followers alone are a majority of the replicas.
  bool has_follower_majority() const;
  // Returns whether the log is persisted under this ballot, which makes Report::end_lsn final.
  bool is_established() const { return get_persisted_lsn() >= make_lsn(ballot_, 0); }
  uint64_t get_sent_append_count() const { return context_.sent_append_count; }

  Ballot get_ballot() const override { return ballot_; }
  Lsn append_record(size_t size, Urgency urgency, absl::FunctionRef<void(char*)> fill) override;
  void expedite_records() override;
  void request_replication(Lsn lsn) override {
    awaited_replication_lsn_ = std::max(awaited_replication_lsn_, lsn);
  }
  void request_submission(Lsn lsn) override;
  void announce_request(size_t message_bytes) override {
    for (const auto& link : links_) link->announce_request(message_bytes);
  }
  bool has_unsent_announcement() const override {
    return std::ranges::any_of(links_, &FollowerLink::has_unsent_announcement);
  }
  Lsn get_last_lsn() const override { return last_lsn_; }
  Lsn get_replicated_lsn() const override { return links_.empty() ? last_lsn_ : replicated_lsn_; }
  Lsn get_submitted_lsn() const override { return submitted_lsn_; }
  Lsn get_persisted_lsn() const override { return copy_.get_persisted_lsn(); }
  bool may_follower_end_between(Lsn first_lsn, Lsn last_lsn) const override {
    return std::ranges::any_of(
        links_, [=](const auto& link) { return link->may_end_between(first_lsn, last_lsn); });
  }
  uint32_t find_digest(Lsn lsn) const override {
    return copy_.get_digests().find_position(lsn).digest;
  }
  TimePoint get_oldest_unpersisted_time() const override;
  Duration get_sync_latency() const override { return sync_latency_.get_value(); }
  uint64_t get_backlog_limit() const override {
    return backlog_limit_.get_byte_count(scheduler_.get_time());
  }
  ReadTicket register_read() override;
  bool is_read_confirmed(ReadTicket ticket) override;
  bool has_quorum() const override;
  uint64_t get_voter_set_id() const override;
  Quorum get_voters() const override;
  void append_batch_digests(std::vector<uint32_t>& digests) const override;
  Status get_write_status() const override;
  bool has_healthy_follower_majority() const override;

 private:
  // The immediate records of one pass.
  struct CommitGroup {
    Lsn last_lsn;
    TimePoint start_time;
    uint64_t sealed_bytes = 0;
  };

  Lsn get_retained_lsn() const override;
  bool is_receipt_awaited() const override {
    return is_handing_over_ || awaited_replication_lsn_ > replicated_lsn_;
  }
  bool is_submission_awaited() const override { return awaited_submission_lsn_ > submitted_lsn_; }
  bool has_majority_without(const FollowerLink& follower, Lsn lsn) const override;
  void handle_follower_progress() override { update_positions(); }
  bool accept_generation(const std::string& address, Generation generation) override {
    return observer_.accept_generation(address, generation);
  }
  void handle_higher_ballot(Ballot ballot) override;
  void handle_log_conflict() override;

  // Returns the highest value that a majority of the replicas has reached.
  template <typename Value>
  Value get_majority_value(Value own_value, Value FollowerProgress::*field) const;
  void schedule_lazy_flush();
  void flush_log();
  // Returns 0 unless links_[link_index] counts toward a majority.
  BallotTag get_voter_tag(size_t link_index) const;
  Lsn update_own_synced_lsn();
  void raise_sync_latency(Duration latency);
  void remove_commit_groups(Lsn persisted_lsn);
  void update_positions();
  void update_exclusion();
  void predict_sync_latency();
  void check_hand_over();
  bool can_follower_win_election() const;
  void send_heartbeats();
  void resign_after_chunk_loss();

  const ReplicaOptions& options_;
  Scheduler& scheduler_;
  LocalCopy& copy_;
  Observer& observer_;
  const Ballot ballot_;
  FollowerLink::Context context_;
  // In the order of the node's replicas, without the one at own_index_.
  std::vector<std::unique_ptr<FollowerLink>> links_;
  size_t own_index_ = 0;
  ExclusionTracker exclusion_;
  // Never read. It keeps the record that starts the ballot in memory until the followers have it.
  std::optional<LogReader> start_record_reader_;

  Lsn last_lsn_;
  Lsn replicated_lsn_ = 0;
  Lsn submitted_lsn_ = 0;
  // The highest arguments of request_replication and request_submission.
  Lsn awaited_replication_lsn_ = 0;
  Lsn awaited_submission_lsn_ = 0;
  uint64_t confirmed_read_round_ = 0;
  // One per pass with an unpersisted record, so max_unpersisted_bytes bounds it.
  std::deque<CommitGroup> commit_groups_;
  std::deque<LogEnd> latest_batch_ends_;
  ByteWindow unpersisted_bytes_;
  SmoothedDuration sync_latency_;
  BacklogLimit backlog_limit_;
  // Since a successor has had a better disk.
  uint32_t stalled_heartbeat_count_ = 0;
  bool requests_hand_over_ = false;
  bool is_handing_over_ = false;
  // Since a chunk was lost, or since a follower last received the log afterwards.
  uint32_t unusable_heartbeat_count_ = 0;
  Timer flush_timer_;
  Timer lazy_flush_timer_;
  Timer submission_timer_{scheduler_};
  Timer read_round_timer_;
  Timer heartbeat_timer_;
  Timer term_end_timer_;
};

}  // namespace minitx
