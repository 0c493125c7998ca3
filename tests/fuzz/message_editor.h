// Applies edits to the messages of a simulated network as they are delivered.
#pragma once

#include <map>
#include <vector>

#include "fuzz/edit_script.h"
#include "protocol/handshake.h"

namespace minitx {

using MessageCounts = std::map<MessageType, size_t>;

class MessageEditor {
 public:
  MessageEditor() = default;
  // Each edit selects a type in `valid_run_counts` and then one message of that type, so rare types
  // are edited as often as heartbeats.
  MessageEditor(const std::vector<Edit>& edits, const MessageCounts& valid_run_counts,
                bool is_trusted);

  // Returns the messages to deliver instead of `message`.
  std::vector<Bytes> edit_message(ByteView message);
  const MessageCounts& get_counts() const { return counts_; }

 private:
  void apply_edit(const Edit& edit, std::vector<Bytes>& messages) const;

  bool is_trusted_ = false;
  // By message type and occurrence.
  std::multimap<std::pair<MessageType, size_t>, Edit> edits_;
  MessageCounts counts_;
  std::map<MessageType, Bytes> latest_messages_;
};

}  // namespace minitx
