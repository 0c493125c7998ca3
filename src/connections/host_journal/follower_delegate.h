// Answers a primary on behalf of a local follower: it syncs small batches in the host journal,
// confirms reads, and holds those messages so that the follower handles many in one wake-up. See
// replica/journal_messages.h.
//
// A run is a sequence of journaled batches whose LSNs and digests continue each other. It is
// verified once the follower has synced one of them itself. The follower would then accept all
// later ones, so only those get receipts.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "host_journal/journal_set.h"
#include "host_journal/message_scanner.h"
#include "replica/replication_messages.h"

namespace minitx {

class FollowerDelegate final : public StreamDelegate, private JournalWriter::Member {
 public:
  FollowerDelegate(JournalSet& journals, Port& port, std::string host)
      : journals_(journals), port_(port), host_(std::move(host)) {}
  ~FollowerDelegate() override { handle_message(JournalRevocation{}); }

  void handle_data(ByteView data) override;
  void handle_server_message(ByteView message) override;

 private:
  using Position = JournalWriter::Position;

  // An entry that the follower has not synced in its own log.
  struct Entry {
    Position position;
    Lsn last_lsn;
    LogDigest digest;
    bool awaits_receipt;
  };

  struct Run {
    Lsn first_lsn = 0;
    Lsn last_lsn = 0;
    LogDigest digest = 0;
    bool is_verified = false;
  };

  struct Grant {
    uint64_t id = 0;
    std::optional<Run> run;
    std::deque<Entry> entries;
    size_t synced_entry_count = 0;
    JournalReceipt receipt;
    bool is_receipt_due = false;
  };

  NodeId get_node_id() const override { return node_id_; }
  Position get_required_position() const override;
  void handle_file_start() override;
  void handle_file_end() override;
  void handle_progress(Position end_position) override;

  // These two return false if the follower must handle the message now.
  bool handle_primary_message(ByteView message);
  bool append_batch(const Append& append);
  void handle_message(const JournalRequest& request);
  void handle_message(const JournalGrant& grant);
  void handle_message(const JournalRelease& release);
  void handle_message(const JournalFlush& flush);
  void handle_message(const JournalRevocation& revocation);
  void forward_held_data();
  template <typename Message>
  void send_to_follower(const Message& message) {
    port_.send_to_server(encode(Message::kType, message));
  }

  JournalSet& journals_;
  Port& port_;
  const std::string host_;
  MessageScanner scanner_;
  RevertDetector revert_detector_;
  JournalWriter* writer_ = nullptr;
  NodeId node_id_ = 0;
  uint64_t requested_grant_id_ = 0;
  bool awaits_offer_ = false;
  bool awaits_grant_ = false;
  Position reported_position_ = 0;  // In the last JournalProgress.
  std::optional<Grant> grant_;
  uint64_t flush_id_ = 0;
  Bytes held_data_;  // Empty without a grant.
  Timer hold_timer_{journals_.get_scheduler()};
};

}  // namespace minitx
