// The state machine behind Replica: moves between the roles of follower and primary as the manager
// and the other replicas demand, and routes connections and storage events to the current role.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "control/administration_messages.h"
#include "control/hello_acceptor.h"
#include "control/membership_messages.h"
#include "control/peer_relay.h"
#include "node/participant.h"
#include "replica/backup_source.h"
#include "replica/follower.h"
#include "replica/follower_prober.h"
#include "replica/manager_link.h"
#include "replica/membership_file.h"
#include "replica/preconnected_network.h"
#include "replica/primary.h"
#include "replica/proof_relay.h"

namespace minitx {

class ReplicaCore final : private LocalCopy::Observer,
                          private Follower::Observer,
                          private Primary::Observer,
                          private ManagerLink::Observer {
 public:
  using FatalErrorCallback = absl::AnyInvocable<void(Status)>;

  // See Replica. After `on_fatal_error`, the core must be destroyed before the end of the pass.
  ReplicaCore(ClusterConfig config, NodeId node_id, std::string address, uint32_t pid,
              Scheduler& scheduler, Network& network, Disk& disk, const ReplicaOptions& options,
              FatalErrorCallback on_fatal_error);

  Status start();
  void stop(Task on_stopped);
  bool has_stop_timed_out() const { return has_stop_timed_out_; }
  bool holds_unverified_only_copy();

  // Includes the statistics.
  ReplicaStatus get_status();
  const Participant* get_participant() const { return participant_.get(); }
  LocalCopy& get_copy() { return copy_; }

 private:
  // Connections, in replica_core.cc.
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello);
  bool should_relay_peer(const Hello& hello, const FailureEntry& entry);
  // The failure log of such a replica is the backup's, which a client from before a repeated
  // restore would take for a revert of its own history.
  bool lacks_restore_marker() const;
  // Compares the log with what the sender has seen of it.
  void check_witness(const Hello& hello);
  void accept_primary(std::unique_ptr<Connection> connection, const Hello& hello);
  void accept_tool(std::unique_ptr<Connection> connection);
  bool handle_backup_request(uint64_t tool_id, ByteView message);
  void close_tool(uint64_t tool_id);

  // Roles, in replica_core.cc.
  void raise_ballot(Ballot ballot);
  void start_serving();
  void start_hand_over(std::string_view reason);
  void step_down();
  void publish_ballot_tag();
  void update_image_location();
  void check_missing_copy();
  bool may_get_exit_permission() const;
  void request_exit_permission();
  void start_exit();
  void schedule_exit_timeout();
  void continue_exit();
  const NodeConfig* find_node() const;
  Hello create_hello(ConnectionPurpose purpose) const;

  void handle_copy_change() override;
  void handle_copy_loss() override;
  void handle_sealed_batch(ByteView batch) override;
  void handle_storage_progress() override;
  void handle_image_progress() override;
  void handle_promise_sync() override { manager_.schedule_report(); }
  void handle_fatal_error(Status error) override;
  bool is_member(const std::string& address) const override;
  bool may_discard_record(Lsn lsn) const override;
  bool may_follow_history(std::span<const PrimaryTerm> terms) override;
  PrimaryTerm create_term() override;
  void handle_follower_change() override;
  void handle_log_end_change() override { publish_ballot_tag(); }
  void handle_log_progress() override;
  bool is_failure_entry_unreachable() const override {
    return !participant_ && primary_->is_established() && !manager_.is_registered();
  }
  bool has_leading_manager() const override { return manager_.is_registered(); }
  bool accept_generation(const std::string& address, Generation generation) override;
  void handle_report_change() override { manager_.schedule_report(); }
  void handle_disk_failure() override { start_hand_over("its checkpoint is damaged"); }
  void handle_term_end(Ballot ballot) override;

