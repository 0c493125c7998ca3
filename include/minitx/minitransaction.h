// A minitransaction, the options of its execution, and its result.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <vector>

#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

enum class ItemKind : uint8_t {
  kCompare,
  kRead,
  kWrite,
  kAdd,
  kMaximize,
  kAllocate,
  kIndirectRead
};

// Stores one result of an allocate item in the data of a write item: the `width` bytes at
// `data_offset` become the little-endian integer `base + bit_index * scale`, truncated.
struct AllocationReference {
  uint32_t allocate_index = 0;  // Among the allocate items of the minitransaction.
  uint32_t result_index = 0;    // Among the `count` bits of that item.
  uint32_t data_offset = 0;
  uint8_t width = 8;  // 1 to 8.
  uint64_t base = 0;
  uint64_t scale = 1;
};

// A pointer in the result of an earlier read item. Its value is the little-endian integer at
// `data_offset`, without the bits outside `mask`. It is null if that value is 0, or if that item
// was skipped. Otherwise it points to the offset `base + value * scale`, modulo 2^64.
struct ReadPointer {
  uint32_t read_index = 0;  // Among the read items of both kinds, as in TransactionResult::reads.
  uint32_t data_offset = 0;
  uint64_t mask = UINT64_MAX;  // Its highest set bit determines the width of the integer.
  uint64_t base = 0;
  uint64_t scale = 1;
};

// A list of items that execute atomically. Compare, read and allocate items observe the bytes as
// they were before the minitransaction; modifications apply in item order. The methods copy their
// arguments and never fail: execution validates the items.
class Minitransaction {
 public:
  struct Item {
    ItemKind kind;
    NodeId node_id;
    uint64_t offset;
    uint64_t length;
    uint64_t operand;      // The delta, the value, the bit count or the pointer count.
    size_t data_position;  // The position of the data, and then the mask, in the data buffer.
    size_t mask_length;
    uint32_t reference_position;
    uint32_t reference_count;
  };

  // Commits only if the bytes at `offset` equal `expected`. A non-empty `mask` has the length of
  // `expected` and selects the bits to compare.
  Minitransaction& compare(NodeId node_id, uint64_t offset, ByteView expected, ByteView mask = {});
  Minitransaction& read(NodeId node_id, uint64_t offset, uint64_t length);
  // Reads `length` bytes where the first of `pointers` that is not null points. The item is
  // skipped, and its result is empty, if all are null or if that range is not inside the node. The
  // minitransaction must modify nothing, and have items on `node_id` only.
  Minitransaction& read_indirect(NodeId node_id, std::span<const ReadPointer> pointers,
                                 uint64_t length);
  Minitransaction& read_indirect(NodeId node_id, const ReadPointer& pointer, uint64_t length) {
    return read_indirect(node_id, std::span(&pointer, 1), length);
  }
  // A non-empty `mask` has the length of `data` and selects the bits to write.
  Minitransaction& write(NodeId node_id, uint64_t offset, ByteView data, ByteView mask = {},
                         std::span<const AllocationReference> references = {});
  // Adds `delta` to a little-endian 64-bit integer, wrapping. Adds to one integer never conflict.
  Minitransaction& add(NodeId node_id, uint64_t offset, int64_t delta);
  // Raises an unsigned little-endian 64-bit integer to at least `value`. Maximize items on one
  // integer never conflict.
  Minitransaction& maximize(NodeId node_id, uint64_t offset, uint64_t value);
  // Sets any `count` clear bits in the `length` bytes at `offset`. Fails if too few are clear.
  Minitransaction& allocate(NodeId node_id, uint64_t offset, uint64_t length, uint64_t count = 1);

  // Removes every item and keeps the memory.
  void clear();

  const std::vector<Item>& get_items() const { return items_; }
  // The data of an indirect read item is the array of its pointers.
  ByteView get_data(const Item& item) const;
  ByteView get_mask(const Item& item) const;
  std::span<const AllocationReference> get_references(const Item& item) const;

 private:
  friend Minitransaction make_data_map_read(NodeId node_id, uint64_t size_bytes);

  Minitransaction& append_item(ItemKind kind, NodeId node_id, uint64_t offset, uint64_t length,
                               uint64_t operand);

  std::vector<Item> items_;
  Bytes data_;
  std::vector<AllocationReference> references_;
};

enum class Acknowledgment : uint8_t {
  kDurable,  // The result survives any crash.
  kEarly,    // The result may precede the disk sync; a crash can roll it back, with a notice.
};

struct ExecuteOptions {
  Acknowledgment ack = Acknowledgment::kDurable;
  Duration timeout = std::chrono::seconds(10);
};

struct FailedCompare {
  uint32_t index = 0;  // Among the compare items.
  Bytes actual;        // The current bytes.
};

struct TransactionResult {
  // Not ok: kInvalidArgument, kAborted, kOutcomeUnknown, kRollback, kDataLoss or
  // kFailedPrecondition. Only `transaction_id` and `attempt_count` are set then.
  Status status;
  TransactionId transaction_id = 0;
  // False if a compare or an allocation failed.
  bool committed = false;
  // False if a rollback notice can still name this minitransaction.
  bool durable = false;
  // How often the library sent the minitransaction to its participants.
  uint32_t attempt_count = 0;
  // If committed: the bytes of each read item, indirect or not, and the bit indexes of each
  // allocate item. Bit 0 is the lowest bit of the first byte of the item's range.
  std::vector<Bytes> reads;
  std::vector<std::vector<uint64_t>> allocations;
  // If not committed: the failures on at least one participant, all from one point in time.
  std::vector<FailedCompare> failed_compares;
  std::vector<uint32_t> failed_allocations;  // Indexes among the allocate items.
};

// The acknowledged minitransactions of one session that a crash undid or invalidated.
struct RollbackNotice {
  FailureEpoch failure_epoch = 0;
  std::vector<TransactionId> transaction_ids;
};

}  // namespace minitx
