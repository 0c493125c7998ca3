// The part of check_file_system that finds directories that are their own ancestors.
#include "fs/check_scan.h"

namespace minitx::fs {
namespace {

// The order in which paths are extended.
struct PathByAncestor : AncestorPath {
  Address get_sort_key() const { return ancestor; }
};

// Returns the concatenation of each path with the one that starts at its end. A path without such a
// successor leads to the root or to an orphan, and is dropped.
ExternalSorter<AncestorPath> double_paths(SortContext& context,
                                          ExternalSorter<AncestorPath> paths) {
  ExternalSorter<PathByAncestor> prefixes(context);
  ExternalSorter<AncestorPath> suffixes(context);
  while (const auto path = paths.pop_record()) {
    prefixes.add_record({*path});
    suffixes.add_record(*path);
  }
  ExternalSorter<AncestorPath> doubled_paths(context);
  while (const auto prefix = prefixes.pop_record()) {
    const auto is_lower = [&](const auto& path) { return path.directory < prefix->ancestor; };
    while (suffixes.pop_record_if(is_lower)) {
    }
    const AncestorPath* suffix = suffixes.peek_record();
    if (suffix == nullptr || suffix->directory != prefix->ancestor) continue;
    doubled_paths.add_record({prefix->directory, suffix->ancestor,
                              std::min(prefix->lowest_ancestor, suffix->lowest_ancestor)});
  }
  return doubled_paths;
}

}  // namespace

void check_cycles(Scan& scan, ExternalSorter<AncestorPath> paths) {
  // No directory of a cycle is ever dropped, so in the end each path covers its whole cycle.
  for (uint64_t path_length = 1; path_length < paths.get_record_count(); path_length *= 2) {
    paths = double_paths(scan.sort_context, std::move(paths));
  }
  while (const auto path = paths.pop_record()) {
    if (path->lowest_ancestor != path->directory) continue;
    scan.report_problem(ProblemKind::kCycle, "directory_number={} is its own ancestor",
                        path->directory / sizeof(Inode));
  }
}

}  // namespace minitx::fs
