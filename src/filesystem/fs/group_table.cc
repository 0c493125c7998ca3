#include "fs/group_table.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "base/data_map.h"
#include "base/errors.h"
#include "fs/errors.h"
#include "fs/used_groups.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

constexpr std::string_view kTableMagic = "fsgroups";
constexpr size_t kMaxScannedNodeCount = 16;

// The magic is followed by these, for ascending node ids, and then by zeros. In a table with
// claims, the runs cover kMaxNodeCount nodes, and a nonce and the runs of the claims follow.
struct NodeRun {
  uint32_t extra_node_count : 12;
  uint32_t group_count : 20;
};
static_assert(sizeof(NodeRun) == 4 && kMaxNodeCount <= 1 << 12);

bool has_nonzero_count(const std::vector<uint64_t>& counts) {
  return std::ranges::any_of(counts, [](uint64_t count) { return count != 0; });
}

Bytes encode_runs(const std::vector<uint64_t>& counts) {
  Bytes bytes;
  for (size_t first = 0, end = 0; first < counts.size(); first = end) {
    while (end < counts.size() && counts[end] == counts[first]) ++end;
    bytes += view_bytes(
        NodeRun{static_cast<uint32_t>(end - first - 1), static_cast<uint32_t>(counts[first])});
  }
  return bytes;
}

// Returns kMaxNodeCount counts, and removes their runs from `bytes`.
std::vector<uint64_t> decode_runs(ByteView& bytes) {
  std::vector<uint64_t> counts;
  for (; !bytes.empty() && counts.size() < kMaxNodeCount; bytes.remove_prefix(sizeof(NodeRun))) {
    const auto run = parse_bytes<NodeRun>(bytes);
    counts.insert(counts.end(), run.extra_node_count + 1, uint64_t{run.group_count});
  }
  counts.resize(kMaxNodeCount);
  return counts;
}

// The result exceeds kGroupTableBytes if the counts need too many runs.
Bytes encode_table(GroupCounts counts) {
  Bytes claims;
  if (has_nonzero_count(counts.claimed)) {
    // With the nonce, a compare also fails if the claims were removed and stored again.
    std::random_device device;
    claims = Bytes(view_bytes(std::uniform_int_distribution<uint64_t>()(device))) +
             encode_runs(counts.claimed);
  } else {
    while (!counts.owned.empty() && counts.owned.back() == 0) counts.owned.pop_back();
  }
  Bytes bytes = Bytes(kTableMagic) + encode_runs(counts.owned) + claims;
  bytes.resize(std::max<size_t>(bytes.size(), kGroupTableBytes));
  return bytes;
}

// Returns zeros if `bytes` is not a table.
GroupCounts decode_table(ByteView bytes) {
  GroupCounts counts;
  if (!bytes.starts_with(kTableMagic)) return counts;
  bytes.remove_prefix(kTableMagic.size());
  counts.owned = decode_runs(bytes);
  bytes.remove_prefix(std::min(bytes.size(), sizeof(uint64_t)));
  counts.claimed = decode_runs(bytes);
  return counts;
}

// Returns whether `bytes` is the table of a format that has not finished.
bool is_format_claim(ByteView bytes) {
  const GroupCounts counts = decode_table(bytes);
  return !has_nonzero_count(counts.owned) && has_nonzero_count(counts.claimed);
}

// Replaces the part of `bytes`, which start at `address`, that is in the table's range.
void overlay_table(Address address, ByteView table, Bytes& bytes) {
  const Address begin = std::max(address, kGroupTableAddress);
  const Address end = std::min(address + bytes.size(), kGroupTableAddress + table.size());
  if (begin < end) table.copy(&bytes[begin - address], end - begin, begin - kGroupTableAddress);
}

// No step of a format or an adoption may rely on a result that a rollback can undo.
Task<TransactionResult> execute_durably(Channel& channel, const Minitransaction& items,
                                        Deadline deadline) {
  return channel.execute(items, deadline, Acknowledgment::kDurable);
}

// Reads the superblock's magic and the table's range.
Minitransaction make_presence_reads() {
  Minitransaction items;
  items.read(0, kSuperblockAddress, kMagic.size()).read(0, kGroupTableAddress, kGroupTableBytes);
  return items;
}

Error make_table_overflow() {
  return make_errno(ENOSPC, "too many adjacent nodes differ in size: max_run_count={}",
                    (kGroupTableBytes - kTableMagic.size()) / sizeof(NodeRun));
}

