#include "protocol/channel.h"

#include <algorithm>

#include "base/scratch_buffer.h"
#include "base/zero_runs.h"

namespace minitx {
namespace {

// Two clocks drift apart by at most one part in this many.
constexpr int64_t kDriftDivisor = 1000;
// Only prepares of these sizes are packed. A smaller one has hardly any data, and bulk data is
// rarely sparse.
constexpr size_t kMinPackedPrepareBytes = 128;
constexpr size_t kMaxPackedPrepareBytes = size_t{16} << 10;
constexpr Duration kDurationLimit = -2 * kUnknownOriginTime.time_since_epoch();

// Bounds a value from the wire so that sums of a few cannot overflow.
Duration clamp_duration(Duration value) {
  return std::clamp(value, -kDurationLimit, kDurationLimit);
}

Duration decode_microseconds(int64_t count) {
  return 1us * std::clamp(count, -kDurationLimit / 1us, kDurationLimit / 1us);
}

int64_t encode_microseconds(Duration value) {
  return std::chrono::floor<std::chrono::microseconds>(value).count();
}

// Has the encoding of `reply` with `data_parts` in place of Reply::data.
struct GatheredReply {
  static constexpr bool kIsCompact = true;

  template <typename Field>
  const Field& select_field(const Field& field) const {
    return field;
  }
  const codec::ByteParts& select_field(const Bytes& /*data*/) const { return data_parts; }
  auto get_fields() const {
    return std::apply([this](const auto&... fields) { return std::tie(select_field(fields)...); },
                      reply.get_fields());
  }

  const Reply& reply;
  codec::ByteParts data_parts;
};

}  // namespace

void Channel::send(const Prepare& prepare) {
  const size_t max_bytes = get_max_encoded_size(prepare);
  if (max_bytes > kMaxPackedPrepareBytes) {
    if (const size_t body_bytes = get_encoded_size(prepare); body_bytes > kMaxPackedPrepareBytes) {
      encode_to(append_header(Prepare::kType, body_bytes), prepare);
      return;
    }
  }
  ScratchBuffer body_buffer(std::min(max_bytes, kMaxPackedPrepareBytes));
  const ByteView body(body_buffer.get_data(), encode_to(body_buffer.get_data(), prepare));
  if (body.size() < kMinPackedPrepareBytes) return append_encoded_message(Prepare::kType, body);
  ScratchBuffer packed_buffer(body.size());
  const ByteView packed_body = pack_zero_runs(body, packed_buffer.get_data());
  append_encoded_message(Prepare::kType, packed_body,
                         packed_body.size() < body.size() ? body.size() : 0);
}

void Channel::append_encoded_message(MessageType type, ByteView body, size_t unpacked_bytes) {
  std::memcpy(append_header(type, body.size(), unpacked_bytes), body.data(), body.size());
}

void Channel::send_reply(const Reply& reply, std::span<const ByteView> data_parts) {
  append_message(Reply::kType, GatheredReply{reply, data_parts});
}

char* Channel::append_header(MessageType type, size_t body_bytes, size_t unpacked_bytes) {
  if (is_rule_enabled(SafetyRule::kFailureLogFirst) || type == Welcome::kType) {
    send_missing_entries();
  }
  send_newer_membership();
  const TimePoint now = scheduler_.get_time();
  const Envelope envelope{encode_microseconds(now.time_since_epoch()),
                          encode_microseconds(get_clock_offset(now)),
                          reported_membership_ != nullptr ? reported_membership_->version : 0,
                          static_cast<uint32_t>(unpacked_bytes), ++sent_sequence_};
  ScratchBuffer header(get_max_encoded_size(type, envelope));
  const size_t header_bytes = encode_to(header.get_data(), type, envelope) - header.get_data();
  return std::copy_n(header.get_data(), header_bytes,
                     connection_->append_message(header_bytes + body_bytes));
}

ByteView Channel::get_body(ByteView input) {
  Decoder decoder(input);
  MessageType type = 0;
  Envelope envelope;
  return decoder.read(type) && decoder.read(envelope) ? decoder.get_remainder() : ByteView();
}

void Channel::send_missing_entries() {
  const FailureLog& failure_log = durability_.get_failure_log();
  if (peer_epoch_ >= failure_log.get_epoch()) return;
  send_failure_entries(*connection_, failure_log, peer_epoch_);
  peer_epoch_ = failure_log.get_epoch();
}

void Channel::send_newer_membership() {
  if (shared_membership_ == nullptr || !peer_membership_version_ ||
      *peer_membership_version_ >= shared_membership_->version) {
    return;
  }
  send_message(*connection_, *shared_membership_);
  peer_membership_version_ = shared_membership_->version;
}

[[gnu::flatten]] bool Channel::open_message(ByteView input, Bytes* buffer, MessageBody& body) {
  Decoder decoder(input);
  MessageType type = 0;
  Envelope envelope;
  if (!decoder.read(type) || !decoder.read(envelope)) return false;
  body.bytes = decoder.get_remainder();
  if (envelope.unpacked_bytes != 0) {
    if (buffer == nullptr || envelope.unpacked_bytes > kMaxPackedPrepareBytes ||
        !unpack_zero_runs(body.bytes, envelope.unpacked_bytes, *buffer)) {
      return false;
    }
    body.bytes = *buffer;
  }
  if (envelope.sequence != 0) {
    is_peer_reverted_ |= envelope.sequence <= std::exchange(received_sequence_, envelope.sequence);
  }
  peer_membership_version_ =
      std::max(peer_membership_version_.value_or(0), envelope.membership_version);

  const TimePoint now = scheduler_.get_time();
  const Duration sample = decode_microseconds(envelope.send_time_us) - now.time_since_epoch();
  // Two valid lower bounds in opposite directions sum to at most zero. A clock that has stopped or
  // run slowly invalidates the old ones, which would then make every point appear too young. The
  // message left up to 1 us after its rounded send time.
  const Duration peer_offset =
      std::min(decode_microseconds(envelope.clock_offset_us), -sample - 1us);
  clock_offset_ = std::min(std::max(sample, get_clock_offset(now)), -peer_offset);
  clock_offset_time_ = now;
  body.arrival_time = now;
  body.clock_offset = peer_offset;
  return true;
}

bool Channel::translate_vector(const MessageBody& body, DependencyVector& vector) const {
  for (Point& point : vector) {
    const TimePoint local_time{clamp_duration(point.origin_time.time_since_epoch()) +
                               body.clock_offset};
    point.origin_time = std::clamp(local_time, kUnknownOriginTime, body.arrival_time);
  }
  return durability_.is_well_formed(vector);
}

Duration Channel::get_clock_offset(TimePoint now) const {
  return clock_offset_ - (now - clock_offset_time_) / kDriftDivisor;
}

}  // namespace minitx
