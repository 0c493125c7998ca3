#include "runtime/ring_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "config/files.h"
#include "runtime/descriptor_passing.h"

namespace minitx {
namespace {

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
  if (!send_descriptor(socket, memory.get())) return make_system_error("send", "the rings");
  return rings;
}

StatusOr<RingMapping> receive_ring_memory(int socket) {
  const std::optional<FileDescriptor> memory = receive_descriptor(socket);
  if (!memory) return RingMapping();
  struct stat file {};
  if (fstat(memory->get(), &file) != 0 || file.st_size != sizeof(RingPair)) {
    return make_error(StatusCode::kUnavailable, "received no rings: size={} expected_size={}",
                      file.st_size, sizeof(RingPair));
  }
  return map_rings(*memory);
}

}  // namespace minitx
