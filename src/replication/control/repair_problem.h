// The text by which a replica tells the tools that it must not be killed.
#pragma once

namespace minitx {

// Ends ReplicaStatus::problem while Storage::is_repairing, unless the replica has another problem
// and is not stopping. Its memory may then hold the only intact copy of the node.
constexpr char kRepairProblem[] = "rewriting damaged or removed files from memory";

}  // namespace minitx
