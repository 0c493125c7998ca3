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

}  // namespace

void Channel::send_reply(const Reply& reply, std::span<const ByteView> data_parts) {
  uint32_t data_bytes = 0;
  for (const ByteView part : data_parts) data_bytes += part.size();
  char* output = append_message(reply, data_bytes);
  // The encoding ends with the length of Reply::data.
  encode_to(output - sizeof(data_bytes), data_bytes);
  for (const ByteView part : data_parts) output += part.copy(output, part.size());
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

bool Channel::apply_envelope(ByteView input, DependencyVector* vector) {
  Envelope envelope;
  if (!Decoder(input.substr(sizeof(MessageType))).read(envelope)) return false;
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
