// The transaction logic of a memory node's primary.
#pragma once

#include <memory>
#include <vector>

#include "node/serving/executor.h"
#include "node/serving/failure_entry_fetcher.h"
#include "node/serving/outcome_collector.h"
#include "node/serving/postponed_messages.h"
#include "node/serving/request_scheduler.h"

namespace minitx {

// Exists only while its replica serves as primary. Destroying it closes its connections; everything
// that must outlast it is in the log and the NodeState.
class Participant final : private InboundObserver, private LinkObserver {
 public:
  // Preconditions: the whole log is persisted under log.get_ballot(); `failure_log` has the entry
  // of that ballot and extends the state's copy; `config.nodes` is the current membership.
  Participant(NodeId node_id, const ClusterConfig& config, const FailureLog& failure_log,
              NodeState& state, ReplicatedLog& log, Scheduler& scheduler, Network& network);
  ~Participant() override { close_connections(); }

  // Precondition: `hello` passed check_hello, names this node, and has purpose kClient or kPeer.
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello);
  // Fails with kCorruption if the entries diverge from the local failure log.
  Status merge_failure_entries(const FailureEntries& message) override;
  void update_membership(const Membership& membership);
  void handle_log_progress();
  void handle_image_progress();
  // Refuses further updates, and tells every connection when the earlier ones are persisted. Then,
  // or after `timeout`, calls `on_drained`, which may destroy the participant.
  void drain_log(Duration timeout, Task on_drained);

  // Returns whether the failure log has a later ballot of this node. If so, nothing is served.
  bool is_deposed() const;
  // Returns whether a reply could leave once the log is replicated, before it is persisted.
  ParticipantStatistics get_statistics() const;
  ContentionReport get_contention_report() const;

 private:
  void handle_message(InboundConnection& connection, ByteView message) override;
  void handle_partial_message(size_t message_bytes) override {
    context_.log.announce_request(message_bytes);
  }
  // Answers the probe that may be behind the message.
  void handle_delayed_input(InboundConnection& connection) override {
    replies_.add_watch(connection.get_token(), 0);
  }
  void handle_close(InboundConnection& connection) override;
  void handle_drain(InboundConnection& connection) override {
    executor_.handle_drain(connection.get_token());
  }
  void handle_persisted_lsn(NodeId node_id, Lsn lsn) override;
  void handle_reply(NodeId node_id, Reply& reply) override;
  void handle_progress(NodeId node_id, const Progress& message) override;
  void handle_new_connection(NodeId node_id) override { resolver_.handle_new_link(node_id); }
  void handle_link_up(NodeId /*node_id*/) override {}
  void handle_link_down(NodeId /*node_id*/, bool /*was_ready*/) override {}

  bool load_recovered_ranges();
  void start_serving();
  void roll_back_lost_work();
  void finish_drain_if_possible();
  void finish_drain();
  // Ignores the elements with an invalid proof.
  void apply_watermarks(const ProvenWatermarks& watermarks);
  void send_welcome(InboundConnection& connection);
  void close_connections();
  bool must_postpone(InboundConnection& connection, const std::optional<FailureEntries>& entries);
  Status postpone_message(Token token, ByteView message,
                          const std::optional<FailureEntries>& entries);
  void replay_postponed_messages();
  void refuse_postponed_connections();
  void refuse_connection(Token token, const Status& reason);
  bool dispatch_message(InboundConnection& connection, ByteView message);
  bool dispatch_client_message(InboundConnection& connection, ByteView message);
  bool handle_prepare(InboundConnection& connection, ByteView message);

  PrimaryContext context_;
  NodeLinks links_;
  InboundConnections connections_;
  ReplyQueue replies_;
  StateWriter writer_;
  Executor executor_;
  Resolver resolver_;
  RequestScheduler request_scheduler_;
  OutcomeCollector collector_;
  PostponedMessages postponed_;
  FailureEntryFetcher entry_fetcher_;
  Timer replay_timer_{context_.scheduler};
  Timer postponement_timer_{context_.scheduler};
  Timer drain_timer_{context_.scheduler};
  Task on_drained_;
  // False until the ranges that recovery may commit or undo are loaded. Connections wait for their
  // Welcome meanwhile, and their queries are postponed.
  bool is_serving_ = false;
  bool awaits_announcement_ = false;  // The ranges are loaded, and the next pass starts serving.
  Token last_token_;
  const uint64_t term_id_ = context_.scheduler.generate_random();
  // Reused for their capacity.
  Decision decision_;
  Bytes unpacked_message_;
};

}  // namespace minitx
