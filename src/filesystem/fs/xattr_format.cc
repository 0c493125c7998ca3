#include "fs/xattr_format.h"

#include <algorithm>

namespace minitx::fs {
namespace {

// No geometry has more cells in a group.
constexpr uint64_t kIndexesPerGroup = 16384;
static_assert(kMaxNodeBytes / kGroupBytes * kIndexesPerGroup - 1 <= UINT32_MAX);

constexpr size_t kLengthFieldBytes = sizeof(uint8_t) + sizeof(uint32_t);

}  // namespace

size_t XattrRecord::get_cell_count() const {
  return divide_up(sizeof(XattrHeader) + inline_bytes.size() + blocks.size() * sizeof(Address),
                   kCellBytes);
}

size_t XattrRecord::get_block_length(size_t block_index) const {
  return std::min(kBlockBytes, length - block_index * kBlockBytes);
}

Bytes encode_xattr_record(const XattrRecord& record) {
  Bytes bytes(view_bytes(XattrHeader{record.version, static_cast<uint32_t>(record.length),
                                     static_cast<uint32_t>(record.blocks.size())}));
  bytes += record.inline_bytes;
  for (const Address block : record.blocks) bytes += view_bytes(block);
  return bytes;
}

std::optional<XattrRecord> decode_xattr_record(ByteView bytes) {
  const auto header = parse_bytes<XattrHeader>(bytes);
  bytes.remove_prefix(sizeof(header));
  XattrRecord record = {header.version, header.length};
  if (header.length == 0 || header.length > kMaxInodeXattrBytes) return std::nullopt;
  if (header.block_count == 0 && header.length <= kMaxInlineXattrBytes) {
    record.inline_bytes = bytes.substr(0, header.length);
    return record;
  }
  if (header.block_count != divide_up(header.length, kBlockBytes)) return std::nullopt;
  for (size_t index = 0; index < header.block_count; ++index) {
    record.blocks.push_back(parse_bytes<Address>(bytes, index));
  }
  return record;
}

Bytes encode_xattrs(const XattrMap& xattrs) {
  Bytes bytes;
  for (const auto& [name, value] : xattrs) {
    bytes += view_bytes(static_cast<uint8_t>(name.size()));
    bytes += view_bytes(static_cast<uint32_t>(value.size()));
    bytes += name;
    bytes += value;
  }
  return bytes;
}

std::optional<XattrMap> decode_xattrs(ByteView bytes) {
  XattrMap xattrs;
  while (!bytes.empty()) {
    if (bytes.size() < kLengthFieldBytes) return std::nullopt;
    const size_t name_length = parse_bytes<uint8_t>(bytes);
    const size_t value_length = parse_bytes<uint32_t>(bytes.substr(sizeof(uint8_t)));
    bytes.remove_prefix(kLengthFieldBytes);
    if (name_length == 0 || name_length + value_length > bytes.size()) return std::nullopt;
    const ByteView name = bytes.substr(0, name_length);
    if (!xattrs.empty() && xattrs.rbegin()->first >= name) return std::nullopt;
    xattrs.emplace_hint(xattrs.end(), name, bytes.substr(name_length, value_length));
    bytes.remove_prefix(name_length + value_length);
  }
  return xattrs;
}

uint32_t get_xattr_index_offset(uint32_t type) {
  if (type == S_IFREG) return offsetof(Inode, extension.xattr_index);
  return type == S_IFDIR ? offsetof(Inode, update_count) : offsetof(Inode, parent);
}

uint32_t get_xattr_index(InodeId id, const Inode& inode) {
  if (id.get_type() == S_IFREG && !inode.has_extension()) return 0;
  return parse_bytes<uint32_t>(view_bytes(inode).substr(get_xattr_index_offset(id.get_type())));
}

uint32_t make_xattr_index(const Geometry& geometry, Address address) {
  const uint64_t offset = get_offset(address);
  return offset / kGroupBytes * kIndexesPerGroup +
         (offset % kGroupBytes - geometry[Table::kCells].table_offset) / kCellBytes;
}

Address get_xattr_address(const Geometry& geometry, NodeId node_id, uint32_t xattr_index) {
  return make_address(node_id, xattr_index / kIndexesPerGroup * kGroupBytes +
                                   geometry[Table::kCells].table_offset +
                                   xattr_index % kIndexesPerGroup * kCellBytes);
}

}  // namespace minitx::fs
