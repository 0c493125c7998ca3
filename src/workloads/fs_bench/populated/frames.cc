#include "fs_bench/populated/frames.h"

#include "fs_bench/tree.h"

namespace minitx::fs_bench {

Task<bool> create_frame(fs::FileSystem& file_system, Frame frame) {
  const fs::CreateOptions options = frame.layer.get_create_options(frame.index);
  const auto created =
      co_await file_system.create(frame.directory, frame.get_name(), options).capture();
  if (!created.ok() && created.error().number != EEXIST) co_return created.error();
  co_return created.ok();
}

Task<bool> restore_frame(fs::FileSystem& file_system, Frame frame) {
  const auto found = co_await file_system.lookup(frame.directory, frame.get_name()).capture();
  if (!found.ok() && found.error().number != ENOENT) co_return found.error();
  if (found.ok()) {
    if (frame.layer.compare_frame(frame.index, *found).empty()) co_return false;
    co_await file_system.unlink(frame.directory, frame.get_name());
  }
  co_return co_await create_frame(file_system, frame);
}

Task<> remove_run_names(fs::FileSystem& file_system, InodeId directory) {
  const auto entries = co_await list_directory(file_system, directory);
  for (const fs::DirectoryEntry& entry : entries) {
    if (is_run_name(entry.name)) co_await remove_entry(file_system, directory, entry);
  }
  co_return fs::kDone;
}

}  // namespace minitx::fs_bench
