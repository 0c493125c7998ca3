// The votes that releases up to 0.2.1 stored in logs and snapshots.
#pragma once

#include <optional>

#include "minitx/types.h"

namespace minitx {

// Converts a VoteRecord whose fields and whose Prepare are in the fixed encoding to the current
// encoding. Returns std::nullopt if `encoded_record` is malformed.
std::optional<Bytes> convert_version1_vote(ByteView encoded_record);

}  // namespace minitx
