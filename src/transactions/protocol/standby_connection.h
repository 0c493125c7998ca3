// A connection to the likely successor of a failing primary, on which nothing has been sent. Its
// TLS handshake overlaps the failover instead of following it; see journal/tls.md.
#pragma once

#include <memory>
#include <string>

#include "env/network.h"
#include "env/scheduler.h"

namespace minitx {

class StandbyConnection final : private ConnectionHandler {
 public:
  explicit StandbyConnection(Scheduler& scheduler) : scheduler_(scheduler), timer_(scheduler) {}

  // Does nothing within kLifetime of the previous opening, unless that connection was taken.
  void open(Network& network, const std::string& address) {
    if (timer_.is_pending()) return;
    address_ = address;
    open_time_ = scheduler_.get_time();
    connection_ = network.connect(address, *this);
    timer_.start_after(kLifetime, [this] { connection_.reset(); });
  }

  // Returns whether the failover that this connection anticipates may still finish normally.
  bool is_awaiting_failover() const {
    return connection_ && scheduler_.get_time() - open_time_ < kFailoverDuration;
  }

  // Like Network::connect, but takes this connection if it is open and leads to `address`.
  std::unique_ptr<Connection> connect(Network& network, const std::string& address,
                                      ConnectionHandler& handler) {
    if (address != address_ || !connection_) return network.connect(address, handler);
    timer_.cancel();
    connection_->set_handler(handler);
    return std::move(connection_);
  }

 private:
  // Below the time for which a server waits for a Hello.
  static constexpr Duration kLifetime = 3s;
  static constexpr Duration kFailoverDuration = 400ms;

  void handle_message(ByteView /*message*/) override { connection_.reset(); }
  void handle_close(const Status& /*reason*/) override { connection_.reset(); }

  Scheduler& scheduler_;
  std::unique_ptr<Connection> connection_;
  std::string address_;
  TimePoint open_time_;
  Timer timer_;
};

}  // namespace minitx
