// A thread that moves messages between its links and the rings of its host's processes.
#pragma once

#include "floor_probe/host.h"
#include "floor_probe/link.h"

namespace minitx::floor_probe {

class Relay {
 public:
  Relay(Host& host, uint32_t relay_index, Duration send_interval);
  virtual ~Relay() = default;

  // Links are indexed in the order of these calls, and then of their acceptance.
  void add_link(FileDescriptor descriptor);
  void set_listener(FileDescriptor listener);
  // Starts a thread that runs until the process exits.
  void start_thread();

 protected:
  virtual void handle_link_message(uint16_t link_index, Message message) = 0;
  virtual void handle_process_message(const Message& message) = 0;
  // Runs in every iteration, before the links send. Returns when to run again at the latest.
  virtual Clock::time_point finish_iteration() { return Clock::time_point::max(); }

  void send_to_link(size_t link_index, const Message& message) {
    links_.at(link_index).queue_message(message);
  }
  void send_to_process(size_t process_index, const Message& message) {
    writers_.at(process_index).push_message(message);
  }
  uint8_t get_relay_index() const { return relay_index_; }

 private:
  void run_iteration();
  void wait_for_events(Clock::time_point deadline);
  void watch_descriptor(int descriptor, uint32_t events, uint64_t key);

  Host& host_;
  const uint8_t relay_index_;
  const Duration send_interval_;
  FileDescriptor epoll_;
  FileDescriptor listener_;
  std::deque<Link> links_;
  std::vector<RingWriter> writers_;
};

}  // namespace minitx::floor_probe
