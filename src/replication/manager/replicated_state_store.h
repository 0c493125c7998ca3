// The state store of managers without etcd. It commits a change on a majority of their disks, and
// decides which of them leads: load completes only once this manager is elected.
//
// The replacement of a manager is the last change under the old list. Whichever leader commits it
// adopts the new list, and the other managers adopt that when it connects to them. A manager
// without a state, or whose stored list lacks its address, takes no part in the consensus until a
// peer or confirm_list gives it a list.
#pragma once

#include <list>

#include "config/cluster_config.h"
#include "control/administration_messages.h"
#include "manager/consensus.h"
#include "manager/evidence_reporter.h"

namespace minitx {

class ReplicatedStateStore final : public StateStore, private Consensus::Observer {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // The operation in progress, if any, never completes.
    virtual void handle_term_end() = 0;
    // awaits_list has become true.
    virtual void handle_missing_list() = 0;
    virtual void handle_fatal_error(Status error) = 0;
  };

  // `local_store` holds this manager's copy. The references must outlive the store.
  ReplicatedStateStore(const ClusterConfig& config, std::string address,
                       const ManagerOptions& options, Scheduler& scheduler, Network& network,
                       StateStore& local_store, Observer& observer);

  void start();
  // For ConnectionPurpose::kConsensus.
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello);
  bool awaits_list() const { return awaits_list_; }
  // Precondition: replicas have confirmed `list`, which includes this manager.
  void confirm_list(const ManagerList& list);
  // Switches to a later list. Precondition: `list` includes this manager, which has a consensus.
  void adopt_list(ManagerList list);
  // Returns nullptr until the local copy is loaded and has a list.
  Consensus* get_consensus() { return consensus_.get(); }
  const StateCopy& get_copy() const { return copy_; }
  EvidenceReporter& get_evidence_reporter() { return evidence_reporter_; }

  void load(LoadCallback callback) override;
  void load_version(VersionCallback callback) override;
  void compare_and_swap(uint64_t expected_version, StateValues changes,
                        VersionCallback callback) override;

 private:
  struct NewConnection {
    std::optional<MessageChannel> channel;
    // The addresses of a SetManagers that is not answered yet.
    std::vector<std::string> requested_addresses;
    bool awaits_disk_check = false;
  };
  using NewConnectionIterator = std::list<NewConnection>::iterator;

  void handle_term_start() override;
  void handle_term_end() override;
  void handle_snapshot(const StateValues& values) override {
    evidence_reporter_.preserve_evidence(values);
  }
  void handle_commit() override;

  Status start_consensus();
  Status check_addresses(const std::vector<std::string>& addresses) const;
  void start_with_list(const ManagerList& list);
  void restart_consensus();
  Status change_addresses(const SetManagers& request);
  // Returns the successor of the present list, if the state has one. It may not be committed.
  std::optional<ManagerList> find_next_list() const;
  Status admit_peer(uint64_t index, const ManagerList& list, MessageChannel& channel);
  bool handle_first_message(NewConnectionIterator connection, uint64_t sender_index,
                            ByteView message);
  void answer_disk_check(MessageChannel& channel);
  void handle_write();

  const ClusterId cluster_id_;
  const ManagerList file_list_;
  const std::string address_;
  const ManagerOptions& options_;
  Scheduler& scheduler_;
  Network& network_;
  Observer& observer_;
  StateCopy copy_;
  std::optional<ManagerList> confirmed_list_;
  bool awaits_list_ = false;
  std::unique_ptr<Consensus> consensus_;
  EvidenceReporter evidence_reporter_;
  std::list<NewConnection> new_connections_;
  // Counts this process's commits. Only the leader writes, so no other process needs it.
  uint64_t version_ = 0;
  LoadCallback load_callback_;
  VersionCallback commit_callback_;
  Timer callback_timer_;
};

}  // namespace minitx
