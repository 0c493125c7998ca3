#include "unit/replica/test_cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <stdexcept>

#include "base/errors.h"
#include "config/address.h"
#include "manager/file_state_store.h"
#include "storage/image.h"
#include "storage/journal_link.h"
#include "unit/replica/test_proxy.h"

namespace minitx {

TestMachine::TestMachine(SimulatedWorld& world, const std::string& address,
                         std::optional<NodeId> node_id)
    : address(address),
      node_id(node_id),
      disk(world, "/data/" + address),
      journal_disk(world, "/data") {}

TestMachine::~TestMachine() = default;

void TestMachine::kill() {
  if (process && process->is_alive()) process->kill();
  replica.reset();
  manager.reset();
  store.reset();
  mount.reset();
  network.reset();
  process.reset();
}

void TestMachine::lose_power() {
  if (proxy) proxy->process.lose_power();
  process->lose_power();
  kill();
  proxy.reset();
  journal_disk.lose_power(0);
  disk.lose_power(0);
}

uint64_t get_test_seed() {
  const char* value = std::getenv("MINITX_TEST_SEED");
  return value == nullptr ? 1 : std::stoull(value);
}

TestCluster::TestCluster() {
  if (std::getenv("MINITX_TEST_LOG") == nullptr) spdlog::set_level(spdlog::level::off);
  config_.cluster_id = 7;
  config_.managers = {{"manager:1"}};
  replica_options_.min_retained_log_bytes = 64 << 10;
  replica_options_.follower_window_bytes = 256 << 10;
  replica_options_.max_fragment_bytes = 16 << 10;
  replica_options_.storage = {.min_segment_bytes = 64 << 10,
                              .max_segment_bytes = 128 << 10,
                              .min_checkpoint_log_bytes = 256 << 10,
                              .max_checkpoint_log_bytes = 512 << 10,
                              .chunk_bytes = 64 << 10,
                              .step_bytes = 32 << 10};
}

void TestCluster::start_cluster(size_t replica_count, size_t node_count, size_t manager_count) {
  add_machine(config_.managers[0].address, std::nullopt);
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    config_.nodes.push_back({kNodeBytes});
    for (size_t index = 0; index < replica_count; ++index) {
      TestMachine& machine = add_machine(fmt::format("node{}-{}:1", node_id, index), node_id);
      config_.nodes.back().replicas.push_back({machine.address});
      format_directory(machine, config_.cluster_id);
    }
  }
  for (size_t index = 1; index < manager_count; ++index) {
    config_.managers.push_back(
        {add_machine(fmt::format("manager{}:1", index), std::nullopt).address});
  }
  for (TestMachine& machine : machines_) start_machine(machine);
  client_network_ = create_network(client_process_);
  coordinator_ = std::make_unique<Coordinator>(
      config_, client_process_, client_network_ ? *client_network_ : client_process_);
  session_id_ = coordinator_->create_session(
      {.on_rollback = [this](const RollbackNotice&) { ++rollback_count_; }});
  wait_until_healthy();
  if (replica_count > 1 && get_replica(1).proxy) wait_for_journals();
}

void TestCluster::start_cluster(ManagerProof proof) {
  if (proof == ManagerProof::kEtcd) config_.etcd_endpoints = {"http://etcd:2379"};
  start_cluster(3, proof == ManagerProof::kEtcd ? 1 : 2);
}

std::unique_ptr<Network> TestCluster::connect_to_proxy(TestMachine& machine) {
  const std::string host = get_address_host(machine.address);
  for (const TestMachine& owner : machines_) {
    if (owner.proxy && get_address_host(owner.address) == host) {
      return owner.proxy->create_network(*machine.process);
    }
  }
  machine.proxy = std::make_unique<TestProxy>(world_, machine.journal_disk, host, machine.address,
                                              config_.cluster_id, replica_options_.primary_timeout,
                                              JournalOptions{.ring_bytes = 256 * kDiskBlockBytes});
  return machine.proxy->create_network(*machine.process);
}

