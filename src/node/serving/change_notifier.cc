#include "node/serving/change_notifier.h"

#include "protocol/item_validation.h"

namespace minitx {
namespace {

// See journal/wait-for-change.md for the effect of this rate on writers and on waiters.
constexpr Duration kNoticeInterval = 1ms;
constexpr uint32_t kMaxNoticesPerInterval = 16;
// The waiters of a range that keeps changing return at once, so their load lasts. Each of their
// notices counts this many times.
constexpr uint32_t kRewrittenNoticeCost = 4;
// The containers' memory for one watch, and for each bucket of its range.
constexpr size_t kWatchOverheadBytes = 320;
constexpr size_t kBucketOverheadBytes = 128;

}  // namespace

Access ChangeNotifier::Condition::get_access() const {
  return {offset, static_cast<uint32_t>(expected.size()), AccessMode::kRead,
          mask.empty() ? nullptr : mask.data()};
}

size_t ChangeNotifier::Condition::get_memory_bytes() const {
  const size_t bucket_count = get_last_bucket(get_access()) - get_first_bucket(get_access()) + 1;
  return kWatchOverheadBytes + bucket_count * kBucketOverheadBytes + expected.size() + mask.size();
}

bool ChangeNotifier::add_watch(Token token, const ChangeWatch& watch) {
  if (watch.expected.empty() || watch.expected.size() > kMaxWaitBytes ||
      watch.offset > kMaxNodeBytes ||
      (!watch.mask.empty() && watch.mask.size() != watch.expected.size())) {
    return false;
  }
  cancel_watch(token, watch.watch_id);
  Condition condition{watch.offset, Bytes(watch.expected), Bytes(watch.mask)};
  const size_t byte_count = condition.get_memory_bytes();
  size_t& connection_bytes = connection_bytes_[token];
  if (memory_bytes_ + connection_bytes + byte_count > kMaxMemoryBytes) {
    send_notice(token, {.watch_id = watch.watch_id, .is_refusal = !is_changed(condition)});
    return true;
  }
  const auto [entry, is_new] = conditions_.try_emplace(std::move(condition));
  std::list<WatchKey>& keys = entry->second.keys;
  connection_bytes += byte_count;
  if (is_new || !keys.empty()) memory_bytes_ += byte_count;
  keys.emplace_back(token, watch.watch_id);
  watches_[keys.back()] = {&*entry, std::prev(keys.end())};
  // An existing condition is either queued or unchanged.
  if (!is_new) return true;
  index_.insert_access(entry->first.get_access(), &*entry);
  if (is_changed(entry->first)) queue_condition(*entry);
  return true;
}

void ChangeNotifier::cancel_watch(Token token, uint64_t watch_id) {
  const auto found = watches_.find({token, watch_id});
  if (found == watches_.end()) return;
  Entry& entry = *found->second.entry;
  entry.second.keys.erase(found->second.key);
  watches_.erase(found);
  connection_bytes_[token] -= entry.first.get_memory_bytes();
  // A queued condition without watches keeps the share of its last one.
  if (!entry.second.keys.empty()) memory_bytes_ -= entry.first.get_memory_bytes();
  erase_if_unused(entry);
}

void ChangeNotifier::erase_if_unused(Entry& entry) {
  if (!entry.second.keys.empty() || entry.second.stage != Stage::kUnchanged) return;
  memory_bytes_ -= entry.first.get_memory_bytes();
  index_.remove_access(entry.first.get_access(), &entry);
  conditions_.erase(conditions_.find(entry.first));
}

void ChangeNotifier::remove_connection(Token token) {
  for (auto watch = watches_.lower_bound({token, 0});
       watch != watches_.end() && watch->first.first == token;
       watch = watches_.lower_bound({token, 0})) {
    cancel_watch(token, watch->first.second);
  }
  connection_bytes_.erase(token);
}

// A range that cannot be compared counts as changed: the client's read loads or refuses it.
bool ChangeNotifier::is_changed(const Condition& condition) {
  Image& image = context_.state.get_image();
  const size_t length = condition.expected.size();
  return condition.offset + length > image.get_size() ||
         !image.load_range(condition.offset, length) ||
         !is_compare_satisfied(condition.expected, condition.mask,
                               image.read(condition.offset, length));
}

void ChangeNotifier::queue_conflicting_conditions(std::span<const Access> accesses) {
  for (const Access& access : accesses) {
    if (access.mode == AccessMode::kRead) continue;
    index_.find_conflict({&access, 1}, [this](Entry& entry) {
      if (entry.second.stage == Stage::kQueued) {
        entry.second.stage = Stage::kRewritten;
        rewritten_entries_.push_back(&entry);
      }
      queue_condition(entry);
      return false;
    });
  }
  for (; !rewritten_entries_.empty(); rewritten_entries_.pop_back()) {
    index_.remove_access(rewritten_entries_.back()->first.get_access(), rewritten_entries_.back());
  }
}

void ChangeNotifier::queue_all_conditions() {
  for (Entry& entry : conditions_) queue_condition(entry);
}

void ChangeNotifier::queue_condition(Entry& entry) {
  if (entry.second.stage != Stage::kUnchanged) return;
  entry.second.stage = Stage::kQueued;
  queue_.push_back(&entry);
  if (!timer_.is_pending()) timer_.defer([this] { send_notices(); });
}

void ChangeNotifier::send_notices() {
  if (const TimePoint now = context_.scheduler.get_time(); now >= interval_end_time_) {
    interval_end_time_ = now + kNoticeInterval;
    interval_cost_ = 0;
  }
  while (!queue_.empty() && interval_cost_ < kMaxNoticesPerInterval) {
    Entry& entry = *queue_.front();
    queue_.pop_front();
    if (entry.second.keys.empty() || !is_changed(entry.first)) {
      if (std::exchange(entry.second.stage, Stage::kUnchanged) == Stage::kRewritten) {
        index_.insert_access(entry.first.get_access(), &entry);
      }
      erase_if_unused(entry);
      continue;
    }
    const auto [token, watch_id] = entry.second.keys.front();
    queue_.push_back(&entry);
    cancel_watch(token, watch_id);
    send_notice(token, {.watch_id = watch_id});
    interval_cost_ += entry.second.stage == Stage::kRewritten ? kRewrittenNoticeCost : 1;
  }
  if (!queue_.empty()) timer_.start_at(interval_end_time_, [this] { send_notices(); });
}

void ChangeNotifier::send_notice(Token token, const ChangeNotice& notice) {
  if (InboundConnection* connection = find_connection(connections_, token)) {
    connection->get_channel().send(notice);
  }
}

}  // namespace minitx
