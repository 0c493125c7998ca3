#include "manager/file_state_store.h"

#include <xxhash.h>

#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/errors.h"
#include "storage/mirrored_file.h"

namespace minitx {
namespace {

// The payload of the base file is a sequence of StoredValue. That of the changes file is a Changes.
// The version is the sum of their generations.
constexpr char kBaseFileName[] = "manager-state";
constexpr char kChangesFileName[] = "manager-changes";
// The base file is rewritten once each write of the changes file repeats more than this.
constexpr size_t kMaxRepeatedBytes = 32 << 10;

struct StoredValue {
  ByteView key;
  ByteView value;
  MINITX_FIELDS(key, value)
};

// The values that were set since the base file was written. They apply to no other base file.
struct Changes {
  uint64_t base_hash = 0;
  std::vector<StoredValue> values;
  MINITX_FIELDS(base_hash, values)
};

std::vector<StoredValue> list_values(const StateValues& values) {
  std::vector<StoredValue> list;
  list.reserve(values.size());
  for (const auto& [key, value] : values) list.push_back({key, value});
  return list;
}

size_t count_bytes(const StateValues& values) { return get_encoded_size(list_values(values)); }

void set_values(const StateValues& changes, StateValues& values) {
  for (const auto& [key, value] : changes) values[key] = value;
}

StatusOr<MirroredValue> read_optional_value(Disk& disk, const std::string& name) {
  StatusOr<MirroredValue> stored = read_mirrored_value(disk, name);
  return stored.status().code() == StatusCode::kNotFound ? MirroredValue{} : stored;
}

uint64_t compute_base_hash(uint64_t generation, ByteView payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), generation);
}

struct StateFiles {
  MirroredValue base;
  MirroredValue changes;
  uint64_t base_hash = 0;
  StateValues values;
  // The subset of `values` that is in the changes file.
  StateValues recent_values;
};

StatusOr<StateFiles> read_state_files(Disk& disk) {
  StateFiles files;
  MINITX_ASSIGN_OR_RETURN(files.base, read_optional_value(disk, kBaseFileName));
  MINITX_ASSIGN_OR_RETURN(files.changes, read_optional_value(disk, kChangesFileName));
  std::vector<StoredValue> values;
  if (files.base.generation != 0 && !decode_into(files.base.payload, values)) {
    return make_damage_error(disk, kBaseFileName, 0, "malformed manager state");
  }
  Changes changes;
  if (files.changes.generation != 0 && !decode_into(files.changes.payload, changes)) {
    return make_damage_error(disk, kChangesFileName, 0, "malformed manager state");
  }
  files.base_hash = compute_base_hash(files.base.generation, files.base.payload);
  for (const StoredValue& value : values) files.values.emplace(value.key, value.value);
  if (changes.base_hash == files.base_hash) {
    for (const StoredValue& value : changes.values) {
      files.recent_values.emplace(value.key, value.value);
    }
  }
  set_values(files.recent_values, files.values);
  return files;
}

class FileStateStore final : public StateStore, private FailureOnlyStorageHandler {
 public:
  FileStateStore(Scheduler& scheduler, Disk& disk)
      : context_{StorageOptions{}, disk, scheduler, *this}, timer_(scheduler) {}

  void load(LoadCallback callback) override {
    load_version([this, callback = std::move(callback)](const StatusOr<uint64_t>& version) mutable {
      version.ok() ? callback(state_) : callback(version.status());
    });
  }

  void load_version(VersionCallback callback) override {
    callback_ = std::move(callback);
    const Status status = open_files();
    status.ok() ? finish_when_durable() : finish_operation(status);
  }

  void compare_and_swap(uint64_t expected_version, StateValues changes,
                        VersionCallback callback) override {
    callback_ = std::move(callback);
    if (const Status status = open_files(); !status.ok()) return finish_operation(status);
    if (expected_version != state_.version) {
      return finish_operation(
          make_error(StatusCode::kFailedPrecondition,
                     "manager state has changed: version={} expected_version={}", state_.version,
                     expected_version));
    }
    ++state_.version;
    set_values(changes, state_.values);
    set_values(changes, recent_values_);
    const size_t recent_bytes = count_bytes(recent_values_);
    if (2 * recent_bytes < count_bytes(state_.values) && !base_file_->has_removed_copy() &&
        recent_bytes <= count_bytes(changes) + kMaxRepeatedBytes) {
      changes_file_->store(encode(Changes{base_hash_, list_values(recent_values_)}));
    } else {
      Bytes payload = encode(list_values(state_.values));
      base_hash_ = compute_base_hash(++base_generation_, payload);
      recent_values_.clear();
      base_file_->store(std::move(payload));
    }
    finish_when_durable();
  }

 private:
  Status open_files() {
    if (base_file_) return {};
    MINITX_ASSIGN_OR_RETURN(StateFiles files, read_state_files(context_.disk));
    base_generation_ = files.base.generation;
    base_hash_ = files.base_hash;
    state_ = {files.base.generation + files.changes.generation, std::move(files.values)};
    recent_values_ = std::move(files.recent_values);
    base_file_ = std::make_unique<MirroredFile>(context_, kBaseFileName, files.base);
    changes_file_ = std::make_unique<MirroredFile>(context_, kChangesFileName, files.changes);
    return {};
  }

  void finish_when_durable() {
    base_file_->wait_until_durable([this] {
      changes_file_->wait_until_durable([this] { finish_operation(state_.version); });
    });
  }

  void finish_operation(StatusOr<uint64_t> result) {
    timer_.defer([this, result = std::move(result)] {
      // The next operation reads whatever a failed write has left.
      if (!result.ok()) {
        base_file_.reset();
        changes_file_.reset();
      }
      std::exchange(callback_, nullptr)(result);
    });
  }

  void handle_storage_failure(const Status& failure) override { finish_operation(failure); }

  StorageContext context_;
  StoredState state_;
  // The values in the changes file.
  StateValues recent_values_;
  uint64_t base_generation_ = 0;
  uint64_t base_hash_ = 0;
  std::unique_ptr<MirroredFile> base_file_;
  std::unique_ptr<MirroredFile> changes_file_;
  VersionCallback callback_;
  Timer timer_;
};

}  // namespace

StatusOr<StateValues> read_state_values(Disk& disk) {
  MINITX_ASSIGN_OR_RETURN(StateFiles files, read_state_files(disk));
  return std::move(files.values);
}

std::unique_ptr<StateStore> create_file_state_store(Scheduler& scheduler, Disk& disk) {
  return std::make_unique<FileStateStore>(scheduler, disk);
}

}  // namespace minitx
