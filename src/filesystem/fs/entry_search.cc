#include "fs/entry_search.h"

#include <bit>

#include "fs/block_map.h"

namespace minitx::fs {
namespace {

constexpr uint32_t kWordBytes = sizeof(uint64_t);
// The first two reads of a search.
constexpr uint32_t kDirectoryReadIndex = 0;
constexpr uint32_t kPointersReadIndex = 1;

// One exchange of search_entry.
class EntrySearch {
 public:
  EntrySearch(Transaction& transaction, const HashedName& name, size_t slot_index)
      : transaction_(transaction), name_(name), slot_index_(slot_index) {}

  void append_reads(bool precedes_update) {
    // The other fields change with each update of the directory, so reading them can wait.
    const Bytes* cached = find_cached_inode(transaction_, name_.directory);
    const Address address = get_inode_address(name_.directory);
    transaction_.read(address, cached != nullptr ? sizeof(Inode::generation) : sizeof(Inode));
    transaction_.read(address + offsetof(Inode, pointers), sizeof(Inode::pointers));
    append_candidate_reads(cached);

    absl::InlinedVector<ReadPointer, kMaxReadPointerCount> blocks;
    for (size_t index = candidates_.size(); index-- > 0 && blocks.size() < kMaxReadPointerCount;) {
      if (!candidates_[index].is_read()) continue;
      blocks.push_back(get_path_pointer(candidates_[index], get_home_slot(name_.hash)));
    }
    window_read_index_ = transaction_.read_indirect(node_id_, blocks, sizeof(Window));
    const uint32_t record_read_index =
        append_read({window_read_index_, static_cast<uint32_t>(slot_index_ * sizeof(Slot)),
                     kSlotCellIndexMask, 0, kCellBytes},
                    get_record_bytes(name_.name));
    append_read({record_read_index, offsetof(InodeId, number), UINT64_MAX, get_address_base(),
                 sizeof(Inode)},
                sizeof(Inode));
    if (precedes_update && lacks_pointer_block()) {
      append_read(get_path_pointer({kDirectPointerCount}, 0), kBlockBytes);
    }
  }

  // Returns nothing if the search must be repeated with get_slot_index().
  std::optional<SearchResult> parse_reads(std::vector<Bytes>& reads) {
    if (parse_bytes<uint64_t>(reads[kDirectoryReadIndex]) != name_.directory.generation) {
      return SearchResult{};
    }
    cache_directory(reads);
    if (!has_found_partition(reads)) return SearchResult{};
    const auto window = parse_bytes<Window>(reads[window_read_index_]);
    const std::optional<size_t> slot_index = find_matching_slot(window, name_.hash);
    if (window[0].is_occupied() || window[0].pass_count > 0) {
      transaction_.store(get_window_key(name_.hash), std::move(reads[window_read_index_]));
    } else {
      transaction_.get_volume().cache.erase(get_window_key(name_.hash));
    }
    if (!slot_index) return SearchResult{.is_conclusive = true};
    const Slot slot = window[*slot_index];
    if (slot.cell_count * kCellBytes != get_record_bytes(name_.name)) return SearchResult{};
    if (std::exchange(slot_index_, *slot_index) != *slot_index) return std::nullopt;
    return parse_entry(slot, reads[window_read_index_ + 1], reads[window_read_index_ + 2]);
  }

  size_t get_slot_index() const { return slot_index_; }

 private:
  // A block that has the name unless the next candidate exists; see find_partition.
  struct Candidate {
    bool is_read() const { return root_index < kDirectPointerCount || read_count > 0; }

    uint8_t root_index = 0;  // In Inode::pointers.
    // The consecutive reads of one word from each pointer block on its path.
    uint8_t first_read_index = 0;
    uint8_t read_count = 0;
  };

  // Turns an Address on this node into its offset, and any other into an offset outside the node.
  uint64_t get_address_base() const { return -make_address(node_id_, 0); }

  uint32_t append_read(const ReadPointer& pointer, size_t length) {
    return transaction_.read_indirect(node_id_, {&pointer, 1}, length);
  }

  // Points to word `word_index` of the block that the reads of `candidate` have reached.
  ReadPointer get_path_pointer(Candidate candidate, size_t word_index) const {
    const uint64_t base = get_address_base() + word_index * kWordBytes;
    if (candidate.read_count == 0) {
      return {kPointersReadIndex, candidate.root_index * kWordBytes, UINT64_MAX, base};
    }
    return {candidate.first_read_index + candidate.read_count - 1U, 0, UINT64_MAX, base};
  }

  // Ends with the first candidate that probably does not exist. `cached_inode` may be null.
  void append_candidate_reads(const Bytes* cached_inode) {
    uint64_t end_index = kPointersPerBlock;
    if (cached_inode != nullptr) {
      end_index = std::bit_ceil<uint64_t>(
          parse_bytes<uint32_t>(ByteView(*cached_inode).substr(offsetof(Inode, block_count))));
    }
    uint64_t remaining_bits = get_low_bits(name_.hash, kMaxDirectoryDepth);
    for (uint64_t index = 0;; remaining_bits &= remaining_bits - 1) {
      Candidate& candidate = candidates_.emplace_back();
      candidate.root_index = get_root_index(index);
      if (!candidate.is_read()) {
        const bool expects_tree = cached_inode != nullptr
                                      ? get_root(*cached_inode, candidate.root_index) != 0
                                      : candidate.root_index == kDirectPointerCount;
        if (!expects_tree) return;
        append_path_reads(candidate, index);
      }
      has_all_candidates_ = remaining_bits == 0;
      if (has_all_candidates_ || (index >= end_index && candidate.read_count > 0)) return;
      index += remaining_bits & -remaining_bits;
    }
  }

