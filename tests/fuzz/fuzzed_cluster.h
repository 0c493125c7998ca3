// A simulated cluster of two nodes with fixed scenarios that exchange every kind of message. Only
// check_liveness makes assertions, so a scenario ends whatever happens to its messages.
#pragma once

#include "fuzz/check_trap.h"
#include "fuzz/message_editor.h"
#include "unit/replica/test_cluster.h"

namespace minitx {

// Runs the transactions of the scenarios, with the client credential.
inline constexpr const char* kFuzzedClientHost = "fuzzed_client";

class FuzzedCluster final : public TestCluster {
 public:
  using MessageFilter = bool (*)(const MessageEvent&);

  explicit FuzzedCluster(size_t replica_count);

  // Passes the messages that `filter` accepts to `editor`, which must outlive the cluster.
  void edit_messages(MessageEditor& editor, MessageFilter filter);
  // Conflicting minitransactions of every kind, a crash of node 1, and the death of the client.
  void run_client_scenario();
  // The client scenario, a copy to an empty disk, a handover, and each administration request.
  void run_server_scenario();
  // Checks that every server runs, that all locks drain, and that another client commits.
  void check_liveness();
  // Returns the files of a replica of node 0 with a checkpoint, a log, and open votes.
  SimulatedDisk::Snapshot create_data_files();

 private:
  void TestBody() override {}
  void start_client();
  void submit_transactions(Acknowledgment acknowledgment);
  void kill_client();
  void write_past_checkpoint();
  void restart_machine(TestMachine& machine);
  void wait_for_results();
  void send_requests(const std::string& address, const std::vector<Bytes>& requests);

  std::optional<SimulatedProcess> fuzzed_process_;
  std::optional<Coordinator> fuzzed_coordinator_;
  std::vector<SessionId> session_ids_;
  size_t pending_count_ = 0;
};

// Counts the messages that `run_scenario` edits when there is no edit.
MessageCounts count_valid_messages(void (*run_scenario)(MessageEditor&));

// Runs the scenario with the edits in `data`, for messages whose sender may stop the receiver.
template <void (*kRunScenario)(MessageEditor&)>
void run_with_trusted_edits(const uint8_t* data, size_t size) {
  static const MessageCounts counts = count_valid_messages(kRunScenario);
  MessageEditor editor(parse_edits(data, size), counts, /*is_trusted=*/true);
  run_until_check_failure([&] { kRunScenario(editor); });
}

}  // namespace minitx
