// Edits the peer, replication, control and administration messages that servers receive.
#include "fuzz/check_trap.h"
#include "fuzz/fuzzed_cluster.h"

namespace minitx {
namespace {

void run_scenario(MessageEditor& editor) {
  FuzzedCluster cluster(3);
  cluster.edit_messages(editor, [](const MessageEvent& event) {
    return event.source_host != kFuzzedClientHost && event.destination_host.ends_with(":1");
  });
  cluster.run_server_scenario();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const MessageCounts counts = count_valid_messages(run_scenario);
  MessageEditor editor(parse_edits(data, size), counts, /*is_trusted=*/true);
  run_until_check_failure([&] { run_scenario(editor); });
  return 0;
}

}  // namespace minitx