  void append_path_reads(Candidate& candidate, uint64_t block_index) {
    for (Subtree subtree = get_subtree(candidate.root_index); subtree.depth > 0;) {
      const size_t child_index = subtree.get_child_index(block_index);
      const uint32_t read_index = append_read(get_path_pointer(candidate, child_index), kWordBytes);
      if (candidate.read_count++ == 0) candidate.first_read_index = read_index;
      subtree = subtree.get_child(child_index);
    }
  }

  static Address get_root(ByteView inode, size_t root_index) {
    return parse_bytes<Address>(inode.substr(offsetof(Inode, pointers)), root_index);
  }

  bool lacks_pointer_block() {
    const Bytes* cached = find_cached_inode(transaction_, name_.directory);
    if (cached == nullptr) return true;
    const Address block = get_root(*cached, kDirectPointerCount);
    return block != 0 && transaction_.find(block, kBlockBytes) == nullptr;
  }

  void cache_directory(std::vector<Bytes>& reads) {
    const Address address = get_inode_address(name_.directory);
    const ByteView pointers = reads[kPointersReadIndex];
    if (reads[kDirectoryReadIndex].size() == sizeof(Inode)) {
      transaction_.store(address, std::move(reads[kDirectoryReadIndex]));
    } else if (const Bytes* cached = find_cached_inode(transaction_, name_.directory);
               cached != nullptr &&
               !ByteView(*cached).substr(offsetof(Inode, pointers)).starts_with(pointers)) {
      transaction_.correct_field(MINITX_INODE_FIELD(name_.directory, pointers), pointers);
    }
    if (reads.back().size() == kBlockBytes) {
      transaction_.store(parse_bytes<Address>(pointers, kDirectPointerCount),
                         std::move(reads.back()));
    }
  }

  // Returns whether the node has read the window in the last candidate that exists.
  bool has_found_partition(const std::vector<Bytes>& reads) {
    if (reads[window_read_index_].empty()) return false;
    for (const Candidate candidate : candidates_) {
      auto block = parse_bytes<Address>(reads[kPointersReadIndex], candidate.root_index);
      for (size_t depth = 0; block != 0 && depth < candidate.read_count; ++depth) {
        const Bytes& word = reads[candidate.first_read_index + depth];
        if (word.empty()) return false;
        block = parse_bytes<Address>(word);
      }
      if (block == 0) return true;
      if (!candidate.is_read() || !transaction_.is_valid_address(Table::kBlocks, block))
        return false;
    }
    return has_all_candidates_;
  }

  SearchResult parse_entry(Slot slot, Bytes& record_bytes, Bytes& inode_bytes) {
    if (record_bytes.empty()) return {};
    const std::optional<InodeId> target = match_record_name(record_bytes, name_.name);
    if (!target || !transaction_.is_valid_address(Table::kInodes, get_inode_address(*target)))
      return {};
    transaction_.store(slot.get_record_address(node_id_), std::move(record_bytes));
    if (target->get_node_id() != node_id_) return {true, target};
    if (inode_bytes.empty()) return {};
    const auto inode = parse_bytes<Inode>(inode_bytes);
    if (!inode.matches(*target)) return {};
    transaction_.store(get_inode_address(*target), std::move(inode_bytes));
    return {true, target, make_attributes(get_inode_address(*target), inode)};
  }

  Transaction& transaction_;
  const HashedName& name_;
  const NodeId node_id_ = name_.directory.get_node_id();
  size_t slot_index_;
  absl::InlinedVector<Candidate, kMaxDirectoryDepth + 1> candidates_;
  bool has_all_candidates_ = false;
  uint32_t window_read_index_ = 0;  // The reads of the record and the inode follow.
};

}  // namespace

CachedEntry find_cached_entry(Transaction& transaction, const HashedName& name) {
  const Bytes* window = transaction.find(get_window_key(name.hash), sizeof(Window));
  if (window == nullptr) return {};
  const std::optional<size_t> index = find_matching_slot(parse_bytes<Window>(*window), name.hash);
  if (!index) return {};
  const auto slot = parse_bytes<Slot>(*window, *index);
  if (slot.is_in_overflow_block()) return {index, true};
  const Bytes* record = transaction.find(slot.get_record_address(name.directory.get_node_id()),
                                         slot.get_record_bytes());
  return {index, false, record != nullptr ? match_record_name(*record, name.name) : std::nullopt};
}

Task<SearchResult> search_entry(Transaction& transaction, const HashedName& name, size_t slot_index,
                                bool precedes_update) {
  while (true) {
    EntrySearch search(transaction, name, slot_index);
    search.append_reads(precedes_update);
    TransactionResult reply = co_await transaction.commit();
    transaction.clear_items();
    if (const std::optional<SearchResult> result = search.parse_reads(reply.reads))
      co_return *result;
    slot_index = search.get_slot_index();
  }
}

}  // namespace minitx::fs
