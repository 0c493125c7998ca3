// The small prepares of one connection that wait for a later pass.
#pragma once

#include <optional>
#include <vector>

#include "protocol/channel.h"

namespace minitx {

// Keeps them encoded and adjacent. A decoded request needs several times the memory, in five
// allocations, so a backlog of those would evict the node's tables from the CPU's cache.
class PrepareBacklog {
 public:
  // `total_bytes` sums get_memory_bytes over the backlogs of a primary, and must outlive them.
  explicit PrepareBacklog(size_t& total_bytes) : total_bytes_(total_bytes) {}
  PrepareBacklog(const PrepareBacklog&) = delete;
  PrepareBacklog& operator=(const PrepareBacklog&) = delete;
  ~PrepareBacklog() { total_bytes_ -= memory_bytes_; }

  // Copies `body`. Preconditions: it is not empty, and `sequence` exceeds all earlier ones.
  void add_prepare(uint64_t sequence, const MessageBody& body);
  // Removes the prepare if it is here, and returns it with its bytes in `buffer`.
  std::optional<MessageBody> take_prepare(uint64_t sequence, Bytes& buffer);

  size_t get_prepare_count() const { return prepare_count_; }
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Entry {
    uint64_t sequence;
    TimePoint arrival_time;
    Duration clock_offset;
    size_t position;  // In bytes_.
    size_t size;      // 0 once it is taken.
  };

  static size_t get_memory_bytes(size_t entry_count, size_t byte_count);
  void remove_taken_entries();

  std::vector<Entry> entries_;  // By sequence.
  size_t first_index_ = 0;      // The entries before it are taken.
  std::vector<char> bytes_;
  size_t prepare_count_ = 0;
  size_t memory_bytes_ = 0;
  size_t& total_bytes_;
};

}  // namespace minitx
