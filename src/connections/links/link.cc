#include "links/link.h"

#include <utility>

#include "base/errors.h"
#include "base/sorted_keys.h"

namespace minitx {
namespace {

// Above this many queued bytes, streams take turns. A small message therefore waits for this much,
// plus one frame of each busy stream.
constexpr size_t kMaxQueuedBytes = size_t{128} << 10;
// Pings and pongs wait behind data, so this much received data counts as both.
constexpr size_t kBytesPerImplicitPing = size_t{8} << 10;
constexpr size_t kMaxDeferredFrameCount = 64;
constexpr size_t kFrameHeaderSize = sizeof(FrameType) + sizeof(StreamId);

}  // namespace

Link::Link(Scheduler& scheduler, Side side, std::optional<LinkTimeouts> timeouts)
    : timeouts_(timeouts),
      silence_timer_(scheduler),
      scheduler_(scheduler),
      side_(side),
      last_opened_id_(side == Side::kConnecting ? 1 : 0) {}

Link::~Link() {
  MINITX_CHECK(streams_.empty(), "a link must end its streams: stream_count={}", streams_.size());
}

void Link::set_connection(std::unique_ptr<Connection> connection, ClusterId cluster_id,
                          ByteView token) {
  connection_ = std::move(connection);
  connection_->set_handler(*this);
  cluster_id_ = cluster_id;
  if (side_ == Side::kAccepting) return;
  send_hello(token);
  // The hello counts as a ping.
  awaits_frame_ = true;
  check_silence();
}

void Link::send_hello(ByteView token) {
  const LinkHello hello{.cluster_id = cluster_id_, .token = token};
  encode_to(connection_->append_message(get_encoded_size(hello)), hello);
}

void Link::send_frame(LinkFrameHeader header, ByteView payload) {
  if (!is_established_) [[unlikely]] {
    pending_frames_.emplace_back(header, payload);
    return;
  }
  if (!deferred_confirmations_.empty()) append_deferred_frames();
  char* output = connection_->append_message(kFrameHeaderSize + payload.size());
  encode_to(output, header);
  payload.copy(output + kFrameHeaderSize, payload.size());
  if (header.type != FrameType::kPong) record_sent_frame();
}

void Link::record_sent_frame() {
  if (std::exchange(awaits_frame_, true)) return;
  if (timeouts_ && !silence_timer_.is_pending()) {
    silence_timer_.start_after(timeouts_->ping_interval, [this] { check_silence(); });
  }
}

void Link::check_silence() {
  if (!awaits_frame_ || !timeouts_) return;
  if (++silent_interval_count_ == 1 && is_established_) send_frame({FrameType::kPing});
  if (has_timed_out()) {
    return handle_close(
        make_error(StatusCode::kUnavailable, "the peer does not answer: timeout_ms={}",
                   timeouts_->ping_interval * timeouts_->max_silent_interval_count / 1ms));
  }
  silence_timer_.start_after(timeouts_->ping_interval, [this] { check_silence(); });
}

void Link::create_monitor(Duration timeout, LocalPeer local_peer) {
  monitor_ = std::make_unique<PeerMonitor>(
      scheduler_, timeout, std::move(local_peer), [this] { send_frame({FrameType::kPing}); },
      [this] {
        for (const StreamId id : monitored_ids_) report_server_state(*streams_.at(id));
      });
}

void Link::monitor_stream(LinkStream& stream, bool is_last_hop) {
  monitored_ids_.insert(stream.id_);
  if (!is_last_hop) return;
  stream.reported_state_ = ServerState::kAlive;
  report_server_state(stream);
}

// The pings start with the first report, so that no handshake counts as a stall.
void Link::report_server_state(LinkStream& stream) {
  ServerState state = stream.reported_state_;
  if (state == ServerState::kAlive && monitored_ids_.contains(stream.id_)) {
    monitor_->start_pings();
    state = monitor_->get_state();
  }
  stream.handle_server_state(state);
}

void Link::send_server_state(LinkStream& stream, ServerState state) {
  send_frame({FrameType::kServerState, stream.id_}, encode(state));
}

StreamId Link::generate_stream_id() {
  do {
    last_opened_id_ += 2;
  } while (last_opened_id_ == 0 || streams_.contains(last_opened_id_));
  return last_opened_id_;
}

void Link::open_stream(LinkStream& stream, const StreamRequest& request) {
  add_stream(stream, generate_stream_id(), request.traffic_class);
  send_frame({FrameType::kOpen, stream.id_}, encode(request));
}

void Link::open_check(LinkStream& stream, const CheckRequest& request) {
  add_stream(stream, generate_stream_id(), TrafficClass::kClient);
  send_frame({FrameType::kOpenCheck, stream.id_}, encode(request));
}

template <typename Payload>
void Link::append_check_frame(StreamId stream_id, const Payload& payload) {
  encode_to(connection_->append_message(kFrameHeaderSize + get_encoded_size(payload)),
            LinkFrameHeader{FrameType::kData, stream_id}, payload);
}

void Link::send_sequence(LinkStream& stream, uint64_t sequence) {
  append_check_frame(stream.id_, sequence);
  record_sent_frame();
}

void Link::send_confirmation(LinkStream& stream, const CheckConfirmation& confirmation) {
  append_check_frame(stream.id_, confirmation);
  record_sent_frame();
}

void Link::send_confirmation_with_next_frame(LinkStream& stream,
                                             const CheckConfirmation& confirmation) {
  if (!deferred_confirmations_.empty() && deferred_confirmations_.back().first == stream.id_) {
    deferred_confirmations_.pop_back();
  }
  deferred_confirmations_.emplace_back(stream.id_, confirmation);
  if (deferred_confirmations_.size() == kMaxDeferredFrameCount) append_deferred_frames();
}

void Link::append_deferred_frames() {
  for (const auto& [stream_id, confirmation] : deferred_confirmations_) {
    append_check_frame(stream_id, confirmation);
  }
  deferred_confirmations_.resize(0);  // Unlike clear, this keeps the capacity.
}

void Link::send_tag_request(const std::vector<BallotTag>& tags) {
  send_frame({FrameType::kTagRequest}, encode(tags));
}

std::optional<uint32_t> Link::get_data_frame_count(StreamId stream_id) const {
  const auto entry = streams_.find(stream_id);
  return entry == streams_.end() ? std::nullopt : std::optional(entry->second->data_frame_count_);
}

void Link::accept_stream(LinkStream& stream, StreamId stream_id, TrafficClass traffic_class) {
  add_stream(stream, stream_id, traffic_class);
}

void Link::add_stream(LinkStream& stream, StreamId stream_id, TrafficClass traffic_class) {
  stream.link_ = this;
  stream.id_ = stream_id;
  stream.traffic_class_ = traffic_class;
  stream.reported_state_ = ServerState::kUnknown;
  streams_.emplace(stream_id, &stream);
}

void Link::remove_stream(LinkStream& stream) {
  streams_.erase(stream.id_);
  if (monitored_ids_.erase(stream.id_) > 0 && monitored_ids_.empty()) monitor_->stop_pings();
  waiting_count_ -= std::exchange(stream.is_waiting_, false);
  stream.link_ = nullptr;
}

void Link::refuse_stream(StreamId stream_id, const Status& reason) {
  const ByteView message = ByteView(reason.message()).substr(0, kMaxFramePayloadBytes / 2);
  send_frame({FrameType::kClose, stream_id}, encode(CloseReason{reason.code(), message}));
}

void Link::send_all_output(LinkStream& stream) {
  while (is_established_ && send_data_frame(stream)) {
  }
}

void Link::send_delegate_frame(LinkStream& stream, ByteView message) {
  send_all_output(stream);
  send_frame({FrameType::kDelegate, stream.id_}, message);
}

void Link::close_stream(LinkStream& stream, const Status& reason) {
  send_all_output(stream);
  remove_stream(stream);
  refuse_stream(stream.id_, reason);
}

void Link::send_credit(LinkStream& stream, uint32_t credit_bytes) {
  send_frame({FrameType::kCredit, stream.id_}, encode(credit_bytes));
}

bool Link::has_capacity() {
  return is_established_ && connection_->check_send_capacity(0, kMaxQueuedBytes);
}

bool Link::try_send_data(LinkStream& stream, ByteView payload) {
  if (!may_send_now()) return false;
  ++stream.data_frame_count_;
  send_frame({FrameType::kData, stream.id_}, payload);
  return true;
}

void Link::send_output(LinkStream& stream) {
  while (may_send_now()) {
    if (!send_data_frame(stream)) return;
  }
  add_waiter(stream);
}

bool Link::send_data_frame(LinkStream& stream) {
  const ByteView payload = stream.peek_output().substr(0, kMaxFramePayloadBytes);
  if (payload.empty()) return false;
  ++stream.data_frame_count_;
  send_frame({FrameType::kData, stream.id_}, payload);
  stream.consume_output(payload.size());
  return true;
}

void Link::add_waiter(LinkStream& stream) {
  if (stream.peek_output().empty() || std::exchange(stream.is_waiting_, true)) return;
  ++waiting_count_;
  waiting_ids_[static_cast<size_t>(stream.traffic_class_)].push_back(stream.id_);
}

void Link::handle_drain() {
  while (waiting_count_ > 0 && has_capacity()) {
    std::deque<StreamId>& stream_ids = waiting_ids_[next_class_index_++ % waiting_ids_.size()];
    if (stream_ids.empty()) continue;
    const auto entry = streams_.find(stream_ids.front());
    stream_ids.pop_front();
    if (entry == streams_.end() || !std::exchange(entry->second->is_waiting_, false)) continue;
    --waiting_count_;
    send_data_frame(*entry->second);
    add_waiter(*entry->second);
  }
}

void Link::handle_message(ByteView message) {
  awaits_frame_ = false;
  silent_interval_count_ = 0;
  if (!is_established_) [[unlikely]] {
    if (const Status status = handle_hello(message); !status.ok()) handle_close(status);
    return;
  }
  LinkFrameHeader header;
  Decoder decoder(message);
  if (!decoder.read(header) || decoder.get_remainder().size() > kMaxFramePayloadBytes ||
      !dispatch_frame(header, decoder.get_remainder())) {
    handle_close(make_error(StatusCode::kInvalidArgument,
                            "invalid link frame: type={} stream_id={} message_bytes={}",
                            static_cast<int>(header.type), header.stream_id, message.size()));
  }
}

Status Link::handle_hello(ByteView message) {
  const std::optional<LinkHello> hello = decode<LinkHello>(message);
  if (!hello || hello->magic != kLinkMagic || hello->version != kLinkVersion ||
      hello->cluster_id != cluster_id_) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the peer is not a link of this cluster and version: "
                      "expected_cluster_id={:016x} expected_version={} message_bytes={}",
                      cluster_id_, kLinkVersion, message.size());
  }
  MINITX_RETURN_IF_ERROR(check_hello(*hello));
  if (side_ == Side::kAccepting) send_hello({});
  is_established_ = true;
  handle_establishment();
  for (const auto& [header, payload] : std::exchange(pending_frames_, {})) {
    send_frame(header, payload);
  }
  handle_drain();
  return {};
}

