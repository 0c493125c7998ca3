// The node's side of base/data_map.h.
#pragma once

#include "base/data_map.h"
#include "node/serving/request_table.h"
#include "storage/image.h"

namespace minitx {

// Returns kDataMapBytes. Includes the writes of open votes, which may have committed already.
Bytes build_data_map(const Image& image, const RequestTable& requests);

}  // namespace minitx
