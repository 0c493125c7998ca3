#include "floor_probe/relay.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <thread>

namespace minitx::floor_probe {
namespace {

// Any other key of an epoll event is a link's index.
constexpr uint64_t kSignalKey = UINT64_MAX;
constexpr uint64_t kListenerKey = UINT64_MAX - 1;
constexpr int kPollsPerSendInterval = 4;
constexpr Duration kMaxWait = 1s;

}  // namespace

Relay::Relay(Host& host, uint32_t relay_index, Duration send_interval)
    : host_(host),
      relay_index_(static_cast<uint8_t>(relay_index)),
      send_interval_(send_interval),
      epoll_(epoll_create1(0)) {
  // Every write of an eventfd causes an edge, so the relay never has to read it.
  watch_descriptor(host.signals[relay_index].get_descriptor(), EPOLLIN | EPOLLET, kSignalKey);
  for (Mailbox& mailbox : host.mailboxes) writers_.emplace_back(mailbox.inputs[relay_index]);
}

void Relay::add_link(FileDescriptor descriptor) {
  watch_descriptor(descriptor.get(), EPOLLIN, links_.size());
  links_.emplace_back(std::move(descriptor));
}

void Relay::set_listener(FileDescriptor listener) {
  listener_ = std::move(listener);
  watch_descriptor(listener_.get(), EPOLLIN, kListenerKey);
}

void Relay::start_thread() {
  std::thread([this] {
    while (true) run_iteration();
  }).detach();
}

void Relay::run_iteration() {
  bool is_busy = false;
  for (Mailbox& mailbox : host_.mailboxes) {
    is_busy |= mailbox.outputs[relay_index_].consume_messages(
        [this](const Message& message) { handle_process_message(message); });
  }
  Clock::time_point deadline = finish_iteration();
  const Clock::time_point now = Clock::now();
  for (Link& link : links_) deadline = std::min(deadline, link.send_due_bytes(now, send_interval_));
  for (size_t index = 0; index < writers_.size(); ++index) {
    if (writers_[index].flush_backlog()) host_.mailboxes[index].wake_process();
    if (writers_[index].has_backlog()) {
      deadline = std::min(deadline, now + RingWriter::kRetryInterval);
    }
  }
  if (is_busy) {
    return wait_for_events(std::min(deadline, now + send_interval_ / kPollsPerSendInterval));
  }
  host_.signals[relay_index_].set_idle(true);
  for (const Mailbox& mailbox : host_.mailboxes) {
    if (mailbox.outputs[relay_index_].has_messages()) deadline = now;
  }
  wait_for_events(deadline);
  host_.signals[relay_index_].set_idle(false);
}

void Relay::wait_for_events(Clock::time_point deadline) {
  const Duration wait_time = std::clamp<Duration>(deadline - Clock::now(), 0s, kMaxWait);
  const timespec timeout{wait_time / 1s, (wait_time % 1s).count()};
  std::array<epoll_event, 64> events{};
  const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
  MINITX_CHECK(count >= 0 || errno == EINTR, "epoll_pwait2 failed: errno={}", errno);
  for (int index = 0; index < count; ++index) {
    const uint64_t key = events[index].data.u64;
    if (key == kListenerKey) {
      FileDescriptor descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
      if (descriptor.is_open()) add_link(std::move(descriptor));
    } else if (key != kSignalKey) {
      links_[key].receive_messages([&](const Message& message) {
        handle_link_message(static_cast<uint16_t>(key), message);
      });
    }
  }
}

void Relay::watch_descriptor(int descriptor, uint32_t events, uint64_t key) {
  epoll_event event{events, {.u64 = key}};
  const int result = epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event);
  MINITX_CHECK(result == 0, "epoll_ctl failed: descriptor={} errno={}", descriptor, errno);
}

}  // namespace minitx::floor_probe
