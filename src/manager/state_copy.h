// One manager's copy of the replicated state. Changes take effect in memory at once, and reach the
// manager's own store in the background.
#pragma once

#include "control/consensus_messages.h"
#include "env/scheduler.h"
#include "manager/state_store.h"

namespace minitx {

// Addresses from SetManagers. They apply while cluster.toml still lists `file_addresses`.
struct AddressOverride {
  std::vector<std::string> file_addresses;
  std::vector<std::string> addresses;
  MINITX_FIELDS(file_addresses, addresses)
};

class StateCopy {
 public:
  // `on_progress` runs after each write. The references must outlive the copy.
  StateCopy(Scheduler& scheduler, StateStore& store, Task on_progress);

  // Retries until the store opens or turns out to be corrupt. The other methods require success.
  void load_state(absl::AnyInvocable<void(Status)> callback);

  const StateValues& get_values() const { return values_; }
  StatePosition get_position() const { return position_; }
  StatePosition get_stored_position() const { return stored_position_; }
  const AddressOverride& get_override() const { return override_; }
  bool is_stored() const { return !is_writing_ && pending_changes_.empty(); }

  // If `is_snapshot`, removes the values that are not in `values`.
  void apply_update(StatePosition position, StateValues values, bool is_snapshot);
  void set_override(AddressOverride address_override);

 private:
  Status decode_state(StoredState stored);
  void start_write();
  void retry_write(const Status& error, StateValues changes);
  void reload_version();

  StateStore& store_;
  Task on_progress_;
  StateValues values_;
  StatePosition position_;
  StatePosition stored_position_;
  AddressOverride override_;
  uint64_t store_version_ = 0;
  // An empty value removes its key.
  StateValues pending_changes_;
  bool is_writing_ = false;
  Timer retry_timer_;
};

}  // namespace minitx
