#include "manager/file_state_store.h"

#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/errors.h"
#include "storage/mirrored_file.h"

namespace minitx {
namespace {

constexpr char kFileName[] = "manager-state";

// The file's payload is a sequence of these, and its generation is the version.
struct StoredValue {
  ByteView key;
  ByteView value;
  MINITX_FIELDS(key, value)
};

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
    const Status status = open_file();
    status.ok() ? finish_when_durable() : finish_operation(status);
  }

  void compare_and_swap(uint64_t expected_version, StateValues changes,
                        VersionCallback callback) override {
    callback_ = std::move(callback);
    if (const Status status = open_file(); !status.ok()) return finish_operation(status);
    if (expected_version != state_.version) {
      return finish_operation(
          make_error(StatusCode::kFailedPrecondition,
                     "manager state has changed: version={} expected_version={}", state_.version,
                     expected_version));
    }
    changes.merge(state_.values);
    state_ = {expected_version + 1, std::move(changes)};
    std::vector<StoredValue> values;
    values.reserve(state_.values.size());
    for (const auto& [key, value] : state_.values) values.push_back({key, value});
    file_->store(encode(values));
    finish_when_durable();
  }

 private:
  Status open_file() {
    if (file_) return {};
    StatusOr<MirroredValue> stored = read_mirrored_value(context_.disk, kFileName);
    if (stored.status().code() == StatusCode::kNotFound) stored = MirroredValue{};
    if (!stored.ok()) return stored.status();
    std::vector<StoredValue> values;
    if (stored->generation != 0 && !decode_into(stored->payload, values)) {
      return make_damage_error(context_.disk, kFileName, 0, "malformed manager state");
    }
    state_ = {stored->generation};
    for (const StoredValue& value : values) state_.values.emplace(value.key, value.value);
    file_ = std::make_unique<MirroredFile>(context_, kFileName, *stored);
    return {};
  }

  void finish_when_durable() {
    file_->wait_until_durable([this] { finish_operation(state_.version); });
  }

  void finish_operation(StatusOr<uint64_t> result) {
    timer_.defer([this, result = std::move(result)] {
      // The next operation reads whatever a failed write has left.
      if (!result.ok()) file_.reset();
      std::exchange(callback_, nullptr)(result);
    });
  }

  void handle_storage_failure(const Status& failure) override { finish_operation(failure); }

  StorageContext context_;
  StoredState state_;
  std::unique_ptr<MirroredFile> file_;
  VersionCallback callback_;
  Timer timer_;
};

}  // namespace

std::unique_ptr<StateStore> create_file_state_store(Scheduler& scheduler, Disk& disk) {
  return std::make_unique<FileStateStore>(scheduler, disk);
}

}  // namespace minitx