void Link::record_received_data(size_t size) {
  if (!timeouts_ || (unanswered_bytes_ += size) < kBytesPerImplicitPing) return;
  unanswered_bytes_ = 0;
  // One pong per write suffices.
  if (connection_->get_queued_bytes() == 0) send_frame({FrameType::kPong});
  if (monitor_) monitor_->record_pong();
}

bool Link::dispatch_frame(LinkFrameHeader header, ByteView payload) {
  const auto entry = streams_.find(header.stream_id);
  LinkStream* stream = entry == streams_.end() ? nullptr : entry->second;
  switch (header.type) {
    case FrameType::kData:
      ++data_frame_count_;
      record_received_data(payload.size());
      return stream == nullptr || stream->handle_data(payload);
    case FrameType::kOpen:
      return stream == nullptr && handle_open_frame(header.stream_id, payload);
    case FrameType::kOpenCheck:
      return stream == nullptr && handle_check_frame(header.stream_id, payload);
    case FrameType::kCredit: {
      const std::optional<uint32_t> credit_bytes = decode<uint32_t>(payload);
      return credit_bytes && (stream == nullptr || stream->handle_credit(*credit_bytes));
    }
    case FrameType::kClose: {
      const std::optional<CloseReason> reason = decode<CloseReason>(payload);
      if (reason && stream != nullptr) {
        remove_stream(*stream);
        stream->handle_end({reason->code, std::string(reason->message)});
      }
      return reason.has_value();
    }
    case FrameType::kServerState: {
      const std::optional<ServerState> state = decode<ServerState>(payload);
      if (!state || *state > ServerState::kExiting) return false;
      if (stream != nullptr && std::exchange(stream->reported_state_, *state) != *state) {
        report_server_state(*stream);
      }
      return true;
    }
    case FrameType::kDelegate:
      if (stream != nullptr) stream->handle_delegate_frame(payload);
      return true;
    case FrameType::kPing:
      send_frame({FrameType::kPong});
      return true;
    case FrameType::kPong:
      if (monitor_) monitor_->record_pong();
      return true;
    case FrameType::kListen:
    case FrameType::kRoute:
    case FrameType::kTagRequest:
    case FrameType::kTagReply:
    case FrameType::kLoad:
    case FrameType::kDelegateFactory:
      return handle_announcement(header.type, payload);
  }
  return false;
}

