#include "mount/caller_memory.h"

#include <sys/resource.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <vector>

namespace minitx::mount {
namespace {

using Buffers = std::vector<iovec>;

bool read_memory(pid_t thread_id, iovec destination, const Buffers& sources) {
  return process_vm_readv(thread_id, &destination, 1, sources.data(), sources.size(), 0) ==
         static_cast<ssize_t>(destination.iov_len);
}

// The result is empty on an error.
template <typename T>
std::vector<T> read_array(pid_t thread_id, uint64_t address, size_t count) {
  if (count > UIO_MAXIOV) return {};
  std::vector<T> values(count);
  const size_t byte_count = count * sizeof(T);
  if (!read_memory(thread_id, {values.data(), byte_count},
                   {{std::bit_cast<void*>(address), byte_count}})) {
    return {};
  }
  return values;
}

Buffers list_buffers(pid_t thread_id, const SystemCall& call) {
  if (!call.has_buffer_array())
    return {{std::bit_cast<void*>(call.arguments[1]), call.arguments[2]}};
  return read_array<iovec>(thread_id, call.arguments[1], call.arguments[2]);
}

size_t count_bytes(const Buffers& buffers) {
  size_t byte_count = 0;
  for (const iovec& buffer : buffers) byte_count += buffer.iov_len;
  return byte_count;
}

}  // namespace

std::optional<std::string> read_gathered_bytes(pid_t thread_id, const SystemCall& call,
                                               uint64_t offset, size_t max_bytes) {
  const Buffers buffers = list_buffers(thread_id, call);
  rlimit size_limit = {};
  if (buffers.empty() || prlimit(thread_id, RLIMIT_FSIZE, nullptr, &size_limit) != 0 ||
      size_limit.rlim_cur < offset) {
    return std::nullopt;
  }
  const size_t byte_count = std::min(count_bytes(buffers), size_limit.rlim_cur - offset);
  if (byte_count > max_bytes) return std::string();
  std::string bytes(byte_count, '\0');
  if (!read_memory(thread_id, {bytes.data(), bytes.size()}, buffers)) return std::nullopt;
  return bytes;
}

}  // namespace minitx::mount
