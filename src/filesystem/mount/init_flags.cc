#include "mount/init_flags.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>

namespace minitx::mount {
namespace {

// The id of the FUSE_INIT request. A notification has id 0.
std::atomic<uint64_t> init_request_id = 0;
std::atomic<bool> last_request_clears_set_id_bits = false;

bool parse_set_id_removal_flag(const fuse_in_header& header) {
  const void* arguments = &header + 1;
  switch (header.opcode) {
    case FUSE_WRITE:
      return (static_cast<const fuse_write_in*>(arguments)->write_flags &
              FUSE_WRITE_KILL_SUIDGID) != 0;
    case FUSE_SETATTR:
      return (static_cast<const fuse_setattr_in*>(arguments)->valid & FATTR_KILL_SUIDGID) != 0;
    case FUSE_CREATE:
      return (static_cast<const fuse_create_in*>(arguments)->open_flags & FUSE_OPEN_KILL_SUIDGID) !=
             0;
    default:
      return false;
  }
}

ssize_t read_request(int descriptor, void* buffer, size_t buffer_bytes, void* /*user_data*/) {
  const ssize_t length = read(descriptor, buffer, buffer_bytes);
  const auto& header = *static_cast<const fuse_in_header*>(buffer);
  if (length < static_cast<ssize_t>(sizeof(header))) return length;
  if (header.opcode == FUSE_INIT) init_request_id = header.unique;
  last_request_clears_set_id_bits = parse_set_id_removal_flag(header);
  return length;
}

ssize_t write_reply(int descriptor, iovec* pieces, int piece_count, void* /*user_data*/) {
  const uint64_t request_id = static_cast<const fuse_out_header*>(pieces[0].iov_base)->unique;
  if (request_id == 0 || request_id != init_request_id || piece_count != 2 ||
      pieces[1].iov_len != sizeof(fuse_init_out)) {
    return writev(descriptor, pieces, piece_count);
  }
  fuse_init_out reply = *static_cast<const fuse_init_out*>(pieces[1].iov_base);
  reply.flags |= FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV_V2;
  init_request_id = 0;
  const std::array<iovec, 2> changed_pieces = {pieces[0], {&reply, sizeof(reply)}};
  return writev(descriptor, changed_pieces.data(), changed_pieces.size());
}

}  // namespace

bool add_init_flags(fuse_session& session) {
  const fuse_custom_io functions = {.writev = write_reply, .read = read_request};
  return fuse_session_custom_io(&session, &functions, fuse_session_fd(&session)) == 0;
}

bool has_set_id_removal_flag() { return last_request_clears_set_id_bits; }

}  // namespace minitx::mount
