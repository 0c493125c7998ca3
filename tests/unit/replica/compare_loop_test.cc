// Compare loops of several clients on one range, with the production client.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class CompareLoopTest : public TestCluster {
 protected:
  struct Client {
    Client(SimulatedWorld& world, const ClusterConfig& config, size_t index)
        : process(world, "client" + std::to_string(index)), coordinator(config, process, process) {}
    SimulatedProcess process;
    Coordinator coordinator;
    SessionId session_id = coordinator.create_session({});
    Timer timer{process};
    ExecuteOptions options;
    Bytes known_bytes;  // From the last failed compare.
    uint64_t commit_count = 0;
  };
  using TransactionBuilder = Minitransaction (*)(const Bytes& known_bytes);

  explicit CompareLoopTest(size_t node_count = 1) { start_cluster(1, node_count); }

  Client& add_client(size_t range_bytes) {
    Client& client = clients_.emplace_back(world_, config_, clients_.size());
    client.known_bytes.resize(range_bytes);
    return client;
  }

  void run_loop(Client& client, TransactionBuilder build_transaction, Duration delay = {}) {
    client.coordinator.execute(
        client.session_id, build_transaction(client.known_bytes), client.options,
        [this, &client, build_transaction, delay](const TransactionResult& result) {
          attempt_count_ += result.attempt_count;
          commit_count_ += result.committed;
          client.commit_count += result.committed;
          if (!result.failed_compares.empty())
            client.known_bytes = result.failed_compares[0].actual;
          client.timer.start_after(delay, [this, &client, build_transaction, delay] {
            run_loop(client, build_transaction, delay);
          });
        });
  }

  std::deque<Client> clients_;
  uint64_t attempt_count_ = 0;
  uint64_t commit_count_ = 0;
};

Minitransaction claim_first_clear_bit(const Bytes& bitmap) {
  const Bytes zeros(bitmap.size(), '\0');
  Bytes mask = zeros;
  const size_t index = bitmap.find_first_not_of('\xff');
  mask.at(index) = static_cast<char>(1 << std::countr_one(static_cast<uint8_t>(bitmap.at(index))));
  return Minitransaction().compare(0, 0, zeros, mask).write(0, 0, mask, mask);
}

Minitransaction validate_word(const Bytes& word) { return Minitransaction().compare(0, 0, word); }

Minitransaction increment_word(const Bytes& word) {
  return Minitransaction().compare(0, 0, word).write(0, 0, encode(*decode<uint64_t>(word) + 1));
}

TEST_F(CompareLoopTest, ClientWhoseWallClockIsAheadGetsItsShare) {
  for (int count = 0; count < 12; ++count) run_loop(add_client(8), increment_word);
  world_.run_for(100ms);
  Client& client = add_client(8);
  client.process.step_wall_clock(1h);
  run_loop(client, increment_word);
  commit_count_ = 0;
  world_.run_for(1s);
  EXPECT_GT(client.commit_count, commit_count_ / clients_.size() / 3);
}

TEST_F(CompareLoopTest, MaskedClaimsOfAHotBitmapNeedFewAttempts) {
  for (int count = 0; count < 32; ++count) run_loop(add_client(128), claim_first_clear_bit);
  wait_until([&] { return commit_count_ >= 500; });
  EXPECT_LT(attempt_count_, 4 * commit_count_);
}

TEST_F(CompareLoopTest, ValidatingClientsDoNotStopUpdates) {
  constexpr Duration kValidationInterval = 15ms;
  for (int count = 0; count < 64; ++count)
    run_loop(add_client(8), validate_word, kValidationInterval);
  for (int count = 0; count < 200; ++count) ASSERT_LT(increment_counter(), 4 * kValidationInterval);
}

TEST_F(CompareLoopTest, ValidatingUpdatesOfOtherBytesDoNotStopUpdates) {
  constexpr Duration kValidationInterval = 15ms;
  const auto validate_and_add = [](const Bytes& word) { return validate_word(word).add(0, 64, 1); };
  for (int count = 0; count < 32; ++count)
    run_loop(add_client(8), validate_and_add, kValidationInterval);
  for (int count = 0; count < 200; ++count) ASSERT_LT(increment_counter(), 4 * kValidationInterval);
}

