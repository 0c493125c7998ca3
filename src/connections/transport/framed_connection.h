// What every connection shares, whatever carries its bytes: length-prefixed
// messages, the send queue, the limits of the ConnectionSet, and the report of a failure.
#pragma once

#include <optional>
#include <string>

#include "env/network.h"
#include "transport/connection_set.h"
#include "transport/frame_reader.h"
#include "transport/output_pacer.h"

namespace minitx {

class FramedConnection : public Connection {
 public:
  ~FramedConnection() override;

  void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
  char* append_message(size_t size) override;
  size_t get_queued_bytes() const override { return send_queue_.get_size(); }
  bool check_send_capacity(size_t message_bytes, size_t max_queued_bytes) final;
  void set_large_input_paused(bool is_paused) final;
  void exempt_from_memory_limit() final;
  size_t get_max_input_bytes() const final { return set_.get_limits().max_buffer_bytes; }

  // `pacer` must outlive the connection.
  void set_pacer(OutputPacer* pacer) { pacer_ = pacer; }
  // Closes the transport and frees the buffers now, and calls handle_close at the end of the pass.
  void fail(const Status& reason);
  // Only ConnectionSet calls this. It calls no handler. Returns a time if the pacer holds the
  // output until then.
  std::optional<TimePoint> flush_output();
  // These two functions are also for ConnectionSet.
  // Reserves the memory for the message that paused the input, and continues to read.
  void admit_input();
  // Returns whether the connection holds memory for a large message, and its peer has moved no byte
  // of that message since the previous call.
  bool check_for_stall();
  // Passes on as much of the send queue as the transport takes. Precondition: !is_closed().
  virtual void write_output() = 0;

  ConnectionHandler& get_handler() const { return *handler_; }
  ConnectionId get_id() const { return id_; }
  bool is_accepted() const { return is_accepted_; }
  bool is_closed() const { return is_closed_; }
  FlushPhase get_flush_phase() const { return flush_phase_; }
  // Returns the memory that counts toward max_buffer_bytes.
  size_t get_buffer_bytes() const {
    return is_exempt_ ? 0 : get_queued_bytes() + get_frame_bytes();
  }
  // Returns the size of a reply that fills the memory limit by itself, while that much is queued.
  size_t get_oversized_reply_bytes() const {
    return send_queue_.get_allocated_bytes() >= oversized_reply_bytes_ ? oversized_reply_bytes_ : 0;
  }
  // For error messages.
  virtual std::string get_peer_name() const = 0;

 protected:
  // An accepted connection is unidentified, and has a handshake timer, until its first message.
  FramedConnection(ConnectionSet& set, bool is_accepted, FlushPhase flush_phase);

  // Called once, by close_connection.
  virtual void close_transport() = 0;
  virtual void release_buffers();
  // Called when is_input_paused() has become false.
  virtual void resume_input() = 0;

  ConnectionSet& get_set() { return set_; }
  OutputPacer* get_pacer() const { return pacer_; }
  ByteQueue& get_send_queue() { return send_queue_; }
  void start_handshake_timer();
  void finish_handshake();
  void schedule_flush();
  // While an accepted connection has a long send queue, it takes further input only as that drains.
  // An outgoing connection always does, so two peers cannot block each other.
  bool has_output_backlog() const {
    return is_accepted_ && get_queued_bytes() >= kSendBacklogBytes;
  }
  // True while a large incoming message waits for memory or for the handler. The transport must
  // then limit its input.
  bool is_input_paused() const { return is_input_paused_ || awaits_handler_; }
  // True if the next large message would wait for memory. The part of it that the transport has
  // read is held meanwhile, without a reservation.
  bool lacks_input_memory() const {
    return !set_.may_admit_input() && reserved_input_bytes_ == 0 && is_accepted_ && !is_exempt_;
  }
  // Call this after the transport has taken output.
  void record_output_progress();
  // Returns false if the connection was closed or destroyed meanwhile.
  bool deliver_messages(ByteView input);
  // Calls no handler, now or later. The destructor of a subclass must call this.
  void close_connection();

 private:
  size_t get_frame_bytes() const { return is_exempt_ ? 0 : frame_reader_.get_allocated_bytes(); }
  void reserve_input_memory();
  void release_input_memory();

  // The members that every message touches come first.
  ConnectionSet& set_;
  ConnectionHandler* handler_ = nullptr;
  bool* is_destroyed_ = nullptr;  // Points into the stack while a handler runs.
  const FlushPhase flush_phase_;
  const bool is_accepted_;
  bool is_unidentified_;
  bool is_closed_ = false;
  bool is_flush_scheduled_ = false;
  bool is_exempt_ = false;        // From the memory limit.
  bool is_input_paused_ = false;  // For memory.
  bool is_large_input_paused_ = false;
  bool awaits_handler_ = false;  // is_large_input_paused_ has stopped the input.
  bool has_input_progress_ = true;
  bool has_output_progress_ = true;
  uint32_t drain_bytes_ = 0;  // If not 0, handle_drain is due once the send queue is shorter.
  uint32_t reserved_input_bytes_ = 0;
  uint32_t oversized_reply_bytes_ = 0;  // The size of the last such reply.
  FrameReader frame_reader_;
  ByteQueue send_queue_;
  OutputPacer* pacer_ = nullptr;
  TimePoint next_write_time_;

  const ConnectionId id_;
  Scheduler::TimerId timer_id_ = 0;  // The handshake timeout, or the call of handle_close.
};

}  // namespace minitx
