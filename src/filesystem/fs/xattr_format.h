// The stored format of extended attributes.
//
// All attributes of an inode form one string: for each, by ascending name, the length of the name
// (1 byte), the length of the value (4 bytes), the name and the value. The inode's xattr index is
// 0, or points to a record in adjacent cells of the inode's node. The record has an XattrHeader,
// and then either the string or the addresses of the blocks that hold it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fs/layout.h"

namespace minitx::fs {

struct XattrHeader {
  // This is random, and new after each change, so that a compare of the record also validates its
  // blocks.
  uint64_t version = 0;
  uint32_t length = 0;  // This is the length of the string.
  uint32_t block_count = 0;
};

inline constexpr size_t kMaxXattrRecordBytes = 8 * kCellBytes;
inline constexpr size_t kMaxInlineXattrBytes = kMaxXattrRecordBytes - sizeof(XattrHeader);
static_assert(kMaxInodeXattrBytes / kBlockBytes * sizeof(Address) <= kMaxInlineXattrBytes);

struct XattrRecord {
  uint64_t version = 0;
  size_t length = 0;
  // One of these two is empty.
  Bytes inline_bytes;
  std::vector<Address> blocks;

  size_t get_cell_count() const;
  // Returns the number of bytes of the string that are in one of `blocks`.
  size_t get_block_length(size_t block_index) const;
};

Bytes encode_xattr_record(const XattrRecord& record);
// `bytes` has kMaxXattrRecordBytes. Does not validate the addresses of the blocks.
std::optional<XattrRecord> decode_xattr_record(ByteView bytes);

using XattrMap = std::map<std::string, Bytes, std::less<>>;
Bytes encode_xattrs(const XattrMap& xattrs);
std::optional<XattrMap> decode_xattrs(ByteView bytes);

// Returns the offset of the xattr index in an inode of `type`. In a regular file, those bytes are
// valid only if Inode::has_extension.
uint32_t get_xattr_index_offset(uint32_t type);
uint32_t get_xattr_index(InodeId id, const Inode& inode);
// These two functions convert between an xattr index and the address of a cell.
uint32_t make_xattr_index(const Geometry& geometry, Address address);
Address get_xattr_address(const Geometry& geometry, NodeId node_id, uint32_t xattr_index);

}  // namespace minitx::fs
