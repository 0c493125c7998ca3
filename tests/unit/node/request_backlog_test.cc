#include "node/serving/request_backlog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

using testing::ElementsAre;

class RequestBacklogTest : public testing::Test {
 protected:
  static constexpr size_t kPassLimit = 4;

  void SetUp() override {
    for (uint64_t sequence = 0; sequence < kPassLimit; ++sequence) {
      ASSERT_FALSE(backlog_.defer_request({9, sequence}, true));
    }
  }
  void defer_requests(std::initializer_list<AttemptId> attempt_ids) {
    for (const AttemptId& attempt_id : attempt_ids) {
      ASSERT_TRUE(backlog_.defer_request(attempt_id, true));
    }
  }

  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "node"};
  std::vector<AttemptId> run_ids_;
  std::function<void()> on_first_turn_;
  RequestBacklog backlog_{process_, kPassLimit, [this](const AttemptId& attempt_id) {
                            run_ids_.push_back(attempt_id);
                            if (on_first_turn_) std::exchange(on_first_turn_, nullptr)();
                          }};
};

TEST_F(RequestBacklogTest, RunsTheRequestsOfOneClientTogether) {
  defer_requests({{2, 1}, {1, 1}, {2, 2}, {1, 2}});
  world_.run_for(1ms);
  EXPECT_THAT(run_ids_,
              ElementsAre(AttemptId{1, 1}, AttemptId{1, 2}, AttemptId{2, 1}, AttemptId{2, 2}));
}

TEST_F(RequestBacklogTest, LaterRequestDoesNotPassAStartedBatch) {
  defer_requests({{3, 1}, {2, 1}});
  on_first_turn_ = [this] { defer_requests({{1, 1}}); };
  world_.run_for(1ms);
  EXPECT_THAT(run_ids_, ElementsAre(AttemptId{2, 1}, AttemptId{3, 1}, AttemptId{1, 1}));
}

}  // namespace
}  // namespace minitx
