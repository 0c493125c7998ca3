// A simulated cluster for scenario tests: its managers, a few nodes and one client.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <optional>

#include "coordinator/coordinator.h"
#include "manager/manager.h"
#include "protocol/message_channel.h"
#include "replica/replica.h"
#include "simulated_env/disk.h"

namespace minitx {

// Returns the environment variable MINITX_TEST_SEED, or 1.
uint64_t get_test_seed();

struct TestProxy;

// A machine that runs one replica or the manager. Its host name is its address.
struct TestMachine {
  TestMachine(SimulatedWorld& world, const std::string& address, std::optional<NodeId> node_id);
  ~TestMachine();

  // These end the process. Only lose_power drops unsynced writes and leaves the sockets open. It
  // also ends the proxy.
  void kill();
  void lose_power();
  ReplicaStatus get_status() const { return replica ? replica->get_status() : ReplicaStatus{}; }

  const std::string address;
  const std::optional<NodeId> node_id;
  SimulatedDisk disk;
  SimulatedDisk journal_disk;
  std::unique_ptr<TestProxy> proxy;  // Null unless TestCluster::uses_proxies_.
  Status fatal_error;
  std::unique_ptr<SimulatedProcess> process;
  std::unique_ptr<Network> network;  // Null if the server uses `process`.
  std::unique_ptr<Disk> mount;
  std::unique_ptr<StateStore> store;
  std::unique_ptr<Manager> manager;
  std::unique_ptr<Replica> replica;
};

// What shows a leading manager that it has not been replaced, while node 0 has only one voter.
enum class ManagerProof : uint8_t { kEtcd, kSecondNode };

class TestCluster : public testing::Test {
 protected:
  static constexpr uint64_t kNodeBytes = 1 << 20;
  // Simulated time, far above what any step needs.
  static constexpr Duration kTimeout = 30s;

  TestCluster();

  // Returns nullptr if `process` has no proxy.
  virtual std::unique_ptr<Network> create_network(SimulatedProcess& /*process*/) { return nullptr; }

  // Starts everything and waits until it is healthy. The first manager leads, and the machines of
  // the standbys follow the replicas.
  void start_cluster(size_t replica_count, size_t node_count = 1, size_t manager_count = 1);
  // Starts nodes of three replicas: one with etcd, or two with built-in managers.
  void start_cluster(ManagerProof proof);
  TestMachine& add_machine(const std::string& address, std::optional<NodeId> node_id);
  void format_directory(TestMachine& machine, ClusterId cluster_id);
  void start_machine(TestMachine& machine);
  // Stops the machines at the same time, and returns the time until the last has exited.
  Duration stop_gracefully(const std::vector<TestMachine*>& machines);
  Duration stop_gracefully(TestMachine& machine) { return stop_gracefully({&machine}); }
  void isolate_machine(const TestMachine& machine);

  TestMachine& get_manager() { return machines_.front(); }
  // Returns the first manager if none leads.
  TestMachine& get_leading_manager();
  void stall_manager_disks(Duration duration);
  TestMachine& get_replica(size_t index, NodeId node_id = 0);
  NodeStatus get_node_status(NodeId node_id = 0);
  FailureEpoch get_failure_epoch() { return get_manager().manager->get_failure_log().get_epoch(); }

  void wait_until(absl::FunctionRef<bool()> condition);
  // Waits until every node is available and every replica is a voter with a primary.
  void wait_until_healthy();
  void wait_until_operator_is_needed(NodeId node_id = 0);

  TransactionResult execute(const Minitransaction& transaction, ExecuteOptions options = {});
  // Durably adds 1 to the counter at offset 0, and returns the latency.
  Duration increment_counter(NodeId node_id = 0);
  uint64_t read_counter(NodeId node_id = 0);
  // Writes several checkpoints' worth of log.
  void write_bulk_data();
  // Expects that every replica of node 0 ends up with the same image.
  void expect_equal_images();

  // Returns the manager's Refusal, or ok.
  template <typename Request>
  Status execute_request(const Request& request) {
    return execute_request(get_leading_manager(), request);
  }
  // The same for any manager or replica.
  template <typename Request>
  Status execute_request(const TestMachine& server, const Request& request) {
    return send_administration_request(server, encode(Request::kType, request));
  }

  // Declares the disks of `machines` destroyed, as `minitx resume` does.
  Status resume_without(const std::vector<const TestMachine*>& machines);

  SimulatedWorld world_{get_test_seed()};
  // Gives each machine a proxy with host journals. The client's connections stay direct.
  bool uses_proxies_ = std::getenv("MINITX_TEST_PROXIES") != nullptr;
  ClusterConfig config_;
  ReplicaOptions replica_options_;
  ManagerOptions manager_options_;
  std::deque<TestMachine> machines_;
  SimulatedProcess client_process_{world_, "client"};
  std::unique_ptr<Network> client_network_;
  std::unique_ptr<Coordinator> coordinator_;
  SessionId session_id_ = 0;
  size_t rollback_count_ = 0;

 private:
  std::unique_ptr<Network> connect_to_proxy(TestMachine& machine);
  void wait_for_journals();
  Status send_administration_request(const TestMachine& server, ByteView request);
};

}  // namespace minitx