// Returns the ranges in the node's groups from `first_index` on that may hold data.
Task<std::vector<DataRange>> list_group_data(Channel& channel, NodeId node_id, uint64_t first_index,
                                             Deadline deadline) {
  const uint64_t begin = (first_index + 1) * kGroupBytes;
  const uint64_t end = (channel.get_group_count(node_id) + 1) * kGroupBytes;
  if (begin >= end) co_return std::vector<DataRange>();
  const Minitransaction items = make_data_map_read(node_id, end);
  const TransactionResult result = co_await execute_durably(channel, items, deadline);
  co_return list_data_ranges(result.reads[0], begin, end);
}

// Appends to `erasable_ranges` those that `options` may overwrite, up to the first that it may not.
// Returns the offset of that one's first nonzero byte.
Task<std::optional<uint64_t>> find_other_data(Channel& channel, NodeId node_id,
                                              uint64_t first_index, const FormatOptions& options,
                                              std::vector<DataRange>& erasable_ranges,
                                              std::optional<Deadline> deadline) {
  const std::vector<DataRange> ranges = co_await list_group_data(
      channel, node_id, first_index, deadline.value_or(channel.make_deadline()));
  for (const DataRange& range : ranges) {
    Minitransaction items;
    items.read(node_id, range.offset, range.length);
    TransactionResult result =
        co_await execute_durably(channel, items, deadline.value_or(channel.make_deadline()));
    Bytes& bytes = result.reads[0];
    const uint64_t table_position = kGroupTableAddress - make_address(node_id, range.offset);
    if (table_position < bytes.size() && is_format_claim(ByteView(bytes).substr(table_position)))
      overlay_table(range.offset, Bytes(kGroupTableBytes, '\0'), bytes);
    const size_t position = bytes.find_first_not_of('\0');
    if (position == Bytes::npos) continue;
    if (!options.may_overwrite || !options.may_overwrite(bytes)) co_return range.offset + position;
    erasable_ranges.push_back(
        {range.offset + position, bytes.find_last_not_of('\0') + 1 - position});
  }
  co_return std::nullopt;
}

Task<> check_node_is_erasable(Channel& channel, NodeId node_id, uint64_t first_index,
                              const FormatOptions& options, std::vector<DataRange>& ranges) {
  const std::optional<uint64_t> offset =
      co_await find_other_data(channel, node_id, first_index, options, ranges, std::nullopt);
  if (!offset) co_return kDone;
  co_return make_errno(ENODEV,
                       "cannot format: the cluster has other data at node_id={} offset={}; "
                       "`minitx fs format --overwrite` erases it",
                       node_id, *offset);
}

// Appends the node's groups whose headers have a nonzero byte in their bitmaps. Other applications
// can have written before those.
Task<> list_candidate_groups(Channel& channel, NodeId node_id, std::vector<Address>& groups) {
  const std::vector<DataRange> ranges =
      co_await list_group_data(channel, node_id, 0, channel.make_deadline());
  for (const DataRange& range : ranges) {
    if (range.offset % kGroupBytes != 0) continue;
    const Address group = make_address(node_id, range.offset);
    const Bytes header = co_await channel.read(group, kGroupHeaderBytes, channel.make_deadline());
    if (header.find_first_not_of('\0', kFirstBitmapOffset) != Bytes::npos) groups.push_back(group);
  }
  co_return kDone;
}

// Returns the table for a file system that has none.
Task<GroupCounts> count_used_groups(Channel& channel) {
  channel.refresh_membership();
  std::vector<Address> groups;
  for (NodeId node_id = 0; node_id < channel.get_node_count(); ++node_id) {
    co_await list_candidate_groups(channel, node_id, groups);
  }
  const Bytes bytes =
      co_await channel.read(kSuperblockAddress, sizeof(Superblock), channel.make_deadline());
  const auto superblock = parse_bytes<Superblock>(bytes);
  GroupCounts counts;
  counts.owned[0] = 1;
  const Geometry geometry(superblock.inodes_per_group);
  co_await count_referenced_groups(channel, geometry, groups, counts.owned);
  if (superblock.version == 1) co_return counts;
  // A later version lacks a table only after damage, and has further kinds of reference.
  for (const Address group : groups) {
    const Bytes start = co_await channel.read(group, kFirstBitmapOffset, channel.make_deadline());
    if (start.find_first_not_of('\0') != Bytes::npos) continue;
    uint64_t& count = counts.owned[get_node_id(group)];
    count = std::max(count, get_offset(group) / kGroupBytes);
  }
  co_return counts;
}

}  // namespace

