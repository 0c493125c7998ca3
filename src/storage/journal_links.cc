#include "storage/journal_links.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "storage/journal_file.h"

namespace minitx {

Status JournalLinks::find_links() {
  MINITX_ASSIGN_OR_RETURN(const auto names, disk_.list_files());
  for (const std::string& name : names) {
    if (name.starts_with(kJournalNamePrefix)) links_[name].is_retained = true;
  }
  return {};
}

DiskCallback JournalLinks::guard_callback(DiskCallback callback) {
  return [lifetime = std::weak_ptr(lifetime_),
          callback = std::move(callback)](const Status& status) mutable {
    if (!lifetime.expired()) callback(status);
  };
}

void JournalLinks::add_link(const std::string& path, LinkCallback callback) {
  const std::string name = path.substr(path.rfind('/') + 1);
  if (!name.starts_with(kJournalNamePrefix)) {
    return callback(make_error(StatusCode::kInvalidArgument, "not a journal: path={}", path));
  }
  links_[name].is_retained = true;
  DiskCallback finish =
      guard_callback([this, name, request_id = ++request_id_,
                      callback = std::move(callback)](const Status& status) mutable {
        // A cancelled link may have been created after its removal.
        links_.try_emplace(name, Link{.is_retained = false});
        if (request_id == request_id_) callback(status.ok() ? StatusOr<std::string>(name) : status);
      });
  disk_.link_file(path, name,
                  guard_callback([this, finish = std::move(finish)](const Status& status) mutable {
                    status.ok() ? disk_.sync_directory(std::move(finish)) : finish(status);
                  }));
}

void JournalLinks::release_links(Lsn last_lsn) {
  ++request_id_;
  for (auto& [name, link] : links_) {
    if (link.is_retained) link = {false, std::max(link.required_lsn, last_lsn)};
  }
}

void JournalLinks::remove_synced_links(Lsn synced_lsn) {
  std::erase_if(links_, [&](const auto& entry) {
    if (entry.second.is_retained || entry.second.required_lsn > synced_lsn) return false;
    // A link that remains costs only space, until the next start.
    std::ignore = disk_.remove_file(entry.first);
    return true;
  });
}

StatusOr<std::vector<Bytes>> JournalLinks::recover_batches(const Log& log) {
  std::vector<JournalEntry> entries;
  AlignedBuffer content;
  for (const auto& [name, link] : links_) {
    if (!link.is_retained && link.required_lsn <= log.get_last_lsn()) continue;
    auto opened_file = disk_.open_file(name, OpenMode::kExisting);
    if (opened_file.status().code() == StatusCode::kNotFound) {
      if (!link.is_retained) continue;
      return Status(StatusCode::kCorruption, opened_file.status().message());
    }
    MINITX_ASSIGN_OR_RETURN(const auto file, std::move(opened_file));
    if (is_rule_enabled(SafetyRule::kJournalSeal)) MINITX_RETURN_IF_ERROR(file->seal());
    MINITX_RETURN_IF_ERROR(
        file->read_blocking(0, content.reset(round_up_to_block(file->get_size()))));
    MINITX_RETURN_IF_ERROR(
        collect_journal_entries(content.get_view(), name, log.get_log_id(), entries));
  }
  return select_next_batches(std::move(entries), log.get_last_lsn());
}

}  // namespace minitx
