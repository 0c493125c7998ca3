// The paths of `minitx` and `minitx-bench`, which are in one directory. Either may be the caller.
#pragma once

#include <filesystem>
#include <string>

namespace minitx {

inline constexpr std::string_view kBenchProgramSuffix = "-bench";

inline std::string get_server_program_path() {
  std::string path = std::filesystem::read_symlink("/proc/self/exe");
  // The kernel appends this once an upgrade has replaced the file.
  constexpr std::string_view kDeletedSuffix = " (deleted)";
  if (path.ends_with(kDeletedSuffix)) path.resize(path.size() - kDeletedSuffix.size());
  if (path.ends_with(kBenchProgramSuffix)) path.resize(path.size() - kBenchProgramSuffix.size());
  return path;
}

inline std::string get_bench_program_path() {
  return get_server_program_path().append(kBenchProgramSuffix);
}

}  // namespace minitx
