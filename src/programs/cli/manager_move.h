// The part of `minitx replace` that moves a stopped or lost manager.
#pragma once

#include "cli/membership_editor.h"
#include "cli/move_planner.h"

namespace minitx::cli {

// A majority of every node must sync the new list, because the old managers may still run behind a
// partition. Half suffices for a move that etcd has decided. Returns whether the new manager has
// started. It needs no copy of the old directory.
StatusOr<bool> move_manager(MembershipEditor& editor, MovePlanner& planner, ClusterProcess manager,
                            const std::string& data_directory);

// Writes the managers that editor.get_membership() has added to the file's only one. Returns
// whether it did, which it does only if none of them runs.
StatusOr<bool> fetch_added_managers(MembershipEditor& editor);

}  // namespace minitx::cli
