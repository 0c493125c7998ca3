// One end of a link, in a process or in a proxy: the handshake, the table of streams, their fair
// shares of a congested connection, and the detection of a silent peer.
//
// Flow control is per stream and from end to end. So a link always reads, and a stream whose
// receiver has stopped never delays another.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "env/scheduler.h"
#include "links/link_frames.h"
#include "links/peer_monitor.h"

namespace minitx {

class Link;

// A stream's end on one link. It owns the bytes that the link has not taken yet.
class LinkStream {
 public:
  LinkStream() = default;
  LinkStream(const LinkStream&) = delete;
  LinkStream& operator=(const LinkStream&) = delete;
  // Precondition: get_link() == nullptr.
  virtual ~LinkStream() = default;

  // Null before the stream is opened or accepted, and after it has closed.
  Link* get_link() const { return link_; }
  StreamId get_stream_id() const { return id_; }

 private:
  friend class Link;

  // These two return false if the peer has violated flow control, which closes the link.
  virtual bool handle_data(ByteView payload) = 0;
  virtual bool handle_credit(uint32_t credit_bytes) = 0;
  // The peer has closed the stream, or the link has failed. May destroy the stream.
  virtual void handle_end(const Status& reason) = 0;
  // For a stream of StreamKind::kMonitor. A state may repeat. Must not end any stream of the link.
  virtual void handle_server_state(ServerState /*state*/) {}
  // May destroy the stream.
  virtual void handle_delegate_frame(ByteView /*message*/) {}
  // Returns the next bytes that may be sent; empty if there are none.
  virtual ByteView peek_output() = 0;
  virtual void consume_output(size_t size) = 0;

  Link* link_ = nullptr;
  StreamId id_ = 0;
  uint32_t data_frame_count_ = 0;  // Sent on this link.
  TrafficClass traffic_class_ = TrafficClass::kClient;
  bool is_waiting_ = false;                             // For its share of the link.
  ServerState reported_state_ = ServerState::kUnknown;  // Of the hops behind the peer.
};

struct LinkTimeouts {
  // A link that has sent a frame and received none in this interval sends a ping.
  Duration ping_interval = 500ms;
  // It fails after this many further intervals without a frame. Counting intervals, not time,
  // ignores a pause of the process itself.
  uint32_t max_silent_interval_count = 2;
};

class Link : private ConnectionHandler {
 public:
  enum class Side : uint8_t { kConnecting, kAccepting };

  // Without `timeouts`, a silent peer never fails the link. Call set_connection next.
  Link(Scheduler& scheduler, Side side, std::optional<LinkTimeouts> timeouts);
  // Precondition: the link has no streams; see end_streams.
  ~Link() override;

  // True once the peer's hello has arrived. Until then the link sends no frame.
  bool is_established() const { return is_established_; }
  size_t get_stream_count() const { return streams_.size(); }
  // Returns the number of data frames received since the last call.
  uint32_t take_data_frame_count() { return std::exchange(data_frame_count_, 0); }

  void open_stream(LinkStream& stream, const StreamRequest& request);
  // Sends as much of the stream's output as its share allows now, and the rest later.
  void send_output(LinkStream& stream);
  // Sends `payload` and returns true, unless it would have to wait. Precondition: the stream has no
  // output, and payload.size() <= kMaxFramePayloadBytes.
  bool try_send_data(LinkStream& stream, ByteView payload);
  void send_credit(LinkStream& stream, uint32_t credit_bytes);
  // Makes handle_server_state also cover this link's peer. Precondition: create_monitor was called.
  void monitor_stream(LinkStream& stream, bool is_last_hop);
  void send_server_state(LinkStream& stream, ServerState state);
  // These two first send the stream's output, regardless of congestion. They call no handle_end.
  void send_delegate_frame(LinkStream& stream, ByteView message);
  void close_stream(LinkStream& stream, const Status& reason);

  // These serve quorum checks, whose streams have no flow control.
  void open_check(LinkStream& stream, const CheckRequest& request);
  void send_sequence(LinkStream& stream, uint64_t sequence);
  void send_confirmation(LinkStream& stream, const CheckConfirmation& confirmation);
  // The frame directly precedes the next one of any stream, so it causes no wake-up of its own.
  void send_confirmation_with_next_frame(LinkStream& stream, const CheckConfirmation& confirmation);
  void send_tag_request(const std::vector<BallotTag>& tags);
  // Counts the data frames that this side has sent. Returns std::nullopt for an unknown stream.
  std::optional<uint32_t> get_data_frame_count(StreamId stream_id) const;
  void publish_receipt(const PublishedReceipt& receipt) { connection_->publish_receipt(receipt); }
  BallotTag get_peer_ballot_tag() const { return connection_->get_peer_ballot_tag(); }

