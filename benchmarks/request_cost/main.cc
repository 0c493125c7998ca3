// Measures the CPU time of a primary's request path and of a follower's replay, without the kernel,
// the transport and the replication. Every run executes the same instructions. To count them:
//
//   valgrind --tool=callgrind --toggle-collect='*measure_primary_pass*' request_cost
#include <CLI/CLI.hpp>

#include "base/zero_runs.h"
#include "coordinator/transaction_plan.h"
#include "request_cost/environment.h"
#include "request_cost/workload.h"
#include "storage/memory_image.h"

namespace minitx::request_cost {
namespace {

struct Copy {
  Copy(NodeId node_id, ByteView bytes) : state(node_id, image) {
    image.reset({.image_bytes = bytes.size(), .chunk_bytes = kMaxChunkBytes});
    // A file system leaves its nodes sparse, and so in small pages.
    for (size_t offset = 0; offset < bytes.size(); offset += 4096) {
      image.write(offset, bytes.substr(offset, 4096));
    }
  }

  MemoryImage image{[](uint32_t) {}};
  NodeState state;
};

struct Node final : ConnectionHandler {
  Node(World& world, NodeId node_id, const ClusterConfig& config, const FailureLog& failure_log,
       ByteView bytes)
      : process(world),
        log(world),
        copy(node_id, bytes),
        participant(node_id, config, failure_log, copy.state, log, process, process) {
    require_value(
        process.listen(config.nodes[node_id].replicas[0].address, [this](auto connection) {
          connection->set_handler(*this);
          new_connections.push_back(std::move(connection));
        }));
  }

  // The Hello messages arrive in the order of their connections.
  void handle_message(ByteView message) override {
    participant.accept_connection(std::move(new_connections.front()),
                                  decode_message<Hello>(message).value());
    new_connections.pop_front();
  }
  void handle_close(const Status& /*reason*/) override {}
  size_t run_pass() {
    log.start_pass();
    participant.handle_log_progress();
    return process.run_pass();
  }

  Process process;
  PipelinedLog log;
  Copy copy;
  Participant participant;
  std::deque<std::unique_ptr<Connection>> new_connections;
};

class Client final : private LinkObserver {
 public:
  Client(ClientId client_id, const ClusterConfig& config, const FailureLog& failure_log,
         Process& process, Workload& workload)
      : client_id_(client_id),
        process_(process),
        workload_(workload),
        links_({.sender_id = client_id}, config.nodes, durability_, process, process, *this) {
    durability_.append_failure_entries(failure_log.get_entries_after(0));
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
      links_.get_link(node_id).probe_primary();
    }
  }

  void start_attempts(size_t depth) {
    while (attempts_.size() < depth) start_attempt();
  }
  uint64_t get_commit_count() const { return commit_count_; }

 private:
  struct Attempt {
    NodeId participant_count = 0;
    VoteTally tally;
    Bytes expected_reads;  // Only node 0 is checked.
  };

  void start_attempt() {
    Attempt& attempt = attempts_[++prepare_.sequence];
    workload_.draw_transaction(transaction_);
    for (const Minitransaction::Item& item : transaction_.get_items()) {
      if (item.kind != ItemKind::kRead || item.node_id != 0) continue;
      attempt.expected_reads += workload_.get_image().substr(item.offset, item.length);
    }
    require_ok(plan_.assign_transaction(transaction_, links_.get_nodes()));
    attempt.participant_count = plan_.get_shares().size();
    attempt.tally.reset({client_id_, prepare_.sequence}, attempt.participant_count);
    prepare_.start_time = process_.get_wall_time();
    prepare_.is_update = plan_.is_update();
    prepare_.confirmation.end_sequence = attempts_.begin()->first;
    prepare_.participants.clear();
    for (NodeId node_id = 0; node_id < attempt.participant_count; ++node_id) {
      prepare_.participants.push_back({node_id, links_.get_link(node_id).get_token()});
    }
    for (const TransactionPlan::Share& share : plan_.get_shares()) {
      plan_.fill_prepare(share, prepare_);
      links_.get_link(share.node_id).send(prepare_);
    }
  }

