#include "simulator/simulation.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/errors.h"
#include "simulator/backup_checker.h"
#include "simulator/backup_restore.h"
#include "simulator/fault_injector.h"
#include "simulator/order_checker.h"
#include "simulator/trace.h"

namespace minitx::simulator {
namespace {

// Once the faults have ended, each step of a run must finish within this simulated time.
constexpr Duration kProgressTimeout = 15s;
constexpr double kProxyProbability = 0.3;
constexpr uint32_t kHealedOperationCount = 20;

constexpr std::array kTransactionStatistics = {"lock_count", "waiter_count", "open_vote_count",
                                               "speculative_commit_count"};
constexpr std::array kClientStatistics = {"kept_outcome_count", "client_count"};

class Simulation {
 public:
  explicit Simulation(SimulationState& state)
      : state_(state),
        cluster_(state),
        clients_(state),
        faults_(state, cluster_, clients_),
        backup_tool_(state) {}

  Status run() {
    faults_.run_faults();
    MINITX_RETURN_IF_ERROR(finish_workload());
    clients_.exit_gracefully();
    MINITX_RETURN_IF_ERROR(wait_until_drained());
    if (state_.scenario.has_final_power_loss) {
      for (Host* host : cluster_.get_hosts()) host->crash(CrashKind::kPowerLoss);
      for (Host* host : cluster_.get_hosts()) host->start();
      MINITX_RETURN_IF_ERROR(wait_until_healthy());
    }
    clients_.start_final_read();
    MINITX_RETURN_IF_ERROR(wait_until_settled());
    const auto outcomes = check_outcomes(state_.layout, state_.history);
    if (!outcomes.ok()) return outcomes.status();
    MINITX_RETURN_IF_ERROR(check_serial_order(state_.layout, state_.history, *outcomes));
    MINITX_RETURN_IF_ERROR(wait_for_success([&] { return cluster_.check_replicas_identical(); }));
    return check_backups(*outcomes);
  }

 private:
  // Runs the world until `check` passes. Fails with the first violation, or at `timeout`.
  Status wait_for_success(absl::FunctionRef<Status()> check, Duration timeout = kProgressTimeout) {
    const WorldTime start_time = state_.world.get_time();
    while (state_.violation.ok()) {
      const Duration elapsed = state_.world.get_time() - start_time;
      state_.world.run_for(10ms + elapsed / 4);
      Status status = check();
      if (state_.violation.ok() && (status.ok() || elapsed > timeout)) return status;
    }
    return state_.violation;
  }

  Status wait_until_healthy() {
    return wait_for_success([&] { return cluster_.check_health(); });
  }

  // A client that has lost power stays connected until the keepalive expires. Only its own entries
  // may wait for that, never a lock or a vote.
  Status wait_until_drained() {
    const WorldTime start_time = state_.world.get_time();
    MINITX_RETURN_IF_ERROR(
        wait_for_success([&] { return cluster_.check_tables_drained(kTransactionStatistics); }));
    const Duration keepalive_timeout = state_.scenario.network.keepalive_timeout;
    const Duration timeout =
        kProgressTimeout + (keepalive_timeout < kProgressTimeout ? 0s : keepalive_timeout);
    return wait_for_success(
        [&] {
          MINITX_RETURN_IF_ERROR(cluster_.check_tables_drained(kTransactionStatistics));
          return cluster_.check_tables_drained(kClientStatistics);
        },
        timeout - (state_.world.get_time() - start_time));
  }

  Status wait_until_settled() {
    return wait_for_success([&] {
      if (clients_.is_settled()) return Status();
      return make_violation("no_progress", "clients are waiting" + cluster_.describe_replicas());
    });
  }

  Status check_backups(const std::vector<Outcome>& outcomes) {
    for (Backup backup : backup_tool_.get_backups()) {
      // Otherwise it is restored like a backup of release 0.2.1.
      backup.catalog.has_vote_outcomes = state_.random.draw_chance(0.75);
      MINITX_ASSIGN_OR_RETURN(const TransactionResult restored_read,
                              read_restored_cluster(state_, backup));
      MINITX_RETURN_IF_ERROR(
          check_restored_state(state_.layout, state_.history, outcomes, backup, restored_read));
      ++state_.counters.restore_count;
    }
    return {};
  }

  Status finish_workload() {
    // A write that found the disk full is repeated only after this delay.
    state_.world.run_for(state_.scenario.replica.storage.full_disk_retry_delay);
    MINITX_RETURN_IF_ERROR(wait_for_success([&] { return cluster_.check_membership(); }));
    MINITX_RETURN_IF_ERROR(wait_until_healthy());
    spdlog::debug("healed");
    clients_.declare_healed();
    MINITX_RETURN_IF_ERROR(wait_until_settled());
    clients_.start_burst(kHealedOperationCount);
    if (state_.scenario.backup_interval) {
      backup_tool_.request_final_backup();
      MINITX_RETURN_IF_ERROR(wait_for_success([&] { return backup_tool_.check_finished(); }));
    }
    if (state_.scenario.has_lasting_fault) {
      faults_.begin_lasting_fault();
      const WorldTime fault_time = state_.world.get_time();
      clients_.start_burst(kHealedOperationCount);
      MINITX_RETURN_IF_ERROR(wait_until_settled());
      if (faults_.restart_without_excluded_replica()) {
        clients_.start_burst(kHealedOperationCount);
        MINITX_RETURN_IF_ERROR(wait_until_settled());
      }
      if (state_.world.get_time() - fault_time >= state_.scenario.settings.client_expiry) {
        clients_.declare_impaired_clients_expired();
      }
      faults_.end_lasting_fault();
      clients_.start_burst(0);
    }
    return wait_until_settled();
  }

  SimulationState& state_;
  SimulatedCluster cluster_;
  SimulatedClients clients_;
  FaultInjector faults_;
  BackupTool backup_tool_;
};

SimulationCounters count_events(SimulationState& state) {
  SimulationCounters counters = state.counters;
  counters.operation_count = state.history.operations.size();
  counters.message_count = state.world.get_network().get_delivered_message_count();
  for (const Operation& operation : state.history.operations) {
    counters.commit_count += operation.is_committed();
    counters.rollback_count += operation.notice_time.has_value();
  }
  for (const Impairment& impairment : state.history.impairments) {
    counters.crash_count += impairment.crash_count;
  }
  return counters;
}

}  // namespace

SimulationResult run_simulation(uint64_t seed, const SimulationOptions& options) {
  Random scenario_random(seed);
  Scenario scenario = generate_scenario(scenario_random);
  const Profile profile = options.profile ? options.profile : draw_profile(scenario_random);
  if (profile != nullptr) profile(scenario, scenario_random);
  const uint64_t world_seed = scenario_random.draw_bits();
  if (!scenario.proxies && scenario_random.draw_chance(kProxyProbability)) {
    add_proxies(scenario, scenario_random);
  }
  SimulationState state(world_seed, std::move(scenario));
  state.world.get_network().get_options() = state.scenario.network;
  const TraceScope trace(state, options.is_tracing);
  Simulation simulation(state);
  return {simulation.run(), state.world.get_digest(), count_events(state)};
}

}  // namespace minitx::simulator
