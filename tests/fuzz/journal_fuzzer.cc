// Sends a FollowerDelegate valid and malformed messages of both ends, and then damages its journal.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/errors.h"
#include "control/message_channel.h"
#include "host_journal/follower_delegate.h"
#include "simulated_env/disk.h"
#include "simulated_env/world.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// Each frame is then one block. With a constant checksum, the rest of a longer one would pass.
constexpr uint64_t kFileBytes = 8 * kDiskBlockBytes;
constexpr uint64_t kLogId = 7;

Bytes create_batch(Lsn previous_lsn) {
  Bytes batch = Bytes(sizeof(BatchHeader), '\0') + encode(ByteView("payload"));
  store_fixed(batch.data(), BatchHeader{.size = static_cast<uint32_t>(batch.size()),
                                        .record_count = 1,
                                        .previous_lsn = previous_lsn,
                                        .first_lsn = previous_lsn + 1});
  set_batch_checksum(batch.data());
  return batch;
}

// Returns the end of a log that ends at `last_lsn` before it recovers from `content`.
StatusOr<Lsn> recover_log(ByteView content, Lsn last_lsn) {
  std::vector<JournalEntry> entries;
  MINITX_RETURN_IF_ERROR(collect_journal_entries(content, "journal", kLogId, entries));
  MINITX_ASSIGN_OR_RETURN(const auto batches, select_next_batches(std::move(entries), last_lsn));
  for (const Bytes& batch : batches) {
    const StatusOr<BatchHeader> header = verify_batch(batch);
    MINITX_CHECK(header.ok() && header->previous_lsn == last_lsn,
                 "a recovered batch does not continue the log: last_lsn={:#x}", last_lsn);
    last_lsn = header->get_last_lsn();
  }
  return last_lsn;
}

class FuzzedStream final : public StreamDelegate::Port {
 public:
  explicit FuzzedStream(FuzzedDataProvider& input) : input_(input) {
    send_from_follower(JournalRequest{0, "/data/node"});
    world_.run_for(10ms);
  }

  void run_step() {
    switch (input_.ConsumeIntegralInRange(0, 9)) {
      case 0:
        return send_from_follower(JournalGrant{file_name_, kLogId});
      case 1:
        released_lsn_ = input_.ConsumeIntegralInRange(released_lsn_, sent_lsn_);
        return send_from_follower(JournalRelease{released_lsn_});
      case 2:
        if (const auto file = disk_.find_file(file_name_)) file->seal();
        return;
      case 3:
        return send_malformed_message();
      case 4:
        return send_append({.kind = AppendKind::kReadRound, .read_round = ++read_round_});
      default:
        send_append({.kind = AppendKind::kBatch, .data = create_batch(sent_lsn_++)});
        world_.run_for(input_.ConsumeIntegral<uint8_t>() * 4us);
    }
  }

  void recover_damaged_journal() {
    Bytes content = read_journal();
    while (input_.remaining_bytes() > 0) {
      const auto block_index = input_.ConsumeIntegralInRange<size_t>(0, 7);
      content[block_index * kDiskBlockBytes + input_.ConsumeIntegral<uint8_t>()] =
          input_.ConsumeIntegral<char>();
    }
    std::ignore = recover_log(content, released_lsn_);
  }

  void send_to_server(ByteView message) override {
    if (const auto offer = decode_message<JournalOffer>(message)) {
      file_name_ = offer->path.substr(offer->path.rfind('/') + 1);
    }
  }

  void send_to_opener(ByteView message) override {
    const JournalReceipt receipt = decode_message<JournalReceipt>(message).value();
    MINITX_CHECK(!disk_.find_file(file_name_)->is_sealed(), "a receipt follows the seal");
    if (is_corrupted_) return;
    const Lsn last_lsn = std::max(receipt.start_lsn, released_lsn_);
    const StatusOr<Lsn> recovered_lsn = recover_log(read_journal(), last_lsn);
    MINITX_CHECK(recovered_lsn.ok() && *recovered_lsn >= receipt.synced_lsn,
                 "the journal lacks acknowledged records: last_lsn={:#x} synced_lsn={:#x}",
                 last_lsn, receipt.synced_lsn);
  }

  void forward_held_data() override {}

 private:
  template <typename Message>
  void send_from_follower(const Message& message) {
    delegate_->handle_server_message(encode(Message::kType, message));
  }

  void send_append(const Append& append) {
    const Bytes frame = encode(ByteView(encode(Append::kType, append)));
    const size_t split_offset = std::min<size_t>(input_.ConsumeIntegral<uint8_t>(), frame.size());
    delegate_->handle_data(ByteView(frame).substr(0, split_offset));
    delegate_->handle_data(ByteView(frame).substr(split_offset));
  }

  void send_malformed_message() {
    is_corrupted_ = true;
    const Bytes data = input_.ConsumeRandomLengthString(64);
    if (input_.ConsumeBool()) {
      delegate_->handle_server_message(data);
    } else if (input_.ConsumeBool()) {
      delegate_->handle_data(data);
    } else {
      send_append({.kind = AppendKind::kBatch, .data = data});
    }
  }

  Bytes read_journal() {
    Bytes content(kFileBytes, '\0');
    if (const auto file = disk_.find_file(file_name_)) file->read(0, content);
    return content;
  }

  FuzzedDataProvider& input_;
  std::string file_name_;
  Lsn sent_lsn_ = make_lsn(1, 0);
  Lsn released_lsn_ = make_lsn(1, 0);
  uint64_t read_round_ = 0;
  // A malformed message may be a valid release or batch that this class does not track.
  bool is_corrupted_ = false;
  SimulatedWorld world_{1};
  SimulatedDisk disk_{world_, "/data/journal"};
  SimulatedProcess process_{world_, "host"};
  JournalSet journals_{process_,
                       "relay",
                       [this](const std::string&) { return disk_.mount(process_); },
                       {.file_bytes = kFileBytes}};
  std::unique_ptr<StreamDelegate> delegate_ = journals_.create_delegate(*this, "host:1");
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
