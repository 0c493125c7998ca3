// Runs the proxy's end of a ring connection as an echo server. Its peer sends messages, stops in
// the middle of a write, and overwrites the shared memory.
#include <fuzzer/FuzzedDataProvider.h>
#include <sys/socket.h>

#include <array>

#include "base/codec.h"
#include "base/errors.h"
#include "runtime/ring_connection.h"

namespace minitx {
namespace {

constexpr size_t kCapacity = SharedRing::kCapacity;

class RingPeer final : private ConnectionHandler {
 public:
  explicit RingPeer(EventLoop& loop) : loop_(loop), sockets_(loop, {}) {
    std::array<int, 2> descriptors{};
    MINITX_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0,
                 "socketpair failed: errno={}", errno);
    socket_ = FileDescriptor(descriptors[0]);
    connection_.emplace(sockets_, FileDescriptor(descriptors[1]), true, &poller_);
    connection_->set_handler(*this);
    rings_ = *receive_ring_memory(socket_.get());
    writer_.emplace(rings_->to_creator);
    reader_.emplace(rings_->from_creator);
    // Only the first message is limited to kMaxFirstMessageBytes.
    requests_ = encode(Bytes("first"));
  }

  void run_step(FuzzedDataProvider& input) {
    const auto byte = input.ConsumeIntegral<uint8_t>();
    switch (input.ConsumeIntegralInRange(0, 9)) {
      case 0:
        return overwrite_memory(byte % 2 == 0 ? rings_->to_creator : rings_->from_creator, input);
      case 1:
        return poller_.set_idle_limit(byte % 2 == 0 ? 0s : 1h);
      case 2:
      case 3:
        if (requests_.size() > 4 * kCapacity) return;
        requests_ += encode(Bytes(byte < 240 ? byte : (byte - 239) * (kCapacity / 11), byte));
        return;
      case 4:
      case 5:
        return write_requests(byte < 128 ? byte : kCapacity, true);
      case 6:
        return read_echoes(byte < 128 ? byte : kCapacity);
      default:
        run_pass();
    }
  }

  // With intact memory every request comes back, although the peer wakes the connection only on
  // request.
  void check_echoes() {
    for (int pass_count = 0; is_intact_ && echoed_size_ < requests_.size(); ++pass_count) {
      MINITX_CHECK(pass_count < 1000, "the ring is stuck: request_bytes={} echoed_bytes={}",
                   requests_.size(), echoed_size_);
      write_requests(kCapacity, true);
      run_pass();
      read_echoes(kCapacity);
    }
  }

  // The connection reports the peer's exit, and has delivered no unpublished byte.
  void exit_during_write() {
    requests_ += encode(Bytes("unpublished"));
    write_requests(kCapacity, false);
    socket_ = {};
    for (int pass_count = 0; connection_; ++pass_count) {
      MINITX_CHECK(pass_count < 1000, "the connection stays open: pass_count={}", pass_count);
      run_pass();
    }
    MINITX_CHECK(!is_intact_ || delivered_size_ <= published_size_,
                 "delivered_bytes={} published_bytes={}", delivered_size_, published_size_);
  }

 private:
  void handle_message(ByteView message) override {
    delivered_size_ += sizeof(FrameLength) + message.size();
    message.copy(connection_->append_message(message.size()), message.size());
  }

  void handle_close(const Status& reason) override {
    MINITX_CHECK(!is_intact_ || !socket_.is_open(), "unexpected close: {}", reason.message());
    connection_.reset();
  }

  void run_pass() {
    Timer timer(loop_);
    timer.start_after(kNextPassDelay, [this] { poller_.poll_rings(); });
    loop_.run_pass();
  }

  void wake_connection() { send(socket_.get(), "", 1, MSG_NOSIGNAL); }

  void write_requests(size_t max_size, bool is_published) {
    const size_t size = std::min(max_size, writer_->begin_write().value_or(0));
    const ByteView bytes = ByteView(requests_).substr(published_size_, size);
    writer_->write_bytes(bytes);
    if (!is_published) return;
    published_size_ += bytes.size();
    if (writer_->publish_bytes()) wake_connection();
  }

  void read_echoes(size_t max_size) {
    static std::array<char, kCapacity> buffer;
    const size_t size = reader_->read_bytes(std::span(buffer).first(max_size)).value_or(0);
    if (reader_->take_wake_up_request()) wake_connection();
    if (!is_intact_) return;
    MINITX_CHECK(ByteView(requests_).substr(echoed_size_, size) == ByteView(buffer.data(), size),
                 "wrong echo: offset={} size={}", echoed_size_, size);
    echoed_size_ += size;
  }

  void overwrite_memory(SharedRing& ring, FuzzedDataProvider& input) {
    is_intact_ = false;
    const uint64_t change =
        input.PickValueInArray<uint64_t>({0, kCapacity, -kCapacity, 1UL << 63}) +
        input.ConsumeIntegral<int8_t>();
    switch (input.ConsumeIntegralInRange(0, 4)) {
      case 0:
        ring.write_position += change;
        break;
      case 1:
        ring.read_position += change;
        break;
      case 2:
        ring.origin += change;
        break;
      case 3:
        ring.reader_needs_wake_up = ring.writer_needs_wake_up = change % 2;
        break;
      default:
        input.ConsumeData(ring.data + change % (kCapacity - 8), 8);
    }
    wake_connection();
  }

  EventLoop& loop_;
  SocketSet sockets_;
  RingPoller poller_;
  std::optional<RingConnection> connection_;
  FileDescriptor socket_;
  RingMapping rings_;
  std::optional<RingWriter> writer_;
  std::optional<RingReader> reader_;
  Bytes requests_;  // As length-prefixed messages.
  size_t published_size_ = 0;
  size_t delivered_size_ = 0;
  size_t echoed_size_ = 0;
  bool is_intact_ = true;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::unique_ptr<EventLoop> kLoop = *EventLoop::create();
  FuzzedDataProvider input(data, size);
  RingPeer peer(*kLoop);
  const bool drains_ring = input.ConsumeBool();
  while (input.remaining_bytes() > 0) peer.run_step(input);
  if (drains_ring) peer.check_echoes();
  peer.exit_during_write();
  return 0;
}

}  // namespace minitx
