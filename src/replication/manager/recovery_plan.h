// The one decision of why a node waits or which replica leads. Elections, `minitx status` and
// `minitx resume` all use it. docs/recovery.md states the rules.
#pragma once

#include <string>
#include <variant>

#include "control/wait_kind.h"
#include "manager/recovery_evidence.h"

namespace minitx {

// What the manager does to end a wait.
enum class RecoveryStep : uint8_t {
  kNone,
  kStartElection,
  // Starts an election that cannot end, because its ballot stops a primary that must not serve.
  kFencePrimary,
  kPollWitnesses,
  kPollClients,
  kAwaitGracePeriod,
  kAppendFailureEntry,
};

// The node is available.
struct Serve {};

struct Wait {
  WaitKind kind = WaitKind::kElection;
  std::string reason;
  RecoveryStep step = RecoveryStep::kNone;
};

struct PromoteReplica {
  size_t index = 0;
};

using RecoveryPlan = std::variant<Serve, Wait, PromoteReplica>;

RecoveryPlan plan_recovery(const RecoveryEvidence& evidence);

// Returns the servers for which the node waits, if an election would succeed once their disks were
// declared destroyed. Otherwise, or if the node waits for no server, the result is empty.
// `declared_addresses`, unless null, limits the servers that may be declared destroyed.
AddressSet find_resume_addresses(RecoveryEvidence evidence,
                                 const AddressSet* declared_addresses = nullptr);

}  // namespace minitx
