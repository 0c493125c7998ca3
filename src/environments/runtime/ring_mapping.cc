#include "runtime/ring_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <cstring>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "config/files.h"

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

StatusOr<RingMapping> map_rings(const FileDescriptor& memory) {
  void* address =
      mmap(nullptr, sizeof(RingPair), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) return make_system_error("map", "the rings");
  madvise(address, sizeof(RingPair), MADV_DONTFORK);
  return RingMapping(static_cast<RingPair*>(address));
}

}  // namespace

void RingUnmapper::operator()(RingPair* rings) const { munmap(rings, sizeof(RingPair)); }

StatusOr<RingMapping> send_ring_memory(int socket) {
  const FileDescriptor memory(memfd_create("minitx-rings", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory.is_open() || ftruncate(memory.get(), sizeof(RingPair)) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error("create", "the rings");
  }
  MINITX_ASSIGN_OR_RETURN(RingMapping rings, map_rings(memory));
  rings->from_creator.reader_needs_wake_up = rings->to_creator.reader_needs_wake_up = 1;
  DescriptorMessage message;
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int descriptor = memory.get();
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
  if (sendmsg(socket, &message.header, MSG_NOSIGNAL | MSG_DONTWAIT) != 1) {
    return make_system_error("send", "the rings");
  }
  return rings;
}

StatusOr<RingMapping> receive_ring_memory(int socket) {
  DescriptorMessage message;
  const ssize_t size = recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return RingMapping();
  const cmsghdr* control = size == 1 ? CMSG_FIRSTHDR(&message.header) : nullptr;
  int descriptor = -1;
  if (control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
  }
  const FileDescriptor memory(descriptor);
  struct stat file {};
  if (fstat(memory.get(), &file) != 0 || file.st_size != sizeof(RingPair)) {
    return make_error(StatusCode::kUnavailable, "received no rings: size={} expected_size={}",
                      file.st_size, sizeof(RingPair));
  }
  return map_rings(memory);
}

}  // namespace minitx
