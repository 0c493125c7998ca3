#include "mount/request_loop.h"

#include <fcntl.h>

#include <cstring>

#include "base/errors.h"
#include "client/shared_client.h"

namespace minitx::mount {
namespace {

// A signal does not end a poll.
constexpr Duration kExitCheckInterval = 100ms;

class RequestLoop final : private EventLoop::Watcher {
 public:
  RequestLoop(Client& client, fuse_session& session)
      : client_(client), driver_(get_shared_client(client).get_driver()), session_(session) {}
  ~RequestLoop() override { std::free(buffer_.mem); }

  Status run(const std::function<bool()>& is_finished) {
    const int descriptor = fuse_session_fd(&session_);
    // The kernel withdraws a queued request if its process is killed.
    fcntl(descriptor, F_SETFL, O_NONBLOCK);
    MINITX_RETURN_IF_ERROR(driver_.get_loop().watch_descriptor(descriptor, EPOLLIN, *this));
    while (status_.ok() && fuse_session_exited(&session_) == 0 && !is_finished()) {
      client_.poll(kExitCheckInterval);
    }
    driver_.get_loop().unwatch_descriptor(descriptor);
    LoopDriver::Lock lock = driver_.lock();
    std::ignore = driver_.cancel_callbacks(lock, this);
    return status_;
  }

 private:
  // The operations call the client, whose mutex is held here.
  void handle_events(uint32_t /*events*/) override {
    driver_.queue_callback(this, [this] { process_request(); });
  }

  void process_request() {
    const int result = fuse_session_receive_buf(&session_, &buffer_);
    if (result > 0) {
      fuse_session_process_buf(&session_, &buffer_);
    } else if (result < 0 && result != -EAGAIN && result != -EINTR) {
      status_ = make_error(StatusCode::kIoError, "cannot read a FUSE request: {}",
                           std::strerror(-result));
    }
  }

  Client& client_;
  LoopDriver& driver_;
  fuse_session& session_;
  fuse_buf buffer_ = {};  // Allocated by the first read.
  Status status_;
};

}  // namespace

Status run_request_loop(Client& client, fuse_session& session,
                        const std::function<bool()>& is_finished) {
  return RequestLoop(client, session).run(is_finished);
}

}  // namespace minitx::mount
