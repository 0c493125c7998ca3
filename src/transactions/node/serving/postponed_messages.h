// Client messages that wait for failure entries.
//
// Anyone can compute a chain hash, so the entries of a holder of the client credential prove
// nothing: a false one would depose a primary, or make its failure log diverge for good. Such a
// client's messages wait here, from its unknown entries on, until a server has supplied them (S9).
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "protocol/transaction_messages.h"

namespace minitx {

class PostponedMessages {
 public:
  // Over all connections.
  static constexpr size_t kMaxBytes = size_t{16} << 20;
  static constexpr Duration kTimeout = 1s;

  bool has_messages(Token token) const { return queues_.contains(token); }
  // In ascending order.
  std::vector<Token> get_tokens() const {
    std::vector<Token> tokens;
    for (const auto& [token, queue] : queues_) tokens.push_back(token);
    return tokens;
  }

  // Returns false if `message` would exceed kMaxBytes.
  [[nodiscard]] bool add_message(Token token, ByteView message) {
    if (memory_bytes_ + get_memory_bytes(message) > kMaxBytes) return false;
    memory_bytes_ += get_memory_bytes(message);
    queues_[token].emplace_back(message);
    return true;
  }

  std::vector<Bytes> take_messages(Token token) {
    auto entry = queues_.extract(token);
    if (entry.empty()) return {};
    for (const Bytes& message : entry.mapped()) memory_bytes_ -= get_memory_bytes(message);
    return std::move(entry.mapped());
  }

 private:
  static size_t get_memory_bytes(ByteView message) { return sizeof(Bytes) + message.size(); }

  absl::btree_map<Token, std::vector<Bytes>> queues_;
  size_t memory_bytes_ = 0;
};

}  // namespace minitx
