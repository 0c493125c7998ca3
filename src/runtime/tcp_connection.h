// One TCP connection: one read per readiness event and one write per pass.
#pragma once

#include <string>

#include "env/network.h"
#include "runtime/address.h"
#include "runtime/connection_set.h"
#include "runtime/frame_reader.h"

namespace minitx {

class TcpConnection : public Connection, private EventLoop::Watcher {
 public:
  // An outgoing connection. Call start_connect or fail next.
  TcpConnection(ConnectionSet& set, std::string address);
  // An accepted connection.
  TcpConnection(ConnectionSet& set, FileDescriptor descriptor);
  ~TcpConnection() override;

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
  char* append_message(size_t size) override;
  size_t get_queued_bytes() const override { return send_queue_.get_size(); }
  Credential get_peer_credential() const override { return Credential::kCluster; }

  ConnectionId get_id() const { return id_; }
  bool is_accepted() const { return is_accepted_; }
  size_t get_buffer_bytes() const {
    return get_queued_bytes() + frame_reader_.get_allocated_bytes();
  }
  void start_connect(const SocketAddress& address);
  // Closes the socket and frees the buffers now, and calls handle_close at the end of the pass.
  void fail(const Status& reason);
  // Only ConnectionSet calls this. It calls no handler.
  void flush_output();

 protected:
  // These five let a subclass transform the byte stream.
  // Called when an outgoing socket has connected.
  virtual void start_stream() { finish_handshake(); }
  // After this has returned 0, reading resumes only with rearm_socket.
  virtual size_t get_max_read_bytes() const { return SIZE_MAX; }
  // Returns false if the connection was closed or destroyed meanwhile.
  virtual bool consume_input(ByteView input) { return deliver_messages(input); }
  // Returns the queue whose bytes are next on the wire. May call fail.
  virtual ByteQueue& prepare_output() { return send_queue_; }
  virtual void release_buffers();

  ConnectionSet& get_set() { return set_; }
  ByteQueue& get_send_queue() { return send_queue_; }
  void finish_handshake();
  void schedule_flush();
  // Causes another event if the socket is ready.
  void rearm_socket();
  // Returns what consume_input does.
  bool deliver_messages(ByteView input);
  // The destructor of a subclass must call this, or the base class would write the send queue
  // without the transformation.
  void flush_and_close();

 private:
  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  void handle_events(uint32_t events) override;
  void start_handshake_timer();
  void watch_socket(FileDescriptor descriptor, uint32_t events);
  void close_socket();
  void read_socket(uint32_t events);
  void write_socket();
  void update_events();

  // The members that every message touches come first.
  ConnectionSet& set_;
  ConnectionHandler* handler_ = nullptr;
  bool* is_destroyed_ = nullptr;  // Points into the stack while a handler runs.
  FileDescriptor descriptor_;
  uint32_t watched_events_ = 0;
  State state_;
  const bool is_accepted_;
  bool is_unidentified_ = false;
  bool is_flush_scheduled_ = false;
  bool is_write_blocked_ = false;
  FrameReader frame_reader_;
  ByteQueue send_queue_;

  const ConnectionId id_;
  Scheduler::TimerId timer_id_ = 0;  // The handshake timeout, or the call of handle_close.
  const std::string address_;        // Empty if accepted.
};

}  // namespace minitx