bool Link::handle_open_frame(StreamId stream_id, ByteView payload) {
  const std::optional<StreamRequest> request = decode<StreamRequest>(payload);
  return request && stream_id % 2 != last_opened_id_ % 2 &&
         request->credential <= Credential::kCluster &&
         request->traffic_class <= TrafficClass::kServer && request->kind <= StreamKind::kMonitor &&
         handle_open(stream_id, *request);
}

bool Link::handle_check_frame(StreamId stream_id, ByteView payload) {
  const std::optional<CheckRequest> request = decode<CheckRequest>(payload);
  return request && stream_id != 0 && stream_id % 2 != last_opened_id_ % 2 &&
         request->quorum.required_count > 0 &&
         request->quorum.required_count <= request->quorum.voters.size() &&
         request->quorum.voters.size() < kMaxReplicaCount &&
         handle_check_request(stream_id, *request);
}

void Link::handle_close(const Status& reason) {
  end_streams(reason);
  handle_failure(reason);
}

void Link::end_streams(const Status& reason) {
  // Whatever the cause, another connection may succeed.
  const Status status = make_error(is_established_ ? StatusCode::kUnavailable : kNoRouteCode,
                                   "the link failed ({})", reason.message());
  for (const StreamId stream_id : get_sorted_keys(streams_)) {
    const auto entry = streams_.find(stream_id);
    if (entry == streams_.end()) continue;
    LinkStream& stream = *entry->second;
    remove_stream(stream);
    stream.handle_end(status);
  }
}

}  // namespace minitx
