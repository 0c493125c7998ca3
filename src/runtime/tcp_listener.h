// Accepts TCP connections, and keeps descriptors free for files and outgoing connections.
#pragma once

#include "env/network.h"
#include "runtime/socket_set.h"

namespace minitx {

class TcpListener final : public Listener, private EventLoop::Watcher {
 public:
  using SocketCallback = absl::AnyInvocable<void(FileDescriptor)>;

  static StatusOr<std::unique_ptr<Listener>> create(SocketSet& set, FileDescriptor descriptor,
                                                    SocketCallback callback);
  ~TcpListener() override;

 private:
  TcpListener(SocketSet& set, FileDescriptor descriptor, SocketCallback callback);
  void handle_events(uint32_t events) override;
  // Returns false if no further connection can be accepted now.
  bool accept_connection();
  void pause_accepting();
  // Returns a descriptor below the reserved ones for the same socket, or a closed one.
  FileDescriptor move_below_reserve(FileDescriptor descriptor);

  SocketSet& set_;
  FileDescriptor descriptor_;
  SocketCallback callback_;
  const int first_reserved_descriptor_;
  Timer resume_timer_;
  // Expires on destruction, which the callback may cause.
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
};

}  // namespace minitx
