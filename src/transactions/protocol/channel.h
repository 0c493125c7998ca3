// A connection that carries transaction messages.
#pragma once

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

// Precedes each message by the failure entries that the peer lacks (S9), and translates origin
// times between the two clocks.
class Channel {
 public:
  Channel(std::unique_ptr<Connection> connection, const DurabilityTable& durability,
          Scheduler& scheduler)
      : connection_(std::move(connection)), durability_(durability), scheduler_(scheduler) {}

  Connection& get_connection() { return *connection_; }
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
  // Packs the runs of zeros, if that pays. The receiver must call unpack_message.
  void send(const Prepare& prepare);
  // Sends `reply`, whose data is empty, as if that were the concatenation of `data_parts`.
  void send_reply(const Reply& reply, std::span<const ByteView> data_parts);

  // Decodes a message of type Message::kType. Returns false if it is malformed.
  template <typename Message>
  [[nodiscard]] bool receive(ByteView input, Message& message) {
    Decoder decoder(input);
    MessageType type = 0;
    Envelope envelope;
    if (!decoder.read(type) || !decoder.read(envelope) || envelope.unpacked_bytes != 0 ||
        !decode_into(decoder.get_remainder(), message)) {
      return false;
    }
    DependencyVector* vector = nullptr;
    if constexpr (requires { message.vector; }) vector = &message.vector;
    return apply_envelope(envelope, vector);
  }

  // Returns whether the peer has used an Envelope::sequence again, after a revert of its memory.
  bool is_peer_reverted() const { return is_peer_reverted_; }

  // Returns `input`, or its unpacked form in `buffer` if it is a well-formed packed message.
  static ByteView unpack_message(ByteView input, Bytes& buffer);
  // Returns the encoding of the message struct; empty if the envelope is malformed.
  static ByteView get_body(ByteView input);

 private:
  template <typename Body>
  void append_message(MessageType type, const Body& body) {
    encode_to(append_header(type, get_encoded_size(body)), body);
  }

  // Starts a message, and returns its last `body_bytes` for the caller to fill.
  char* append_header(MessageType type, size_t body_bytes, size_t unpacked_bytes = 0);
  void send_missing_entries();
  void send_newer_membership();
  bool apply_envelope(const Envelope& envelope, DependencyVector* vector);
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
