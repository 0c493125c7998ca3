// One thread's part of a proxy: a link to each of its clients, and one to each server that they
// use. Shards share nothing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <string>

#include "config/cluster_config.h"
#include "proxy/relay_link.h"
#include "runtime/tcp_network.h"

namespace minitx {

class ProxyShard {
 public:
  // Enough for every replica and manager of the largest cluster.
  static constexpr size_t kMaxStreamsPerClient = 8192;
  static constexpr size_t kMaxServerLinkCount = 8192;
  // A link that has not answered a ping for this long gets no new streams. A client that gives up
  // on a server thus gets a new TCP connection, as it would without a proxy.
  static constexpr Duration kMaxServerSilence = 500ms;

  // `loop` must outlive the shard.
  static StatusOr<std::unique_ptr<ProxyShard>> create(EventLoop& loop, const ClusterConfig& config);
  ~ProxyShard();

  // These two are thread-safe.
  void add_client(FileDescriptor descriptor);
  size_t get_client_count() const { return client_count_; }

  size_t get_server_link_count() const { return server_links_.size(); }
  size_t get_buffer_bytes() const { return set_.get_buffer_bytes(); }

 private:
  class ClientLink;
  class ServerLink;

  ProxyShard(std::unique_ptr<TcpNetwork> network, Bytes token);
  void open_client_link(FileDescriptor descriptor);
  // Returns nullptr if there are too many links.
  ServerLink* select_server_link(const std::string& address);

  const std::unique_ptr<TcpNetwork> network_;
  SocketSet& set_;
  const Bytes token_;
  absl::flat_hash_map<ClientLink*, std::unique_ptr<ClientLink>> client_links_;
  absl::flat_hash_map<ServerLink*, std::unique_ptr<ServerLink>> server_links_;
  // By address: the link that takes new streams.
  absl::flat_hash_map<std::string, ServerLink*> current_server_links_;
  std::atomic<size_t> client_count_ = 0;
};

}  // namespace minitx
