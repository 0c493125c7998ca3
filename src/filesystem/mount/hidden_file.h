// Keeps a file open in an unread message of a socket. /proc then shows no user of that file, so
// `fuser -k` does not kill this process.
#pragma once

#include "base/file_descriptor.h"

namespace minitx::mount {

class HiddenFile {
 public:
  // After an error, store_file has no effect.
  HiddenFile();

  // These two work on a thread with its own descriptors, if it has kept the respective socket.
  void store_file(const FileDescriptor& file) const;
  // Returns a new descriptor of the stored file, which is not open if there is none.
  FileDescriptor load_file() const;

  int get_sender() const { return sender_.get(); }
  int get_receiver() const { return receiver_.get(); }
  void close_sender() { sender_ = {}; }

 private:
  FileDescriptor sender_;
  FileDescriptor receiver_;
};

}  // namespace minitx::mount