Task<> GroupTable::format_groups(const FormatOptions& options, const Minitransaction& root_items) {
  const Minitransaction items = make_presence_reads();
  while (true) {
    const TransactionResult result =
        co_await execute_durably(channel_, items, channel_.make_deadline());
    if (result.reads[0] == view_bytes(kMagic)) co_return kDone;
    co_await advance_full_adoption(result.reads[1], /*is_formatted=*/false, options, root_items);
  }
}

Task<> GroupTable::load(std::optional<Deadline> deadline) {
  Minitransaction items;
  items.read(0, kGroupTableAddress, kGroupTableBytes);
  while (true) {
    const TransactionResult result =
        co_await execute_durably(channel_, items, deadline.value_or(channel_.make_deadline()));
    if (accept_table(result.reads[0])) co_return kDone;
    const GroupCounts counts = co_await count_used_groups(channel_);
    co_await replace_table(result.reads[0], counts, channel_.make_deadline());
  }
}

uint64_t GroupTable::get_group_count(NodeId node_id) const {
  // Another client may know a later membership.
  if (node_id >= std::min<size_t>(owned_counts_.size(), channel_.get_node_count())) return 0;
  return std::min(owned_counts_[node_id], channel_.get_group_count(node_id));
}

std::vector<Address> GroupTable::list_groups() const {
  std::vector<Address> groups;
  for (NodeId node_id = 0; node_id < channel_.get_node_count(); ++node_id) {
    for (uint64_t index = 0; index < get_group_count(node_id); ++index) {
      groups.push_back(get_group_address(node_id, index));
    }
  }
  return groups;
}

std::vector<NodeId> GroupTable::list_nodes() const {
  std::vector<NodeId> node_ids;
  for (NodeId node_id = 0; node_id < owned_counts_.size(); ++node_id) {
    if (owned_counts_[node_id] > 0) node_ids.push_back(node_id);
  }
  return node_ids;
}

bool GroupTable::has_new_groups(NodeId node_id) const {
  const uint64_t examined_count = node_id < examined_counts_.size() ? examined_counts_[node_id] : 0;
  return channel_.get_group_count(node_id) > std::max(examined_count, get_group_count(node_id));
}

Task<> GroupTable::adopt_groups(NodeId node_id, Deadline deadline) {
  const uint64_t existing_count = channel_.get_group_count(node_id);
  const FormatOptions options;
  co_await load(deadline);
  while (owned_counts_[node_id] < existing_count) {
    const Bytes expected = stored_bytes_;
    GroupCounts counts = decode_table(expected);
    std::vector<DataRange> unused_ranges;
    const std::optional<uint64_t> offset = co_await find_other_data(
        channel_, node_id, counts.owned[node_id], options, unused_ranges, deadline);
    const uint64_t count = std::min(existing_count, offset.value_or(UINT64_MAX) / kGroupBytes - 1);
    const bool is_claimed = count <= std::max(counts.owned[node_id], counts.claimed[node_id]);
    if (is_claimed) counts.owned[node_id] = count;
    counts.claimed[node_id] = is_claimed ? 0 : count;
    // Even if nothing is adopted, the compare shows that the data is not another client's files.
    const auto stored = co_await replace_table(expected, counts, deadline).capture();
    if (!stored.ok() && stored.error().number != ENOSPC) co_return stored.error();
    if (!stored.ok() || (*stored && is_claimed)) break;
    if (!*stored) co_await load(deadline);
  }
  examined_counts_.resize(std::max<size_t>(examined_counts_.size(), node_id + 1));
  examined_counts_[node_id] = existing_count;
  co_return kDone;
}

Task<> GroupTable::refresh_groups() {
  channel_.refresh_membership();
  for (NodeId node_id = 0; node_id < channel_.get_node_count(); ++node_id) {
    if (channel_.get_group_count(node_id) > get_group_count(node_id)) co_return co_await load();
  }
  co_return kDone;
}

Task<> GroupTable::adopt_all_groups(const FormatOptions& options) {
  const Minitransaction no_items;
  for (bool is_complete = false; !is_complete;) {
    co_await load();
    is_complete =
        co_await advance_full_adoption(stored_bytes_, /*is_formatted=*/true, options, no_items);
  }
  co_return kDone;
}

