#include "host_journal/journal_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

constexpr uint64_t kMinFramesPerFile = 8;
// After a disk error, the members use their own logs for this long.
constexpr Duration kRetryDelay = 10s;

}  // namespace

JournalWriter::JournalWriter(Scheduler& scheduler, std::unique_ptr<Disk> disk, uint64_t file_bytes)
    : scheduler_(scheduler),
      disk_(std::move(disk)),
      file_bytes_(file_bytes),
      progress_timer_(scheduler),
      file_timer_(scheduler) {
  const StatusOr<std::vector<std::string>> names = disk_->list_files();
  if (!names.ok()) return;
  for (const std::string& name : *names) {
    if (name.starts_with(kJournalNamePrefix)) std::ignore = disk_->remove_file(name);
  }
}

JournalWriter::~JournalWriter() { remove_file(); }

void JournalWriter::add_member(Member& member) {
  members_.push_back(&member);
  if (state_ == State::kWithoutFile) start_file();
  if (is_ready()) member.handle_file_start();
}

void JournalWriter::remove_member(Member& member) {
  needed_position_ = std::min(needed_position_, member.get_needed_position());
  std::erase(members_, &member);
}

bool JournalWriter::has_member(NodeId node_id) const {
  return std::ranges::count(members_, node_id, &Member::get_node_id) > 0;
}

bool JournalWriter::is_unused() const {
  return members_.empty() && state_ != State::kPreparing && !(is_ready() && is_writing());
}

void JournalWriter::start_file() {
  state_ = State::kPreparing;
  file_name_ = fmt::format("{}{:016x}", kJournalNamePrefix, scheduler_.generate_random());
  disk_->create_file(file_name_, [this](const Status& status) { prewrite_file(status); });
}

void JournalWriter::prewrite_file(const Status& status) {
  if (!status.ok()) return end_file(status);
  auto file = disk_->open_file(file_name_, OpenMode::kExisting);
  if (!file.ok()) return end_file(file.status());
  file_ = *std::move(file);
  std::ranges::fill(written_frame_.reset(file_bytes_), '\0');
  file_->write_and_sync(0, written_frame_.get_view(), [this](const Status& result) {
    written_frame_.clear(0);
    if (!result.ok()) return end_file(result);
    state_ = State::kReady;
    needed_position_ = kNoPosition;
    synced_position_ = written_position_ = 0;
    open_frame_.reset(sizeof(JournalFrameHeader));
    for (Member* member : members_) member->handle_file_start();
  });
}

// An ok `reason` means that the file is sealed or full.
void JournalWriter::end_file(const Status& reason) {
  if (!reason.ok()) spdlog::warn("the followers sync each batch themselves: {}", reason.message());
  state_ = State::kEnded;
  for (Member* member : members_) member->handle_file_end();
  file_timer_.start_after(reason.ok() ? kNextPassDelay : kRetryDelay, [this] {
    remove_file();
    state_ = State::kWithoutFile;
    if (!members_.empty()) start_file();
  });
}

void JournalWriter::remove_file() {
  if (!file_name_.empty()) std::ignore = disk_->remove_file(std::exchange(file_name_, {}));
  file_.reset();
}

JournalWriter::Position JournalWriter::append_entry(const JournalEntryHeader& header,
                                                    ByteView batch) {
  if (open_frame_.get_size() + sizeof(header) + batch.size() > file_bytes_ / kMinFramesPerFile) {
    return kNoPosition;
  }
  store_fixed(open_frame_.extend(sizeof(header)), header);
  open_frame_.append(batch);
  schedule_progress();
  return written_position_;
}

void JournalWriter::schedule_progress() {
  if (!progress_timer_.is_pending()) progress_timer_.defer([this] { report_progress(); });
}

Duration JournalWriter::get_sync_latency() const {
  return std::max(sync_latency_.get_value(),
                  is_writing() ? scheduler_.get_time() - write_start_time_ : Duration::zero());
}

void JournalWriter::report_progress() {
  if (!is_ready()) return;
  // The reader of a sealed file may miss the frame in flight, so no later frame may follow that.
  if (file_->is_sealed()) {
    if (!is_writing()) end_file({});
    return;
  }
  for (Member* member : members_) member->handle_progress(synced_position_);
  if (!is_writing() && open_frame_.get_size() > sizeof(JournalFrameHeader)) start_write();
}

void JournalWriter::start_write() {
  const uint64_t frame_bytes = round_up_to_block(open_frame_.get_size());
  Position position = written_position_;
  if (position % file_bytes_ + frame_bytes > file_bytes_) {
    position += file_bytes_ - position % file_bytes_;
  }
  Position needed_position = needed_position_;
  for (const Member* member : members_) {
    needed_position = std::min(needed_position, member->get_needed_position());
  }
  if (position + frame_bytes - std::min(needed_position, position) > file_bytes_) {
    return end_file({});
  }
  std::swap(open_frame_, written_frame_);
  open_frame_.reset(sizeof(JournalFrameHeader));
  finish_journal_frame(written_frame_, file_name_, position % file_bytes_);
  written_position_ = position + frame_bytes;
  write_start_time_ = scheduler_.get_time();
  file_->write_and_sync(position % file_bytes_, written_frame_.get_view(),
                        [this](const Status& status) { finish_write(status); });
}

void JournalWriter::finish_write(const Status& status) {
  if (!status.ok()) return end_file(status);
  synced_position_ = written_position_;
  sync_latency_.add_sample(scheduler_.get_time() - write_start_time_);
  schedule_progress();
}

}  // namespace minitx
