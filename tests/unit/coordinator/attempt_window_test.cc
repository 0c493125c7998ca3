#include "coordinator/attempt_window.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "simulated_env/process.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AttemptWindowTest : public testing::Test {
 protected:
  Transaction& create_transaction(NodeId node_count = 2) {
    Transaction& transaction = transactions_.emplace_back(process_);
    transaction.id = transactions_.size();
    transaction.send_time = process_.get_time();
    Minitransaction items;
    for (NodeId node_id = 0; node_id < node_count; ++node_id) items.add(node_id, 0, 1);
    const std::vector<NodeConfig> nodes(node_count, {.size_bytes = 4096});
    EXPECT_TRUE(transaction.plan.assign_transaction(items, nodes).ok());
    return transaction;
  }
  // Leaves transaction 1 open, and aborts transaction 2 for the `abort_count`th time.
  void abort_second_transaction(uint32_t abort_count) {
    EXPECT_TRUE(window_.admit_transaction(create_transaction()));
    Transaction& aborted = create_transaction();
    EXPECT_TRUE(window_.admit_transaction(aborted));
    aborted.abort_count = abort_count - 1;
    window_.record_abort(aborted);
    window_.release_attempt(aborted);
  }
  void start_waiters() {
    while (Transaction* transaction = window_.pop_waiter()) {
      EXPECT_TRUE(window_.admit_transaction(*transaction));
      started_ids_.push_back(transaction->id);
    }
  }

  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "client"};
  std::deque<Transaction> transactions_;
  std::vector<TransactionId> started_ids_;
  AttemptWindow window_{process_, [this] { start_waiters(); }};
};

TEST_F(AttemptWindowTest, FirstAbortSetsNoLimit) {
  abort_second_transaction(1);
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(window_.admit_transaction(create_transaction()));
  }
}

TEST_F(AttemptWindowTest, RepeatedAbortQueuesMultiNodeTransactionsOldestFirst) {
  abort_second_transaction(2);
  EXPECT_FALSE(window_.admit_transaction(create_transaction()));
  EXPECT_FALSE(window_.admit_transaction(transactions_[1]));
  EXPECT_TRUE(window_.admit_transaction(create_transaction(1)));
  window_.release_attempt(transactions_[0]);
  start_waiters();
  EXPECT_THAT(started_ids_, ElementsAre(2));
}

TEST_F(AttemptWindowTest, AttemptThatNeverFinishesDelaysTheOthersBriefly) {
  abort_second_transaction(2);
  EXPECT_FALSE(window_.admit_transaction(create_transaction()));
  world_.run_for(9ms);
  EXPECT_THAT(started_ids_, IsEmpty());
  world_.run_for(2ms);
  EXPECT_THAT(started_ids_, ElementsAre(3));
}

TEST_F(AttemptWindowTest, LimitEndsWithoutFurtherAborts) {
  abort_second_transaction(2);
  world_.run_for(2s);
  EXPECT_TRUE(window_.admit_transaction(create_transaction()));
}

}  // namespace
}  // namespace minitx
