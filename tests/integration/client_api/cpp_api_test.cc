// Runs against the cluster in $MINITX_CLUSTER, through libminitx.so; see test_client_api.py.
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "minitx/client.h"
#include "minitx/retry.h"

namespace minitx {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

// The parameter is ClientOptions::use_background_thread.
class CppApiTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    auto client =
        Client::connect(std::getenv("MINITX_CLUSTER"), {.use_background_thread = GetParam()});
    ASSERT_TRUE(client.ok()) << client.status().message();
    client_ = *std::move(client);
    session_ = client_->create_session();
    const Bytes zeros(4096, '\0');
    Minitransaction transaction;
    for (NodeId node_id = 0; node_id < 3; ++node_id) transaction.write(node_id, 0, zeros);
    ASSERT_TRUE(session_->execute(transaction).committed);
  }

  void wait_until(const std::function<bool()>& is_done) {
    while (!is_done()) GetParam() ? std::this_thread::sleep_for(1ms) : client_->poll(1ms);
  }

  uint64_t read_word(NodeId node_id) {
    uint64_t value = 0;
    session_->execute(Minitransaction().read(node_id, 0, 8))
        .reads.at(0)
        .copy(reinterpret_cast<char*>(&value), 8);
    return value;
  }

  std::unique_ptr<Client> client_;
  std::unique_ptr<Session> session_;
};

TEST_P(CppApiTest, WaitReturnsTheChangedBytes) {
  const Bytes zero(1, '\0');
  EXPECT_THAT(session_->wait_for_change(1, 0, zero, {.timeout = 1ms}).reads, ElementsAre(zero));
  client_->schedule_callback(5ms, [this] {
    session_->execute_async(Minitransaction().write(1, 0, "x"), {},
                            [](const TransactionResult&) {});
  });
  const TransactionResult result =
      session_->wait_for_change(1, 0, zero, {.timeout = Duration::max()});
  EXPECT_TRUE(result.changed && result.durable);
  EXPECT_THAT(result.reads, ElementsAre("x"));
}

TEST_P(CppApiTest, FailedCompareAppliesNothingAndReturnsTheBytes) {
  ASSERT_TRUE(session_->execute(Minitransaction().write(0, 0, "old")).durable);
  const TransactionResult result =
      session_->execute(Minitransaction().compare(0, 0, "new").write(1, 0, "x"));
  ASSERT_TRUE(result.status.ok());
  EXPECT_FALSE(result.committed);
  EXPECT_EQ(result.failed_compares.at(0).actual, "old");
  EXPECT_EQ(read_word(1), 0);
}

TEST_P(CppApiTest, ThreadsRetryUntilEveryIncrementCommits) {
  constexpr int kThreadCount = 8;
  constexpr int kIncrementCount = 25;
  std::vector<std::future<void>> threads(kThreadCount);
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      const std::unique_ptr<Session> session = client_->create_session();
      Bytes value(1, '\0');
      const auto build_increment = [&](Minitransaction& transaction, const auto& failures) {
        if (!failures.empty()) value = failures[0].actual;
        const Bytes next_value(1, static_cast<char>(value[0] + 1));
        transaction.compare(0, 0, value).write(0, 0, next_value).add(1, 0, 1);
        return Status();
      };
      for (int index = 0; index < kIncrementCount; ++index) {
        const TransactionResult result = execute_with_retry(*session, build_increment);
        EXPECT_TRUE(result.committed) << result.status.message();
      }
    });
  }
  threads.clear();
  EXPECT_EQ(read_word(0), kThreadCount * kIncrementCount);
  EXPECT_EQ(read_word(1), kThreadCount * kIncrementCount);
}

TEST_P(CppApiTest, RetryEndsAtItsTimeoutOrAtTheBuildersError) {
  const auto build_mismatch = [](Minitransaction& transaction, const auto&) {
    transaction.compare(0, 0, "never");
    return Status();
  };
  const TransactionResult result = execute_with_retry(*session_, build_mismatch, {.timeout = 50ms});
  EXPECT_EQ(result.status.code(), StatusCode::kAborted) << result.status.message();
  const auto fail = [](Minitransaction&, const auto&) { return Status(StatusCode::kNotFound, ""); };
  EXPECT_EQ(execute_with_retry(*session_, fail).status.code(), StatusCode::kNotFound);
}

