// A connection that stops delivering, as behind a frozen proxy.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using SilentConnectionTest = TestCluster;

TEST_F(SilentConnectionTest, ClientLeavesAConnectionThatAnsweredOnlyOneOfTwoRequests) {
  start_cluster(1);
  increment_counter();
  world_.run_until([] { return false; }, 5s);
  size_t reply_count = 0;
  bool has_reconnected = false;
  world_.get_network().set_message_editor([&](const MessageEvent& event) -> std::vector<Bytes> {
    const MessageType type = get_message_type(event.data);
    has_reconnected |= type == Hello::kType && event.destination_host == get_replica(0).address;
    if (event.source_host == get_replica(0).address && event.destination_host == "client") {
      if (reply_count > 0 && !has_reconnected) return {};
      reply_count += type == Reply::kType;
    }
    return {Bytes(event.data)};
  });
  coordinator_->execute(session_id_, Minitransaction().read(0, 64, 8), {}, [](auto&&) {});
  const WorldTime start_time = world_.get_time();
  EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1), {.timeout = 20s}).committed);
  EXPECT_LT(world_.get_time() - start_time, 6s);
  EXPECT_TRUE(has_reconnected);
  world_.get_network().set_message_editor(nullptr);
}

}  // namespace
}  // namespace minitx