  // The exchange with the manager, in replica_core_control.cc.
  void send_registration(MessageChannel& channel, std::optional<size_t> target_index) override;
  void send_report(MessageChannel& channel) override;
  bool handle_manager_message(ByteView message) override;
  bool handle_message(const CurrentBallot& current);
  bool handle_message(const Superseded& notice);
  bool handle_message(const SubscriptionProbe& probe);
  bool handle_message(const Promote& promotion);
  bool handle_message(const HandOver& hand_over);
  bool handle_message(const ExitPermission& permission);
  bool handle_message(const CatchUpProgress& progress);
  bool handle_message(const FailureEntries& entries);
  bool handle_message(const Poll& poll);
  bool handle_message(const ProofRequest& request);
  bool handle_message(const GetReplicaState& request);
  bool handle_message(const Refusal& refusal);
  // Extends failure_log_ by the copy in the replicated state.
  void merge_logged_failures();
  // Must precede every Report.
  void send_new_failure_entries(MessageChannel& channel);
  void send_poll_reply(const Poll& poll);
  // See Report::terms.
  std::vector<PrimaryTerm> list_identifying_terms();
  Report create_report();
  void record_and_send_report(MessageChannel& channel, Report report);
  void report_data_losses();
  std::string describe_problem();
  void add_statistics(ReplicaStatus& status);

  // The membership, in replica_core_membership.cc.
  bool handle_message(const Membership& membership);
  bool handle_message(const GetReplicaMembership& request);
  bool is_manager_list_outdated(const std::vector<std::string>& addresses) const override;
  void update_manager_addresses();
  // Stores the DirectoryGenerations too. `on_synced` never runs if the directory holds foreign
  // files.
  void store_membership(Task on_synced = [] {});
  void restore_generations(const DirectoryGenerations& stored);
  DirectoryGenerations get_directory_generations() const;
  void update_own_generation(const CurrentBallot& current);
  // `directory` is synced as DirectoryGenerations::own.
  void adopt_own_generation(uint64_t directory);
  // Answers the tool, unless this fails.
  Status change_managers(uint64_t tool_id, const SetManagers& request);

  // `nodes` equals membership_.nodes.
  ClusterConfig config_;
  const NodeId node_id_;
  const std::string address_;
  const uint32_t pid_;
  const ReplicaOptions options_;
  Scheduler& scheduler_;
  Network& network_;
  const std::string directory_;
  PreconnectedNetwork replication_network_{scheduler_, network_};
  FatalErrorCallback on_fatal_error_;

  // Version 0, with the nodes of cluster.toml, until a manager has sent the membership.
  Membership membership_;
  MembershipFile membership_file_;
  uint64_t synced_membership_version_ = 0;
  FailureLog failure_log_;
  // The manager has, or will ask for, this many leading entries of failure_log_.
  FailureEpoch manager_epoch_ = 0;
  // Identifies the connection to the manager.
  uint64_t registration_count_ = 0;
  // Primaries with a lower ballot are refused.
  Ballot ballot_ = 0;
  // ballot_ is at least what the manager had issued when this process started (S14).
  bool has_current_ballot_ = false;
  // See CurrentBallot.
  bool diverges_from_majority_ = false;
  uint64_t round_ = 0;
  Exclusion known_exclusion_;
  std::vector<Generation> generations_;
  // See DirectoryGenerations::own.
  uint64_t own_directory_generation_ = 0;
  // The successor of that which is being synced, or 0.
  uint64_t next_directory_generation_ = 0;
  // No copy from before the start of this process has the directory's latest generation.
  bool has_advanced_generation_ = false;
  DirectoryGenerations synced_generations_;
  // A stopping replica keeps its role until it is exiting.
  bool is_stopping_ = false;
  bool is_exiting_ = false;
  // The replica has ended a term as the primary during its stop.
  bool awaits_successor_ = false;
  bool has_stop_timed_out_ = false;
  TimePoint stop_deadline_;
  uint64_t catch_up_position_ = 0;
  Task on_stopped_;
  uint64_t promotion_count_ = 0;

  PersistenceProver prover_{config_};
  LocalCopy copy_;
  Follower follower_;
  const uint64_t process_id_ = follower_.get_incarnation();
  std::unique_ptr<Primary> primary_;
  bool has_reported_end_lsn_ = false;
  std::unique_ptr<Participant> participant_;
  ManagerLink manager_;
  ProofRelay proof_relay_{manager_, failure_log_};
  HelloAcceptor acceptor_;
  FollowerProber follower_prober_{scheduler_, network_, options_.follower_timeout,
                                  [this] { manager_.schedule_report(); }};
  PeerRelay peer_relay_{network_};
  uint64_t next_tool_id_ = 0;
  std::map<uint64_t, MessageChannel> tools_;
  // By tool id. Empty unless the replica is the primary.
  std::map<uint64_t, BackupSource> backup_sources_;
  Timer stop_timer_;
  // Pending for eviction_delay after a term as the primary.
  Timer eviction_timer_;
};

}  // namespace minitx
