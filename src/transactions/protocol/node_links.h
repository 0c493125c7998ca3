// The outgoing connections of a client or a primary to the primaries of other nodes.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/channel.h"
#include "protocol/cluster_observer.h"
#include "protocol/data_loss.h"
#include "protocol/link_opening_queue.h"
#include "protocol/route_selector.h"
#include "protocol/watermark_messages.h"

namespace minitx {

class NodeLinks;

// Any method may call back into NodeLinks. merge_failure_entries must pass the new entries to
// NodeLinks::follow_failure_entries.
class LinkObserver : public ClusterObserver {
 public:
  virtual void handle_persisted_lsn(NodeId node_id, Lsn lsn) = 0;
  virtual void handle_reply(NodeId node_id, Reply& reply) = 0;
  virtual void handle_blocking(NodeId /*node_id*/, const Blocking& /*message*/) {}
  virtual void handle_voter_set(NodeId /*node_id*/, const VoterSet& /*voters*/) {}
  virtual void handle_progress(NodeId /*node_id*/, const Progress& /*message*/) {}
  // Returns whether any reply that NodeLinks::expect_reply has announced may still be due.
  virtual bool awaits_reply(NodeId /*node_id*/) { return false; }
  // A primary that has other replicas is silent or unreachable, so a failure entry may follow.
  virtual void handle_suspected_primary() {}
  // The link has a new connection, and NodeLink::accepts_queries has become true.
  virtual void handle_new_connection(NodeId node_id) = 0;
  // The link has become ready, has answered a probe, or has drained.
  virtual void handle_link_up(NodeId node_id) = 0;
  // An open connection closed, or an attempt to connect failed; see NodeLink::get_last_error.
  virtual void handle_link_down(NodeId node_id, bool was_ready) = 0;
};

// The state that the links of one client or primary share.
struct LinkContext : RouteContext {
  NodeLinks& links;
  LinkObserver& observer;
  LinkOpeningQueue opening_queue;
  Reply reply;  // Reused for its capacity.
};

// The connection to one node's primary. It opens on demand, and reopens, with backoff and across
// the node's replicas, for as long as a probe or a watch is unanswered.
class NodeLink final : private ConnectionHandler {
 public:
  NodeLink(LinkContext& context, NodeId node_id);

  bool is_ready() const { return token_ != 0; }
  // Precondition: is_ready().
  Token get_token() const { return token_; }
  // Returns the last Welcome::max_request_bytes, or 0 before the first Welcome.
  uint64_t get_max_request_bytes() const { return max_request_bytes_; }
  // The latest persisted LSN with a proof. It stays while the node has a data loss.
  const DataLossClaim& get_proven_lsn() const { return proven_lsn_; }
  // The same LSN and proof, for a participant.
  ProvenWatermark get_proven_watermark() const {
    return {node_id_, proven_lsn_.persisted_lsn, proven_lsn_.persistence_proof};
  }
  // A Query needs no token of this connection, so after a failover it directly follows the Hello.
  bool accepts_queries() const { return accepts_queries_; }
  // Precondition: is_ready(), or accepts_queries() for a Query.
  template <typename Message>
  void send(const Message& message) {
    channel_->send(message);
  }
  // Like send, but omits the receiver's own element of `message.watermarks`, and then restores it.
  template <typename Message>
  void send_with_watermarks(Message& message) {
    ProvenWatermarks& watermarks = message.watermarks;
    auto position = find_watermark_position(watermarks, node_id_);
    if (position == watermarks.end() || position->node_id != node_id_) return send(message);
    const ProvenWatermark own_watermark = *position;
    position = watermarks.erase(position);
    send(message);
    watermarks.insert(position, own_watermark);
  }

  // Precondition: is_ready().
  Connection& get_connection() { return channel_->get_connection(); }
  // Only the destructor may follow. Precondition: is_ready().
  std::unique_ptr<Connection> release_connection() { return channel_->release_connection(); }
  // After false, LinkObserver::handle_link_up follows. Precondition: is_ready().
  bool check_send_capacity(size_t message_bytes) {
    return channel_->get_connection().check_send_capacity(message_bytes);
  }

  // These two serve NodeLinks::expect_reply.
  void start_suspicion_timer();
  void probe_unless_suspected();

  // Opens a connection ahead of need, in its turn in the LinkOpeningQueue. Does nothing if one
  // exists, during a backoff, and shortly after the node's failover.
  void open_if_closed() {
    if (!channel_ && !is_queued_) queue_opening();
  }
  // The LinkOpeningQueue's callback.
  bool run_queued_opening();
  // Connects, or asks the connected primary for any message; LinkObserver::handle_link_up follows.
  void probe_primary();
  // Returns for how long the oldest probe has been unanswered; zero if none is.
  Duration get_silence() const { return responsiveness_.get_silence(context_.scheduler); }
  // Returns whether the silence is far longer than the recent response times, and than `minimum`.
  bool is_unresponsive(Duration minimum) const {
    return get_silence() > get_silence_limit(minimum);
  }
  Duration get_silence_limit(Duration minimum) const {
    return responsiveness_.get_silence_limit(minimum);
  }
  void record_response_time(Duration response_time);

