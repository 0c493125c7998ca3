#include "simulated_env/disk.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace minitx {
namespace {

void check_alignment(uint64_t offset, const char* buffer, size_t length) {
  const auto address = reinterpret_cast<uintptr_t>(buffer);
  MINITX_CHECK((offset | address | length) % kDiskBlockBytes == 0,
               "unaligned direct I/O: offset={} address={:#x} length={}", offset, address, length);
}

DurationRange add_latency(DurationRange range, Duration latency) {
  return {range.min + latency, range.max + latency};
}

}  // namespace

// Completes disk operations as events of a process, unless it is destroyed first.
class SimulatedDisk::CompletionPoster {
 public:
  CompletionPoster(SimulatedDisk& disk, SimulatedProcess& process)
      : disk_(disk), process_(process) {}

  SimulatedProcess& get_process() const { return process_; }

  void post_completion(DurationRange latency, DiskCallback callback,
                       absl::AnyInvocable<Status()> operation) {
    Task completion = [lifetime = std::weak_ptr(lifetime_), callback = std::move(callback),
                       operation = std::move(operation)]() mutable {
      if (!lifetime.expired()) callback(operation());
    };
    if (!disk_.is_stalled_) {
      return process_.post_event(disk_.draw_completion_time(latency), std::move(completion));
    }
    disk_.stalled_operations_.emplace_back([this, latency, lifetime = std::weak_ptr(lifetime_),
                                            completion = std::move(completion)]() mutable {
      if (lifetime.expired()) return;
      process_.post_event(disk_.draw_completion_time(latency), std::move(completion));
    });
  }

  // Like post_completion, for an operation that does not wait for the disk.
  void post_submission(DiskCallback callback, absl::AnyInvocable<Status()> operation) {
    process_.post_event(disk_.world_.get_time() + disk_.options_.submission_latency,
                        [lifetime = std::weak_ptr(lifetime_), callback = std::move(callback),
                         operation = std::move(operation)]() mutable {
                          if (!lifetime.expired()) callback(operation());
                        });
  }

