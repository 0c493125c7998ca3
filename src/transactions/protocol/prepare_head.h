// What a primary must know of a Prepare to queue it.
#pragma once

#include "protocol/transaction_messages.h"

namespace minitx {

// Decodes a prefix of the encoding of a Prepare. The fields from the items on are declared as bool,
// which gives their presence bit and consumes no input.
struct PrepareHead {
  static constexpr bool kIsCompact = true;

  auto get_fields() {
    return std::tie(sequence, start_time, timeout_us, unused, confirmation, participants, unused,
                    unused, unused, unused, unused, has_reservation_step, unused, unused, unused,
                    unused, may_defer, unused);
  }

  uint64_t sequence = 0;
  Duration start_time{};
  uint32_t timeout_us = 0;
  Confirmation confirmation;
  ParticipantList participants;
  bool has_reservation_step = false;
  bool may_defer = false;
  bool unused = false;
};

static_assert(std::tuple_size_v<decltype(std::declval<PrepareHead>().get_fields())> ==
              std::tuple_size_v<decltype(std::declval<Prepare>().get_fields())>);

}  // namespace minitx
