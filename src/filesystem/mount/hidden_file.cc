#include "mount/hidden_file.h"

#include <sys/socket.h>

#include <array>

#include "runtime/descriptor_passing.h"

namespace minitx::mount {

HiddenFile::HiddenFile() {
  std::array<int, 2> sockets = {};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) return;
  sender_ = FileDescriptor(sockets[0]);
  receiver_ = FileDescriptor(sockets[1]);
}

void HiddenFile::store_file(const FileDescriptor& file) const {
  send_descriptor(sender_.get(), file.get());
}

FileDescriptor HiddenFile::load_file() const {
  return receive_descriptor(receiver_.get(), MSG_PEEK).value_or(FileDescriptor());
}

}  // namespace minitx::mount
