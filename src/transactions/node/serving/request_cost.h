// The work and the memory that one request needs, computed once at its admission.
#pragma once

#include "protocol/transaction_messages.h"

namespace minitx {

// A step that handles fewer bytes takes less than kSpeculationLimit.
inline constexpr size_t kMaxShortStepBytes = size_t{4} << 20;

// CPU time is given as the size of a plain update that takes as long.
struct RequestCost {
  // The total length of the read items.
  size_t read_bytes = 0;
  // The most data that a reply can have: that of the read items and of the compare items.
  size_t reply_bytes = 0;
  size_t allocated_bit_count = 0;
  // The most memory that the request needs at any stage.
  size_t memory_bytes = 0;
  // About the size of the record of its run, or 0 for a read-only request.
  size_t record_bytes = 0;
  // About the size of the commit record of a vote, plus the time for its integers.
  size_t commit_bytes = 0;
  // The time that the followers must allow for its run, or 0 if that is short.
  size_t announced_bytes = 0;
  // Its copies and page faults exceed kMaxShortStepBytes.
  bool is_long_step = false;
  // It is an update whose record delays every later one.
  bool is_bulk = false;
  // It has so many items that a PagePopulator takes its page faults.
  bool is_scattered = false;
  bool has_indirect_read = false;
};

// Precondition: `prepare`, whose encoding has `encoded_bytes`, has passed validate_prepare.
RequestCost compute_request_cost(const Prepare& prepare, size_t encoded_bytes);

}  // namespace minitx
