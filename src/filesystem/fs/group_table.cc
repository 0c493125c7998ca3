#include "fs/group_table.h"

#include <algorithm>
#include <numeric>

#include "base/data_map.h"
#include "base/errors.h"
#include "fs/errors.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

constexpr std::string_view kTableMagic = "fsgroups";
constexpr size_t kMaxScannedNodeCount = 16;

// The magic is followed by these, for ascending node ids, and then by zeros.
struct NodeRun {
  uint32_t extra_node_count : 12;
  uint32_t group_count : 20;
};
static_assert(sizeof(NodeRun) == 4 && kMaxNodeCount <= 1 << 12);

// The result exceeds kGroupTableBytes if the counts need too many runs.
Bytes encode_table(const std::vector<uint64_t>& counts) {
  Bytes bytes(kTableMagic);
  for (size_t first = 0, end = 0; first < counts.size(); first = end) {
    while (end < counts.size() && counts[end] == counts[first]) ++end;
    bytes += view_bytes(
        NodeRun{static_cast<uint32_t>(end - first - 1), static_cast<uint32_t>(counts[first])});
  }
  bytes.resize(std::max<size_t>(bytes.size(), kGroupTableBytes));
  return bytes;
}

// Returns kMaxNodeCount counts, or none if `bytes` is not a table.
std::vector<uint64_t> decode_table(ByteView bytes) {
  if (!bytes.starts_with(kTableMagic)) return {};
  bytes.remove_prefix(kTableMagic.size());
  std::vector<uint64_t> counts;
  for (; !bytes.empty() && counts.size() < kMaxNodeCount; bytes.remove_prefix(sizeof(NodeRun))) {
    const auto run = parse_bytes<NodeRun>(bytes);
    counts.insert(counts.end(), run.extra_node_count + 1, uint64_t{run.group_count});
  }
  counts.resize(kMaxNodeCount);
  return counts;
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
  const TransactionResult result = co_await channel.execute(items, deadline);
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
    const Bytes bytes = co_await channel.read(make_address(node_id, range.offset), range.length,
                                              deadline.value_or(channel.make_deadline()));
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

// Returns whether a header of format version 1 marks a unit, and is zero before its bitmaps.
bool is_used_version_1_header(ByteView header) {
  const size_t first_position = header.find_first_not_of('\0');
  return first_position != ByteView::npos && first_position >= kFirstBitmapOffset;
}

// Raises `count` to cover the last group of the node that a file system without a table uses.
Task<> count_used_groups(Channel& channel, NodeId node_id, uint64_t& count) {
  std::vector<DataRange> ranges =
      co_await list_group_data(channel, node_id, 0, channel.make_deadline());
  for (uint64_t end_index = channel.get_group_count(node_id); end_index > count; --end_index) {
    const Address group = get_group_address(node_id, end_index - 1);
    while (!ranges.empty() && ranges.back().offset >= get_offset(group) + kGroupHeaderBytes)
      ranges.pop_back();
    if (ranges.empty() || ranges.back().get_end() <= get_offset(group)) continue;
    const Bytes header = co_await channel.read(group, kGroupHeaderBytes, channel.make_deadline());
    if (is_used_version_1_header(header)) count = end_index;
  }
  co_return kDone;
}

}  // namespace

Task<Bytes> GroupTable::prepare_format(const FormatOptions& options) {
  Bytes table = encode_table(list_existing_counts());
  if (table.size() > kGroupTableBytes) co_return make_table_overflow();
  const Minitransaction items = make_presence_reads();
  const TransactionResult result = co_await channel_.execute(items, channel_.make_deadline());
  if (result.reads[0] != view_bytes(kMagic)) co_await erase_other_data(result.reads[1], options);
  co_return table;
}

