// The manager: keeps the membership, the ballots and the failure log, and elects primaries. It is
// never on the commit path. Of several managers, one leads and the others refuse connections.
// See env/scheduler.h for the threading model and docs/managers.md for the protocol.
#pragma once

#include <memory>
#include <string>

#include "config/cluster_config.h"
#include "control/administration_messages.h"
#include "env/network.h"
#include "env/scheduler.h"
#include "manager/manager_options.h"
#include "manager/state_store.h"

namespace minitx {

class Manager {
 public:
  using FatalErrorCallback = absl::AnyInvocable<void(Status)>;

  // `store` is the etcd of `config`, or otherwise this manager's own disk.
  // The references, except `config`, must outlive the manager. Destroy
  // it outside its own callback, and then `store` before the next event.
  Manager(const ClusterConfig& config, std::string address, uint32_t pid, Scheduler& scheduler,
          Network& network, StateStore& store, const ManagerOptions& options = {});
  ~Manager();

  // Listens on the address and starts loading the state. `on_fatal_error` runs at most once, if the
  // state is corrupt or belongs to another cluster; the manager then does nothing more.
  Status start(FatalErrorCallback on_fatal_error);
  // Runs `on_stopped` once no stopping replica and no election needs this manager, or after
  // stop_timeout without progress of a catch-up. The manager works on until it is destroyed.
  void stop(Task on_stopped);

  bool is_leader() const;
  // Returns the stored failure log. Precondition: is_leader().
  const FailureLog& get_failure_log() const;
  // Uses the replicas' latest reports. Precondition: is_leader().
  ClusterStatus get_cluster_status() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace minitx
