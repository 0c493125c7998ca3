#include "fs/block_map.h"

#include <algorithm>

namespace minitx::fs {
namespace {

ByteView view_pointers(std::span<const uint64_t> pointers) {
  return {reinterpret_cast<const char*>(pointers.data()), pointers.size_bytes()};
}

}  // namespace

Subtree Subtree::get_child(size_t child_index) const {
  if (is_last_tree() && child_index == kPointersPerBlock - 1) return {kFirstGapMapIndex, depth};
  return {first_index + child_index * (get_block_count() / kPointersPerBlock), depth - 1};
}

size_t Subtree::get_child_index(uint64_t block_index) const {
  return std::min((block_index - first_index) / get_child(0).get_block_count(),
                  kPointersPerBlock - 1);
}

size_t get_root_index(uint64_t block_index) {
  size_t index = std::min<uint64_t>(block_index, kDirectPointerCount);
  while (block_index >= get_subtree(index).get_end_index()) ++index;
  return index;
}

Subtree get_subtree(size_t inode_pointer_index) {
  if (inode_pointer_index < kDirectPointerCount) return {inode_pointer_index, 0};
  const Subtree previous = get_subtree(inode_pointer_index - 1);
  return {previous.get_end_index(), previous.depth + 1};
}

bool BlockMap::is_valid_pointer(uint64_t pointer, size_t depth) {
  return pointer == 0 || transaction_.is_valid_address(
                             Table::kBlocks, depth == 0 ? pointer & ~kUnwrittenFlag : pointer);
}

Error BlockMap::reject_pointer(Field field, uint64_t pointer) {
  transaction_.expect(field, view_bytes(pointer));
  return make_errno(EIO, "invalid block pointer: inode_number={} pointer={:#x}", id_.number,
                    pointer);
}

Task<Address> BlockMap::add_metadata_block(Field field) {
  const Address block = co_await add_block(field, id_.get_node_id());
  new_metadata_blocks_.emplace_back(field.get_address(), block);
  co_return block;
}

Address BlockMap::find_new_metadata_block(Field field) const {
  for (const auto& [pointer_address, block] : new_metadata_blocks_) {
    if (pointer_address == field.get_address()) return block;
  }
  return 0;
}

Task<PointerRun> BlockMap::find_run(uint64_t first_index, uint64_t max_count, Access access) {
  size_t index = get_root_index(first_index);
  Subtree subtree = get_subtree(index);
  // The array of pointers that the walk has reached. The inode's counts only its direct ones.
  Field array = MINITX_INODE_FIELD(id_, pointers);
  ByteView bytes = view_bytes(inode_.pointers);
  size_t array_size = kDirectPointerCount;
  bool is_new = false;
  // A peek does not expect its path, so an invalid pointer there proves no damage.
  const auto read_pointer = [&](size_t pointer_index, size_t depth) {
    const auto pointer = parse_bytes<uint64_t>(bytes, pointer_index);
    return access != Access::kPeek || is_valid_pointer(pointer, depth) ? pointer : 0;
  };

  while (subtree.depth > 0) {
    const Field field = array.get_element(index);
    Address block = read_pointer(index, subtree.depth);
    if (!is_valid_pointer(block, subtree.depth)) co_return reject_pointer(field, block);
    if (access != Access::kPeek && !is_new) transaction_.expect(field, view_bytes(block));
    is_new = block == 0;
    if (!is_new) {
      bytes = co_await transaction_.load(block, kBlockBytes);
    } else if (access == Access::kExtend) {
      block = find_new_metadata_block(field);
      if (block == 0) {
        block = co_await add_metadata_block(field);
        transaction_.create(block, get_zero_block());
      }
      bytes = get_zero_block();
    } else {
      PointerRun hole;
      hole.pointers.resize(std::min(max_count, subtree.get_end_index() - first_index));
      co_return hole;
    }
    array = {block, 0};
    array_size = kPointersPerBlock;
    index = subtree.get_child_index(first_index);
    subtree = subtree.get_child(index);
  }

  PointerRun run;
  run.field = array.get_element(index);
  for (; index < array_size && run.pointers.size() < max_count; ++index) {
    const uint64_t pointer = read_pointer(index, 0);
    if (!is_valid_pointer(pointer, 0)) co_return reject_pointer(array.get_element(index), pointer);
    run.pointers.push_back(pointer);
  }
  if (access != Access::kPeek && !is_new)
    transaction_.expect(run.field, view_pointers(run.pointers));
  co_return run;
}

Task<uint64_t> BlockMap::find_pointer(uint64_t index, Access access) {
  const PointerRun run = co_await find_run(index, 1, access);
  co_return run.pointers[0];
}

Task<MappedBlocks> BlockMap::map_blocks(BlockRange range, Access access) {
  MappedBlocks blocks;
  while (blocks.size() < range.count) {
    const PointerRun run =
        co_await find_run(range.first_index + blocks.size(), range.count - blocks.size(), access);
    for (size_t index = 0; index < run.pointers.size(); ++index) {
      blocks.push_back({run.field.get_element(index), run.pointers[index]});
    }
  }
  co_return blocks;
}

Task<Address> BlockMap::add_block(Field field, NodeId node_id, uint64_t flags) {
  const Address block = co_await transaction_.claim(Table::kBlocks, node_id);
  transaction_.write(field, view_bytes(block | flags));
  ++block_count_change_;
  co_return block;
}

Task<std::optional<uint64_t>> BlockMap::free_range(uint64_t first_index, uint64_t end_index) {
  static const auto kSubtrees = [] {
    std::array<Subtree, kDirectPointerCount + kMaxPointerDepth> subtrees;
    for (size_t index = 0; index < subtrees.size(); ++index) subtrees[index] = get_subtree(index);
    return subtrees;
  }();
  FreeRequest request = {first_index, end_index};
  co_await free_children(MINITX_INODE_FIELD(id_, pointers), inode_.pointers, kSubtrees, request);
  co_return request.stop_index;
}

Task<> BlockMap::free_children(Field array, std::span<const uint64_t> pointers,
                               std::span<const Subtree> subtrees, FreeRequest& request) {
  size_t begin = 0;
  size_t end = pointers.size();
  while (begin < end && subtrees[begin].get_end_index() <= request.first_index) ++begin;
  while (begin < end && subtrees[end - 1].first_index >= request.end_index) --end;
  if (begin == end) co_return kDone;
  transaction_.expect(array.get_element(begin),
                      view_pointers(pointers.subspan(begin, end - begin)));

  // The freed pointers lie in [first_freed, end_freed), with only zeros between them.
  size_t first_freed = 0;
  size_t end_freed = 0;
  for (size_t index = end; index-- > begin && !request.stop_index;) {
    const uint64_t pointer = pointers[index];
    if (pointer == 0) continue;
    const Subtree& subtree = subtrees[index];
    if (!is_valid_pointer(pointer, subtree.depth)) {
      co_return reject_pointer(array.get_element(index), pointer);
    }
    if (subtree.depth > 0) co_await free_pointer_block(pointer, subtree, request);
    const bool is_covered =
        request.first_index <= subtree.first_index && subtree.get_end_index() <= request.end_index;
    if (request.stop_index || !is_covered) continue;
    transaction_.release(Table::kBlocks, pointer);
    if (subtree.depth > 0) transaction_.evict_on_commit(pointer);
    --block_count_change_;
    first_freed = index;
    end_freed = std::max(end_freed, index + 1);
    // A pointer block counts for more, because its compare item is as long as the block.
    request.cost += subtree.depth == 0 ? 1 : 4;
    if (request.cost >= kMaxFreedBlockCount) request.stop_index = subtree.first_index;
  }
  if (end_freed > 0) {
    transaction_.write(array.get_element(first_freed),
                       get_zero_block().substr(0, (end_freed - first_freed) * sizeof(uint64_t)));
  }
  co_return kDone;
}

Task<> BlockMap::free_pointer_block(Address block, Subtree subtree, FreeRequest& request) {
  const ByteView bytes = co_await transaction_.load(block, kBlockBytes);
  std::vector<uint64_t> pointers(kPointersPerBlock);
  std::vector<Subtree> children(kPointersPerBlock);
  for (size_t index = 0; index < kPointersPerBlock; ++index) {
    pointers[index] = parse_bytes<uint64_t>(bytes, index);
    children[index] = subtree.get_child(index);
  }
  const Field array = {block, 0};
  co_return co_await free_children(array, pointers, children, request);
}

void BlockMap::write_block_count() {
  transaction_.add(MINITX_INODE_FIELD(id_, block_count), block_count_change_);
}

}  // namespace minitx::fs
