// The ballot tags of the servers that are attached to a relay.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "env/network.h"

namespace minitx {

class TagTable {
 public:
  // `connection` must stay valid until remove_server.
  void add_server(const Connection& connection) { servers_.push_back(&connection); }
  void remove_server(const Connection& connection) {
    if (std::erase(servers_, &connection) > 0) index_.clear();
  }

  // Returns whether a server publishes `tag` at some instant during this call.
  bool contains_tag(BallotTag tag) {
    const auto entry = index_.find(tag);
    if (entry != index_.end()) return entry->second->get_peer_ballot_tag() == tag;
    index_.clear();
    for (const Connection* server : servers_) index_[server->get_peer_ballot_tag()] = server;
    index_.erase(0);
    return index_.contains(tag);
  }

 private:
  std::vector<const Connection*> servers_;
  absl::flat_hash_map<BallotTag, const Connection*> index_;  // By a tag that may be outdated.
};

}  // namespace minitx
