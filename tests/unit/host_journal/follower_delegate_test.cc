#include "host_journal/follower_delegate.h"

#include <gmock/gmock.h>

#include "simulated_env/disk.h"
#include "simulated_env/world.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kFileBytes = 16 * kDiskBlockBytes;

Lsn get_lsn(uint64_t index) { return make_lsn(1, index); }

// Returns a batch of the record at `index`.
Bytes create_batch(uint64_t index) {
  Bytes batch = Bytes(sizeof(BatchHeader), '\0') + encode(ByteView("payload"));
  store_fixed(batch.data(), BatchHeader{.size = static_cast<uint32_t>(batch.size()),
                                        .record_count = 1,
                                        .previous_lsn = get_lsn(index - 1),
                                        .first_lsn = get_lsn(index)});
  set_batch_checksum(batch.data());
  return batch;
}

Bytes encode_append(const Append& append) {
  return encode(ByteView(encode(Append::kType, append)));
}

// Both ends of one replication stream.
struct Stream final : StreamDelegate::Port {
  void send_to_server(ByteView message) override {
    if (const auto offer = decode_message<JournalOffer>(message)) path = offer->path;
    if (const auto end = decode_message<JournalEnd>(message)) end_lsns.push_back(end->last_lsn);
  }
  void send_to_opener(ByteView message) override {
    receipt = decode_message<JournalReceipt>(message).value_or(JournalReceipt());
  }
  void forward_held_data() override {}

  template <typename Message>
  void send_from_follower(const Message& message) {
    EXPECT_TRUE(delegate->handle_server_message(encode(Message::kType, message)));
  }
  // Returns whether the batch is held.
  bool send_batch(uint64_t index) const {
    return delegate->handle_data(
        encode_append({.kind = AppendKind::kBatch, .data = create_batch(index)}));
  }
  std::string get_file_name() const { return path.substr(path.rfind('/') + 1); }

  uint64_t log_id = 0;
  std::string path;
  std::vector<Lsn> end_lsns;
  JournalReceipt receipt;
  std::unique_ptr<StreamDelegate> delegate;
};

class FollowerDelegateTest : public testing::Test {
 protected:
  Stream& add_follower(NodeId node_id) {
    Stream& stream = streams_.emplace_back();
    stream.log_id = streams_.size();
    stream.delegate = journals_.create_delegate(stream, "host:1");
    stream.send_from_follower(JournalRequest{node_id, "/data/node"});
    world_.run_for(10ms);
    stream.send_from_follower(JournalGrant{stream.get_file_name(), stream.log_id});
    return stream;
  }

  SimulatedDisk& get_disk(const Stream& stream) {
    return disks_.at(stream.path.substr(0, stream.path.rfind('/')));
  }
  FileContent& get_file(const Stream& stream) {
    return *get_disk(stream).find_file(stream.get_file_name());
  }

  void sync_batches(const Stream& stream, uint64_t first_index, uint64_t last_index) {
    for (uint64_t index = first_index; index <= last_index; ++index) {
      stream.send_batch(index);
      world_.run_for(1ms);
    }
  }

  // Returns the batches that a log which ends at `last_index` recovers.
  StatusOr<std::vector<Bytes>> recover_batches(const Stream& stream, uint64_t last_index) {
    Bytes content(kFileBytes, '\0');
    get_file(stream).read(0, content);
    std::vector<JournalEntry> entries;
    EXPECT_TRUE(
        collect_journal_entries(content, stream.get_file_name(), stream.log_id, entries).ok());
    return select_next_batches(std::move(entries), get_lsn(last_index));
  }

  SimulatedWorld world_{1};
  std::map<std::string, SimulatedDisk> disks_;
  SimulatedProcess process_{world_, "host"};
  JournalSet journals_{
      process_,
      "relay",
      [this](const std::string& directory) {
        return disks_.try_emplace(directory, world_, directory).first->second.mount(process_);
      },
      {.file_bytes = kFileBytes}};
  std::deque<Stream> streams_;
};

TEST_F(FollowerDelegateTest, FollowersShareOneSyncAndGetReceiptsOnlyAfterIt) {
  const Stream& first = add_follower(0);
  const Stream& second = add_follower(1);
  int sync_count = 0;
  get_disk(first).set_observer([&](const std::string&, bool) { ++sync_count; });
  get_disk(first).set_stalled(true);
  EXPECT_TRUE(first.send_batch(1));
  EXPECT_TRUE(second.send_batch(8));
  world_.run_for(10ms);
  EXPECT_EQ(first.receipt.synced_lsn, 0);
  get_disk(first).set_stalled(false);
  world_.run_for(10ms);
  EXPECT_EQ(sync_count, 1);
  EXPECT_EQ(first.receipt.synced_lsn, get_lsn(1));
  EXPECT_THAT(*recover_batches(first, 0), ElementsAre(create_batch(1)));
  EXPECT_THAT(*recover_batches(second, 7), ElementsAre(create_batch(8)));
}

