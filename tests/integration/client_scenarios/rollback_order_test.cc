// The order of an early result and of the rollback notice that undoes it.
#include <future>
#include <thread>

#include "minitx/c_packed.h"
#include "scenario.h"

namespace minitx {
namespace {

constexpr ExecuteOptions kEarly = {Acknowledgment::kEarly, kTimeout};

// Each test increments the first word of node 0 while its disk is frozen.
class RollbackOrderTest : public testing::Test {
 protected:
  // A node gives early results only for 100 ms after its first unsynced update, which a busy
  // machine can miss. `run_attempt` returns false then.
  void repeat_until_early(const std::function<bool()>& run_attempt) {
    do {
      client_ = connect_client();
      session_ = client_->create_session();
      ASSERT_TRUE(
          session_->execute(Minitransaction().write(0, 0, Bytes(8, '\0')), {.timeout = kTimeout})
              .committed);
    } while (!run_attempt());
  }

  // Returns the first byte of node 0 after its recovery, of which the client then knows.
  char crash_node() {
    request_fault("restart_after_power_loss");
    return client_->create_session()
        ->execute(Minitransaction().read(0, 0, 1), {.timeout = kTimeout})
        .reads.at(0)
        .at(0);
  }

  const Minitransaction increment_ = Minitransaction().add(0, 0, 1);
  std::unique_ptr<Client> client_;
  std::unique_ptr<Session> session_;
};

TEST_F(RollbackOrderTest, QueuedCallbackGetsNoLostResult) {
  repeat_until_early([&] {
    std::promise<void> started;
    std::promise<void> resumed;
    std::promise<TransactionResult> delivered;
    client_->schedule_callback(0s, [&, future = resumed.get_future().share()] {
      started.set_value();
      future.wait();
    });
    started.get_future().wait();
    request_fault("freeze_disk");
    session_->execute_async(increment_, kEarly,
                            [&](const auto& result) { delivered.set_value(result); });
    const TransactionResult received = session_->execute(
        Minitransaction().compare(0, 0, "\1").add(0, 0, 1), {Acknowledgment::kEarly, 1s});
    const char value = crash_node();
    const std::optional<RollbackNotice> notice = session_->get_rollback_notice();
    resumed.set_value();
    const TransactionResult result = delivered.get_future().get();
    client_.reset();
    if (!received.committed) return false;
    EXPECT_EQ(value, 0);
    EXPECT_EQ(result.status.code(), StatusCode::kAborted);
    EXPECT_FALSE(result.committed);
    EXPECT_THAT(notice.value().transaction_ids, testing::ElementsAre(received.transaction_id));
    return true;
  });
}

// No thread reads the failure entry before the callback is due.
TEST_F(RollbackOrderTest, CallbackBehindASlowOneGetsNoLostResult) {
  repeat_until_early([&] {
    std::promise<void> started;
    std::promise<void> resumed;
    std::promise<TransactionResult> delivered;
    request_fault("freeze_disk");
    // Holds the background thread until both callbacks are queued, so that they form one batch.
    std::promise<void> queued;
    client_->schedule_callback(0s, [&, future = queued.get_future().share()] {
      started.set_value();
      future.wait();
    });
    started.get_future().wait();
    client_->schedule_callback(0s, [future = resumed.get_future().share()] { future.wait(); });
    session_->execute_async(increment_, kEarly,
                            [&](const auto& result) { delivered.set_value(result); });
    const bool is_early =
        session_->execute(Minitransaction().compare(0, 0, "\1"), {Acknowledgment::kEarly, 1s})
            .committed;
    queued.set_value();
    request_fault("restart_after_power_loss");
    // The speculation limit must expire, however fast the restart was.
    std::this_thread::sleep_for(200ms);
    resumed.set_value();
    const TransactionResult result = delivered.get_future().get();
    client_.reset();
    EXPECT_TRUE(!is_early || result.status.code() == StatusCode::kAborted) << result.committed;
    return is_early;
  });
}

TEST_F(RollbackOrderTest, OldEarlyResultIsDeliveredOnceItIsDurable) {
  repeat_until_early([&] {
    std::promise<void> started;
    std::promise<void> resumed;
    std::promise<TransactionResult> delivered;
    client_->schedule_callback(0s, [&, future = resumed.get_future().share()] {
      started.set_value();
      future.wait();
    });
    started.get_future().wait();
    request_fault("freeze_disk");
    session_->execute_async(increment_, kEarly,
                            [&](const auto& result) { delivered.set_value(result); });
    const bool is_early =
        session_->execute(Minitransaction().compare(0, 0, "\1"), {Acknowledgment::kEarly, 1s})
            .committed;
    std::this_thread::sleep_for(200ms);
    resumed.set_value();
    std::future<TransactionResult> future = delivered.get_future();
    EXPECT_EQ(future.wait_for(100ms), std::future_status::timeout);
    request_fault("heal_disk");
    const TransactionResult result = future.get();
    client_.reset();
    EXPECT_TRUE(!is_early || (result.committed && result.durable)) << result.status.message();
    return is_early;
  });
}

TEST_F(RollbackOrderTest, NoticeFollowsTheRunningCallback) {
  repeat_until_early([&] {
    std::promise<void> started;
    std::promise<void> resumed;
    request_fault("freeze_disk");
    const TransactionId id = session_->execute_async(
        increment_, kEarly, [&, future = resumed.get_future().share()](const auto&) {
          started.set_value();
          future.wait();
        });
    const bool is_early = started.get_future().wait_for(1s) == std::future_status::ready;
    const char value = crash_node();
    if (is_early) {
      EXPECT_EQ(value, 0);
      EXPECT_FALSE(session_->get_rollback_notice());
      EXPECT_EQ(session_->wait_until_durable(10ms).code(), StatusCode::kTimeout);
      EXPECT_EQ(session_->execute(increment_).status.code(), StatusCode::kAborted);
    }
    resumed.set_value();
    if (is_early) {
      EXPECT_EQ(session_->wait_until_durable(kTimeout).code(), StatusCode::kRollback);
      EXPECT_THAT(session_->get_rollback_notice().value().transaction_ids,
                  testing::ElementsAre(id));
    }
    client_.reset();
    return is_early;
  });
}

// A packed call stands for a blocked thread that is not scheduled until another has handled the
// notice.
TEST_F(RollbackOrderTest, BlockedThreadGetsNoLostResult) {
  repeat_until_early([&] {
    constexpr uint64_t kTimeoutMicroseconds = kTimeout / 1us;
    minitx_client_t* client = nullptr;
    minitx_session_t* session = nullptr;
    minitx_client_connect(std::getenv("MINITX_CLUSTER"), kTimeoutMicroseconds, &client, nullptr);
    minitx_session_create(client, nullptr, nullptr, nullptr, &session, nullptr);
    const auto start_increment = [&](char ack, uint64_t timeout_us, uint64_t wait_us) {
      const Bytes request = pack_increment(ack, timeout_us);
      return minitx_call_start(session, request.data(), request.size(), wait_us);
    };
    const auto finish_call = [](minitx_call_t* call) {
      while (call->reply == nullptr) minitx_call_wait(call, kTimeoutMicroseconds);
      const auto code = static_cast<minitx_code_t>(call->reply[0]);
      minitx_call_destroy(call);
      return code;
    };
    EXPECT_EQ(finish_call(start_increment(MINITX_ACK_DURABLE, kTimeoutMicroseconds, 0)), MINITX_OK);
    request_fault("freeze_disk");
    minitx_call_t* call = start_increment(MINITX_ACK_EARLY, kTimeoutMicroseconds, 0);
    const bool is_early = call->reply == nullptr &&
                          finish_call(start_increment(MINITX_ACK_EARLY, 1'000'000, 0)) == MINITX_OK;
    crash_node();
    if (is_early) {
      EXPECT_EQ(minitx_session_wait_until_durable(session, kTimeoutMicroseconds, nullptr),
                MINITX_ROLLBACK);
    }
    const minitx_code_t code = finish_call(call);
    EXPECT_TRUE(!is_early || code == MINITX_ABORTED) << "code=" << code;
    minitx_session_destroy(session);
    minitx_client_destroy(client);
    return is_early;
  });
}

}  // namespace
}  // namespace minitx