 private:
  SimulatedDisk& disk_;
  SimulatedProcess& process_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

// An operation takes effect, and accesses its buffer, when it completes.
class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, SimulatedProcess& process, const std::string& name)
      : disk_(disk), poster_(disk, process), name_(name), content_(disk.files_.at(name)) {}

  ~OpenFile() override {
    for (const auto& [id, write] : writes_in_flight_) {
      if (!has_space(write)) continue;
      if (poster_.get_process().is_alive() || disk_.world_.get_random().draw_chance(0.5)) {
        content_->write(write.offset, write.data);
      }
    }
  }

  uint64_t get_size() const override { return content_->get_size(); }
  bool is_truncated_externally() const override { return content_->get_size() < own_size_; }

  bool is_removed() const override {
    return std::ranges::none_of(disk_.files_,
                                [&](const auto& entry) { return entry.second == content_; });
  }

  Status read_blocking(uint64_t offset, std::span<char> buffer) override {
    check_alignment(offset, buffer.data(), buffer.size());
    if (covers_unreadable_block(offset, buffer.size())) {
      return make_error(StatusCode::kIoError, "cannot read {}/{} at offset={}", disk_.directory_,
                        name_, offset);
    }
    content_->read(offset, buffer);
    return {};
  }

  void read(uint64_t offset, std::span<char> buffer, DiskCallback callback) override {
    const DiskOptions& options = disk_.options_;
    poster_.post_completion({options.transfer_latency.min * options.read_slowdown,
                             options.transfer_latency.max * options.read_slowdown},
                            std::move(callback),
                            [this, offset, buffer] { return read_blocking(offset, buffer); });
  }

  void write(uint64_t offset, ByteView data, DiskCallback callback) override {
    start_write({offset, data, false}, disk_.options_.transfer_latency, std::move(callback));
  }

  void write_and_sync(uint64_t offset, ByteView data, DiskCallback callback) override {
    start_write({offset, data, true}, disk_.options_.sync_latency, std::move(callback));
  }

  void write_and_submit_sync(uint64_t offset, ByteView data, DiskCallback callback) override {
    poster_.post_submission(std::move(callback), [=, this] { return submit_write(offset, data); });
  }

  void sync(DiskCallback callback) override {
    disk_.observer_(name_, true);
    poster_.post_completion(add_latency(disk_.options_.sync_latency, add_cached_bytes(0)),
                            std::move(callback), [this, point = content_->get_sync_point()] {
                              if (!disk_.is_sync_failing_) content_->sync(point);
                              return disk_.get_sync_status();
                            });
  }

  void truncate(uint64_t size, DiskCallback callback) override {
    poster_.post_completion(disk_.options_.transfer_latency, std::move(callback), [this, size] {
      if (disk_.options_.truncation_needs_space && disk_.is_full_) return disk_.make_full_error();
      own_size_ = std::min(size, content_->get_size());
      content_->truncate(own_size_);
      return Status();
    });
  }

  void run_computation(absl::AnyInvocable<Status()> computation, DiskCallback callback) override {
    poster_.post_completion(disk_.options_.transfer_latency, std::move(callback),
                            std::move(computation));
  }

 private:
  struct Write {
    uint64_t offset;
    ByteView data;
    bool is_synced;
  };

  bool covers_unreadable_block(uint64_t offset, size_t length) const {
    const auto& [name, block_offset] = disk_.unreadable_block_;
    return name == name_ && offset <= block_offset && block_offset < offset + length;
  }

  bool has_space(const Write& write) const {
    return !disk_.is_full_ || content_->is_allocated(write.offset, write.data.size());
  }

  // Returns the time until the write cache is empty.
  Duration add_cached_bytes(size_t byte_count) {
    const WorldTime now = disk_.world_.get_time();
    disk_.cache_empty_time_ = std::max(disk_.cache_empty_time_, now) +
                              disk_.options_.cache_drain_time_per_kibibyte * (byte_count >> 10);
    return disk_.cache_empty_time_ - now;
  }

  void start_write(const Write& write, DurationRange latency, DiskCallback callback) {
    latency =
        add_latency(latency, disk_.options_.write_latency_per_kibibyte * (write.data.size() >> 10));
    const Duration drain_time = add_cached_bytes(write.data.size());
    if (write.is_synced) latency = add_latency(latency, drain_time);
    check_alignment(write.offset, write.data.data(), write.data.size());
    disk_.observer_(name_, write.is_synced);
    writes_in_flight_.emplace(++write_count_, write);
    poster_.post_completion(latency, std::move(callback),
                            [this, id = write_count_] { return finish_write(id); });
  }

  Status submit_write(uint64_t offset, ByteView data) {
    disk_.observer_(name_, true);
    const uint64_t start_offset = offset - offset % kDiskBlockBytes;
    const uint64_t block_count = (offset + data.size() - start_offset - 1) / kDiskBlockBytes + 1;
    Bytes blocks(block_count * kDiskBlockBytes, '\0');
    if (!has_space({start_offset, blocks, false})) return disk_.make_full_error();
    if (covers_unreadable_block(start_offset, blocks.size())) {
      return make_error(StatusCode::kIoError, "cannot write {}/{} at offset={}", disk_.directory_,
                        name_, offset);
    }
    content_->read(start_offset, blocks);
    blocks.replace(offset - start_offset, data.size(), data);
    content_->write(start_offset, blocks);
    if (disk_.is_sync_failing_) return disk_.get_sync_status();
    const DurationRange latency =
        add_latency(disk_.options_.sync_latency,
                    disk_.options_.write_latency_per_kibibyte * (data.size() >> 10) +
                        add_cached_bytes(data.size()));
    disk_.complete_submitted_syncs();
    disk_.submitted_syncs_.push_back(
        {disk_.is_stalled_ ? kEndOfTime : disk_.draw_completion_time(latency), content_,
         content_->get_sync_point()});
    return {};
  }

  Status finish_write(uint64_t id) {
    const Write write = writes_in_flight_.extract(id).mapped();
    if (!has_space(write)) return disk_.make_full_error();
    if (covers_unreadable_block(write.offset, write.data.size())) disk_.unreadable_block_ = {};
    if (write.is_synced && !disk_.is_sync_failing_) {
      content_->write_durably(write.offset, write.data);
    } else {
      content_->write(write.offset, write.data);
    }
    own_size_ = std::max(own_size_, write.offset + write.data.size());
    return write.is_synced ? disk_.get_sync_status() : Status();
  }

  SimulatedDisk& disk_;
  CompletionPoster poster_;
  const std::string name_;
  FilePointer content_;
  uint64_t own_size_ = content_->get_size();  // Ignores the operations of other OpenFiles.
  std::map<uint64_t, Write> writes_in_flight_;
  uint64_t write_count_ = 0;
};

