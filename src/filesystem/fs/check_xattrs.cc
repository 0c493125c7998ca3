// The part of check_file_system that covers extended attributes.
#include "fs/bulk_read.h"
#include "fs/check_scan.h"
#include "fs/xattr_format.h"

namespace minitx::fs {
namespace {

// Bounds the bytes in memory, because each inode can have kMaxInodeXattrBytes.
constexpr size_t kMaxPendingBlockCount = 512;

class XattrScanner {
 public:
  XattrScanner(Volume& volume, Scan& scan) : volume_(volume), scan_(scan) {}

  Task<> check_records(const std::vector<XattrOwner>& inodes) {
    std::vector<InodeId> owners;
    std::vector<Range> ranges;
    for (const XattrOwner& owner : inodes) {
      const Address address =
          get_xattr_address(volume_.geometry, owner.id.get_node_id(), owner.xattr_index);
      if (volume_.geometry[Table::kCells].contains(address) && volume_.channel.contains(address)) {
        owners.push_back(owner.id);
        ranges.push_back({address, kMaxXattrRecordBytes});
      } else {
        report_invalid_xattrs(owner.id);
      }
    }
    const std::vector<Bytes> contents = co_await read_ranges(volume_.channel, ranges);
    for (size_t index = 0; index < owners.size(); ++index) {
      add_record(owners[index], ranges[index].address, contents[index]);
      if (block_ranges_.size() >= kMaxPendingBlockCount) co_await read_pending_blocks();
    }
    co_return co_await read_pending_blocks();
  }

 private:
  void add_record(InodeId owner, Address address, ByteView bytes) {
    const std::optional<XattrRecord> record = decode_xattr_record(bytes);
    if (!record) return report_invalid_xattrs(owner);
    bool is_valid =
        mark_used(volume_, scan_, Table::kCells, address, record->get_cell_count(), owner);
    for (const Address block : record->blocks) {
      is_valid &= mark_used(volume_, scan_, Table::kBlocks, block, 1, owner);
    }
    scan_.report.block_count += record->blocks.size();
    if (!is_valid) return;
    if (record->blocks.empty()) return check_string(owner, record->inline_bytes);
    for (size_t index = 0; index < record->blocks.size(); ++index) {
      block_ranges_.push_back({record->blocks[index], record->get_block_length(index)});
      block_owners_.push_back(owner);
    }
  }

  Task<> read_pending_blocks() {
    const std::vector<Bytes> contents = co_await read_ranges(volume_.channel, block_ranges_);
    Bytes bytes;
    for (size_t index = 0; index < contents.size(); ++index) {
      bytes += contents[index];
      if (index + 1 == contents.size() || block_owners_[index + 1] != block_owners_[index]) {
        check_string(block_owners_[index], std::exchange(bytes, {}));
      }
    }
    block_ranges_.clear();
    block_owners_.clear();
    co_return kDone;
  }

  void check_string(InodeId owner, ByteView bytes) {
    const std::optional<XattrMap> xattrs = decode_xattrs(bytes);
    if (!xattrs) return report_invalid_xattrs(owner);
    scan_.report.xattr_count += xattrs->size();
  }

  void report_invalid_xattrs(InodeId owner) {
    scan_.report_problem(ProblemKind::kInvalidXattr, "inode_number={}", owner.number);
  }

  Volume& volume_;
  Scan& scan_;
  // The blocks that are still to be read, and the inode of each.
  std::vector<Range> block_ranges_;
  std::vector<InodeId> block_owners_;
};

}  // namespace

Task<> scan_xattrs(Volume& volume, const std::vector<XattrOwner>& inodes, Scan& scan) {
  XattrScanner scanner(volume, scan);
  co_return co_await scanner.check_records(inodes);
}

}  // namespace minitx::fs
