#include "runtime/descriptor_passing.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace minitx {
namespace {

// One byte of data with one descriptor.
struct DescriptorMessage {
  char byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_LEN(sizeof(int))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

bool send_descriptor(int socket, int descriptor) {
  DescriptorMessage message;
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
  return sendmsg(socket, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) == 1;
}

std::optional<FileDescriptor> receive_descriptor(int socket, int flags) {
  DescriptorMessage message;
  const ssize_t size = recvmsg(socket, &message.header, flags | MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  const cmsghdr* control = size == 1 ? CMSG_FIRSTHDR(&message.header) : nullptr;
  int descriptor = -1;
  if (control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
  }
  return FileDescriptor(descriptor);
}

}  // namespace minitx
