#include "unit/node/scripted_cluster.h"

#include "base/errors.h"
#include "unit/loss_acceptance.h"

namespace minitx {

Lsn ManualLog::append_record(size_t size, Urgency urgency, absl::FunctionRef<void(char*)> fill) {
  Bytes& record = records_[++last_lsn_];
  record.resize(size);
  fill(record.data());
  if (urgency == Urgency::kImmediate) oldest_unpersisted_time_ = get_oldest_unpersisted_time();
  return last_lsn_;
}

void ManualLog::persist_records() {
  persisted_lsn_ = last_lsn_;
  replicated_lsn_.reset();
  oldest_unpersisted_time_.reset();
}

Lsn ManualLog::start_next_ballot() {
  records_.erase(records_.upper_bound(persisted_lsn_), records_.end());
  last_lsn_ = make_lsn(get_ballot() + 1, 0);
  persist_records();
  return records_.empty() ? 0 : records_.rbegin()->first;
}

// Hands a connection to the node's participant once its Hello has arrived.
class ScriptedCluster::Greeter final : public ConnectionHandler {
 public:
  Greeter(NodeId node_id, Node& node, std::unique_ptr<Connection> connection)
      : node_id_(node_id), node_(node), connection_(std::move(connection)) {
    connection_->set_handler(*this);
  }
  void handle_message(ByteView message) override {
    const std::optional<Hello> hello = decode_message<Hello>(message);
    // A scripted node relays nothing, and must not answer for another node.
    if (!hello || hello->node_id != node_id_) return;
    node_.participant->accept_connection(std::move(connection_), *hello);
  }
  void handle_close(const Status& /*reason*/) override {}

 private:
  const NodeId node_id_;
  Node& node_;
  std::unique_ptr<Connection> connection_;
};

ScriptedCluster::ScriptedCluster(NodeId node_count, uint64_t node_bytes, const Settings& settings) {
  world_.get_network().get_options().delay = {5us, 5us};
  config_.settings = settings;
  config_.settings.client_expiry = 1s;
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    const std::string address = fmt::format("host{}:1", node_id);
    config_.nodes.push_back({node_bytes, {{.address = address}}});
    Node& node = *nodes_.emplace_back(std::make_unique<Node>(world_, address));
    node.process.set_pass_duration({1us, 1us});
    node.listener = *node.process.listen(address, [this, node_id, &node](auto connection) {
      greeters_.push_back(std::make_shared<Greeter>(node_id, node, std::move(connection)));
    });
  }
  for (NodeId node_id = 0; node_id < node_count; ++node_id) crash_node(node_id);
  for (NodeId node_id = 0; node_id < node_count; ++node_id) persist_log(node_id);
}

void ScriptedCluster::persist_log(NodeId node_id) {
  nodes_[node_id]->log.persist_records();
  nodes_[node_id]->participant->handle_log_progress();
  deliver_messages();
}

void ScriptedCluster::set_link_blocked(NodeId first_node_id, NodeId second_node_id,
                                       bool is_blocked) {
  const std::string& first_host = nodes_[first_node_id]->process.get_host_name();
  const std::string& second_host = nodes_[second_node_id]->process.get_host_name();
  if (is_blocked) return world_.get_network().partition_hosts(first_host, second_host);
  world_.get_network().unblock_link(first_host, second_host);
  world_.get_network().unblock_link(second_host, first_host);
}

void ScriptedCluster::force_recovery(NodeId node_id, AcceptanceScope scope) {
  failure_log_.append_entry(
      make_loss_acceptance(node_id, get_log(node_id).get_ballot() + 1, scope));
  crash_node(node_id);
}

void ScriptedCluster::crash_node(NodeId node_id) {
  Node& node = *nodes_[node_id];
  node.participant.reset();
  const Lsn end_lsn = node.log.start_next_ballot();
  node.image = std::make_unique<VectorImage>();
  node.state = std::make_unique<NodeState>(node_id, *node.image);
  for (const auto& [lsn, record] : node.log.get_records()) {
    const Status status = node.state->apply_record(lsn, record);
    MINITX_CHECK(status.ok(), "{}", status.message());
  }
  failure_log_.append_entry(
      {node_id, node.log.get_ballot(), end_lsn, config_.nodes[node_id].replicas[0].address});
  node.participant = std::make_unique<Participant>(node_id, config_, failure_log_, *node.state,
                                                   node.log, node.process, node.process);
  const auto entries = failure_log_.get_entries_after(0);
  for (const std::unique_ptr<Node>& other : nodes_) {
    if (!other->participant) continue;
    const Status status =
        other->participant->merge_failure_entries({0, {entries.begin(), entries.end()}});
    MINITX_CHECK(status.ok(), "{}", status.message());
  }
  run_for(1ms);
}

Bytes ScriptedCluster::read_image(NodeId node_id, uint64_t offset, uint64_t length) {
  return Bytes(nodes_[node_id]->image->read(offset, length));
}

ParticipantStatistics ScriptedCluster::get_statistics(NodeId node_id) const {
  return nodes_[node_id]->participant->get_statistics();
}