Task<> GroupTable::load() {
  const Deadline deadline = channel_.make_deadline();
  Minitransaction items;
  items.read(0, kGroupTableAddress, kGroupTableBytes);
  const TransactionResult result =
      co_await channel_.execute(items, deadline, Acknowledgment::kDurable);
  if (accept_table(result.reads[0])) co_return kDone;
  channel_.refresh_membership();
  std::vector<uint64_t> counts(channel_.get_node_count());
  counts[0] = 1;
  for (NodeId node_id = 0; node_id < counts.size(); ++node_id) {
    co_await count_used_groups(channel_, node_id, counts[node_id]);
  }
  const bool is_stored =
      co_await replace_table(result.reads[0], std::move(counts), channel_.make_deadline());
  if (!is_stored) co_await load();
  co_return kDone;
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
  co_await load();
  while (owned_counts_[node_id] < existing_count) {
    const Bytes expected = stored_bytes_;
    std::vector<uint64_t> counts = owned_counts_;
    std::vector<DataRange> unused_ranges;
    const std::optional<uint64_t> offset = co_await find_other_data(
        channel_, node_id, counts[node_id], options, unused_ranges, deadline);
    counts[node_id] = std::min(existing_count, offset.value_or(UINT64_MAX) / kGroupBytes - 1);
    // Even if nothing is adopted, the compare shows that the data is not another client's files.
    const auto stored = co_await replace_table(expected, std::move(counts), deadline).capture();
    if (!stored.ok() && stored.error().number != ENOSPC) co_return stored.error();
    if (!stored.ok() || *stored) break;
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
  for (bool is_stored = false; !is_stored;) {
    co_await load();
    const Bytes expected = stored_bytes_;
    std::vector<uint64_t> counts = list_existing_counts();
    counts.resize(kMaxNodeCount);
    std::ranges::transform(counts, owned_counts_, counts.begin(),
                           [](uint64_t left, uint64_t right) { return std::max(left, right); });
    const bool is_erased = co_await erase_other_data(expected, options);
    if (!is_erased) continue;
    is_stored = co_await replace_table(expected, std::move(counts), channel_.make_deadline());
  }
  co_return kDone;
}

std::vector<uint64_t> GroupTable::list_existing_counts() {
  channel_.refresh_membership();
  std::vector<uint64_t> counts;
  for (NodeId node_id = 0; node_id < channel_.get_node_count(); ++node_id) {
    counts.push_back(channel_.get_group_count(node_id));
  }
  return counts;
}

bool GroupTable::accept_table(const Bytes& bytes) {
  std::vector<uint64_t> counts = decode_table(bytes);
  if (counts.empty()) return false;
  // Counts only grow, and concurrent operations can finish in any order.
  if (std::reduce(counts.begin(), counts.end()) >=
      std::reduce(owned_counts_.begin(), owned_counts_.end())) {
    owned_counts_ = std::move(counts);
    stored_bytes_ = bytes;
  }
  return true;
}

Task<bool> GroupTable::replace_table(Bytes expected, std::vector<uint64_t> counts,
                                     Deadline deadline) {
  while (!counts.empty() && counts.back() == 0) counts.pop_back();
  const Bytes table = encode_table(counts);
  if (table.size() > kGroupTableBytes) co_return make_table_overflow();
  Minitransaction items;
  items.compare(0, kGroupTableAddress, expected);
  if (table != expected) items.write(0, kGroupTableAddress, table);
  const TransactionResult result =
      co_await channel_.execute(items, deadline, Acknowledgment::kDurable);
  if (result.committed) {
    accept_table(table);
  } else {
    co_await load();
  }
  co_return result.committed;
}

Task<bool> GroupTable::erase_other_data(Bytes expected, const FormatOptions& options) {
  std::vector<std::vector<DataRange>> ranges(channel_.get_node_count());
  const std::function<Task<>(size_t)> make_task = [&](size_t node_id) {
    const uint64_t first_index = owned_counts_.empty() ? 0 : owned_counts_[node_id];
    return check_node_is_erasable(channel_, node_id, first_index, options, ranges[node_id]);
  };
  co_await run_in_parallel(ranges.size(), kMaxScannedNodeCount, make_task);
  for (NodeId node_id = 0; node_id < ranges.size(); ++node_id) {
    for (const DataRange& range : ranges[node_id]) {
      Minitransaction items;
      items.compare(0, kGroupTableAddress, expected)
          .write(node_id, range.offset, Bytes(range.length, '\0'));
      const TransactionResult result = co_await channel_.execute(items, channel_.make_deadline());
      if (!result.committed) co_return false;
      // Before the format, the table's range can itself hold data.
      if (owned_counts_.empty() && node_id == 0 && range.get_end() > kGroupTableAddress) {
        expected.assign(kGroupTableBytes, '\0');
      }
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
    group_counts_ = exists ? decode_table(result.reads[1]) : std::vector<uint64_t>();
    // A file system without a table owns every group.
    group_counts_->resize(kMaxNodeCount, exists ? kMaxNodeBytes / kGroupBytes : 0);
  }
  const uint64_t owned_end = ((*group_counts_)[node_id] + 1) * kGroupBytes;
  if (std::max(offset, kGroupBytes) >= owned_end) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the range belongs to the cluster's file system: node_id={} offset={}; stay "
                    "below offset={}, or pass --overwrite",
                    node_id, std::max(offset, kGroupBytes), kGroupBytes);
}

}  // namespace minitx::fs
