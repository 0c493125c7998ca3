// A connection between two processes of one host, whose bytes travel through shared rings.
//
// A Unix socket passes the rings' memory, carries a byte for each wake-up that a side has
// requested, and reports the peer's death. A side that is awake costs its peer no system call.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/ring_mapping.h"
#include "runtime/socket_set.h"
#include "transport/framed_connection.h"

namespace minitx {

class RingConnection;

// Lets a busy thread read its recently used rings by polling, so that their writers need not wake
// it. The thread must not sleep indefinitely unless is_empty().
class RingPoller {
 public:
  // A ring that has been idle for this long requests a wake-up and leaves the poller.
  void set_idle_limit(Duration idle_limit) { idle_limit_ = idle_limit; }
  bool is_empty() const { return connections_.empty(); }
  // Call this inside a pass.
  void poll_rings();

 private:
  friend class RingConnection;

  Duration idle_limit_{};
  std::vector<RingConnection*> connections_;  // Null for one that has closed.
};

class RingConnection final : public FramedConnection, private EventLoop::Watcher {
 public:
  // `socket` is a connected Unix socket. The accepting side creates the rings. `poller`, if any,
  // must outlive the connection.
  RingConnection(SocketSet& set, FileDescriptor socket, bool is_accepted,
                 RingPoller* poller = nullptr);
  ~RingConnection() override;

  // The link protocol authenticates the process, and the process has checked the socket's owner.
  Credential get_peer_credential() const override {
    return is_accepted() ? Credential::kClient : Credential::kCluster;
  }
  std::string get_peer_name() const override { return is_accepted() ? "local process" : "proxy"; }
  void publish_ballot_tag(BallotTag tag, LogEnd log_end) override;
  BallotTag get_peer_ballot_tag() const override {
    return rings_ ? rings_->ballot_tag.load_tag() : 0;
  }
  LogEnd get_peer_log_end() const override {
    return rings_ ? rings_->ballot_tag.load_log_end() : LogEnd();
  }
  void publish_receipt(const PublishedReceipt& receipt) override;
  PublishedReceipt get_peer_receipt() const override;

  // For the accepting side. While `pacer` has slots, the peer's event loop runs once per slot, and
  // handles all its input, disk completions and timers together. `pacer` must outlive the
  // connection.
  void set_peer_pacer(OutputPacer* pacer) { peer_pacer_ = pacer; }

 private:
  friend class RingPoller;

  void write_output() override;
  void close_transport() override;
  void resume_input() override { schedule_read(); }
  void handle_events(uint32_t events) override;

  void attach_rings(StatusOr<RingMapping> rings);
  void write_ring();
  // May destroy the connection.
  void read_ring();
  bool may_read() const { return is_peer_closed_ || !(has_output_backlog() || is_input_paused()); }
  void await_input(bool had_input);
  // Returns false if no poller takes the connection now.
  bool start_polling();
  void schedule_read();
  void wake_peer();

  EventLoop& loop_;
  std::optional<RingReader> reader_;  // reader_ and writer_ are set with rings_.
  std::optional<RingWriter> writer_;
  RingPoller* const poller_;
  TimePoint activity_time_;
  OutputPacer* peer_pacer_ = nullptr;
  TimePoint slot_end_time_;  // The end of the last slot in which this side wrote.
  bool is_polled_ = false;
  bool is_peer_closed_ = false;
  uint32_t event_count_ = 0;
  FileDescriptor socket_;
  RingMapping rings_;
  PublishedReceipt final_receipt_;  // Set by the close.
  BallotTag ballot_tag_ = 0;
  LogEnd log_end_;
  std::optional<TagPublisher> tag_publisher_;
  Timer read_timer_;
};

}  // namespace minitx
