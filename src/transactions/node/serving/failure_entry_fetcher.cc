#include "node/serving/failure_entry_fetcher.h"

namespace minitx {
namespace {

// A reachable manager supplies the entries before the first request.
constexpr Duration kRequestInterval = 100ms;

}  // namespace

void FailureEntryFetcher::start_requests() {
  timer_.start_after(kRequestInterval, [this] {
    send_request();
    start_requests();
  });
}

void FailureEntryFetcher::stop_requests() {
  timer_.cancel();
  channels_.clear();
}

// The node's own replicas come first, the usual primary last among them, and then random ones of
// the other nodes.
void FailureEntryFetcher::send_request() {
  const std::vector<NodeConfig>& nodes = links_.get_nodes();
  if (node_id_ >= nodes.size()) return;
  const size_t request_index = channels_.size();
  const bool is_own = request_index < nodes[node_id_].replicas.size();
  NodeId node_id = node_id_;
  if (!is_own && nodes.size() > 1) {
    node_id = (node_id_ + 1 + scheduler_.generate_random() % (nodes.size() - 1)) % nodes.size();
  }
  const std::vector<ReplicaConfig>& replicas = nodes[node_id].replicas;
  const size_t index =
      is_own ? replicas.size() - 1 - request_index : scheduler_.generate_random() % replicas.size();
  MessageChannel& channel = channels_.emplace_back(
      [this](ByteView message) {
        const auto entries = decode_message<FailureEntries>(message);
        return entries && observer_.merge_failure_entries(*entries).ok();
      },
      [] {});
  channel.connect(network_, replicas[index].address);
  // With this membership version, the answer has no Membership.
  channel.send(Hello{.cluster_id = cluster_id_,
                     .purpose = ConnectionPurpose::kSubscriber,
                     .sender_id = UINT64_MAX,
                     .failure_log = failure_log_.create_summary()});
}

}  // namespace minitx
