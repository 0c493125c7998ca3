#include <sys/wait.h>

#include <csignal>

#include "base/codec.h"
#include "runtime/ring_connection.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SharedRingTest : public testing::Test {
 protected:
  Bytes read_bytes(size_t max_size) {
    Bytes bytes(max_size, '\0');
    bytes.resize(reader_.read_bytes(bytes).value());
    return bytes;
  }

  std::unique_ptr<SharedRing> ring_ = std::make_unique<SharedRing>();
  RingWriter writer_{*ring_};
  RingReader reader_{*ring_};
};

TEST_F(SharedRingTest, DeliversRandomSizesInOrder) {
  std::mt19937 random(1);
  Bytes written;
  Bytes received;
  for (int step = 0; step < 200; ++step) {
    Bytes bytes(std::min<size_t>(writer_.begin_write().value(), random() % 200'000), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    writer_.write_bytes(bytes);
    EXPECT_FALSE(writer_.publish_bytes());
    written += bytes;
    received += read_bytes(random() % 200'000);
  }
  EXPECT_TRUE(received + read_bytes(SharedRing::kCapacity) == written);
}

TEST_F(SharedRingTest, ShowsNothingOfAnUnfinishedWriteAndWakesOnce) {
  ASSERT_TRUE(reader_.request_wake_up());
  ASSERT_EQ(writer_.begin_write(), SharedRing::kCapacity);
  writer_.write_bytes("half");
  EXPECT_EQ(read_bytes(10), "");
  EXPECT_TRUE(writer_.publish_bytes());
  EXPECT_FALSE(writer_.publish_bytes());
  EXPECT_FALSE(reader_.request_wake_up());
  EXPECT_EQ(read_bytes(10), "half");
}

TEST_F(SharedRingTest, RejectsPositionsOutsideTheRing) {
  Bytes buffer(10, '\0');
  for (const uint64_t position : {uint64_t{SharedRing::kCapacity + 1}, UINT64_MAX / 2}) {
    ring_->write_position = position;
    ring_->read_position = position;
    EXPECT_EQ(reader_.read_bytes(buffer), std::nullopt);
    EXPECT_EQ(writer_.begin_write(), std::nullopt);
  }
}

// The parameter tells whether the accepting side polls.
class RingConnectionTest : public RuntimeTest, public testing::WithParamInterface<bool> {
 protected:
  RingConnectionTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    peer_socket_ = FileDescriptor(descriptors[1]);
    acceptor_.connection =
        std::make_unique<RingConnection>(sockets_, FileDescriptor(descriptors[0]), true, &poller_);
    acceptor_.connection->set_handler(acceptor_);
    poller_.set_idle_limit(GetParam() ? 1ms : 0ms);
    poll_rings();
  }

  void poll_rings() {
    poller_.poll_rings();
    poll_timer_.start_after(100us, [this] { poll_rings(); });
  }

  void connect_peer() {
    peer_.connection = std::make_unique<RingConnection>(sockets_, std::move(peer_socket_), false);
    peer_.connection->set_handler(peer_);
  }

  RingPoller poller_;
  Timer poll_timer_{*loop_};
  SocketSet sockets_{*loop_, {}};
  FileDescriptor peer_socket_;
  Endpoint acceptor_;
  Endpoint peer_;
};

INSTANTIATE_TEST_SUITE_P(WokenAndPolled, RingConnectionTest, testing::Bool());

TEST_P(RingConnectionTest, DeliversMessagesOfEverySizeInOrder) {
  acceptor_.on_message = &Endpoint::send_message;
  connect_peer();
  std::vector<Bytes> expected_messages = {"hello", ""};
  for (size_t size = 1; size < 64 * SharedRing::kCapacity; size += 1 + size / 2) {
    expected_messages.emplace_back(size, static_cast<char>(size));
  }
  for (const Bytes& message : expected_messages) peer_.send_message(message);
  ASSERT_TRUE(wait_until([&] { return peer_.messages.size() == expected_messages.size(); }));
  EXPECT_TRUE(peer_.messages == expected_messages);
}

TEST_P(RingConnectionTest, LosesNoWakeUpInManyRoundTrips) {
  acceptor_.on_message = &Endpoint::send_message;
  connect_peer();
  for (size_t count = 1; count <= 2000; ++count) {
    peer_.send_message("ping");
    ASSERT_TRUE(wait_until([&] { return peer_.messages.size() == count; }));
    if (count % 100 == 0) run_for(2ms);
  }
}

TEST_P(RingConnectionTest, DeliversThePublishedMessagesOfAProcessThatIsKilledInAWrite) {
  const pid_t pid = fork();
  if (pid == 0) {
    const RingMapping rings = unwrap(receive_ring_memory(peer_socket_.get()));
    RingWriter writer(rings->to_creator);
    writer.write_bytes(encode(Bytes("complete")) + encode(Bytes("partial")).substr(0, 6));
    std::ignore = writer.publish_bytes();
    writer.write_bytes("rtial" + encode(Bytes("unpublished")));
    raise(SIGKILL);
  }
  peer_socket_ = {};
  waitpid(pid, nullptr, 0);
  ASSERT_TRUE(wait_until([&] { return acceptor_.is_closed(); }));
  EXPECT_THAT(acceptor_.messages, ElementsAre("complete"));
}

TEST_P(RingConnectionTest, APacedPeerRunsOncePerSlot) {
  OutputPacer pacer(1);
  static_cast<RingConnection&>(*acceptor_.connection).set_peer_pacer(&pacer);
  connect_peer();
  const auto exchange_message = [&] {
    const size_t count = peer_.messages.size();
    acceptor_.send_message("request");
    EXPECT_TRUE(wait_until([&] { return peer_.messages.size() > count; }));
  };
  while (pacer.get_slot_length(loop_->get_time()) < OutputPacer::kMaxSlotLength) exchange_message();
  exchange_message();
  const TimePoint start_time = loop_->read_clock();
  for (int count = 0; count < 12; ++count) exchange_message();
  EXPECT_GE(loop_->read_clock() - start_time, 10 * OutputPacer::kMaxSlotLength);
}

TEST_P(RingConnectionTest, ClosesAfterAnInvalidPosition) {
  const RingMapping rings = unwrap(receive_ring_memory(peer_socket_.get()));
  rings->to_creator.write_position = UINT64_MAX;
  send_raw_bytes(peer_socket_, "x");
  ASSERT_TRUE(wait_until([&] { return acceptor_.is_closed(); }));
  EXPECT_THAT(acceptor_.close_reason.message(), HasSubstr("outside the ring"));
}

}  // namespace
}  // namespace minitx
