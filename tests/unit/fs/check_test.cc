// Plants each kind of damage, and expects that check_file_system reports it.
#include <set>

#include "fixture.h"
#include "fs/directory_format.h"
#include "fs/inodes.h"
#include "fs/mount_interface.h"
#include "fs/volume.h"

namespace minitx::fs {
namespace {

using enum ProblemKind;

class CheckTest : public FileSystemFixture {
 protected:
  CheckTest() {
    run_task(fs_->write(file_, 0, Bytes(2 * kBlockBytes, 'x')));
    expect_consistent();
  }

  template <typename T = uint64_t>
  T read_value(Address address) {
    Minitransaction items;
    items.read(get_node_id(address), get_offset(address), sizeof(T));
    return parse_bytes<T>(cluster_.execute_now(items).reads[0]);
  }
  void write_bytes(Address address, ByteView bytes, ByteView mask = {}) {
    cluster_.execute_now(
        Minitransaction().write(get_node_id(address), get_offset(address), bytes, mask));
  }
  void write_field(Field field, uint64_t value) {
    write_bytes(field.get_address(), view_bytes(value));
  }
  void write_bit(Table table, Address address, bool is_set) {
    const BitmapBits bits = Geometry()[table].get_bits(address);
    write_bytes(bits.word_address, view_bytes(is_set ? bits.mask : 0), view_bytes(bits.mask));
  }
  Address get_first_block(InodeId id) {
    return read_value(MINITX_INODE_FIELD(id, pointers).get_address());
  }
  // Precondition: `name` is the only entry of `directory`.
  Address get_slot_address(InodeId directory, std::string_view name) {
    return get_first_block(directory) + get_home_slot(hash_name(directory, name)) * sizeof(Slot);
  }
  Address get_record_address(InodeId directory, std::string_view name) {
    return read_value<Slot>(get_slot_address(directory, name))
        .get_record_address(directory.get_node_id());
  }

  // Moves the slot at `address` by `distance` bytes.
  void move_slot(Address address, int64_t distance) {
    write_field({address + distance}, read_value(address));
    write_field({address}, 0);
  }

  void expect_problems(const std::set<ProblemKind>& expected) {
    const CheckReport report = run_check();
    std::set<ProblemKind> found;
    for (const Problem& problem : report.problems) found.insert(problem.kind);
    EXPECT_EQ(found, expected);
    EXPECT_FALSE(report.is_consistent());
    EXPECT_FALSE(report.was_modified);
    const CheckOptions spilling = {testing::TempDir(), 64};
    EXPECT_EQ(run_task(check_file_system(*fs_, {}, spilling)).problem_counts,
              report.problem_counts);
  }

