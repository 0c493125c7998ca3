// Changes the membership as the command-line tool does, from a host that has no faults.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>

#include "protocol/message_channel.h"
#include "simulated_env/process.h"
#include "simulator/simulation_state.h"

namespace minitx::simulator {

class Administrator final : private ConnectionHandler {
 public:
  explicit Administrator(SimulationState& state, const std::string& host_name = "operator")
      : state_(state), process_(state.world, host_name), timer_(process_) {}

  // Sends the encoded `request` until a manager confirms it, and then runs `on_done` outside every
  // pass. Requests are sent one at a time.
  // A refusal with kFailedPrecondition is a violation, unless `may_be_refused` holds when the
  // request is sent or refused. The request then goes behind the others, which it may depend on.
  void submit_request(
      Bytes request, Task on_done,
      absl::AnyInvocable<bool()> may_be_refused = [] { return false; });
  bool is_idle() const { return requests_.empty(); }
  // These functions run the world until the leading manager, or a majority of every node, has
  // approved the managers of state.config. Like the tool, the first gives up after a timeout, which
  // is a violation if `can_elect_leader` then holds.
  void reconfigure_managers(absl::FunctionRef<bool()> can_elect_leader);
  void announce_managers();

 private:
  struct Request {
    Bytes message;
    Task on_done;
    absl::AnyInvocable<bool()> may_be_refused;
  };

  // Sends the list of managers once.
  size_t count_replies(const std::vector<std::string>& addresses, const Hello& hello,
                       MessageType reply_type);
  void send_manager_list(const std::vector<std::string>& addresses, Hello hello,
                         MessageType reply_type, size_t min_reply_count,
                         absl::FunctionRef<bool()> is_approval_required);
  void send_request();
  // A restarted node needs this before the replacement of its absent replica. It names the
  // replicas of all pending replacements, because each may be a witness for the node of another.
  void declare_destroyed();
  void handle_message(ByteView message) override;
  void handle_close(const Status& /*reason*/) override {}

  SimulationState& state_;
  SimulatedProcess process_;
  Timer timer_;
  std::unique_ptr<Connection> connection_;
  std::string manager_address_;
  MessageChannel resume_channel_{[](ByteView) { return false; }, [] {}};
  std::deque<Request> requests_;
  bool was_refusable_when_sent_ = false;
};

}  // namespace minitx::simulator
