#include "links/stream_connection.h"

#include <utility>

namespace minitx {
namespace {

constexpr uint32_t kMinCreditBytes = kStreamWindowBytes / 4;

}  // namespace

StreamConnection::StreamConnection(ConnectionSet& set, std::string address,
                                   NoRouteCallback on_no_route)
    : FramedConnection(set, false, FlushPhase::kOutgoing),
      opening_(new Opening{std::move(on_no_route)}),
      peer_credential_(Credential::kCluster),
      address_(std::move(address)) {}

StreamConnection::StreamConnection(ConnectionSet& set, Credential peer_credential)
    : FramedConnection(set, true, FlushPhase::kAccepted), peer_credential_(peer_credential) {}

StreamConnection::~StreamConnection() { close_connection(); }

std::string StreamConnection::get_peer_name() const { return is_accepted() ? "proxy" : address_; }

void StreamConnection::send_to_delegate(ByteView message) {
  if (get_link() != nullptr) get_link()->send_delegate_frame(*this, message);
}

void StreamConnection::write_output() {
  get_link()->send_output(*this);
  return_credit();
}

void StreamConnection::return_credit() {
  if (uncredited_bytes_ >= kMinCreditBytes && !has_output_backlog() && !is_input_paused()) {
    get_link()->send_credit(*this, std::exchange(uncredited_bytes_, 0));
  }
}

void StreamConnection::close_transport() {
  if (get_link() == nullptr) return;
  get_link()->close_stream(*this, {StatusCode::kUnavailable, "connection closed by the peer"});
}

ByteView StreamConnection::peek_output() {
  const ByteQueue& queue = get_send_queue();
  return queue.is_empty() ? ByteView() : queue.get_front().substr(0, credit_bytes_);
}

void StreamConnection::consume_output(size_t size) {
  ByteQueue& queue = get_send_queue();
  if (opening_) opening_->sent_bytes += queue.get_front().substr(0, size);
  credit_bytes_ -= size;
  queue.remove_prefix(size);
  record_output_progress();
  return_credit();
}

bool StreamConnection::handle_data(ByteView payload) {
  opening_.reset();
  uncredited_bytes_ += payload.size();
  if (uncredited_bytes_ > kStreamWindowBytes) return false;
  if (uncredited_bytes_ >= kMinCreditBytes) schedule_flush();
  ConnectionSet& set = get_set();
  if (deliver_messages(payload)) set.enforce_memory_limit();
  return true;
}

bool StreamConnection::handle_credit(uint32_t credit_bytes) {
  opening_.reset();
  if (credit_bytes > kStreamWindowBytes - credit_bytes_) return false;
  credit_bytes_ += credit_bytes;
  schedule_flush();
  return true;
}

void StreamConnection::handle_end(const Status& reason) {
  const std::unique_ptr<Opening> opening = std::move(opening_);
  if (opening == nullptr || reason.code() != kNoRouteCode) {
    return fail({StatusCode::kUnavailable, reason.message()});
  }
  for (ByteQueue& queue = get_send_queue(); !queue.is_empty();) {
    opening->sent_bytes += queue.get_front();
    queue.remove_prefix(queue.get_front().size());
  }
  close_connection();
  opening->on_no_route(opening->sent_bytes);
}

}  // namespace minitx
