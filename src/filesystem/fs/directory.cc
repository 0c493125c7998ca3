#include "fs/directory.h"

#include <bit>

#include "fs/directory_records.h"
#include "fs/entry_search.h"

namespace minitx::fs {
namespace {

// Correcting a guess reveals one more slot per attempt, so later attempts read the window.
constexpr uint32_t kMaxGuessingAttemptCount = 3;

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
  ByteView bytes;
  if (const Bytes* cached = transaction.find(address, slot.get_record_bytes())) bytes = *cached;
  if (bytes.empty() || !match_record_name(bytes, probe.name)) {
    bytes = co_await transaction.fetch(address, slot.get_record_bytes());
  }
  transaction.expect({address}, bytes);
  co_return match_record_name(bytes, probe.name);
}

enum class Requirement : uint8_t { kNone, kPresent, kAbsent };

// Leaves the items of `transaction` alone.
Task<SearchResult> search_before_update(Transaction& transaction, HashedName name,
                                        size_t slot_index) {
  Trace* trace = co_await TraceAwaiter();
  if (trace != nullptr) ++trace->cache_miss_count;
  AttemptHistory& history = transaction.get_history();
  std::vector<DeferredCompare> deferred_compares = std::move(history.deferred_compares);
  Transaction search(transaction.get_volume(), transaction.get_deadline(), history);
  const SearchResult result =
      co_await search_entry(search, name, slot_index, /*precedes_update=*/true);
  history.deferred_compares = std::move(deferred_compares);
  co_return result;
}

Task<Probe> run_probe(Transaction& transaction, InodeId directory, std::string_view name,
                      Requirement requirement, bool may_search) {
  if (const std::optional<Error> error = check_name(name)) co_return *error;
  Probe probe = {directory, name, hash_name(directory, name)};
  const bool is_guessing = transaction.get_attempt_index() < kMaxGuessingAttemptCount;
  if (may_search && is_guessing && is_valid_directory_id(transaction, directory)) {
    const HashedName hashed_name = {directory, name, probe.hash};
    const CachedEntry entry = find_cached_entry(transaction, hashed_name);
    const bool lacks_entry = entry.slot_index ? !entry.target && !entry.is_in_overflow_block
                                              : requirement == Requirement::kPresent;
    if (lacks_entry || find_cached_inode(transaction, directory) == nullptr) {
      const SearchResult result =
          co_await search_before_update(transaction, hashed_name, entry.slot_index.value_or(0));
      if (requirement == Requirement::kPresent && result.is_conclusive && !result.target) {
        co_return make_missing_entry_error(directory, name);
      }
    }
  }
  const Inode inode = co_await load_directory(transaction, directory);
  BlockMap map(transaction, directory, inode);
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
  if (!is_guessing) {
    Bytes bytes = co_await volume.channel.read(probe.window_address, sizeof(Window),
                                               transaction.get_deadline());
    probe.window = parse_bytes<Window>(transaction.store(key, std::move(bytes)));
  } else if (const Bytes* cached = transaction.find(key, sizeof(Window))) {
    probe.window = parse_bytes<Window>(*cached);
  } else {
    transaction.guess_zeros(key, sizeof(Window));
  }

  size_t probed_count = 0;
  while (probed_count < kWindowSlotCount) {
    const size_t index = probed_count++;
    const Slot slot = probe.window[index];
    if (slot.matches_hash(probe.hash, index)) {
      probe.target = co_await match_record(transaction, map, probe, index);
    }
    if (probe.target) {
      // Other entries of the window may come and go.
      probe.slot_index = index;
      transaction.expect_guess(key, get_slot_field(probe, index), view_bytes(slot),
                               view_bytes(kSlotEntryMask));
      if (requirement != Requirement::kAbsent) co_return probe;
      co_return make_errno(EEXIST, "entry exists: directory_number={} name=\"{}\"",
                           directory.number, name);
    }
    if (slot.pass_count == 0) break;
  }
  expect_slots(transaction, probe, probed_count);
  probe.expected_slot_count = probed_count;
  if (requirement == Requirement::kPresent) co_return make_missing_entry_error(directory, name);
  co_return probe;
}

}  // namespace

Error make_missing_entry_error(InodeId directory, std::string_view name) {
  return make_errno(ENOENT, "no such entry: directory_number={} name=\"{}\"", directory.number,
                    name);
}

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

Task<Probe> probe_name(Transaction& transaction, InodeId directory, std::string_view name) {
  return run_probe(transaction, directory, name, Requirement::kNone, /*may_search=*/true);
}

Task<Probe> find_entry(Transaction& transaction, InodeId directory, std::string_view name) {
  return run_probe(transaction, directory, name, Requirement::kPresent, /*may_search=*/true);
}

Task<Probe> find_entry_without_search(Transaction& transaction, InodeId directory,
                                      std::string_view name) {
  return run_probe(transaction, directory, name, Requirement::kPresent, /*may_search=*/false);
}

Task<Probe> probe_absent_name(Transaction& transaction, InodeId directory, std::string_view name) {
  return run_probe(transaction, directory, name, Requirement::kAbsent, /*may_search=*/true);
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
