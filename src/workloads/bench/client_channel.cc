#include "bench/client_channel.h"

#include <algorithm>
#include <bit>

namespace minitx::bench {
namespace {

constexpr size_t kTotalRingCapacity = size_t{1} << 20;
constexpr size_t kMinRingCapacity = 256;
constexpr uint64_t kMaxMessageCount = 10;

}  // namespace

ClientChannel::ClientChannel(uint32_t client_count)
    : ring_capacity_(std::bit_floor(std::max(kTotalRingCapacity / client_count, kMinRingCapacity))),
      client_states_(client_count),
      samples_(client_count * ring_capacity_) {}

bool ClientChannel::append_sample(uint32_t local_index, const Sample& sample) {
  ClientState& state = client_states_[local_index];
  const uint64_t position = state.appended_count.load(std::memory_order_relaxed);
  if (position - state.consumed_count.load(std::memory_order_acquire) == ring_capacity_) {
    return false;
  }
  get_sample(local_index, position) = sample;
  state.appended_count.store(position + 1, std::memory_order_release);
  return true;
}

void ClientChannel::consume_samples(uint32_t local_index,
                                    absl::FunctionRef<void(const Sample&)> consumer) {
  ClientState& state = client_states_[local_index];
  const uint64_t end_position = state.appended_count.load(std::memory_order_acquire);
  for (uint64_t position = state.consumed_count.load(std::memory_order_relaxed);
       position < end_position; ++position) {
    consumer(get_sample(local_index, position));
  }
  state.consumed_count.store(end_position, std::memory_order_release);
}

void ClientChannel::print_message(MessageKind kind, uint32_t client_index,
                                  const std::string& message) {
  if (get_run_state().message_counts[static_cast<size_t>(kind)]++ < kMaxMessageCount) {
    fmt::print(stderr, "client_index={}: {}\n", client_index, message);
  }
}

Sample& ClientChannel::get_sample(uint32_t local_index, uint64_t position) {
  return samples_[local_index * ring_capacity_ + (position & (ring_capacity_ - 1))];
}

}  // namespace minitx::bench