ScriptedClient::ScriptedClient(ScriptedCluster& cluster, ClientId client_id)
    : cluster_(cluster),
      client_id_(client_id),
      process_(cluster.world_, fmt::format("client{}", client_id)),
      links_({.sender_id = client_id}, cluster.config_.nodes, durability_, process_, process_,
             *this) {
  process_.set_pass_duration({1us, 1us});
}

void ScriptedClient::connect_node(NodeId node_id) {
  NodeLink& link = links_.get_link(node_id);
  if (link.is_ready()) return;
  link.probe_primary();
  const bool is_ready = cluster_.world_.run_until([&] { return link.is_ready(); }, 1s);
  MINITX_CHECK(is_ready, "{}", link.get_last_error().message());
}

ScriptedClient::Attempt ScriptedClient::create_attempt(const Minitransaction& transaction) {
  Attempt attempt;
  const Status status = attempt.plan.assign_transaction(transaction, cluster_.config_.nodes);
  MINITX_CHECK(status.ok(), "{}", status.message());
  for (const TransactionPlan::Share& share : attempt.plan.get_shares()) {
    connect_node(share.node_id);
    attempt.prepare.participants.push_back(
        {share.node_id, links_.get_link(share.node_id).get_token()});
  }
  cluster_.run_for(1us);
  attempt.prepare.sequence = ++last_sequence_;
  attempt.prepare.start_time = cluster_.world_.get_time();
  attempt.prepare.is_update = attempt.plan.is_update();
  return attempt;
}

void ScriptedClient::send_prepare(Attempt& attempt, NodeId node_id) {
  const size_t index = *find_participant(attempt.prepare.participants, node_id);
  attempt.plan.fill_prepare(attempt.plan.get_shares()[index], attempt.prepare);
  connect_node(node_id);
  links_.get_link(node_id).send(attempt.prepare);
}

std::optional<Verdict> ScriptedClient::deliver_prepare(Attempt& attempt, NodeId node_id) {
  send_prepare(attempt, node_id);
  cluster_.deliver_messages();
  return get_verdict(attempt, node_id);
}

std::optional<Verdict> ScriptedClient::deliver_revocation(const Attempt& attempt, NodeId node_id) {
  const ParticipantList& participants = attempt.prepare.participants;
  replies_.erase({attempt.prepare.sequence, node_id});
  deliver_message(node_id, Query{{client_id_, attempt.prepare.sequence},
                                 participants[*find_participant(participants, node_id)].token,
                                 QueryMode::kRevoke});
  return get_verdict(attempt, node_id);
}

void ScriptedClient::send_commit(const Attempt& attempt, NodeId node_id) {
  const ParticipantList& participants = attempt.prepare.participants;
  VoteTally tally;
  tally.reset({client_id_, attempt.prepare.sequence}, participants.size());
  for (size_t index = 0; index < participants.size(); ++index) {
    tally.add_reply(
        index, get_reply(attempt, participants[index].node_id), durability_,
        [this](NodeId other_id) { return links_.get_link(other_id).get_proven_watermark(); });
  }
  MINITX_CHECK(tally.is_complete(), "a vote is missing: sequence={}", attempt.prepare.sequence);
  connect_node(node_id);
  links_.get_link(node_id).send(tally.get_decision());
}

void ScriptedClient::deliver_commit(const Attempt& attempt, NodeId node_id) {
  send_commit(attempt, node_id);
  cluster_.deliver_messages();
}

std::optional<Verdict> ScriptedClient::execute_transaction(const Minitransaction& transaction) {
  Attempt attempt = create_attempt(transaction);
  const ParticipantList& participants = attempt.prepare.participants;
  std::optional<Verdict> verdict;
  for (const ParticipantToken& participant : participants) {
    verdict = deliver_prepare(attempt, participant.node_id);
    if (verdict != Verdict::kYes) return verdict;
  }
  for (const ParticipantToken& participant : participants) {
    deliver_commit(attempt, participant.node_id);
  }
  return Verdict::kCommitted;
}

void ScriptedClient::deliver_durable_notice(const Attempt& attempt, NodeId node_id) {
  DurableNotice notice;
  for (const ParticipantToken& participant : attempt.prepare.participants) {
    notice.watermarks.push_back(links_.get_link(participant.node_id).get_proven_watermark());
  }
  deliver_message(node_id, notice);
}

std::optional<Verdict> ScriptedClient::get_verdict(const Attempt& attempt, NodeId node_id) const {
  if (!replies_.contains({attempt.prepare.sequence, node_id})) return std::nullopt;
  return get_reply(attempt, node_id).verdict;
}

const Reply& ScriptedClient::get_reply(const Attempt& attempt, NodeId node_id) const {
  return replies_.at({attempt.prepare.sequence, node_id});
}

Status ScriptedClient::merge_failure_entries(const FailureEntries& message) {
  const auto entries =
      durability_.get_failure_log().find_missing_entries(message.start_epoch, message.entries);
  if (!entries.ok()) return entries.status();
  durability_.append_failure_entries(*entries);
  links_.follow_failure_entries(*entries);
  return {};
}

void ScriptedClient::handle_reply(NodeId node_id, Reply& reply) {
  replies_[{reply.attempt_id.sequence, node_id}] = reply;
}

}  // namespace minitx
