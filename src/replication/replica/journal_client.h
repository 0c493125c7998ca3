// A follower's side of its host's journal: it grants the proxy the right to acknowledge batches,
// and obtains every such batch before the follower reports its log to an election.
#pragma once

#include <deque>

#include "protocol/message_channel.h"
#include "replica/journal_messages.h"
#include "replica/local_copy.h"
#include "replica/replication_messages.h"

namespace minitx {

class JournalClient {
 public:
  // `channel` is the follower's connection from the primary. The references must outlive the
  // client. `on_revoked` runs when is_revoking has become false.
  JournalClient(Scheduler& scheduler, Network& network, LocalCopy& copy, MessageChannel& channel,
                Task on_revoked);

  // Call with each acknowledgment of a voter. Returns false if the session must end, because the
  // data directory no longer holds the journal.
  bool report_progress();
  // Closes the channel, or takes its connection until the grant has ended.
  void end_session();
  // Runs `task` once the log has every record that the proxy has acknowledged so far; possibly
  // inside this call.
  void run_when_complete(Task task);

  bool is_granted() const { return state_ == State::kGranted; }
  // While true, the proxy may still acknowledge, the log may grow, and no session may start.
  bool is_revoking() const { return state_ == State::kRevoking; }

 private:
  enum class State : uint8_t { kIdle, kRequested, kLinking, kGranted, kRevoking };

  JournalLink& get_link() { return copy_.get_storage().get_journal_link(); }
  void handle_message(const JournalOffer& offer);
  void handle_message(const JournalProgress& progress);
  void handle_message(const JournalEnd& end);
  void send_grant(const Status& link_status);
  bool append_late_batch(ByteView message);
  void recover_batches();
  Status append_recovered_batches();
  void release_link();
  void send_retirement();
  void finish_grant();
  void run_waiting_tasks(uint64_t flush_id);

  Scheduler& scheduler_;
  Network& network_;
  LocalCopy& copy_;
  MessageChannel& channel_;
  Task on_revoked_;
  State state_ = State::kIdle;
  uint64_t grant_id_ = 0;  // Of the last request. None follows until its link is removed.
  Lsn released_lsn_ = 0;
  uint32_t link_failure_count_ = 0;  // Since the last grant.
  TimePoint next_request_time_ = TimePoint::min();
  uint64_t flush_id_ = 0;
  // The tasks of run_when_complete, each with the flush id that it waits for.
  std::deque<std::pair<uint64_t, Task>> waiting_tasks_;
  MessageChannel revoked_channel_;
  Timer recovery_timer_{scheduler_};
};

}  // namespace minitx