TEST_F(CompareLoopTest, ValidatingCompareAndWritesOfOtherBytesDoNotStopUpdates) {
  constexpr Duration kValidationInterval = 15ms;
  const auto validate_and_write = [](const Bytes& word) {
    return validate_word(word).compare(0, 64, Bytes(8, 0)).write(0, 64, Bytes(8, 0));
  };
  for (int count = 0; count < 32; ++count)
    run_loop(add_client(8), validate_and_write, kValidationInterval);
  Duration max_latency{};
  for (int count = 0; count < 200; ++count)
    max_latency = std::max(max_latency, increment_counter());
  EXPECT_LT(max_latency, 4 * kValidationInterval);
}

TEST_F(CompareLoopTest, ChangeOfAComparedHeaderStartsNoAbortStorm) {
  uint64_t failure_count = 0;
  std::function<void(Client&)> execute_next = [&](Client& client) {
    const Bytes word = client.known_bytes.substr(8);
    client.coordinator.execute(client.session_id,
                               Minitransaction()
                                   .compare(0, 0, client.known_bytes.substr(0, 8))
                                   .compare(0, 64, word)
                                   .write(0, 64, encode(*decode<uint64_t>(word) + 1)),
                               {}, [&](const TransactionResult& result) {
                                 ++(result.committed ? commit_count_ : failure_count);
                                 for (const FailedCompare& failure : result.failed_compares) {
                                   client.known_bytes.replace(size_t{8} * failure.index, 8,
                                                              failure.actual);
                                 }
                                 client.timer.start_after(0ns, [&] { execute_next(client); });
                               });
  };
  for (int count = 0; count < 32; ++count) execute_next(add_client(16));
  for (uint64_t round = 1; round <= 10; ++round) {
    increment_counter();
    wait_until([&] { return commit_count_ >= 100 * round; });
  }
  EXPECT_LT(failure_count, 3 * commit_count_);
}

TEST_F(CompareLoopTest, UnusedReservationsAbortFewRequestsOfALiveClient) {
  Client& client = add_client(8);
  std::deque<Timer> timers;
  std::map<SessionId, uint64_t> known_words;
  uint64_t call_count = 0;
  std::function<void(SessionId, Timer&)> execute_once = [&](SessionId session_id, Timer& timer) {
    client.coordinator.execute(
        session_id, increment_word(encode(known_words[session_id])), {},
        [&, session_id](const TransactionResult& result) {
          ++call_count;
          attempt_count_ += result.attempt_count;
          if (!result.failed_compares.empty())
            known_words[session_id] = *decode<uint64_t>(result.failed_compares[0].actual);
          timer.start_after(30ms, [&, session_id] { execute_once(session_id, timer); });
        });
  };
  for (int count = 0; count < 128; ++count) {
    execute_once(client.coordinator.create_session({}), timers.emplace_back(client.process));
  }
  world_.run_for(5s);
  EXPECT_LT(attempt_count_, 3 * call_count);
}

Minitransaction increment_two_words(const Bytes& word) {
  const Bytes next = encode(*decode<uint64_t>(word) + 1);
  return Minitransaction()
      .compare(0, 0, word)
      .write(0, 0, next)
      .compare(1, 0, word)
      .write(1, 0, next);
}

class TwoNodeCompareLoopTest : public CompareLoopTest {
 protected:
  TwoNodeCompareLoopTest() : CompareLoopTest(2) {}
};

TEST_F(TwoNodeCompareLoopTest, LoopThatModifiesAnotherContendedRangeGetsItsShare) {
  for (int count = 0; count < 6; ++count) run_loop(add_client(8), increment_two_words);
  world_.run_for(100ms);
  Client& client = add_client(8);
  run_loop(client,
           [](const Bytes& word) { return Minitransaction().compare(1, 0, word).add(0, 0, 0); });
  commit_count_ = 0;
  world_.run_for(1s);
  EXPECT_GT(client.commit_count, commit_count_ / clients_.size() / 10);
}

TEST_F(CompareLoopTest, DurableLoopThatReadsBeforeEachRetryGetsCommitsBesideEarlyLoops) {
  get_replica(0).disk.get_options().sync_latency = {1500us, 1500us};
  for (int count = 0; count < 5; ++count) {
    Client& client = add_client(8);
    client.options.ack = Acknowledgment::kEarly;
    run_loop(client, increment_word);
  }
  world_.run_for(100ms);
  int commit_count = 0;
  for (int count = 0; count < 60; ++count) {
    commit_count += execute(increment_word(encode(read_counter()))).committed;
  }
  EXPECT_GE(commit_count, 10);
}

}  // namespace
}  // namespace minitx
