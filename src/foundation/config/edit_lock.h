// Excludes concurrent edits of a file that replace_file gives a new inode.
#pragma once

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "minitx/status.h"

namespace minitx {

// Any user who can open a file or directory can lock it. So this locks a file beside the edited
// one, which only its owner and a group that may write the directory can open. It removes the file
// afterwards, because the next editor may be another user.
class EditLock {
 public:
  // Waits for at most 10 s.
  static StatusOr<std::unique_ptr<EditLock>> acquire(const std::string& edited_path);
  ~EditLock();

 private:
  EditLock(FileDescriptor directory, std::string name, FileDescriptor file)
      : directory_(std::move(directory)), name_(std::move(name)), file_(std::move(file)) {}

  const FileDescriptor directory_;
  const std::string name_;
  const FileDescriptor file_;
};

}  // namespace minitx
