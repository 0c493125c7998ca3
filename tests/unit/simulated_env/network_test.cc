#include <gmock/gmock.h>

#include "simulated_env/process.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct RecordingHandler : ConnectionHandler {
  void handle_message(ByteView message) override { messages.emplace_back(message); }
  void handle_close(const Status& /*reason*/) override { is_closed = true; }
  void send_message(ByteView message) const {
    message.copy(connection->append_message(message.size()), message.size());
  }

  std::unique_ptr<Connection> connection;
  std::vector<Bytes> messages;
  bool is_closed = false;
};

class SimulatedNetworkTest : public testing::Test {
 protected:
  SimulatedNetworkTest() {
    listener_ = *server_process_.listen("server:1", [this](std::unique_ptr<Connection> accepted) {
      accepted->set_handler(server_);
      server_.connection = std::move(accepted);
    });
    client_.connection = client_process_.connect("server:1", client_);
    world_.run_for(1ms);
  }

  SimulatedWorld world_{1};
  SimulatedProcess server_process_{world_, "server"};
  SimulatedProcess client_process_{world_, "client"};
  std::unique_ptr<Listener> listener_;
  RecordingHandler server_;
  RecordingHandler client_;
};

TEST_F(SimulatedNetworkTest, DeliversInOrderAndThenCloses) {
  world_.get_network().get_options().spike_probability = 0.5;
  for (const char* message : {"a", "b", "c", "d"}) client_.send_message(message);
  client_.connection.reset();
  ASSERT_TRUE(world_.run_until([&] { return server_.is_closed; }, 1s));
  EXPECT_THAT(server_.messages, ElementsAre("a", "b", "c", "d"));
}

TEST_F(SimulatedNetworkTest, RefusesAddressWithoutListener) {
  RecordingHandler handler;
  handler.connection = client_process_.connect("nobody:1", handler);
  EXPECT_TRUE(world_.run_until([&] { return handler.is_closed; }, 1ms));
}

TEST_F(SimulatedNetworkTest, OneWayPartitionHoldsOneDirectionUntilHealed) {
  world_.get_network().block_link("client", "server");
  client_.send_message("held");
  server_.send_message("passes");
  world_.run_for(1s);
  EXPECT_THAT(server_.messages, IsEmpty());
  EXPECT_THAT(client_.messages, ElementsAre("passes"));
  world_.get_network().heal_partitions();
  world_.run_for(1s);
  EXPECT_THAT(server_.messages, ElementsAre("held"));
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  world_.get_network().reset_connections("client");
  EXPECT_TRUE(world_.run_until([&] { return client_.is_closed && server_.is_closed; }, 1ms));
}

TEST_F(SimulatedNetworkTest, KillDropsUnsentMessagesAndClosesConnection) {
  server_.send_message("unsent");
  server_process_.kill();
  EXPECT_TRUE(world_.run_until([&] { return client_.is_closed; }, 1ms));
  EXPECT_THAT(client_.messages, IsEmpty());
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilMachineReturns) {
  server_process_.lose_power();
  client_.send_message("lost");
  world_.run_for(1s);
  EXPECT_FALSE(client_.is_closed);
  const SimulatedProcess restarted(world_, "server");
  EXPECT_TRUE(world_.run_until([&] { return client_.is_closed; }, 100ms));
}

TEST_F(SimulatedNetworkTest, PausedProcessRunsEventsThenTimersThenDeferredTasks) {
  Timer timer(server_process_);
  Timer deferred(server_process_);
  timer.start_after(1us, [&] {
    deferred.defer([&] { server_.messages.emplace_back("deferred"); });
    server_.messages.emplace_back("timer");
  });
  server_process_.pause();
  client_.send_message("event");
  world_.run_for(1s);
  EXPECT_THAT(server_.messages, IsEmpty());
  server_process_.resume();
  world_.run_for(1ms);
  EXPECT_THAT(server_.messages, ElementsAre("event", "timer", "deferred"));
}

}  // namespace
}  // namespace minitx
