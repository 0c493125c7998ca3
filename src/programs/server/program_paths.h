// The paths of `minitx` and `minitx-bench`, which are in one directory. Either may be the caller.
#pragma once

#include <filesystem>
#include <string>

namespace minitx {

inline constexpr std::string_view kBenchProgramSuffix = "-bench";

inline std::string get_server_program_path() {
  std::string path = std::filesystem::read_symlink("/proc/self/exe");
  if (path.ends_with(kBenchProgramSuffix)) path.resize(path.size() - kBenchProgramSuffix.size());
  return path;
}

inline std::string get_bench_program_path() {
  return get_server_program_path().append(kBenchProgramSuffix);
}

}  // namespace minitx
