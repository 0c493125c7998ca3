// Answers a primary on behalf of a local follower: it syncs small batches in the host journal,
// confirms reads, and holds those messages so that the follower handles many in one wake-up. See
// replica/journal_messages.h.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "host_journal/journal_set.h"
#include "replica/journal_messages.h"
#include "replica/replication_messages.h"

namespace minitx {

class FollowerDelegate final : public StreamDelegate, private JournalWriter::Member {
 public:
  FollowerDelegate(JournalSet& journals, Port& port, std::string host)
      : journals_(journals), port_(port), host_(std::move(host)) {}
  ~FollowerDelegate() override;

  bool handle_data(ByteView payload) override;
  bool handle_server_message(ByteView message) override;

 private:
  using Position = JournalWriter::Position;

  // An entry that the follower has not synced in its own log.
  struct Entry {
    Position position;
    Lsn start_lsn;
    Lsn last_lsn;
  };

  struct Grant {
    uint64_t log_id = 0;
    // Of the last entry. Zero before the first.
    Lsn start_lsn = 0;
    Lsn last_lsn = 0;
    std::deque<Entry> entries;
    // The number of `entries` that a receipt has covered.
    size_t acknowledged_count = 0;
    JournalReceipt receipt;
    bool is_receipt_due = false;
  };

  NodeId get_node_id() const override { return node_id_; }
  Position get_needed_position() const override;
  void handle_file_start() override;
  void handle_file_end() override;
  void handle_progress(Position synced_position) override;

  // Removes the rest of a message from `payload`. Returns the message if all of it was there.
  std::optional<ByteView> take_message(ByteView& payload);
  // These two return false if the follower must handle the message now.
  bool handle_primary_message(ByteView message);
  bool append_batch(ByteView batch);
  void handle_message(const JournalRequest& request);
  void handle_message(const JournalGrant& grant);
  void handle_message(const JournalRelease& release);
  template <typename Message>
  void send_to_follower(const Message& message) {
    port_.send_to_server(encode(Message::kType, message));
  }

  JournalSet& journals_;
  Port& port_;
  const std::string host_;
  // Of a message that spans payloads: the start of its length prefix, or its missing bytes.
  Bytes partial_prefix_;
  size_t missing_bytes_ = 0;

  JournalWriter* writer_ = nullptr;
  NodeId node_id_ = 0;
  std::optional<Grant> grant_;
  uint64_t received_count_ = 0;  // Of the last Append under a grant.
  size_t held_bytes_ = 0;
  TimePoint hold_start_time_;
};

}  // namespace minitx
