// The clients of a simulation. Each runs the production Coordinator.
#pragma once

#include <memory>
#include <vector>

#include "simulator/client_session.h"

namespace minitx::simulator {

// Each start is a new client, with new sessions.
class ClientHost final : public Host {
 public:
  ClientHost(SimulationState& state, std::string name, Workload& workload, Credential credential);

  // Runs `action` for each session, as an event of the client's process.
  void post_to_sessions(void (ClientSession::*action)(), size_t max_session_count = SIZE_MAX);
  // Reads the last byte of each enlarged node, which the client must accept as a valid item.
  void check_membership();
  bool is_settled() const;
  // Ends the program as Client's destructor does.
  void exit_gracefully();

 private:
  void start_program() override;
  void destroy_program() override;

  Workload& workload_;
  const Credential credential_;
  std::unique_ptr<Coordinator> coordinator_;
  std::vector<std::unique_ptr<ClientSession>> sessions_;
};

class SimulatedClients {
 public:
  // Starts the clients.
  explicit SimulatedClients(SimulationState& state);
  ~SimulatedClients();

  std::vector<std::unique_ptr<ClientHost>>& get_hosts() { return hosts_; }
  // The sessions submit the next `operation_count` operations without a delay.
  void start_burst(uint32_t operation_count);
  // See Workload::is_healed.
  void declare_healed();
  // Lets the clients that have an active fault get unknown outcomes.
  void declare_impaired_clients_expired();
  // Returns whether the burst has ended and every operation of a client without a fault has
  // its final result.
  bool is_settled() const;
  // Ends every client.
  void exit_gracefully();
  // Starts one client, which submits the last operation of the history.
  void start_final_read();

 private:
  SimulationState& state_;
  Workload workload_;
  std::vector<std::unique_ptr<ClientHost>> hosts_;
};

}  // namespace minitx::simulator
