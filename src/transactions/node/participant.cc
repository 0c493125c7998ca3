#include "node/participant.h"

#include <algorithm>

#include "base/errors.h"
#include "base/sorted_keys.h"

namespace minitx {
namespace {

// A snapshot copies a retained byte at least this many times faster than a request commits one.
constexpr size_t kSnapshotSpeedRatio = 4;

template <typename Message, typename Handler>
bool receive_message(InboundConnection& connection, ByteView input, Message&& message,
                     Handler handler) {
  if (!connection.get_channel().receive(input, message)) return false;
  if constexpr (std::is_void_v<decltype(handler(message))>) {
    handler(message);
    return true;
  } else {
    return handler(message);
  }
}

bool has_client_credential(InboundConnection& connection) {
  return connection.is_relayed_client() ||
         connection.get_channel().get_connection().get_peer_credential() == Credential::kClient;
}

}  // namespace

Participant::Participant(NodeId node_id, const ClusterConfig& config, const FailureLog& failure_log,
                         NodeState& state, ReplicatedLog& log, Scheduler& scheduler,
                         Network& network)
    : context_{node_id, config.settings, state, log, scheduler, {}, PersistenceProver(config)},
      links_({.cluster_id = config.cluster_id,
              .purpose = ConnectionPurpose::kPeer,
              .sender_id = node_id},
             {}, state.get_durability(), scheduler, network, *this),
      replies_(context_, connections_),
      writer_(context_, links_),
      executor_(context_, links_, replies_, writer_,
                [this] { request_scheduler_.handle_resumption(); }),
      resolver_(context_, links_, connections_, replies_, writer_, executor_),
      request_scheduler_(context_, connections_, executor_, resolver_),
      collector_(context_, links_),
      entry_fetcher_(config.cluster_id, node_id, state.get_failure_log(), links_, scheduler,
                     network, *this),
      last_token_(make_lsn(log.get_ballot(), 0)) {
  const Status status = merge_failure_entries(copy_entries_after(
      failure_log, failure_log.find_common_epoch(state.get_failure_log().create_summary())));
  MINITX_CHECK(status.ok(), "{}", status.message());
  writer_.record_persisted_lsn(node_id, log.get_persisted_lsn());
  writer_.log_known_watermarks();
  update_membership({.nodes = config.nodes});
  links_.set_managers(list_manager_addresses(config.managers));
  handle_image_progress();
}

void Participant::close_connections() {
  for (const Token token : get_sorted_keys(connections_)) connections_.erase(token);
}

bool Participant::load_recovered_ranges() {
  Image& image = context_.state.get_image();
  bool is_loaded = true;
  size_t vote_bytes = 0;
  for (const NodeState::OpenVote* open_vote : context_.state.list_open_votes()) {
    Request request;
    restore_vote(*open_vote, context_.node_id, request);
    is_loaded = load_items(request, image) && is_loaded;
    vote_bytes += request.cost.commit_bytes;
  }
  for (const auto* commit : context_.state.get_speculative_commits().get_commits()) {
    for (const UndoItem& item : commit->undo_items) {
      is_loaded = image.load_range(item.offset, get_undo_access(item).length) && is_loaded;
    }
  }
  if (!is_loaded) return false;
  // All votes retake their locks in one step.
  context_.budget.announce_pending_steps(vote_bytes);
  awaits_announcement_ = context_.log.has_unsent_announcement();
  return !awaits_announcement_;
}

void Participant::start_serving() {
  is_serving_ = true;
  executor_.restore_votes();
  roll_back_lost_work();
  for (const auto* commit : context_.state.get_speculative_commits().get_commits()) {
    links_.watch_points(commit->remote_points);
  }
  for (const AttemptId& attempt_id : executor_.get_requests().get_attempt_ids()) {
    // Resolution seals the vote too, so without the rule it is left to the sweep.
    if (is_rule_enabled(SafetyRule::kRecoveredVoteSealing)) {
      resolver_.resolve_orphan(attempt_id);
    } else {
      resolver_.handle_vote_event({.vote = executor_.get_requests().find_request(attempt_id)});
    }
  }
  for (const Token token : get_sorted_keys(connections_)) send_welcome(*connections_.at(token));
  replay_timer_.defer([this] { replay_postponed_messages(); });
}

void Participant::roll_back_lost_work() {
  writer_.undo_lost_commits();
  resolver_.abort_lost_votes();
  executor_.handle_failure_entries();
}

void Participant::accept_connection(std::unique_ptr<Connection> connection, const Hello& hello) {
  if (is_deposed()) {
    send_failure_entries(*connection, context_.state.get_failure_log(), hello.failure_log);
    return send_refusal(*connection, {StatusCode::kUnavailable, "the replica is not the primary"});
  }
  const Token token = ++last_token_;
  auto& inbound = connections_[token] = std::make_unique<InboundConnection>(
      std::move(connection), hello, token, context_.get_durability(), context_.scheduler,
      static_cast<InboundObserver&>(*this), context_.backlog_bytes);
  if (inbound->is_client()) {
    // A reply may show the address of a new node, so the client needs the membership first.
    inbound->get_channel().share_membership(links_.get_membership());
    collector_.handle_client_connect(inbound->get_client_id(), token);
  }
  if (is_serving_) send_welcome(*inbound);
}

void Participant::send_welcome(InboundConnection& connection) {
  Welcome welcome{.token = connection.get_token(),
                  .failure_log = context_.state.get_failure_log().create_summary(),
                  .term_id = term_id_};
  const size_t max_input_bytes = connection.get_channel().get_connection().get_max_input_bytes();
  if (max_input_bytes < kMaxMessageBytes) welcome.max_request_bytes = max_input_bytes;
  replies_.add_persisted_lsn(connection, welcome);
  connection.get_channel().send(welcome);
}

Status Participant::merge_failure_entries(const FailureEntries& message) {
  const FailureLog& failure_log = context_.state.get_failure_log();
  const auto entries = failure_log.find_missing_entries(message.start_epoch, message.entries);
  if (!entries.ok() || entries->empty()) return entries.status();
  // A watermark that the entries contradict is evidence of a data loss.
  writer_.log_watermarks();
  context_.apply_record(FailuresRecord{{failure_log.get_epoch(), *entries}}, Urgency::kLazy);
  if (is_deposed()) close_connections();
  if (is_serving_) roll_back_lost_work();
  links_.follow_failure_entries(*entries);
  resolver_.probe_for_sealing();
  if (postponement_timer_.is_pending())
    replay_timer_.defer([this] { replay_postponed_messages(); });
  return {};
}

void Participant::update_membership(const Membership& membership) {
  links_.set_membership(membership);
  const std::vector<NodeConfig>& nodes = membership.nodes;
  if (context_.node_id < nodes.size() &&
      nodes[context_.node_id].size_bytes > context_.state.get_image().get_size()) {
    context_.apply_record(ResizeRecord{nodes[context_.node_id].size_bytes}, Urgency::kLazy);
  }
}

void Participant::handle_log_progress() {
  context_.budget.handle_log_progress();
  if (std::exchange(awaits_announcement_, false)) handle_image_progress();
  // A checkpoint may follow any growth of the log, and its snapshot is one step. So are the commits
  // of all open votes, if their decisions arrive together.
  context_.budget.announce_pending_steps(context_.state.get_retained_bytes() / kSnapshotSpeedRatio);
  handle_persisted_lsn(context_.node_id, context_.log.get_persisted_lsn());
  replies_.handle_log_progress();
  resolver_.handle_log_progress();
  executor_.handle_resource_progress();
  request_scheduler_.handle_log_progress();
  if (drain_timer_.is_pending()) finish_drain_if_possible();
}

void Participant::drain_log(Duration timeout, Task on_drained) {
  context_.drained_lsn = context_.log.get_last_lsn();
  context_.log.expedite_records();
  on_drained_ = std::move(on_drained);
  drain_timer_.start_after(timeout, [this] { finish_drain(); });
  finish_drain_if_possible();
}

void Participant::finish_drain_if_possible() {
  if (context_.get_persisted_lsn() < *context_.drained_lsn && context_.log.has_quorum()) return;
  drain_timer_.defer([this] { finish_drain(); });
}

// Another node may yet get a decision with one of this node's points.
void Participant::finish_drain() {
  if (is_serving_) {
    for (const Token token : get_sorted_keys(connections_)) {
      connections_.at(token)->get_channel().send(
          WatermarkReply{context_.prove_watermark(context_.node_id), /*is_final=*/true});
    }
  }
  std::exchange(on_drained_, nullptr)();
}

void Participant::handle_image_progress() {
  if (!is_serving_ && load_recovered_ranges()) start_serving();
  executor_.handle_resource_progress();
}

bool Participant::is_deposed() const {
  const FailureEntry* entry = context_.state.get_failure_log().find_latest_entry(context_.node_id);
  return entry != nullptr && entry->ballot > context_.log.get_ballot();
}

ParticipantStatistics Participant::get_statistics() const {
  const NodeState& state = context_.state;
  ParticipantStatistics statistics = context_.statistics;
  statistics.lock_count = executor_.get_locks().get_lock_count();
  statistics.open_vote_count = executor_.get_locks().get_holder_count();
  statistics.waiter_count =
      executor_.get_requests().get_request_count() - statistics.open_vote_count;
  for (const auto& [token, connection] : connections_)
    statistics.waiter_count += connection->backlog.get_prepare_count();
  statistics.speculative_commit_count = state.get_speculative_commits().get_commit_count();
  statistics.kept_outcome_count = state.get_outcomes().count_outcomes();
  statistics.client_count = state.get_outcomes().get_client_count();
  statistics.last_rollback_epoch = state.get_last_rollback_epoch();
  statistics.connection_count = connections_.size();
  return statistics;
}

ContentionReport Participant::get_contention_report() const {
  return create_contention_report(context_, executor_.get_requests(), executor_.get_conflicts());
}

void Participant::handle_message(InboundConnection& connection, ByteView message) {
  Status status;
  const Token token = connection.get_token();
  const auto entries = decode_message<FailureEntries>(message);
  if (must_postpone(connection, entries) ||
      (!is_serving_ && get_message_type(message) == Query::kType)) {
    status = postpone_message(token, message, entries);
  } else if (entries) {
    if (!has_client_credential(connection)) status = merge_failure_entries(*entries);
    // The entries may have deposed this primary, which closes its connections.
    if (InboundConnection* sender = find_connection(connections_, token)) {
      sender->get_channel().record_peer_entries(*entries);
    }
  } else if (!is_serving_ || !dispatch_message(connection, message)) {
    status = make_error(StatusCode::kInvalidArgument, "malformed message: type={} message_bytes={}",
                        get_message_type(message), message.size());
  }
  if (!status.ok()) refuse_connection(token, status);
  request_scheduler_.run_resumed_requests();
}

void Participant::refuse_connection(Token token, const Status& reason) {
  if (InboundConnection* connection = find_connection(connections_, token)) {
    send_refusal(connection->get_channel().get_connection(), reason);
    handle_close(*connection);
  }
}

bool Participant::must_postpone(InboundConnection& connection,
                                const std::optional<FailureEntries>& entries) {
  if (postponed_.has_messages(connection.get_token())) return true;
  if (!entries || !has_client_credential(connection)) return false;
  const FailureLog& failure_log = context_.state.get_failure_log();
  const auto missing_entries = failure_log.find_missing_entries(0, entries->entries);
  // After a loss of the managers' state, a client may hold an entry that no server will ever have.
  // Its primary then logged nothing, so the node's next entry implies it.
  const auto is_superseded = [&](const FailureEntry& entry) {
    // A backup's marker only makes the receiver reach the epoch in its end_lsn.
    if (entry.node_id == kMarkerNodeId && entry.ballot == 0) {
      return entry.end_lsn <= failure_log.get_epoch();
    }
    const FailureEntry* latest = failure_log.find_latest_entry(entry.node_id);
    return latest != nullptr && latest->ballot > entry.ballot;
  };
  return !missing_entries.ok() || !std::ranges::all_of(*missing_entries, is_superseded);
}

Status Participant::postpone_message(Token token, ByteView message,
                                     const std::optional<FailureEntries>& entries) {
  if (!postponed_.add_message(token, message)) {
    return make_error(StatusCode::kUnavailable,
                      "too many messages wait for failure entries: node_id={} max_bytes={}",
                      context_.node_id, PostponedMessages::kMaxBytes);
  }
  if (!entries) return {};
  if (!postponement_timer_.is_pending()) {
    postponement_timer_.start_after(PostponedMessages::kTimeout,
                                    [this] { refuse_postponed_connections(); });
    entry_fetcher_.start_requests();
  }
  // The manager may be unreachable, but the node that an entry names has it too.
  for (const FailureEntry& entry : entries->entries) {
    if (entry.node_id != context_.node_id && entry.node_id < links_.get_nodes().size()) {
      links_.get_link(entry.node_id).probe_primary();
    }
  }
  return {};
}

void Participant::replay_postponed_messages() {
  postponement_timer_.cancel();
  entry_fetcher_.stop_requests();
  for (const Token token : postponed_.get_tokens()) {
    for (const Bytes& message : postponed_.take_messages(token)) {
      InboundConnection* connection = find_connection(connections_, token);
      if (connection != nullptr) handle_message(*connection, message);
    }
  }
}

void Participant::refuse_postponed_connections() {
  entry_fetcher_.stop_requests();
  const Status reason =
      make_error(StatusCode::kUnavailable,
                 "no server confirms the client's failure entries: node_id={} failure_epoch={}",
                 context_.node_id, context_.state.get_failure_log().get_epoch());
  for (const Token token : postponed_.get_tokens()) refuse_connection(token, reason);
}

bool Participant::dispatch_message(InboundConnection& connection, ByteView message) {
  switch (get_message_type(message)) {
    case Decision::kType:
      return receive_message(connection, message, decision_, [&](Decision& decision) {
        request_scheduler_.decode_queued_prepare(connection, decision.attempt_id);
        apply_watermarks(decision.watermarks);
        const bool is_well_formed = resolver_.handle_decision(connection, decision);
        collector_.schedule_progress_requests();
        return is_well_formed;
      });
    case Query::kType:
      return receive_message(connection, message, Query{}, [&](const Query& query) {
        if (InboundConnection* prepare_connection = find_connection(connections_, query.token)) {
          request_scheduler_.decode_queued_prepare(*prepare_connection, query.attempt_id);
        }
        return resolver_.handle_query(connection, query);
      });
    case Watch::kType:
      return receive_message(connection, message, Watch{}, [&](const Watch& watch) {
        if (!connection.is_client()) writer_.extend_log_to(watch.lsn);
        if (watch.lsn > context_.log.get_last_lsn()) return false;
        replies_.add_watch(connection.get_token(), watch.lsn);
        return true;
      });
    case WatermarkQuery::kType:
      return receive_message(
          connection, message, WatermarkQuery{}, [&](const WatermarkQuery& query) {
            const DurabilityTable& durability = context_.get_durability();
            if (durability.get_persisted_lsn(query.node_id) <= query.known_lsn ||
                durability.get_data_losses().contains(query.node_id) ||
                query.node_id == context_.node_id ||
                !links_.get_link(query.node_id).is_peer_intact()) {
              return;
            }
            connection.get_channel().send(
                WatermarkReply{context_.prove_watermark(query.node_id),
                               links_.get_link(query.node_id).has_stopped_gracefully()});
          });
    case ProgressRequest::kType:
      return !connection.is_client() &&
             receive_message(connection, message, ProgressRequest{},
                             [&](const ProgressRequest& request) {
                               connection.get_channel().send(writer_.get_progress(request));
                             });
    default:
      return connection.is_client() && dispatch_client_message(connection, message);
  }
}

bool Participant::dispatch_client_message(InboundConnection& connection, ByteView message) {
  const ClientId client_id = connection.get_client_id();
  switch (get_message_type(message)) {
    case Prepare::kType:
      return handle_prepare(connection, message);
    case ExpediteVote::kType:
      return receive_message(connection, message, ExpediteVote{}, [&](const ExpediteVote& body) {
        request_scheduler_.decode_queued_prepare(connection, {client_id, body.sequence});
        Request* request = executor_.get_requests().find_request({client_id, body.sequence});
        if (request == nullptr) return;
        request->prepare.is_durable_without_wait |=
            std::exchange(request->prepare.await_persistence, false);
        replies_.expedite_vote(request->get_id(),
                               find_point_lsn(request->vector, context_.node_id));
      });
    case RunPrepare::kType:
      return receive_message(connection, message, RunPrepare{}, [&](const RunPrepare& body) {
        Request* request = executor_.take_deferred_request({client_id, body.sequence});
        if (request != nullptr) request_scheduler_.submit_request(*request);
      });
    case DurableNotice::kType:
      return receive_message(connection, message, DurableNotice{},
                             [&](const DurableNotice& notice) {
                               apply_watermarks(notice.watermarks);
                               writer_.log_watermarks();
                             });
    case Confirmation::kType:
      return receive_message(connection, message, Confirmation{}, [&](const Confirmation& body) {
        context_.apply_record(ClientConfirmationRecord{client_id, body}, Urgency::kLazy);
      });
    case RollbackReport::kType:
      if (!std::exchange(context_.statistics.has_reported_rollback, true)) {
        ++context_.statistics.rollback_count;
        context_.apply_record(RollbackRecord{context_.state.get_failure_log().get_epoch()},
                              Urgency::kImmediate);
      }
      return true;
    case Disconnect::kType:
      collector_.release_client(client_id, executor_.get_requests());
      handle_close(connection);
      return true;
    default:
      return false;
  }
}

bool Participant::handle_prepare(InboundConnection& connection, ByteView message) {
  MessageBody body;
  return connection.get_channel().open_message(message, &unpacked_message_, body) &&
         request_scheduler_.submit_prepare(connection, body);
}

void Participant::handle_close(InboundConnection& connection) {
  const Token token = connection.get_token();
  const bool is_client = connection.is_client();
  const ClientId client_id = is_client ? connection.get_client_id() : 0;
  connections_.erase(token);
  postponed_.take_messages(token);
  if (!is_client) return;
  collector_.handle_client_disconnect(client_id);
  for (const AttemptId& attempt_id : executor_.close_connection(client_id, token)) {
    resolver_.handle_coordinator_close(attempt_id);
  }
}

void Participant::handle_persisted_lsn(NodeId node_id, Lsn lsn) {
  if (writer_.record_persisted_lsn(node_id, lsn)) executor_.handle_persisted_lsn(node_id);
}

void Participant::apply_watermarks(const ProvenWatermarks& watermarks) {
  for (const ProvenWatermark& watermark : watermarks) {
    if (watermark.node_id != context_.node_id &&
        !context_.get_durability().is_persisted({watermark.node_id, watermark.persisted_lsn}) &&
        context_.prover.verify_watermark(watermark, context_.state.get_failure_log())) {
      handle_persisted_lsn(watermark.node_id, watermark.persisted_lsn);
    }
  }
}

void Participant::handle_reply(NodeId node_id, Reply& reply) {
  apply_watermarks(reply.watermarks);
  resolver_.handle_reply(node_id, reply);
  collector_.schedule_progress_requests();
}

void Participant::handle_progress(NodeId node_id, const Progress& message) {
  collector_.handle_progress(node_id, message);
}

}  // namespace minitx
