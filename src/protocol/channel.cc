#include "protocol/channel.h"

#include <algorithm>

namespace minitx {
namespace {

// Two clocks drift apart by at most one part in this many.
constexpr int64_t kDriftDivisor = 1000;

// Bounds a value from the wire so that sums of a few cannot overflow.
Duration clamp_duration(Duration value) {
  const Duration limit = -2 * kUnknownOriginTime.time_since_epoch();
  return std::clamp(value, -limit, limit);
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

void Channel::send_reply(const Reply& reply, std::span<const ByteView> data_parts) {
  append_message(Reply::kType, GatheredReply{reply, data_parts});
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

bool Channel::apply_envelope(const Envelope& envelope, DependencyVector* vector) {
  peer_membership_version_ =
      std::max(peer_membership_version_.value_or(0), envelope.membership_version);

  const TimePoint now = scheduler_.get_time();
  const Duration sample =
      clamp_duration(envelope.send_time.time_since_epoch()) - now.time_since_epoch();
  // Two valid lower bounds in opposite directions sum to at most zero. A clock that has stopped or
  // run slowly invalidates the old ones, which would then make every point appear too young.
  const Duration peer_offset = std::min(clamp_duration(envelope.clock_offset), -sample);
  clock_offset_ = std::min(std::max(sample, get_clock_offset(now)), -peer_offset);
  clock_offset_time_ = now;

  if (vector == nullptr) return true;
  for (Point& point : *vector) {
    const TimePoint local_time{clamp_duration(point.origin_time.time_since_epoch()) + peer_offset};
    point.origin_time = std::clamp(local_time, kUnknownOriginTime, now);
  }
  return durability_.is_well_formed(*vector);
}

Duration Channel::get_clock_offset(TimePoint now) const {
  return clock_offset_ - (now - clock_offset_time_) / kDriftDivisor;
}

}  // namespace minitx
