#include "mount/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

namespace minitx::mount {
namespace {

struct CgroupVersion {
  std::string_view line_marker;  // Precedes the path in /proc/self/cgroup.
  const char* root_directory;
  const char* limit_file;
};

constexpr std::array<CgroupVersion, 2> kCgroupVersions = {
    {{":memory:", "/sys/fs/cgroup/memory", "memory.limit_in_bytes"},
     {"0::", "/sys/fs/cgroup", "memory.max"}}};

uint64_t read_cgroup_limit(const CgroupVersion& version, std::filesystem::path path) {
  uint64_t min_limit = UINT64_MAX;
  for (path = path.relative_path();; path = path.parent_path()) {
    uint64_t limit = 0;
    if (std::ifstream(version.root_directory / path / version.limit_file) >> limit) {
      min_limit = std::min(min_limit, limit);
    }
    if (path.empty()) return min_limit;
  }
}

}  // namespace

uint64_t read_memory_limit_bytes() {
  uint64_t min_limit = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit limit = {};
    if (getrlimit(resource, &limit) == 0) min_limit = std::min(min_limit, limit.rlim_cur);
  }
  std::ifstream lines("/proc/self/cgroup");
  for (std::string line; std::getline(lines, line);) {
    for (const CgroupVersion& version : kCgroupVersions) {
      const size_t position = line.find(version.line_marker);
      if (position == std::string::npos) continue;
      min_limit =
          std::min(min_limit,
                   read_cgroup_limit(version, line.substr(position + version.line_marker.size())));
    }
  }
  return min_limit;
}

}  // namespace minitx::mount
