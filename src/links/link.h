// One end of a link, in a process or in a proxy: the handshake, the table of streams, their fair
// shares of a congested connection, and the detection of a silent peer.
//
// Flow control is per stream and from end to end. So a link always reads, and a stream whose
// receiver has stopped never delays another.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "env/scheduler.h"
#include "links/failure_detector.h"
#include "links/link_frames.h"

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

 private:
  friend class Link;

  // These two return false if the peer has violated flow control, which closes the link.
  virtual bool handle_data(ByteView payload) = 0;
  virtual bool handle_credit(uint32_t credit_bytes) = 0;
  // The peer has closed the stream, or the link has failed. May destroy the stream.
  virtual void handle_end(const Status& reason) = 0;
  // The stream's other process has called Connection::monitor_peer.
  virtual void handle_monitor_request() {}
  // Follows Link::monitor_stream. May destroy the stream, unless the link monitors its peer.
  virtual void handle_silence(bool /*is_silent*/) {}
  // Must destroy no other stream.
  virtual void handle_proxy_message(ByteView /*message*/) {}
  // Starts to load the memory that handle_data will use.
  virtual void prefetch_state() {}
  // Returns the next bytes that may be sent; empty if there are none.
  virtual ByteView peek_output() = 0;
  virtual void consume_output(size_t size) = 0;

  Link* link_ = nullptr;
  StreamId id_ = 0;
  TrafficClass traffic_class_ = TrafficClass::kClient;
  bool is_waiting_ = false;          // For its share of the link.
  bool is_reported_silent_ = false;  // By the last kSilence frame.
};

class Link : private ConnectionHandler, private FailureDetector::Observer {
 public:
  enum class Side : uint8_t { kConnecting, kAccepting };

  // Without `timeouts`, a silent peer never fails the link. Call set_connection next.
  Link(Scheduler& scheduler, Side side, std::optional<LinkTimeouts> timeouts);
  // Precondition: the link has no streams; see end_streams.
  ~Link() override;

  // True once the peer's hello has arrived. Until then the link sends no frame.
  bool is_established() const { return is_established_; }
  // False before that too, and after a whole ping interval without an answer to a ping.
  bool is_answering() const {
    return is_established_ && detector_.get_silence() == Duration::zero();
  }
  size_t get_stream_count() const { return streams_.size(); }

  // Returns the route of the streams that start on this link.
  virtual Route get_route() const { return Route::kDirect; }
  void open_stream(LinkStream& stream, const StreamRequest& request);
  // Sends as much of the stream's output as its share allows now, and the rest later.
  void send_output(LinkStream& stream);
  // Sends `payload` and returns true, unless it would have to wait. Precondition: the stream has no
  // output, and payload.size() <= kMaxFramePayloadBytes.
  bool try_send_data(LinkStream& stream, ByteView payload);
  // Starts a data frame and returns its `size` bytes for the caller to fill. Returns nullptr if it
  // would have to wait, or if the previous call was for the same stream, whose further messages
  // should share a frame. The preconditions are those of try_send_data.
  char* try_append_data(LinkStream& stream, size_t size);
  void send_credit(LinkStream& stream, uint32_t credit_bytes);
  // Arranges calls of handle_silence for this link's peer and for every hop behind it.
  void monitor_stream(LinkStream& stream);
  void send_silence(LinkStream& stream, bool is_silent);
  // Drops a message above kMaxFramePayloadBytes.
  void send_proxy_message(LinkStream& stream, ByteView message) {
    if (message.size() > kMaxFramePayloadBytes) return;
    send_frame({FrameType::kProxyMessage, stream.id_}, message);
  }
  // Sends the stream's output regardless of congestion, and then the close. Calls no handle_end.
  void close_stream(LinkStream& stream, const Status& reason);

 protected:
  // An error fails the link.
  virtual Status check_hello(const LinkHello& /*hello*/) { return {}; }
  virtual void handle_establishment() {}
  // Runs after each ping interval at whose end is_answering() is false. Must not destroy the link.
  virtual void handle_silent_interval() {}
  // Must call accept_stream or refuse_stream, or return false, which fails the link.
  virtual bool handle_open(StreamId stream_id, const StreamRequest& request) = 0;
  // For kListen, kRoute, kToken and kBrokenLink. False fails the link.
  virtual bool handle_announcement(FrameType /*type*/, ByteView /*payload*/) { return false; }
  // The last call, after the streams have ended. Must destroy the link.
  virtual void handle_failure(const Status& reason) = 0;

  // Without it, monitor_stream only forwards the request and the reports.
  void enable_monitoring(Duration primary_timeout) { primary_timeout_ = primary_timeout; }
  ConnectionHandler& get_handler() { return *this; }
  void set_connection(std::unique_ptr<Connection> connection, ClusterId cluster_id,
                      ByteView token = {});
  const Connection& get_connection() const { return *connection_; }
  // True if the link has failed, or is about to, because of its timeouts.
  bool has_timed_out() const { return detector_.has_timed_out(); }

  void accept_stream(LinkStream& stream, StreamId stream_id, TrafficClass traffic_class);
  void refuse_stream(StreamId stream_id, const Status& reason);
  void send_frame(LinkFrameHeader header, ByteView payload = {});
  // Calls handle_end of every stream: with kNoRouteCode if the link was never established.
  void end_streams(const Status& reason);
  // Like end_streams, but the processes do not fall back to direct connections.
  void interrupt_streams(const Status& status);

 private:
  void handle_message(ByteView message) final;
  void handle_close(const Status& reason) final;
  void handle_drain() final;
  void send_ping() final;
  // A silent proxy counts as stopped, since its passes are short and have priority.
  PeerState read_peer_state() override { return PeerState::kStopped; }
  void handle_silence_change() final;
  void handle_timeout() final;
  void preview_messages(ByteView frames) final;

  char* append_frame(LinkFrameHeader header, size_t payload_size);
  Status handle_hello(ByteView message);
  void send_hello(ByteView token);
  bool dispatch_frame(LinkFrameHeader header, ByteView payload);
  bool handle_open_frame(StreamId stream_id, ByteView payload);
  void add_stream(LinkStream& stream, StreamId stream_id, TrafficClass traffic_class);
  void remove_stream(LinkStream& stream);
  bool has_capacity();
  bool may_send_now() { return waiting_count_ == 0 && has_capacity(); }
  // Returns false if the stream has no output.
  bool send_data_frame(LinkStream& stream);
  void add_waiter(LinkStream& stream);
  void report_silence(LinkStream& stream);

  // The members that every frame touches come first.
  std::unique_ptr<Connection> connection_;
  absl::flat_hash_map<StreamId, LinkStream*> streams_;
  size_t waiting_count_ = 0;
  StreamId last_appended_id_ = 0;  // By try_append_data.
  bool is_established_ = false;
  FailureDetector detector_;

  std::optional<Duration> primary_timeout_;
  // The detector monitors the peer while this is not empty.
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
