#include "fs/version_tables.h"

#include <algorithm>

#include "fs/inodes.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

using Clock = std::chrono::steady_clock;

// These affect only speed: without a table, a client validates each directory at its own node.
constexpr Duration kTableReadTimeout = std::chrono::milliseconds(250);
constexpr Duration kTableRetryDelay = std::chrono::seconds(1);
constexpr Duration kMembershipPollDelay = std::chrono::milliseconds(10);

Address get_table_address(NodeId node_id) {
  return get_group_address(node_id, 0) + kVersionTableOffset;
}

size_t get_word_index(InodeId directory) { return (directory.generation >> 4) % kVersionWordCount; }

Address get_word_address(NodeId node_id, InodeId directory) {
  return get_table_address(node_id) + get_word_index(directory) * sizeof(uint64_t);
}

uint32_t get_table_bit(VersionWord word) { return uint32_t{1} << get_node_id(word.address); }

// At most half of the nodes have a table, so that no invalidation needs all nodes.
NodeId choose_table_node(Volume& volume) {
  const uint64_t table_count =
      std::clamp<uint64_t>(volume.channel.get_node_count() / 2, 1, kMaxVersionTableCount);
  const auto node_id = static_cast<NodeId>(volume.random() % table_count);
  return volume.groups.get_group_count(node_id) > 0 ? node_id : 0;
}

// Returns items that change the registration of a directory from that of `inode`, and read it.
Minitransaction make_transition(InodeId id, const Inode& inode, Registration registration) {
  const uint64_t offset = get_offset(get_inode_address(id));
  Minitransaction items;
  items.compare(id.get_node_id(), offset, view_bytes(inode.generation))
      .read(id.get_node_id(), offset, sizeof(Inode))
      .write(id.get_node_id(), offset, view_bytes(encode_generation(id, registration)));
  return items;
}

// Returns the inode as it was before `items`, which come from make_transition.
Task<Inode> commit_transition(Volume& volume, InodeId id, const Minitransaction& items,
                              Acknowledgment ack, Deadline deadline) {
  const auto result = co_await volume.channel.execute(items, deadline, ack).capture();
  volume.cache.erase(get_inode_address(id));
  if (!result.ok()) co_return result.error();
  if (!result->committed) co_return make_restart();
  co_return parse_bytes<Inode>(result->reads[0]);
}

Task<> change_word(Volume& volume, Address address, Deadline deadline) {
  // Another client may know a later membership.
  while (!volume.channel.contains(address) && Clock::now() < deadline) {
    co_await volume.channel.sleep_for(kMembershipPollDelay);
  }
  // Adds commute, and a random delta does not repeat a value that a rollback has undone.
  Minitransaction items;
  items.add(get_node_id(address), get_offset(address), static_cast<int64_t>(volume.random() | 1));
  co_await volume.channel.execute(items, deadline);
  co_return kDone;
}

Task<uint32_t> run_invalidation(Volume& volume, InodeId id, Inode inode, Deadline deadline) {
  if (inode.get_registration() != Registration::kInvalidating) {
    Minitransaction items = make_transition(id, inode, Registration::kInvalidating);
    const int64_t delta = make_name_version_delta(volume);
    items.add(id.get_node_id(), get_offset(MINITX_INODE_FIELD(id, versions).get_address()), delta);
    inode = co_await commit_transition(volume, id, items, volume.options.ack, deadline);
    inode.generation = encode_generation(id, Registration::kInvalidating);
    inode.versions.name_version += delta >> 32;
    volume.cache.insert(get_inode_address(id), Bytes(view_bytes(inode)));
  }
  std::vector<Address> addresses;
  for (NodeId node_id = 0; node_id < kMaxVersionTableCount; ++node_id) {
    if ((inode.versions.table_mask >> node_id & 1) != 0) {
      addresses.push_back(get_word_address(node_id, id));
    }
  }
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return change_word(volume, addresses[index], deadline);
  };
  co_await run_in_parallel(addresses.size(), kMaxVersionTableCount, make_task);
  co_return inode.versions.name_version;
}

}  // namespace

