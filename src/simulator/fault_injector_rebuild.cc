// The loss of a replica's host, which the managers repair by themselves.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/address.h"
#include "control/agent_link.h"
#include "simulator/fault_injector.h"

namespace minitx::simulator {
namespace {

// The agent of any number of spare hosts. It moves a ReplicaHost to each new address, on an empty
// disk. The old process runs until then, unless it has crashed.
class SpareHosts final : private AgentLink::Observer {
 public:
  SpareHosts(SimulationState& state, SimulatedCluster& cluster)
      : state_(state),
        cluster_(cluster),
        process_(state.world, "agent"),
        link_(state.config.cluster_id, state.scenario.manager.host_check_interval, process_,
              process_, *this) {
    state.has_spare_hosts = true;
  }
  ~SpareHosts() override { state_.has_spare_hosts = false; }

  void stop_offers() { is_offering_ = false; }
  bool is_moving_replica() const { return move_count_ > 0; }

 private:
  std::vector<ManagerConfig> get_managers() override { return state_.config.managers; }

  HostOffer create_offer(const Membership& membership) override {
    if (!is_offering_) return {};
    return {.address = fmt::format("spare{}-{}:1", name_suffix_, membership.version),
            .free_bytes = UINT64_MAX};
  }

  void handle_membership(const Membership& membership) override {
    for (NodeId node_id = 0; node_id < membership.nodes.size(); ++node_id) {
      const std::vector<ReplicaConfig>& replicas = membership.nodes[node_id].replicas;
      for (size_t index = 0; index < replicas.size(); ++index) {
        ReplicaConfig& known = state_.config.nodes[node_id].replicas[index];
        if (known.address == replicas[index].address) continue;
        known = replicas[index];
        schedule_move(*cluster_.get_replicas(node_id)[index], node_id, index);
      }
    }
  }

  void schedule_move(ReplicaHost& host, NodeId node_id, size_t index) {
    host.is_out_of_service = true;
    host.is_refused = false;
    ++host.active_fault_count;
    ++move_count_;
    state_.world.schedule_task(
        state_.random.draw_duration({1ms, 200ms}), [this, &host, node_id, index] {
          const std::string& address = state_.config.nodes[node_id].replicas[index].address;
          spdlog::debug("rebuild {} at {}", host.get_name(), address);
          host.crash(CrashKind::kKill);
          host.get_disk().restore_snapshot();
          host.has_replaced_disk = true;
          host.assign_machine(get_address_host(address));
          host.is_out_of_service = false;
          host.start();
          --host.active_fault_count;
          --move_count_;
        });
  }

  SimulationState& state_;
  SimulatedCluster& cluster_;
  const uint64_t name_suffix_ = state_.random.draw_integer(0, 1'000'000'000);
  bool is_offering_ = true;
  size_t move_count_ = 0;
  SimulatedProcess process_;
  AgentLink link_;
};

}  // namespace

// The managers may rebuild any replica that they do not hear, so no other disk is lost meanwhile.
void FaultInjector::lose_host() {
  if (state_.scenario.replica_count < 3) return;
  wait_until_faults_end();
  if (!state_.world.run_until([&] { return cluster_.is_healthy(); }, 5s) ||
      !has_recovered_membership() || !is_membership_recoverable() ||
      std::ranges::any_of(replicas_, &ReplicaHost::has_flipped_bit)) {
    return;
  }
  SpareHosts spare_hosts(state_, cluster_);
  ReplicaHost& host = draw_replica();
  const std::string old_address = host.get_address();
  spdlog::debug("lose {}", host.get_name());
  host.is_out_of_service = true;
  lasting_fault_ends_.emplace();
  if (random_.draw_chance(0.5)) {
    crash_hosts({&host}, draw_crash_kind());
  } else {
    isolate_completely(host, {});
  }
  std::vector<Task> fault_ends = *std::exchange(lasting_fault_ends_, std::nullopt);
  const auto inject_other_faults = [&] {
    for (size_t count = random_.draw_index(3); count > 0; --count) {
      clients_.start_burst(state_.scenario.burst_operation_count);
      trigger_.wait_for_event(300ms);
      inject_fault(random_.draw_choice({FaultKind::kCrashManager, FaultKind::kPauseManager,
                                        FaultKind::kPauseReplica, FaultKind::kCutLink,
                                        FaultKind::kResetConnections}));
    }
  };
  const auto wait_for = [&](const char* description, absl::FunctionRef<bool()> condition) {
    if (state_.world.run_until(condition, 60s)) return;
    state_.report_violation(
        make_violation("no_progress", description + cluster_.describe_replicas()));
  };

  inject_other_faults();
  wait_for("no rebuild starts", [&] {
    const NodeConfig& node = state_.config.nodes[host.get_node_id()];
    return std::ranges::count(node.replicas, old_address, &ReplicaConfig::address) == 0;
  });
  // The old process, if it runs, is reachable again until the new one starts.
  for (Task& task : fault_ends) task();
  inject_other_faults();
  wait_until_faults_end();
  spare_hosts.stop_offers();
  // The leader may still act on an earlier offer.
  state_.world.run_for(1s + 4 * state_.scenario.manager.host_check_interval);
  wait_for("a rebuild does not finish",
           [&] { return cluster_.check_membership().ok() && cluster_.is_healthy(); });
  state_.world.run_until([&] { return !spare_hosts.is_moving_replica(); }, 1s);
  for (const Host* other : hosts_) {
    if (!other->is_refused) continue;
    state_.report_violation(make_violation(
        "fatal_error", fmt::format("host={} was refused, but not rebuilt", other->get_name())));
  }
}

}  // namespace minitx::simulator
