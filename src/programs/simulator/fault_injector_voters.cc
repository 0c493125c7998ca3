// The faults that make two processes claim one replica's vote.
#include <spdlog/spdlog.h>

#include "simulator/fault_injector.h"

namespace minitx::simulator {
namespace {

// Runs a replica whose address still resolves to the other machine, so it only opens connections.
class DuplicateMachine final : private Network {
 public:
  DuplicateMachine(SimulationState& state, const ReplicaHost& original, const std::string& name)
      : disk_(state.world, "/" + name),
        process_(state.world, name),
        mount_(disk_.mount(process_)),
        replica_(state.config, original.get_node_id(), original.get_address(), /*pid=*/1, process_,
                 *this, *mount_, state.scenario.replica) {
    // The manager refuses it if the original has been replaced meanwhile.
    state.report_violation(replica_.start([](const Status&) {}));
  }
  ~DuplicateMachine() override { process_.kill(); }

 private:
  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    return process_.connect(address, handler);
  }
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& /*address*/,
                                             AcceptCallback callback) override {
    return process_.listen(process_.get_host_name() + ":1", std::move(callback));
  }

  SimulatedDisk disk_;
  SimulatedProcess process_;
  const std::unique_ptr<Disk> mount_;
  Replica replica_;
};

}  // namespace

// The administrator repeats its request after each withdrawal.
void FaultInjector::stall_replacement() {
  if (!has_recovered_membership()) return;
  ReplicaHost& host = draw_replica();
  ReplicaHost& other = *random_.draw_element(cluster_.get_replicas(host.get_node_id()));
  if (&other == &host || !may_lose_disk(host)) return;
  set_disk_fault(other, &SimulatedDisk::set_stalled, "stall",
                 state_.scenario.manager.replica_timeout + random_.draw_duration({0s, 2s}));
  replace_replica(host, /*may_crash=*/false);
}

// The duplicate takes the original's vote, which counts as the loss of its disk.
void FaultInjector::duplicate_replica() {
  ReplicaHost& host = draw_replica();
  if (!may_lose_disk(host) || host.is_out_of_service) return;
  spdlog::debug("duplicate {}", host.get_name());
  host.has_replaced_disk = true;
  auto machine = std::make_unique<DuplicateMachine>(state_, host,
                                                    fmt::format("duplicate{}", ++duplicate_count_));
  begin_fault({&host}, draw_fault_duration(),
              [machine = std::move(machine)]() mutable { machine.reset(); });
}

}  // namespace minitx::simulator