void TestCluster::wait_for_journals() {
  const auto lacks_journal = [](const TestMachine& machine) {
    return machine.get_status().role == ReplicaRole::kFollower &&
           std::ranges::none_of(machine.disk.list_files(), [](const std::string& name) {
             return name.starts_with(kJournalLinkName);
           });
  };
  wait_until([&] { return std::ranges::none_of(machines_, lacks_journal); });
  // The receipts start once a follower has synced a journaled batch itself.
  for (int round = 0; round < 2; ++round) {
    world_.run_for(200ms);
    for (NodeId node_id = 0; node_id < config_.nodes.size(); ++node_id) {
      ASSERT_TRUE(execute(Minitransaction().add(node_id, 0, 0)).committed);
    }
  }
  world_.run_for(200ms);
}

TestMachine& TestCluster::add_machine(const std::string& address, std::optional<NodeId> node_id) {
  return machines_.emplace_back(world_, address, node_id);
}

void TestCluster::format_directory(TestMachine& machine, ClusterId cluster_id) {
  SimulatedProcess process(world_, machine.address);
  const std::unique_ptr<Disk> mount = machine.disk.mount(process);
  std::optional<Status> result;
  format_replica_directory(cluster_id, *machine.node_id, process, *mount,
                           [&](const Status& status) { result = status; });
  wait_until([&] { return result.has_value(); });
  ASSERT_TRUE(result->ok()) << result->message();
}

void TestCluster::start_machine(TestMachine& machine) {
  MINITX_CHECK(!machine.process, "the machine is running: address={}", machine.address);
  machine.fatal_error = {};
  machine.process = std::make_unique<SimulatedProcess>(world_, machine.address);
  SimulatedProcess& process = *machine.process;
  machine.mount = machine.disk.mount(process);
  const auto on_fatal_error = [&machine](const Status& error) { machine.fatal_error = error; };
  Status status;
  if (machine.node_id) machine.network = create_network(process);
  if (uses_proxies_ && !machine.network) machine.network = connect_to_proxy(machine);
  Network& network = machine.network ? *machine.network : process;
  if (machine.node_id) {
    machine.replica = std::make_unique<Replica>(config_, *machine.node_id, machine.address, 1,
                                                process, network, *machine.mount, replica_options_);
    status = machine.replica->start(on_fatal_error);
  } else {
    machine.store = create_file_state_store(process, *machine.mount);
    machine.manager = std::make_unique<Manager>(config_, machine.address, 1, process, network,
                                                *machine.store, manager_options_);
    status = machine.manager->start(on_fatal_error);
  }
  ASSERT_TRUE(status.ok()) << status.message();
}

Duration TestCluster::stop_gracefully(const std::vector<TestMachine*>& machines) {
  const WorldTime start_time = world_.get_time();
  for (TestMachine* machine : machines) {
    const auto on_stopped = [this, machine] {
      world_.schedule_task(0s, [machine] { machine->kill(); });
    };
    machine->replica ? machine->replica->stop(on_stopped) : machine->manager->stop(on_stopped);
  }
  wait_until([&] {
    return std::ranges::all_of(machines, [](TestMachine* machine) { return !machine->process; });
  });
  return world_.get_time() - start_time;
}

void TestCluster::isolate_machine(const TestMachine& machine) {
  for (const TestMachine& other : machines_) {
    if (&other != &machine) world_.get_network().partition_hosts(machine.address, other.address);
  }
  world_.get_network().partition_hosts(machine.address, client_process_.get_host_name());
}

TestMachine& TestCluster::get_replica(size_t index, NodeId node_id) {
  return machines_[1 + node_id * config_.nodes[0].replicas.size() + index];
}

TestMachine& TestCluster::get_leading_manager() {
  const auto leader = std::ranges::find_if(machines_, [](const TestMachine& machine) {
    return machine.manager && machine.manager->is_leader();
  });
  return leader != machines_.end() ? *leader : get_manager();
}

void TestCluster::stall_manager_disks(Duration duration) {
  for (TestMachine& machine : machines_) {
    if (!machine.node_id) machine.disk.stall_for(duration);
  }
}

NodeStatus TestCluster::get_node_status(NodeId node_id) {
  const Manager& manager = *get_leading_manager().manager;
  return manager.is_leader() ? manager.get_cluster_status().nodes.at(node_id) : NodeStatus{};
}

void TestCluster::wait_until(absl::FunctionRef<bool()> condition) {
  if (world_.run_until(condition, kTimeout)) return;
  // GoogleTest reports the exception, which also ends the test from inside any helper.
  throw std::runtime_error("the condition is still false after kTimeout; wait_reason=" +
                           (get_manager().manager ? get_node_status().wait_reason : ""));
}

