// Another server listens at the address of a stopped one.
#include "control/hello_acceptor.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ForeignServerTest : public TestCluster {
 protected:
  struct ForeignServer {
    ForeignServer(SimulatedWorld& world, const std::string& address) : process(world, address) {
      EXPECT_TRUE(acceptor.listen(process, address).ok());
    }

    SimulatedProcess process;
    HelloAcceptor acceptor{99, [](std::unique_ptr<Connection>, const Hello&) {}};
  };

  void SetUp() override {
    start_cluster(3);
    increment_counter();
  }

  void replace_with_foreign_server(TestMachine& machine) {
    machine.kill();
    foreign_servers_.emplace_back(world_, machine.address);
    world_.run_until([] { return false; }, 2s);
  }

  Status connect_new_client() {
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
    session_id_ = coordinator_->create_session({});
    std::optional<Status> result;
    coordinator_->wait_until_connected(10s, [&](Status status) { result = std::move(status); });
    wait_until([&] { return result.has_value(); });
    return *result;
  }

  std::deque<ForeignServer> foreign_servers_;
};

TEST_F(ForeignServerTest, ReplicasOutlastItAtTheAddressOfTheManager) {
  replace_with_foreign_server(get_manager());
  for (const TestMachine& machine : machines_) ASSERT_EQ(machine.fatal_error.message(), "");
  foreign_servers_.clear();
  start_machine(get_manager());
  wait_until_healthy();
}

TEST_F(ForeignServerTest, ClientConnectsAlthoughItIsAtTheAddressOfTheManager) {
  for (size_t index = 0; index < 3; ++index) {
    world_.get_network().partition_hosts(get_replica(index).address, get_manager().address);
  }
  replace_with_foreign_server(get_manager());
  ASSERT_EQ(connect_new_client().message(), "");
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(ForeignServerTest, RequestWaitsForTheFailoverOfTheReplacedPrimary) {
  get_manager().process->pause();
  replace_with_foreign_server(get_replica(0));
  world_.schedule_task(1s, [&] { get_manager().process->resume(); });
  EXPECT_EQ(execute(Minitransaction().add(0, 0, 1)).status.message(), "");
}

TEST_F(ForeignServerTest, ClientFailsAtOnceIfEveryServerIsForeign) {
  for (TestMachine& machine : machines_) replace_with_foreign_server(machine);
  const WorldTime start_time = world_.get_time();
  EXPECT_EQ(execute(Minitransaction().add(0, 0, 1)).status.code(), StatusCode::kAborted);
  EXPECT_EQ(connect_new_client().code(), StatusCode::kFailedPrecondition);
  EXPECT_LT(world_.get_time() - start_time, 2s);
}

}  // namespace
}  // namespace minitx
