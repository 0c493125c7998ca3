// The host journals of one relay. The followers of one host address whose data directories have the
// same parent share a journal, unless they are replicas of the same node.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "host_journal/journal_writer.h"
#include "links/stream_delegate.h"

namespace minitx {

struct JournalOptions {
  // A multiple of kDiskBlockBytes. A restarted replica reads all of it.
  uint64_t ring_bytes = uint64_t{8} << 20;
  // A follower gets its batches with the primary's next heartbeat, or at these limits.
  Duration max_hold_time = 60ms;
  size_t max_held_bytes = size_t{128} << 10;
};

class JournalSet final : public StreamDelegateFactory {
 public:
  // `owner_name` distinguishes the relay from all others of the host, and is stable over restarts.
  JournalSet(Scheduler& scheduler, std::string owner_name, std::unique_ptr<SharedFileFactory> files,
             const JournalOptions& options = {})
      : scheduler_(scheduler),
        owner_name_(std::move(owner_name)),
        files_(std::move(files)),
        options_(options) {}

  std::unique_ptr<StreamDelegate> create_delegate(StreamDelegate::Port& port,
                                                  ByteView server_address) override;
  void handle_server_message(ByteView message) override;
  // The caller must become a member of the result. Returns nullptr if there are too many journals.
  JournalWriter* select_writer(const std::string& host, const JournalRequest& request);
  // Logs once that a follower without a ballot tag gets no journal.
  void report_missing_tag();

  Scheduler& get_scheduler() { return scheduler_; }
  const JournalOptions& get_options() const { return options_; }

 private:
  Scheduler& scheduler_;
  const std::string owner_name_;
  const std::unique_ptr<SharedFileFactory> files_;
  const JournalOptions options_;
  std::map<std::string, JournalWriter> writers_;  // By path prefix.
  bool has_reported_missing_tag_ = false;
};

}  // namespace minitx
