// A client without a background thread that makes no call for a while.
#include "scenario.h"

namespace minitx {
namespace {

void update_after_idle_time(bool polls_first) {
  const std::unique_ptr<Client> client = connect_client(/*use_background_thread=*/false);
  const auto session = client->create_session();
  const Minitransaction update = Minitransaction().add(0, 0, 1);
  ASSERT_TRUE(session->execute(update, {.timeout = kTimeout}).committed);
  request_fault("restart_and_expire_client");
  if (polls_first) client->poll(std::chrono::milliseconds(0));
  const TransactionResult result = session->execute(update, {.timeout = kTimeout});
  EXPECT_TRUE(result.committed) << result.status.message();
}

TEST(IdleClientTest, UpdateAfterARestartAndTheExpiryCommits) {
  update_after_idle_time(/*polls_first=*/false);
}

TEST(IdleClientTest, UpdateAfterARestartTheExpiryAndOnePollCommits) {
  update_after_idle_time(/*polls_first=*/true);
}

}  // namespace
}  // namespace minitx
