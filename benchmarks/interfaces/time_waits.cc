// Measures waits for a change: the wake-up latency in C++ and C, and a writer's latency beside many
// waiters. It uses the first MiB of node 0.
//
// Usage: time_waits CLUSTER_FILE [CLIENT_COUNT [WAITER_COUNT]]
#include <atomic>
#include <future>
#include <thread>

#include "measurement.h"
#include "minitx/c.h"
#include "minitx/client.h"

namespace minitx {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kWordBytes = 8;
constexpr int kWakeUpCount = 500;
constexpr int kWriteCount = 1000;
constexpr Duration kWriteInterval = 2ms;

void increment_word(Session& session) {
  require_ok(session.execute(Minitransaction().add(0, 0, 1)).status);
}

Bytes read_word(Session& session, uint64_t offset) {
  const TransactionResult result = session.execute(Minitransaction().read(0, offset, kWordBytes));
  require_ok(result.status);
  return result.reads[0];
}

std::string format_quantiles(std::vector<Duration>& samples) {
  return fmt::format("p50 {:.0f} us, p99 {:.0f} us", to_microseconds(select_quantile(samples, 0.5)),
                     to_microseconds(select_quantile(samples, 0.99)));
}

// Both latencies start when the write does. `wait_for_change` returns whether the word changed.
void time_wake_ups(const char* name, Session& writer,
                   const std::function<bool(ByteView expected)>& wait_for_change) {
  std::vector<Duration> write_latencies;
  std::vector<Duration> wake_up_latencies;
  for (int index = 0; index < kWakeUpCount; ++index) {
    auto wake_up_time = std::async(std::launch::async, [&, expected = read_word(writer, 0)] {
      MINITX_CHECK(wait_for_change(expected), "the wait missed a change");
      return Clock::now();
    });
    std::this_thread::sleep_for(kWriteInterval);
    const Clock::time_point start_time = Clock::now();
    increment_word(writer);
    write_latencies.push_back(Clock::now() - start_time);
    wake_up_latencies.push_back(wake_up_time.get() - start_time);
  }
  fmt::print("{}: write {}; wake-up {}\n", name, format_quantiles(write_latencies),
             format_quantiles(wake_up_latencies));
}

// Waits that start again as soon as they end.
class Waiters {
 public:
  Waiters(const std::vector<std::unique_ptr<Client>>& clients, size_t waiter_count,
          bool shares_word) {
    for (const auto& client : clients) sessions_.push_back(client->create_session());
    for (size_t index = 0; index < waiter_count; ++index) {
      Session& session = *sessions_[index % sessions_.size()];
      const uint64_t offset = shares_word ? 0 : (index + 1) * kWordBytes;
      start_wait(session, offset, read_word(session, offset));
    }
  }

  uint64_t get_wake_up_count() const { return wake_up_count_; }

 private:
  void start_wait(Session& session, uint64_t offset, ByteView expected) {
    session.wait_for_change_async(0, offset, expected, {.timeout = 1h},
                                  [=, this, &session](const TransactionResult& result) {
                                    require_ok(result.status);
                                    MINITX_CHECK(result.changed, "offset={}", offset);
                                    ++wake_up_count_;
                                    start_wait(session, offset, result.reads[0]);
                                  });
  }

  std::atomic<uint64_t> wake_up_count_ = 0;
  std::vector<std::unique_ptr<Session>> sessions_;
};

// The writes do not wait for each other, and each latency starts at the write's scheduled time.
void time_writer(const char* name, Session& writer, const Waiters& waiters) {
  std::vector<Duration> latencies;
  std::promise<void> completion;
  const uint64_t start_count = waiters.get_wake_up_count();
  const Clock::time_point start_time = Clock::now();
  for (int index = 0; index < kWriteCount; ++index) {
    const Clock::time_point scheduled_time = start_time + index * kWriteInterval;
    std::this_thread::sleep_until(scheduled_time);
    writer.execute_async(Minitransaction().add(0, 0, 1), {},
                         [&, scheduled_time](const TransactionResult& result) {
                           require_ok(result.status);
                           latencies.push_back(Clock::now() - scheduled_time);
                           if (latencies.size() == kWriteCount) completion.set_value();
                         });
  }
  completion.get_future().wait();
  fmt::print("{}: write {}; {:.0f} wake-ups/s\n", name, format_quantiles(latencies),
             (waiters.get_wake_up_count() - start_count) / to_seconds(Clock::now() - start_time));
}

void run_benchmark(const char* cluster_file, size_t client_count, size_t waiter_count) {
  const auto writer_client = require_value(Client::connect(cluster_file));
  const auto writer = writer_client->create_session();
  std::vector<std::unique_ptr<Client>> clients;
  while (clients.size() < client_count)
    clients.push_back(require_value(Client::connect(cluster_file)));

  const auto session = clients[0]->create_session();
  time_wake_ups("C++", *writer, [&](ByteView expected) {
    return session->wait_for_change(0, 0, expected).changed;
  });
  minitx_client_t* c_client = nullptr;
  minitx_session_t* c_session = nullptr;
  MINITX_CHECK(minitx_client_connect(cluster_file, 10s / 1us, &c_client, nullptr) == MINITX_OK &&
                   minitx_session_create(c_client, nullptr, nullptr, nullptr, &c_session,
                                         nullptr) == MINITX_OK,
               "cannot connect");
  time_wake_ups("C", *writer, [&](ByteView expected) {
    const std::unique_ptr<minitx_result_t, decltype(&minitx_result_destroy)> result(
        minitx_session_wait_for_change(c_session, 0, 0, expected.data(), nullptr, kWordBytes,
                                       10s / 1us),
        minitx_result_destroy);
    return minitx_result_is_changed(result.get()) != 0;
  });
  minitx_session_destroy(c_session);
  minitx_client_destroy(c_client);

  for (int round = 0; round < 3; ++round) {
    time_writer("no waiter", *writer, Waiters(clients, 0, false));
    time_writer("waiters on the next words", *writer, Waiters(clients, waiter_count, false));
    const Waiters waiters(clients, waiter_count, true);
    const Clock::time_point start_time = Clock::now();
    increment_word(*writer);
    while (waiters.get_wake_up_count() < waiter_count) std::this_thread::sleep_for(100us);
    fmt::print("one write woke all in {:.0f} ms\n", to_seconds(Clock::now() - start_time) * 1e3);
    time_writer("waiters on the written word", *writer, waiters);
  }
}

}  // namespace
}  // namespace minitx

int main(int argument_count, char** arguments) {
  if (argument_count < 2) {
    fmt::print(stderr, "usage: time_waits CLUSTER_FILE [CLIENT_COUNT [WAITER_COUNT]]\n");
    return EXIT_FAILURE;
  }
  minitx::run_benchmark(arguments[1],
                        argument_count > 2 ? std::max(std::atoi(arguments[2]), 1) : 400,
                        argument_count > 3 ? std::atoi(arguments[3]) : 4000);
}
