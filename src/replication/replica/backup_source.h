// Answers the messages of control/backup_messages.h on one connection.
#pragma once

#include <deque>

#include "control/backup_messages.h"
#include "protocol/message_channel.h"
#include "replica/local_copy.h"

namespace minitx {

class BackupSource {
 public:
  // `copy` must stay loaded, and `channel` open, until the source is destroyed.
  BackupSource(Scheduler& scheduler, LocalCopy& copy, MessageChannel& channel)
      : copy_(copy), channel_(channel), idle_timer_(scheduler) {}

  static bool is_request(ByteView message);
  // Returns false if `message` is malformed or overlaps the previous request.
  bool handle_request(ByteView message);

 private:
  void start_request(const ReadCheckpointPiece& request);
  void start_request(const ReadPersistedLog& request);
  void send_persisted_batches();
  void handle_read_failure(const Status& failure);
  void refuse_request(const Status& reason);
  void release_data();

  LocalCopy& copy_;
  MessageChannel& channel_;
  bool has_request_ = false;
  std::unique_ptr<CheckpointExport> export_;
  std::unique_ptr<LogReader> reader_;
  // The batches after sent_lsn_ that the reader has delivered.
  std::deque<Bytes> unsent_batches_;
  Lsn sent_lsn_ = 0;
  Timer idle_timer_;
};

}  // namespace minitx