  void handle_reply(NodeId node_id, Reply& reply) override {
    const auto found = attempts_.find(reply.attempt_id.sequence);
    if (found == attempts_.end()) return;
    Attempt& attempt = found->second;
    if (reply.verdict <= Verdict::kCommitted) {
      Bytes data = reply.data;
      const bool is_unpacked = node_id != 0 || data.size() == attempt.expected_reads.size() ||
                               unpack_zero_runs(reply.data, attempt.expected_reads.size(), data);
      MINITX_CHECK(is_unpacked && (node_id != 0 || data == attempt.expected_reads),
                   "wrong read result: sequence={}", found->first);
      attempt.tally.add_reply(node_id, reply, durability_, [this](NodeId other_id) {
        return links_.get_link(other_id).get_proven_watermark();
      });
      if (!attempt.tally.is_complete()) return;
      ++commit_count_;
    }
    for (NodeId index = 0; attempt.participant_count > 1 && index < attempt.participant_count;
         ++index) {
      links_.get_link(index).send_with_watermarks(attempt.tally.get_decision());
    }
    attempts_.erase(found);
  }
  void handle_persisted_lsn(NodeId node_id, Lsn lsn) override {
    durability_.advance_persisted_lsn(node_id, lsn);
  }
  Status merge_failure_entries(const FailureEntries& /*message*/) override { return {}; }
  void handle_new_connection(NodeId /*node_id*/) override {}
  void handle_link_up(NodeId /*node_id*/) override {}
  void handle_link_down(NodeId /*node_id*/, bool /*was_ready*/) override {}

  const ClientId client_id_;
  Process& process_;
  Workload& workload_;
  DurabilityTable durability_;
  NodeLinks links_;
  Minitransaction transaction_;
  TransactionPlan plan_;
  Prepare prepare_{.await_persistence = true, .arrival_timeout_us = 1000, .timeout_us = 10'000'000};
  std::map<uint64_t, Attempt> attempts_;  // By sequence.
  uint64_t commit_count_ = 0;
};

struct Usage {
  Duration cpu_time{};
  size_t input_bytes = 0;
};

[[gnu::noinline]] void measure_primary_pass(Node& node, Usage& usage) {
  usage.cpu_time -= read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  usage.input_bytes += node.run_pass();
  usage.cpu_time += read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
}

[[gnu::noinline]] void measure_follower_pass(PipelinedLog& log, NodeState& state, Usage& usage) {
  usage.cpu_time -= read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  usage.input_bytes += log.get_new_records().drain_entries(
      [&](Lsn lsn, ByteView payload) { require_ok(state.apply_record(lsn, payload)); });
  usage.cpu_time += read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
}

struct Options {
  std::string mix = "all";
  size_t client_count = 256;
  size_t depth = 2;
  uint64_t request_count = 500'000;
};

void run_benchmark(const Options& options) {
  World world;
  Workload workload(options.mix);
  ClusterConfig config;
  FailureLog failure_log;
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    const std::string address = fmt::format("node{}:1", node_id);
    config.nodes.push_back({kNodeBytes, {{.address = address}}});
    failure_log.append_entry({node_id, 1, 0, address});
  }
  Process client_process(world);
  std::deque<Node> nodes;
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    nodes.emplace_back(world, node_id, config, failure_log, workload.get_image());
  }
  Copy follower(0, workload.get_image());
  std::deque<Client> clients;
  for (std::mt19937_64 random(1); clients.size() < options.client_count;) {
    clients.emplace_back(random(), config, failure_log, client_process, workload);
  }

  Usage primary_usage;
  Usage follower_usage;
  size_t reply_bytes = 0;
  uint64_t commit_count = 0;
  for (; commit_count < options.request_count; world.time += 500us) {
    measure_primary_pass(nodes[0], primary_usage);
    measure_follower_pass(nodes[0].log, follower.state, follower_usage);
    reply_bytes += client_process.run_pass();
    for (NodeId node_id = 1; node_id < kNodeCount; ++node_id) {
      nodes[node_id].run_pass();
      nodes[node_id].log.get_new_records().drain_entries([](Lsn, ByteView) {});
    }
    client_process.run_pass();
    commit_count = 0;
    for (Client& client : clients) {
      client.start_attempts(options.depth);
      commit_count += client.get_commit_count();
    }
  }
  MINITX_CHECK(follower.image.read(0, kNodeBytes) == nodes[0].copy.image.read(0, kNodeBytes),
               "the follower's image differs: last_lsn={:#x}", nodes[0].log.get_last_lsn());
  fmt::print("mix={} primary_ns={} follower_ns={} request_bytes={} reply_bytes={} log_bytes={}\n",
             options.mix, primary_usage.cpu_time.count() / commit_count,
             follower_usage.cpu_time.count() / commit_count,
             primary_usage.input_bytes / commit_count, reply_bytes / commit_count,
             follower_usage.input_bytes / commit_count);
}

}  // namespace
}  // namespace minitx::request_cost

int main(int argc, char** argv) {
  minitx::request_cost::Options options;
  CLI::App app("Prints the cost per committed request of one primary and of its follower.");
  app.add_option("--mix", options.mix)
      ->check(CLI::IsMember({"all", "read", "update", "distributed-read", "distributed-update"}));
  app.add_option("--clients", options.client_count)->check(CLI::Range(1, 4000));
  app.add_option("--depth", options.depth, "Open requests per client")->check(CLI::Range(1, 256));
  app.add_option("--requests", options.request_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  minitx::request_cost::run_benchmark(options);
}
