#include "faulty_client.h"

#include <algorithm>
#include <utility>

namespace minitx::fs {

// The library uses only the asynchronous methods, and takes a transaction's id from its result.
class FaultyClient::FaultySession : public Session {
 public:
  FaultySession(FaultyClient& client, std::unique_ptr<Session> session)
      : client_(client), session_(std::move(session)) {}

  TransactionId execute_async(const Minitransaction& items, const ExecuteOptions& options,
                              ResultCallback callback) override {
    if (client_.is_killed()) {
      client_.schedule_callback({}, bind_to_session([callback] {
                                  callback({.status = {StatusCode::kInvalidArgument, "killed"}});
                                }));
      return 0;
    }
    const auto is_unreachable = [this](const Minitransaction::Item& item) {
      return client_.unreachable_node_ids.contains(item.node_id);
    };
    if (std::ranges::any_of(items.get_items(), is_unreachable)) {
      client_.schedule_callback(std::chrono::milliseconds(10), bind_to_session([callback] {
                                  callback({.status = {StatusCode::kAborted, "unreachable"}});
                                }));
      return 0;
    }
    --client_.remaining_count_;
    if (client_.on_execute) client_.on_execute(items, options);
    const auto deliver = [this, callback](const TransactionResult& result) {
      client_.run_unless_paused(bind_to_session([=] { callback(result); }));
    };
    client_.run_unless_paused(
        bind_to_session([=, this] { session_->execute_async(items, options, deliver); }));
    return 0;
  }
  void get_outcome_async(TransactionId id, Duration timeout, ResultCallback callback) override {
    if (!client_.drops_outcome_queries)
      session_->get_outcome_async(id, timeout, std::move(callback));
  }
  void wait_until_durable_async(Duration timeout, StatusCallback callback) override {
    session_->wait_until_durable_async(timeout, std::move(callback));
  }
  std::optional<RollbackNotice> get_rollback_notice() override {
    return session_->get_rollback_notice();
  }
  Status acknowledge_rollback(FailureEpoch failure_epoch) override {
    return session_->acknowledge_rollback(failure_epoch);
  }

  TransactionResult execute(const Minitransaction&, const ExecuteOptions&) override {
    std::abort();
  }
  Status wait_until_durable(Duration) override { std::abort(); }
  TransactionResult get_outcome(TransactionId, Duration) override { std::abort(); }

 private:
  // The result does nothing once this session is destroyed.
  std::function<void()> bind_to_session(std::function<void()> action) {
    return [action = std::move(action), session = std::weak_ptr(session_)] {
      if (!session.expired()) action();
    };
  }

  FaultyClient& client_;
  std::shared_ptr<Session> session_;
};

std::unique_ptr<Session> FaultyClient::create_session(SessionOptions options) {
  return std::make_unique<FaultySession>(*this, cluster_.create_session(std::move(options)));
}

void FaultyClient::run_unless_paused(std::function<void()> action) {
  if (!is_paused_) return action();
  delayed_actions_.push_back(std::move(action));
}

void FaultyClient::resume() {
  is_paused_ = false;
  for (std::function<void()>& action : std::exchange(delayed_actions_, {})) {
    schedule_callback({}, std::move(action));
  }
}

}  // namespace minitx::fs
