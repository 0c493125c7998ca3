#include "node/state/version1_votes.h"

#include "node/state/records.h"

namespace minitx {
namespace {

// The fields without a counterpart in convert_version1_vote have no effect after the vote.
struct Version1Prepare {
  uint64_t sequence = 0;
  uint64_t session_id = 0;
  Duration start_time{};
  bool is_update = false;
  bool await_persistence = false;
  uint32_t arrival_timeout_us = 0;
  uint32_t reservation_us = 0;
  bool is_reservation_request = false;
  Confirmation confirmation;
  ParticipantList participants;
  DependencyVector vector;
  std::vector<PrepareItem> items;
  std::vector<Substitution> substitutions;
  MINITX_FIELDS(sequence, session_id, start_time, is_update, await_persistence, arrival_timeout_us,
                reservation_us, is_reservation_request, confirmation, participants, vector, items,
                substitutions)
};

}  // namespace

std::optional<Bytes> convert_version1_vote(ByteView encoded_record) {
  Decoder decoder(encoded_record);
  VoteRecord record;
  Version1Prepare stored;
  if (!decoder.read_fixed(record) || !decoder.get_remainder().empty() ||
      !decode_into(record.prepare, stored)) {
    return std::nullopt;
  }
  Prepare prepare;
  prepare.sequence = stored.sequence;
  prepare.start_time = stored.start_time;
  prepare.is_update = stored.is_update;
  prepare.arrival_timeout_us = stored.arrival_timeout_us;
  prepare.confirmation = std::move(stored.confirmation);
  prepare.participants = std::move(stored.participants);
  prepare.items = std::move(stored.items);
  prepare.substitutions = std::move(stored.substitutions);
  const Bytes encoded_prepare = encode(prepare);
  record.prepare = encoded_prepare;
  return encode(record);
}

}  // namespace minitx