TEST_F(FollowerDelegateTest, BatchWhoseAnswerThePrimaryTimesIsNotHeld) {
  const Stream& stream = add_follower(0);
  const auto send_batch = [&](uint64_t index) {
    return stream.delegate->handle_data(encode_append(
        {.kind = AppendKind::kBatch, .received_count = 3, .data = create_batch(index)}));
  };
  EXPECT_FALSE(send_batch(1));
  EXPECT_TRUE(send_batch(2));
  world_.run_for(10ms);
  EXPECT_EQ(stream.receipt.synced_lsn, get_lsn(2));
}

TEST_F(FollowerDelegateTest, ReplicasOfOneNodeUseDifferentFiles) {
  const Stream& first = add_follower(0);
  EXPECT_NE(&get_disk(first), &get_disk(add_follower(0)));
}

TEST_F(FollowerDelegateTest, SplitMessageGoesToTheFollowerAndStartsANewRange) {
  const Stream& stream = add_follower(0);
  const Bytes message = encode_append({.kind = AppendKind::kBatch, .data = create_batch(2)});
  sync_batches(stream, 1, 1);
  for (const char& byte : message) EXPECT_FALSE(stream.delegate->handle_data({&byte, 1}));
  sync_batches(stream, 3, 4);
  EXPECT_EQ(stream.receipt.start_lsn, get_lsn(2));
  EXPECT_EQ(stream.receipt.synced_lsn, get_lsn(4));
  EXPECT_THAT(*recover_batches(stream, 0), ElementsAre(create_batch(1)));
  EXPECT_THAT(*recover_batches(stream, 2), ElementsAre(create_batch(3), create_batch(4)));
}

TEST_F(FollowerDelegateTest, SealedFileConfirmsNeitherBatchesNorReads) {
  const Stream& stream = add_follower(0);
  const auto send_read_round = [&](uint64_t round) {
    stream.delegate->handle_data(
        encode_append({.kind = AppendKind::kReadRound, .read_round = round}));
  };
  send_read_round(1);
  sync_batches(stream, 1, 1);
  get_file(stream).seal();
  send_read_round(2);
  sync_batches(stream, 2, 2);
  EXPECT_EQ(stream.receipt.read_round, 1);
  EXPECT_EQ(stream.receipt.synced_lsn, get_lsn(1));
  EXPECT_THAT(stream.end_lsns, ElementsAre(get_lsn(1)));
}

TEST_F(FollowerDelegateTest, ReleasedEntriesAreOverwritten) {
  Stream& stream = add_follower(0);
  for (uint64_t index = 1; index <= 100; index += 5) {
    stream.send_from_follower(JournalRelease{get_lsn(index - 1)});
    sync_batches(stream, index, index + 4);
  }
  EXPECT_THAT(stream.end_lsns, IsEmpty());
  EXPECT_EQ(recover_batches(stream, 95)->size(), 5);
}

TEST_F(FollowerDelegateTest, DeadFollowerKeepsItsEntriesAndTheOthersGetANewFile) {
  Stream& dead = add_follower(0);
  Stream& other = add_follower(1);
  sync_batches(dead, 1, 1);
  dead.delegate.reset();
  SimulatedDisk data_directory(world_, "/data/node");
  const auto mount = data_directory.mount(process_);
  mount->link_file(dead.path, dead.get_file_name(), [](const Status&) {});
  for (uint64_t index = 1; index <= 30; ++index) {
    sync_batches(other, index, index);
    other.send_from_follower(JournalRelease{get_lsn(index)});
  }
  EXPECT_NE(other.path, dead.path);
  EXPECT_THAT(get_disk(other).take_snapshot(), testing::SizeIs(1));
  Bytes block(kDiskBlockBytes, '\0');
  data_directory.find_file(dead.get_file_name())->read(0, block);
  EXPECT_THAT(block, testing::HasSubstr(create_batch(1)));
}

TEST_F(FollowerDelegateTest, FollowerThatReturnsOnAnErasedDiskGetsANewFile) {
  Stream& dead = add_follower(0);
  dead.delegate.reset();
  get_disk(dead).restore_snapshot();
  const Stream& restarted = add_follower(0);
  ASSERT_NE(get_disk(restarted).find_file(restarted.get_file_name()), nullptr);
  sync_batches(restarted, 1, 1);
  EXPECT_THAT(*recover_batches(restarted, 0), ElementsAre(create_batch(1)));
}

TEST_F(FollowerDelegateTest, DamageBeforeTheLastFrameIsReported) {
  const Stream& stream = add_follower(0);
  sync_batches(stream, 1, 3);
  get_file(stream).flip_bit(kDiskBlockBytes + 40, 0);
  EXPECT_EQ(recover_batches(stream, 0).status().code(), StatusCode::kCorruption);
  EXPECT_THAT(*recover_batches(stream, 2), ElementsAre(create_batch(3)));
}

TEST_F(FollowerDelegateTest, FailedSyncGivesNoReceipt) {
  const Stream& stream = add_follower(0);
  get_disk(stream).set_sync_failure(true);
  sync_batches(stream, 1, 1);
  EXPECT_EQ(stream.receipt.synced_lsn, 0);
  EXPECT_FALSE(stream.send_batch(2));
}

}  // namespace
}  // namespace minitx
