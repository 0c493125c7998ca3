#include "fs_journal/file_state.h"

#include <fmt/compile.h>
#include <sys/stat.h>

#include <array>
#include <charconv>
#include <cstdio>
#include <tuple>

namespace minitx::fs_bench {
namespace {

constexpr uint32_t kFirstFrameSequence = uint32_t{1} << 31;
constexpr uint32_t kFirstFrameNumber = 1001;
constexpr std::array kRenderPassNames = {"beauty",
                                         "depth",
                                         "normal",
                                         "diffuse_direct",
                                         "specular_indirect",
                                         "motion_vectors",
                                         "cryptomatte_material",
                                         "subsurface_scattering_indirect_denoised"};

std::string make_frame_name(uint32_t name_variant, uint32_t frame_index) {
  return fmt::format(FMT_COMPILE("{}_v{:03}.{}.exr"),
                     kRenderPassNames[name_variant % kRenderPassNames.size()],
                     1 + name_variant / kRenderPassNames.size(), kFirstFrameNumber + frame_index);
}

}  // namespace

uint32_t make_frame_sequence(uint32_t name_variant, uint32_t frame_index) {
  return kFirstFrameSequence + name_variant * kMaxFrameCount + frame_index;
}

uint32_t FileState::get_block_count() const {
  if (pool_block_bytes != 0) return 0;
  return name.exists() && type == S_IFDIR ? 1 : data_block_count;
}

uint64_t FileState::get_external_bytes() const {
  return uint64_t{data_block_count} * pool_block_bytes;
}

std::string make_run_prefix(uint32_t run_id) { return fmt::format(FMT_COMPILE("{:08x}-"), run_id); }

std::string make_name(FileKey key, const Location& location) {
  // The difference wraps for lower sequences.
  const uint32_t name_variant = (location.sequence - kFirstFrameSequence) / kMaxFrameCount;
  if (name_variant < kFrameNameVariantCount) {
    return make_frame_name(name_variant, location.sequence % kMaxFrameCount);
  }
  return fmt::format(FMT_COMPILE("{}shot{}.{}.exr"), make_run_prefix(key.run_id), key.file_index,
                     location.sequence);
}

bool is_run_prefix(std::string_view name) {
  uint32_t run_id = 0;
  std::from_chars(name.begin(), name.end(), run_id, 16);
  return name == make_run_prefix(run_id);
}

bool is_run_name(const std::string& name) {
  FileKey key{};
  Location location;
  return std::sscanf(name.c_str(), "%8x-shot%9u.%9u", &key.run_id, &key.file_index,
                     &location.sequence) == 3 &&
         name == make_name(key, location);
}

std::string make_link_target(FileKey key) { return fmt::format("../shot{}", key.file_index); }

std::string compare_attributes(FileState expected, const fs::Attributes& found) {
  // In a journal of an earlier release, this field was padding.
  if (!found.inode.is_external()) expected.pool_block_bytes = 0;
  const uint64_t link_count = expected.type == S_IFDIR || expected.link.exists() ? 2 : 1;
  const bool has_right_inode = !expected.has_inode_id() || found.inode == expected.inode;
  if (has_right_inode && found.mode == (expected.type | expected.permissions) &&
      found.link_count == link_count && found.block_count == expected.get_block_count() &&
      found.external_bytes == expected.get_external_bytes()) {
    return {};
  }
  return fmt::format(
      "inode_number={} mode={:#o} link_count={} block_count={} external_bytes={}, expected "
      "inode_number={} mode={:#o} link_count={} block_count={} external_bytes={}",
      found.inode.number, found.mode, found.link_count, found.block_count, found.external_bytes,
      expected.inode.number, expected.type | expected.permissions, link_count,
      expected.get_block_count(), expected.get_external_bytes());
}

Task<std::string> compare_file(fs::FileSystem& file_system, FileKey key, FileState expected,
                               FileState other) {
  const std::array locations = {expected.name, expected.link, other.name, other.link};
  for (size_t index = 0; index < locations.size(); ++index) {
    const Location& location = locations[index];
    const bool is_expected = location == expected.name || location == expected.link;
    if (!location.exists() || (is_expected && index >= 2)) continue;
    const std::string name = make_name(key, location);
    const auto found = co_await file_system.lookup(location.directory, name).capture();
    if (!found.ok() && found.error().number != ENOENT) co_return found.error();
    std::string difference;
    if (found.ok() != is_expected) {
      difference = is_expected ? "missing" : "exists, expected no entry";
    } else if (is_expected) {
      difference = compare_attributes(expected, *found);
    }
    if (!difference.empty()) co_return fmt::format("name={}: {}", name, difference);
  }
  co_return std::string();
}

}  // namespace minitx::fs_bench
