#include "runtime/stream_link.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace minitx {
namespace {

constexpr uint32_t kMinCreditBytes = kStreamWindowBytes / 4;

}  // namespace

class StreamLink::Stream final : public FramedConnection {
 public:
  Stream(StreamLink& link, StreamId stream_id, std::string address)
      : FramedConnection(link.set_, link.connection_->is_accepted(), FlushPhase::kStream),
        link_(&link),
        stream_id_(stream_id),
        peer_credential_(link.connection_->get_peer_credential()),
        address_(std::move(address)) {
    link.streams_.emplace(stream_id, this);
  }

  ~Stream() override {
    if (link_ != nullptr) write_output();
    close_connection();
  }

  Credential get_peer_credential() const override { return peer_credential_; }
  std::string get_peer_name() const override { return address_; }

  void receive_data(ByteView payload) {
    uncredited_bytes_ += payload.size();
    if (uncredited_bytes_ > kStreamWindowBytes) {
      return fail(make_error(StatusCode::kInvalidArgument,
                             "the peer exceeded the stream window: uncredited_bytes={} limit={}",
                             uncredited_bytes_, kStreamWindowBytes));
    }
    if (uncredited_bytes_ >= kMinCreditBytes) schedule_flush();
    deliver_messages(payload);
  }

  void receive_credit(uint32_t credit_bytes) {
    if (credit_bytes > kStreamWindowBytes - credit_bytes_) {
      return fail(make_error(StatusCode::kInvalidArgument,
                             "credit for unsent bytes: credit_bytes={} sent_bytes={}", credit_bytes,
                             kStreamWindowBytes - credit_bytes_));
    }
    credit_bytes_ += credit_bytes;
    schedule_flush();
  }

  // For a stream that the link has already removed.
  void fail_without_close_frame(const Status& reason) {
    link_ = nullptr;
    fail(reason);
  }

 private:
  void write_output() override {
    FramedConnection& connection = *link_->connection_;
    ByteQueue& queue = get_send_queue();
    while (!queue.is_empty() && credit_bytes_ > 0) {
      const ByteView payload =
          queue.get_front().substr(0, std::min<size_t>(credit_bytes_, kMaxFramePayloadBytes));
      send_link_message(connection, LinkFrame{LinkFrameType::kData, stream_id_, 0, payload});
      credit_bytes_ -= payload.size();
      queue.remove_prefix(payload.size());
      record_output_progress();
      link_->handle_output();
    }
    if (uncredited_bytes_ >= kMinCreditBytes && !has_output_backlog() && !is_input_paused()) {
      send_link_message(connection, LinkFrame{LinkFrameType::kCredit, stream_id_,
                                              std::exchange(uncredited_bytes_, 0)});
    }
  }

  void resume_input() override { schedule_flush(); }

  void close_transport() override {
    if (link_ == nullptr) return;
    link_->streams_.erase(stream_id_);
    send_link_message(
        *std::exchange(link_, nullptr)->connection_,
        make_close_frame(stream_id_, {StatusCode::kUnavailable, "connection closed by the peer"}));
  }

  StreamLink* link_;  // Null once closed.
  const StreamId stream_id_;
  uint32_t credit_bytes_ = kStreamWindowBytes;  // What this side may still send.
  uint32_t uncredited_bytes_ = 0;               // Received since the last credit frame.
  const Credential peer_credential_;
  const std::string address_;
};

StreamLink::StreamLink(ConnectionSet& set, std::unique_ptr<FramedConnection> connection,
                       ByteView token)
    : set_(set), connection_(std::move(connection)) {
  connection_->set_handler(*this);
  send_link_message(*connection_, LinkHello{.token = token});
}

StreamLink::~StreamLink() { fail_streams({StatusCode::kUnavailable, "the link was closed"}); }

std::unique_ptr<Connection> StreamLink::open_stream(const std::string& address) {
  send_link_message(*connection_, LinkFrame{LinkFrameType::kOpen, ++last_stream_id_, 0, address});
  return std::make_unique<Stream>(*this, last_stream_id_, address);
}

std::unique_ptr<Connection> StreamLink::accept_stream(StreamId stream_id) {
  return std::make_unique<Stream>(*this, stream_id, connection_->get_peer_name());
}

void StreamLink::handle_message(ByteView message) {
  if (!std::exchange(has_hello_, true)) {
    const Status status = decode_link_hello(message).status();
    if (status.ok()) return;
    // The peer learns from this side's hello that the versions differ.
    connection_->write_output();
    return connection_->fail(status);
  }
  const std::optional<LinkFrame> frame = decode_link_frame(message);
  if (!frame || !dispatch_frame(*frame)) connection_->fail(make_frame_error(message));
}

bool StreamLink::dispatch_frame(const LinkFrame& frame) {
  const auto entry = streams_.find(frame.stream_id);
  Stream* stream = entry == streams_.end() ? nullptr : entry->second;
  switch (frame.type) {
    case LinkFrameType::kOpen:
      if (!connection_->is_accepted() || frame.stream_id <= last_stream_id_) return false;
      last_stream_id_ = frame.stream_id;
      handle_open_frame(frame.stream_id);
      break;
    case LinkFrameType::kData:
      if (stream != nullptr) stream->receive_data(frame.payload);
      break;
    case LinkFrameType::kCredit:
      if (stream != nullptr) stream->receive_credit(frame.value);
      break;
    case LinkFrameType::kClose:
    case LinkFrameType::kBypass: {
      if (stream == nullptr) break;
      const bool is_bypass = frame.type == LinkFrameType::kBypass;
      if (is_bypass) handle_bypass_frame(stream->get_peer_name());
      streams_.erase(entry);
      stream->fail_without_close_frame(
          {is_bypass ? StatusCode::kUnavailable : static_cast<StatusCode>(frame.value),
           std::string(frame.payload)});
      break;
    }
    case LinkFrameType::kPing:
      send_link_message(*connection_, LinkFrame{LinkFrameType::kPong});
      break;
    case LinkFrameType::kPong:
      break;
  }
  return true;
}

void StreamLink::handle_close(const Status& reason) {
  // Whatever the cause, another connection may succeed.
  fail_streams(make_error(StatusCode::kUnavailable, "the link failed ({})", reason.message()));
  handle_link_close(reason);
}

void StreamLink::fail_streams(const Status& reason) {
  for (const auto& [stream_id, stream] : std::exchange(streams_, {})) {
    stream->fail_without_close_frame(reason);
  }
}

}  // namespace minitx
