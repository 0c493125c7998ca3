#include "host_journal/journal_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "storage/checksum.h"
#include "storage/journal_link.h"

namespace minitx {
namespace {

constexpr uint64_t kMinFramesPerRing = 8;
// A larger write would delay the syncs of other processes, and zeroing its buffer this thread.
constexpr uint64_t kPrewriteStepBytes = uint64_t{512} << 10;
// After a disk error, the members use their own logs for this long.
constexpr Duration kRetryDelay = 10s;
// A follower that has not retired an ended grant by then is probably dead. The end of the file lets
// an operator copy its data directory.
constexpr Duration kRetirementTimeout = 500ms;
// An empty frame then proves that the last entries were synced.
constexpr Duration kIdleFrameDelay = 100ms;

}  // namespace

JournalWriter::JournalWriter(Scheduler& scheduler, SharedFileFactory& files,
                             std::string path_prefix, uint64_t ring_bytes, Task on_unused)
    : scheduler_(scheduler),
      files_(files),
      path_prefix_(std::move(path_prefix)),
      ring_bytes_(ring_bytes),
      on_unused_(std::move(on_unused)) {}

void JournalWriter::add_member(Member& member) {
  members_.push_back(&member);
  schedule_progress();
}

void JournalWriter::remove_member(Member& member) {
  std::erase(members_, &member);
  schedule_progress();
}

bool JournalWriter::has_member(NodeId node_id) const {
  return std::ranges::count(members_, node_id, &Member::get_node_id) > 0 ||
         std::ranges::any_of(ended_grants_,
                             [&](const auto& entry) { return entry.second.node_id == node_id; });
}

void JournalWriter::retain_entries(uint64_t grant_id, NodeId node_id, Position position) {
  if (!is_ready()) return;
  EndedGrant& grant =
      ended_grants_.try_emplace(grant_id, node_id, position, scheduler_).first->second;
  grant.retirement_timer.start_after(kRetirementTimeout, [this] {
    has_abandoned_grant_ = true;
    schedule_progress();
  });
}

JournalOffer JournalWriter::create_offer() const {
  return {path_prefix_ + format_journal_suffix(file_id_), file_id_, ring_bytes_,
          get_synced_position()};
}

JournalWriter::Position JournalWriter::append_entry(const JournalEntryHeader& header,
                                                    ByteView batch) {
  if (open_frame_.get_size() + sizeof(header) + batch.size() > ring_bytes_ / kMinFramesPerRing) {
    return kNoPosition;
  }
  store_fixed(open_frame_.extend(sizeof(header)), header);
  open_frame_.append(batch);
  if (!is_writing()) schedule_progress();
  return written_end_position_;
}

void JournalWriter::schedule_progress() {
  if (!progress_timer_.is_pending()) progress_timer_.defer([this] { update_state(); });
}

Duration JournalWriter::get_sync_latency() const {
  return std::max(sync_latency_.get_value(),
                  is_writing() ? scheduler_.get_time() - write_start_time_ : Duration::zero());
}

void JournalWriter::update_state() {
  if (state_ == State::kPreparing) return;
  if (members_.empty()) {
    if (!is_writing()) std::exchange(on_unused_, nullptr)();
    return;
  }
  if (state_ == State::kWithoutFile) {
    if (!retry_timer_.is_pending()) start_file();
    return;
  }
  // The reader of a sealed file may miss the frame in flight, so no later frame may follow that.
  if (has_abandoned_grant_ || file_->is_truncated_externally()) {
    if (!is_writing()) end_file({});
    return;
  }
  for (Member* member : members_) member->handle_progress(synced_end_position_);
  if (!is_writing() && open_frame_.get_size() > sizeof(JournalFrameHeader)) start_write();
}

void JournalWriter::start_file() {
  state_ = State::kPreparing;
  file_id_ = scheduler_.generate_random() | 1;
  files_.create_file(path_prefix_, format_journal_suffix(file_id_),
                     [this](StatusOr<std::unique_ptr<File>> file) {
                       if (!file.ok()) return end_file(file.status());
                       file_ = *std::move(file);
                       prewrite_file(0);
                     });
}

// The first block gets an empty frame, so that a file of zeros is damage.
void JournalWriter::prewrite_file(uint64_t offset) {
  const uint64_t size = std::min(kPrewriteStepBytes, ring_bytes_ + kDiskBlockBytes - offset);
  if (size == 0) {
    state_ = State::kReady;
    has_failed_ = false;
    synced_frame_ = {};
    synced_end_position_ = written_end_position_ = kDiskBlockBytes;
    open_frame_.reset(sizeof(JournalFrameHeader));
    for (Member* member : members_) member->handle_file_start();
    return schedule_progress();
  }
  written_frame_.reset(offset == 0 ? sizeof(JournalFrameHeader) : 0);
  if (offset == 0) finish_journal_frame(written_frame_, {}, file_id_);
  const size_t zero_count = size - written_frame_.get_size();
  std::fill_n(written_frame_.extend(zero_count), zero_count, '\0');
  file_->write_and_sync(offset, written_frame_.get_view(), [=, this](const Status& status) {
    status.ok() ? prewrite_file(offset + size) : end_file(status);
  });
}

// An ok `reason` means that the file is sealed, full or abandoned. Precondition: no write is in
// flight.
void JournalWriter::end_file(const Status& reason) {
  if (!reason.ok()) {
    spdlog::log(std::exchange(has_failed_, true) ? spdlog::level::debug : spdlog::level::warn,
                "the followers sync each batch themselves: {}", reason.message());
    retry_timer_.start_after(kRetryDelay, [this] { schedule_progress(); });
  }
  state_ = State::kWithoutFile;
  written_end_position_ = synced_end_position_;
  ended_grants_.clear();
  has_abandoned_grant_ = false;
  idle_timer_.cancel();
  file_.reset();
  for (Member* member : members_) member->handle_file_end();
  schedule_progress();
}

void JournalWriter::start_write() {
  const uint64_t frame_bytes = round_up_to_block(open_frame_.get_size());
  Position position = written_end_position_;
  if (position % ring_bytes_ + frame_bytes > ring_bytes_) {
    position += ring_bytes_ - position % ring_bytes_;
  }
  if (position + frame_bytes > synced_frame_.required_position + ring_bytes_) {
    spdlog::info("a follower lags, so a new host journal replaces the full one: path={}",
                 create_offer().path);
    return end_file({});
  }
  JournalFrameHeader frame{.position = position,
                           .previous_position = synced_frame_.position,
                           .required_position = position,
                           .entry_bytes = open_frame_.get_size() - sizeof(JournalFrameHeader)};
  for (const Member* member : members_) {
    frame.required_position = std::min(frame.required_position, member->get_required_position());
  }
  for (const auto& [grant_id, grant] : ended_grants_) {
    frame.required_position = std::min(frame.required_position, grant.required_position);
  }
  std::swap(open_frame_, written_frame_);
  open_frame_.reset(sizeof(JournalFrameHeader));
  finish_journal_frame(written_frame_, frame, file_id_);
  written_end_position_ = position + frame_bytes;
  write_start_time_ = scheduler_.get_time();
  file_->write_and_sync(position % ring_bytes_, written_frame_.get_view(),
                        [this, frame](const Status& status) { finish_write(frame, status); });
}

void JournalWriter::finish_write(const JournalFrameHeader& frame, const Status& status) {
  if (!status.ok()) return end_file(status);
  synced_frame_ = frame;
  synced_end_position_ = written_end_position_;
  sync_latency_.add_sample(scheduler_.get_time() - write_start_time_);
  if (frame.entry_bytes > 0 && !idle_timer_.is_pending()) schedule_idle_frame();
  schedule_progress();
}

void JournalWriter::schedule_idle_frame() {
  idle_timer_.start_after(kIdleFrameDelay, [this, position = synced_end_position_] {
    if (written_end_position_ != position) return schedule_idle_frame();
    file_->is_truncated_externally() ? end_file({}) : start_write();
  });
}

}  // namespace minitx