TEST_P(CppApiTest, PipelinedRequestsEachGetTheirResult) {
  constexpr int kRequestCount = 1000;
  // A callback that takes a lock which its submitter holds must not deadlock.
  std::mutex mutex;
  std::set<TransactionId> pending_ids;
  for (int index = 0; index < kRequestCount; ++index) {
    const std::lock_guard lock(mutex);
    pending_ids.insert(session_->execute_async(
        Minitransaction().add(0, 0, 1).add(2, 0, 1), {.ack = Acknowledgment::kEarly},
        [&](const TransactionResult& result) {
          const std::lock_guard callback_lock(mutex);
          EXPECT_TRUE(result.committed);
          EXPECT_EQ(pending_ids.erase(result.transaction_id), 1);
        }));
  }
  wait_until([&] {
    const std::lock_guard lock(mutex);
    return pending_ids.empty();
  });
  EXPECT_TRUE(session_->wait_until_durable(Duration::max()).ok());
  EXPECT_EQ(read_word(2), kRequestCount);
}

TEST_P(CppApiTest, BlockingCallInsideACallbackFailsAndAppliesNothing) {
  std::atomic<bool> is_done = false;
  client_->schedule_callback(0s, [&] {
    const Status status = session_->execute(Minitransaction().add(0, 0, 1)).status;
    EXPECT_EQ(status.code(), StatusCode::kFailedPrecondition);
    EXPECT_THAT(status.message(), HasSubstr("callback"));
    is_done = true;
  });
  wait_until([&] { return is_done.load(); });
  EXPECT_EQ(read_word(0), 0);
}

TEST_P(CppApiTest, InvalidRequestReachesItsCallbackAfterTheCallReturns) {
  static thread_local bool is_submitting = false;
  std::atomic<StatusCode> code = StatusCode::kOk;
  is_submitting = true;
  session_->execute_async(Minitransaction().read(99, 0, 1), {}, [&](const auto& result) {
    EXPECT_FALSE(is_submitting);
    code = result.status.code();
  });
  is_submitting = false;
  wait_until([&] { return code != StatusCode::kOk; });
  EXPECT_EQ(code, StatusCode::kInvalidArgument);
}

TEST_P(CppApiTest, CallbackMayDestroyItsSession) {
  std::unique_ptr<Session> session = client_->create_session();
  std::atomic<int> callback_count = 0;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (int index = 0; index < 10; ++index) {
    session->execute_async(Minitransaction().add(0, 0, 1).add(1, 0, 1), {}, [&](const auto&) {
      const std::lock_guard callback_lock(mutex);
      session.reset();
      ++callback_count;
    });
  }
  lock.unlock();
  wait_until([&] { return callback_count > 0 && read_word(1) == 10; });
  EXPECT_EQ(callback_count, 1);
}

TEST_P(CppApiTest, SessionOfADestroyedClientFails) {
  client_.reset();
  EXPECT_EQ(session_->execute(Minitransaction().read(0, 0, 1)).status.code(),
            StatusCode::kFailedPrecondition);
}

TEST_P(CppApiTest, ChildOfAForkFailsAndLeavesTheParentIntact) {
  const pid_t pid = fork();
  if (pid == 0) {
    const StatusCode code = session_->execute(Minitransaction().add(0, 0, 1)).status.code();
    session_.reset();
    client_.reset();
    _exit(code == StatusCode::kFailedPrecondition ? 0 : 1);
  }
  int wait_status = -1;
  waitpid(pid, &wait_status, 0);
  EXPECT_EQ(wait_status, 0);
  EXPECT_THAT(session_->execute(Minitransaction().read(0, 0, 1)).reads,
              ElementsAre(Bytes(1, '\0')));
}

INSTANTIATE_TEST_SUITE_P(BackgroundThread, CppApiTest, testing::Bool());

}  // namespace
}  // namespace minitx
