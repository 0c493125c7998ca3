#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

using testing::ElementsAre;

constexpr BallotTag kTag = 41;

struct CheckRecorder final : QuorumCheckHandler {
  void handle_confirmation(uint64_t sequence, LogEnd /*log_end*/) override {
    sequences.push_back(sequence);
  }
  void handle_check_failure() override { has_failed = true; }

  Endpoint* endpoint = nullptr;
  std::unique_ptr<QuorumCheck> check;
  std::vector<uint64_t> sequences;
  bool has_failed = false;
};

class QuorumCheckTest : public HostTest {
 protected:
  void SetUp() override {
    start_hosts();
    start_proxy("follower");
    follower_ = &start_server("follower:1");
    follower_->network.publish_ballot_tag(kTag, {});
  }

  CheckRecorder& open_check(const Quorum& quorum = {1, {{"follower:1", kTag}}}) {
    CheckRecorder& recorder = recorders_.emplace_back();
    recorder.endpoint = &start_client().connect();
    EXPECT_TRUE(is_echoed(*recorder.endpoint));
    recorder.check = recorder.endpoint->connection->open_quorum_check(quorum, recorder);
    EXPECT_TRUE(wait_until([&] { return recorder.has_failed || !recorder.sequences.empty(); }));
    return recorder;
  }

  static void send_read(CheckRecorder& recorder, uint64_t sequence) {
    recorder.check->request_confirmation(sequence);
    recorder.endpoint->send_message("read");
  }

  RoutedProcess* follower_ = nullptr;
  std::deque<CheckRecorder> recorders_;
};

TEST_F(QuorumCheckTest, ConfirmationArrivesWithTheReply) {
  CheckRecorder& recorder = open_check();
  recorder.check->request_confirmation(5);
  run_for(100ms);
  EXPECT_THAT(recorder.sequences, ElementsAre(0));
  ASSERT_TRUE(is_echoed(*recorder.endpoint));
  EXPECT_THAT(recorder.sequences, ElementsAre(0, 5));
}

TEST_F(QuorumCheckTest, ConfirmationAfterTheReplyIsSentAtOnce) {
  CheckRecorder& recorder = open_check();
  proxies_.at("follower").process.pause();
  recorder.check->request_confirmation(5);
  ASSERT_TRUE(is_echoed(*recorder.endpoint));
  EXPECT_THAT(recorder.sequences, ElementsAre(0));
  proxies_.at("follower").process.resume();
  run_for(10ms);
  EXPECT_THAT(recorder.sequences, ElementsAre(0, 5));
}

TEST_F(QuorumCheckTest, ReplyInTransitConfirmsNoLaterRead) {
  CheckRecorder& recorder = open_check();
  world_.get_network().block_link("follower", "client");
  send_read(recorder, 1);
  run_for(10ms);
  follower_->network.publish_ballot_tag(kTag + 1, {});
  send_read(recorder, 2);
  run_for(10ms);
  world_.get_network().heal_partitions();
  ASSERT_TRUE(wait_until([&] { return recorder.has_failed; }));
  EXPECT_THAT(recorder.sequences, ElementsAre(0, 1));
}

TEST_F(QuorumCheckTest, ClientsOfOnePassShareARequest) {
  for (int index = 0; index < 20; ++index) open_check();
  int request_count = 0;
  world_.get_network().add_observer([&](const MessageEvent& event) {
    request_count += event.is_delivery && event.destination_host == "follower" &&
                     event.data[0] == static_cast<char>(FrameType::kTagRequest);
  });
  proxies_.at("client").process.pause();
  for (CheckRecorder& recorder : recorders_) send_read(recorder, 1);
  run_for(10ms);
  proxies_.at("client").process.resume();
  run_for(10ms);
  for (CheckRecorder& recorder : recorders_) EXPECT_THAT(recorder.sequences, ElementsAre(0, 1));
  EXPECT_EQ(request_count, 1);
}

TEST_F(QuorumCheckTest, VoterOnTheClientsHostCounts) {
  start_server("client:1").network.publish_ballot_tag(7, {});
  EXPECT_FALSE(open_check({2, {{"follower:1", kTag}, {"client:1", 7}}}).has_failed);
  EXPECT_TRUE(open_check({2, {{"follower:1", kTag}, {"client:1", 8}}}).has_failed);
}

TEST_F(QuorumCheckTest, InvalidOrUnreachableQuorumFails) {
  EXPECT_TRUE(open_check({0, {}}).has_failed);
  EXPECT_TRUE(open_check({2, {{"follower:1", kTag}}}).has_failed);
  EXPECT_TRUE(open_check({1, {{"follower:1", 0}}}).has_failed);
  EXPECT_TRUE(open_check({1, {{"absent:1", kTag}}}).has_failed);
  EXPECT_TRUE(open_check({1, {{"malformed", kTag}}}).has_failed);
  EXPECT_TRUE(
      open_check({1, std::vector<Voter>(kMaxReplicaCount, {"follower:1", kTag})}).has_failed);
}

}  // namespace
}  // namespace minitx
