#include "storage/storage_context.h"

#include "base/errors.h"

namespace minitx {

Status make_damage_error(const Disk& disk, const std::string& file_name, uint64_t offset,
                         const std::string& reason) {
  return make_error(StatusCode::kCorruption, "damaged data: file={}/{} offset={}: {}",
                    disk.get_directory(), file_name, offset, reason);
}

Status convert_read_error(const Status& status) {
  if (status.code() != StatusCode::kIoError) return status;
  return make_error(StatusCode::kCorruption, "damaged data: {}", status.message());
}

}  // namespace minitx
