#include "backup/free_space.h"

#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {

uint64_t sum_file_sizes(const std::string& directory) {
  uint64_t total_bytes = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const uint64_t size_bytes = entry.file_size(error);
    if (!error) total_bytes += size_bytes;
  }
  return total_bytes;
}

Status check_free_space(std::span<const SpaceDemand> demands) {
  std::map<dev_t, SpaceDemand> demands_by_device;
  for (const SpaceDemand& demand : demands) {
    std::filesystem::path path = make_absolute_path(demand.directory);
    struct stat attributes {};
    while (stat(path.c_str(), &attributes) != 0 && path.has_relative_path()) {
      path = path.parent_path();
    }
    SpaceDemand& total = demands_by_device[attributes.st_dev];
    total.directory = path;
    total.size_bytes +=
        demand.size_bytes - std::min(demand.size_bytes, sum_file_sizes(demand.directory));
  }
  for (const auto& [device, total] : demands_by_device) {
    const uint64_t available_bytes = std::filesystem::space(total.directory).available;
    if (total.size_bytes <= available_bytes) continue;
    return make_error(StatusCode::kResourceExhausted,
                      "the file system of {} has too little free space: required_bytes={} "
                      "available_bytes={}",
                      total.directory, total.size_bytes, available_bytes);
  }
  return {};
}

}  // namespace minitx
