#include "node/serving/data_map_builder.h"

#include <algorithm>

namespace minitx {

Bytes build_data_map(const Image& image, const RequestTable& requests) {
  Bytes map(kDataMapBytes, '\0');
  const uint64_t size = image.get_size();
  for (uint64_t offset = 0; offset < size; offset += kDataMapUnitBytes) {
    const uint64_t length = std::min(kDataMapUnitBytes, size - offset);
    if (image.may_have_data(offset, length)) mark_data_range(offset, offset + length, map);
  }
  for (const Request* request : requests.list_requests(Request::Stage::kVoted)) {
    for (const Access& access : request->accesses) {
      if (access.mode != AccessMode::kRead) mark_data_range(access.offset, access.get_end(), map);
    }
  }
  return map;
}

}  // namespace minitx
