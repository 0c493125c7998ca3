// Edits what the nodes and the manager send to a Coordinator.
#include "fuzz/check_trap.h"
#include "fuzz/fuzzed_cluster.h"

namespace minitx {
namespace {

void run_scenario(MessageEditor& editor) {
  FuzzedCluster cluster(1);
  cluster.edit_messages(editor, [](const MessageEvent& event) {
    return event.destination_host == kFuzzedClientHost;
  });
  cluster.run_client_scenario();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const MessageCounts counts = count_valid_messages(run_scenario);
  MessageEditor editor(parse_edits(data, size), counts, /*is_trusted=*/true);
  run_until_check_failure([&] { run_scenario(editor); });
  return 0;
}

}  // namespace minitx
