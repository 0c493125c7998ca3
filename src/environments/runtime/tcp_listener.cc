#include "runtime/tcp_listener.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/errors.h"

namespace minitx {
namespace {

// Keeps a connection flood from delaying the established connections.
constexpr int kMaxAcceptsPerPass = 32;
// For one connection to each other node, and for files.
constexpr int kMaxReservedDescriptorCount = 2048;
constexpr size_t kSpareDescriptorCount = 4;
// A server that is full lets this many connections, or a quarter of its reserve, send their first
// message before it closes the oldest.
constexpr int kMinUnidentifiedCount = 16;
// Further connections wait in the kernel's backlog until the oldest has had this long. Otherwise
// the retries of refused clients would displace every handshake, also those of replicas and
// commands.
constexpr Duration kMinHandshakeDuration = 1s;
constexpr Duration kHandshakePollInterval = 1ms;
constexpr Duration kAcceptRetryDelay = 50ms;

int get_first_reserved_descriptor() {
  const int limit = getdtablesize();
  return limit - std::min(limit / 4, kMaxReservedDescriptorCount);
}

int count_open_descriptors(int first_descriptor, int last_descriptor) {
  std::vector<pollfd> requests(std::max(0, last_descriptor - first_descriptor + 1));
  for (pollfd& request : requests) request.fd = first_descriptor++;
  poll(requests.data(), requests.size(), 0);
  return std::ranges::count_if(requests,
                               [](const pollfd& each) { return each.revents != POLLNVAL; });
}

}  // namespace

StatusOr<std::unique_ptr<Listener>> TcpListener::create(SocketSet& set, FileDescriptor descriptor,
                                                        SocketCallback callback, bool is_server) {
  std::unique_ptr<TcpListener> listener(
      new TcpListener(set, std::move(descriptor), std::move(callback), is_server));
  MINITX_RETURN_IF_ERROR(
      set.get_loop().watch_descriptor(listener->descriptor_.get(), EPOLLIN, *listener));
  return std::unique_ptr<Listener>(std::move(listener));
}

TcpListener::TcpListener(SocketSet& set, FileDescriptor descriptor, SocketCallback callback,
                         bool is_server)
    : set_(set),
      descriptor_(std::move(descriptor)),
      callback_(std::move(callback)),
      is_server_(is_server),
      first_reserved_descriptor_(get_first_reserved_descriptor()),
      handshake_slot_count_(
          std::max(kMinUnidentifiedCount, (getdtablesize() - first_reserved_descriptor_) / 4)),
      resume_timer_(set.get_loop()) {
  refill_spare_descriptors();
}

TcpListener::~TcpListener() { set_.get_loop().unwatch_descriptor(descriptor_.get()); }

void TcpListener::handle_events(uint32_t /*events*/) {
  const std::weak_ptr<bool> lifetime = lifetime_token_;
  const TimePoint now = set_.get_loop().get_time();
  for (int count = 0; count < kMaxAcceptsPerPass; ++count) {
    if (would_interrupt_handshake(now)) return pause_accepting(kHandshakePollInterval);
    if (!accept_connection() || lifetime.expired()) return;
  }
}

bool TcpListener::would_interrupt_handshake(TimePoint now) const {
  // With a higher count, a flood and not the clients fill the server, and a wait would block them.
  const size_t count = set_.get_unidentified_count();
  return is_server_ && count > 0 && count <= handshake_slot_count_ &&
         now < set_.get_oldest_accept_time() + kMinHandshakeDuration &&
         !is_usable_descriptor(open_lowest_descriptor().get());
}

bool TcpListener::is_usable_descriptor(int descriptor) const {
  const bool may_use_reserve = is_server_ && set_.get_unidentified_count() < handshake_slot_count_;
  return descriptor >= 0 &&
         (descriptor < first_reserved_descriptor_ ||
          (may_use_reserve &&
           descriptor < std::midpoint(first_reserved_descriptor_, getdtablesize())));
}

FileDescriptor TcpListener::open_lowest_descriptor() const {
  return FileDescriptor(fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0));
}

Status TcpListener::check_capacity(int extra_count) {
  refill_spare_descriptors();
  const FileDescriptor lowest_free = open_lowest_descriptor();
  int identified_count = lowest_free.get() - static_cast<int>(set_.get_unidentified_count());
  // Each refused connection leaves a free descriptor below those that were accepted with it.
  if (highest_descriptor_ >= first_reserved_descriptor_) {
    identified_count += count_open_descriptors(lowest_free.get() + 1, highest_descriptor_);
  }
  // The limit may have been lowered since the start, and an accepted client needs a free
  // descriptor.
  if (lowest_free.is_open() && identified_count + extra_count <= first_reserved_descriptor_ &&
      (extra_count == 0 || open_lowest_descriptor().is_open())) {
    return {};
  }
  return make_error(
      StatusCode::kResourceExhausted,
      "the server refuses new clients at its descriptor limit: pid={} limit={}; raise "
      "`ulimit -n` or LimitNOFILE and restart it, or use `minitx proxy`",
      getpid(), getdtablesize());
}

void TcpListener::refill_spare_descriptors() {
  while (is_server_ && spare_descriptors_.size() < kSpareDescriptorCount) {
    FileDescriptor spare(eventfd(0, EFD_CLOEXEC));
    if (!spare.is_open()) return;
    spare_descriptors_.push_back(std::move(spare));
  }
}

bool TcpListener::accept_connection() {
  const auto accept_socket = [this] {
    return FileDescriptor(
        accept4(descriptor_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  };
  refill_spare_descriptors();
  FileDescriptor descriptor = accept_socket();
  if (!descriptor.is_open() && errno == EMFILE && !spare_descriptors_.empty()) {
    spare_descriptors_.pop_back();
    descriptor = accept_socket();
  }
  if (!descriptor.is_open() && errno == EMFILE && set_.get_unidentified_count() > 0) {
    // The limit has fallen below the reserve, so silent connections can hold every spare.
    if (set_.get_loop().get_time() >= set_.get_oldest_accept_time() + kMinHandshakeDuration) {
      set_.close_oldest_unidentified();
    }
    descriptor = accept_socket();
  }
  if (!descriptor.is_open()) {
    if (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS) {
      pause_accepting(kAcceptRetryDelay);
    }
    refill_spare_descriptors();
    return false;
  }
  descriptor = move_below_reserve(std::move(descriptor));
  highest_descriptor_ = std::max(highest_descriptor_, descriptor.get());
  if (descriptor.is_open()) callback_(std::move(descriptor));
  return true;
}

void TcpListener::pause_accepting(Duration delay) {
  set_.get_loop().change_events(descriptor_.get(), 0);
  resume_timer_.start_after(delay,
                            [this] { set_.get_loop().change_events(descriptor_.get(), EPOLLIN); });
}

FileDescriptor TcpListener::move_below_reserve(FileDescriptor descriptor) {
  // The kernel returns the lowest free descriptor, so its value measures how many are in use.
  if (is_usable_descriptor(descriptor.get())) return descriptor;
  if (!set_.close_oldest_unidentified()) return {};
  return FileDescriptor(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0));
}

}  // namespace minitx
