// Writes one host journal: a prewritten file that is used as a ring, with group commit for all its
// members. See storage/journal_file.h.
//
// It never reads, and never waits for a member. If an entry that is still needed would be
// overwritten, it leaves the file to the members' hard links and starts another.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/smoothed_duration.h"
#include "env/scheduler.h"
#include "storage/journal_file.h"

namespace minitx {

class JournalWriter {
 public:
  // Counts the bytes of all frames of a file, and the gaps at its end.
  using Position = uint64_t;
  static constexpr Position kNoPosition = ~Position{0};

  // No method may add or remove a member.
  class Member {
   public:
    virtual ~Member() = default;
    virtual NodeId get_node_id() const = 0;
    // Returns the lowest result of append_entry whose entry is still needed, or kNoPosition.
    virtual Position get_needed_position() const = 0;
    // A file is ready; see get_path.
    virtual void handle_file_start() = 0;
    // The file takes no more entries, and its unsynced ones are dropped.
    virtual void handle_file_end() = 0;
    // The file was not sealed at a time after every call of the writer so far, and the entries
    // whose position is below `synced_position` are synced.
    virtual void handle_progress(Position synced_position) = 0;
  };

  // Removes the files of `disk`.
  JournalWriter(Scheduler& scheduler, std::unique_ptr<Disk> disk, uint64_t file_bytes);
  // Precondition: there is no member.
  ~JournalWriter();

  // Calls handle_file_start, now or later.
  void add_member(Member& member);
  // The member's needed entries are never overwritten.
  void remove_member(Member& member);
  bool has_member(NodeId node_id) const;
  // Returns whether it has no member, and its destruction would not wait for the disk.
  bool is_unused() const;

  bool is_ready() const { return state_ == State::kReady; }
  // These two are valid while is_ready().
  const std::string& get_file_name() const { return file_name_; }
  std::string get_path() const { return disk_->get_directory() + "/" + file_name_; }
  // Returns kNoPosition, and appends nothing, if the disk lags. Precondition: is_ready().
  Position append_entry(const JournalEntryHeader& header, ByteView batch);
  // Calls handle_progress at the end of this pass.
  void schedule_progress();
  // Returns how long a write takes, or the age of the one in flight if that is higher.
  Duration get_sync_latency() const;

 private:
  enum class State : uint8_t { kWithoutFile, kPreparing, kReady, kEnded };

  bool is_writing() const { return written_position_ > synced_position_; }
  void start_file();
  void prewrite_file(const Status& status);
  void end_file(const Status& reason);
  void remove_file();
  void report_progress();
  void start_write();
  void finish_write(const Status& status);

  Scheduler& scheduler_;
  const std::unique_ptr<Disk> disk_;
  const uint64_t file_bytes_;
  std::vector<Member*> members_;
  State state_ = State::kWithoutFile;
  std::string file_name_;
  // Of removed members.
  Position needed_position_ = kNoPosition;
  // The end of the last synced frame, and of the frame in flight if there is one.
  Position synced_position_ = 0;
  Position written_position_ = 0;
  AlignedBuffer open_frame_;
  AlignedBuffer written_frame_;
  TimePoint write_start_time_;
  SmoothedDuration sync_latency_;
  std::unique_ptr<File> file_;
  Timer progress_timer_;
  Timer file_timer_;
};

}  // namespace minitx
