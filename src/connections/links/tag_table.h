// The ballot tags of the servers that are attached to a relay.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "env/network.h"
#include "links/delegated_log_ends.h"

namespace minitx {

class TagTable {
 public:
  explicit TagTable(DelegatedLogEnds& delegated_ends) : delegated_ends_(delegated_ends) {}

  // `connection` must stay valid until remove_server.
  void add_server(const Connection& connection) { servers_.push_back(&connection); }
  void remove_server(const Connection& connection) {
    if (std::erase(servers_, &connection) > 0) index_.clear();
  }

  // Returns std::nullopt unless a server publishes `tag` at some instant during this call.
  std::optional<LogEnd> find_log_end(BallotTag tag) {
    if (!index_.contains(tag)) {
      index_.clear();
      for (const Connection* server : servers_) index_[server->get_peer_ballot_tag()] = server;
      index_.erase(0);
    }
    const auto entry = index_.find(tag);
    if (entry == index_.end()) return std::nullopt;
    const LogEnd delegated_end = delegated_ends_.find_log_end(tag);
    const LogEnd server_end = entry->second->get_peer_log_end();
    if (entry->second->get_peer_ballot_tag() != tag) return std::nullopt;
    return select_later_end(delegated_end, server_end);
  }

 private:
  DelegatedLogEnds& delegated_ends_;
  std::vector<const Connection*> servers_;
  absl::flat_hash_map<BallotTag, const Connection*> index_;  // By a tag that may be outdated.
};

}  // namespace minitx