  InodeId outer_ = create_directory(root_, "outer");
  InodeId inner_ = create_directory(outer_, "inner");
  InodeId file_ = create_file(inner_, "file");
};

TEST_F(CheckTest, CountsWhatItFinds) {
  const CheckReport report = run_check();
  EXPECT_EQ(std::tuple(report.inode_count, report.directory_count, report.entry_count,
                       report.block_count),
            std::tuple(4, 3, 3, 5));
}

TEST_F(CheckTest, DataBeyondTheSize) {
  for (const uint64_t size : {size_t{0}, kBlockBytes, 2 * kBlockBytes - 1}) {
    write_field(MINITX_INODE_FIELD(file_, size), size);
    expect_problems({kInvalidInode});
  }
}

TEST_F(CheckTest, EntryOfAFreedInode) {
  run_task(fs_->truncate(file_, 0));
  write_field(MINITX_INODE_FIELD(file_, generation), 0);
  write_bit(Table::kInodes, get_inode_address(file_), false);
  expect_problems({kDanglingEntry});
}

TEST_F(CheckTest, EntryOfAReusedInode) {
  write_field(MINITX_INODE_FIELD(file_, generation), file_.generation ^ 16);
  expect_problems({kDanglingEntry, kOrphan});
}

TEST_F(CheckTest, InvalidType) {
  write_field(MINITX_INODE_FIELD(file_, generation), file_.generation | 15);
  expect_problems({kInvalidInode, kDanglingEntry, kLeakedSpace});
}

TEST_F(CheckTest, FileLinkCount) {
  write_field(MINITX_INODE_FIELD(file_, link_count), 2);
  expect_problems({kLinkCountMismatch});
}

TEST_F(CheckTest, DirectoryLinkCount) {
  write_field(MINITX_INODE_FIELD(outer_, link_count), 2);
  expect_problems({kLinkCountMismatch});
}

TEST_F(CheckTest, ReferenceCount) {
  run_task(fs_->open_inode(file_));
  write_bytes(MINITX_INODE_FIELD(file_, reference_count).get_address(), view_bytes(uint32_t{2}));
  expect_problems({kReferenceCountMismatch});
}

TEST_F(CheckTest, DamagedLocks) {
  run_task(fs_->set_lock(file_, {.mode = LockMode::kShared, .owner = 1}));
  run_task(fs_->set_lock(file_, {.mode = LockMode::kShared, .owner = 2}));
  const Address head = MINITX_INODE_FIELD(file_, first_lock).get_address();
  const auto index = read_value<LockIndex>(head);
  const Address lock = get_lock_address(file_.get_node_id(), index);
  const auto expect_damage = [&](Address address, auto value, const std::set<ProblemKind>& kinds) {
    const auto original = read_value<decltype(value)>(address);
    write_bytes(address, view_bytes(value));
    expect_problems(kinds);
    write_bytes(address, view_bytes(original));
  };
  expect_damage(head, LockIndex{0}, {kInvalidReference});
  expect_damage(lock + offsetof(Reference, next_lock), index, {kInvalidReference});
  expect_damage(lock + offsetof(Reference, is_exclusive), uint16_t{1}, {kInvalidReference});
  expect_damage(lock + offsetof(Reference, inode), Address{0},
                {kInvalidReference, kReferenceCountMismatch});
  expect_damage(lock + offsetof(Reference, kind), StateKind::kFree,
                {kInvalidReference, kReferenceCountMismatch, kLeakedSpace});
}

TEST_F(CheckTest, EntryCount) {
  write_field(MINITX_INODE_FIELD(inner_, size), 0);
  expect_problems({kEntryCountMismatch});
}

TEST_F(CheckTest, BlockCount) {
  write_field(MINITX_INODE_FIELD(file_, block_count), 3);
  expect_problems({kBlockCountMismatch});
}

TEST_F(CheckTest, WrongParent) {
  write_field(MINITX_INODE_FIELD(inner_, parent), get_inode_address(root_));
  expect_problems({kParentMismatch});
}

TEST_F(CheckTest, LeakedUnits) {
  const Address block = get_first_block(file_);
  const Address record = get_record_address(inner_, "file");
  run_task(fs_->unlink(inner_, "file"));
  write_bit(Table::kBlocks, block, true);
  write_bit(Table::kCells, record, true);
  write_bit(Table::kInodes, get_inode_address(file_), true);
  expect_problems({kLeakedSpace});
  EXPECT_EQ(run_check().problem_counts[kLeakedSpace], 3);
}

TEST_F(CheckTest, UnmarkedUnits) {
  write_bit(Table::kBlocks, get_first_block(file_), false);
  write_bit(Table::kCells, get_record_address(inner_, "file"), false);
  expect_problems({kUnmarkedSpace});
  EXPECT_EQ(run_check().problem_counts[kUnmarkedSpace], 2);
}

TEST_F(CheckTest, BlockInUseTwice) {
  write_field({MINITX_INODE_FIELD(file_, pointers).get_address(), 8}, get_first_block(file_));
  expect_problems({kSharedSpace, kLeakedSpace});
}

TEST_F(CheckTest, PointerOutsideTheCluster) {
  write_field(MINITX_INODE_FIELD(file_, pointers),
              make_address(9, get_offset(get_first_block(file_))));
  expect_problems({kInvalidPointer, kLeakedSpace});
  EXPECT_EQ(get_errno(fs_->read(file_, 0, 1)), EIO);
}

TEST_F(CheckTest, NameThatDoesNotMatchItsSlot) {
  write_bytes(get_record_address(inner_, "file"), encode_record({file_, "other"}));
  expect_problems({kInvalidEntry});
}

TEST_F(CheckTest, WrongHashBits) {
  const Address address = get_slot_address(inner_, "file");
  auto slot = read_value<Slot>(address);
  slot.hash_bits ^= 1;
  write_bytes(address, view_bytes(slot));
  expect_problems({kInvalidEntry});
}

TEST_F(CheckTest, WrongPassCount) {
  const Address address = get_slot_address(inner_, "file");
  write_field({address}, read_value(address) + kPassIncrement);
  expect_problems({kInvalidEntry});
}

TEST_F(CheckTest, EntryBesideItsHomeSlot) {
  move_slot(get_slot_address(inner_, "file"), sizeof(Slot));
  expect_problems({kInvalidEntry});
}

TEST_F(CheckTest, EntryInTheWrongBlock) {
  run_task(fs_->reserve_entries(inner_, 2 * FileSystemOptions().split_entry_count));
  const auto blocks =
      read_value<std::array<Address, 2>>(MINITX_INODE_FIELD(inner_, pointers).get_address());
  const uint64_t hash = hash_name(inner_, "file");
  move_slot(blocks[hash % 2] + get_home_slot(hash) * sizeof(Slot),
            static_cast<int64_t>(blocks[1 - hash % 2] - blocks[hash % 2]));
  expect_problems({kInvalidEntry});
}

TEST_F(CheckTest, DuplicateName) {
  const Address address = get_slot_address(inner_, "file");
  auto slot = read_value<Slot>(address);
  slot.displacement = 1;
  write_bytes(address + sizeof(Slot), view_bytes(slot));
  write_field({address}, read_value(address) + kPassIncrement);
  expect_problems({kInvalidEntry, kSharedSpace, kEntryCountMismatch, kLinkCountMismatch});
}

TEST_F(CheckTest, EntryInAMissingOverflowBlock) {
  write_bytes(get_slot_address(inner_, "file"),
              view_bytes(make_overflow_slot({kFirstOverflowBlockIndex, 1, 1})));
  expect_problems({kInvalidEntry, kOrphan, kLeakedSpace});
}

TEST_F(CheckTest, DirectoryWithoutABlock) {
  run_task(fs_->unlink(inner_, "file"));
  write_field(MINITX_INODE_FIELD(inner_, pointers), 0);
  expect_problems({kInvalidPointer, kBlockCountMismatch, kLeakedSpace});
}

TEST_F(CheckTest, DirectoryWithTwoNames) {
  run_task(fs_->link(file_, root_, "link"));
  const Address file_record = get_record_address(inner_, "file");
  write_bytes(file_record, view_bytes(inner_));
  // One of the two values matches the entry that the check finds last.
  for (const InodeId parent : {outer_, inner_}) {
    write_field(MINITX_INODE_FIELD(inner_, parent), get_inode_address(parent));
    EXPECT_EQ(run_check().problem_counts[kParentMismatch], 1);
  }
}

TEST_F(CheckTest, RootWithAnotherGeneration) {
  write_field(MINITX_INODE_FIELD(root_, generation), root_.generation ^ 16);
  EXPECT_EQ(run_check().problem_counts[kDanglingEntry], 1);
}

TEST_F(CheckTest, DamagedHold) {
  run_task(fs_->open_inode(file_));
  const Address hold =
      fs_->get_volume().state.inode_uses.at(file_.generation).holds.front().stored.address;
  // These precede and follow the addresses of all inodes.
  for (const Address inode_address : {Address{0}, make_address(9, 0)}) {
    write_field({hold, offsetof(Reference, inode)}, inode_address);
    expect_problems({kInvalidReference, kReferenceCountMismatch});
  }
  write_field({hold, offsetof(Reference, inode)}, get_inode_address(file_));
  write_bytes(hold + offsetof(Reference, kind), view_bytes(static_cast<StateKind>(99)));
  expect_problems({kInvalidReference, kReferenceCountMismatch});
}

TEST_F(CheckTest, TellsIfABitmapHasChangedDuringTheCheck) {
  write_field(MINITX_INODE_FIELD(file_, link_count), 2);
  // The scan has passed the first group when it reports the last slice.
  const Address block = get_group_address(0, 0) + Geometry()[Table::kBlocks].table_offset;
  const BitmapBits bits = Geometry()[Table::kBlocks].get_bits(block);
  const auto on_progress = [&](uint64_t checked_bytes, uint64_t total_bytes) {
    if (checked_bytes + 2 * kGroupBytes < total_bytes) return;
    write_field({bits.word_address}, read_value(bits.word_address) ^ bits.mask);
  };
  EXPECT_TRUE(run_task(check_file_system(*fs_, on_progress)).was_modified);
}

TEST_F(CheckTest, Orphan) {
  write_bit(Table::kCells, get_record_address(inner_, "file"), false);
  write_field({get_slot_address(inner_, "file")}, 0);
  write_field(MINITX_INODE_FIELD(inner_, size), 0);
  expect_problems({kOrphan});
}

TEST_F(CheckTest, CycleWithConsistentCounts) {
  write_bytes(get_record_address(root_, "outer"), view_bytes(file_));
  write_bytes(get_record_address(inner_, "file"), view_bytes(outer_));
  write_field(MINITX_INODE_FIELD(outer_, parent), get_inode_address(inner_));
  write_field(MINITX_INODE_FIELD(root_, link_count), 2);
  write_field(MINITX_INODE_FIELD(inner_, link_count), 3);
  expect_problems({kCycle});
}

TEST_F(CheckTest, FindsDataInARecordedGap) {
  const MountInterface mount(*fs_);
  const InodeId file = run_task(fs_->create(root_, "sparse", {.opens_inode = true})).inode;
  run_task(mount.write(file, 100, "data", WriteMode::kOverwrite));
  expect_consistent();
  write_bytes(get_first_block(file) + 99, "x");
  expect_problems({kInvalidInode});
}

TEST_F(CheckTest, FindsAWrongExecutionCount) {
  run_task(MountInterface(*fs_).open_inode(file_, {.access = OpenAccess::kDenyWrite}));
  expect_consistent();
  write_field(MINITX_INODE_FIELD(file_, extension), uint64_t{2} << 32);
  expect_problems({kReferenceCountMismatch});
}

TEST_F(CheckTest, LongCycleWithDescendantsIsReportedOnce) {
  const InodeId top = create_directory(root_, "top");
  const InodeId first = create_directory(top, "first");
  std::vector<InodeId> chain = {first};
  while (chain.size() < 37) chain.push_back(create_directory(chain.back(), "next"));
  const InodeId file = create_file(chain.back(), "file");
  // Each record is found by its home slot, so the descendants come afterwards.
  const Address file_record = get_record_address(chain.back(), "file");
  InodeId descendant = chain.back();
  for (int depth = 0; depth < 20; ++depth) descendant = create_directory(descendant, "below");
  expect_consistent();
  write_bytes(get_record_address(top, "first"), view_bytes(file));
  write_bytes(file_record, view_bytes(first));
  write_field(MINITX_INODE_FIELD(first, parent), get_inode_address(chain.back()));
  write_field(MINITX_INODE_FIELD(top, link_count), 2);
  write_field(MINITX_INODE_FIELD(chain.back(), link_count), 4);
  expect_problems({kCycle});
  EXPECT_EQ(run_check().problem_counts[kCycle], 1);
}

TEST_F(CheckTest, PointerBlockThatPointsToItself) {
  const Address block = get_first_block(file_);
  for (size_t index = 0; index < kPointersPerBlock; ++index) {
    write_field({block + index * sizeof(Address)}, block);
  }
  const size_t deepest_index = kDirectPointerCount + kMaxPointerDepth - 1;
  write_field({MINITX_INODE_FIELD(file_, pointers).get_address(), deepest_index * sizeof(Address)},
              block);
  expect_problems({kSharedSpace, kBlockCountMismatch});
}

// g++ 12 would destroy the members of these temporaries twice if CheckOptions were an aggregate.
TEST_F(CheckTest, TemporaryOptionsAreValidInAnAwaitExpression) {
  const auto run_checks = [](FileSystem& file_system, std::string directory) -> Task<bool> {
    const CheckReport with_defaults = co_await check_file_system(file_system);
    const CheckReport with_options = co_await check_file_system(file_system, {}, {directory, 64});
    co_return with_defaults.is_consistent() && with_options.is_consistent();
  };
  EXPECT_TRUE(run_task(run_checks(*fs_, testing::TempDir())));
}

TEST_F(CheckTest, UnwritableTemporaryDirectoryIsAnError) {
  const auto result = fs_->wait(check_file_system(*fs_, {}, {"/nonexistent", 64}));
  EXPECT_THAT(result.error().message, testing::HasSubstr("temporary file in /nonexistent"));
}

}  // namespace
}  // namespace minitx::fs
