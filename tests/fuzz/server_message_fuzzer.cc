// Edits the peer, replication, control and administration messages that servers receive.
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
  run_with_trusted_edits<run_scenario>(data, size);
  return 0;
}

}  // namespace minitx
