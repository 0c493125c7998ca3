#include "memory_cluster.h"

#include <algorithm>
#include <utility>

#include "base/data_map.h"
#include "base/errors.h"
#include "base/read_pointers.h"
#include "fs/layout.h"

namespace minitx::fs {
namespace {

constexpr uint64_t kPageBytes = 4096;
constexpr Duration kEventDuration = std::chrono::microseconds(10);
constexpr Duration kIdleDuration = std::chrono::milliseconds(50);

Bytes merge_bits(ByteView background, ByteView data, ByteView mask) {
  Bytes merged(data);
  for (size_t index = 0; index < mask.size(); ++index) {
    merged[index] =
        static_cast<char>((data[index] & mask[index]) | (background[index] & ~mask[index]));
  }
  return merged;
}

}  // namespace

// The library uses only the asynchronous methods.
class MemoryCluster::MemorySession : public Session {
 public:
  explicit MemorySession(MemoryCluster& cluster)
      : cluster_(cluster), acknowledged_epoch_(cluster.failure_epoch_) {}

  TransactionId execute_async(const Minitransaction& transaction, const ExecuteOptions& options,
                              ResultCallback callback) override {
    const TransactionId id = ++transaction_count_;
    schedule_event([=, this] {
      TransactionResult result;
      if (get_rollback_notice()) {
        result.status = {StatusCode::kRollback, "injected"};
      } else if (cluster_.holds_updates &&
                 std::ranges::count(transaction.get_items(), ItemKind::kAdd,
                                    &Minitransaction::Item::kind) > 0) {
        cluster_.held_update = transaction;
        result.status = {StatusCode::kOutcomeUnknown, "injected"};
        outcomes_[id] = result;
      } else if (is_probe_of_unknown_address(transaction)) {
        result.status = {StatusCode::kInvalidArgument, "unknown address"};
      } else if (cluster_.draw(cluster_.abort_probability) ||
                 std::ranges::any_of(transaction.get_items(), [&](const auto& item) {
                   const bool is_update =
                       item.kind != ItemKind::kRead && item.kind != ItemKind::kCompare;
                   return cluster_.stopped_node_ids.contains(item.node_id) ||
                          (is_update && cluster_.has_full_disks);
                 })) {
        result.status = {StatusCode::kAborted, "injected"};
      } else {
        result = cluster_.execute_now(transaction);
        if (cluster_.saves_durable_results && options.ack == Acknowledgment::kDurable)
          cluster_.save_state();
      }
      if (cluster_.draw(cluster_.unknown_outcome_probability)) {
        outcomes_[id] =
            std::exchange(result, {.status = {StatusCode::kOutcomeUnknown, "injected"}});
      }
      result.transaction_id = id;
      result.attempt_count = 1;
      schedule_event([=] { callback(result); });
    });
    return id;
  }
  void get_outcome_async(TransactionId id, Duration, ResultCallback callback) override {
    if (cluster_.delays_outcomes) {
      return cluster_.schedule_callback(std::chrono::milliseconds(100),
                                        [=, this] { get_outcome_async(id, {}, callback); });
    }
    if (cluster_.withholds_outcomes)
      outcomes_[id] = {.status = {StatusCode::kOutcomeUnknown, "injected"}};
    schedule_event([=, this] { callback(std::move(outcomes_.extract(id).mapped())); });
  }
  void wait_until_durable_async(Duration, StatusCallback callback) override {
    schedule_event([=, this] {
      callback(get_rollback_notice() ? Status(StatusCode::kRollback, "injected")
                                     : std::exchange(cluster_.next_durability_status, {}));
    });
  }
  std::optional<RollbackNotice> get_rollback_notice() override {
    if (acknowledged_epoch_ == cluster_.failure_epoch_) return std::nullopt;
    return RollbackNotice{cluster_.failure_epoch_};
  }
  Status acknowledge_rollback(FailureEpoch failure_epoch) override {
    acknowledged_epoch_ = failure_epoch;
    return {};
  }

  TransactionResult execute(const Minitransaction&, const ExecuteOptions&) override {
    std::abort();
  }
  Status wait_until_durable(Duration) override { std::abort(); }
  TransactionResult get_outcome(TransactionId, Duration) override { std::abort(); }