class SimulatedDisk::MountedDisk final : public Disk {
 public:
  MountedDisk(SimulatedDisk& disk, SimulatedProcess& process)
      : disk_(disk), poster_(disk, process) {}

  const std::string& get_directory() const override { return disk_.directory_; }

  StatusOr<std::unique_ptr<File>> open_file(const std::string& name, OpenMode mode) override {
    if (disk_.lacks_descriptors_) {
      return make_error(StatusCode::kResourceExhausted, "no free descriptor: path={}/{}",
                        disk_.directory_, name);
    }
    if (!disk_.files_.contains(name)) {
      if (mode == OpenMode::kExisting || mode == OpenMode::kExistingBuffered) {
        return make_missing_error(name);
      }
      if (disk_.is_full_) return disk_.make_full_error();
      disk_.change_directory(std::make_shared<FileContent>(), name);
    }
    return std::unique_ptr<File>(std::make_unique<OpenFile>(disk_, poster_.get_process(), name));
  }

  void create_file(const std::string& name, DiskCallback callback) override {
    poster_.post_completion(disk_.options_.transfer_latency, std::move(callback), [this, name] {
      return open_file(name, OpenMode::kCreateIfMissing).status();
    });
  }

  void link_file(const std::string& path, const std::string& name, DiskCallback callback) override {
    poster_.post_completion(disk_.options_.transfer_latency, std::move(callback), [=, this] {
      FilePointer file = disk_.world_.get_shared_files()[path].lock();
      if (file == nullptr) return make_error(StatusCode::kNotFound, "no such file: path={}", path);
      if (disk_.is_full_) return disk_.make_full_error();
      disk_.change_directory(std::move(file), name);
      return Status();
    });
  }

  // A simulated copy replaces a directory's files and writes into none, so no file has a mirror.
  StatusOr<std::unique_ptr<File>> open_mirror(const std::string& path_prefix,
                                              const std::string& suffix) override {
    return make_missing_error(path_prefix + "*" + suffix);
  }

  StatusOr<std::vector<std::string>> list_files() override { return disk_.list_files(); }

  bool has_file(const std::string& name) override { return disk_.files_.contains(name); }
  bool poll_directory_change() override { return true; }

  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    if (!disk_.files_.contains(old_name)) return make_missing_error(old_name);
    disk_.change_directory(disk_.files_.at(old_name), new_name);
    return {};
  }

  void rename_in_background(const std::string& old_name, const std::string& new_name,
                            DiskCallback callback) override {
    poster_.post_completion(disk_.options_.transfer_latency, std::move(callback),
                            [=, this] { return rename_file(old_name, new_name); });
  }

  Status remove_file(const std::string& name) override {
    if (disk_.unreadable_block_.first == name) disk_.unreadable_block_ = {};
    return rename_file(name, "");
  }

  void sync_directory(DiskCallback callback) override {
    poster_.post_completion(disk_.options_.sync_latency, std::move(callback),
                            [this, change_count = disk_.change_count_] {
                              if (!disk_.is_sync_failing_) persist_changes(change_count);
                              return disk_.get_sync_status();
                            });
  }

 private:
  Status make_missing_error(const std::string& name) const {
    return make_error(StatusCode::kNotFound, "no such file: path={}/{}", disk_.directory_, name);
  }

  void persist_changes(uint64_t change_count) {
    auto& changes = disk_.unsynced_changes_;
    for (; !changes.empty() && changes.front().sequence <= change_count; changes.pop_front()) {
      changes.front().apply(disk_.durable_files_);
    }
  }

  SimulatedDisk& disk_;
  CompletionPoster poster_;
};

class SimulatedDisk::FileFactory final : public SharedFileFactory {
 public:
  FileFactory(SimulatedDisk& disk, SimulatedProcess& process)
      : disk_(disk), mount_(disk, process) {}

