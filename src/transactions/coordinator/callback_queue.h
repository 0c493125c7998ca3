// Runs the callbacks of a client's sessions in order, outside the protocol logic.
#pragma once

#include <utility>
#include <vector>

#include "minitx/session_options.h"
#include "protocol/transaction_messages.h"

namespace minitx {

class CallbackQueue {
 public:
  // A callback is dropped if `is_session_open` rejects its session just before the call.
  CallbackQueue(Scheduler& scheduler, absl::AnyInvocable<bool(SessionId)> is_session_open)
      : is_session_open_(std::move(is_session_open)), timer_(scheduler) {}

  void post_result(SessionId session_id, ResultCallback callback, TransactionResult&& result) {
    entries_.push_back({session_id, std::move(callback), std::move(result)});
    if (!timer_.is_pending()) timer_.defer([this] { run_callbacks(); });
  }

  template <typename Argument, typename Callback>
  void post_call(SessionId session_id, Callback callback, Argument argument) {
    post_result(session_id,
                [callback = std::move(callback),
                 argument = std::move(argument)](const TransactionResult&) { callback(argument); },
                {});
  }

 private:
  struct Entry {
    SessionId session_id;
    ResultCallback callback;
    TransactionResult result;
  };

  void run_callbacks() {
    running_entries_.swap(entries_);
    for (Entry& entry : running_entries_) {
      if (is_session_open_(entry.session_id)) entry.callback(std::move(entry.result));
    }
    running_entries_.clear();
  }

  absl::AnyInvocable<bool(SessionId)> is_session_open_;
  Timer timer_;
  std::vector<Entry> entries_;
  std::vector<Entry> running_entries_;
};

}  // namespace minitx
