#include "proxy/relay_link.h"

#include <utility>

namespace minitx {

void RelayLink::join_streams(RelayLink& first_link, StreamId first_id, RelayLink& second_link,
                             StreamId second_id) {
  first_link.routes_.emplace(first_id, Route{&second_link, second_id});
  second_link.routes_.emplace(second_id, Route{&first_link, first_id});
}

void RelayLink::set_connection(std::unique_ptr<FramedConnection> connection) {
  connection_ = std::move(connection);
  connection_->set_handler(*this);
  send_link_message(*connection_, LinkHello{});
}

void RelayLink::handle_message(ByteView message) {
  if (!std::exchange(has_hello_, true)) {
    if (const Status status = check_hello(message); !status.ok()) connection_->fail(status);
    return;
  }
  const std::optional<LinkFrame> frame = decode_link_frame(message);
  if (!frame || !dispatch_frame(*frame)) connection_->fail(make_frame_error(message));
}

bool RelayLink::dispatch_frame(LinkFrame frame) {
  switch (frame.type) {
    case LinkFrameType::kOpen:
      return handle_open_frame(frame);
    case LinkFrameType::kBypass:
      return false;
    case LinkFrameType::kPing:
      send_link_message(*connection_, LinkFrame{LinkFrameType::kPong});
      return true;
    case LinkFrameType::kPong:
      return true;
    default:
      break;
  }
  const auto entry = routes_.find(frame.stream_id);
  if (entry == routes_.end()) return true;
  Route& route = entry->second;
  if (frame.type == LinkFrameType::kData) {
    if (frame.payload.size() > route.credit_bytes) return false;
    route.credit_bytes -= frame.payload.size();
  } else if (frame.type == LinkFrameType::kCredit) {
    uint32_t& credit_bytes = route.link->routes_.at(route.stream_id).credit_bytes;
    if (frame.value > kStreamWindowBytes - credit_bytes) return false;
    credit_bytes += frame.value;
  }
  const StreamId stream_id = std::exchange(frame.stream_id, route.stream_id);
  send_link_message(*route.link->connection_, frame);
  if (frame.type == LinkFrameType::kClose) {
    route.link->remove_stream(route.stream_id);
    remove_stream(stream_id);
  }
  return true;
}

void RelayLink::close_streams(LinkFrame frame) {
  for (const auto& [stream_id, route] : std::exchange(routes_, {})) {
    frame.stream_id = route.stream_id;
    send_link_message(*route.link->connection_, frame);
    route.link->remove_stream(route.stream_id);
  }
}

void RelayLink::remove_stream(StreamId stream_id) {
  routes_.erase(stream_id);
  handle_stream_close();
}

}  // namespace minitx
