#include "mount/attributes.h"

#include <fuse_lowlevel.h>
#include <sys/file.h>

#include <algorithm>
#include <limits>

#include "fs/mount_interface.h"

namespace minitx::mount {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

timespec make_timespec(fs::Timestamp time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(time));
  return {seconds.count(), (Duration(time) - seconds).count()};
}

// Clamps to the years 1678 to 2262.
fs::Timestamp make_timestamp(timespec time) {
  constexpr int64_t kMaxSeconds = std::numeric_limits<int64_t>::max() / kNanosecondsPerSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond +
         time.tv_nsec;
}

}  // namespace

struct stat make_stat(const fs::Attributes& attributes) {
  struct stat values = {};
  values.st_ino = attributes.inode.number;
  values.st_mode = attributes.mode;
  values.st_nlink = attributes.link_count;
  values.st_uid = attributes.user_id;
  values.st_gid = attributes.group_id;
  values.st_rdev = attributes.device;
  values.st_size = attributes.size;
  values.st_blocks =
      (attributes.block_count * fs::kBlockBytes + attributes.external_bytes) / S_BLKSIZE;
  // Programs size their buffers by this, and each write is an exchange.
  values.st_blksize = 128 << 10;
  values.st_atim = make_timespec(attributes.access_time);
  values.st_mtim = make_timespec(attributes.modification_time);
  values.st_ctim = make_timespec(attributes.change_time);
  return values;
}

fs::AttributeChanges make_changes(const struct stat& values, int field_mask) {
  const auto has_field = [&](int field) { return (field_mask & field) != 0; };
  fs::AttributeChanges changes;
  if (has_field(FUSE_SET_ATTR_MODE)) changes.permissions = values.st_mode;
  if (has_field(FUSE_SET_ATTR_UID)) changes.user_id = values.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) changes.group_id = values.st_gid;
  if (has_field(FUSE_SET_ATTR_SIZE)) changes.size = values.st_size;
  if (has_field(FUSE_SET_ATTR_ATIME)) changes.access_time = make_timestamp(values.st_atim);
  if (has_field(FUSE_SET_ATTR_MTIME)) changes.modification_time = make_timestamp(values.st_mtim);
  // The kernel's clock is coarser than the library's, so its "now" can precede an earlier write.
  if (has_field(FUSE_SET_ATTR_ATIME_NOW)) changes.access_time = fs::get_current_time();
  if (has_field(FUSE_SET_ATTR_MTIME_NOW)) changes.modification_time = fs::get_current_time();
  return changes;
}

fs::FileLock make_range_lock(const struct flock& values, uint64_t owner) {
  const auto first_offset = static_cast<uint64_t>(values.l_start);
  return {.kind = fs::LockKind::kRange,
          .mode = values.l_type == F_WRLCK   ? fs::LockMode::kExclusive
                  : values.l_type == F_RDLCK ? fs::LockMode::kShared
                                             : fs::LockMode::kUnlocked,
          .owner = owner,
          .first_offset = first_offset,
          .last_offset = values.l_len == 0 ? fs::kMaxLockOffset : first_offset + values.l_len - 1,
          .process_id = static_cast<uint32_t>(values.l_pid)};
}

fs::FileLock make_whole_file_lock(int operation, uint64_t owner) {
  return {.kind = fs::LockKind::kWholeFile,
          .mode = (operation & LOCK_EX) != 0   ? fs::LockMode::kExclusive
                  : (operation & LOCK_SH) != 0 ? fs::LockMode::kShared
                                               : fs::LockMode::kUnlocked,
          .owner = owner};
}

struct flock make_flock(const fs::FileLock& lock) {
  struct flock values = {};
  values.l_type = lock.mode == fs::LockMode::kExclusive ? F_WRLCK : F_RDLCK;
  values.l_whence = SEEK_SET;
  values.l_start = lock.first_offset;
  if (lock.last_offset != fs::kMaxLockOffset)
    values.l_len = lock.last_offset - lock.first_offset + 1;
  values.l_pid = lock.process_id;
  return values;
}

}  // namespace minitx::mount
