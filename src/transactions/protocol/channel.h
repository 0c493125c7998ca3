// A connection that carries transaction messages.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>

#include "base/safety_rules.h"
#include "env/network.h"
#include "env/scheduler.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// Follows the type byte of each transaction message. The two times are rounded down.
struct Envelope {
  int64_t send_time_us = 0;
  // A lower bound on the receiver's clock minus the sender's. Adding it to an origin time therefore
  // overestimates the age, whatever the message's time in transit (S11).
  int64_t clock_offset_us = 0;
  // Of the sender's membership, on a connection that the sender opened.
  uint64_t membership_version = 0;
  // If not 0, the message struct has this size, and its runs of zeros are packed.
  uint32_t unpacked_bytes = 0;
  // Counts the messages of this direction, from 1.
  uint64_t sequence = 0;
  MINITX_COMPACT_FIELDS(send_time_us, clock_offset_us, membership_version, unpacked_bytes, sequence)
};

// The encoding of a received message struct, with what its origin times need.
struct MessageBody {
  ByteView bytes;
  TimePoint arrival_time;
  Duration clock_offset{};  // A lower bound on the local clock minus the sender's.
};

// Precedes each message by the failure entries that the peer lacks (S9), and translates origin
// times between the two clocks.
class Channel {
 public:
  Channel(std::unique_ptr<Connection> connection, const DurabilityTable& durability,
          Scheduler& scheduler)
      : connection_(std::move(connection)), durability_(durability), scheduler_(scheduler) {}

  Connection& get_connection() { return *connection_; }
  // Only the destructor may follow.
  std::unique_ptr<Connection> release_connection() { return std::move(connection_); }
  // These tell which failure entries the peer has: those that `summary` describes, those that it
  // has sent, which must be merged by now, or presumably the first `epoch` ones.
  void set_peer_log(const FailureLogSummary& summary) {
    peer_epoch_ = durability_.get_failure_log().find_common_epoch(summary);
  }
  void record_peer_entries(const FailureEntries& message) {
    peer_epoch_ = std::max(peer_epoch_, durability_.get_failure_log().find_common_epoch(
                                            message.start_epoch, message.entries));
  }
  void assume_peer_epoch(FailureEpoch epoch) { peer_epoch_ = epoch; }
  // These make each message carry the version of `membership`, or follow a copy of `membership` if
  // the peer's last message carried an older version. `membership` must outlive the channel.
  void report_membership_version(const Membership& membership) {
    reported_membership_ = &membership;
  }
  void share_membership(const Membership& membership) { shared_membership_ = &membership; }

  template <typename Message>
  void send(const Message& message) {
    append_message(Message::kType, message);
  }
  // Packs the runs of zeros, if that pays. The receiver must call open_message.
  void send(const Prepare& prepare);
  // Sends `reply` as if its data were the concatenation of `data_parts`.
  void send_reply(const Reply& reply, std::span<const ByteView> data_parts);

  // Applies the envelope of `input`. Returns false if that is malformed, or if the body is packed
  // and `buffer`, which would receive it, is null.
  [[nodiscard]] bool open_message(ByteView input, Bytes* buffer, MessageBody& body);
  // Returns false if `body` is malformed. Bodies may be decoded at any later time, in any order.
  template <typename Message>
  [[nodiscard]] bool decode_body(const MessageBody& body, Message& message) const {
    if (!decode_into(body.bytes, message)) return false;
    if constexpr (requires { message.vector; }) {
      if (!message.vector.empty()) return translate_vector(body, message.vector);
    }
    return true;
  }
  // Opens and decodes an unpacked message of type Message::kType.
  template <typename Message>
  [[nodiscard]] bool receive(ByteView input, Message& message) {
    MessageBody body;
    return open_message(input, nullptr, body) && decode_body(body, message);
  }

  // Returns whether the peer has used an Envelope::sequence again, after a revert of its memory.
  bool is_peer_reverted() const { return is_peer_reverted_; }

  // Returns the encoding of the message struct; empty if the envelope is malformed.
  static ByteView get_body(ByteView input);

 private:
  // Up to this size, a copy of the encoding costs less than the computation of its exact size.
  static constexpr size_t kMaxCopiedBodyBytes = 2048;

  template <typename Body>
  void append_message(MessageType type, const Body& body) {
    if (get_max_encoded_size(body) > kMaxCopiedBodyBytes) {
      encode_to(append_header(type, get_encoded_size(body)), body);
      return;
    }
    std::array<char, kMaxCopiedBodyBytes> buffer;
    append_encoded_message(type, {buffer.data(), encode_to(buffer.data(), body)});
  }
  void append_encoded_message(MessageType type, ByteView body, size_t unpacked_bytes = 0);

  // Starts a message, and returns its last `body_bytes` for the caller to fill.
  char* append_header(MessageType type, size_t body_bytes, size_t unpacked_bytes = 0);
  void send_missing_entries();
  void send_newer_membership();
  bool translate_vector(const MessageBody& body, DependencyVector& vector) const;
  Duration get_clock_offset(TimePoint now) const;

  std::unique_ptr<Connection> connection_;
  const DurabilityTable& durability_;
  Scheduler& scheduler_;
  FailureEpoch peer_epoch_ = 0;
  bool is_peer_reverted_ = false;
  uint64_t sent_sequence_ = 0;
  uint64_t received_sequence_ = 0;
  const Membership* reported_membership_ = nullptr;
  const Membership* shared_membership_ = nullptr;
  // The highest version that the peer has reported or has been sent. Unset until its first message.
  std::optional<uint64_t> peer_membership_version_;
  // The tightest bound so far on the peer's clock minus the local one, and when it held.
  Duration clock_offset_ = 2 * kUnknownOriginTime.time_since_epoch();
  TimePoint clock_offset_time_ = scheduler_.get_time();
};

}  // namespace minitx
