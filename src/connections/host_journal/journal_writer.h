// Writes one host journal: a prewritten file that is used as a ring, with group commit for all its
// members. See storage/journal_file.h.
//
// It never reads, and never waits for a member or for the disk. If an entry that is still required
// would be overwritten, it leaves the file to the members' hard links and starts another.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/smoothed_duration.h"
#include "env/scheduler.h"
#include "replica/journal_messages.h"
#include "storage/journal_file.h"

namespace minitx {

class JournalWriter {
 public:
  using Position = uint64_t;
  static constexpr Position kNoPosition = ~Position{0};

  // No method may add or remove a member.
  class Member {
   public:
    virtual ~Member() = default;
    virtual NodeId get_node_id() const = 0;
    // Returns the lowest result of append_entry whose entry is still required, or kNoPosition.
    virtual Position get_required_position() const = 0;
    // is_ready() has become true.
    virtual void handle_file_start() = 0;
    // The file takes no more entries, and its unsynced ones are dropped.
    virtual void handle_file_end() = 0;
    // The file was not sealed at a time after every call of the writer so far, and the entries
    // whose position is below `end_position` are synced.
    virtual void handle_progress(Position end_position) = 0;
  };

  // The references must outlive the writer. `on_unused` may destroy it, and runs when it has no
  // member and no operation in flight.
  JournalWriter(Scheduler& scheduler, SharedFileFactory& files, std::string path_prefix,
                uint64_t ring_bytes, Task on_unused);

  void add_member(Member& member);
  void remove_member(Member& member);
  // Includes the ended grants that are not retired.
  bool has_member(NodeId node_id) const;
  // Between these calls, the entries of an ended grant from `position` on are not overwritten. If
  // the second call is late, the file ends.
  void retain_entries(uint64_t grant_id, NodeId node_id, Position position);
  void release_entries(uint64_t grant_id) { ended_grants_.erase(grant_id); }

  bool is_ready() const { return state_ == State::kReady; }
  // The remaining methods require is_ready().
  JournalOffer create_offer() const;
  uint64_t get_file_id() const { return file_id_; }
  Position get_synced_position() const { return synced_frame_.position; }
  // Returns kNoPosition, and appends nothing, if the next frame is full.
  Position append_entry(const JournalEntryHeader& header, ByteView batch);
  // Calls handle_progress at the end of this pass.
  void schedule_progress();
  // Returns how long a write takes, or the age of the one in flight if that is higher.
  Duration get_sync_latency() const;

 private:
  enum class State : uint8_t { kWithoutFile, kPreparing, kReady };

  struct EndedGrant {
    EndedGrant(NodeId node_id, Position position, Scheduler& scheduler)
        : node_id(node_id), required_position(position), retirement_timer(scheduler) {}

    NodeId node_id;
    Position required_position;
    Timer retirement_timer;
  };

  bool is_writing() const { return written_end_position_ > synced_end_position_; }
  void update_state();
  void start_file();
  void prewrite_file(uint64_t offset);
  void end_file(const Status& reason);
  void start_write();
  void finish_write(const JournalFrameHeader& frame, const Status& status);
  void schedule_idle_frame();

  Scheduler& scheduler_;
  SharedFileFactory& files_;
  const std::string path_prefix_;
  const uint64_t ring_bytes_;
  Task on_unused_;
  std::vector<Member*> members_;
  State state_ = State::kWithoutFile;
  uint64_t file_id_ = 0;
  std::map<uint64_t, EndedGrant> ended_grants_;  // By grant id.
  bool has_abandoned_grant_ = false;
  bool has_failed_ = false;  // Since a file was last ready.
  JournalFrameHeader synced_frame_;
  Position synced_end_position_ = 0;
  Position written_end_position_ = 0;  // Includes the frame in flight.
  AlignedBuffer open_frame_;
  AlignedBuffer written_frame_;
  TimePoint write_start_time_;
  SmoothedDuration sync_latency_;
  std::unique_ptr<File> file_;
  Timer progress_timer_{scheduler_};
  Timer idle_timer_{scheduler_};
  Timer retry_timer_{scheduler_};  // Pending after a disk error.
};

}  // namespace minitx
