#include "protocol/channel.h"

#include <gtest/gtest.h>

#include <optional>

#include "simulated_env/process.h"

namespace minitx {
namespace {

// One end of a channel. It records the age of the last point that it received.
struct Endpoint final : ConnectionHandler {
  Endpoint(SimulatedWorld& world, const std::string& host_name) : process(world, host_name) {
    FailureLog log;
    log.append_entry({.node_id = 0, .ballot = 1});
    durability.append_failure_entries(log.get_entries_after(0));
  }

  void open_channel(std::unique_ptr<Connection> connection) {
    connection->set_handler(*this);
    channel.emplace(std::move(connection), durability, process);
    channel->assume_peer_epoch(1);
  }
  void handle_message(ByteView message) override {
    last_message = message;
    if (get_message_type(message) != Decision::kType) return;
    Decision decision;
    ASSERT_TRUE(channel->receive(message, decision));
    received_age = process.get_time() - decision.vector.front().origin_time;
  }
  void handle_close(const Status& reason) override { FAIL() << reason.message(); }

  SimulatedProcess process;
  DurabilityTable durability;
  std::optional<Channel> channel;
  Duration received_age{};
  Bytes last_message;
};

class ChannelTest : public testing::Test {
 protected:
  static constexpr Duration kAge = 150ms;
  static constexpr Duration kDelay = 1ms;

  void SetUp() override {
    world_.get_network().get_options().delay = {kDelay, kDelay};
    auto listener = node_.process.listen(
        "node:1", [this](auto connection) { node_.open_channel(std::move(connection)); });
    client_.open_channel(client_.process.connect("node:1", client_));
    transfer_point(client_, node_);
    transfer_point(node_, client_);
  }

  // Returns the age that the receiver computes for a point that was sent at kAge.
  Duration transfer_point(Endpoint& sender, Endpoint& receiver) {
    sender.channel->send(
        Decision{.vector = {{0, make_lsn(1, 1), sender.process.get_time() - kAge}}});
    world_.run_for(10 * kDelay);
    return receiver.received_age;
  }

  static void expect_true_age(Duration age) {
    EXPECT_GE(age, kAge);
    EXPECT_LT(age, kAge + 3 * kDelay);
  }

  SimulatedWorld world_{1};
  Endpoint node_{world_, "node"};
  Endpoint client_{world_, "client"};
};

TEST_F(ChannelTest, AgeIncludesTheTimeInTransit) {
  const Duration age = transfer_point(client_, node_);
  expect_true_age(age);
  EXPECT_GE(age, kAge + kDelay);
}

TEST_F(ChannelTest, StopOfTheReceiversClockMakesNoPointYounger) {
  client_.process.freeze();
  world_.run_for(10s);
  client_.process.resume();
  for (int round = 0; round < 3; ++round) {
    expect_true_age(transfer_point(node_, client_));
    expect_true_age(transfer_point(client_, node_));
  }
}

TEST_F(ChannelTest, PrepareTravelsWithoutItsRunsOfZeros) {
  const Bytes data = "head" + Bytes(4088, '\0') + "tail";
  const Prepare sent{.sequence = 1,
                     .items = {{.kind = ItemKind::kWrite, .length = 4096, .data = data}}};
  client_.channel->send(sent);
  world_.run_for(10 * kDelay);
  const ByteView packed = node_.last_message;
  EXPECT_LT(packed.size(), 64);

  Prepare received;
  Bytes buffer;
  EXPECT_FALSE(node_.channel->receive(packed, received));
  MessageBody body;
  EXPECT_FALSE(node_.channel->open_message(packed.substr(0, packed.size() - 1), &buffer, body));
  ASSERT_TRUE(node_.channel->open_message(packed, &buffer, body));
  ASSERT_TRUE(node_.channel->decode_body(body, received));
  EXPECT_EQ(encode(received), encode(sent));
}

}  // namespace
}  // namespace minitx
