#include "fs/directory.h"

#include <bit>

#include "fs/directory_records.h"

namespace minitx::fs {
namespace {

using Window = std::array<Slot, kWindowSlotCount>;
// Correcting a guess reveals one more slot per attempt, so later attempts read the window.
constexpr uint32_t kMaxGuessingAttemptCount = 3;

// A window is cached by hash, not by address: a split keeps each entry in the same slot of its new
// block. No address has the high bit set.
uint64_t get_window_key(uint64_t hash) { return hash | uint64_t{1} << 63; }

Field get_slot_field(const Probe& probe, size_t index) {
  return Field{probe.window_address}.get_element(index);
}

// Expects the slots from probe.expected_slot_count up to `end_index`.
void expect_slots(Transaction& transaction, const Probe& probe, size_t end_index) {
  if (end_index <= probe.expected_slot_count) return;
  const Field field = get_slot_field(probe, probe.expected_slot_count);
  transaction.expect_guess(
      get_window_key(probe.hash), field,
      view_bytes(probe.window).substr(field.offset, end_index * sizeof(Slot) - field.offset));
}

void add_to_passed_slots(Transaction& transaction, const Probe& probe, size_t slot_index,
                         int64_t delta) {
  for (size_t index = 0; index < slot_index; ++index) {
    transaction.add_uncached(get_slot_field(probe, index).get_address(), delta);
  }
}

void write_slot(Transaction& transaction, const Probe& probe, size_t index, Slot slot) {
  transaction.write_uncached(get_slot_field(probe, index).get_address(), view_bytes(slot),
                             view_bytes(kSlotEntryMask));
}

std::optional<Error> check_name(std::string_view name) {
  if (name.size() > kMaxNameBytes) {
    return make_errno(ENAMETOOLONG, "name too long: length={} limit={}", name.size(),
                      kMaxNameBytes);
  }
  if (name.empty() || name == "." || name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos) {
    return make_errno(EINVAL, "invalid name: name=\"{}\"", name);
  }
  return std::nullopt;
}

// Returns the inode in the record of slot `index` if it has the probe's name. Sets
// `probe.record_address`.
Task<std::optional<InodeId>> match_record(Transaction& transaction, BlockMap& map, Probe& probe,
                                          size_t index) {
  const Slot slot = probe.window[index];
  RecordLocator locator(map, probe.directory);
  const Address address = co_await locator.find_address(slot);
  probe.record_address = address;
  if (slot.is_in_overflow_block()
          ? address == 0
          : !transaction.is_valid_address(Table::kCells, address, slot.cell_count)) {
    expect_slots(transaction, probe, index + 1);
    co_return make_errno(EIO, "invalid directory slot: directory_number={} record_address={:#x}",
                         probe.directory.number, address);
  }
  const auto match = [&](ByteView bytes) -> std::optional<InodeId> {
    const std::optional<Record> record = decode_record(bytes);
    return record && record->name == probe.name ? std::optional(record->inode) : std::nullopt;
  };
  ByteView bytes;
  if (const Bytes* cached = transaction.find(address, slot.get_record_bytes())) bytes = *cached;
  if (bytes.empty() || !match(bytes)) {
    bytes = co_await transaction.fetch(address, slot.get_record_bytes());
  }
  transaction.expect({address}, bytes);
  co_return match(bytes);
}

}  // namespace

Task<Partition> find_partition(BlockMap& map, uint64_t hash) {
  // Each set bit of the hash, from the lowest, leads to one split that may have happened.
  Partition partition;
  uint64_t remaining_bits = get_low_bits(hash, kMaxDirectoryDepth);
  for (; remaining_bits != 0; remaining_bits &= remaining_bits - 1) {
    const uint64_t child_index = partition.index + (remaining_bits & -remaining_bits);
    const uint64_t child = co_await map.find_pointer(child_index, BlockMap::Access::kPeek);
    if (child == 0) {
      // The cache can change during a wait, so the expected pointer need not be the peeked one.
      const uint64_t expected = co_await map.find_pointer(child_index, BlockMap::Access::kRead);
      if (expected == 0) break;
    }
    partition.index = child_index;
  }
  partition.block = co_await map.find_pointer(partition.index, BlockMap::Access::kRead);
  if (partition.block == 0) {
    if (partition.index != 0) co_return make_restart();
    co_return make_errno(EIO, "directory has no block: index=0");
  }
  co_return partition;
}

Task<size_t> find_partition_depth(BlockMap& map, Partition partition, BlockMap::Access access) {
  size_t depth = std::bit_width(partition.index);
  for (; depth < kMaxDirectoryDepth; ++depth) {
    const uint64_t child_index = partition.index + (uint64_t{1} << depth);
    const uint64_t child = co_await map.find_pointer(child_index, access);
    if (child == 0) break;
  }
  co_return depth;
}

Task<Probe> probe_name(Transaction& transaction, InodeId directory, std::string_view name) {
  if (const std::optional<Error> error = check_name(name)) co_return *error;
  const Inode inode = co_await load_directory(transaction, directory);
  BlockMap map(transaction, directory, inode);
  Probe probe = {directory, name, hash_name(directory, name)};
  const Partition partition = co_await find_partition(map, probe.hash);
  probe.partition_index = partition.index;
  probe.window_address = partition.block + get_home_slot(probe.hash) * sizeof(Slot);

  Volume& volume = transaction.get_volume();
  const uint64_t entry_limit = volume.options.split_entry_count;
  if (inode.directory.entry_count >= entry_limit * inode.block_count) {
    const size_t depth = co_await find_partition_depth(map, partition, BlockMap::Access::kPeek);
    probe.is_directory_overloaded = inode.directory.entry_count >= entry_limit << depth;
  }
  const uint64_t key = get_window_key(probe.hash);
  if (const Bytes* cached = volume.cache.find(key)) {
    probe.window = parse_bytes<Window>(*cached);
  } else {
    transaction.guess_zeros(key, sizeof(Window));
  }
  if (transaction.get_attempt_index() >= kMaxGuessingAttemptCount) {
    Bytes bytes = co_await volume.channel.read(probe.window_address, sizeof(Window),
                                               transaction.get_deadline());
    probe.window = parse_bytes<Window>(volume.cache.insert(key, std::move(bytes)));
  }

  size_t probed_count = 0;
  while (probed_count < kWindowSlotCount) {
    const size_t index = probed_count++;
    const Slot slot = probe.window[index];
    if (slot.is_occupied() && slot.displacement == index &&
        slot.hash_bits == get_low_bits(probe.hash, kMaxDirectoryDepth)) {
      probe.target = co_await match_record(transaction, map, probe, index);
    }
    if (probe.target) {
      // Other entries of the window may come and go.
      probe.slot_index = index;
      transaction.expect_guess(key, get_slot_field(probe, index), view_bytes(slot),
                               view_bytes(kSlotEntryMask));
      co_return probe;
    }
    if (slot.pass_count == 0) break;
  }
  expect_slots(transaction, probe, probed_count);
  probe.expected_slot_count = probed_count;
  co_return probe;
}

Task<Probe> find_entry(Transaction& transaction, InodeId directory, std::string_view name) {
  Probe probe = co_await probe_name(transaction, directory, name);
  if (probe.target) co_return probe;
  co_return make_errno(ENOENT, "no such entry: directory_number={} name=\"{}\"", directory.number,
                       name);
}

Task<Probe> probe_absent_name(Transaction& transaction, InodeId directory, std::string_view name) {
  Probe probe = co_await probe_name(transaction, directory, name);
  if (!probe.target) co_return probe;
  co_return make_errno(EEXIST, "entry exists: directory_number={} name=\"{}\"", directory.number,
                       name);
}

Task<> insert_entry(Transaction& transaction, const Probe& probe, InodeId target) {
  Volume& volume = transaction.get_volume();
  size_t index = 0;
  while (index < kWindowSlotCount && probe.window[index].is_occupied()) ++index;
  if (index == kWindowSlotCount) {
    volume.cache.erase(get_window_key(probe.hash));
    co_await split_full_block(volume, probe.directory, probe.hash);
    co_return make_restart();
  }
  expect_slots(transaction, probe, index + 1);

  const Bytes record = encode_record({target, probe.name});
  const Slot location =
      co_await store_record(transaction, probe.directory, probe.partition_index, record);

  Window window = probe.window;
  Slot& slot = window[index];
  slot.cell_index = location.cell_index;
  slot.cell_count = location.cell_count;
  slot.hash_bits = get_low_bits(probe.hash, kMaxDirectoryDepth);
  slot.displacement = index;
  write_slot(transaction, probe, index, slot);
  add_to_passed_slots(transaction, probe, index, kPassIncrement);
  for (size_t passed = 0; passed < index; ++passed) ++window[passed].pass_count;
  transaction.cache_on_commit(get_window_key(probe.hash), view_bytes(window));

  // Collisions sample the load that other clients add.
  if (index > 0 || probe.is_directory_overloaded) {
    transaction.start_on_commit(probe.window_address / kBlockBytes * kBlockBytes,
                                grow_directory(volume, probe.directory, probe.hash));
  }
  co_return kDone;
}

void replace_entry(Transaction& transaction, const Probe& probe, InodeId target) {
  transaction.write({probe.record_address}, view_bytes(target));
}

void remove_entry(Transaction& transaction, const Probe& probe) {
  write_slot(transaction, probe, probe.slot_index, {});
  add_to_passed_slots(transaction, probe, probe.slot_index, -kPassIncrement);
  release_record(transaction, probe.window[probe.slot_index], probe.record_address);
  transaction.evict_on_commit(get_window_key(probe.hash));
}

}  // namespace minitx::fs
