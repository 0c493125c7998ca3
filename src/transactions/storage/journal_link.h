// The hard link in a data directory to a host journal, whose batches extend the directory's log.
//
// The link keeps the file whatever becomes of the proxy that writes it, so the directory alone
// holds everything that was acknowledged for its replica. The metadata refers to the link from
// before the first acknowledgment until the log has synced the last, so a missing link is damage.
//
// Other replicas link the same file, so an earlier copy of this directory must not overwrite it.
// The link's name therefore has the grant id and a serial number, which grows with time. A
// copy that is recent enough still does, so a recovery also reads the mirror of the file, which no
// data directory links.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "storage/journal_file.h"
#include "storage/storage_context.h"

namespace minitx {

// Starts the name of each link, and is the whole name in format version 4.
inline constexpr const char* kJournalLinkName = "host.journal";

// Starts the path of each journal that `data_directory` may link.
std::string get_journal_path_prefix(const std::string& data_directory);

// Ends the path of the journal with `file_id`.
std::string format_journal_suffix(uint64_t file_id);

// The contents of the linked file or of its mirror.
struct JournalRing {
  Status status;
  AlignedBuffer contents;
};

// Like JournalLink::recover and take_batches, for a stopped replica. Changes no file. Blocks.
StatusOr<Bytes> read_journal_batches(Disk& disk, const JournalReference& reference, Lsn last_lsn);

class JournalLink {
 public:
  // Stores the metadata with get_reference(), and runs its argument once that is durable.
  using MetadataWriter = absl::AnyInvocable<void(Task on_durable)>;

  JournalLink(StorageContext& context, MetadataWriter store_metadata)
      : context_(context), store_metadata_(std::move(store_metadata)) {}

  // Takes over the link of an earlier process.
  Status restore(const JournalReference& reference);
  const JournalReference& get_reference() const { return reference_; }
  bool may_attach() const { return state_ == State::kAbsent; }
  // The end of a removal, of a rename or of a failed attachment calls
  // StorageHandler::handle_storage_progress.
  bool is_changing() const { return state_ == State::kChanging || is_renaming_; }
  // Returns whether the journal may hold batches that the log with `log_id` has not synced.
  bool extends_log(uint64_t log_id) const {
    return state_ != State::kChanging && reference_.extends_log(log_id);
  }
  bool is_removed() const { return !is_renaming_ && !context_.disk.has_file(name_); }

  // Durably links the file at `path`. After a success, the link stays until release. Precondition:
  // may_attach().
  void attach(const std::string& path, const JournalReference& reference, DiskCallback callback);
  // The next update of the metadata stores the position.
  void set_synced_position(uint64_t position) { reference_.synced_position = position; }
  // Gives the link a new name. Call it periodically.
  void update_name();
  // Seals the journal, so that its writer acknowledges nothing more, and reads it.
  void recover(DiskCallback callback);
  // Follows a successful recover. See extract_journal_batches.
  StatusOr<Bytes> take_batches(Lsn last_lsn);
  // Once the log has synced `last_lsn`, removes the link and runs `on_removed`.
  void release(
      Lsn last_lsn, Task on_removed = [] {});
  // Call whenever the log that a restart would open has changed.
  void handle_log_progress(uint64_t log_id, Lsn synced_lsn);

 private:
  enum class State : uint8_t { kAbsent, kChanging, kRetained, kReleased };

  // Returns a callback that ends the attachment after an error, and otherwise runs `next_step`.
  DiskCallback continue_attachment(Task next_step);
  void sync_link(const JournalReference& reference);
  void finish_attachment(const Status& status);
  // Seals `file` and reads it into `ring`. Only an error other than damage goes to `callback`.
  void read_ring(File& file, JournalRing& ring, DiskCallback callback);
  void recover_mirror(DiskCallback callback);
  void remove_if_obsolete();
  void remove_file();

  StorageContext& context_;
  MetadataWriter store_metadata_;
  State state_ = State::kAbsent;
  JournalReference reference_;
  std::string name_;
  uint64_t name_serial_ = 0;
  bool is_renaming_ = false;
  std::vector<std::string> inherited_names_;  // The links that an earlier process has left.
  DiskCallback on_attached_;
  Task on_removed_;
  Lsn required_lsn_ = 0;
  Lsn synced_lsn_ = 0;
  JournalRing ring_;
  JournalRing mirror_ring_;
  std::unique_ptr<File> mirror_file_;
  // Stays open, so that a running replica does not depend on the name.
  std::unique_ptr<File> file_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace minitx
