// The part of `minitx replace` that copies a replica before it replaces it. See docs/moves.md.
#pragma once

#include "cli/membership_editor.h"

namespace minitx::cli {

// Starts a learner as `destination`, which must be on this machine, and waits until the managers
// have replaced `replica` with it. Prints the progress to stderr.
Status move_through_learner(MembershipEditor& editor, const ClusterProcess& replica,
                            const ReplicaConfig& destination);

}  // namespace minitx::cli