 protected:
  // An error fails the link.
  virtual Status check_hello(const LinkHello& /*hello*/) { return {}; }
  virtual void handle_establishment() {}
  // Must call accept_stream or refuse_stream, or return false, which fails the link.
  virtual bool handle_open(StreamId stream_id, const StreamRequest& request) = 0;
  // Likewise.
  virtual bool handle_check_request(StreamId /*stream_id*/, const CheckRequest& /*request*/) {
    return false;
  }
  // For kListen and the later types. False fails the link.
  virtual bool handle_announcement(FrameType /*type*/, ByteView /*payload*/) { return false; }
  // The last call, after the streams have ended. Must destroy the link.
  virtual void handle_failure(const Status& reason) = 0;

  void create_monitor(Duration timeout, LocalPeer local_peer = {});
  ConnectionHandler& get_handler() { return *this; }
  void set_connection(std::unique_ptr<Connection> connection, ClusterId cluster_id,
                      ByteView token = {});
  const Connection& get_connection() const { return *connection_; }
  // True if the link has failed, or is about to, because of its timeouts.
  bool has_timed_out() const {
    return timeouts_ && silent_interval_count_ > timeouts_->max_silent_interval_count;
  }

  void accept_stream(LinkStream& stream, StreamId stream_id, TrafficClass traffic_class);
  void refuse_stream(StreamId stream_id, const Status& reason);
  void send_frame(LinkFrameHeader header, ByteView payload = {});
  // Calls handle_end of every stream: with kNoRouteCode if the link was never established.
  void end_streams(const Status& reason);

 private:
  void handle_message(ByteView message) final;
  void handle_close(const Status& reason) final;
  void handle_drain() final;

  Status handle_hello(ByteView message);
  void send_hello(ByteView token);
  void record_received_data(size_t size);
  bool dispatch_frame(LinkFrameHeader header, ByteView payload);
  bool handle_open_frame(StreamId stream_id, ByteView payload);
  StreamId generate_stream_id();
  bool handle_check_frame(StreamId stream_id, ByteView payload);
  template <typename Payload>
  void append_check_frame(StreamId stream_id, const Payload& payload);
  void append_deferred_frames();
  void record_sent_frame();
  void add_stream(LinkStream& stream, StreamId stream_id, TrafficClass traffic_class);
  void remove_stream(LinkStream& stream);
  bool has_capacity();
  bool may_send_now() { return waiting_count_ == 0 && has_capacity(); }
  // Returns false if the stream has no output.
  bool send_data_frame(LinkStream& stream);
  void send_all_output(LinkStream& stream);
  void add_waiter(LinkStream& stream);
  void check_silence();
  void report_server_state(LinkStream& stream);

  // The members that every frame touches come first.
  std::unique_ptr<Connection> connection_;
  absl::flat_hash_map<StreamId, LinkStream*> streams_;
  size_t waiting_count_ = 0;
  absl::InlinedVector<std::pair<StreamId, CheckConfirmation>, 1> deferred_confirmations_;
  bool is_established_ = false;
  bool awaits_frame_ = false;  // Has sent a frame since it last received one.
  uint32_t silent_interval_count_ = 0;
  uint32_t data_frame_count_ = 0;
  size_t unanswered_bytes_ = 0;
  const std::optional<LinkTimeouts> timeouts_;
  Timer silence_timer_;

  Scheduler& scheduler_;
  std::unique_ptr<PeerMonitor> monitor_;  // Runs while monitored_ids_ is not empty.
  absl::btree_set<StreamId> monitored_ids_;
  const Side side_;
  ClusterId cluster_id_ = 0;
  StreamId last_opened_id_;
  // By TrafficClass, in round-robin order. May contain the ids of closed streams.
  std::array<std::deque<StreamId>, 2> waiting_ids_;
  size_t next_class_index_ = 0;
  // The frames that precede the establishment.
  std::vector<std::pair<LinkFrameHeader, Bytes>> pending_frames_;
};

}  // namespace minitx
