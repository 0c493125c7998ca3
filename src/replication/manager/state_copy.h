// One manager's copy of the replicated state. Changes take effect in memory at once, and reach the
// manager's own store in the background.
#pragma once

#include "control/administration_messages.h"
#include "control/consensus_messages.h"
#include "env/scheduler.h"
#include "manager/state_store.h"

namespace minitx {

// Moves the evidence, if there is any, out of the values of a manager's own store.
Status extract_displaced_evidence(StateValues& values, StoreEvidence& evidence);

class StateCopy {
 public:
  // `on_progress` runs after each write. The references must outlive the copy.
  StateCopy(Scheduler& scheduler, StateStore& store, Task on_progress);

  // Retries until the store opens or turns out to be corrupt. The other methods require success.
  void load_state(absl::AnyInvocable<void(Status)> callback);

  const StateValues& get_values() const { return values_; }
  StatePosition get_position() const { return position_; }
  StatePosition get_stored_position() const { return stored_position_; }
  Term get_promised_term() const { return std::max(promised_term_, position_.term); }
  Term get_stored_promise() const { return stored_promise_; }
  // Has no addresses until the first set_manager_list.
  const ManagerList& get_manager_list() const { return manager_list_; }
  // Returns whether the list is one that version 0.3.0 would ignore with this file.
  bool is_override_obsolete(const std::vector<std::string>& file_addresses) const {
    return !override_file_addresses_.empty() && file_addresses != override_file_addresses_ &&
           file_addresses != manager_list_.addresses;
  }
  const StoreEvidence& get_evidence() const { return evidence_; }
  // Returns whether the last write has failed, or the present one is overdue.
  bool has_disk_fault() const;
  bool is_stored() const { return !is_writing_ && pending_changes_.empty(); }

  // Returns whether a recent write has succeeded. Otherwise starts one that changes nothing.
  bool check_disk();

  // The next write stores `address` as that of this copy. The copy of a peer has the generation of
  // every address, so its state then counts as empty, and remains only as evidence.
  void bind_address(const std::string& address);
  // If `is_snapshot`, removes the values that are not in `values`.
  void apply_update(StatePosition position, StateValues values, bool is_snapshot);
  // These three values are not replicated.
  void raise_promised_term(Term term);
  void set_manager_list(ManagerList list);
  void set_evidence(StoreEvidence evidence);

 private:
  Status decode_state(StoredState stored);
  void store_value(const std::string& key, Bytes value);
  void start_write();
  void retry_write(const Status& error, StateValues changes);
  void reload_version();

  Scheduler& scheduler_;
  StateStore& store_;
  Task on_progress_;
  StateValues values_;
  StatePosition position_;
  StatePosition stored_position_;
  Term promised_term_;
  Term stored_promise_;
  ManagerList manager_list_;
  std::string address_;  // As loaded. Empty up to release 0.5.0.
  std::string unwritten_address_;
  std::vector<std::string> override_file_addresses_;
  StoreEvidence evidence_;
  uint64_t store_version_ = 0;
  // An empty value removes its key.
  StateValues pending_changes_;
  bool is_writing_ = false;
  bool has_write_failed_ = false;
  TimePoint write_start_time_;
  TimePoint write_success_time_ = TimePoint::min();
  Timer retry_timer_;
};

}  // namespace minitx
