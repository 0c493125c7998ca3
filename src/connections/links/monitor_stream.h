// A process's end of a stream of StreamKind::kMonitor. It outlives the stream, and can open
// another.
#pragma once

#include <list>
#include <string>
#include <utility>

#include "links/link.h"

namespace minitx {

class MonitorStream final : public ServerMonitor, public LinkStream {
 public:
  using Registry = std::list<MonitorStream*>;

  // `registry` contains this object until its destruction. `on_end` runs when a stream has ended.
  MonitorStream(Registry& registry, std::string address, Callback on_change, Task on_end)
      : registry_(registry),
        position_(registry.insert(registry.end(), this)),
        address_(std::move(address)),
        on_change_(std::move(on_change)),
        on_end_(std::move(on_end)) {}

  ~MonitorStream() override {
    if (get_link() != nullptr) get_link()->close_stream(*this, {});
    registry_.erase(position_);
  }

  const std::string& get_address() const { return address_; }

 private:
  bool handle_data(ByteView /*payload*/) override { return false; }
  bool handle_credit(uint32_t /*credit_bytes*/) override { return false; }
  ByteView peek_output() override { return {}; }
  void consume_output(size_t /*size*/) override {}

  void handle_server_state(ServerState state) override {
    if (std::exchange(state_, state) != state) on_change_(state);
  }
  void handle_end(const Status& /*reason*/) override {
    on_end_();
    handle_server_state(ServerState::kUnknown);
  }

  Registry& registry_;
  const Registry::iterator position_;
  const std::string address_;
  Callback on_change_;
  Task on_end_;
  ServerState state_ = ServerState::kUnknown;
};

}  // namespace minitx
