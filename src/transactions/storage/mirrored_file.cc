#include "storage/mirrored_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

constexpr uint32_t kMirroredMagic = 0x4d58544d;  // "MTXM"
// The version of the whole data directory, because these files are read first. Version 2 adds
// the compact log records, which a release that writes version 1 would take for damage.
// Version 3 adds Manifest::persisted_lsn, the NewestSegment in the metadata, and
// kSegmentNameSuffix. Version 4 excludes releases that ignore the address of a directory.
constexpr uint32_t kFormatVersion = 5;
constexpr uint32_t kMinFormatVersion = 1;
// A power loss tears no write within one sector.
constexpr size_t kSectorBytes = 512;
constexpr size_t kMaxVerificationStepBytes = size_t{256} << 10;

struct CopyHeader {
  uint64_t checksum = 0;  // The checksum of the rest of the header and the payload.
  uint32_t magic = kMirroredMagic;
  uint32_t version = kFormatVersion;
  uint64_t generation = 0;
  uint64_t payload_bytes = 0;
};

std::string get_copy_name(const std::string& name, size_t copy_index) {
  return fmt::format("{}.{}", name, copy_index);
}

// Fails with kCorruption, or with kFailedPrecondition if another format version wrote `contents`.
StatusOr<MirroredValue> decode_copy(ByteView contents) {
  const Status damage(StatusCode::kCorruption, "checksum mismatch");
  if (contents.size() < sizeof(CopyHeader)) return damage;
  const auto header = load_fixed<CopyHeader>(contents);
  if (header.payload_bytes > contents.size() - sizeof(header)) return damage;
  contents = contents.substr(0, sizeof(header) + header.payload_bytes);
  if (header.magic != kMirroredMagic || header.checksum != compute_leading_checksum(contents)) {
    return damage;
  }
  if (header.version < kMinFormatVersion || header.version > kFormatVersion) {
    return make_error(StatusCode::kFailedPrecondition,
                      "unsupported data directory format: version={} max_supported_version={}",
                      header.version, kFormatVersion);
  }
  return MirroredValue{.generation = header.generation,
                       .payload = Bytes(contents.substr(sizeof(header))),
                       .has_old_version = header.version < kFormatVersion};
}

// Fails with kNotFound if the file is missing or empty.
StatusOr<MirroredValue> read_copy(Disk& disk, const std::string& copy_name) {
  MINITX_ASSIGN_OR_RETURN(const auto file, disk.open_file(copy_name, OpenMode::kExisting));
  if (file->get_size() == 0) return make_error(StatusCode::kNotFound, "{} is empty", copy_name);
  AlignedBuffer buffer;
  MINITX_RETURN_IF_ERROR(file->read_blocking(0, buffer.reset(round_up_to_block(file->get_size()))));
  return decode_copy(buffer.get_view());
}

// Reads `file` in steps of the size of `buffer`, since a copy can be very large. Blocks.
bool is_copy_valid(File& file, std::span<char> buffer) {
  if (!file.read_blocking(0, buffer).ok()) return false;
  const ByteView step(buffer.data(), buffer.size());
  const auto header = load_fixed<CopyHeader>(step);
  if (header.magic != kMirroredMagic || header.payload_bytes > file.get_size()) return false;
  const uint64_t size = sizeof(header) + header.payload_bytes;
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  if (XXH3_64bits_reset(state.get()) != XXH_OK) return false;
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    if (offset > 0 && !file.read_blocking(offset, buffer).ok()) return false;
    const ByteView data =
        step.substr(0, size - offset).substr(offset == 0 ? sizeof(header.checksum) : 0);
    XXH3_64bits_update(state.get(), data.data(), data.size());
  }
  return XXH3_64bits_digest(state.get()) == header.checksum;
}

bool exceeds_sector(size_t payload_bytes) {
  return sizeof(CopyHeader) + payload_bytes > kSectorBytes;
}

}  // namespace

StatusOr<MirroredValue> read_mirrored_value(Disk& disk, const std::string& name) {
  std::array copies = {read_copy(disk, get_copy_name(name, 0)),
                       read_copy(disk, get_copy_name(name, 1))};
  std::array<uint64_t, 2> generations = {};
  for (size_t index = 0; index < copies.size(); ++index) {
    const StatusCode code = copies[index].status().code();
    if (code == StatusCode::kOk) {
      generations[index] = copies[index]->generation;
    } else if (code != StatusCode::kNotFound && code != StatusCode::kCorruption &&
               code != StatusCode::kIoError) {
      return copies[index].status();
    }
  }
  const size_t newest_index = generations[1] > generations[0] ? 1 : 0;
  if (generations[newest_index] == 0) {
    // The error may pass, so the value must not be overwritten.
    for (const auto& copy : copies) {
      if (copy.status().code() == StatusCode::kIoError) return copy.status();
    }
    // Copy 1 is created only after copy 0 is durable.
    if (copies[1].status().code() == StatusCode::kNotFound) {
      return make_error(StatusCode::kNotFound, "directory={} has no {} file", disk.get_directory(),
                        name);
    }
    return make_damage_error(disk, get_copy_name(name, 1), 0, "neither copy is valid");
  }
  const bool has_old_version = std::ranges::any_of(
      copies, [](const auto& copy) { return copy.ok() && copy->has_old_version; });
  MirroredValue value = *std::move(copies[newest_index]);
  value.has_old_version = has_old_version;
  if (generations[0] != generations[1]) value.stale_copy_index = 1 - newest_index;
  return value;
}

StatusOr<MirroredValue> read_value_to_overwrite(Disk& disk, const std::string& name) {
  StatusOr<MirroredValue> value = read_mirrored_value(disk, name);
  const StatusCode code = value.status().code();
  if (code == StatusCode::kNotFound || code == StatusCode::kCorruption) return MirroredValue{};
  return value;
}