VersionWord VersionTable::get_word(InodeId directory) const {
  if (!node_id) return {};
  return {get_word_address(*node_id, directory), words[get_word_index(directory)]};
}

Task<> refresh_version_table(Volume& volume, uint64_t min_sequence) {
  VersionTable& table = volume.version_table;
  if (table.node_id && table.read_sequence >= min_sequence) co_return kDone;
  // The operations that wait here share the next read.
  const KeyedMutex::Guard guard = co_await volume.read_mutex.acquire(0);
  const Clock::time_point now = Clock::now();
  if (table.node_id ? table.read_sequence >= min_sequence : now < table.retry_time) co_return kDone;
  const NodeId node_id = table.node_id ? *table.node_id : choose_table_node(volume);
  const uint64_t sequence = volume.read_sequence++;
  const Deadline deadline = now + std::min(kTableReadTimeout, volume.options.timeout / 4);
  const Result<Bytes> bytes = co_await volume.durable_channel
                                  .read(get_table_address(node_id), sizeof(table.words), deadline)
                                  .capture();
  if (bytes.ok()) {
    table = {node_id, parse_bytes<decltype(table.words)>(*bytes), sequence};
  } else {
    table = {.retry_time = Clock::now() + kTableRetryDelay};
  }
  co_return kDone;
}

// A random step rarely repeats a version that a rollback has undone, and a small one lets no
// version recur within 65,536 steps.
int64_t make_name_version_delta(Volume& volume) {
  return static_cast<int64_t>(volume.random() % 0xffff + 1) << 32;
}

bool is_registered(const Inode& inode, VersionWord word, Registration level) {
  const Registration registration = inode.get_registration();
  return (registration == level || registration == Registration::kAttributes) &&
         word.address != 0 && (inode.versions.table_mask & get_table_bit(word)) != 0;
}

Task<Inode> register_directory(Volume& volume, InodeId id, Inode inode, VersionWord word,
                               Registration level, Deadline deadline) {
  const Registration old_registration = inode.get_registration();
  if (old_registration == Registration::kAttributes) level = old_registration;
  // The client that began it has died, or has given up its update.
  if (old_registration == Registration::kInvalidating) {
    co_await run_invalidation(volume, id, inode, deadline);
  }
  const bool keeps_tables =
      old_registration == Registration::kName || old_registration == Registration::kAttributes;
  const uint32_t table_bit = get_table_bit(word);
  const uint32_t write_mask = keeps_tables ? table_bit : UINT32_MAX;
  Minitransaction items = make_transition(id, inode, level);
  items
      .compare(id.get_node_id(),
               get_offset(MINITX_INODE_FIELD(id, versions.name_version).get_address()),
               view_bytes(inode.versions.name_version))
      .write(id.get_node_id(),
             get_offset(MINITX_INODE_FIELD(id, versions.table_mask).get_address()),
             view_bytes(table_bit), view_bytes(write_mask));
  inode = co_await commit_transition(volume, id, items, Acknowledgment::kDurable, deadline);
  inode.generation = encode_generation(id, level);
  inode.versions.table_mask = (inode.versions.table_mask & ~write_mask) | table_bit;
  volume.cache.insert(get_inode_address(id), Bytes(view_bytes(inode)));
  co_return inode;
}

Task<uint32_t> invalidate_directory(Volume& volume, InodeId id, Inode inode, Deadline deadline) {
  const Result<uint32_t> version = co_await run_invalidation(volume, id, inode, deadline).capture();
  if (version.ok()) co_return *version;
  if (version.error().number == ERESTART) co_return version.error();
  // Whatever the outcome of these steps, the update itself has not been sent.
  const int number = version.error().number == EINPROGRESS ? ETIMEDOUT : version.error().number;
  co_return make_errno(number, "cannot invalidate a cached directory: number={}: {}", id.number,
                       version.error().message);
}

}  // namespace minitx::fs
