#include "simulator/backup_checker.h"

#include <map>

#include "base/errors.h"
#include "simulator/order_checker.h"

namespace minitx::simulator {
namespace {

// Returns `history` without its results, ending in `restored_read`.
History make_restored_history(const History& history, const TransactionResult& restored_read) {
  History restored{history.operations};
  for (Operation& operation : restored.operations) {
    if (operation.id == history.get_final_read().id) {
      operation.result = restored_read;
    } else {
      operation.clear_result();
    }
  }
  return restored;
}

// An update depends on the surviving updates that its session had been told of.
Status check_session_prefixes(const History& history, const std::vector<Outcome>& outcomes,
                              const std::vector<Outcome>& restored_outcomes) {
  std::map<uint32_t, const Operation*> first_omitted_by_session;
  for (const Operation& operation : history.operations) {
    if (!operation.is_update() || !outcomes[operation.id].has_survived) continue;
    const Operation*& omitted = first_omitted_by_session[operation.session_index];
    if (!restored_outcomes[operation.id].has_survived) {
      if (operation.is_committed() &&
          (!omitted || operation.result_event < omitted->result_event)) {
        omitted = &operation;
      }
    } else if (omitted != nullptr && omitted->result_event < operation.submit_event) {
      return make_violation("backup_lacks_dependency", fmt::format("{}\n  follows the omitted {}",
                                                                   describe_operation(operation),
                                                                   describe_operation(*omitted)));
    }
  }
  return {};
}

}  // namespace

Status check_restored_state(const Layout& layout, const History& history,
                            const std::vector<Outcome>& outcomes, const Backup& backup,
                            const TransactionResult& restored_read) {
  History restored = make_restored_history(history, restored_read);
  MINITX_ASSIGN_OR_RETURN(const std::vector<Outcome> restored_outcomes,
                          check_outcomes(layout, restored));
  for (const Operation& operation : history.operations) {
    if (!operation.is_update() || !restored_outcomes[operation.id].has_survived) continue;
    // The outcome of a failed compare says whether its read is valid.
    if (!outcomes[operation.id].has_survived || (operation.result && !operation.is_committed())) {
      return make_violation("backup_has_uncommitted_update", describe_operation(operation));
    }
    restored.get_operation(operation.id) = operation;
  }
  if (backup.catalog.has_vote_outcomes) {
    for (const OperationId id : backup.durable_update_ids) {
      if (restored_outcomes[id].has_survived) continue;
      return make_violation("backup_lacks_durable_update",
                            describe_operation(history.get_operation(id)));
    }
    MINITX_RETURN_IF_ERROR(check_session_prefixes(history, outcomes, restored_outcomes));
  }
  return check_serial_order(layout, restored, restored_outcomes);
}

}  // namespace minitx::simulator
