// Accepts TCP connections, and keeps descriptors free for files and outgoing connections.
#pragma once

#include <vector>

#include "env/network.h"
#include "runtime/socket_set.h"

namespace minitx {

class TcpListener final : public Listener, private EventLoop::Watcher {
 public:
  using SocketCallback = absl::AnyInvocable<void(FileDescriptor)>;

  // With `is_server`, it accepts connections beyond its capacity, so their owner must call
  // check_capacity once it knows their purpose.
  static StatusOr<std::unique_ptr<Listener>> create(SocketSet& set, FileDescriptor descriptor,
                                                    SocketCallback callback,
                                                    bool is_server = false);
  ~TcpListener() override;

  Status check_capacity(int extra_count) override;

 private:
  TcpListener(SocketSet& set, FileDescriptor descriptor, SocketCallback callback, bool is_server);
  void handle_events(uint32_t events) override;
  // Returns false if no further connection can be accepted now.
  bool accept_connection();
  // Returns whether an accept would close a connection that is too recent at `now`.
  bool would_interrupt_handshake(TimePoint now) const;
  // Returns whether an accepted socket may have `descriptor` without closing another.
  bool is_usable_descriptor(int descriptor) const;
  FileDescriptor open_lowest_descriptor() const;
  void pause_accepting(Duration delay);
  void refill_spare_descriptors();
  // Returns a descriptor for the same socket, below the reserved ones if possible, or a closed one.
  FileDescriptor move_below_reserve(FileDescriptor descriptor);

  SocketSet& set_;
  FileDescriptor descriptor_;
  SocketCallback callback_;
  const bool is_server_;
  const int first_reserved_descriptor_;
  const size_t handshake_slot_count_;
  int highest_descriptor_ = 0;  // The maximum of all accepted sockets.
  // Let a server accept a tool's connection when no descriptor is free.
  std::vector<FileDescriptor> spare_descriptors_;
  Timer resume_timer_;
  // Expires on destruction, which the callback may cause.
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace minitx
