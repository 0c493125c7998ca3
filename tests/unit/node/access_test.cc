// Compares the indexed conflict tests with a bit-by-bit model, on random accesses.
#include <gtest/gtest.h>

#include <bitset>
#include <deque>
#include <set>

#include "node/locking/lock_table.h"
#include "node/locking/range_index.h"
#include "node/serving/unpersisted_writes.h"
#include "simulated_env/random.h"

namespace minitx {
namespace {

constexpr uint64_t kSpaceBytes = 3 * kBucketBytes;
using BitSet = std::bitset<kSpaceBytes * 8>;

class AccessTest : public testing::Test {
 protected:
  // Most accesses are short and near a bucket boundary, so that many overlap.
  Access draw_access() {
    Access access{.offset = random_.draw_integer(kBucketBytes - 24, kBucketBytes + 16),
                  .length = sizeof(uint64_t),
                  .mode = static_cast<AccessMode>(random_.draw_index(4))};
    if (access.mode == AccessMode::kAdd || access.mode == AccessMode::kMaximize) return access;
    access.length = random_.draw_integer(1, random_.draw_chance(0.05) ? 2000 : 12);
    if (random_.draw_chance(0.5)) {
      Bytes& mask = masks_.emplace_back(access.length, '\0');
      for (char& byte : mask) byte = random_.draw_choice<char>({0, 1, 2, 0x10, -1});
      access.mask = mask.data();
    }
    return access;
  }

  static BitSet get_bits(const Access& access) {
    BitSet bits;
    for (uint64_t bit = 0; bit < uint64_t{access.length} * 8; ++bit) {
      bits[access.offset * 8 + bit] =
          access.mask == nullptr || (access.mask[bit / 8] >> (bit % 8) & 1) != 0;
    }
    return bits;
  }

  Random random_{1};
  std::deque<Bytes> masks_;
};

TEST_F(AccessTest, RangeIndexFindsExactlyTheConflicts) {
  int conflict_count = 0;
  constexpr int kPairCount = 20000;
  for (int index = 0; index < kPairCount; ++index) {
    const Access held = draw_access();
    const Access requested = draw_access();
    const bool commutes = held.mode == requested.mode && held.mode != AccessMode::kWrite &&
                          (held.mode == AccessMode::kRead || held.offset == requested.offset);
    const bool expected = !commutes && (get_bits(held) & get_bits(requested)).any();
    RangeIndex<int> range_index;
    range_index.insert_access(held, &index);
    ASSERT_EQ(range_index.find_conflict({&requested, 1}, [](int) { return true; }) != nullptr,
              expected);
    range_index.remove_access(held, &index);
    ASSERT_TRUE(range_index.is_empty());
    conflict_count += expected ? 1 : 0;
  }
  EXPECT_GT(conflict_count, kPairCount / 10);
}

TEST_F(AccessTest, RangeIndexFindsEveryConflictingOwnerAfterInsertionsAndRemovals) {
  std::array<std::optional<Access>, 12> owners;
  RangeIndex<std::optional<Access>> range_index;
  for (int step = 0; step < 50000; ++step) {
    std::optional<Access>& owner = owners[random_.draw_index(owners.size())];
    if (owner) {
      range_index.remove_access(*std::exchange(owner, std::nullopt), &owner);
    } else {
      range_index.insert_access(owner.emplace(draw_access()), &owner);
    }
    const Access requested = draw_access();
    std::set<const std::optional<Access>*> expected_owners;
    for (const std::optional<Access>& held : owners) {
      if (held && has_conflict(*held, requested)) expected_owners.insert(&held);
    }
    std::set<const std::optional<Access>*> found_owners;
    range_index.find_conflict({&requested, 1}, [&](const std::optional<Access>& held) {
      found_owners.insert(&held);
      return false;
    });
    ASSERT_EQ(found_owners, expected_owners) << "step=" << step;
  }
}

TEST_F(AccessTest, LockTableFindsAnEarlierWaiterIfAndOnlyIfOneConflicts) {
  int conflict_count = 0;
  constexpr int kTableCount = 5000;
  for (int index = 0; index < kTableCount; ++index) {
    LockTable table;
    LockOwner blocker;
    const LockOwner request{{1ns * random_.draw_index(8), {.client_id = 1}}, {draw_access()}};
    const auto must_precede = [&](const LockOwner& waiter) {
      return waiter.get_position() < request.get_position() &&
             has_conflict(waiter.accesses[0], request.accesses[0]);
    };
    std::deque<LockOwner> waiters;
    for (uint64_t sequence = 0; sequence < 8; ++sequence) {
      const bool repeats = sequence > 0 && random_.draw_chance(0.5);
      waiters.push_back({{1ns * random_.draw_index(8), {.sequence = sequence}},
                         {repeats ? waiters.back().accesses[0] : draw_access()}});
      waiters.back().is_batched = random_.draw_chance(0.3);
      if (random_.draw_chance(0.3)) waiters.back().leader_start_time = 0ns;
      table.enqueue_waiter(waiters.back(), blocker);
    }
    const LockOwner* found = table.find_earlier_waiter(request);
    ASSERT_EQ(found != nullptr, std::any_of(waiters.begin(), waiters.end(), must_precede));
    ASSERT_TRUE(found == nullptr || must_precede(*found));
    ASSERT_EQ(table.find_batched_waiter(request) != nullptr,
              std::ranges::any_of(waiters, [&](const LockOwner& waiter) {
                return waiter.is_batched && must_precede(waiter);
              }));
    conflict_count += found != nullptr ? 1 : 0;
  }
  EXPECT_GT(conflict_count, kTableCount / 10);
}

TEST_F(AccessTest, UnpersistedWritesReturnTheHighestOverlappingLsn) {
  UnpersistedWrites writes;
  std::vector<std::pair<Lsn, BitSet>> model;
  Lsn persisted_lsn = 0;
  for (Lsn last_lsn = 10; last_lsn < 3000; ++last_lsn) {
    // A distributed commit depends on its vote, which precedes the last record.
    const Lsn lsn = last_lsn - random_.draw_index(5);
    const Access write = draw_access();
    writes.add_writes({&write, 1}, lsn);
    if (write.mode != AccessMode::kRead) model.emplace_back(lsn, get_bits(write));
    if (random_.draw_chance(0.02)) {
      persisted_lsn = random_.draw_integer(persisted_lsn, last_lsn);
      writes.drop_persisted_writes(persisted_lsn);
      std::erase_if(model, [&](const auto& entry) { return entry.first <= persisted_lsn; });
    }
    const Access read = draw_access();
    const BitSet read_bits = get_bits(read);
    Lsn expected_lsn = persisted_lsn;
    for (const auto& [write_lsn, bits] : model) {
      if ((bits & read_bits).any()) expected_lsn = std::max(expected_lsn, write_lsn);
    }
    ASSERT_EQ(std::max(writes.find_highest_lsn({&read, 1}), persisted_lsn), expected_lsn);
  }
}

}  // namespace
}  // namespace minitx
