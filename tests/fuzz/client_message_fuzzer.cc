// Edits what a client sends to the nodes and the manager. No server may stop, keep a lock, or
// fail to serve another client.
#include "fuzz/fuzzed_cluster.h"

namespace minitx {
namespace {

void run_scenario(MessageEditor& editor) {
  FuzzedCluster cluster(1);
  cluster.edit_messages(
      editor, [](const MessageEvent& event) { return event.source_host == kFuzzedClientHost; });
  cluster.run_client_scenario();
  cluster.check_liveness();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const MessageCounts counts = count_valid_messages(run_scenario);
  MessageEditor editor(parse_edits(data, size), counts, /*is_trusted=*/false);
  run_scenario(editor);
  return 0;
}

}  // namespace minitx
