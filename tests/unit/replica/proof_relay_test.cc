// Which witness connections a replica at its descriptor limit closes.
#include "replica/proof_relay.h"

#include "protocol/witness_groups.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class CountedSocket final : public Connection {
 public:
  explicit CountedSocket(int& open_count) : open_count_(open_count) { ++open_count_; }
  ~CountedSocket() override { --open_count_; }

  void set_handler(ConnectionHandler& /*handler*/) override {}
  char* append_message(size_t size) override { return output_.assign(size, '\0').data(); }
  size_t get_queued_bytes() const override { return 0; }
  bool check_send_capacity(size_t /*message_bytes*/, size_t /*max_queued_bytes*/) override {
    return true;
  }
  Credential get_peer_credential() const override { return Credential::kClient; }
  bool has_own_socket() const override { return true; }

 private:
  int& open_count_;
  Bytes output_;
};

class ProofRelayTest : public testing::Test, private ManagerLink::Observer {
 protected:
  void send_registration(MessageChannel& channel, std::optional<size_t> /*index*/) override {
    channel.send(Hello{});
  }
  void send_report(MessageChannel& /*channel*/) override {}
  bool is_manager_list_outdated(const std::vector<std::string>& /*addresses*/) const override {
    return false;
  }
  bool handle_manager_message(ByteView /*message*/) override { return true; }

  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "replica"};
  ClusterConfig config_{.managers = {{"manager:1"}}};
  Membership membership_;
  FailureLog failure_log_;
  ReplicaOptions options_;
  ManagerLink manager_{config_,  "replica:1", membership_, failure_log_,
                       options_, process_,    process_,    *this};
  int sole_count_ = 0;
  int parallel_count_ = 0;
  ProofRelay relay_{manager_, failure_log_};
};

TEST_F(ProofRelayTest, EvictsOnlyParallelConnectionsAlsoDuringAnUnansweredPoll) {
  relay_.accept_connection(std::make_unique<CountedSocket>(sole_count_), {});
  relay_.accept_connection(std::make_unique<CountedSocket>(parallel_count_),
                           {.sender_id = kParallelWitnessId});
  relay_.handle_request({.poll_id = 1, .node_ids = {0}});
  EXPECT_TRUE(relay_.evict_client());
  EXPECT_FALSE(relay_.evict_client());
  EXPECT_EQ(sole_count_, 1);
  EXPECT_EQ(parallel_count_, 0);
}

TEST_F(ProofRelayTest, EvictsNoConnectionWhileTheReplicaReachesTheLeader) {
  SimulatedProcess leader(world_, "manager");
  MessageChannel channel([](ByteView /*message*/) { return true; }, [] {});
  const auto listener = leader.listen("manager:1", [&](std::unique_ptr<Connection> connection) {
    channel.adopt(std::move(connection));
    channel.send(CurrentBallot{});
  });
  manager_.start();
  world_.run_for(50ms);
  ASSERT_TRUE(manager_.is_registered());
  relay_.accept_connection(std::make_unique<CountedSocket>(parallel_count_),
                           {.sender_id = kParallelWitnessId});
  EXPECT_FALSE(relay_.evict_client());
  EXPECT_EQ(parallel_count_, 1);
}

}  // namespace
}  // namespace minitx
