#include "mount/caller_memory.h"

#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <vector>

namespace minitx::mount {
namespace {

using Buffers = std::vector<iovec>;

constexpr int kMaxCopyAttemptCount = 1000;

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

Buffers slice_buffers(const Buffers& buffers, size_t position, size_t length) {
  Buffers slice;
  for (const iovec& buffer : buffers) {
    const size_t skipped_count = std::min(position, buffer.iov_len);
    const size_t byte_count = std::min(length, buffer.iov_len - skipped_count);
    if (byte_count > 0)
      slice.push_back({static_cast<char*>(buffer.iov_base) + skipped_count, byte_count});
    position -= skipped_count;
    length -= byte_count;
  }
  return slice;
}

bool overlaps_ranges(const iovec& buffer, const std::vector<AddressRange>& ranges) {
  const auto address = std::bit_cast<uint64_t>(buffer.iov_base);
  return std::ranges::any_of(ranges, [&](const AddressRange& range) {
    return address < range.end && range.begin < address + buffer.iov_len;
  });
}

// This copy pins pages too. Bytes that can be read afterwards are in the file's current pages.
bool store_until_readable(pid_t thread_id, iovec buffer, std::string_view data) {
  for (int index = 0; index < kMaxCopyAttemptCount && !data.empty(); ++index) {
    std::string stored(data);
    const iovec local = {stored.data(), stored.size()};
    // The kernel reports an invalid buffer.
    if (process_vm_writev(thread_id, &local, 1, &buffer, 1, 0) != std::ssize(data) ||
        !read_memory(thread_id, local, {buffer})) {
      return true;
    }
    const size_t stored_count = std::ranges::mismatch(data, stored).in1 - data.begin();
    data.remove_prefix(stored_count);
    buffer = {static_cast<char*>(buffer.iov_base) + stored_count, data.size()};
  }
  return data.empty();
}

bool is_descriptor_of(pid_t thread_id, uint64_t descriptor, FileId file) {
  return is_same_file(fmt::format("/proc/{}/fd/{}", thread_id, static_cast<int>(descriptor)), file);
}

}  // namespace

std::optional<std::string> read_gathered_bytes(pid_t thread_id, const SystemCall& call, FileId file,
                                               uint64_t offset, size_t max_bytes) {
  if (!is_descriptor_of(thread_id, call.arguments[0], file)) return std::nullopt;
  const Buffers buffers = list_buffers(thread_id, call);
  const std::optional<uint64_t> size_limit = read_file_size_limit(thread_id);
  if (buffers.empty() || !size_limit || *size_limit < offset) return std::nullopt;
  const size_t byte_count = count_bytes(buffers);
  if (byte_count > max_bytes) return std::string();
  std::string bytes(std::min(byte_count, *size_limit - offset), '\0');
  if (!read_memory(thread_id, {bytes.data(), bytes.size()}, buffers)) return std::nullopt;
  return bytes;
}

bool copy_to_mapped_buffer(pid_t thread_id, const SystemCall& call, FileId file, uint64_t offset,
                           std::string_view data) {
  Buffers buffers = list_buffers(thread_id, call);
  const std::vector<AddressRange> mappings = list_shared_mappings(thread_id, file.device_number);
  const auto is_mapped = [&](const iovec& buffer) { return overlaps_ranges(buffer, mappings); };
  if (std::ranges::none_of(buffers, is_mapped) ||
      !is_descriptor_of(thread_id, call.arguments[0], file)) {
    return true;
  }
  const bool has_offset =
      call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != UINT64_MAX;
  // The kernel updates a descriptor's offset only at the end of a call.
  const uint64_t call_offset =
      has_offset ? call.arguments[3]
                 : read_descriptor_offset(thread_id, static_cast<int>(call.arguments[0]));
  buffers = slice_buffers(buffers, offset - call_offset, data.size());
  if (count_bytes(buffers) != data.size()) return false;
  // The buffers may overlap, so each is verified before the next.
  for (const iovec& buffer : buffers) {
    if (is_mapped(buffer) &&
        !store_until_readable(thread_id, buffer, data.substr(0, buffer.iov_len)))
      return false;
    data.remove_prefix(buffer.iov_len);
  }
  return true;
}

uint64_t read_write_flags(pid_t thread_id, const SystemCall& call, FileId file) {
  if (call.number == SYS_pwritev2) {
    return is_descriptor_of(thread_id, call.arguments[0], file) ? call.arguments.back() : 0;
  }
  std::optional<uint64_t> flags;
  for (const uint64_t address :
       read_array<uint64_t>(thread_id, call.arguments[2], call.arguments[1])) {
    for (const iocb& request : read_array<iocb>(thread_id, address, 1)) {
      if ((request.aio_lio_opcode == IOCB_CMD_PWRITE ||
           request.aio_lio_opcode == IOCB_CMD_PWRITEV) &&
          is_descriptor_of(thread_id, request.aio_fildes, file)) {
        flags = flags.value_or(UINT64_MAX) & static_cast<uint64_t>(request.aio_rw_flags);
      }
    }
    if (flags == 0U) break;
  }
  return flags.value_or(0);
}

}  // namespace minitx::mount
