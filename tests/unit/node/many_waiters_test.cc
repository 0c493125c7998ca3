// The cost of one step of the lock table is at most linear in the number of waiters.
#include <gtest/gtest.h>

#include <ctime>

#include "node/locking/lock_table.h"

namespace minitx {
namespace {

class ManyWaitersTest : public testing::Test {
 protected:
  // Returns the CPU time. Each waiter is behind the holder, or with `is_chain` behind the last one.
  std::clock_t enqueue_waiters(size_t count, const Access& access, bool is_chain) {
    holder_.accesses.push_back({0, 8});
    locks_.acquire_locks(holder_, {});
    locks_.mark_stalled(holder_);
    waiters_ = std::vector<LockOwner>(count);
    const std::clock_t start_time = std::clock();
    for (size_t index = 0; index < count; ++index) {
      waiters_[index].priority.start_time = Duration(index);
      waiters_[index].accesses.push_back(access);
      locks_.enqueue_waiter(waiters_[index], is_chain && index > 0 ? waiters_[index - 1] : holder_);
    }
    return std::clock() - start_time;
  }

  LockOwner holder_;
  std::vector<LockOwner> waiters_;
  LockTable locks_;
};

TEST_F(ManyWaitersTest, RemovalOfAllWaitersOfOneHolderHasLinearCost) {
  const std::clock_t enqueue_time = enqueue_waiters(100'000, {0, 8}, /*is_chain=*/false);
  const std::clock_t start_time = std::clock();
  for (LockOwner& waiter : waiters_) locks_.release_locks(waiter);
  EXPECT_LT(std::clock() - start_time, 10 * enqueue_time);
  EXPECT_TRUE(holder_.blocked_owners.empty());
}

TEST_F(ManyWaitersTest, SearchPastAStalledChainHasLinearCost) {
  const std::clock_t enqueue_time =
      enqueue_waiters(20'000, {.offset = 8, .length = 1, .mode = AccessMode::kWrite, .mask = "\1"},
                      /*is_chain=*/true);
  for (const char* mask : {"\1", "\2"}) {
    LockOwner request{.priority = {.start_time = 1s}};
    request.accesses.push_back(
        {.offset = 8, .length = 1, .mode = AccessMode::kWrite, .mask = mask});
    const std::clock_t start_time = std::clock();
    EXPECT_EQ(locks_.find_unstalled_waiter(request), nullptr);
    EXPECT_LT(std::clock() - start_time, 10 * enqueue_time);
  }
}

}  // namespace
}  // namespace minitx
