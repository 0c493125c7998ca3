#include "manager/file_state_store.h"

#include <gtest/gtest.h>

#include <optional>

#include "simulated_env/disk.h"
#include "storage/checksum.h"
#include "storage/mirrored_file.h"

namespace minitx {
namespace {

class FileStateStoreTest : public testing::Test {
 protected:
  FileStateStoreTest() { restart_store(); }

  void restart_store() {
    if (process_) process_->lose_power();
    store_.reset();
    mount_.reset();
    disk_.lose_power();
    process_.emplace(world_, "host");
    mount_ = disk_.mount(*process_);
    store_ = create_file_state_store(*process_, *mount_);
  }

  StoredState load_state() {
    std::optional<StatusOr<StoredState>> result;
    store_->load([&](StatusOr<StoredState> state) { result = std::move(state); });
    EXPECT_TRUE(world_.run_until([&] { return result.has_value(); }, 1s) && result->ok());
    return **result;
  }

  StatusCode compare_and_swap(uint64_t version, StateValues changes) {
    std::optional<StatusCode> code;
    store_->compare_and_swap(version, std::move(changes), [&](const StatusOr<uint64_t>& result) {
      code = result.status().code();
    });
    EXPECT_TRUE(world_.run_until([&] { return code.has_value(); }, 1s));
    return *code;
  }

  // Gives every file the format version of release 0.3.0.
  void downgrade_files() {
    constexpr size_t kVersionOffset = 12;
    constexpr size_t kPayloadSizeOffset = 24;
    for (const auto& [name, content] : disk_.take_snapshot()) {
      Bytes bytes(content.get_size(), 0);
      content.read(0, bytes);
      const size_t size = kPayloadSizeOffset + sizeof(uint64_t) +
                          load_fixed<uint64_t>(ByteView(bytes).substr(kPayloadSizeOffset));
      store_fixed(&bytes[kVersionOffset], uint32_t{2});
      store_fixed(bytes.data(), compute_leading_checksum(ByteView(bytes).substr(0, size)));
      disk_.find_file(name)->write_durably(0, bytes);
    }
  }

  SimulatedWorld world_{1};
  SimulatedDisk disk_{world_, "/manager"};
  std::optional<SimulatedProcess> process_;
  std::unique_ptr<Disk> mount_;
  std::unique_ptr<StateStore> store_;
};

TEST_F(FileStateStoreTest, ChangesMergeAndSurvivePowerLoss) {
  EXPECT_EQ(compare_and_swap(0, {{"a", "1"}, {"b", "2"}}), StatusCode::kOk);
  EXPECT_EQ(compare_and_swap(0, {{"a", "9"}}), StatusCode::kFailedPrecondition);
  EXPECT_EQ(compare_and_swap(1, {{"b", "3"}}), StatusCode::kOk);
  restart_store();
  EXPECT_EQ(load_state().version, 2);
  EXPECT_EQ(load_state().values, (StateValues{{"a", "1"}, {"b", "3"}}));
}

TEST_F(FileStateStoreTest, InterruptedChangeIsAtomic) {
  ASSERT_EQ(compare_and_swap(0, {{"value", Bytes(20'000, 1)}}), StatusCode::kOk);
  for (Duration delay = 0us; delay < 1ms; delay += 25us) {
    const uint64_t version = load_state().version;
    store_->compare_and_swap(version, {{"value", Bytes(20'000, version + 1)}}, [](const auto&) {});
    world_.run_for(delay);
    restart_store();
    const StoredState state = load_state();
    EXPECT_GE(state.version, version);
    EXPECT_TRUE(state.values.at("value") == Bytes(20'000, state.version));
  }
}

TEST_F(FileStateStoreTest, SmallChangeLeavesLargeValuesUnwritten) {
  const Bytes large_value(200'000, 1);
  ASSERT_EQ(compare_and_swap(0, {{"large", large_value}, {"small", "1"}}), StatusCode::kOk);
  ASSERT_EQ(compare_and_swap(1, {{"small", "2"}}), StatusCode::kOk);
  ASSERT_EQ(compare_and_swap(2, {{"new", "3"}}), StatusCode::kOk);
  EXPECT_EQ(read_mirrored_value(*mount_, "manager-state")->generation, 1);
  EXPECT_LT(read_mirrored_value(*mount_, "manager-changes")->payload.size(), 100);
  restart_store();
  EXPECT_EQ(load_state().version, 3);
  EXPECT_TRUE(load_state().values ==
              (StateValues{{"large", large_value}, {"new", "3"}, {"small", "2"}}));
}

TEST_F(FileStateStoreTest, InterruptedSmallAndLargeChangesAreAtomic) {
  StoredState expected{1, {{"constant", Bytes(100'000, 1)}}};
  ASSERT_EQ(compare_and_swap(0, expected.values), StatusCode::kOk);
  Random& random = world_.get_random();
  for (int index = 0; index < 200; ++index) {
    const std::string key = std::to_string(random.draw_index(4));
    const Bytes value(random.draw_choice({10, 10, 50'000}), static_cast<char>(index));
    bool is_confirmed = false;
    store_->compare_and_swap(expected.version, {{key, value}},
                             [&](const auto& version) { is_confirmed = version.ok(); });
    world_.run_for(random.draw_duration({0us, 2ms}));
    restart_store();
    const StoredState state = load_state();
    if (is_confirmed || state.version != expected.version) {
      ++expected.version;
      expected.values[key] = value;
    }
    ASSERT_EQ(state.version, expected.version);
    ASSERT_TRUE(state.values == expected.values) << "index=" << index;
  }
  EXPECT_GT(read_mirrored_value(*mount_, "manager-state")->generation, 5);
  EXPECT_GT(read_mirrored_value(*mount_, "manager-changes")->generation, 5);
}

TEST_F(FileStateStoreTest, ChangesBeforeAndAfterAnInterruptedMigrationSurvive) {
  StateValues expected{{"large", Bytes(20'000, 1)}};
  ASSERT_EQ(compare_and_swap(0, expected), StatusCode::kOk);
  const auto add_key = [&] {
    const std::string key = std::to_string(expected.size());
    ASSERT_EQ(compare_and_swap(load_state().version, {{key, expected[key]}}), StatusCode::kOk);
  };
  add_key();
  for (Duration delay = 0us; delay < 4ms; delay += 100us) {
    restart_store();
    downgrade_files();
    store_->load([](const auto&) {});
    world_.run_for(delay);
    restart_store();
    add_key();
    restart_store();
    ASSERT_TRUE(load_state().values == expected) << "delay=" << delay.count();
    for (const auto& [name, content] : disk_.take_snapshot()) {
      Bytes header(kDiskBlockBytes, 0);
      content.read(0, header);
      ASSERT_EQ(header.substr(8, 8), Bytes("MTXM\5\0\0\0", 8)) << name;
    }
  }
}

TEST_F(FileStateStoreTest, FailedSyncIsReported) {
  disk_.set_sync_failure(true);
  EXPECT_EQ(compare_and_swap(0, {{"a", "1"}}), StatusCode::kIoError);
  disk_.set_sync_failure(false);
  EXPECT_EQ(compare_and_swap(load_state().version, {{"a", "2"}}), StatusCode::kOk);
}

}  // namespace
}  // namespace minitx
