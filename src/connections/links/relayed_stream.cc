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

 private:
  struct Backlog {
    Bytes bytes;
    size_t sent_size = 0;
    std::optional<std::list<End*>::iterator> position;  // In congested_ends_.
  };

  bool handle_data(ByteView payload) override;
  bool handle_credit(uint32_t credit_bytes) override;
  void handle_end(const Status& reason) override;
  void handle_monitor_request() override {
    get_other_end().get_link()->monitor_stream(get_other_end());
  }
  void handle_silence(bool is_silent) override {
    get_other_end().get_link()->send_silence(get_other_end(), is_silent);
  }
  ByteView peek_output() override {
    return backlog_ ? ByteView(backlog_->bytes).substr(backlog_->sent_size) : ByteView();
  }
  void consume_output(size_t size) override;

  End& get_other_end();
  void queue_output(ByteView payload);
  void record_congestion();

  // What this link's peer may still send. The relay's queues are bounded only if it complies.
  uint32_t credit_bytes_ = kStreamWindowBytes;
  Stream& stream_;
  std::unique_ptr<Backlog> backlog_;  // Null if it would be empty.
};

struct RelayedStreams::Stream {
  explicit Stream(RelayedStreams& streams) : owner(streams) {}

  std::array<End, 2> ends{End(*this), End(*this)};
  RelayedStreams& owner;
};

std::tuple<LinkStream&, LinkStream&> RelayedStreams::create_stream() {
  auto* stream = new Stream(*this);
  return {stream->ends[0], stream->ends[1]};
}

RelayedStreams::End& RelayedStreams::End::get_other_end() {
  return stream_.ends[this == stream_.ends.data()];
}

bool RelayedStreams::End::handle_data(ByteView payload) {
  if (payload.size() > credit_bytes_) return false;
  credit_bytes_ -= payload.size();
  End& output = get_other_end();
  if (output.backlog_ || !output.get_link()->try_send_data(output, payload)) {
    output.queue_output(payload);
  }
  return true;
}

void RelayedStreams::End::queue_output(ByteView payload) {
  RelayedStreams& owner = stream_.owner;
  if (payload.empty()) return;
  if (!backlog_) backlog_ = std::make_unique<Backlog>();
  backlog_->bytes += payload;
  owner.backlog_bytes_ += payload.size();
  record_congestion();
  get_link()->send_output(*this);
  owner.enforce_backlog_limit();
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
  End& other_end = get_other_end();
  other_end.get_link()->close_stream(other_end, reason);
  for (End& end : stream_.ends) end.consume_output(end.peek_output().size());
  delete &stream_;
}

}  // namespace minitx
