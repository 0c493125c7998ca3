// Plays the primary and the follower of one replication stream against a FollowerDelegate.
#pragma once

#include <optional>

#include "host_journal/follower_delegate.h"
#include "protocol/message_channel.h"
#include "simulated_env/disk.h"
#include "simulated_env/world.h"
#include "storage/checksum.h"

namespace minitx {

inline Lsn get_lsn(uint64_t index) { return make_lsn(1, index); }

// Returns a batch of the one record at `index`.
inline Bytes create_batch(uint64_t index, ByteView payload = "payload") {
  Bytes batch = Bytes(sizeof(BatchHeader), '\0') + encode(payload);
  store_fixed(batch.data(), BatchHeader{.size = static_cast<uint32_t>(batch.size()),
                                        .record_count = 1,
                                        .previous_lsn = get_lsn(index - 1),
                                        .first_lsn = get_lsn(index)});
  set_batch_checksum(batch.data());
  return batch;
}

// Includes the length prefix.
inline Bytes encode_append(const Append& append) {
  return encode(ByteView(encode(Append::kType, append)));
}

struct ScriptedStream : StreamDelegate::Port {
  void forward_to_server(ByteView data) override { forwarded_data += data; }
  void send_to_server(ByteView message) override {
    if (const auto value = decode_message<JournalOffer>(message)) offer = *value;
    if (const auto value = decode_message<JournalProgress>(message)) progress = *value;
    end_count += decode_message<JournalEnd>(message).has_value();
  }
  void send_to_opener(ByteView message) override {
    receipt = decode_message<JournalReceipt>(message).value();
  }
  BallotTag get_server_tag() override { return ballot_tag; }
  void publish_log_end(LogEnd /*log_end*/) override {}
  void publish_receipt(const PublishedReceipt& /*receipt*/) override {}

  template <typename Message>
  void send_from_follower(const Message& message) {
    delegate->handle_server_message(encode(Message::kType, message));
  }
  // Returns whether the delegate holds the message.
  bool send_append(const Append& append) {
    const size_t forwarded_bytes = forwarded_data.size();
    delegate->handle_data(encode_append(append));
    return forwarded_data.size() == forwarded_bytes;
  }
  bool send_batch(uint64_t index) {
    return send_append({.kind = AppendKind::kBatch, .data = create_batch(index)});
  }

  // Like the follower's hard link, `file` outlives the proxy's name of the file.
  void send_grant(SimulatedWorld& world) {
    file = world.get_shared_files()[offer.path].lock();
    send_from_follower(JournalGrant{offer.file_id, grant_id});
  }
  JournalReference get_reference() const {
    return {offer.file_id, offer.ring_bytes, progress.synced_position, grant_id};
  }
  Bytes read_ring() const {
    Bytes ring(offer.ring_bytes, '\0');
    file->read(0, ring);
    return ring;
  }
  // Returns the batches that a log which ends at `last_index` recovers.
  StatusOr<Bytes> recover_batches(uint64_t last_index) const {
    return extract_journal_batches(read_ring(), get_reference(), get_lsn(last_index));
  }

  uint64_t grant_id = 1;
  BallotTag ballot_tag = 1;
  Bytes forwarded_data;
  JournalOffer offer;
  JournalProgress progress;
  JournalReceipt receipt;
  size_t end_count = 0;
  std::shared_ptr<FileContent> file;
  std::unique_ptr<StreamDelegate> delegate;
};

}  // namespace minitx
