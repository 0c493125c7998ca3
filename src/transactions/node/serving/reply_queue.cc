#include "node/serving/reply_queue.h"

#include <algorithm>

namespace minitx {
namespace {

// A smaller lag of a client's start times is not reported, which keeps most replies short.
constexpr Duration kMaxStartTimeLag = 10ms;

}  // namespace

void ReplyQueue::record_start_time(InboundConnection& connection, Duration start_time) {
  connection.known_start_time = std::max(connection.known_start_time, start_time);
  latest_start_time_ = std::max(latest_start_time_, start_time);
}

void ReplyQueue::count_held_bytes(const HeldReply& held_reply, int sign) {
  const size_t byte_count =
      sizeof(held_reply) + (held_reply.reply ? sizeof(Reply) + held_reply.reply->data.size() : 0);
  held_bytes_ += sign * byte_count;
  if (InboundConnection* connection = find_connection(connections_, held_reply.token)) {
    connection->held_reply_bytes += sign * byte_count;
  }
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
                            const ReplyCondition& condition, DataParts data_parts) {
  const Lsn local_lsn = find_point_lsn(reply->vector, context_.node_id);
  const Lsn required_lsn =
      std::max(condition.persisted_lsn, condition.await_persistence ? local_lsn : 0);
  const ReadTicket read_ticket = condition.await_confirmation ? context_.log.register_read() : 0;
  HeldReply held_reply{local_lsn,         token,           read_ticket, condition.timing,
                       reply->attempt_id, std::move(reply)};
  if (required_lsn > context_.get_persisted_lsn()) {
    held_reply.lsn = required_lsn;
    hold_reply(awaiting_persistence_, std::move(held_reply), data_parts);
  } else {
    send_when_replicated(std::move(held_reply), data_parts);
  }
}

void ReplyQueue::send_commit(Request& request, std::vector<VoteSummary> votes,
                             const ReplyCondition& condition, DataParts data_parts) {
  // The only point of such an update is its own record.
  if (request.prepare.is_update && condition.await_persistence && request.vector.size() == 1 &&
      votes.empty() && request.reads.empty()) {
    return hold_reply(
        awaiting_persistence_,
        {request.vector.front().lsn, request.token, 0, condition.timing, request.get_id(), nullptr},
        {});
  }
  std::unique_ptr<Reply> reply = create_reply(request.get_id(), Verdict::kCommitted);
  reply->votes = std::move(votes);
  reply->vector = request.vector;
  reply->skipped_reads = request.indirect_reads.get_skipped_reads();
  if (!request.reads.empty()) reply->data.swap(request.reads);
  send_reply(request.token, std::move(reply), condition, data_parts);
}

ReplyQueue::Queue::iterator ReplyQueue::find_position(Queue& queue, Lsn lsn) {
  return std::partition_point(queue.begin(), queue.end(),
                              [&](const HeldReply& other) { return other.lsn < lsn; });
}

void ReplyQueue::hold_reply(Queue& queue, HeldReply&& held_reply, DataParts data_parts) {
  for (const ByteView part : data_parts) held_reply.reply->data += part;
  count_held_bytes(held_reply, 1);
  if (queue.empty() || queue.back().lsn <= held_reply.lsn) {
    queue.push_back(std::move(held_reply));
  } else {
    const auto position = find_position(queue, held_reply.lsn + 1);
    queue.insert(position, std::move(held_reply));
  }
}

void ReplyQueue::send_when_replicated(HeldReply&& held_reply, DataParts data_parts) {
  InboundConnection* connection = find_connection(connections_, held_reply.token);
  if (connection == nullptr) return;
  if (held_reply.lsn > context_.log.get_replicated_lsn() &&
      is_rule_enabled(SafetyRule::kReplicateBeforeReply)) {
    hold_reply(awaiting_replication_, std::move(held_reply), data_parts);
    return;
  }
  if (held_reply.read_ticket != 0 && is_rule_enabled(SafetyRule::kReadConfirmation) &&
      !context_.log.is_read_confirmed(held_reply.read_ticket)) {
    held_reply.lsn = held_reply.read_ticket;  // It is replicated, so the ticket orders the queue.
    hold_reply(awaiting_confirmation_, std::move(held_reply), data_parts);
    return;
  }
  if (!held_reply.reply)
    held_reply.reply = create_reply(held_reply.attempt_id, Verdict::kCommitted);
  Reply& reply = *held_reply.reply;
  const DurabilityTable& durability = context_.get_durability();
  if (has_logged_votes(reply)) {
    for (const Point& point : reply.vector) {
      if (point.node_id == context_.node_id || !durability.is_persisted(point)) continue;
      merge_watermark(context_.prove_watermark(point.node_id), reply.watermarks);
    }
  }
  durability.prune_vector(reply.vector);
  add_persisted_lsn(*connection, reply);
  // A client knows its own id, which is random and so the longest field.
  if (connection->is_client() && reply.attempt_id.client_id == connection->get_client_id()) {
    reply.attempt_id.client_id = 0;
  }
  reply.latest_start_time = {};
  if (connection->is_client() &&
      latest_start_time_ - connection->known_start_time > kMaxStartTimeLag) {
    reply.latest_start_time = connection->known_start_time = latest_start_time_;
  }
  const ByteView own_data = reply.data;
  if (data_parts.empty() && !own_data.empty()) data_parts = {&own_data, 1};
  if (reply.verdict != Verdict::kRefused) data_parts = packer_.pack_data(data_parts);
  connection->get_channel().send_reply(reply, data_parts);
  if (const ReplyTiming& timing = held_reply.timing; timing.histogram != nullptr) {
    timing.histogram->add_sample(context_.scheduler.get_time() - timing.arrival_time);
  }
  if (const Lsn lsn = find_point_lsn(reply.vector, context_.node_id); lsn > reply.persisted_lsn) {
    watches_.emplace(lsn, held_reply.token);
  }
  pool_.recycle_object(std::move(held_reply.reply), reply.data.capacity());
}

void ReplyQueue::expedite_vote(const AttemptId& attempt_id, Lsn lsn) {
  Queue& queue = awaiting_persistence_;
  for (auto entry = find_position(queue, lsn); entry != queue.end() && entry->lsn == lsn; ++entry) {
    if (entry->attempt_id != attempt_id || !entry->reply || entry->reply->verdict != Verdict::kYes)
      continue;
    HeldReply held_reply = std::move(*entry);
    queue.erase(entry);
    count_held_bytes(held_reply, -1);
    send_when_replicated(std::move(held_reply));
    return;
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

void ReplyQueue::release_replies(Queue& queue, Lsn end_lsn) {
  while (!queue.empty() && queue.front().lsn <= end_lsn) {
    count_held_bytes(queue.front(), -1);
    send_when_replicated(std::move(queue.front()));
    queue.pop_front();
  }
}

void ReplyQueue::handle_log_progress() {
  const Lsn persisted_lsn = context_.get_persisted_lsn();
  while (!awaiting_confirmation_.empty() &&
         context_.log.is_read_confirmed(awaiting_confirmation_.front().read_ticket)) {
    HeldReply held_reply = std::move(awaiting_confirmation_.front());
    awaiting_confirmation_.pop_front();
    count_held_bytes(held_reply, -1);
    held_reply.lsn = held_reply.read_ticket = 0;
    send_when_replicated(std::move(held_reply));
  }
  release_replies(awaiting_replication_, context_.log.get_replicated_lsn());
  release_replies(awaiting_persistence_, persisted_lsn);
  while (!watches_.empty() && watches_.begin()->first <= persisted_lsn) {
    const auto [lsn, token] = *watches_.begin();
    watches_.erase(watches_.begin());
    InboundConnection* connection = find_connection(connections_, token);
    if (connection != nullptr && connection->reported_lsn < lsn) send_watermark(*connection);
  }
}

}  // namespace minitx
