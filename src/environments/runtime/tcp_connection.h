// A connection on a stream socket: one read per readiness event and one write per pass.
#pragma once

#include <string>

#include "runtime/socket.h"
#include "runtime/socket_set.h"
#include "transport/framed_connection.h"

namespace minitx {

class TcpConnection : public FramedConnection, private EventLoop::Watcher {
 public:
  // An outgoing connection. Call start_connect or fail next.
  TcpConnection(SocketSet& set, std::string address);
  // An accepted connection.
  TcpConnection(SocketSet& set, FileDescriptor descriptor);
  ~TcpConnection() override;

  bool has_own_socket() const override { return true; }
  std::string get_peer_name() const override;

  void start_connect(const SocketAddress& address, SocketUse use);

 protected:
  // These functions four, and release_buffers, let a subclass transform the byte stream.
  // Called when an outgoing socket has connected.
  virtual void start_stream() { finish_handshake(); }
  // After this has returned 0, reading resumes only with rearm_socket.
  virtual size_t get_max_read_bytes() const { return SIZE_MAX; }
  // Returns false if the connection was closed or destroyed meanwhile.
  virtual bool consume_input(ByteView input) { return deliver_messages(input); }
  // Returns the queue whose bytes are next on the wire. May call fail.
  virtual ByteQueue& prepare_output() { return get_send_queue(); }

  SocketSet& get_set() { return static_cast<SocketSet&>(FramedConnection::get_set()); }
  int get_descriptor() const { return descriptor_.get(); }
  // Causes another event if the socket is ready.
  void rearm_socket();
  // The destructor of a subclass must call this, or the base class would write the send queue
  // without the transformation.
  void flush_and_close();

 private:
  void write_output() final;
  void close_transport() final;
  void resume_input() final { rearm_socket(); }
  void handle_events(uint32_t events) override;
  void watch_socket(FileDescriptor descriptor, uint32_t events);
  void read_socket(uint32_t events);
  void write_socket();
  void update_events();

  FileDescriptor descriptor_;
  uint32_t watched_events_ = 0;
  uint32_t write_count_ = 0;
  bool is_open_;  // Connected and not closed.
  bool is_write_blocked_ = false;
  const std::string address_;  // Empty if accepted.
};

}  // namespace minitx
