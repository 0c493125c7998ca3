#include "disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace fault_disk {
namespace {

constexpr size_t kSectorBytes = 512;

}  // namespace

File::File(int file_descriptor) : descriptor(file_descriptor) {
  struct stat attributes {};
  fstat(descriptor, &attributes);
  inode = attributes.st_ino;
}

File::~File() { close(descriptor); }

int Disk::write(const FileHandle& file, const char* data, size_t length, off_t offset, bool sync) {
  Lock lock(mutex_);
  const bool is_only_cached = file->has_background_syncs && mode_ == "freeze";
  if (const int error = is_only_cached ? 0 : wait_for_access(lock, true)) return error;
  const uint64_t id = ++last_id_;
  UnsyncedWrite undo{id, file, offset, std::string(length, '\0'), is_only_cached};
  if (pread(file->descriptor, undo.old_data.data(), length, offset) < 0) return -errno;
  const int result = get_result(pwrite(file->descriptor, data, length, offset));
  if (result < 0) return result;
  writes_.push_back(std::move(undo));
  if (!sync) return result;
  const int error = sync_writes(lock, [id](const UnsyncedWrite& each) { return each.id == id; });
  return error < 0 ? error : result;
}

int Disk::sync_file(const File& file) {
  Lock lock(mutex_);
  if (file.has_background_syncs && mode_ != "sync_error" && mode_ != "power_off") {
    complete_background_syncs();
    background_syncs_.push_back(
        {file.inode, last_id_, std::chrono::steady_clock::now() + latency_});
    return 0;
  }
  return sync_writes(lock, [&, last_id = last_id_](const UnsyncedWrite& each) {
    return each.file->inode == file.inode && each.id <= last_id;
  });
}

int Disk::sync_directory(const std::filesystem::path& directory) {
  Lock lock(mutex_);
  const uint64_t last_id = last_id_;
  if (const int error = wait_for_sync(lock)) return error;
  if (mode_ == "sync_error") return -EIO;
  entries_.remove_if([&](const UnsyncedEntry& each) {
    return each.path.parent_path() == directory && each.id <= last_id;
  });
  return 0;
}

void Disk::sync_all() {
  const Lock lock(mutex_);
  writes_.clear();
  entries_.clear();
}

int Disk::change_metadata(const std::vector<std::filesystem::path>& paths, bool needs_space,
                          const std::function<int()>& system_call) {
  Lock lock(mutex_);
  if (const int error = wait_for_access(lock, needs_space)) return error;
  std::list<UnsyncedEntry> undo;
  ++last_id_;
  for (const std::filesystem::path& path : paths) {
    const int descriptor = open(path.c_str(), O_RDWR);
    // Renaming or removing a directory is durable at once.
    if (descriptor < 0 && errno == EISDIR) return get_result(system_call());
    undo.push_back({last_id_, path, descriptor < 0 ? nullptr : std::make_shared<File>(descriptor)});
  }
  const int result = get_result(system_call());
  if (result >= 0) entries_.splice(entries_.end(), undo);
  return result;
}

void Disk::set_latency(std::chrono::microseconds latency) {
  const Lock lock(mutex_);
  latency_ = latency;
}

void Disk::set_mode(const std::string& mode) {
  const Lock lock(mutex_);
  complete_background_syncs();
  mode_ = mode;
  if (mode == "power_off") {
    ++power_loss_count_;
    background_syncs_.clear();
    discard_writes([](const UnsyncedWrite& each) { return each.is_only_cached; }, 1.0);
    discard_writes([](const UnsyncedWrite&) { return true; }, random_() % 2 == 0 ? 1.0 : 0.5);
    discard_entries();
  }
  changed_.notify_all();
}

int Disk::wait_for_access(Lock& lock, bool needs_space) {
  changed_.wait(lock, [&] { return mode_ != "freeze"; });
  if (mode_ == "power_off") return -EIO;
  return mode_ == "full" && needs_space ? -ENOSPC : 0;
}

int Disk::wait_for_sync(Lock& lock) {
  const auto is_lost = [this, power_loss_count = power_loss_count_] {
    return power_loss_count != power_loss_count_ || mode_ == "power_off";
  };
  changed_.wait_for(lock, latency_, is_lost);
  changed_.wait(lock, [&] { return is_lost() || (mode_ != "stall" && mode_ != "freeze"); });
  return is_lost() ? -EIO : 0;
}

int Disk::sync_writes(Lock& lock, const Filter& filter) {
  if (const int error = wait_for_sync(lock)) return error;
  if (mode_ == "sync_error") {
    discard_writes(filter, 1.0);
    return -EIO;
  }
  commit_writes(filter);
  return 0;
}

void Disk::complete_background_syncs() {
  if (mode_ == "stall" || mode_ == "freeze") return;
  const auto now = std::chrono::steady_clock::now();
  background_syncs_.remove_if([&](const BackgroundSync& sync) {
    if (sync.end_time > now) return false;
    const Filter filter = [&](const UnsyncedWrite& each) {
      return each.file->inode == sync.inode && each.id <= sync.last_id;
    };
    mode_ == "sync_error" ? discard_writes(filter, 1.0) : commit_writes(filter);
    return true;
  });
}

void Disk::commit_writes(const Filter& filter) {
  for (const UnsyncedWrite& write : writes_) {
    if (filter(write)) protect_range(write);
  }
  writes_.remove_if(filter);
}

void Disk::protect_range(const UnsyncedWrite& synced) {
  for (UnsyncedWrite& older : writes_) {
    if (older.id >= synced.id) break;
    const off_t begin = std::max(older.offset, synced.offset);
    const off_t end = std::min<off_t>(older.offset + older.old_data.size(),
                                      synced.offset + synced.old_data.size());
    if (older.file->inode != synced.file->inode || begin >= end) continue;
    pread(older.file->descriptor, &older.old_data[begin - older.offset], end - begin, begin);
  }
}

void Disk::discard_writes(const Filter& filter, double loss_probability) {
  std::bernoulli_distribution is_sector_lost(loss_probability);
  for (auto write = writes_.rbegin(); write != writes_.rend(); ++write) {
    if (!filter(*write)) continue;
    for (size_t position = 0; position < write->old_data.size();) {
      const off_t offset = write->offset + position;
      const size_t length =
          std::min(kSectorBytes - offset % kSectorBytes, write->old_data.size() - position);
      if (is_sector_lost(random_)) {
        pwrite(write->file->descriptor, &write->old_data[position], length, offset);
      }
      position += length;
    }
  }
  writes_.remove_if(filter);
}

void Disk::discard_entries() {
  if (entries_.empty()) return;
  const uint64_t first_lost_id =
      random_() % 2 == 0 ? 0 : std::next(entries_.begin(), random_() % entries_.size())->id + 1;
  for (; !entries_.empty() && entries_.back().id >= first_lost_id; entries_.pop_back()) {
    const UnsyncedEntry& entry = entries_.back();
    std::filesystem::remove_all(entry.path);
    if (!entry.old_file) continue;
    // Fails if the test has deleted the parent directory.
    std::error_code error;
    std::filesystem::copy_file("/proc/self/fd/" + std::to_string(entry.old_file->descriptor),
                               entry.path, error);
  }
  entries_.clear();
}

}  // namespace fault_disk