void TestCluster::wait_until_healthy() {
  const auto is_healthy = [](const NodeStatus& node) {
    return node.is_available &&
           std::all_of(node.replicas.begin(), node.replicas.end(), [](const ReplicaStatus& status) {
             return status.role >= ReplicaRole::kFollower && status.has_primary;
           });
  };
  // The manager first has to see the connections of killed processes close.
  world_.run_for(1ms);
  wait_until([&] {
    const Manager* manager = get_leading_manager().manager.get();
    if (manager == nullptr || !manager->is_leader()) return false;
    const std::vector<NodeStatus> nodes = manager->get_cluster_status().nodes;
    // After a power loss, the manager still has the last report of the earlier process.
    const auto is_restarting = [&](const TestMachine& machine) {
      return machine.replica && *machine.node_id < nodes.size() &&
             std::ranges::count(nodes[*machine.node_id].config.replicas, machine.address,
                                &ReplicaConfig::address) != 0 &&
             !is_voter(machine.get_status());
    };
    return std::all_of(nodes.begin(), nodes.end(), is_healthy) &&
           std::ranges::none_of(machines_, is_restarting);
  });
}

void TestCluster::wait_until_operator_is_needed(NodeId node_id) {
  world_.run_for(5s);
  EXPECT_FALSE(get_node_status(node_id).is_available);
  EXPECT_TRUE(get_node_status(node_id).needs_operator);
}

TransactionResult TestCluster::execute(const Minitransaction& transaction, ExecuteOptions options) {
  std::optional<TransactionResult> result;
  coordinator_->execute(session_id_, transaction, options,
                        [&](TransactionResult value) { result = std::move(value); });
  wait_until([&] { return result.has_value(); });
  return *result;
}

Duration TestCluster::increment_counter(NodeId node_id) {
  const WorldTime start_time = world_.get_time();
  const TransactionResult result = execute(Minitransaction().add(node_id, 0, 1));
  EXPECT_TRUE(result.committed) << result.status.message();
  return world_.get_time() - start_time;
}

uint64_t TestCluster::read_counter(NodeId node_id) {
  const TransactionResult result = execute(Minitransaction().read(node_id, 0, sizeof(uint64_t)));
  EXPECT_TRUE(result.committed) << result.status.message();
  return result.committed ? *decode<uint64_t>(result.reads[0]) : UINT64_MAX;
}

void TestCluster::write_bulk_data() {
  constexpr uint64_t kWriteBytes = 32 << 10;
  for (uint64_t index = 0; index < 128; ++index) {
    const Bytes data(kWriteBytes, static_cast<char>(client_process_.generate_random() | 1));
    ASSERT_TRUE(
        execute(Minitransaction().write(0, (1 + index % 16) * kWriteBytes, data)).committed);
  }
}

void TestCluster::expect_equal_images() {
  world_.run_for(1s);
  std::optional<Bytes> expected;
  for (TestMachine& machine : machines_) {
    if (machine.node_id != 0 || !machine.replica || !machine.fatal_error.ok()) continue;
    Image* image = machine.replica->get_image();
    ASSERT_NE(image, nullptr) << machine.address;
    wait_until([&] { return image->load_range(0, kNodeBytes); });
    if (!expected) expected = image->read(0, kNodeBytes);
    EXPECT_TRUE(image->read(0, kNodeBytes) == *expected) << machine.address;
  }
}

Status TestCluster::resume_without(const std::vector<const TestMachine*>& machines) {
  ResumeNodes request;
  for (const TestMachine* machine : machines) {
    request.destroyed_addresses.push_back(machine->address);
  }
  return execute_request(request);
}

Status TestCluster::send_administration_request(const TestMachine& server, ByteView request) {
  std::optional<Status> result;
  MessageChannel channel(
      [&](ByteView message) {
        const std::optional<Refusal> refusal = decode_message<Refusal>(message);
        result = refusal ? Status(refusal->code, refusal->message) : Status();
        return true;
      },
      [] {});
  channel.connect(client_process_, server.address);
  channel.send(Hello{.cluster_id = config_.cluster_id,
                     .purpose = ConnectionPurpose::kAdministration,
                     .node_id = server.node_id.value_or(0)});
  channel.send_encoded(request);
  wait_until([&] { return result.has_value(); });
  return *result;
}

}  // namespace minitx
