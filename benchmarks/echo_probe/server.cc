#include <sys/socket.h>

#include <array>
#include <deque>
#include <optional>

#include "base/codec.h"
#include "echo_probe/probe.h"
#include "echo_probe/stream.h"
#include "measurement.h"
#include "runtime/linux_disk.h"

namespace minitx::probe {
namespace {

// A circular file with one synced write in flight.
class Log {
 public:
  Log(EventLoop& loop, const std::string& directory, Task progress_callback)
      : disk_(require_value(open_disk(loop, directory, OpenMode::kCreateIfMissing))),
        file_(require_value(disk_->open_file("echo_probe.log", OpenMode::kCreateIfMissing))),
        write_timer_(loop),
        progress_callback_(std::move(progress_callback)) {
    require_ok(disk_->remove_file("echo_probe.log"));
    for (uint64_t offset = 0; offset < kFileBytes; offset += kMaxWriteBytes) {
      file_->write_and_sync(offset, {buffer_.data(), buffer_.size()}, require_ok);
      loop.run_until([&] { return file_->get_size() > offset; });
    }
  }

  void append_bytes(ByteView data) {
    pending_bytes_ += data;
    schedule_write();
  }

  uint64_t get_synced_count() const { return synced_count_; }

 private:
  static constexpr size_t kMaxWriteBytes = size_t{1} << 20;
  static constexpr uint64_t kFileBytes = 16 * kMaxWriteBytes;

  void schedule_write() {
    if (is_writing_ || pending_bytes_.empty()) return;
    is_writing_ = true;
    write_timer_.defer([this] { start_write(); });
  }

  void start_write() {
    const size_t size = pending_bytes_.copy(buffer_.data(), buffer_.size());
    pending_bytes_.erase(0, size);
    const size_t write_size = (size + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
    if (file_offset_ + write_size > kFileBytes) file_offset_ = 0;
    file_->write_and_sync(std::exchange(file_offset_, file_offset_ + write_size),
                          {buffer_.data(), write_size}, [this, size](const Status& status) {
                            require_ok(status);
                            is_writing_ = false;
                            synced_count_ += size;
                            if (!pending_bytes_.empty()) {
                              is_writing_ = true;
                              start_write();
                            }
                            progress_callback_();
                          });
  }

  alignas(kDiskBlockBytes) std::array<char, kMaxWriteBytes> buffer_{};
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<File> file_;
  Timer write_timer_;
  Task progress_callback_;
  Bytes pending_bytes_;
  uint64_t file_offset_ = 0;
  uint64_t synced_count_ = 0;
  bool is_writing_ = false;
};

class Server final : private EventLoop::Watcher {
 public:
  Server(EventLoop& loop, const ServerOptions& options) : loop_(loop), replication_timer_(loop) {
    if (!options.directory.empty()) {
      log_ = std::make_unique<Log>(loop, options.directory, [this] { send_replies(); });
    }
    for (const std::string& address : options.follower_addresses) {
      Follower& follower = followers_.emplace_back();
      follower.stream.emplace(loop, connect_socket(address, Purpose::kReplication),
                              [this, &follower](ByteView input) { handle_count(follower, input); });
    }
    listener_ = listen_on_address(options.address);
    require_ok(loop.watch_descriptor(listener_.get(), EPOLLIN, *this));
  }

 private:
  struct Session {
    std::optional<Stream> stream;
    std::optional<Purpose> purpose;
    uint64_t received_count = 0;
  };
  struct Follower {
    std::optional<Stream> stream;
    Bytes input;
    uint64_t synced_count = 0;
  };
  struct HeldReply {
    std::shared_ptr<Session> session;
    uint64_t required_count;
    Bytes data;
  };

  void handle_events(uint32_t /*events*/) override {
    FileDescriptor descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
    if (!descriptor.is_open()) return;
    auto session = std::make_shared<Session>();
    // The callback's reference keeps the session alive until the stream is reset.
    session->stream.emplace(loop_, std::move(descriptor),
                            [this, session](ByteView input) { handle_input(session, input); });
  }

  void handle_input(const std::shared_ptr<Session>& session, ByteView input) {
    if (input.empty()) {
      loop_.start_timer(TimePoint::min(), [session] { session->stream.reset(); });
      return;
    }
    if (!session->purpose) {
      session->purpose = static_cast<Purpose>(input.front());
      input.remove_prefix(1);
      if (session->purpose == Purpose::kCpuTime)
        session->stream->send_bytes(encode(read_cpu_time()));
      if (input.empty()) return;
    }
    session->received_count += input.size();
    Bytes count;
    if (session->purpose == Purpose::kReplication) count = encode(session->received_count);
    const ByteView reply = count.empty() ? input : count;
    if (log_ == nullptr && followers_.empty()) return session->stream->send_bytes(reply);

    appended_count_ += input.size();
    held_replies_.push_back({session, appended_count_, Bytes(reply)});
    if (!followers_.empty()) replicate_bytes(input);
    if (log_ != nullptr) log_->append_bytes(input);
  }

  void replicate_bytes(ByteView data) {
    unreplicated_bytes_ += data;
    if (replication_timer_.is_pending()) return;
    replication_timer_.defer([this] {
      for (Follower& follower : followers_) follower.stream->send_bytes(unreplicated_bytes_);
      unreplicated_bytes_.clear();
    });
  }

  void handle_count(Follower& follower, ByteView input) {
    if (input.empty()) require_ok({StatusCode::kUnavailable, "a follower closed its connection"});
    follower.input += input;
    Decoder decoder(follower.input);
    while (decoder.read(follower.synced_count)) {
    }
    follower.input.erase(0, follower.input.size() - decoder.get_remainder().size());
    send_replies();
  }

  bool has_majority(uint64_t count) const {
    size_t copy_count = log_ == nullptr || log_->get_synced_count() >= count ? 1 : 0;
    for (const Follower& follower : followers_)
      copy_count += follower.synced_count >= count ? 1 : 0;
    return 2 * copy_count > followers_.size() + 1;
  }

  void send_replies() {
    for (; !held_replies_.empty() && has_majority(held_replies_.front().required_count);
         held_replies_.pop_front()) {
      const HeldReply& reply = held_replies_.front();
      // Consecutive replies to one session share a write.
      if (held_replies_.size() > 1 && held_replies_[1].session == reply.session &&
          has_majority(held_replies_[1].required_count)) {
        held_replies_[1].data.insert(0, reply.data);
      } else if (reply.session->stream) {
        reply.session->stream->send_bytes(reply.data);
      }
    }
  }

  EventLoop& loop_;
  FileDescriptor listener_;
  std::unique_ptr<Log> log_;
  std::deque<Follower> followers_;
  Timer replication_timer_;
  Bytes unreplicated_bytes_;
  uint64_t appended_count_ = 0;
  std::deque<HeldReply> held_replies_;
};

}  // namespace

void run_server(const ServerOptions& options) {
  const auto loop = require_value(EventLoop::create());
  const Server server(*loop, options);
  loop->run_until([] { return false; },
                  std::chrono::duration_cast<Duration>(options.lifetime_seconds * 1s));
}

}  // namespace minitx::probe
