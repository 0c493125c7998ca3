// What the threads and processes of one host share.
#pragma once

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include "base/file_descriptor.h"
#include "base/shared_array.h"
#include "floor_probe/ring.h"

namespace minitx::floor_probe {

// benchmarks/scale/machine_usage.py attributes CPU time by this name.
inline void set_process_role(const std::string& role) {
  prctl(PR_SET_NAME, ("floor-" + role).c_str());
  // The default slack of 50 us would count as latency.
  prctl(PR_SET_TIMERSLACK, 1);
}

// Call after forking the host's processes, and before starting the relays. Every operation waits
// for a relay, so it must not compete for a CPU as one of hundreds of equals. Needs CAP_SYS_NICE,
// unless the scheduler shares the CPUs among sessions.
inline void become_relay_process() {
  set_process_role("proxy");
  setsid();
  setpriority(PRIO_PROCESS, 0, PRIO_MIN);
}

// Wakes a relay thread from another thread or process.
class RelaySignal {
 public:
  void wake_relay() { eventfd_write(descriptor_.get(), 1); }
  // A busy relay polls its rings, so its producers make no system call.
  void wake_idle_relay() {
    if (is_idle_[0] && is_idle_[0].exchange(false)) wake_relay();
  }
  void set_idle(bool is_idle) { is_idle_[0] = is_idle; }
  int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_{eventfd(0, EFD_NONBLOCK)};
  SharedArray<std::atomic<bool>> is_idle_{1};
};

// Create it before the fork.
struct Host {
  Host(size_t process_count, size_t relay_count) : mailboxes(process_count), signals(relay_count) {}

  SharedArray<Mailbox> mailboxes;
  std::vector<RelaySignal> signals;
};

// A replica's or a client's end of its rings.
class ProcessEndpoint {
 public:
  ProcessEndpoint(Host& host, size_t process_index)
      : host_(host), mailbox_(host.mailboxes[process_index]) {
    for (size_t index = 0; index < host.signals.size(); ++index) {
      writers_.emplace_back(mailbox_.outputs[index]);
    }
  }

  void send_message(size_t relay_index, const Message& message) {
    writers_[relay_index].push_message(message);
  }

  // Publishes the sent messages, waits for input until `deadline`, and handles it.
  void exchange_messages(Clock::time_point deadline, const auto& handle_message) {
    for (size_t index = 0; index < writers_.size(); ++index) {
      if (writers_[index].flush_backlog()) host_.signals[index].wake_idle_relay();
      if (writers_[index].has_backlog()) {
        deadline = std::min(deadline, Clock::now() + RingWriter::kRetryInterval);
      }
    }
    mailbox_.wait_for_input(writers_.size(), deadline);
    for (size_t index = 0; index < writers_.size(); ++index) {
      mailbox_.inputs[index].consume_messages(handle_message);
    }
  }

 private:
  Host& host_;
  Mailbox& mailbox_;
  std::vector<RingWriter> writers_;
};

}  // namespace minitx::floor_probe
