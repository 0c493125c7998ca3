// The host journals of one relay. The followers whose data directories have the same parent share
// one, unless they are replicas of the same node.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "host_journal/journal_writer.h"
#include "links/stream_delegate.h"

namespace minitx {

struct JournalOptions {
  // A multiple of kDiskBlockBytes. A restarted replica reads all of it.
  uint64_t file_bytes = uint64_t{8} << 20;
  // A follower gets its batches with the primary's next heartbeat, or above these limits.
  Duration max_hold_time = 50ms;
  size_t max_held_bytes = size_t{128} << 10;
};

class JournalSet final : public StreamDelegateFactory {
 public:
  // Creates `directory` if it is missing.
  using DiskOpener =
      absl::AnyInvocable<StatusOr<std::unique_ptr<Disk>>(const std::string& directory)>;

  // `owner_name` distinguishes the relay from all others of the host, and is stable over restarts.
  JournalSet(Scheduler& scheduler, std::string owner_name, DiskOpener open_disk,
             const JournalOptions& options = {})
      : scheduler_(scheduler),
        owner_name_(std::move(owner_name)),
        open_disk_(std::move(open_disk)),
        options_(options) {}

  std::unique_ptr<StreamDelegate> create_delegate(StreamDelegate::Port& port,
                                                  ByteView address) override;
  // Returns nullptr if the follower must do without a journal.
  JournalWriter* find_writer(const std::string& host, NodeId node_id,
                             const std::string& data_directory);

  Scheduler& get_scheduler() { return scheduler_; }
  const JournalOptions& get_options() const { return options_; }

 private:
  Scheduler& scheduler_;
  const std::string owner_name_;
  DiskOpener open_disk_;
  const JournalOptions options_;
  // By directory. Null if it could not be opened.
  std::map<std::string, std::unique_ptr<JournalWriter>> writers_;
};

}  // namespace minitx
