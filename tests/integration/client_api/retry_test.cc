#include "minitx/retry.h"

#include <gmock/gmock.h>

namespace minitx {
namespace {

using namespace std::chrono_literals;

TEST(RetryTest, RetryOfAnUnsentAttemptHasTheRestOfTheTimeout) {
  class UnreachableSession final : public Session {
   public:
    TransactionResult execute(const Minitransaction&, const ExecuteOptions& options) override {
      timeouts.push_back(options.timeout);
      return {Status(timeouts.size() == 1 ? StatusCode::kAborted : StatusCode::kDataLoss, "")};
    }
    TransactionId execute_async(const Minitransaction&, const ExecuteOptions&,
                                ResultCallback) override {
      return 0;
    }
    Status wait_until_durable(Duration) override { return {}; }
    void wait_until_durable_async(Duration, StatusCallback) override {}
    TransactionResult get_outcome(TransactionId, Duration) override { return {}; }
    void get_outcome_async(TransactionId, Duration, ResultCallback) override {}
    std::optional<RollbackNotice> get_rollback_notice() override { return {}; }
    Status acknowledge_rollback(FailureEpoch) override { return {}; }

    std::vector<Duration> timeouts;
  } session;
  execute_with_retry(session, [](auto&, const auto&) { return Status(); }, {.timeout = 1h});
  EXPECT_THAT(session.timeouts, testing::ElementsAre(1h, testing::Lt(1h)));
}

}  // namespace
}  // namespace minitx
