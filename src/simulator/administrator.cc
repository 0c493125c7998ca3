#include "simulator/administrator.h"

#include <utility>

#include "control/administration_messages.h"

namespace minitx::simulator {
namespace {

constexpr Duration kRetryInterval = 100ms;

}  // namespace

void Administrator::submit_request(Bytes request, Task on_done) {
  requests_.push_back({std::move(request), std::move(on_done)});
  if (requests_.size() == 1) send_request();
}

void Administrator::send_request() {
  connection_.reset();
  if (requests_.empty()) return timer_.cancel();
  connection_ = process_.connect(state_.random.draw_element(state_.config.managers).address, *this);
  send_message(*connection_, Hello{.cluster_id = state_.config.cluster_id,
                                   .purpose = ConnectionPurpose::kAdministration});
  const Bytes& message = requests_.front().message;
  message.copy(connection_->append_message(message.size()), message.size());
  timer_.start_after(kRetryInterval, [this] { send_request(); });
}

void Administrator::handle_message(ByteView message) {
  if (const auto reply = decode_message<ChangeReply>(message)) {
    // The tool rewrites the cluster file, which later processes read.
    state_.config.nodes = reply->membership.nodes;
    state_.world.schedule_task(0ns, std::move(requests_.front().on_done));
    requests_.pop_front();
    send_request();
  } else if (const auto refusal = decode_message<Refusal>(message);
             refusal && refusal->code != StatusCode::kUnavailable) {
    state_.report_violation(make_violation("request_refused", refusal->message));
  }
}

}  // namespace minitx::simulator
