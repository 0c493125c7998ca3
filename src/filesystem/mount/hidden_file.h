// Keeps a file open in an unread message of a socket. /proc then shows no user of that file, so
// `fuser -k` does not kill this process. Keep few of them; see registered_file.h.
#pragma once

#include "base/file_descriptor.h"

namespace minitx::mount {

class HiddenFile {
 public:
  // After an error, store_file has no effect.
  HiddenFile();

  void store_file(const FileDescriptor& file) const;
  // Returns a new descriptor of the stored file, which is not open if there is none. This works
  // on a thread with its own descriptors, if it has kept the receiver.
  FileDescriptor load_file() const;

  int get_receiver() const { return receiver_.get(); }

 private:
  FileDescriptor sender_;
  FileDescriptor receiver_;
};

}  // namespace minitx::mount
