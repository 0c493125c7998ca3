// Batches that the primary sends in several messages.
#include "replica/replication_messages.h"
#include "storage/log_batch.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using FragmentTest = TestCluster;

// A proxy and a revoking follower parse each kBatch without the messages before it.
TEST_F(FragmentTest, NoBatchMessageStartsInsideStoredBytes) {
  start_cluster(3);
  const auto kinds = std::make_shared<std::vector<AppendKind>>();
  world_.get_network().add_observer([kinds](const MessageEvent& event) {
    const std::optional<Append> append = decode_message<Append>(event.data);
    if (!append) return;
    kinds->push_back(append->kind);
    if (append->kind != AppendKind::kBatch) return;
    EXPECT_EQ(verify_batch(append->data).status().message(), "");
  });
  const Bytes value(3 * replica_options_.max_fragment_bytes, 'x');
  ASSERT_TRUE(execute(Minitransaction().write(0, 0, value)).committed);
  EXPECT_GT(std::ranges::count(*kinds, AppendKind::kFragment), 0);
  expect_equal_images();
}

}  // namespace
}  // namespace minitx
