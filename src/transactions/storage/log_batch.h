// A batch: consecutive log records of one ballot under one checksum. Primaries stream batches, and
// every replica writes them to its log unchanged.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/lsn.h"
#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

using RecordVisitor = absl::FunctionRef<Status(Lsn lsn, ByteView payload)>;

// Followed by `record_count` records, each a 32-bit size and a payload.
struct BatchHeader {
  uint64_t checksum = 0;  // The checksum of the rest of the batch.
  uint32_t size = 0;      // Includes this header.
  uint32_t record_count = 0;
  Lsn previous_lsn = 0;  // The LSN of the record before the batch.
  Lsn first_lsn = 0;

  Lsn get_last_lsn() const { return first_lsn + record_count - 1; }
};

// Checks the checksum and the structure of the batch at the start of untrusted `input`. Fails with
// kCorruption.
StatusOr<BatchHeader> verify_batch(ByteView input);

// The remaining functions require that `batch` starts with a verified batch.
BatchHeader get_batch_header(ByteView batch);

// Removes the first batch from the concatenation `batches`, and returns it.
ByteView take_batch(ByteView& batches);

// Stops at, and returns, the first error of `visitor`.
Status visit_records(ByteView batch, RecordVisitor visitor);

// Returns a batch of the records in (after_lsn, last_lsn]; an empty string if there are none.
Bytes slice_batch(ByteView batch, Lsn after_lsn, Lsn last_lsn);

// Sets the checksum of `batch`, whose other header fields and records are complete.
void set_batch_checksum(char* batch);

}  // namespace minitx
