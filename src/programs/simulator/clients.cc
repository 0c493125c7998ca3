#include "simulator/clients.h"

#include <fmt/format.h>

#include <algorithm>

namespace minitx::simulator {

ClientHost::ClientHost(SimulationState& state, std::string name, Workload& workload,
                       Credential credential)
    : Host(state, std::move(name)), workload_(workload), credential_(credential) {
  if (credential == Credential::kClient) {
    state.world.get_network().assign_client_credential(get_name());
  }
}

void ClientHost::post_to_sessions(void (ClientSession::*action)(), size_t max_session_count) {
  for (size_t index = 0; index < std::min(sessions_.size(), max_session_count); ++index) {
    get_process().post_event(state_.world.get_time() + state_.random.draw_duration({0us, 100us}),
                             [session = sessions_[index].get(), action] { (session->*action)(); });
  }
}

void ClientHost::check_membership() {
  if (!is_running()) return;
  get_process().post_event(state_.world.get_time(), [this] {
    for (NodeId node_id = 0; node_id < state_.config.nodes.size(); ++node_id) {
      const uint64_t size_bytes = state_.config.nodes[node_id].size_bytes;
      if (size_bytes == state_.layout.get_node_bytes()) continue;
      coordinator_->execute(
          coordinator_->create_session({}), Minitransaction().read(node_id, size_bytes - 1, 1), {},
          [this](const TransactionResult& result) {
            if (result.status.code() != StatusCode::kInvalidArgument) return;
            state_.report_violation(
                make_violation("outdated_membership", get_name() + ": " + result.status.message()));
          });
    }
  });
}

bool ClientHost::is_settled() const {
  return !is_running() || active_fault_count > 0 ||
         (coordinator_->get_transaction_count() == 0 &&
          std::all_of(sessions_.begin(), sessions_.end(),
                      [](const auto& session) { return session->is_settled(); }));
}

void ClientHost::exit_gracefully() {
  if (!is_running()) return;
  coordinator_->announce_disconnect();
  destroy_program();
  crash(CrashKind::kKill);
}

void ClientHost::start_program() {
  coordinator_ = std::make_unique<Coordinator>(state_.config, get_process(),
                                               get_network(TrafficClass::kClient, credential_));
  coordinator_->set_cluster_file_loader([this] { return state_.config; });
  const bool is_reader = state_.random.draw_chance(state_.scenario.reader_probability);
  for (uint32_t index = 0; index < state_.scenario.sessions_per_client; ++index) {
    sessions_.push_back(
        std::make_unique<ClientSession>(state_, workload_, *this, *coordinator_, is_reader));
  }
  post_to_sessions(&ClientSession::submit_operations);
}

void ClientHost::destroy_program() {
  coordinator_.reset();
  sessions_.clear();
}

SimulatedClients::SimulatedClients(SimulationState& state) : state_(state), workload_(state) {
  for (uint32_t index = 0; index < state.scenario.client_count; ++index) {
    // Clients have the cluster's rights without TLS, and the client credential with it.
    hosts_.push_back(
        std::make_unique<ClientHost>(state, fmt::format("client{}", index), workload_,
                                     index % 2 == 0 ? Credential::kClient : Credential::kCluster));
    if (state.scenario.proxies) {
      hosts_.back()->assign_machine(state.random.draw_element(state.machines));
    }
    hosts_.back()->start();
  }
}

SimulatedClients::~SimulatedClients() {
  for (const auto& host : hosts_) host->crash(CrashKind::kKill);
}

void SimulatedClients::start_burst(uint32_t operation_count) {
  workload_.burst_operation_count = operation_count;
  for (const auto& host : hosts_) host->post_to_sessions(&ClientSession::submit_operations);
}

void SimulatedClients::declare_healed() {
  workload_.is_healed = true;
  for (const auto& host : hosts_) host->check_membership();
  start_burst(0);
}

void SimulatedClients::declare_impaired_clients_expired() {
  workload_.reconnection_event = state_.history.event_count;
  for (const auto& host : hosts_) {
    if (host->active_fault_count > 0) workload_.expired_hosts.push_back(host.get());
  }
}

bool SimulatedClients::is_settled() const {
  return workload_.burst_operation_count == 0 &&
         std::all_of(hosts_.begin(), hosts_.end(),
                     [](const auto& host) { return host->is_settled(); });
}

void SimulatedClients::exit_gracefully() {
  for (const auto& host : hosts_) host->exit_gracefully();
}

void SimulatedClients::start_final_read() {
  ClientHost& host = *state_.random.draw_element(hosts_);
  host.start();
  host.post_to_sessions(&ClientSession::submit_final_read, 1);
}

}  // namespace minitx::simulator
