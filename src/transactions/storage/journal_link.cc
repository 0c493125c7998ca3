#include "storage/journal_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "config/files.h"

namespace minitx {
namespace {

std::string format_name_prefix(const JournalReference& reference) {
  return fmt::format("{}.{:016x}-", kJournalLinkName, reference.grant_id);
}

std::string format_link_name(const JournalReference& reference, uint64_t serial) {
  return fmt::format("{}{:016x}", format_name_prefix(reference), serial);
}

StatusOr<std::vector<std::string>> list_link_names(Disk& disk) {
  MINITX_ASSIGN_OR_RETURN(std::vector<std::string> names, disk.list_files());
  std::erase_if(names, [](const std::string& name) {
    return name != kJournalLinkName && !name.starts_with(std::string(kJournalLinkName) + ".");
  });
  return names;
}

// `names` is sorted. A copy over the directory can add an older file of the same grant.
std::string select_link_name(const std::vector<std::string>& names,
                             const JournalReference& reference) {
  const auto name = std::find_if(names.rbegin(), names.rend(), [&](const std::string& candidate) {
    return candidate.starts_with(format_name_prefix(reference));
  });
  return name == names.rend() ? kJournalLinkName : *name;
}

Status open_journal(Disk& disk, const std::string& name, const JournalReference& reference,
                    std::unique_ptr<File>& file) {
  auto result = disk.open_file(name, OpenMode::kExisting);
  if (!result.ok() && result.status().code() != StatusCode::kNotFound) return result.status();
  if (!result.ok() || !reference.has_valid_size()) {
    return make_damage_error(disk, result.ok() ? name : format_name_prefix(reference) + "*", 0,
                             "the file is missing, or its reference is invalid");
  }
  file = *std::move(result);
  return {};
}

StatusOr<std::unique_ptr<File>> open_mirror(Disk& disk, const JournalReference& reference) {
  return disk.open_mirror(get_journal_path_prefix(disk.get_directory()),
                          format_journal_suffix(reference.file_id));
}

Status check_size(const Disk& disk, const std::string& name, const File& file,
                  const JournalReference& reference) {
  if (file.get_size() >= reference.ring_bytes) return {};
  return make_damage_error(disk, name, 0, "the file is truncated");
}

// Both files have every acknowledged batch unless one is damaged or old, so the longer result wins.
StatusOr<Bytes> extract_batches(const Disk& disk, const std::string& name, const JournalRing& ring,
                                const JournalRing& mirror_ring, const JournalReference& reference,
                                Lsn last_lsn) {
  const auto extract = [&](const JournalRing& source) -> StatusOr<Bytes> {
    MINITX_RETURN_IF_ERROR(source.status);
    StatusOr<Bytes> batches =
        extract_journal_batches(source.contents.get_view(), reference, last_lsn);
    if (batches.ok()) return batches;
    return make_damage_error(disk, name, 0, batches.status().message());
  };
  StatusOr<Bytes> batches = extract(ring);
  StatusOr<Bytes> mirror_batches = extract(mirror_ring);
  if (!mirror_batches.ok() || (batches.ok() && batches->size() >= mirror_batches->size())) {
    return batches;
  }
  if (!batches.ok()) {
    spdlog::warn("the mirror of the host journal is used: {}", batches.status().message());
  }
  return mirror_batches;
}

}  // namespace

std::string get_journal_path_prefix(const std::string& data_directory) {
  return fmt::format("{}/{}-", get_parent_directory(data_directory), kJournalLinkName);
}

std::string format_journal_suffix(uint64_t file_id) { return fmt::format("{:016x}", file_id); }

StatusOr<Bytes> read_journal_batches(Disk& disk, const JournalReference& reference, Lsn last_lsn) {
  MINITX_ASSIGN_OR_RETURN(const auto names, list_link_names(disk));
  const std::string name = select_link_name(names, reference);
  std::unique_ptr<File> file;
  MINITX_RETURN_IF_ERROR(open_journal(disk, name, reference, file));
  const auto read_ring = [&](File& source, JournalRing& ring) {
    ring.status = check_size(disk, name, source, reference);
    if (!ring.status.ok()) return;
    ring.status =
        convert_read_error(source.read_blocking(0, ring.contents.reset(reference.ring_bytes)));
  };
  JournalRing ring;
  read_ring(*file, ring);
  const auto mirror = open_mirror(disk, reference);
  if (mirror.status().code() == StatusCode::kResourceExhausted) return mirror.status();
  JournalRing mirror_ring{mirror.status()};
  if (mirror.ok()) read_ring(**mirror, mirror_ring);
  return extract_batches(disk, name, ring, mirror_ring, reference, last_lsn);
}

Status JournalLink::restore(const JournalReference& reference) {
  MINITX_ASSIGN_OR_RETURN(inherited_names_, list_link_names(context_.disk));
  name_ = select_link_name(inherited_names_, reference);
  reference_ = reference;
  state_ = State::kRetained;
  if (reference.file_id == 0) remove_file();
  return {};
}

DiskCallback JournalLink::continue_attachment(Task next_step) {
  return [this, lifetime = std::weak_ptr(lifetime_),
          next_step = std::move(next_step)](const Status& status) mutable {
    if (lifetime.expired()) return;
    status.ok() ? next_step() : finish_attachment(status);
  };
}

void JournalLink::attach(const std::string& path, const JournalReference& reference,
                         DiskCallback callback) {
  const std::string prefix = get_journal_path_prefix(context_.disk.get_directory());
  if (!path.starts_with(prefix) || path.find('/', prefix.size()) != std::string::npos) {
    return callback(make_error(StatusCode::kPermissionDenied,
                               "the offered file is no host journal: path={:?} expected_prefix={}",
                               path, prefix));
  }
  state_ = State::kChanging;
  on_attached_ = std::move(callback);
  name_ = format_link_name(reference, ++name_serial_);
  context_.disk.link_file(path, name_,
                          continue_attachment([this, reference] { sync_link(reference); }));
}

void JournalLink::sync_link(const JournalReference& reference) {
  Status status = open_journal(context_.disk, name_, reference, file_);
  if (status.ok()) status = check_size(context_.disk, name_, *file_, reference);
  if (!status.ok()) return finish_attachment(status);
  context_.disk.sync_directory(continue_attachment([this, reference] {
    reference_ = reference;
    store_metadata_([this] { finish_attachment({}); });
  }));
}

void JournalLink::finish_attachment(const Status& status) {
  state_ = State::kRetained;
  if (!status.ok()) remove_file();
  std::exchange(on_attached_, nullptr)(status);
  if (!status.ok()) context_.handler.handle_storage_progress();
}

void JournalLink::update_name() {
  if (state_ != State::kRetained || file_ == nullptr || is_renaming_) return;
  const std::string name = format_link_name(reference_, ++name_serial_);
  is_renaming_ = true;
  context_.disk.rename_in_background(
      name_, name, [this, name, lifetime = std::weak_ptr(lifetime_)](const Status& status) {
        if (lifetime.expired()) return;
        is_renaming_ = false;
        // Both names are valid, so the next call repeats a failed step.
        if (status.ok()) {
          name_ = name;
          context_.disk.sync_directory([](const Status&) {});
        }
        remove_if_obsolete();
        context_.handler.handle_storage_progress();
      });
}

void JournalLink::recover(DiskCallback callback) {
  if (file_ == nullptr) {
    const Status status = open_journal(context_.disk, name_, reference_, file_);
    if (!status.ok()) return callback(status);
  }
  read_ring(*file_, ring_, [this, callback = std::move(callback)](const Status& status) mutable {
    status.ok() ? recover_mirror(std::move(callback)) : callback(status);
  });
}

void JournalLink::recover_mirror(DiskCallback callback) {
  auto mirror = open_mirror(context_.disk, reference_);
  if (!mirror.ok()) {
    mirror_ring_.status = mirror.status();
    const bool is_transient = mirror.status().code() == StatusCode::kResourceExhausted;
    return callback(is_transient ? mirror.status() : ring_.status);
  }
  mirror_file_ = *std::move(mirror);
  read_ring(*mirror_file_, mirror_ring_, std::move(callback));
}

void JournalLink::read_ring(File& file, JournalRing& ring, DiskCallback callback) {
  ring.status = check_size(context_.disk, name_, file, reference_);
  if (!ring.status.ok()) return callback({});
  auto read_file = [this, &file, &ring,
                    callback = std::move(callback)](const Status& status) mutable {
    if (!status.ok()) return callback(status);
    file.read(0, ring.contents.reset(reference_.ring_bytes),
              [&ring, callback = std::move(callback)](const Status& result) mutable {
                ring.status = convert_read_error(result);
                callback(ring.status.code() == StatusCode::kCorruption ? Status() : result);
              });
  };
  if (!is_rule_enabled(SafetyRule::kJournalSeal)) return read_file({});
  file.truncate(reference_.ring_bytes, std::move(read_file));
}

StatusOr<Bytes> JournalLink::take_batches(Lsn last_lsn) {
  StatusOr<Bytes> batches =
      extract_batches(context_.disk, name_, ring_, mirror_ring_, reference_, last_lsn);
  mirror_file_.reset();
  ring_.contents.clear(0);
  mirror_ring_.contents.clear(0);
  if (batches.ok() && !batches->empty()) {
    spdlog::info("records are recovered from the host journal: after_lsn={:#x} batch_bytes={}",
                 last_lsn, batches->size());
  }
  return batches;
}

void JournalLink::release(Lsn last_lsn, Task on_removed) {
  state_ = State::kReleased;
  required_lsn_ = last_lsn;
  on_removed_ = std::move(on_removed);
  remove_if_obsolete();
}

void JournalLink::handle_log_progress(uint64_t log_id, Lsn synced_lsn) {
  synced_lsn_ = synced_lsn;
  if (state_ >= State::kRetained && reference_.log_id != log_id) return release(0);
  remove_if_obsolete();
}

void JournalLink::remove_if_obsolete() {
  if (state_ != State::kReleased || synced_lsn_ < required_lsn_ || is_renaming_) return;
  state_ = State::kChanging;
  reference_ = {};
  store_metadata_([this, on_removed = std::exchange(on_removed_, nullptr)]() mutable {
    remove_file();
    on_removed();
    context_.handler.handle_storage_progress();
  });
}

void JournalLink::remove_file() {
  // A link that remains costs only space, until the next start.
  inherited_names_.push_back(name_);
  for (const std::string& name : std::exchange(inherited_names_, {})) {
    if (context_.disk.has_file(name)) std::ignore = context_.disk.remove_file(name);
  }
  file_.reset();
  mirror_file_.reset();
  state_ = State::kAbsent;
}

}  // namespace minitx
