// The state store of managers without etcd. It commits a change on a majority of their disks, and
// decides which of them leads: load completes only once this manager is elected.
#pragma once

#include <list>

#include "config/cluster_config.h"
#include "control/administration_messages.h"
#include "manager/consensus.h"

namespace minitx {

class ReplicatedStateStore final : public StateStore, private Consensus::Observer {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // The operation in progress, if any, never completes.
    virtual void handle_term_end() = 0;
    virtual void handle_fatal_error(Status error) = 0;
  };

  // `local_store` holds this manager's copy. The references must outlive the store.
  ReplicatedStateStore(const ClusterConfig& config, std::string address,
                       const ManagerOptions& options, Scheduler& scheduler, Network& network,
                       StateStore& local_store, Observer& observer);

  void start();
  // For ConnectionPurpose::kConsensus.
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello);
  // Returns nullptr until the local copy is loaded.
  Consensus* get_consensus() { return consensus_.get(); }

  void load(LoadCallback callback) override;
  void load_version(VersionCallback callback) override;
  void compare_and_swap(uint64_t expected_version, StateValues changes,
                        VersionCallback callback) override;

 private:
  struct NewConnection {
    std::optional<MessageChannel> channel;
    std::optional<SetManagers> request;
    bool awaits_write = false;
  };
  using NewConnectionIterator = std::list<NewConnection>::iterator;

  void handle_term_start() override;
  void handle_term_end() override;
  void handle_commit() override;

  Status start_consensus();
  Status restart_consensus(const std::vector<std::string>& addresses);
  Status change_addresses(const std::vector<std::string>& addresses);
  Status admit_peer(uint64_t index, const std::vector<std::string>& addresses,
                    MessageChannel& channel);
  bool handle_first_message(NewConnectionIterator connection, uint64_t sender_index,
                            ByteView message);
  bool apply_request(NewConnection& connection);
  void handle_write();

  const ClusterId cluster_id_;
  const std::vector<std::string> file_addresses_;
  const std::string address_;
  const ManagerOptions& options_;
  Scheduler& scheduler_;
  Network& network_;
  Observer& observer_;
  StateCopy copy_;
  std::unique_ptr<Consensus> consensus_;
  std::list<NewConnection> new_connections_;
  // Counts this process's commits. Only the leader writes, so no other process needs it.
  uint64_t version_ = 0;
  LoadCallback load_callback_;
  VersionCallback commit_callback_;
  Timer callback_timer_;
};

}  // namespace minitx
