#include "node/serving/data_map_builder.h"

#include <algorithm>

namespace minitx {

Bytes build_data_map(const Image& image, const RequestTable& requests) {
  Bytes map(kDataMapBytes, '\0');
  const auto mark_range = [&](uint64_t offset, uint64_t end) {
    for (uint64_t index = offset / kDataMapUnitBytes; index * kDataMapUnitBytes < end; ++index) {
      map[index / 8] = static_cast<char>(map[index / 8] | 1 << index % 8);
    }
  };
  const uint64_t size = image.get_size();
  for (uint64_t offset = 0; offset < size; offset += kDataMapUnitBytes) {
    const uint64_t length = std::min(kDataMapUnitBytes, size - offset);
    if (image.may_have_data(offset, length)) mark_range(offset, offset + length);
  }
  for (const Request* request : requests.list_requests(Request::Stage::kVoted)) {
    for (const Access& access : request->accesses) {
      if (access.mode != AccessMode::kRead) mark_range(access.offset, access.get_end());
    }
  }
  return map;
}

}  // namespace minitx