MirroredFile::MirroredFile(StorageContext& context, std::string name, const MirroredValue& current)
    : disk_(context.disk),
      name_(std::move(name)),
      generation_(current.generation),
      may_tear_(exceeds_sector(current.payload.size())),
      transfer_(context),
      queue_(context) {
  if (generation_ == 0) return;
  // After a process crash, a copy can be readable without being durable.
  for (size_t index = 0; index < copies_.size(); ++index) {
    if (index == current.stale_copy_index) continue;
    is_created_[index] = true;
    queue_.push_open(get_copy_name(name_, index), copies_[index]);
    queue_.push_sync(copies_[index]);
  }
  queue_.push_directory_sync();
  if (current.stale_copy_index) {
    push_encode(generation_, current.payload);
    push_write(*current.stale_copy_index);
  }
  // A migration is no update: other files refer to the generation.
  if (current.has_old_version) {
    push_encode(generation_, current.payload);
    push_writes();
  }
}

bool MirroredFile::is_copy_removed(size_t index) const {
  return copies_[index] && (is_invalid_[index] || copies_[index]->is_removed() ||
                            !disk_.has_file(get_copy_name(name_, index)));
}

void MirroredFile::verify_copies(Task on_verified) {
  queue_.push_task([this, generation = generation_] {
    for (size_t index = 0; index < copies_.size(); ++index) {
      const StatusOr<MirroredValue> copy = read_copy(disk_, get_copy_name(name_, index));
      // A lack of descriptors says nothing about the data.
      is_invalid_[index] = copy.ok() ? copy->generation != generation
                                     : copy.status().code() != StatusCode::kResourceExhausted;
    }
  });
  queue_.push_task(std::move(on_verified));
}

void MirroredFile::store(Bytes payload) {
  may_tear_ |= exceeds_sector(payload.size());
  push_encode(++generation_, std::move(payload));
  push_writes();
}

void MirroredFile::store_encoded(size_t payload_bytes, absl::AnyInvocable<void(char*)> fill) {
  may_tear_ |= exceeds_sector(payload_bytes);
  queue_.push([this, generation = ++generation_, payload_bytes,
               fill = std::move(fill)](DiskCallback callback) mutable {
    // The worker must not allocate the buffer: its own heap would keep the freed pages resident.
    copies_[0]->run_computation(
        [this, generation, payload_bytes, payload = begin_copy(payload_bytes),
         fill = std::move(fill)]() mutable {
          fill(payload);
          finish_copy(generation, payload_bytes);
          return Status();
        },
        std::move(callback));
  });
  push_writes();
}

void MirroredFile::push_encode(uint64_t generation, Bytes payload) {
  queue_.push_task([this, generation, payload = std::move(payload)] {
    std::ranges::copy(payload, begin_copy(payload.size()));
    finish_copy(generation, payload.size());
  });
}

char* MirroredFile::begin_copy(size_t payload_bytes) {
  return buffer_.reset(sizeof(CopyHeader) + payload_bytes).data() + sizeof(CopyHeader);
}

void MirroredFile::finish_copy(uint64_t generation, size_t payload_bytes) {
  store_fixed(buffer_.get_data(),
              CopyHeader{.generation = generation, .payload_bytes = payload_bytes});
  store_fixed(buffer_.get_data(), compute_leading_checksum(buffer_.get_view()));
  buffer_.pad_to_block();
}

void MirroredFile::push_writes() {
  const size_t first_index = is_copy_removed(1) && !is_copy_removed(0) ? 1 : 0;
  if (first_index == 0 && may_tear_ && is_created_[1] && !is_copy_removed(0)) push_verification();
  push_write(first_index);
  push_write(1 - first_index);
  queue_.push_task([this] { buffer_.clear(kDiskBlockBytes); });
}

void MirroredFile::push_write(size_t copy_index) {
  const bool is_new = !std::exchange(is_created_[copy_index], true) || is_copy_removed(copy_index);
  is_invalid_[copy_index] = false;
  if (is_new) queue_.push_create(get_copy_name(name_, copy_index), copies_[copy_index]);
  queue_.push(
      [this, copy_index](DiskCallback callback) { write_copy(copy_index, std::move(callback)); });
  if (is_new) queue_.push_directory_sync();
}

void MirroredFile::push_verification() {
  queue_.push([this](DiskCallback callback) {
    const std::span<char> buffer = verification_buffer_.reset(std::clamp<uint64_t>(
        round_up_to_block(copies_[1]->get_size()), kDiskBlockBytes, kMaxVerificationStepBytes));
    copies_[1]->run_computation(
        [file = copies_[1].get(), buffer] {
          return is_copy_valid(*file, buffer) ? Status() : Status(StatusCode::kCorruption, "");
        },
        [this, callback = std::move(callback)](const Status& status) mutable {
          verification_buffer_.clear(kDiskBlockBytes);
          if (status.ok()) return callback({});
          spdlog::warn("a damaged copy is rewritten first: directory={} file={}",
                       disk_.get_directory(), get_copy_name(name_, 1));
          write_copy(1, std::move(callback));
        });
  });
}

void MirroredFile::write_copy(size_t copy_index, DiskCallback callback) {
  File& file = *copies_[copy_index];
  if (!is_large()) return file.write_and_sync(0, buffer_.get_view(), std::move(callback));
  transfer_.write(file, 0, buffer_.get_view(),
                  [&file, callback = std::move(callback)](const Status& status) mutable {
                    if (!status.ok()) return callback(status);
                    file.sync(make_sync_callback(std::move(callback)));
                  });
}

}  // namespace minitx
