// Tells the clients that wait for a change of a range when to read it.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <list>
#include <map>

#include "node/locking/range_index.h"
#include "node/serving/inbound_connections.h"
#include "node/serving/primary_context.h"
#include "protocol/change_messages.h"

namespace minitx {

// A commit only queues the conditions that it overlaps. They are evaluated after its reply is
// prepared, and their notices leave at a limited rate, because each one causes a read.
class ChangeNotifier {
 public:
  // The limit on get_memory_bytes. A connection may use as much as remains free.
  static constexpr size_t kMaxMemoryBytes = size_t{64} << 20;

  ChangeNotifier(PrimaryContext& context, const InboundConnections& connections)
      : context_(context), connections_(connections) {}

  // Returns false if `watch` is malformed.
  bool add_watch(Token token, const ChangeWatch& watch);
  void cancel_watch(Token token, uint64_t watch_id);
  void remove_connection(Token token);

  void handle_commit(std::span<const Access> accesses) {
    if (!index_.is_empty()) queue_conflicting_conditions(accesses);
  }
  // Call this when any byte may have changed.
  void queue_all_conditions();

  size_t get_watch_count() const { return watches_.size(); }
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  using WatchKey = std::pair<Token, uint64_t>;

  struct Condition {
    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the implicit comparison with 0.
    auto operator<=>(const Condition&) const = default;
    Access get_access() const;
    // An estimate for one watch, as if no other shared the condition.
    size_t get_memory_bytes() const;

    uint64_t offset = 0;
    Bytes expected;
    Bytes mask;
  };
  enum class Stage : uint8_t {
    kUnchanged,
    kQueued,
    // Queued, and written again meanwhile. It is not in `index_`, so it costs further commits
    // nothing.
    kRewritten,
  };
  struct Watchers {
    std::list<WatchKey> keys;  // Oldest first. Empty only while the condition is queued.
    Stage stage = Stage::kUnchanged;
  };
  using ConditionMap = std::map<Condition, Watchers>;
  using Entry = ConditionMap::value_type;
  struct WatchPosition {
    Entry* entry;
    std::list<WatchKey>::iterator key;
  };

  bool is_changed(const Condition& condition);
  void queue_conflicting_conditions(std::span<const Access> accesses);
  void queue_condition(Entry& entry);
  void erase_if_unused(Entry& entry);
  void send_notices();
  void send_notice(Token token, const ChangeNotice& notice);

  PrimaryContext& context_;
  const InboundConnections& connections_;
  ConditionMap conditions_;
  RangeIndex<Entry> index_;
  absl::btree_map<WatchKey, WatchPosition> watches_;
  // The conditions whose bytes may differ. They take turns, one notice at a time.
  std::deque<Entry*> queue_;
  std::vector<Entry*> rewritten_entries_;  // Reused for its capacity.
  size_t memory_bytes_ = 0;
  absl::flat_hash_map<Token, size_t> connection_bytes_;
  TimePoint interval_end_time_ = TimePoint::min();
  uint32_t interval_cost_ = 0;
  Timer timer_{context_.scheduler};
};

}  // namespace minitx
