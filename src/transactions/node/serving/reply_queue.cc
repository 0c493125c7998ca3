#include "node/serving/reply_queue.h"

#include <algorithm>

#include "base/prefetch.h"

namespace minitx {
namespace {

// A smaller lag of a client's start times is not reported, which keeps most replies short.
constexpr Duration kMaxStartTimeLag = 10ms;
// In replies. The data of a reply is prefetched at half of this distance.
constexpr size_t kPrefetchDistance = 4;

}  // namespace

void ReplyQueue::record_start_time(InboundConnection& connection, Duration start_time) {
  connection.known_start_time = std::max(connection.known_start_time, start_time);
  latest_start_time_ = std::max(latest_start_time_, start_time);
}

size_t ReplyQueue::get_memory_bytes(const PendingReply& pending) {
  return sizeof(HeldReply) + sizeof(pending) +
         (pending.reply ? sizeof(Reply) + pending.reply->data.size() : pending.packed_data.size());
}

void ReplyQueue::compute_proofs(Lsn persisted_lsn) {
  proofs_ = {persisted_lsn, context_.prove_watermark(context_.node_id).persistence_proof,
             context_.prover.prove_position(context_.node_id, persisted_lsn,
                                            context_.log.find_digest(persisted_lsn),
                                            context_.state.get_failure_log())};
}

std::unique_ptr<Reply> ReplyQueue::create_reply(const AttemptId& attempt_id, Verdict verdict) {
  std::unique_ptr<Reply> reply = pool_.take_object();
  reply->attempt_id = attempt_id;
  reply->verdict = verdict;
  reply->refusal_code = StatusCode::kOk;
  reply->reservation_queues.clear();
  reply->vector.clear();
  reply->votes.clear();
  reply->watermarks.clear();
  reply->failed_positions.clear();
  reply->data.clear();
  reply->failure_epoch = 0;
  reply->skipped_reads = 0;
  return reply;
}

void ReplyQueue::send_reply(Token token, std::unique_ptr<Reply> reply,
                            const ReplyCondition& condition) {
  send_general_reply(token, std::move(reply), condition, {});
}

void ReplyQueue::send_commit(Request& request, std::vector<VoteSummary> votes,
                             const ReplyCondition& condition, DataParts data_parts) {
  if (has_plain_reply(request))
    return send_plain_reply(request, Verdict::kCommitted, condition, data_parts);
  std::unique_ptr<Reply> reply = create_reply(request.get_id(), Verdict::kCommitted);
  reply->votes = std::move(votes);
  reply->vector = request.vector;
  reply->skipped_reads = request.indirect_reads.get_skipped_reads();
  if (!request.reads.empty()) reply->data.swap(request.reads);
  send_general_reply(request.token, std::move(reply), condition, data_parts);
}

void ReplyQueue::send_vote(const Request& vote, const ReplyCondition& condition) {
  if (has_plain_reply(vote)) return send_plain_reply(vote, Verdict::kYes, condition, {});
  std::unique_ptr<Reply> reply = create_reply(vote.get_id(), Verdict::kYes);
  fill_vote_reply(vote, context_.node_id, true, *reply);
  send_reply(vote.token, std::move(reply), condition);
}

bool ReplyQueue::has_plain_reply(const Request& request) const {
  const DependencyVector& vector = request.vector;
  return request.allocations.empty() && request.cost.read_bytes <= kMaxPackedInputBytes &&
         (vector.empty() || (vector.size() == 1 && vector.front().node_id == context_.node_id));
}

void ReplyQueue::send_plain_reply(const Request& request, Verdict verdict,
                                  const ReplyCondition& condition, DataParts data_parts) {
  std::unique_ptr<PendingReply> pending = pending_pool_.take_object();
  const Point local_point = request.vector.empty() ? Point() : request.vector.front();
  pending->token = request.token;
  pending->attempt_id = request.get_id();
  pending->verdict = verdict;
  pending->local_lsn = local_point.lsn;
  pending->origin_time = local_point.origin_time;
  pending->vote_lsn = request.vote_lsn;
  pending->skipped_reads = request.indirect_reads.get_skipped_reads();
  const ByteView reads = request.reads;
  submit_reply(std::move(pending), condition,
               packer_.pack_data(reads.empty() ? data_parts : DataParts(&reads, 1)));
}

void ReplyQueue::send_general_reply(Token token, std::unique_ptr<Reply> reply,
                                    const ReplyCondition& condition, DataParts data_parts) {
  std::unique_ptr<PendingReply> pending = pending_pool_.take_object();
  pending->token = token;
  pending->attempt_id = reply->attempt_id;
  pending->verdict = reply->verdict;
  pending->local_lsn = find_point_lsn(reply->vector, context_.node_id);
  pending->reply = std::move(reply);
  submit_reply(std::move(pending), condition, data_parts);
}

void ReplyQueue::submit_reply(std::unique_ptr<PendingReply> pending,
                              const ReplyCondition& condition, DataParts data_parts) {
  InboundConnection* connection = find_connection(connections_, pending->token);
  if (connection == nullptr) return;
  pending->read_ticket = condition.await_confirmation ? context_.log.register_read() : 0;
  pending->timing = condition.timing;
  pending->awaits_submission = condition.await_submission;
  pending->needs_client_check = condition.needs_client_check;
  pending->packed_data.clear();
  const Lsn required_lsn =
      std::max(condition.persisted_lsn, condition.await_persistence ? pending->local_lsn : 0);
  advance_reply(*connection, std::move(pending), required_lsn, data_parts);
}

ReplyQueue::Queue::iterator ReplyQueue::find_position(Queue& queue, uint64_t position) {
  return std::ranges::lower_bound(queue, position, {}, &HeldReply::awaited_position);
}

void ReplyQueue::advance_reply(InboundConnection& connection, std::unique_ptr<PendingReply> pending,
                               Lsn required_persisted_lsn, DataParts data_parts) {
  Queue* queue = nullptr;
  uint64_t position = 0;
  if (required_persisted_lsn > context_.get_persisted_lsn()) {
    queue = &awaiting_persistence_;
    position = required_persisted_lsn;
  } else if (pending->awaits_submission && pending->local_lsn > context_.log.get_submitted_lsn() &&
             is_rule_enabled(SafetyRule::kReplicateBeforeReply)) {
    queue = &awaiting_submission_;
    position = pending->local_lsn;
    context_.log.request_submission(position);
  } else if (pending->local_lsn != 0 && pending->local_lsn > context_.log.get_replicated_lsn() &&
             is_rule_enabled(SafetyRule::kReplicateBeforeReply)) {
    queue = &awaiting_replication_;
    position = pending->local_lsn;
    context_.log.request_replication(position);
  } else if (pending->read_ticket != 0 && !context_.log.is_read_confirmed(pending->read_ticket) &&
             is_rule_enabled(SafetyRule::kReadConfirmation)) {
    queue = &awaiting_confirmation_;
    position = std::exchange(pending->read_ticket, 0);
  } else {
    transmit_reply(connection, *pending, data_parts);
    const size_t buffer_bytes = pending->packed_data.capacity();
    return pending_pool_.recycle_object(std::move(pending), buffer_bytes);
  }
  for (const ByteView part : data_parts)
    (pending->reply ? pending->reply->data : pending->packed_data) += part;
  held_bytes_ += get_memory_bytes(*pending);
  connection.held_reply_bytes += get_memory_bytes(*pending);
  if (queue->empty() || queue->back().awaited_position <= position) {
    queue->push_back({position, std::move(pending)});
  } else {
    queue->insert(find_position(*queue, position + 1), {position, std::move(pending)});
  }
}

Reply& ReplyQueue::expand_plain_reply(const PendingReply& pending) {
  Reply& reply = plain_reply_;
  reply.attempt_id = pending.attempt_id;
  reply.verdict = pending.verdict;
  reply.skipped_reads = pending.skipped_reads;
  reply.votes.clear();
  if (pending.verdict == Verdict::kYes)
    reply.votes.push_back({context_.node_id, pending.vote_lsn, {}});
  reply.vector.clear();
  const Point point{context_.node_id, pending.local_lsn, pending.origin_time};
  if (point.lsn != 0 && !context_.get_durability().is_persisted(point))
    reply.vector.push_back(point);
  return reply;
}

Reply& ReplyQueue::prune_reply(Reply& reply) {
  const DurabilityTable& durability = context_.get_durability();
  if (has_logged_votes(reply)) {
    for (const Point& point : reply.vector) {
      if (point.node_id == context_.node_id || !durability.is_persisted(point)) continue;
      merge_watermark(context_.prove_watermark(point.node_id), reply.watermarks);
    }
  }
  durability.prune_vector(reply.vector);
  return reply;
}

void ReplyQueue::transmit_reply(InboundConnection& connection, PendingReply& pending,
                                DataParts data_parts) {
  Reply& reply = pending.reply ? prune_reply(*pending.reply) : expand_plain_reply(pending);
  add_persisted_lsn(connection, reply);
  reply.needs_client_check = pending.needs_client_check;
  reply.batch_digests.clear();
  if (reply.needs_client_check) context_.log.append_batch_digests(reply.batch_digests);
  // A client knows its own id, which is random and so the longest field.
  if (connection.is_client() && reply.attempt_id.client_id == connection.get_client_id()) {
    reply.attempt_id.client_id = 0;
  }
  reply.latest_start_time = {};
  if (connection.is_client() &&
      latest_start_time_ - connection.known_start_time > kMaxStartTimeLag) {
    reply.latest_start_time = connection.known_start_time = latest_start_time_;
  }
  const ByteView own_data = pending.reply ? reply.data : pending.packed_data;
  if (data_parts.empty() && !own_data.empty()) data_parts = {&own_data, 1};
  if (pending.reply && reply.verdict != Verdict::kRefused)
    data_parts = packer_.pack_data(data_parts);
  connection.get_channel().send_reply(reply, data_parts);
  if (const ReplyTiming& timing = pending.timing; timing.histogram != nullptr) {
    timing.histogram->add_sample(context_.scheduler.get_time() - timing.arrival_time);
  }
  if (pending.local_lsn > reply.persisted_lsn) watches_.emplace(pending.local_lsn, pending.token);
  if (pending.reply) pool_.recycle_object(std::move(pending.reply), reply.data.capacity());
}

void ReplyQueue::expedite_vote(const AttemptId& attempt_id, Lsn lsn) {
  Queue& queue = awaiting_persistence_;
  for (auto entry = find_position(queue, lsn);
       entry != queue.end() && entry->awaited_position == lsn; ++entry) {
    if (entry->pending->attempt_id != attempt_id || entry->pending->verdict != Verdict::kYes)
      continue;
    std::unique_ptr<PendingReply> pending = std::move(entry->pending);
    queue.erase(entry);
    return release_reply(std::move(pending));
  }
}

void ReplyQueue::add_watch(Token token, Lsn lsn) {
  if (lsn > context_.get_persisted_lsn()) {
    watches_.emplace(lsn, token);
  } else if (InboundConnection* connection = find_connection(connections_, token)) {
    send_watermark(*connection);
  }
}

void ReplyQueue::send_watermark(InboundConnection& connection) {
  Watermark watermark;
  add_persisted_lsn(connection, watermark);
  connection.get_channel().send(watermark);
}

void ReplyQueue::release_reply(std::unique_ptr<PendingReply> pending) {
  const size_t memory_bytes = get_memory_bytes(*pending);
  held_bytes_ -= memory_bytes;
  if (InboundConnection* connection = find_connection(connections_, pending->token)) {
    connection->held_reply_bytes -= memory_bytes;
    advance_reply(*connection, std::move(pending), /*required_persisted_lsn=*/0, {});
  }
}

void ReplyQueue::release_replies(Queue& queue, uint64_t last_position) {
  for (size_t count = queue.size(); count > 0 && queue.front().awaited_position <= last_position;
       --count) {
    if (count > kPrefetchDistance) {
      prefetch_bytes(queue[kPrefetchDistance].pending.get(), sizeof(PendingReply));
      prefetch_bytes(queue[kPrefetchDistance / 2].pending->packed_data.data(), 2 * kCacheLineBytes);
    }
    std::unique_ptr<PendingReply> pending = std::move(queue.front().pending);
    queue.pop_front();
    release_reply(std::move(pending));
  }
}

void ReplyQueue::handle_log_progress() {
  const Lsn persisted_lsn = context_.get_persisted_lsn();
  while (!awaiting_confirmation_.empty() &&
         context_.log.is_read_confirmed(awaiting_confirmation_.front().awaited_position)) {
    release_replies(awaiting_confirmation_, awaiting_confirmation_.front().awaited_position);
  }
  release_replies(awaiting_replication_, context_.log.get_replicated_lsn());
  release_replies(awaiting_submission_, context_.log.get_submitted_lsn());
  release_replies(awaiting_persistence_, persisted_lsn);
  while (!watches_.empty() && watches_.begin()->first <= persisted_lsn) {
    const auto [lsn, token] = *watches_.begin();
    watches_.erase(watches_.begin());
    InboundConnection* connection = find_connection(connections_, token);
    if (connection != nullptr && connection->reported_lsn < lsn) send_watermark(*connection);
  }
}

}  // namespace minitx
