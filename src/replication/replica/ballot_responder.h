// A replica's connections of ConnectionPurpose::kBallotCheck.
#pragma once

#include <list>

#include "protocol/ballot_messages.h"
#include "protocol/message_channel.h"

namespace minitx {

class BallotResponder {
 public:
  // `create_reply` runs after each request has arrived, so no reply is older than its request.
  explicit BallotResponder(absl::AnyInvocable<BallotReply()> create_reply)
      : create_reply_(std::move(create_reply)) {}

  void accept_connection(std::unique_ptr<Connection> connection) {
    const auto channel = channels_.emplace(channels_.end());
    const auto on_message = [this, channel](ByteView message) {
      if (!decode_message<BallotRequest>(message)) return false;
      (*channel)->send(create_reply_());
      return true;
    };
    channel->emplace(on_message, [this, channel] { channels_.erase(channel); })
        .adopt(std::move(connection));
  }

 private:
  absl::AnyInvocable<BallotReply()> create_reply_;
  std::list<std::optional<MessageChannel>> channels_;
};

}  // namespace minitx
