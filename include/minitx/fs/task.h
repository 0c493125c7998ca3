// The coroutine type of the file-system library.
//
// A Task does nothing until it is awaited or started. `co_await task` yields its value; if the task
// fails, the awaiting coroutine ends at that point with the same error, and its local variables are
// destroyed as usual, before its caller continues. `co_await task.capture()` yields a Result
// instead.
#pragma once

#include <coroutine>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <optional>
#include <utility>
#include <vector>

#include "minitx/fs/result.h"
#include "minitx/types.h"

// The SLP vectorizer of g++ 12 miscompiles some loops in coroutines. This turns it off for the rest
// of the translation unit, whatever options the application's build passes.
#if defined(__GNUC__) && !defined(__clang__)
#pragma GCC optimize("no-tree-slp-vectorize")
#endif

namespace minitx::fs {

// What a task, and the tasks that it awaits, sent to the cluster.
struct Trace {
  // The sum of TransactionResult::attempt_count over all minitransactions, reads included.
  uint32_t exchange_count = 0;
  // Why an operation took more than one.
  uint32_t cache_miss_count = 0;
  uint32_t stale_cache_count = 0;
  uint32_t slot_collision_count = 0;
  uint32_t bitmap_collision_count = 0;
  // The distinct participants of the last minitransaction.
  std::vector<NodeId> node_ids;
};

class Cancellation;

namespace internal {

void* allocate_frame(size_t size);
// Any thread may free a frame. `size` is that of the allocation.
void free_frame(void* frame, size_t size) noexcept;

struct PromiseBase {
  // NOLINTNEXTLINE(misc-new-delete-overloads): the matching operator delete takes the size.
  static void* operator new(size_t size) { return allocate_frame(size); }
  static void operator delete(void* frame, size_t size) noexcept { free_frame(frame, size); }

  // Passes control, or the error, to the awaiting coroutine, which may destroy this promise.
  void finish() {
    is_finished = true;
    if (error.number != 0) {
      fail(std::move(error));
    } else if (continuation) {
      continuation.resume();
    }
  }
  // Destroys the suspended coroutine, and then passes `failure` to the awaiting one.
  void fail(Error failure) {
    const std::coroutine_handle<> awaiting = continuation;
    PromiseBase* const receiver = error_receiver;
    Error* const output = error_output;
    std::exchange(*owner, {}).destroy();
    if (receiver != nullptr) return receiver->fail(std::move(failure));
    if (output != nullptr) *output = std::move(failure);
    if (awaiting) awaiting.resume();
  }

  // The handle in the Task of this coroutine.
  std::coroutine_handle<>* owner = nullptr;
  Error* error_output = nullptr;
  Error error;
  bool is_finished = false;
  Trace* trace = nullptr;
  Cancellation* cancellation = nullptr;
  // Both stay null if the coroutine finishes without suspending, so that a loop over such
  // coroutines does not grow the stack.
  std::coroutine_handle<> continuation;
  PromiseBase* error_receiver = nullptr;
};

// A coroutine that starts at once and destroys itself.
struct DetachedCoroutine {
  struct promise_type : PromiseBase {
    DetachedCoroutine get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

}  // namespace internal

template <typename T = Done>
class [[nodiscard]] Task {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct promise_type : internal::PromiseBase {
    struct FinalAwaiter : std::suspend_always {
      void await_suspend(Handle handle) noexcept { handle.promise().finish(); }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void return_value(T result) { value = std::move(result); }
    // Precondition: failure.number != 0.
    void return_value(const Error& failure) { error = failure; }
    void unhandled_exception() { std::terminate(); }

    std::optional<T> value;
  };

  template <bool kCapturesError>
  struct Awaiter : std::suspend_always {
    template <typename Promise>
    bool await_suspend(std::coroutine_handle<Promise> awaiting) {
      promise_type& promise = task->get_promise();
      if (promise.trace == nullptr) promise.trace = awaiting.promise().trace;
      if (promise.cancellation == nullptr) promise.cancellation = awaiting.promise().cancellation;
      promise.error_output = &error;
      task->handle_.resume();
      if (!task->is_finished()) {
        promise.continuation = awaiting;
        if (!kCapturesError) promise.error_receiver = &awaiting.promise();
        return true;
      }
      if (kCapturesError || task->handle_) return false;
      awaiting.promise().fail(std::move(error));
      return true;
    }
    auto await_resume() {
      if constexpr (kCapturesError) {
        return task->handle_ ? Result<T>(*std::move(task->get_promise().value))
                             : Result<T>(std::move(error));
      } else {
        return *std::move(task->get_promise().value);
      }
    }

    Task* task;
    Error error;
  };

  Task(Task&& other) noexcept : Task(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  Awaiter<false> operator co_await() { return {{}, this, {}}; }
  Awaiter<true> capture() { return {{}, this, {}}; }

  // Adds this task's minitransactions to `trace`, which must outlive the task.
  Task record_trace(Trace& trace) && {
    get_promise().trace = &trace;
    return std::move(*this);
  }

  // For the library's own use. `cancellation` covers the tasks that this one awaits, and must
  // outlive it.
  Task attach_cancellation(Cancellation& cancellation) && {
    get_promise().cancellation = &cancellation;
    return std::move(*this);
  }

  // Runs the task up to its first wait. The task stays owned by this object, and its result is
  // discarded.
  void start() { handle_.resume(); }
  bool is_finished() const { return !handle_ || get_promise().is_finished; }

 private:
  explicit Task(std::coroutine_handle<> handle) : handle_(handle) {
    if (handle_) get_promise().owner = &handle_;
  }

  promise_type& get_promise() const { return Handle::from_address(handle_.address()).promise(); }

  // Null after a failure.
  std::coroutine_handle<> handle_;
};

// Runs `task` and passes its Result to `callback`, which may happen inside this call. The task's
// parameters and local variables are destroyed first.
template <typename T, typename Callback>
internal::DetachedCoroutine start_task(Task<T> task, Callback callback) {
  std::optional<Task<T>> running(std::move(task));
  Result<T> result = co_await running->capture();
  running.reset();
  callback(std::move(result));
}

}  // namespace minitx::fs
