#include "links/relayed_stream.h"

#include <array>
#include <memory>

#include "base/errors.h"
#include "base/prefetch.h"

namespace minitx {

// Passes what its link receives to the other end, and queues what its link cannot send yet.
class RelayedStreams::End final : public LinkStream {
 public:
  explicit End(Stream& stream) : stream_(stream) {}

  void send_proxy_message(ByteView message) {
    if (get_link() != nullptr) get_link()->send_proxy_message(*this, message);
  }

 private:
  struct Backlog {
    Bytes bytes;
    size_t sent_size = 0;
  };

  bool handle_data(ByteView payload) override;
  bool handle_credit(uint32_t credit_bytes) override;
  void handle_end(const Status& reason) override;
  void handle_proxy_message(ByteView message) override;
  void handle_monitor_request() override {
    get_other_end().get_link()->monitor_stream(get_other_end());
  }
  void handle_silence(bool is_silent) override {
    get_other_end().get_link()->send_silence(get_other_end(), is_silent);
  }
  void prefetch_state() override { prefetch_object(&stream_); }
  ByteView peek_output() override {
    return backlog_ ? ByteView(backlog_->bytes).substr(backlog_->sent_size) : ByteView();
  }
  void consume_output(size_t size) override;

  End& get_other_end();
  void queue_output(ByteView payload, bool is_held);
  void close_stream(const Status& reason);

  // What this link's peer may still send. The relay's queues are bounded only if it complies.
  uint32_t credit_bytes_ = kStreamWindowBytes;
  Stream& stream_;
  std::unique_ptr<Backlog> backlog_;  // Null if it would be empty.
};

struct RelayedStreams::Stream final : StreamDelegate::Port {
  Stream(RelayedStreams& streams, bool is_last) : owner(streams), is_last_hop(is_last) {}

  End& get_opener_end() { return ends[0]; }
  End& get_server_end() { return ends[1]; }

  void send_to_server(ByteView message) override { get_server_end().send_proxy_message(message); }
  void send_to_opener(ByteView message) override { get_opener_end().send_proxy_message(message); }
  void forward_held_data() override {
    if (Link* link = get_server_end().get_link()) link->send_output(get_server_end());
  }

  std::unique_ptr<StreamDelegate> delegate;  // May be null.
  std::array<End, 2> ends{End(*this), End(*this)};
  RelayedStreams& owner;
  const bool is_last_hop;
};

std::tuple<LinkStream&, LinkStream&> RelayedStreams::create_stream(bool is_last_hop,
                                                                   StreamDelegateFactory* delegates,
                                                                   ByteView address) {
  auto* stream = new Stream(*this, is_last_hop);
  if (delegates != nullptr) stream->delegate = delegates->create_delegate(*stream, address);
  return {stream->get_opener_end(), stream->get_server_end()};
}

RelayedStreams::End& RelayedStreams::End::get_other_end() {
  return stream_.ends[this == stream_.ends.data()];
}

bool RelayedStreams::End::handle_data(ByteView payload) {
  if (payload.size() > credit_bytes_) return false;
  credit_bytes_ -= payload.size();
  End& output = get_other_end();
  const bool is_held = stream_.delegate && this == &stream_.get_opener_end() &&
                       stream_.delegate->handle_data(payload);
  if (is_held || output.backlog_ || !output.get_link()->try_send_data(output, payload)) {
    output.queue_output(payload, is_held);
  }
  return true;
}

// A server talks only to its own proxy, and only that proxy to the opener.
void RelayedStreams::End::handle_proxy_message(ByteView message) {
  if (this != &stream_.get_server_end()) return;
  if (!stream_.is_last_hop) return stream_.send_to_opener(message);
  if (stream_.delegate && !stream_.delegate->handle_server_message(message)) {
    close_stream({StatusCode::kUnavailable, "connection closed by the peer"});
  }
}

void RelayedStreams::End::close_stream(const Status& reason) {
  stream_.delegate.reset();
  get_link()->close_stream(*this, reason);
  handle_end(reason);
}

void RelayedStreams::End::queue_output(ByteView payload, bool is_held) {
  RelayedStreams& owner = stream_.owner;
  if (payload.empty()) return;
  // Only a stream that already has a frame's worth is closed, so small messages survive the limit.
  if (owner.backlog_bytes_ > owner.max_backlog_bytes_ &&
      peek_output().size() >= kMaxFramePayloadBytes) {
    const Status reason =
        make_error(StatusCode::kResourceExhausted,
                   "the proxy's buffers are full: max_buffer_bytes={}", owner.max_backlog_bytes_);
    consume_output(peek_output().size());
    return close_stream(reason);
  }
  if (!backlog_) backlog_ = std::make_unique<Backlog>();
  backlog_->bytes += payload;
  owner.backlog_bytes_ += payload.size();
  if (!is_held) get_link()->send_output(*this);
}

void RelayedStreams::End::consume_output(size_t size) {
  if (size == 0) return;
  stream_.owner.backlog_bytes_ -= size;
  backlog_->sent_size += size;
  if (backlog_->sent_size == backlog_->bytes.size()) {
    backlog_.reset();
  } else if (backlog_->sent_size > backlog_->bytes.size() / 2) {
    backlog_->bytes.erase(0, std::exchange(backlog_->sent_size, 0));
  }
}

bool RelayedStreams::End::handle_credit(uint32_t credit_bytes) {
  End& sender = get_other_end();
  if (credit_bytes > kStreamWindowBytes - sender.credit_bytes_ - peek_output().size()) return false;
  sender.credit_bytes_ += credit_bytes;
  sender.get_link()->send_credit(sender, credit_bytes);
  return true;
}

void RelayedStreams::End::handle_end(const Status& reason) {
  stream_.delegate.reset();
  End& other_end = get_other_end();
  other_end.get_link()->close_stream(other_end, reason);
  for (End& end : stream_.ends) end.consume_output(end.peek_output().size());
  delete &stream_;
}

}  // namespace minitx
