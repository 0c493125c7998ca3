#include "fs_journal/journal.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <filesystem>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "config/files.h"
#include "fs/status.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs_bench {
namespace {

// The last character is the format version.
constexpr std::array<char, 8> kMagic = {'f', 's', 'b', 'e', 'n', 'c', 'h', '1'};
constexpr size_t kMaxRunningCheckCount = 256;

}  // namespace

// The records follow it.
struct Journal::Header {
  std::array<char, 8> magic;
  uint32_t run_id;
  uint32_t file_count;
};

struct Journal::Report {
  uint64_t file_count = 0;
  uint64_t mismatch_count = 0;
  std::string first_mismatch;
};

FileState& FileRecord::begin_update(const FileState& state) {
  FileState& pending = states_[1 - (step_ / 2) % 2];
  is_other_state_torn_ = true;
  pending = state;
  is_other_state_torn_ = false;
  ++step_;
  return pending;
}

void FileRecord::reset_file_state() {
  const FileState empty = {.last_sequence =
                               std::max(states_[0].last_sequence, states_[1].last_sequence)};
  const bool was_verifiable = !is_unverifiable_.exchange(true);
  states_ = {empty, empty};
  step_ = 0;
  set_verifiable(was_verifiable);
}

StatusOr<std::unique_ptr<Journal>> Journal::map_file(int descriptor, size_t size_bytes,
                                                     const std::string& path) {
  void* address = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_system_error("map the journal", path);
  return std::unique_ptr<Journal>(new Journal(static_cast<Header*>(address), size_bytes));
}

StatusOr<std::unique_ptr<Journal>> Journal::create(const std::string& path, uint32_t run_id,
                                                   uint32_t file_count) {
  const FileDescriptor file(path.empty() ? memfd_create("journal", MFD_CLOEXEC)
                                         : open_path(path, O_RDWR | O_CREAT | O_TRUNC, 0644));
  const size_t size_bytes = sizeof(Header) + file_count * sizeof(FileRecord);
  if (!file.is_open() || ftruncate(file.get(), size_bytes) != 0) {
    return make_system_error("create the journal", path);
  }
  MINITX_ASSIGN_OR_RETURN(auto journal, map_file(file.get(), size_bytes, path));
  *journal->header_ = {kMagic, run_id, file_count};
  return journal;
}

StatusOr<std::unique_ptr<Journal>> Journal::open(const std::string& path) {
  const FileDescriptor file(open_path(path, O_RDWR));
  if (!file.is_open()) return make_system_error("open the journal", path);
  Header header = {};
  const bool has_header = read(file.get(), &header, sizeof(header)) == sizeof(header);
  const size_t size_bytes = lseek(file.get(), 0, SEEK_END);
  if (!has_header || header.magic != kMagic ||
      size_bytes != sizeof(Header) + header.file_count * sizeof(FileRecord)) {
    return make_error(StatusCode::kInvalidArgument, "not a journal of `bench fs`: path={}", path);
  }
  return map_file(file.get(), size_bytes, path);
}

Status Journal::check_replaceable(const std::string& path) {
  std::error_code error;
  const uintmax_t size_bytes = std::filesystem::file_size(path, error);
  if (error || size_bytes == 0 || open(path).ok()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "--journal {} exists and is not a journal; pass --overwrite to replace it",
                    path);
}

Journal::~Journal() { munmap(header_, size_bytes_); }

std::span<FileRecord> Journal::get_records() const {
  return {reinterpret_cast<FileRecord*>(header_ + 1), header_->file_count};
}

FileKey Journal::get_key(const FileRecord& record) const {
  return {header_->run_id, static_cast<uint32_t>(&record - get_records().data())};
}

Task<> Journal::verify_record(fs::FileSystem& file_system, const FileRecord& record,
                              Report& report) const {
  if (!record.is_verifiable()) co_return fs::kDone;
  const FileKey key = get_key(record);
  std::string difference =
      co_await compare_file(file_system, key, record.get_state(), record.get_other_state());
  if (!difference.empty() && record.is_pending()) {
    difference =
        co_await compare_file(file_system, key, record.get_other_state(), record.get_state());
  }
  ++report.file_count;
  if (!difference.empty() && report.mismatch_count++ == 0) report.first_mismatch = difference;
  co_return fs::kDone;
}

StatusOr<uint64_t> Journal::verify(fs::FileSystem& file_system) const {
  Report report;
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return verify_record(file_system, get_records()[index], report);
  };
  const fs::Result<> result =
      file_system.wait(fs::run_in_parallel(get_records().size(), kMaxRunningCheckCount, make_task));
  MINITX_RETURN_IF_ERROR(make_status(result.error()));
  if (report.mismatch_count == 0) return report.file_count;
  return make_error(StatusCode::kCorruption,
                    "acknowledged updates are missing: mismatch_count={} file_count={}; first: {}",
                    report.mismatch_count, report.file_count, report.first_mismatch);
}

}  // namespace minitx::fs_bench
