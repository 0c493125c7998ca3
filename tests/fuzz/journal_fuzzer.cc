// Sends a FollowerDelegate valid and malformed messages of both ends, and then damages its journal.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/errors.h"
#include "unit/host_journal/scripted_stream.h"

namespace minitx {
namespace {

// Each frame is then one block. With a constant checksum, the rest of a longer one would pass.
constexpr size_t kRingBlockCount = 8;

// Returns the end of a log that ends at `last_lsn` before it appends the untrusted `batches`.
Lsn compute_last_lsn(ByteView batches, Lsn last_lsn) {
  std::ignore = visit_batches(batches, [&](ByteView batch) {
    const StatusOr<BatchHeader> header = verify_batch(batch);
    MINITX_CHECK(header.ok() && header->previous_lsn == last_lsn,
                 "a recovered batch does not continue the log: last_lsn={:#x}", last_lsn);
    last_lsn = header->get_last_lsn();
    return Status();
  });
  return last_lsn;
}

class FuzzedStream final : private ScriptedStream {
 public:
  explicit FuzzedStream(FuzzedDataProvider& input) : input_(input) {
    delegate = journals_.create_delegate(*this, "host:1");
    send_from_follower(JournalRequest{0, "/data/node"});
    world_.run_for(10ms);
    send_grant(world_);
  }
  ~FuzzedStream() override { delegate.reset(); }

  void run_step() {
    switch (input_.ConsumeIntegralInRange(0, 9)) {
      case 0:
        return send_from_follower(JournalFlush{});
      case 1:
        released_index_ = input_.ConsumeIntegralInRange(released_index_, sent_index_);
        return send_from_follower(JournalRelease{get_lsn(released_index_)});
      case 2:
        return file->truncate(offer.ring_bytes);
      case 3:
        return send_malformed_message();
      case 4:
        return send_split_append({.kind = AppendKind::kReadRound, .read_round = ++read_round_});
      default:
        send_split_append({.kind = AppendKind::kBatch, .data = create_batch(++sent_index_)});
        world_.run_for(input_.ConsumeIntegral<uint8_t>() * 4us);
    }
  }

  void recover_damaged_journal() {
    Bytes ring = read_ring();
    while (input_.remaining_bytes() > 0) {
      const auto block_index = input_.ConsumeIntegralInRange<size_t>(0, kRingBlockCount - 1);
      ring[block_index * kDiskBlockBytes + input_.ConsumeIntegral<uint8_t>()] =
          input_.ConsumeIntegral<char>();
    }
    const Lsn last_lsn = get_lsn(released_index_);
    const StatusOr<Bytes> batches = extract_journal_batches(ring, get_reference(), last_lsn);
    if (batches.ok()) compute_last_lsn(*batches, last_lsn);
  }

 private:
  void send_to_opener(ByteView message) override {
    ScriptedStream::send_to_opener(message);
    if (has_malformed_input_) return;
    MINITX_CHECK(file->get_size() > offer.ring_bytes, "a receipt follows the seal");
    const StatusOr<Bytes> batches = recover_batches(released_index_);
    MINITX_CHECK(
        batches.ok() && compute_last_lsn(*batches, get_lsn(released_index_)) >= receipt.synced_lsn,
        "the journal lacks acknowledged records: released_index={} synced_lsn={:#x}",
        released_index_, receipt.synced_lsn);
  }

  void send_split_append(const Append& append) {
    const Bytes frame = encode_append(append);
    const size_t split_offset = std::min<size_t>(input_.ConsumeIntegral<uint8_t>(), frame.size());
    delegate->handle_data(ByteView(frame).substr(0, split_offset));
    delegate->handle_data(ByteView(frame).substr(split_offset));
  }

  void send_malformed_message() {
    has_malformed_input_ = true;
    const Bytes data = input_.ConsumeRandomLengthString(64);
    if (input_.ConsumeBool()) {
      delegate->handle_server_message(data);
    } else if (input_.ConsumeBool()) {
      delegate->handle_data(data);
    } else {
      send_split_append({.kind = AppendKind::kBatch, .data = data});
    }
  }

  FuzzedDataProvider& input_;
  uint64_t sent_index_ = 0;
  uint64_t released_index_ = 0;
  uint64_t read_round_ = 0;
  // A malformed message may be a valid release, grant or batch that this class does not track.
  bool has_malformed_input_ = false;
  SimulatedWorld world_{1};
  SimulatedDisk disk_{world_, "/data"};
  SimulatedProcess process_{world_, "host"};
  JournalSet journals_{process_,
                       "relay",
                       disk_.create_shared_file_factory(process_),
                       {.ring_bytes = kRingBlockCount * kDiskBlockBytes}};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  FuzzedStream stream(input);
  const auto damage_bytes = input.ConsumeIntegralInRange<size_t>(0, 24);
  while (input.remaining_bytes() > damage_bytes) stream.run_step();
  stream.recover_damaged_journal();
  return 0;
}

}  // namespace minitx
