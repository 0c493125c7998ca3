#include "runtime/tcp_listener.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace minitx {
namespace {

// Keeps a connection flood from delaying the established connections.
constexpr int kMaxAcceptsPerPass = 32;
// For one connection to each other node, and for files.
constexpr int kMaxReservedDescriptorCount = 2048;
constexpr Duration kAcceptRetryDelay = 50ms;

int get_first_reserved_descriptor() {
  const int limit = getdtablesize();
  return limit - std::min(limit / 4, kMaxReservedDescriptorCount);
}

}  // namespace

StatusOr<std::unique_ptr<Listener>> TcpListener::create(SocketSet& set, FileDescriptor descriptor,
                                                        SocketCallback callback) {
  std::unique_ptr<TcpListener> listener(
      new TcpListener(set, std::move(descriptor), std::move(callback)));
  MINITX_RETURN_IF_ERROR(
      set.get_loop().watch_descriptor(listener->descriptor_.get(), EPOLLIN, *listener));
  return std::unique_ptr<Listener>(std::move(listener));
}

TcpListener::TcpListener(SocketSet& set, FileDescriptor descriptor, SocketCallback callback)
    : set_(set),
      descriptor_(std::move(descriptor)),
      callback_(std::move(callback)),
      first_reserved_descriptor_(get_first_reserved_descriptor()),
      resume_timer_(set.get_loop()) {}

TcpListener::~TcpListener() { set_.get_loop().unwatch_descriptor(descriptor_.get()); }

void TcpListener::handle_events(uint32_t /*events*/) {
  const std::weak_ptr<bool> lifetime = lifetime_token_;
  for (int count = 0; count < kMaxAcceptsPerPass; ++count) {
    if (!accept_connection() || lifetime.expired()) return;
  }
}

bool TcpListener::accept_connection() {
  FileDescriptor descriptor(
      accept4(descriptor_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!descriptor.is_open()) {
    if (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS) {
      pause_accepting();
    }
    return false;
  }
  descriptor = move_below_reserve(std::move(descriptor));
  if (descriptor.is_open()) callback_(std::move(descriptor));
  return true;
}

void TcpListener::pause_accepting() {
  set_.get_loop().change_events(descriptor_.get(), 0);
  resume_timer_.start_after(kAcceptRetryDelay,
                            [this] { set_.get_loop().change_events(descriptor_.get(), EPOLLIN); });
}

FileDescriptor TcpListener::move_below_reserve(FileDescriptor descriptor) {
  // The kernel returns the lowest free descriptor, so its value measures how many are in use.
  if (descriptor.get() < first_reserved_descriptor_) return descriptor;
  if (!set_.close_oldest_unidentified()) return {};
  return FileDescriptor(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0));
}

}  // namespace minitx
