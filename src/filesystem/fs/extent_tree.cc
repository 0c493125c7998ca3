#include "fs/extent_tree.h"

#include "fs/pool_bitmaps.h"

namespace minitx::fs {
namespace {

constexpr size_t kMaxNodeEntryCount = std::tuple_size_v<decltype(ExtentNode::entries)>;
constexpr size_t kMaxRootEntryCount = std::tuple_size_v<decltype(ExtentRoot::entries)>;
// A node with fewer entries shares those of a sibling.
constexpr size_t kMinNodeEntryCount = kMaxNodeEntryCount / 4;

// A cached node is validated only by its version. Its key differs from its address, because a
// failed compare through a stale block pointer could overwrite a part of an entry under that
// address.
uint64_t make_cache_key(Address address) { return address + 2; }

bool are_children(const ExtentTree::Entries& entries) {
  return !entries.empty() && entries[0].is_child();
}

// Returns the indexes [first, end) of the `entries` that can have bytes of `range`. They are at
// least one, unless there is none.
std::pair<size_t, size_t> find_overlap(const ExtentTree::Entries& entries, ByteRange range) {
  const size_t later_index =
      std::ranges::upper_bound(entries, range.begin, {}, &ExtentEntry::file_offset) -
      entries.begin();
  const size_t first = std::max<size_t>(later_index, 1) - 1;
  const size_t end =
      std::ranges::lower_bound(entries, range.end, {}, &ExtentEntry::file_offset) - entries.begin();
  return {first, std::min(entries.size(), std::max(end, first + 1))};
}

// Appends `extent`, or extends the last one by it.
void append_extent(ExtentTree::Entries& entries, const ExtentEntry& extent) {
  if (!entries.empty()) {
    ExtentEntry& last = entries.back();
    if (last.address == extent.address && last.get_end_offset() == extent.file_offset &&
        last.pool_offset + last.length == extent.pool_offset) {
      last.length += extent.length;
      return;
    }
  }
  entries.push_back(extent);
}

// Writes the part of `bytes` that differs from `stored`, which has the same length.
void write_difference(Transaction& transaction, Address address, ByteView stored, ByteView bytes) {
  const size_t begin = std::ranges::mismatch(stored, bytes).in1 - stored.begin();
  size_t end = bytes.size();
  while (end > begin && stored[end - 1] == bytes[end - 1]) --end;
  if (begin < end) transaction.write_uncached(address + begin, bytes.substr(begin, end - begin));
}

}  // namespace

bool are_valid_entries(Volume& volume, const std::vector<ExtentEntry>& entries,
                       PoolGeometry geometry) {
  if (geometry.block_shift > std::countr_zero(kMaxPoolBlockBytes)) return false;
  const auto is_block = [&](Address address) {
    return volume.geometry[Table::kBlocks].contains(address) && volume.channel.contains(address);
  };
  uint64_t min_offset = 0;
  for (const ExtentEntry& entry : entries) {
    if (entry.is_child() != entries[0].is_child() || entry.file_offset < min_offset ||
        entry.file_offset >= kMaxExternalBytes || entry.length > kMaxExternalBytes ||
        entry.file_offset % geometry.get_block_bytes() != 0 || !is_block(entry.address)) {
      return false;
    }
    if (!entry.is_child() &&
        (!is_block(entry.summary) || entry.pool_offset % geometry.get_block_bytes() != 0 ||
         !is_valid_run(get_block_run(entry, geometry), geometry))) {
      return false;
    }
    min_offset = entry.file_offset + std::max<uint64_t>(entry.length, 1);
  }
  return true;
}

struct ExtentTree::Search {
  ByteRange range;
  size_t max_count;
  Order order;
  Entries extents;
};

ExtentTree::ExtentTree(Transaction& transaction, InodeId id, const Inode& inode)
    : transaction_(transaction), id_(id), root_(get_extent_root(inode)) {
  transaction.expect(MINITX_INODE_FIELD(id, pointers), view_bytes(root_));
}

Error ExtentTree::make_damage_error(Address address) const {
  return make_errno(EIO, "invalid extent tree: inode_number={} address={:#x}", id_.number, address);
}

Task<ExtentTree::Entries> ExtentTree::load_root() {
  Entries entries = list_used_entries(root_.entries);
  if (!are_valid_entries(transaction_.get_volume(), entries, root_.geometry)) {
    co_return make_damage_error(get_inode_address(id_));
  }
  co_return entries;
}

Task<ExtentTree::Entries> ExtentTree::load_child(ExtentEntry child) {
  if (const auto changed = changed_nodes_.find({child.address, child.child_version});
      changed != changed_nodes_.end()) {
    co_return list_used_entries(changed->second.entries);
  }
  Volume& volume = transaction_.get_volume();
  const uint64_t key = make_cache_key(child.address);
  const Bytes* cached = transaction_.find(key, sizeof(ExtentNode));
  Bytes bytes = cached != nullptr ? *cached : Bytes();
  if (!bytes.starts_with(view_bytes(child.child_version))) {
    bytes = co_await volume.channel.read(child.address, sizeof(ExtentNode),
                                         transaction_.get_deadline());
    volume.cache.insert(key, Bytes(bytes));
  }
  Entries entries = list_used_entries(parse_bytes<ExtentNode>(bytes).entries);
  // The usual cause is a stale root, whose compare then restarts the operation.
  if (!bytes.starts_with(view_bytes(child.child_version)) || entries.empty() ||
      !are_valid_entries(volume, entries, root_.geometry)) {
    co_return make_damage_error(child.address);
  }
  loaded_nodes_[child.address] = std::move(bytes);
  co_return entries;
}

Task<ExtentTree::Entries> ExtentTree::find_extents(ByteRange range, size_t max_count, Order order) {
  Search search = {range, max_count, order};
  const Entries entries = co_await load_root();
  if (range.begin < range.end) co_await collect_extents(entries, search);
  co_return std::move(search.extents);
}

Task<> ExtentTree::collect_extents(const Entries& entries, Search& search) {
  const auto [first, end] = find_overlap(entries, search.range);
  for (size_t step = 0; step < end - first && search.extents.size() < search.max_count; ++step) {
    const ExtentEntry& entry =
        entries[search.order == Order::kAscending ? first + step : end - 1 - step];
    if (entry.is_child()) {
      const Entries child_entries = co_await load_child(entry);
      co_await collect_extents(child_entries, search);
    } else if (entry.file_offset < search.range.end &&
               entry.get_end_offset() > search.range.begin) {
      search.extents.push_back(entry);
    }
  }
  co_return kDone;
}

Task<> ExtentTree::replace_range(ByteRange range, std::optional<ExtentEntry> extent) {
  if (range.begin >= range.end) co_return kDone;
  Entries entries = co_await load_root();
  entries = co_await edit_node(std::move(entries), range, extent);
  while (entries.size() > kMaxRootEntryCount) {
    entries = co_await store_nodes(std::move(entries), Entries());
  }
  while (entries.size() == 1 && entries[0].is_child()) {
    Entries child_entries = co_await load_child(entries[0]);
    if (child_entries.size() > kMaxRootEntryCount) break;
    free_node(entries[0]);
    entries = std::move(child_entries);
  }
  root_.entries = {};
  std::ranges::copy(entries, root_.entries.begin());
  co_return kDone;
}

Task<ExtentTree::Entries> ExtentTree::edit_node(Entries entries, ByteRange range,
                                                std::optional<ExtentEntry> extent) {
  if (!are_children(entries)) co_return edit_leaf(entries, range, extent);
  size_t first = 0;
  size_t end = 0;
  std::tie(first, end) = find_overlap(entries, range);
  Entries merged;
  for (size_t index = first; index < end; ++index) {
    Entries edited = co_await load_child(entries[index]);
    edited = co_await edit_node(std::move(edited), range, extent);
    extent.reset();
    merged.insert(merged.end(), edited.begin(), edited.end());
  }
  if (!merged.empty() && merged.size() < kMinNodeEntryCount && end - first < entries.size()) {
    const bool uses_left_sibling = first > 0;
    const size_t sibling_index = uses_left_sibling ? --first : end++;
    const Entries sibling = co_await load_child(entries[sibling_index]);
    merged.insert(uses_left_sibling ? merged.begin() : merged.end(), sibling.begin(),
                  sibling.end());
  }
  Entries old_children(entries.begin() + first, entries.begin() + end);
  const Entries children = co_await store_nodes(std::move(merged), std::move(old_children));
  entries.erase(entries.begin() + first, entries.begin() + end);
  entries.insert(entries.begin() + first, children.begin(), children.end());
  co_return entries;
}

ExtentTree::Entries ExtentTree::edit_leaf(const Entries& entries, ByteRange range,
                                          std::optional<ExtentEntry> extent) {
  const PoolGeometry geometry = root_.geometry;
  Entries before;
  Entries after;
  for (const ExtentEntry& entry : entries) {
    // The bytes of `entry` that are in the range, relative to its start.
    const auto clip = [&](uint64_t offset) {
      return std::clamp(offset, entry.file_offset, entry.get_end_offset()) - entry.file_offset;
    };
    const uint64_t cut_begin = clip(range.begin);
    const uint64_t cut_end = clip(range.end);
    if (cut_begin > 0) before.emplace_back(entry).length = cut_begin;
    if (cut_end < entry.length) {
      ExtentEntry& rest = after.emplace_back(entry);
      rest.file_offset += cut_end;
      rest.pool_offset += cut_end;
      rest.length -= cut_end;
    }
    if (cut_begin == cut_end) continue;
    BlockRun freed = get_block_run(entry, geometry);
    freed.first_block += geometry.count_blocks(cut_begin);
    freed.block_count = geometry.count_blocks(cut_end) - geometry.count_blocks(cut_begin);
    release_pool_blocks(transaction_, geometry, freed);
    root_.used_count -= freed.block_count;
    ++cut_extent_count_;
  }
  if (extent) {
    append_extent(before, *extent);
    root_.used_count += geometry.count_blocks(extent->length);
  }
  for (const ExtentEntry& entry : after) append_extent(before, entry);
  return before;
}

Task<ExtentTree::Entries> ExtentTree::store_nodes(Entries entries, Entries old_children) {
  const size_t node_count = divide_up(entries.size(), kMaxNodeEntryCount);
  Entries children(node_count);
  for (size_t index = 0; index < node_count; ++index) {
    ExtentEntry& child = children[index];
    if (index < old_children.size()) {
      child.address = old_children[index].address;
      changed_nodes_.erase({child.address, old_children[index].child_version});
    } else {
      child.address = co_await transaction_.claim(Table::kBlocks, id_.get_node_id());
      ++node_count_change_;
    }
    const auto begin = entries.begin() + entries.size() * index / node_count;
    const auto end = entries.begin() + entries.size() * (index + 1) / node_count;
    child.file_offset = begin->file_offset;
    child.child_version = transaction_.get_volume().random();
    ExtentNode& node = changed_nodes_[{child.address, child.child_version}];
    node.version = child.child_version;
    std::fill(std::copy(begin, end, node.entries.begin()), node.entries.end(), ExtentEntry());
  }
  for (size_t index = node_count; index < old_children.size(); ++index) {
    free_node(old_children[index]);
  }
  co_return children;
}

void ExtentTree::free_node(const ExtentEntry& child) {
  const Address address = child.address;
  changed_nodes_.erase({address, child.child_version});
  transaction_.release(Table::kBlocks, address);
  transaction_.evict_on_commit(make_cache_key(address));
  --node_count_change_;
}

void ExtentTree::write_changes() {
  constexpr size_t kEntriesOffset = offsetof(ExtentNode, entries);
  std::optional<Address> previous_address;
  for (const auto& [key, node] : changed_nodes_) {
    const Address address = key.first;
    // With two nodes at one address, the compare of the claim or of the root fails.
    if (std::exchange(previous_address, address) == address) continue;
    const ByteView bytes = view_bytes(node);
    if (const auto loaded = loaded_nodes_.find(address); loaded != loaded_nodes_.end()) {
      transaction_.write_uncached(address, view_bytes(node.version));
      write_difference(transaction_, address + kEntriesOffset,
                       ByteView(loaded->second).substr(kEntriesOffset),
                       bytes.substr(kEntriesOffset));
    } else {
      transaction_.write_uncached(address, bytes);
    }
    transaction_.cache_on_commit(make_cache_key(address), bytes);
  }
  transaction_.write(MINITX_INODE_FIELD(id_, pointers), view_bytes(root_));
  transaction_.add(MINITX_INODE_FIELD(id_, block_count), node_count_change_);
}

}  // namespace minitx::fs
