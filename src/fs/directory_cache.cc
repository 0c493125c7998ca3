#include "fs/directory_cache.h"

#include <algorithm>

#include "fs/inodes.h"

namespace minitx::fs {
namespace {

// A registration and its invalidation cost about this many requests, so a directory that changes
// more often than once in this many uses is cheaper to read each time.
constexpr uint32_t kMinUnchangedUseCount = 8;
// Each registration by one client doubles its count for that directory, this many times at most.
constexpr uint32_t kMaxDoublingCount = 7;
// Lets the client that began an invalidation commit its update before others register again.
constexpr uint32_t kInvalidatingUseCount = 64;
// After a node has refused a registration, as it does for a read-only client or with a full disk.
constexpr uint32_t kSkippedUseCount = 64;

struct CachedDirectory {
  Inode inode;
  // As it was known before the read of `inode` was sent. Empty if a rollback could undo the
  // registration, after which no update would change the word.
  VersionWord word;
  // Volume::read_sequence when that read was sent.
  uint64_t read_sequence = 0;
  uint32_t unchanged_use_count = 0;
  uint32_t registration_count = 0;
  // How many more uses of the name do not try to register it.
  uint64_t remaining_skip_count = 0;
};

// No other key of Volume::cache has bit 61 as its highest.
uint64_t get_directory_key(InodeId id) { return id.generation >> 4 | uint64_t{1} << 61; }

std::optional<CachedDirectory> find_directory(Volume& volume, InodeId id) {
  const Bytes* bytes = volume.cache.find(get_directory_key(id));
  if (bytes == nullptr) return std::nullopt;
  return parse_bytes<CachedDirectory>(*bytes);
}

void store_directory(Volume& volume, InodeId id, const CachedDirectory& directory) {
  volume.cache.insert(get_directory_key(id), Bytes(view_bytes(directory)));
}

// Returns whether the directory was unchanged at `level` when the version table was last read.
bool is_covered(const Volume& volume, InodeId id, const CachedDirectory& directory,
                Registration level) {
  return is_registered(directory.inode, directory.word, level) &&
         directory.word == volume.version_table.get_word(id);
}

bool has_changed(const Inode& old_inode, const Inode& inode) {
  return old_inode.write_time != inode.write_time || old_inode.change_time != inode.change_time ||
         old_inode.size != inode.size ||
         old_inode.versions.name_version != inode.versions.name_version;
}

bool has_same_durable_registration(const CachedDirectory& previous, const Inode& inode,
                                   VersionWord word) {
  return previous.word.address == word.address &&
         is_registered(previous.inode, word, Registration::kName) &&
         previous.inode.generation == inode.generation &&
         previous.inode.versions.name_version == inode.versions.name_version;
}

// Caches the result of `request`, which reads the inode with `ack`.
Task<CachedDirectory> cache_result(Volume& volume, InodeId id, Task<Inode> request,
                                   Acknowledgment ack) {
  CachedDirectory directory = {.word = volume.version_table.get_word(id),
                               .read_sequence = volume.read_sequence++};
  directory.inode = co_await request;
  bool is_durable = ack == Acknowledgment::kDurable;
  if (const std::optional<CachedDirectory> previous = find_directory(volume, id)) {
    if (previous->read_sequence > directory.read_sequence) co_return *previous;
    is_durable |= has_same_durable_registration(*previous, directory.inode, directory.word);
    directory.registration_count = previous->registration_count;
    if (!has_changed(previous->inode, directory.inode)) {
      directory.unchanged_use_count = previous->unchanged_use_count;
    }
  }
  if (!is_durable) directory.word = {};
  store_directory(volume, id, directory);
  co_return directory;
}

Task<CachedDirectory> read_and_cache(Volume& volume, InodeId id, Acknowledgment ack,
                                     Deadline deadline) {
  const auto stage = [=](Transaction& transaction) {
    if (ack == Acknowledgment::kDurable) transaction.require_durable_result();
    return commit_and_read_inode(transaction, id);
  };
  return cache_result(volume, id, run_transaction(volume, stage, deadline), ack);
}

// Returns the directory, which may still be unregistered.
Task<CachedDirectory> try_to_register(Volume& volume, InodeId id, CachedDirectory directory,
                                      Registration level, Deadline deadline) {
  const VersionWord word = volume.version_table.get_word(id);
  if (word.address == 0 || directory.inode.is_unlinked()) co_return directory;
  constexpr Acknowledgment kAck = Acknowledgment::kDurable;
  const auto start_request = [&] {
    if (is_registered(directory.inode, word, level))
      return read_and_cache(volume, id, kAck, deadline);
    return cache_result(
        volume, id, register_directory(volume, id, directory.inode, word, level, deadline), kAck);
  };
  const Result<CachedDirectory> registered = co_await start_request().capture();
  if (registered.ok()) co_return *registered;
  if (std::optional<CachedDirectory> current = find_directory(volume, id);
      current && registered.error().number != ERESTART) {
    current->remaining_skip_count = kSkippedUseCount;
    store_directory(volume, id, *current);
  }
  co_return directory;
}

Task<> register_attributes(Volume& volume, InodeId id, CachedDirectory directory) {
  co_await refresh_version_table(volume, kAnyCurrentSequence);
  co_await try_to_register(volume, id, directory, Registration::kAttributes,
                           volume.channel.make_deadline());
  co_return kDone;
}

uint32_t get_required_use_count(const CachedDirectory& directory) {
  const Registration registration = directory.inode.get_registration();
  // Its next update has to invalidate it in any case.
  if (registration == Registration::kAttributes) return 1;
  const uint32_t count = kMinUnchangedUseCount
                         << std::min(directory.registration_count, kMaxDoublingCount);
  return registration == Registration::kInvalidating ? std::max(count, kInvalidatingUseCount)
                                                     : count;
}

}  // namespace

Task<Inode> read_directory_inode(Volume& volume, InodeId id, uint64_t min_sequence,
                                 Deadline deadline) {
  std::optional<CachedDirectory> directory = find_directory(volume, id);
  if (directory && directory->read_sequence >= min_sequence) co_return directory->inode;
  if (directory && is_covered(volume, id, *directory, Registration::kAttributes)) {
    co_await refresh_version_table(volume, min_sequence);
    // A rollback may have dropped the cache meanwhile.
    directory = find_directory(volume, id);
    if (directory && is_covered(volume, id, *directory, Registration::kAttributes)) {
      co_return directory->inode;
    }
  }
  // The operations that wait here share the next read.
  const KeyedMutex::Guard guard = co_await volume.read_mutex.acquire(get_directory_key(id));
  directory = find_directory(volume, id);
  if (!directory || directory->read_sequence < min_sequence) {
    directory = co_await read_and_cache(volume, id, volume.options.ack, deadline);
  }
  co_return directory->inode;
}

void count_path_use(Volume& volume, InodeId id) {
  std::optional<CachedDirectory> directory = find_directory(volume, id);
  if (!directory || is_covered(volume, id, *directory, Registration::kAttributes)) return;
  const bool registers = ++directory->unchanged_use_count >= get_required_use_count(*directory);
  if (registers) {
    directory->unchanged_use_count = 0;
    if (directory->inode.get_registration() != Registration::kAttributes) {
      ++directory->registration_count;
    }
  }
  store_directory(volume, id, *directory);
  if (!registers) return;
  volume.channel.start_background_task(get_directory_key(id),
                                       register_attributes(volume, id, *directory));
}

Task<std::optional<VersionWord>> find_name_word(Volume& volume, InodeId id, uint64_t name_version,
                                                Deadline deadline) {
  const auto has_name = [&](const CachedDirectory& directory) {
    return directory.inode.versions.name_version == name_version &&
           is_covered(volume, id, directory, Registration::kName);
  };
  if (!volume.version_table.node_id) co_return std::nullopt;
  std::optional<CachedDirectory> directory = find_directory(volume, id);
  if (directory && has_name(*directory)) co_return directory->word;
  if (directory && directory->remaining_skip_count > 0) {
    --directory->remaining_skip_count;
    store_directory(volume, id, *directory);
    co_return std::nullopt;
  }
  const auto read =
      co_await read_and_cache(volume, id, Acknowledgment::kDurable, deadline).capture();
  if (read.error().number == ESTALE) co_return std::nullopt;
  if (!read.ok()) co_return read.error();
  directory = *read;
  if (directory->inode.versions.name_version != name_version) co_return std::nullopt;
  if (directory->inode.get_registration() == Registration::kInvalidating &&
      ++directory->unchanged_use_count < kInvalidatingUseCount) {
    store_directory(volume, id, *directory);
  } else if (!has_name(*directory)) {
    directory = co_await try_to_register(volume, id, *directory, Registration::kName, deadline);
  }
  co_return has_name(*directory) ? std::optional(directory->word) : std::nullopt;
}

}  // namespace minitx::fs
