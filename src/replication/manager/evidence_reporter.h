// A leader can lack stored changes after a manager has lost its disk. This keeps the failure
// entries, persisted LSNs, watermarks and membership changes that its snapshot displaces, until a
// leader has stored them.
#pragma once

#include "manager/state_copy.h"
#include "protocol/message_channel.h"

namespace minitx {

class EvidenceReporter {
 public:
  // Returns the leader's address, or nullptr.
  using LeaderFunction = absl::AnyInvocable<const std::string*()>;
  using ReplyCallback = absl::AnyInvocable<void(const ClusterStatus&)>;

  // The references must outlive the reporter.
  EvidenceReporter(ClusterId cluster_id, Scheduler& scheduler, Network& network, StateCopy& copy,
                   LeaderFunction find_leader);

  // Call before `snapshot` replaces the copy's values.
  void preserve_evidence(const StateValues& snapshot);
  // Reports the copy's evidence, if there is any, until a leader confirms it.
  void schedule_report();
  // Reports now, even without evidence, unless the last such report is still unanswered.
  void send_final_report(ReplyCallback on_reply);

 private:
  void send_report();
  bool handle_reply(ByteView message);
  void finish_report();

  const ClusterId cluster_id_;
  Network& network_;
  StateCopy& copy_;
  LeaderFunction find_leader_;
  Bytes sent_evidence_;
  ReplyCallback on_reply_;
  MessageChannel channel_;
  Timer timer_;
};

}  // namespace minitx
