#include "manager/state_copy.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "control/legacy_membership.h"
#include "control/manager_list.h"

namespace minitx {
namespace {

// These values are optional, and are not replicated.
constexpr char kPositionKey[] = "position";
constexpr char kOverrideKey[] = "managers";
constexpr char kManagerListKey[] = "manager_list";
constexpr char kAddressKey[] = "own_address";
constexpr char kPromiseKey[] = "promised_term";
constexpr char kEvidenceKey[] = "displaced_evidence";
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kWriteTimeout = 2s;
constexpr Duration kMinDiskCheckInterval = 1s;

// How version 0.3.0 stored a list that differed from that of cluster.toml.
struct AddressOverride {
  std::vector<std::string> file_addresses;
  std::vector<std::string> addresses;
  MINITX_FIELDS(file_addresses, addresses)
};

// How version 0.4.0 stored a StoreEvidence.
struct LegacyEvidence {
  FailureEntries failure_entries;
  std::vector<KnownLsn> known_lsns;
  std::vector<LegacyMembership> memberships;
  MINITX_FIELDS(failure_entries, known_lsns, memberships)
};

void migrate_evidence(Bytes& value) {
  const std::optional<LegacyEvidence> legacy = decode<LegacyEvidence>(value);
  if (!legacy || decode<StoreEvidence>(value)) return;
  StoreEvidence evidence{legacy->failure_entries, legacy->known_lsns};
  for (const LegacyMembership& membership : legacy->memberships) {
    evidence.memberships.push_back(migrate_membership(membership));
  }
  value = encode(evidence);
}

template <typename Value>
Status extract_value(StateValues& values, const std::string& key, Value& value) {
  const auto node = values.extract(key);
  if (node.empty() || decode_into(node.mapped(), value)) return {};
  return make_error(StatusCode::kCorruption, "manager state is malformed: key={}", key);
}

}  // namespace

Status extract_displaced_evidence(StateValues& values, StoreEvidence& evidence) {
  if (const auto found = values.find(kEvidenceKey); found != values.end()) {
    migrate_evidence(found->second);
  }
  return extract_value(values, kEvidenceKey, evidence);
}

StateCopy::StateCopy(Scheduler& scheduler, StateStore& store, Task on_progress)
    : scheduler_(scheduler),
      store_(store),
      on_progress_(std::move(on_progress)),
      retry_timer_(scheduler) {}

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
  // Release 0.2.1 stored no position. A changes file whose base file is gone gives no values.
  position_ = {.version = values_.empty() ? 0 : stored.version};
  MINITX_RETURN_IF_ERROR(extract_value(values_, kPositionKey, position_));
  stored_position_ = position_;
  MINITX_RETURN_IF_ERROR(extract_value(values_, kPromiseKey, promised_term_));
  stored_promise_ = get_promised_term();
  AddressOverride address_override;
  MINITX_RETURN_IF_ERROR(extract_value(values_, kOverrideKey, address_override));
  manager_list_ =
      merge_former_addresses({address_override.addresses}, {address_override.file_addresses});
  if (!values_.contains(kManagerListKey)) {
    override_file_addresses_ = address_override.file_addresses;
  }
  MINITX_RETURN_IF_ERROR(extract_value(values_, kManagerListKey, manager_list_));
  MINITX_RETURN_IF_ERROR(extract_value(values_, kAddressKey, address_));
  return extract_displaced_evidence(values_, evidence_);
}

void StateCopy::bind_address(const std::string& address) {
  if (address_ == address) return;
  unwritten_address_ = address;
  if (address_.empty() || std::ranges::count(manager_list_.addresses, address) == 0) return;
  spdlog::warn("the directory is that of another manager: address={} directory_address={}", address,
               address_);
  promised_term_ = get_promised_term();
  position_ = stored_position_ = {};
  store_value(kPromiseKey, encode(promised_term_));
}

bool StateCopy::has_disk_fault() const {
  return has_write_failed_ ||
         (is_writing_ && scheduler_.get_time() - write_start_time_ > kWriteTimeout);
}

bool StateCopy::check_disk() {
  if (!has_write_failed_ && scheduler_.get_time() < write_success_time_ + kMinDiskCheckInterval) {
    return true;
  }
  if (!is_writing_) store_value(kPositionKey, encode(position_));
  return false;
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
  store_value(kPositionKey, encode(position));
}

void StateCopy::raise_promised_term(Term term) {
  if (term <= get_promised_term()) return;
  promised_term_ = term;
  store_value(kPromiseKey, encode(term));
}

void StateCopy::set_manager_list(ManagerList list) {
  if (list == manager_list_) return;
  manager_list_ = std::move(list);
  store_value(kManagerListKey, encode(manager_list_));
}

void StateCopy::set_evidence(StoreEvidence evidence) {
  if (encode(evidence) == encode(evidence_)) return;
  evidence_ = std::move(evidence);
  store_value(kEvidenceKey, encode(evidence_));
}

void StateCopy::store_value(const std::string& key, Bytes value) {
  pending_changes_[key] = std::move(value);
  if (!unwritten_address_.empty())
    pending_changes_[kAddressKey] = encode(std::exchange(unwritten_address_, {}));
  // A state without a position would count as one of version 0.2.1.
  pending_changes_[kPositionKey] = encode(position_);
  start_write();
}

void StateCopy::start_write() {
  if (pending_changes_.empty() || std::exchange(is_writing_, true)) return;
  write_start_time_ = scheduler_.get_time();
  const StateValues changes = std::exchange(pending_changes_, {});
  store_.compare_and_swap(store_version_, changes,
                          [this, changes = changes, position = position_,
                           term = get_promised_term()](const StatusOr<uint64_t>& version) mutable {
                            if (!version.ok())
                              return retry_write(version.status(), std::move(changes));
                            store_version_ = *version;
                            stored_position_ = position;
                            stored_promise_ = term;
                            has_write_failed_ = false;
                            write_success_time_ = scheduler_.get_time();
                            is_writing_ = false;
                            start_write();
                            on_progress_();
                          });
}

// The failed write may or may not have taken effect, so the next one repeats its changes.
void StateCopy::retry_write(const Status& error, StateValues changes) {
  spdlog::warn("manager state store failed: {}", error.message());
  has_write_failed_ = true;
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
