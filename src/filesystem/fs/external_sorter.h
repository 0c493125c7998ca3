// Sorts more records than fit in memory: sorted runs in a temporary file, and then one merge.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/errors.h"
#include "runtime/temporary_file.h"

namespace minitx::fs {

// Shared by the sorters of one computation.
struct SortContext {
  std::string temporary_directory;
  size_t buffer_bytes = 0;  // The buffer size of each sorter.
  // The first I/O error. After it, sorters may lack records.
  Status status;
};

// `Record` is trivially copyable, and its get_sort_key() gives the order. Add all records first,
// and then read each once.
template <typename Record>
class ExternalSorter {
 public:
  explicit ExternalSorter(SortContext& context) : context_(&context) {}

  void add_record(const Record& record) {
    if (buffer_.size() == get_buffer_capacity()) write_run();
    buffer_.push_back(record);
    ++record_count_;
  }
  uint64_t get_record_count() const { return record_count_; }

  // Returns the lowest unread record, or nullptr. It is valid until pop_record.
  const Record* peek_record() {
    if (!std::exchange(is_merging_, true)) start_merge();
    return runs_.empty() ? nullptr : &runs_.front().get_head();
  }
  std::optional<Record> pop_record() {
    if (peek_record() == nullptr) return std::nullopt;
    std::ranges::pop_heap(runs_, has_higher_head);
    Run& run = runs_.back();
    const Record record = run.records[run.position++];
    if (run.position < run.records.size() || refill_run(run)) {
      std::ranges::push_heap(runs_, has_higher_head);
    } else {
      runs_.pop_back();
    }
    return record;
  }
  // Pops the lowest record only if `predicate` accepts it.
  template <typename Predicate>
  std::optional<Record> pop_record_if(Predicate predicate) {
    const Record* record = peek_record();
    return record != nullptr && predicate(*record) ? pop_record() : std::nullopt;
  }

 private:
  struct Run {
    const Record& get_head() const { return records[position]; }

    // The indexes in the file of the records that are not in `records` yet.
    uint64_t next_index = 0;
    uint64_t end_index = 0;
    std::vector<Record> records;
    size_t position = 0;
  };

  static bool has_higher_head(const Run& left, const Run& right) {
    return right.get_head().get_sort_key() < left.get_head().get_sort_key();
  }
  size_t get_buffer_capacity() const {
    return std::max<size_t>(context_->buffer_bytes / sizeof(Record), 1);
  }
  void sort_buffer() {
    std::ranges::sort(buffer_, {}, [](const Record& record) { return record.get_sort_key(); });
  }

  Status append_buffer_to_file() {
    if (!file_) {
      MINITX_ASSIGN_OR_RETURN(file_, TemporaryFile::create(context_->temporary_directory));
    }
    const uint64_t start_index = runs_.empty() ? 0 : runs_.back().end_index;
    runs_.push_back({start_index, start_index + buffer_.size()});
    return file_->write_bytes(
        start_index * sizeof(Record),
        {reinterpret_cast<const char*>(buffer_.data()), buffer_.size() * sizeof(Record)});
  }
  void write_run() {
    sort_buffer();
    if (context_->status.ok()) context_->status = append_buffer_to_file();
    buffer_.clear();
  }

  // Returns false if the run has no further record.
  bool refill_run(Run& run) {
    if (run.next_index == run.end_index || !context_->status.ok()) return false;
    run.records.resize(std::min(run.end_index - run.next_index, refill_count_));
    run.position = 0;
    context_->status = file_->read_bytes(
        run.next_index * sizeof(Record),
        {reinterpret_cast<char*>(run.records.data()), run.records.size() * sizeof(Record)});
    run.next_index += run.records.size();
    return context_->status.ok();
  }

  void start_merge() {
    if (!file_) {
      sort_buffer();
      if (!buffer_.empty()) runs_.push_back({.records = std::move(buffer_)});
      return;
    }
    write_run();
    buffer_ = std::vector<Record>();
    refill_count_ = std::max<size_t>(get_buffer_capacity() / runs_.size(), 1);
    for (Run& run : runs_) refill_run(run);
    if (!context_->status.ok()) runs_.clear();
    std::ranges::make_heap(runs_, has_higher_head);
  }

  SortContext* context_;
  std::vector<Record> buffer_;
  uint64_t record_count_ = 0;
  std::optional<TemporaryFile> file_;
  // During the merge, a heap of the runs that have unread records.
  std::vector<Run> runs_;
  uint64_t refill_count_ = 0;
  bool is_merging_ = false;
};

}  // namespace minitx::fs
