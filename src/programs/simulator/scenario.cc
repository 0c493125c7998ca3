#include "simulator/scenario.h"

namespace minitx::simulator {
namespace {

OperationMix generate_mix(Random& random) {
  OperationMix mix;
  mix.access_kinds = {AccessKind::kRead, AccessKind::kWrite};
  for (const AccessKind kind : {AccessKind::kCompare, AccessKind::kWrite, AccessKind::kAdd,
                                AccessKind::kMaximize, AccessKind::kReset, AccessKind::kAllocate}) {
    const size_t weight = random.draw_choice({0, 1, 1, kind == AccessKind::kReset ? 0 : 4});
    mix.access_kinds.insert(mix.access_kinds.end(), weight, kind);
    if (kind == AccessKind::kAllocate) {
      mix.access_kinds.insert(mix.access_kinds.end(), weight, AccessKind::kFree);
    }
  }
  mix.max_access_count = random.draw_choice({2, 3, 6});
  mix.read_only_probability = random.draw_choice({0.05, 0.25, 0.5});
  mix.multi_node_probability = random.draw_choice({0.1, 0.5, 0.9});
  mix.early_probability = random.draw_choice({0.0, 0.5, 0.5, 0.9, 1.0});
  mix.short_timeout_probability = random.draw_choice({0.0, 0.03, 0.3});
  return mix;
}

std::vector<FaultKind> generate_fault_kinds(Random& random) {
  std::vector<FaultKind> kinds(random.draw_choice({1, 3, 6, 24}));
  for (FaultKind& kind : kinds) kind = static_cast<FaultKind>(random.draw_index(kFaultKindCount));
  if (random.draw_chance(0.5)) {
    kinds.insert(kinds.end(), kinds.size() / 2 + 1,
                 random.draw_choice({FaultKind::kCrashReplica, FaultKind::kCrashNode,
                                     FaultKind::kLoseLogTail, FaultKind::kLoseLogTail}));
  }
  // Only a power loss undoes a record that a reply has waited for.
  if (random.draw_chance(0.2)) {
    kinds.insert(kinds.end(), kinds.size() / 2 + 1, FaultKind::kLoseLogTail);
  }
  return kinds;
}

SimulatedNetworkOptions generate_network_options(Random& random) {
  return {
      .delay = random.draw_choice<DurationRange>({{10us, 40us}, {10us, 500us}, {300us, 900us}}),
      .spike_probability = random.draw_choice({0.0, 0.002, 0.02}),
      .spike_delay = {200us, random.draw_choice<Duration>({3ms, 20ms})},
      .reset_after_partition_probability = random.draw_choice({0.0, 0.3}),
      .loss_on_kill_probability = 0.5,
      .keepalive_timeout = random.draw_choice<Duration>({500ms, 5s, 60s}),
      .socket_buffer_bytes = random.draw_choice<size_t>({4 << 10, 256 << 10}),
  };
}

uint64_t draw_block_bytes(Random& random, std::initializer_list<uint64_t> block_counts) {
  return random.draw_choice(block_counts) * kDiskBlockBytes;
}

StorageOptions generate_storage_options(Random& random) {
  StorageOptions options;
  options.min_segment_bytes = draw_block_bytes(random, {2, 4, 16});
  options.max_segment_bytes = options.min_segment_bytes * random.draw_choice({1, 4});
  options.max_unsynced_bytes = draw_block_bytes(random, {4, 1024, 1024});
  options.max_retained_log_bytes = draw_block_bytes(random, {1, 32, 4096});
  options.min_checkpoint_log_bytes = draw_block_bytes(random, {2, 16, 64, 4096});
  options.max_checkpoint_log_bytes = options.min_checkpoint_log_bytes * 2;
  options.chunk_bytes = draw_block_bytes(random, {1, 4, 16});
  options.step_bytes = draw_block_bytes(random, {1, 4, 16});
  options.max_scan_cache_bytes = draw_block_bytes(random, {1, 4096});
  options.scrub_interval = random.draw_choice<Duration>({20ms, 200ms, 5s});
  options.background_load_delay = random.draw_choice<Duration>({0ms, 10ms, 100ms});
  return options;
}

ReplicaOptions generate_replica_options(Random& random) {
  ReplicaOptions options;
  // Short timeouts cause needless failovers, which must be just as safe.
  if (random.draw_chance(0.5)) {
    options.heartbeat_interval = 15ms;
    options.primary_timeout = 50ms;
    options.follower_timeout = 300ms;
    options.reconnect_interval = 15ms;
  }
  options.acknowledgment_delay = random.draw_choice<Duration>({20us, 1ms});
  options.lazy_record_delay = random.draw_choice<Duration>({1ms, 5ms, 30ms});
  options.in_memory_replica_count = random.draw_choice<uint32_t>({0, 1, 2, 3});
  options.eviction_delay = random.draw_choice<Duration>({1ms, 200ms, 30s});
  options.max_primary_unloaded_bytes = 0;
  options.storage = generate_storage_options(random);
  if (random.draw_chance(0.5)) {
    options.max_unpersisted_bytes = draw_block_bytes(random, {4, 1024});
    options.min_retained_log_bytes = draw_block_bytes(random, {1, 16});
    options.max_fragment_bytes = random.draw_choice({300, 4096});
    options.disk_stall_timeout = 60ms;
    options.follower_window_bytes = draw_block_bytes(random, {2, 16});
  }
  return options;
}

ManagerOptions generate_manager_options(Random& random) {
  ManagerOptions options;
  options.adoption_timeout = random.draw_choice<Duration>({300ms, 2s});
  options.election_timeout = random.draw_choice<Duration>({150ms, 500ms});
  options.election_grace_period = random.draw_choice<Duration>({100us, 20ms});
  options.failback_delay = random.draw_choice<Duration>({100ms, 1s, 5s});
  // Heartbeats at the default interval would be most of the messages of all runs.
  if (random.draw_chance(0.7)) {
    options.heartbeat_interval = 100ms;
    options.peer_timeout = 200ms;
  }
  if (random.draw_chance(0.7)) {
    options.leader_renewal_interval = 40ms;
    options.leader_timeout = 150ms;
    options.settle_time = 200ms;
  }
  return options;
}

}  // namespace

Scenario generate_scenario(Random& random) {
  Scenario scenario;
  scenario.replica_count = random.draw_choice({1, 3});
  scenario.node_count = scenario.replica_count == 1 ? random.draw_choice({1, 2, 3, 3, 5})
                                                    : random.draw_choice({1, 2, 2, 3});
  scenario.uses_shared_store = random.draw_chance(0.2);
  scenario.manager_count = scenario.uses_shared_store ? random.draw_choice({2, 3})
                                                      : random.draw_choice({1, 1, 3, 3, 3, 5});
  scenario.client_count = random.draw_integer(2, 4);
  scenario.sessions_per_client = random.draw_integer(1, 3);
  scenario.max_pipeline_depth = random.draw_choice({1, 1, 4});
  scenario.register_count = random.draw_choice({2, 4, 8, 32});
  scenario.mix = generate_mix(random);
  scenario.reader_probability = random.draw_choice({0.0, 0.3});
  scenario.fault_kinds = generate_fault_kinds(random);
  scenario.fault_count = random.draw_integer(3, 12);
  scenario.burst_operation_count = random.draw_choice({10, 20, 40});
  scenario.max_fault_duration = random.draw_choice<Duration>({30ms, 400ms, 1200ms});
  scenario.has_lasting_fault = random.draw_chance(0.5);
  scenario.has_final_power_loss = random.draw_chance(0.3);
  scenario.network = generate_network_options(random);
  scenario.disk.sync_latency =
      random.draw_choice<DurationRange>({{50us, 200us}, {100us, 2ms}, {3ms, 10ms}});
  // A restarted node then serves before its image is loaded.
  scenario.disk.read_slowdown = random.draw_choice({1, 1, 300});
  scenario.disk.spike_probability = random.draw_choice({0.0, 0.03});
  if (random.draw_chance(0.3)) {
    scenario.settings.client_expiry = random.draw_choice<Duration>({5ms, 100ms});
  } else {
    scenario.settings.client_expiry = 4s;
  }
  if (random.draw_chance(0.1)) scenario.settings.max_queued_request_bytes = 4 << 10;
  if (random.draw_chance(0.3)) scenario.settings.max_requests_per_pass = 1;
  scenario.replica = generate_replica_options(random);
  scenario.manager = generate_manager_options(random);
  if (random.draw_chance(0.08)) scenario.backup_interval = {1ms, 300ms};
  scenario.replica.exclusion_delay = random.draw_choice<Duration>({20ms, 200ms, 8s});
  // With the default, most faults of a run find the node still waiting for its poll.
  if (random.draw_chance(0.9)) scenario.manager.witness_attempt_timeout = 0s;
  return scenario;
}

}  // namespace minitx::simulator