 private:
  // execute_now aborts on any other item outside the nodes.
  bool is_probe_of_unknown_address(const Minitransaction& transaction) const {
    const auto& items = transaction.get_items();
    return items.size() == 1 && items[0].kind == ItemKind::kRead && items[0].length == 1 &&
           !is_data_map_read(items[0]) &&
           (items[0].node_id >= cluster_.nodes_.size() ||
            items[0].offset >= cluster_.nodes_[items[0].node_id].size);
  }

  void schedule_event(std::function<void()> event) {
    cluster_.events_.emplace_back([event = std::move(event), token = std::weak_ptr(token_)] {
      if (!token.expired()) event();
    });
  }

  MemoryCluster& cluster_;
  FailureEpoch acknowledged_epoch_;
  TransactionId transaction_count_ = 0;
  std::map<TransactionId, TransactionResult> outcomes_;
  std::shared_ptr<int> token_ = std::make_shared<int>();
};

MemoryCluster::MemoryCluster(uint32_t node_count, uint64_t node_bytes, uint64_t seed)
    : nodes_(node_count, Node{node_bytes}), random_(seed) {}

std::unique_ptr<Session> MemoryCluster::create_session(SessionOptions) {
  return std::make_unique<MemorySession>(*this);
}

void MemoryCluster::schedule_callback(Duration delay, std::function<void()> callback) {
  timers_.emplace(time_ + delay, std::move(callback));
}

void MemoryCluster::poll(Duration) {
  MINITX_CHECK(!events_.empty() || !timers_.empty(), "a wait has no pending event");
  time_ = events_.empty() ? std::max(time_, timers_.begin()->first) : time_ + kEventDuration;
  while (!timers_.empty() && timers_.begin()->first <= time_) {
    events_.push_back(std::move(timers_.extract(timers_.begin()).mapped()));
  }
  std::swap(events_[random_() % events_.size()], events_.back());
  const std::function<void()> event = std::move(events_.back());
  events_.pop_back();
  event();
}

void MemoryCluster::run_until_idle() {
  while (!events_.empty() || (!timers_.empty() && timers_.begin()->first < time_ + kIdleDuration)) {
    poll({});
  }
}

void MemoryCluster::run_for(Duration duration) {
  bool is_finished = false;
  schedule_callback(duration, [&] { is_finished = true; });
  while (!is_finished) poll({});
}

void MemoryCluster::resize_node(NodeId node_id, uint64_t node_bytes) {
  if (node_id == nodes_.size()) nodes_.emplace_back();
  nodes_[node_id].size = node_bytes;
}

void MemoryCluster::roll_back() {
  nodes_ = saved_nodes_;
  ++failure_epoch_;
}

Bytes MemoryCluster::read_bytes(NodeId node_id, uint64_t offset, uint64_t length) {
  Bytes bytes(length, '\0');
  const auto& pages = nodes_[node_id].pages;
  for (auto page = pages.lower_bound(offset / kPageBytes);
       page != pages.end() && page->first * kPageBytes < offset + length; ++page) {
    const uint64_t begin = std::max(offset, page->first * kPageBytes);
    page->second.copy(bytes.data() + (begin - offset), offset + length - begin, begin % kPageBytes);
  }
  return bytes;
}

void MemoryCluster::write_bytes(NodeId node_id, uint64_t offset, ByteView data) {
  while (!data.empty()) {
    Bytes& page = nodes_[node_id].pages[offset / kPageBytes];
    page.resize(kPageBytes);
    const size_t count = data.copy(&page[offset % kPageBytes], kPageBytes - offset % kPageBytes);
    data.remove_prefix(count);
    offset += count;
  }
}

TransactionResult MemoryCluster::execute_now(const Minitransaction& transaction) {
  const auto& items = transaction.get_items();
  MINITX_CHECK(!items.empty() && items.size() <= kMaxItemCount, "item_count={}", items.size());
  TransactionResult result;
  uint32_t compare_count = 0;
  uint64_t total_bytes = 0;
  for (const Minitransaction::Item& item : items) {
    MINITX_CHECK(
        item.node_id < nodes_.size() && item.length > 0 &&
            (item.offset + item.length <= nodes_[item.node_id].size || is_data_map_read(item)),
        "node_id={} offset={} length={}", item.node_id, item.offset, item.length);
    total_bytes += item.length;
    evaluate_item(transaction, item, compare_count, result);
  }
  MINITX_CHECK(total_bytes <= kMaxTransactionBytes, "total_bytes={}", total_bytes);
  result.committed = result.failed_compares.empty() && result.failed_allocations.empty();
  if (!result.committed) {
    result.reads.clear();
    result.allocations.clear();
    return result;
  }
  uint32_t allocate_count = 0;
  for (const auto& item : items) apply_item(transaction, item, allocate_count, result);
  return result;
}

void MemoryCluster::evaluate_item(const Minitransaction& transaction,
                                  const Minitransaction::Item& item, uint32_t& compare_count,
                                  TransactionResult& result) {
  const Bytes current = read_bytes(item.node_id, item.offset, item.length);
  if (is_data_map_read(item)) {
    Bytes& map = result.reads.emplace_back(kDataMapBytes, '\0');
    for (const auto& [page_index, page] : nodes_[item.node_id].pages) {
      const uint64_t index = page_index * kPageBytes / kDataMapUnitBytes;
      map[index / 8] = static_cast<char>(map[index / 8] | 1 << index % 8);
    }
    map.resize(item.length);
  } else if (item.kind == ItemKind::kRead) {
    result.reads.push_back(current);
  } else if (item.kind == ItemKind::kIndirectRead) {
    const auto offset = follow_read_pointers(
        transaction.get_data(item), item.length, nodes_[item.node_id].size,
        [&](uint32_t read_index) -> ByteView { return result.reads.at(read_index); });
    result.reads.push_back(offset ? read_bytes(item.node_id, *offset, item.length) : Bytes());
  } else if (item.kind == ItemKind::kCompare) {
    const ByteView mask = transaction.get_mask(item);
    if (merge_bits(current, transaction.get_data(item), mask) != current) {
      result.failed_compares.push_back({compare_count, current});
    }
    ++compare_count;
  } else if (item.kind == ItemKind::kAllocate) {
    std::vector<uint64_t>& bits = result.allocations.emplace_back();
    for (uint64_t bit = 0; bit < item.length * 8 && bits.size() < item.operand; ++bit) {
      if ((current[bit / 8] >> bit % 8 & 1) == 0) bits.push_back(bit);
    }
    if (bits.size() < item.operand)
      result.failed_allocations.push_back(result.allocations.size() - 1);
  }
}

void MemoryCluster::apply_item(const Minitransaction& transaction,
                               const Minitransaction::Item& item, uint32_t& allocate_count,
                               const TransactionResult& result) {
  if (item.kind == ItemKind::kRead || item.kind == ItemKind::kIndirectRead ||
      item.kind == ItemKind::kCompare)
    return;
  Bytes bytes = read_bytes(item.node_id, item.offset, item.length);
  if (item.kind == ItemKind::kAdd) {
    bytes = view_bytes(parse_bytes<uint64_t>(bytes) + item.operand);
  } else if (item.kind == ItemKind::kMaximize) {
    bytes = view_bytes(std::max(parse_bytes<uint64_t>(bytes), item.operand));
  } else if (item.kind == ItemKind::kAllocate) {
    for (const uint64_t bit : result.allocations[allocate_count++]) {
      bytes[bit / 8] = static_cast<char>(bytes[bit / 8] | 1 << bit % 8);
    }
  } else {
    Bytes data(transaction.get_data(item));
    for (const AllocationReference& reference : transaction.get_references(item)) {
      const uint64_t bit = result.allocations[reference.allocate_index][reference.result_index];
      view_bytes(reference.base + bit * reference.scale)
          .copy(data.data() + reference.data_offset, reference.width);
    }
    bytes = merge_bits(bytes, data, transaction.get_mask(item));
  }
  write_bytes(item.node_id, item.offset, bytes);
}

}  // namespace minitx::fs
