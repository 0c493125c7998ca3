// Feeds a byte stream in arbitrary pieces to a FrameReader.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/codec.h"
#include "base/errors.h"
#include "transport/frame_reader.h"

namespace minitx {
namespace {

constexpr size_t kMaxFrameLength = 1 << 20;

// Checks each frame against the concatenation of all that it was given.
class FrameChecker {
 public:
  bool add_bytes(ByteView input) {
    pending_bytes_ += input;
    while (!input.empty()) {
      const FrameReader::Frame frame = reader_.read_frame(input, kMaxFrameLength);
      if (frame.outcome == FrameReader::Outcome::kTooLarge) return false;
      MINITX_CHECK(reader_.get_allocated_bytes() <= 2 * pending_bytes_.size(),
                   "allocated_bytes={} exceeds twice received_bytes={}",
                   reader_.get_allocated_bytes(), pending_bytes_.size());
      if (frame.outcome != FrameReader::Outcome::kComplete) continue;
      const Bytes encoded = encode(ByteView(frame.data, frame.length));
      MINITX_CHECK(pending_bytes_.starts_with(encoded), "wrong frame: length={}", frame.length);
      pending_bytes_.erase(0, encoded.size());
    }
    return true;
  }

 private:
  FrameReader reader_;
  Bytes pending_bytes_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  FrameChecker checker;
  while (input.remaining_bytes() > 0) {
    // A separate allocation, so that AddressSanitizer detects a read past the piece.
    const auto piece = input.ConsumeBytes<char>(input.ConsumeIntegral<uint8_t>());
    if (!checker.add_bytes({piece.data(), piece.size()})) break;
  }
  return 0;
}

}  // namespace minitx
