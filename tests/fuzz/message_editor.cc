#include "fuzz/message_editor.h"

#include <array>

#include "control/administration_messages.h"
#include "control/backup_messages.h"
#include "control/control_messages.h"
#include "control/membership_messages.h"
#include "protocol/channel.h"
#include "protocol/data_loss.h"
#include "protocol/watermark_messages.h"
#include "replica/replication_messages.h"

namespace minitx {
namespace {

// A quarter of the edits apply to several messages of their type: one message often lacks the
// field.
constexpr uint8_t kMinRepeatedGroup = 192;
constexpr size_t kRepeatCount = 32;

struct MessageFormat {
  Bytes default_message;
  bool (FieldEditor::*edit_encoding)(Bytes&);
};
using MessageFormats = std::map<MessageType, MessageFormat>;

template <typename... Messages>
MessageFormats create_plain_formats() {
  return {{Messages::kType,
           {encode(Messages::kType, Messages{}),
            &FieldEditor::edit_encoding<MessageType, Messages>}}...};
}

template <typename... Messages>
MessageFormats create_transaction_formats() {
  return {{Messages::kType,
           {encode(Messages::kType, Envelope{}, Messages{}),
            &FieldEditor::edit_encoding<MessageType, Envelope, Messages>}}...};
}

const MessageFormats& get_formats() {
  static const MessageFormats formats = [] {
    MessageFormats result = create_plain_formats<
        Hello, SubscriptionProbe, Refusal, FailureEntries, Membership, ManagerAddresses, Lead,
        Follow, BeginCopy, BeginLog, Append, AppendReply, DiscardOldData, Depose, Registration,
        Report, CurrentBallot, Promote, HandOver, Poll, PollReply, DataLossReport, DataLossClaim,
        GetReplicaState, ReplicaState, GetReplicaStatus, GetClusterStatus, ReplaceReplica, AddNodes,
        EnlargeNode, ResumeNodes, AppendMarker, AddManagers, MembershipSynced, GetReplicaMembership,
        ReplicaMembership, SetManagers, ReadCheckpointPiece, ReadPersistedLog>();
    result.merge(create_transaction_formats<Confirmation, Welcome, Prepare, Reply, Decision, Query,
                                            Watch, Watermark, Blocking, ExpediteVote, RunPrepare,
                                            ProgressRequest, Progress, Disconnect, RollbackReport,
                                            DurableNotice, WatermarkQuery, WatermarkReply>());
    return result;
  }();
  return formats;
}

template <typename Map>
const auto& select_entry(const Map& map, uint64_t index) {
  return *std::next(map.begin(), index % map.size());
}

}  // namespace

MessageEditor::MessageEditor(const std::vector<Edit>& edits, const MessageCounts& valid_run_counts,
                             bool is_trusted)
    : is_trusted_(is_trusted) {
  for (const Edit& edit : edits) {
    const auto& [type, count] = select_entry(valid_run_counts, edit.group);
    const size_t stride = count / 256 + 1;
    const size_t first_index = edit.occurrence * stride % count;
    const size_t repeat_count = edit.group >= kMinRepeatedGroup ? kRepeatCount : 1;
    for (size_t index = first_index; index < first_index + repeat_count; ++index) {
      edits_.insert({{type, index}, edit});
    }
  }
}

std::vector<Bytes> MessageEditor::edit_message(ByteView message) {
  const MessageType type = get_message_type(message);
  latest_messages_[type] = message;
  std::vector<Bytes> messages{Bytes(message)};
  const auto [first, last] = edits_.equal_range({type, counts_[type]++});
  for (auto entry = first; entry != last && !messages.empty(); ++entry) {
    apply_edit(entry->second, messages);
  }
  return messages;
}

void MessageEditor::apply_edit(const Edit& edit, std::vector<Bytes>& messages) const {
  Bytes& message = messages.back();
  switch (edit.operation % 16) {
    case 15:
      return messages.pop_back();
    case 14:
      return message.resize(edit.position % (message.size() + 2));
    case 13:
      return messages.push_back(select_entry(latest_messages_, edit.position).second);
    case 12:
      return messages.push_back(select_entry(get_formats(), edit.position).second.default_message);
    case 11:
      if (!is_trusted_) return edit_bytes(edit, message);
      [[fallthrough]];
    default:
      const auto format = get_formats().find(get_message_type(message));
      FieldEditor editor(edit, is_trusted_);
      if (format != get_formats().end()) (editor.*format->second.edit_encoding)(message);
  }
}

}  // namespace minitx