  void create_file(const std::string& path_prefix, const std::string& suffix,
                   Callback callback) override {
    for (const auto& [name, file] : Directory(disk_.files_)) {
      if (name.starts_with(path_prefix)) disk_.change_directory(file, "");
    }
    const std::string path = path_prefix + suffix;
    mount_.create_file(path, [=, this, callback = std::move(callback)](Status status) mutable {
      if (!status.ok()) return callback(std::move(status));
      disk_.world_.get_shared_files()[path] = disk_.files_.at(path);
      callback(mount_.open_file(path, OpenMode::kExisting));
    });
  }

 private:
  SimulatedDisk& disk_;
  MountedDisk mount_;
};

void SimulatedDisk::DirectoryChange::apply(Directory& directory) const {
  // A file has one name at most, also if an earlier rename was lost.
  std::erase_if(directory, [&](const auto& entry) { return entry.second == file; });
  if (!new_name.empty()) directory[new_name] = file;
}

std::unique_ptr<Disk> SimulatedDisk::mount(SimulatedProcess& process) {
  return std::make_unique<MountedDisk>(*this, process);
}

std::unique_ptr<SharedFileFactory> SimulatedDisk::create_shared_file_factory(
    SimulatedProcess& process) {
  return std::make_unique<FileFactory>(*this, process);
}

void SimulatedDisk::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  if (is_stalled) return;
  for (Task& operation : std::exchange(stalled_operations_, {})) operation();
  for (SubmittedSync& sync : submitted_syncs_) {
    if (sync.completion_time != kEndOfTime) continue;
    sync.completion_time = draw_completion_time(options_.sync_latency);
  }
}

void SimulatedDisk::complete_submitted_syncs() {
  std::erase_if(submitted_syncs_, [this](const SubmittedSync& sync) {
    if (sync.completion_time > world_.get_time()) return false;
    sync.file->sync(sync.point);
    return true;
  });
}

bool SimulatedDisk::flip_random_bit() {
  if (files_.empty()) return false;
  Random& random = world_.get_random();
  FileContent& file = *random.draw_element(files_).second;
  const std::optional<uint64_t> offset = file.draw_nonzero_offset(random);
  if (offset) file.flip_bit(*offset, random.draw_index(8));
  return offset.has_value();
}

std::vector<std::string> SimulatedDisk::list_files() const {
  std::vector<std::string> names;
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

FileContent* SimulatedDisk::find_file(const std::string& name) {
  return files_.contains(name) ? files_.at(name).get() : nullptr;
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, file] : files_) snapshot.emplace(name, *file);
  return snapshot;
}

void SimulatedDisk::lose_power(double keep_probability) {
  complete_submitted_syncs();
  Random& random = world_.get_random();
  // A stalled disk has accepted nothing from the page cache.
  for (const SubmittedSync& sync : std::exchange(submitted_syncs_, {})) {
    if (sync.completion_time == kEndOfTime) sync.file->lose_power(random, 0);
  }
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (random.draw_chance(keep_probability)) change.apply(durable_files_);
  }
  files_ = durable_files_;
  for (const auto& [name, file] : files_) file->lose_power(random, keep_probability);
}

void SimulatedDisk::lose_power() {
  lose_power(world_.get_random().draw_choice({0.0, 0.0, 0.3, 0.7, 0.95, 1.0}));
}

void SimulatedDisk::restore_snapshot(const Snapshot& snapshot) {
  files_.clear();
  for (const auto& [name, content] : snapshot) {
    const FilePointer& file = files_[name] = std::make_shared<FileContent>(content);
    file->sync(file->get_sync_point());
  }
  durable_files_ = files_;
  unsynced_changes_.clear();
}

void SimulatedDisk::change_directory(FilePointer file, std::string new_name) {
  unsynced_changes_.push_back({++change_count_, std::move(file), std::move(new_name)});
  unsynced_changes_.back().apply(files_);
}

WorldTime SimulatedDisk::draw_completion_time(DurationRange latency) {
  Random& random = world_.get_random();
  if (random.draw_chance(options_.spike_probability)) latency = options_.spike_latency;
  return std::max(world_.get_time(), stalled_until_) + random.draw_duration(latency);
}

Status SimulatedDisk::get_sync_status() const {
  if (!is_sync_failing_) return {};
  return make_error(StatusCode::kIoError, "sync failed: directory={}", directory_);
}

Status SimulatedDisk::make_full_error() const {
  return make_error(StatusCode::kResourceExhausted, "disk is full: directory={}", directory_);
}

}  // namespace minitx