Task<bool> GroupTable::advance_full_adoption(Bytes expected, bool is_formatted,
                                             const FormatOptions& options,
                                             const Minitransaction& final_items) {
  const GroupCounts stored =
      is_formatted || is_format_claim(expected) ? decode_table(expected) : GroupCounts();
  GroupCounts claim = {.owned = stored.owned};
  GroupCounts adopted = claim;
  bool is_claimed = true;
  channel_.refresh_membership();
  std::vector<std::vector<DataRange>> ranges(channel_.get_node_count());
  for (NodeId node_id = 0; node_id < ranges.size(); ++node_id) {
    const uint64_t count = channel_.get_group_count(node_id);
    if (count <= stored.owned[node_id]) continue;
    claim.claimed[node_id] = adopted.owned[node_id] = count;
    is_claimed &= count <= stored.claimed[node_id];
  }
  if (encode_table(adopted).size() > kGroupTableBytes) co_return make_table_overflow();
  const std::function<Task<>(size_t)> make_task = [&](size_t node_id) {
    return check_node_is_erasable(channel_, node_id, stored.owned[node_id], options,
                                  ranges[node_id]);
  };
  const Result<> scanned =
      co_await run_in_parallel(ranges.size(), kMaxScannedNodeCount, make_task).capture();
  if (scanned.error().number == ENODEV && (is_formatted || has_nonzero_count(stored.claimed))) {
    // This removes the claims, and shows that the data is not another client's files.
    claim = {.owned = stored.owned};
    const bool is_current = co_await replace_table(expected, claim, channel_.make_deadline());
    if (!is_current) co_return false;
  }
  if (!scanned.ok()) co_return scanned.error();
  if (!is_claimed) {
    co_await replace_table(expected, claim, channel_.make_deadline());
    co_return false;
  }
  const bool is_erased = co_await erase_ranges(expected, ranges);
  if (!is_erased) co_return false;
  co_return co_await replace_table(expected, adopted, channel_.make_deadline(), &final_items);
}

bool GroupTable::accept_table(const Bytes& bytes) {
  std::vector<uint64_t> counts = decode_table(bytes).owned;
  if (!has_nonzero_count(counts)) return false;
  // Counts only grow, and concurrent operations can finish in any order.
  if (std::reduce(counts.begin(), counts.end()) >=
      std::reduce(owned_counts_.begin(), owned_counts_.end())) {
    owned_counts_ = std::move(counts);
    stored_bytes_ = bytes;
  }
  return true;
}

Task<bool> GroupTable::replace_table(Bytes expected, const GroupCounts& counts, Deadline deadline,
                                     const Minitransaction* other_items) {
  const bool is_empty = !has_nonzero_count(counts.owned) && !has_nonzero_count(counts.claimed);
  const Bytes table = is_empty ? Bytes(kGroupTableBytes, '\0') : encode_table(counts);
  if (table.size() > kGroupTableBytes) co_return make_table_overflow();
  Minitransaction items;
  if (other_items != nullptr) items = *other_items;
  items.compare(0, kGroupTableAddress, expected);
  if (table != expected) items.write(0, kGroupTableAddress, table);
  const TransactionResult result = co_await execute_durably(channel_, items, deadline);
  if (result.committed) accept_table(table);
  co_return result.committed;
}

Task<bool> GroupTable::erase_ranges(const Bytes& expected,
                                    const std::vector<std::vector<DataRange>>& ranges) {
  for (NodeId node_id = 0; node_id < ranges.size(); ++node_id) {
    for (const DataRange& range : ranges[node_id]) {
      Bytes data(range.length, '\0');
      // Before the format, a range can span the claim.
      overlay_table(make_address(node_id, range.offset), expected, data);
      Minitransaction items;
      items.compare(0, kGroupTableAddress, expected).write(node_id, range.offset, data);
      const TransactionResult result =
          co_await execute_durably(channel_, items, channel_.make_deadline());
      if (!result.committed) co_return false;
    }
  }
  co_return true;
}

Status FileSystemExtent::check_no_overlap(NodeId node_id, uint64_t offset, uint64_t end) {
  if (end <= kGroupBytes || *client_.get_node_size(0) < 2 * kGroupBytes) return {};
  if (!group_counts_) {
    const TransactionResult result = client_.create_session()->execute(make_presence_reads());
    MINITX_RETURN_IF_ERROR(result.status);
    const bool exists = result.reads[0] == view_bytes(kMagic);
    group_counts_ =
        exists || is_format_claim(result.reads[1]) ? decode_table(result.reads[1]) : GroupCounts();
    // A file system without a table owns every group.
    if (exists && !has_nonzero_count(group_counts_->owned))
      group_counts_->owned.assign(kMaxNodeCount, kMaxNodeBytes / kGroupBytes);
  }
  const uint64_t count = std::max(group_counts_->owned[node_id], group_counts_->claimed[node_id]);
  if (std::max(offset, kGroupBytes) >= (count + 1) * kGroupBytes) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the range belongs to the cluster's file system: node_id={} offset={}; stay "
                    "below offset={}, or pass --overwrite",
                    node_id, std::max(offset, kGroupBytes), kGroupBytes);
}

}  // namespace minitx::fs
