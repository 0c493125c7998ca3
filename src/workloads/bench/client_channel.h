// The shared memory through which client processes report to the parent process.
//
// Clients only append samples; the parent aggregates them. A client thus needs a few pages, and
// what it has finished stays counted when it is killed.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "base/shared_array.h"
#include "bench/workload.h"

namespace minitx::bench {

inline constexpr size_t kMaxCounterCount = 32;

// One finished operation.
struct Sample {
  // Scheduled start, relative to the start of the measurement: negative during the warm-up.
  int64_t start_us = 0;
  uint32_t latency_us = 0;
  uint32_t attempt_count = 0;
  uint32_t slot_index = 0;
  uint16_t node_count = 0;
  uint8_t kind_index = 0;
  bool failed : 1 = false;
  bool touched_watched_node : 1 = false;
};

enum class ClientPhase : uint32_t { kConnecting, kRunning, kFinished };

struct ClientState {
  alignas(64) std::atomic<uint64_t> appended_count;
  std::atomic<ClientPhase> phase;
  alignas(64) std::atomic<uint64_t> consumed_count;
  alignas(64) std::array<uint64_t, kMaxCounterCount> counters;
};

// Each kind has its own limit, so that frequent messages hide no others.
enum class MessageKind : uint8_t { kFailedOperation, kWrongAnswer, kFailedClient };

struct RunState {
  // Start of the warm-up; 0 until all clients are connected.
  std::atomic<Clock::rep> start_ticks;
  std::atomic<uint64_t> wrong_answer_count;
  std::array<std::atomic<uint64_t>, 3> message_counts;  // By MessageKind.
};

// Create it before the fork. `local_index` counts this host's clients from 0.
class ClientChannel {
 public:
  explicit ClientChannel(uint32_t client_count);

  RunState& get_run_state() { return run_state_[0]; }
  ClientState& get_client_state(uint32_t local_index) { return client_states_[local_index]; }

  // Called by one client. Returns false if its ring buffer is full.
  bool append_sample(uint32_t local_index, const Sample& sample);
  // Called by the parent.
  void consume_samples(uint32_t local_index, absl::FunctionRef<void(const Sample&)> consumer);

  // Prints `message` to the standard error, unless the run has printed too many of `kind`.
  void print_message(MessageKind kind, uint32_t client_index, const std::string& message);

 private:
  Sample& get_sample(uint32_t local_index, uint64_t position);

  const size_t ring_capacity_;
  SharedArray<RunState> run_state_{1};
  SharedArray<ClientState> client_states_;
  SharedArray<Sample> samples_;
};

}  // namespace minitx::bench
