// Edits what the nodes and the manager send to a Coordinator.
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
  run_with_trusted_edits<run_scenario>(data, size);
  return 0;
}

}  // namespace minitx