  // LinkObserver::handle_persisted_lsn follows once `lsn` is persisted or lost.
  void watch_lsn(Lsn lsn);
  // Returns whether the primary is connected, or has stopped gracefully. Otherwise the node may
  // have lost even persisted records.
  bool is_peer_intact() const { return is_ready() || has_stopped_gracefully_; }
  bool has_stopped_gracefully() const { return has_stopped_gracefully_; }
  // Returns whether a watch is pending, and a probe has been unanswered for `min_silence`.
  bool has_silent_watch(Duration min_silence) const;
  // Returns whether the watermark, which any node may have sent, is new.
  bool apply_watermark_reply(const WatermarkReply& reply);
  // Leaves the primary that `entry`, the node's latest, has replaced.
  void follow_failure_entry(const FailureEntry& entry);

  // Ok unless the last connection failed and no new one is ready.
  const Status& get_last_error() const { return last_error_; }

 private:
  void handle_message(ByteView message) override;
  void handle_close(const Status& reason) override;
  void handle_drain() override;
  void handle_partial_message(size_t message_bytes) override;
  Status dispatch_message(ByteView message);
  template <typename Message, typename Handler>
  Status receive_message(ByteView input, Message& message, Handler handler);
  void handle_welcome(const Welcome& welcome);
  // Returns false if the proof is not of the node's current primary, or the node has a data loss.
  bool record_proof(Lsn persisted_lsn, uint64_t persistence_proof);

  bool may_open_ahead() const;
  void queue_opening();
  bool is_needed() const;
  void ensure_connection();
  void open_connection(std::string address);
  void switch_route(const std::string& relay_address);
  void start_accepting_queries();
  void suspect_primary();
  void start_liveness_timer();
  void check_liveness();

  LinkContext& context_;
  const NodeId node_id_;
  std::optional<Channel> channel_;
  Token token_ = 0;
  // The ballot and the term of the last accepted Welcome.
  Ballot welcome_ballot_ = 0;
  uint64_t term_id_ = 0;
  uint64_t max_request_bytes_ = 0;
  bool is_ballot_reused_ = false;
  bool accepts_queries_ = false;
  bool has_stopped_gracefully_ = false;  // Until the next Welcome.
  // From a failure entry of the node until the next opening: an epoch that its primary has.
  FailureEpoch new_primary_epoch_ = 0;
  bool is_queued_ = false;  // In the LinkOpeningQueue.
  // Until this time, the link opens only on demand.
  TimePoint min_opening_time_ = TimePoint::min();
  Status last_error_;
  // Without a channel, the backoff. With one, the next liveness check.
  Timer timer_{context_.scheduler};
  Responsiveness responsiveness_;
  // When the current connection was opened or last probed, or received part of a large message.
  TimePoint request_time_;
  Lsn watched_lsn_ = 0;
  DataLossClaim proven_lsn_;
  // Pending from start_suspicion_timer until a message or a failure entry.
  Timer suspicion_timer_{context_.scheduler};
  RouteSelector routes_;
};

class NodeLinks {
 public:
  // `hello` has the fields that all the connections share.
  NodeLinks(const Hello& hello, std::vector<NodeConfig> nodes, const DurabilityTable& durability,
            Scheduler& scheduler, Network& network, LinkObserver& observer);

  // The reference stays valid. Precondition: the membership or the failure log has `node_id`.
  // Returns the highest node id that get_link has had, plus 1.
  size_t get_link_count() const { return links_.size(); }
  NodeLink& get_link(NodeId node_id);
  // Announces that a reply is due. If the primary stays silent, its link prepares for a failover.
  void expect_reply(NodeId node_id);
  // Watches each point of `vector`, except that of `local_node_id`.
  void watch_points(const DependencyVector& vector, NodeId local_node_id = kMarkerNodeId);

  template <typename Message>
  void broadcast_message(const Message& message) {
    for (const std::unique_ptr<NodeLink>& link : links_) {
      if (link && link->is_ready()) link->send(message);
    }
  }

  const std::vector<NodeConfig>& get_nodes() const { return context_.membership.nodes; }
  // The leader among these relays a peer's connection if the cluster has no third replica.
  void set_managers(std::vector<std::string> addresses) {
    context_.manager_addresses = std::move(addresses);
  }
  // Its version is 0 until the first set_membership.
  const Membership& get_membership() const { return context_.membership; }
  void set_membership(Membership membership);
  // Leaves the primaries that `entries`, already in the failure log, have replaced.
  void follow_failure_entries(std::span<const FailureEntry> entries);

 private:
  friend class NodeLink;

  void schedule_reply_probes();
  // Asks the other nodes for the persisted LSNs of the links with a silent watch.
  void schedule_watermark_queries();
  void send_watermark_queries();
  void handle_watermark_reply(const WatermarkReply& reply);

  LinkContext context_;
  std::vector<std::unique_ptr<NodeLink>> links_;
  Timer reply_probe_timer_{context_.scheduler};
  Timer watermark_query_timer_{context_.scheduler};
  size_t next_queried_index_ = 0;  // In links_.
  // How often every node has been asked since the last new watermark.
  uint32_t watermark_query_cycle_count_ = 0;
};

// Calls Network::prepare_route for every replica.
void prepare_routes(Network& network, const std::vector<NodeConfig>& nodes);

// Returns whether a connection that failed with `reason` will fail again until an operator acts.
bool is_permanent_failure(const Status& reason);

}  // namespace minitx
