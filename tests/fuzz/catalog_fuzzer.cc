// Replaces parts of a valid backup.json with the input's bytes.
#include <fuzzer/FuzzedDataProvider.h>

#include <filesystem>
#include <fstream>

#include "backup/catalog.h"
#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

struct TemporaryBackup {
  TemporaryBackup() {
    MINITX_CHECK(mkdtemp(directory.data()) != nullptr, "mkdtemp failed: errno={}", errno);
    const Status status = save_catalog({7, 3, "2027-01-01T00:00:00Z", {{4096, 9}}}, directory);
    MINITX_CHECK(status.ok(), "{}", status.message());
    valid_text = *read_file(get_path());
  }
  ~TemporaryBackup() { std::filesystem::remove_all(directory); }
  std::string get_path() const { return directory + "/backup.json"; }

  std::string directory = std::filesystem::temp_directory_path() / "minitx-fuzz-XXXXXX";
  std::string valid_text;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const TemporaryBackup backup;
  FuzzedDataProvider input(data, size);
  std::string text = backup.valid_text;
  while (input.remaining_bytes() > 0) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, text.size());
    const auto length = input.ConsumeIntegral<uint8_t>();
    text.replace(offset, length, input.ConsumeRandomLengthString());
  }
  std::ofstream(backup.get_path()) << text;
  const StatusOr<Catalog> catalog = load_catalog(backup.directory);
  MINITX_CHECK(!catalog.ok() || !catalog->nodes.empty(), "accepted a catalog without nodes: {}",
               text);
  return 0;
}

}  // namespace minitx
