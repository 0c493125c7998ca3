// A follower's side of its host's journal: it grants the proxy the right to acknowledge batches,
// and obtains every such batch before the follower reports its log to an election (S15).
#pragma once

#include "control/message_channel.h"
#include "replica/journal_messages.h"
#include "replica/local_copy.h"

namespace minitx {

class JournalClient {
 public:
  // `channel` is the follower's connection from the primary. The references must outlive the
  // client. `on_revoked` runs when is_revoking has become false.
  JournalClient(Scheduler& scheduler, LocalCopy& copy, MessageChannel& channel, Task on_revoked);

  // Call with each acknowledgment of a voter.
  void report_progress();
  void handle_proxy_message(ByteView message);
  // Closes the channel, or takes its connection until the proxy has closed that.
  void end_session();
  // While true, the log may still grow, and no other session may start.
  bool is_revoking() const { return is_revoking_; }

 private:
  void handle_message(const JournalOffer& offer);
  void handle_message(const JournalEnd& end);
  void append_late_batch(ByteView message);
  void finish_revocation();

  LocalCopy& copy_;
  MessageChannel& channel_;
  Task on_revoked_;
  bool has_requested_ = false;
  bool is_granted_ = false;  // From JournalGrant to JournalEnd.
  bool is_revoking_ = false;
  // The highest LSN of a JournalEnd of this session.
  Lsn end_lsn_ = 0;
  Lsn released_lsn_ = 0;
  MessageChannel revoked_channel_;
  Timer timer_;
};

}  // namespace minitx
