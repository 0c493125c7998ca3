#include "links/relayed_stream.h"

#include <array>
#include <memory>

#include "base/errors.h"

namespace minitx {

// Passes what its link receives to the other end, and queues what its link cannot send yet.
class RelayedStreams::End final : public LinkStream {
 public:
  explicit End(Stream& stream) : stream_(stream) {}

  // Discards the backlog, and destroys both ends.
  void abort_stream(const Status& reason);
  // Sends `data` on this end's link, or queues it.
  void send_data(ByteView data);
  void send_delegate_frame(ByteView message) {
    if (get_link() != nullptr) get_link()->send_delegate_frame(*this, message);
  }

 private:
  struct Backlog {
    Bytes bytes;
    size_t sent_size = 0;
    std::optional<std::list<End*>::iterator> position;  // In congested_ends_.
  };

  bool handle_data(ByteView payload) override;
  bool handle_credit(uint32_t credit_bytes) override;
  void handle_end(const Status& reason) override;
  void handle_delegate_frame(ByteView message) override;
  void handle_server_state(ServerState state) override {
    get_other_end().get_link()->send_server_state(get_other_end(), state);
  }
  ByteView peek_output() override {
    return backlog_ ? ByteView(backlog_->bytes).substr(backlog_->sent_size) : ByteView();
  }
  void consume_output(size_t size) override;

  End& get_other_end();
  void record_congestion();

  // What this link's peer may still send. The relay's queues are bounded only if it complies.
  uint32_t credit_bytes_ = kStreamWindowBytes;
  Stream& stream_;
  std::unique_ptr<Backlog> backlog_;  // Null if it would be empty.
};

struct RelayedStreams::Stream final : StreamDelegate::Port {
  Stream(RelayedStreams& streams, bool is_last) : owner(streams), is_last_hop(is_last) {}
  ~Stream() override { withdraw_log_end(); }

  End& get_opener_end() { return ends[0]; }
  End& get_server_end() { return ends[1]; }

  void forward_to_server(ByteView data) override {
    if (get_server_end().get_link() != nullptr) get_server_end().send_data(data);
  }
  void send_to_server(ByteView message) override { get_server_end().send_delegate_frame(message); }
  void send_to_opener(ByteView message) override { get_opener_end().send_delegate_frame(message); }
  BallotTag get_server_tag() override {
    const Link* link = get_server_end().get_link();
    return link == nullptr ? 0 : link->get_peer_ballot_tag();
  }
  void publish_log_end(LogEnd log_end) override {
    const BallotTag tag = get_server_tag();
    if (tag != published_tag) withdraw_log_end();
    published_tag = tag;
    if (tag != 0) owner.delegated_ends_.store_log_end(tag, log_end);
  }
  void withdraw_log_end() {
    if (published_tag != 0) owner.delegated_ends_.erase_log_end(published_tag);
  }
  void publish_receipt(const PublishedReceipt& receipt) override {
    if (Link* link = get_server_end().get_link()) link->publish_receipt(receipt);
  }

  std::array<End, 2> ends{End(*this), End(*this)};
  RelayedStreams& owner;
  const bool is_last_hop;
  BallotTag published_tag = 0;               // Of the last publish_log_end.
  std::unique_ptr<StreamDelegate> delegate;  // May be null.
};

std::tuple<LinkStream&, LinkStream&> RelayedStreams::create_stream(bool is_last_hop,
                                                                   StreamDelegateFactory* delegates,
                                                                   ByteView server_address) {
  auto* stream = new Stream(*this, is_last_hop);
  if (delegates != nullptr) stream->delegate = delegates->create_delegate(*stream, server_address);
  return {stream->get_opener_end(), stream->get_server_end()};
}

RelayedStreams::End& RelayedStreams::End::get_other_end() {
  return stream_.ends[this == stream_.ends.data()];
}

bool RelayedStreams::End::handle_data(ByteView payload) {
  if (payload.size() > credit_bytes_) return false;
  credit_bytes_ -= payload.size();
  if (stream_.delegate != nullptr && this == &stream_.get_opener_end()) {
    stream_.delegate->handle_data(payload);
  } else {
    get_other_end().send_data(payload);
  }
  stream_.owner.enforce_backlog_limit();
  return true;
}

// A server reaches only its delegate, and only that delegate reaches the opener.
void RelayedStreams::End::handle_delegate_frame(ByteView message) {
  if (this != &stream_.get_server_end()) return;
  if (!stream_.is_last_hop) return stream_.send_to_opener(message);
  if (stream_.delegate != nullptr) stream_.delegate->handle_server_message(message);
}

void RelayedStreams::End::send_data(ByteView data) {
  if (data.empty() || (!backlog_ && data.size() <= kMaxFramePayloadBytes &&
                       get_link()->try_send_data(*this, data))) {
    return;
  }
  if (!backlog_) backlog_ = std::make_unique<Backlog>();
  backlog_->bytes += data;
  stream_.owner.backlog_bytes_ += data.size();
  record_congestion();
  get_link()->send_output(*this);
}

void RelayedStreams::End::record_congestion() {
  if (peek_output().size() < kMaxFramePayloadBytes || backlog_->position) return;
  std::list<End*>& ends = stream_.owner.congested_ends_;
  backlog_->position = ends.insert(ends.end(), this);
}

void RelayedStreams::enforce_backlog_limit() {
  while (backlog_bytes_ > max_backlog_bytes_ && !congested_ends_.empty()) {
    congested_ends_.front()->abort_stream(
        make_error(StatusCode::kResourceExhausted,
                   "the proxy's buffers are full: max_buffer_bytes={}", max_backlog_bytes_));
  }
}

void RelayedStreams::End::abort_stream(const Status& reason) {
  // Its last message must not follow a gap in the data.
  stream_.delegate.reset();
  consume_output(peek_output().size());
  get_link()->close_stream(*this, reason);
  handle_end(reason);
}

void RelayedStreams::End::consume_output(size_t size) {
  if (size == 0) return;
  stream_.owner.backlog_bytes_ -= size;
  backlog_->sent_size += size;
  if (const auto position = std::exchange(backlog_->position, std::nullopt)) {
    stream_.owner.congested_ends_.erase(*position);
  }
  if (backlog_->sent_size == backlog_->bytes.size()) {
    backlog_.reset();
  } else if (backlog_->sent_size > backlog_->bytes.size() / 2) {
    backlog_->bytes.erase(0, std::exchange(backlog_->sent_size, 0));
  }
  record_congestion();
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
