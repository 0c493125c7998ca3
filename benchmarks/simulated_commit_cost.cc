// The message and log bytes of an update, under the production code in simulated time. The run is
// deterministic, so callgrind at two values of --updates also gives the instructions per update.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <random>

#include "base/errors.h"
#include "replica/replication_messages.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

constexpr size_t kReplicaCount = 3;
constexpr size_t kValueBytes = 128;
constexpr uint64_t kWarmUpUpdateCount = 2000;

struct LoadOptions {
  NodeId node_count = 8;
  NodeId participant_count = 2;
  uint64_t session_count = 16;
  uint64_t update_count = 4000;
  bool is_early = false;
};

class CommitLoad final : public TestCluster {
 public:
  explicit CommitLoad(const LoadOptions& options) : options_(options) {}

  void TestBody() override {
    replica_options_ = {};
    start_cluster(kReplicaCount, options_.node_count);
    for (uint64_t index = 0; index < options_.session_count; ++index) {
      start_update(coordinator_->create_session({}));
    }
    run_updates(kWarmUpUpdateCount);
    world_.get_network().add_observer([this](const MessageEvent& event) { count_message(event); });
    run_updates(options_.update_count);
    const auto divisor = static_cast<double>(commit_count_);
    fmt::print("per update: messages={:.2f} message_bytes={:.0f} log_bytes={:.0f}\n",
               message_count_ / divisor, message_bytes_ / divisor,
               batch_bytes_ / divisor / (kReplicaCount - 1));
  }

 private:
  void start_update(SessionId session_id) {
    Minitransaction update;
    const NodeId first_node_id = random_() % options_.node_count;
    for (NodeId index = 0; index < options_.participant_count; ++index) {
      // The nested draw favors the low keys.
      const uint64_t key_count = 1 + random_() % (kNodeBytes / kValueBytes);
      update.write((first_node_id + index) % options_.node_count,
                   random_() % key_count * kValueBytes, Bytes(kValueBytes, 'x'));
    }
    coordinator_->execute(session_id, update,
                          {options_.is_early ? Acknowledgment::kEarly : Acknowledgment::kDurable},
                          [this, session_id](const TransactionResult& result) {
                            MINITX_CHECK(result.committed, "{}", result.status.message());
                            ++commit_count_;
                            start_update(session_id);
                          });
  }

  void run_updates(uint64_t update_count) {
    commit_count_ = 0;
    world_.run_until([&] { return commit_count_ >= update_count; }, 1h);
  }

  // Replication messages count only toward the log bytes.
  void count_message(const MessageEvent& event) {
    if (event.is_delivery || get_message_type(event.data) == AppendReply::kType) return;
    if (const std::optional<Append> append = decode_message<Append>(event.data)) {
      batch_bytes_ += append->data.size();
    } else {
      ++message_count_;
      message_bytes_ += event.data.size();
    }
  }

  const LoadOptions options_;
  std::mt19937_64 random_{options_.node_count};
  uint64_t commit_count_ = 0;
  uint64_t message_count_ = 0;
  uint64_t message_bytes_ = 0;
  uint64_t batch_bytes_ = 0;
};

}  // namespace
}  // namespace minitx

int main(int argument_count, char** arguments) {
  minitx::LoadOptions options;
  CLI::App app("Measures the message and log bytes of an update in simulated time");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.node_count)->check(CLI::Range(1, 200));
  app.add_option("--participants", options.participant_count)->check(CLI::Range(1, 200));
  app.add_option("--sessions", options.session_count)->check(CLI::Range(1, 10'000));
  app.add_option("--updates", options.update_count)->check(CLI::Range(1, 1'000'000));
  app.add_flag("--early", options.is_early, "Asks for early acknowledgments");
  CLI11_PARSE(app, argument_count, arguments);
  if (options.participant_count > options.node_count) {
    return app.exit(CLI::ValidationError("--participants", "must not exceed --nodes"));
  }
  minitx::CommitLoad(options).TestBody();
}
