#include "manager/state_copy.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"

namespace minitx {
namespace {

// These two values are not replicated. A state of version 0.2.1 has neither.
constexpr char kPositionKey[] = "position";
constexpr char kOverrideKey[] = "managers";
constexpr Duration kRetryDelay = 250ms;

template <typename Value>
Status extract_value(StateValues& values, const std::string& key, Value& value) {
  const auto node = values.extract(key);
  if (node.empty() || decode_into(node.mapped(), value)) return {};
  return make_error(StatusCode::kCorruption, "manager state is malformed: key={}", key);
}

}  // namespace

StateCopy::StateCopy(Scheduler& scheduler, StateStore& store, Task on_progress)
    : store_(store), on_progress_(std::move(on_progress)), retry_timer_(scheduler) {}

void StateCopy::load_state(absl::AnyInvocable<void(Status)> callback) {
  store_.load([this, callback = std::move(callback)](StatusOr<StoredState> stored) mutable {
    if (stored.ok()) return callback(decode_state(*std::move(stored)));
    if (stored.status().code() == StatusCode::kCorruption) return callback(stored.status());
    spdlog::warn("manager state store failed: {}", stored.status().message());
    retry_timer_.start_after(kRetryDelay, [this, callback = std::move(callback)]() mutable {
      load_state(std::move(callback));
    });
  });
}

Status StateCopy::decode_state(StoredState stored) {
  store_version_ = stored.version;
  values_ = std::move(stored.values);
  std::erase_if(values_, [](const auto& item) { return item.second.empty(); });
  position_ = {.version = stored.version};
  MINITX_RETURN_IF_ERROR(extract_value(values_, kPositionKey, position_));
  stored_position_ = position_;
  return extract_value(values_, kOverrideKey, override_);
}

void StateCopy::apply_update(StatePosition position, StateValues values, bool is_snapshot) {
  if (is_snapshot) {
    for (const auto& [key, value] : values_) values.try_emplace(key);
  }
  for (auto& [key, value] : values) {
    Bytes& current_value = values_[key];
    if (current_value != value) pending_changes_[key] = current_value = std::move(value);
    if (current_value.empty()) values_.erase(key);
  }
  position_ = position;
  pending_changes_[kPositionKey] = encode(position);
  start_write();
}

void StateCopy::set_override(AddressOverride address_override) {
  override_ = std::move(address_override);
  pending_changes_[kOverrideKey] = encode(override_);
  start_write();
}

void StateCopy::start_write() {
  if (pending_changes_.empty() || std::exchange(is_writing_, true)) return;
  const StateValues changes = std::exchange(pending_changes_, {});
  store_.compare_and_swap(
      store_version_, changes,
      [this, changes = changes, position = position_](const StatusOr<uint64_t>& version) mutable {
        if (!version.ok()) return retry_write(version.status(), std::move(changes));
        store_version_ = *version;
        stored_position_ = position;
        is_writing_ = false;
        start_write();
        on_progress_();
      });
}

// The failed write may or may not have taken effect, so the next one repeats its changes.
void StateCopy::retry_write(const Status& error, StateValues changes) {
  spdlog::warn("manager state store failed: {}", error.message());
  pending_changes_.merge(changes);
  retry_timer_.start_after(kRetryDelay, [this] { reload_version(); });
}

void StateCopy::reload_version() {
  store_.load_version([this](const StatusOr<uint64_t>& version) {
    if (!version.ok()) return retry_write(version.status(), {});
    store_version_ = *version;
    is_writing_ = false;
    start_write();
  });
}

}  // namespace minitx
