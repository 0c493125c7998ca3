// A relay's side of its clients' QuorumChecks. It reads the tags of local voters itself, and asks
// the proxies of the others: one request per pass and host covers every client and every node.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <vector>

#include "links/link.h"
#include "links/tag_table.h"

namespace minitx {

class TagQuery;

class RelayedCheck final : public LinkStream {
 public:
  struct Request {
    uint64_t sequence = 0;
    // Link::get_data_frame_count of the companion stream when the request arrived.
    std::optional<uint32_t> data_frame_count;
  };

  RelayedCheck(TagTable& local_tags, const CheckRequest& request)
      : local_tags_(local_tags),
        companion_id_(request.companion_id),
        required_count_(request.quorum.required_count) {}

  // Without `query`, the voter is looked up among the local servers.
  void add_voter(BallotTag tag, std::shared_ptr<TagQuery> query);
  // Call it once the stream is on its link. It then owns itself until it ends.
  static void start_check(const std::shared_ptr<RelayedCheck>& check);
  // `log_end` is empty if the voter lacks its tag.
  void record_answer(size_t voter_index, const Request& request, std::optional<LogEnd> log_end);

 private:
  struct VoterState {
    BallotTag tag = 0;          // 0 after a negative answer.
    uint64_t end_sequence = 0;  // The voter has confirmed every lower sequence.
    std::shared_ptr<TagQuery> query;
  };

  bool handle_data(ByteView payload) override;
  bool handle_credit(uint32_t /*credit_bytes*/) override { return false; }
  void handle_end(const Status& /*reason*/) override { self_.reset(); }
  ByteView peek_output() override { return {}; }
  void consume_output(size_t /*size*/) override {}

  void query_voters(const Request& request);

  TagTable& local_tags_;
  const StreamId companion_id_;
  const uint32_t required_count_;
  uint64_t end_sequence_ = 0;  // Every lower sequence is confirmed.
  LogEnd log_end_;
  std::shared_ptr<RelayedCheck> self_;
  absl::InlinedVector<VoterState, 2> voters_;  // The local ones first.
};

// The kTagRequest frames of one link to another host, and the checks that await their replies.
class TagQuery {
 public:
  TagQuery(Scheduler& scheduler, Link& link) : link_(&link), request_timer_(scheduler) {}

  // Arranges a call of RelayedCheck::record_answer, with an answer to a request that has not left
  // yet. Returns false if the link has failed or has too many waiters.
  bool add_waiter(BallotTag tag, const std::shared_ptr<RelayedCheck>& check, size_t voter_index,
                  const RelayedCheck::Request& request);
  // Returns false if `payload` is malformed or answers no request.
  bool handle_reply(ByteView payload);
  // Gives each waiter a negative answer. Must precede the destruction of the link.
  void detach_link();

 private:
  struct Waiter {
    uint64_t request_index;
    BallotTag tag;
    std::shared_ptr<RelayedCheck> check;
    size_t voter_index;
    RelayedCheck::Request request;
  };

  void send_request();

  Link* link_;
  uint64_t request_count_ = 0;
  uint64_t reply_count_ = 0;
  std::vector<BallotTag> unsent_tags_;
  std::vector<TagAnswer> answers_;  // Reused for its capacity.
  std::deque<Waiter> waiters_;
  Timer request_timer_;
};

}  // namespace minitx
