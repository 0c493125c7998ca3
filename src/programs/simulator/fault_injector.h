// Injects the faults of a scenario. Each comes with a burst of operations. Faults overlap, and each
// ends by itself.
//
// It stays within what the system promises to survive: at most one replica of a node has lost
// synced data, a node with one replica never has, except during a FaultScript, and the
// managers lose their state only while no membership change is unconfirmed.
#pragma once

#include <optional>
#include <vector>

#include "simulator/administrator.h"
#include "simulator/clients.h"
#include "simulator/cluster.h"
#include "simulator/fault_trigger.h"

namespace minitx::simulator {

class FaultInjector {
 public:
  // Must live as long as the world runs.
  FaultInjector(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients);

  // Runs the world until every fault has been injected and has ended, or until a violation.
  void run_faults();
  // Injects one fault that must not stop any node for long. Precondition: the cluster is healthy.
  void begin_lasting_fault();
  // Crashes and starts other replicas of a node whose excluded replica that fault has stopped.
  // Returns false if there is none.
  bool restart_without_excluded_replica();
  void end_lasting_fault();

 private:
  void wait_until_faults_end();
  void start_extra_burst();
  void inject_fault(FaultKind kind);
  void inject_lasting_replica_fault();
  // Counts a fault on `hosts` for `duration`, or until end_lasting_fault, and then runs
  // `end_fault`. The fault of a proxy also counts on the servers of its machine.
  void begin_fault(std::vector<Host*> hosts, Duration duration, Task end_fault);

  // These functions prefer the hosts of the triggering event.
  template <typename HostType>
  HostType& draw_host(const std::vector<std::unique_ptr<HostType>>& candidates);
  ReplicaHost& draw_replica();
  Host& draw_any_host();
  Host& draw_other_host(const Host& host);
  std::vector<Host*> draw_node_replicas();
  Duration draw_fault_duration();
  CrashKind draw_crash_kind();

  void crash_hosts(const std::vector<Host*>& hosts, CrashKind kind);
  void pause_host(Host& host);
  void freeze_host(Host& host, Duration duration);
  void freeze_primary();
  // In fault_injector_stops.cc.
  void restart_machine();
  bool is_undisturbed();
  void stop_servers(const std::vector<ServerHost*>& hosts);
  // In fault_injector_manager_state.cc.
  void add_last_node();
  bool is_membership_recoverable();
  // Returns false while the managers may lack a confirmed membership change.
  bool has_recovered_membership();
  void revert_managers(Duration downtime);
  void revert_managers_after_change();
  void revert_manager_disk();
  void restore_old_manager_state();
  void revert_machine_behind_partition();
  void isolate_completely(Host& host, Duration duration);

  // In fault_injector_proxies.cc.
  // Returns `hosts`, and those of `candidates` whose proxy is among them.
  std::vector<Host*> add_proxied_hosts(std::vector<Host*> hosts,
                                       const std::vector<Host*>& candidates) const;
  void fail_proxy(bool may_include_machine);

  // In fault_injector_voters.cc.
  void stall_replacement();
  void duplicate_replica();

  void move_manager();
  void interrupt_shared_store();
  void block_links(const std::vector<Host*>& side, const std::vector<Host*>& other_side,
                   Duration duration);
  void isolate_hosts(const std::vector<Host*>& side, Duration duration);
  void isolate_primary();
  void cut_managers();
  void reset_connections();
  void cut_link();
  void split_network();

  void slow_disk(Host& host);
  void lose_log_tail();
  void set_disk_fault(Host& host, void (SimulatedDisk::*set_fault)(bool), std::string_view name,
                      Duration duration);
  bool may_lose_disk(const ReplicaHost& host);
  SimulatedDisk::Snapshot draw_unrelated_disk(const ReplicaHost& host);
  void damage_disk(FaultKind kind);
  void replace_replica(ReplicaHost& host, bool may_crash);
  void move_sole_replica(ReplicaHost& host, const ReplaceReplica& move);
  void enlarge_node();
  void step_wall_clock();

  SimulationState& state_;
  Random& random_;
  SimulatedCluster& cluster_;
  SimulatedClients& clients_;
  Administrator administrator_;
  std::vector<Host*> hosts_;
  std::vector<ReplicaHost*> replicas_;
  FaultTrigger trigger_;
  bool is_injecting_ = true;
  bool is_manager_state_old_ = false;
  uint32_t active_fault_count_ = 0;
  // Between begin_lasting_fault and end_lasting_fault: the tasks that end the fault.
  std::optional<std::vector<Task>> lasting_fault_ends_;
  // Successive faults tend to hit the same node.
  NodeId target_node_id_ = 0;
  uint64_t enlargement_count_ = 0;
  uint64_t duplicate_count_ = 0;
};

}  // namespace minitx::simulator
