#include "simulated_env/file_content.h"

#include <algorithm>
#include <cstring>
#include <vector>

namespace minitx {

bool FileContent::is_allocated(uint64_t offset, uint64_t length) const {
  for (uint64_t position = 0; position < length; position += kDiskBlockBytes) {
    if (!blocks_.contains((offset + position) / kDiskBlockBytes)) return false;
  }
  return true;
}

void FileContent::read(uint64_t offset, std::span<char> buffer) const {
  for (size_t position = 0; position < buffer.size(); position += kDiskBlockBytes) {
    const auto entry = blocks_.find((offset + position) / kDiskBlockBytes);
    if (entry != blocks_.end() && entry->second.back().block) {
      std::memcpy(&buffer[position], entry->second.back().block->data(), kDiskBlockBytes);
    } else {
      std::memset(&buffer[position], 0, kDiskBlockBytes);
    }
  }
}

void FileContent::write(uint64_t offset, ByteView data) {
  static constexpr Block kZeroBlock{};
  ++write_count_;
  for (size_t position = 0; position < data.size(); position += kDiskBlockBytes) {
    std::shared_ptr<Block> block;
    if (std::memcmp(&data[position], kZeroBlock.data(), kDiskBlockBytes) != 0) {
      block = std::make_shared_for_overwrite<Block>();
      std::memcpy(block->data(), &data[position], kDiskBlockBytes);
    }
    const uint64_t block_index = (offset + position) / kDiskBlockBytes;
    get_versions(block_index).push_back({write_count_, std::move(block)});
    unsynced_block_indexes_.insert(block_index);
  }
  size_ = std::max(size_, offset + data.size());
}

void FileContent::write_durably(uint64_t offset, ByteView data) {
  write(offset, data);
  for (size_t position = 0; position < data.size(); position += kDiskBlockBytes) {
    const uint64_t block_index = (offset + position) / kDiskBlockBytes;
    Versions& versions = get_versions(block_index);
    versions.erase(versions.begin(), versions.end() - 1);
    unsynced_block_indexes_.erase(block_index);
  }
  durable_size_ = std::max(durable_size_, offset + data.size());
}

void FileContent::truncate(uint64_t size) {
  const uint64_t end_index = size / kDiskBlockBytes;
  blocks_.erase(blocks_.lower_bound(end_index), blocks_.end());
  unsynced_block_indexes_.erase(unsynced_block_indexes_.lower_bound(end_index),
                                unsynced_block_indexes_.end());
  size_ = size;
  durable_size_ = std::min(durable_size_, size);
}

void FileContent::sync(SyncPoint point) {
  std::erase_if(unsynced_block_indexes_, [&](uint64_t block_index) {
    Versions& versions = get_versions(block_index);
    while (versions.size() > 1 && versions[1].write_count <= point.write_count) {
      versions.erase(versions.begin());
    }
    return versions.size() == 1;
  });
  durable_size_ = std::max(durable_size_, point.size);
}

void FileContent::lose_power(Random& random, double keep_probability) {
  for (const uint64_t block_index : unsynced_block_indexes_) {
    Versions& versions = get_versions(block_index);
    Block block = copy_block(versions.front());
    for (size_t index = 1; index < versions.size(); ++index) {
      const Block written = copy_block(versions[index]);
      for (size_t position = 0; position < kDiskBlockBytes; position += kSectorBytes) {
        if (random.draw_chance(keep_probability)) {
          std::memcpy(&block[position], &written[position], kSectorBytes);
        }
      }
    }
    versions = {{write_count_, std::make_shared<Block>(block)}};
  }
  unsynced_block_indexes_.clear();
  if (!random.draw_chance(keep_probability)) size_ = durable_size_;
  durable_size_ = size_;
  blocks_.erase(blocks_.lower_bound(size_ / kDiskBlockBytes), blocks_.end());
}

void FileContent::flip_bit(uint64_t offset, unsigned bit_index) {
  Version& version = get_versions(offset / kDiskBlockBytes).front();
  Block block = copy_block(version);
  block[offset % kDiskBlockBytes] ^= static_cast<char>(1U << bit_index);
  version.block = std::make_shared<Block>(block);
}

std::optional<uint64_t> FileContent::draw_nonzero_offset(Random& random) const {
  std::vector<uint64_t> offsets;
  for (const auto& [block_index, versions] : blocks_) {
    const Block block = copy_block(versions.front());
    for (size_t position = 0; position < kDiskBlockBytes; ++position) {
      if (block[position] != 0) offsets.push_back(block_index * kDiskBlockBytes + position);
    }
  }
  if (offsets.empty()) return std::nullopt;
  return random.draw_element(offsets);
}

FileContent::Versions& FileContent::get_versions(uint64_t block_index) {
  return blocks_.try_emplace(block_index, 1).first->second;
}

}  // namespace minitx
