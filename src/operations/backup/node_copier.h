// Copies one node from its primary into a data directory: the checkpoint, then the persisted log.
// After the cut it reads on, without copying, until the votes that are open at the cut have an
// outcome. It follows failovers by trying the node's replicas in turn.
#pragma once

#include <optional>

#include "backup/vote_tracker.h"
#include "control/backup_messages.h"
#include "protocol/message_channel.h"
#include "replica/log_digests.h"
#include "storage/storage.h"

namespace minitx {

struct CopyOptions {
  // The number of checkpoints that are copied at a time.
  size_t parallel_node_count = 8;
  // 0 for no limit.
  uint64_t max_bytes_per_second = 0;
  // The backup fails when a node has no serving primary, or does not persist the marker or the
  // outcomes of its open votes, for this long.
  Duration timeout = std::chrono::seconds(60);
  StorageOptions storage{.max_unsynced_bytes = uint64_t{8} << 20};
};

// What the copiers of one backup share.
struct CopyContext {
  ClusterId cluster_id = 0;
  CopyOptions options;
  Scheduler& scheduler;
  Network& network;
  // While true, a copier in phase kFollowing sends no request until set_cut.
  bool is_following_paused = false;
  uint64_t received_bytes = 0;
  // No request is sent earlier, which enforces max_bytes_per_second.
  TimePoint next_request_time;
  // The entries that any node has logged after the cut, as far as its copier has read.
  FailureLog later_failures;
};

class NodeCopier final : private FailureOnlyStorageHandler {
 public:
  enum class Phase : uint8_t {
    kCopyingCheckpoint,
    kCatchingUp,
    // The copy has reached `catch_up_lsn_`, and keeps following the log, which may grow faster.
    kFollowing,
    // The copy ends just before the record with the cut's failure entry, and is durable. If the
    // cut is usable, the outcome of each open vote is known.
    kAtCut,
    kFailed,
  };

  // Starts at once. `context` must outlive the copier.
  NodeCopier(CopyContext& context, NodeId node_id, NodeConfig node, std::unique_ptr<Disk> disk);

  // Later connections use the addresses of `node`.
  void set_node(NodeConfig node) { node_ = std::move(node); }
  // Makes the copy stop before failure entry number `epoch`, which must be newer than every record
  // received so far. Precondition: the phase is kFollowing, kAtCut or kFailed, and
  // !has_request().
  void set_cut(FailureEpoch epoch, NodeConfig node);
  // Whether the copy ends at the cut with exactly the entries before it. If not, a new cut is
  // needed once the phase is kFollowing or kAtCut.
  bool is_cut_usable() const { return is_cut_usable_; }
  // FailureEntry::digest of the marker. Precondition: the cut is usable.
  uint64_t get_marker_digest() const { return marker_digest_; }

  // Whether CopyContext::later_failures has lost a record that this copier has received.
  bool has_lost_record() const { return context_.later_failures.is_lost(node_id_, last_data_lsn_); }

  Phase get_phase() const { return phase_; }
  bool has_request() const { return has_request_; }
  // The failure of kFailed, or else the latest reason for a retry.
  const Status& get_error() const { return error_; }
  // When the first request since the last answer of a primary was sent, if there was one, or when
  // the last part of its answer arrived.
  std::optional<TimePoint> get_request_time() const { return request_time_; }
  // Returns the share of the checkpoint that has been copied.
  double get_copied_fraction() const;
  // Precondition: the phase is kAtCut.
  Lsn get_last_lsn() { return storage_.get_log().get_last_lsn(); }
  // Precondition: the phase is kAtCut, and the cut is usable.
  std::vector<CatalogVote> list_open_votes() const { return votes_.list_cut_votes(); }

 private:
  void handle_storage_progress() override;
  void handle_storage_failure(const Status& failure) override;

  void schedule_pin_refresh();
  void restart_copy();
  Status finish_import();
  // Sends the next request after `delay`, unless one is in flight or the disk lags.
  void schedule_request(Duration delay = 0ms);
  void send_request();
  void start_reply_timer();
  void retry_request(const Status& reason);
  bool handle_message(ByteView message);
  void handle_reply(const CheckpointPieceReply& reply);
  void handle_reply(const PersistedLogReply& reply);
  void handle_reply(const Refusal& refusal);
  // Fails with kNotFound unless the primary's log has the history of the copy.
  Status check_history(const LogPosition& primary_position);
  Status append_until_cut(ByteView batch);
  // Called at the end of the persisted log, if it lacks a record that the backup needs.
  Status check_wait_timeout();
  bool needs_log() const;
  bool is_log_open() const { return phase_ != Phase::kCopyingCheckpoint; }

  CopyContext& context_;
  const NodeId node_id_;
  NodeConfig node_;
  size_t replica_index_ = 0;
  Phase phase_ = Phase::kCopyingCheckpoint;
  Status error_;
  std::optional<TimePoint> request_time_;
  // When the wait for the marker, or for the outcomes after it, began.
  std::optional<TimePoint> wait_start_time_;
  // When that wait last moved on to the next replica.
  TimePoint search_time_;
  int restart_count_ = 0;

  bool is_importing_ = false;
  uint64_t checkpoint_bytes_ = 0;
  uint64_t received_checkpoint_bytes_ = 0;
  size_t unwritten_piece_count_ = 0;

  // 0 while there is no cut.
  FailureEpoch cut_epoch_ = 0;
  bool has_reached_cut_ = false;
  bool is_cut_usable_ = false;
  uint64_t marker_digest_ = 0;
  // The last record received. It exceeds the last LSN of the copy only after the cut.
  Lsn received_lsn_ = 0;
  // The last record received that does not start a ballot.
  Lsn last_data_lsn_ = 0;
  VoteTracker votes_;
  // The end of the persisted log when the copy of the checkpoint had finished.
  std::optional<Lsn> catch_up_lsn_;
  // The digests from the last LSN of the copy up to `received_lsn_`.
  LogDigests digests_;
  // See CheckpointPieceReply.
  LogPosition consistent_position_;
  // The connection has neither sent the checkpoint nor passed check_history.
  bool is_history_unverified_ = false;

  std::unique_ptr<Disk> disk_;
  Storage storage_;
  MessageChannel channel_;
  bool has_request_ = false;
  // Delays the next request, or limits the wait for a reply.
  Timer timer_;
  Timer pin_timer_{context_.scheduler};
};

}  // namespace minitx
