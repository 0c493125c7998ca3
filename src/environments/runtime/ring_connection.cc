#include "runtime/ring_connection.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

namespace minitx {
namespace {

// A proxy reads this much of a ring per pass, since it has many. A process reads all of its ring,
// so that its queue forms where it can be ordered.
constexpr size_t kMaxProxyReadBytes = size_t{64} << 10;
// Each byte causes an edge-triggered event even if earlier ones are unread, so the socket is
// drained only at every so many events. Its buffer holds over a hundred one-byte messages.
constexpr uint32_t kEventsPerDrain = 16;

Status make_position_error() {
  return {StatusCode::kInvalidArgument, "the peer's position is outside the ring"};
}

}  // namespace

void RingPoller::poll_rings() {
  // A handler may close connections, and add others.
  for (size_t index = 0; index < connections_.size(); ++index) {
    RingConnection* connection = connections_[index];
    if (connection == nullptr) continue;
    if (connection->reader_->has_bytes() && connection->may_read()) {
      connection->read_ring();
    } else if (connection->loop_.get_time() - connection->activity_time_ >= idle_limit_ &&
               (connection->reader_->request_wake_up() || !connection->may_read())) {
      connection->is_polled_ = false;
      connections_[index] = nullptr;
    }
  }
  std::erase(connections_, nullptr);
}

RingConnection::RingConnection(SocketSet& set, FileDescriptor socket, bool is_accepted,
                               RingPoller* poller)
    : FramedConnection(set, is_accepted, FlushPhase::kOutgoing),
      loop_(set.get_loop()),
      poller_(poller),
      socket_(std::move(socket)),
      read_timer_(loop_) {
  const Status status =
      loop_.watch_descriptor(socket_.get(), EPOLLET | EPOLLIN | EPOLLRDHUP, *this);
  if (!status.ok()) {
    fail(status);
  } else if (is_accepted) {
    attach_rings(send_ring_memory(socket_.get()));
  }
}

RingConnection::~RingConnection() {
  if (writer_) write_ring();
  close_connection();
}

void RingConnection::attach_rings(StatusOr<RingMapping> rings) {
  if (!rings.ok()) return fail(rings.status());
  rings_ = *std::move(rings);
  if (rings_ == nullptr) return;
  reader_.emplace(is_accepted() ? rings_->to_creator : rings_->from_creator);
  writer_.emplace(is_accepted() ? rings_->from_creator : rings_->to_creator);
  if (ballot_tag_ != 0) publish_ballot_tag(ballot_tag_, log_end_);
}

void RingConnection::publish_ballot_tag(BallotTag tag, LogEnd log_end) {
  ballot_tag_ = tag;
  log_end_ = log_end;
  if (rings_ == nullptr) return;
  if (!tag_publisher_) {
    // The peer can overwrite the pointers of the tag's mutex, and so this process's memory.
    ucred peer{};
    socklen_t size = sizeof(peer);
    if (getsockopt(socket_.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
        (peer.uid != 0 && peer.uid != geteuid())) {
      return;
    }
    tag_publisher_.emplace(rings_->ballot_tag);
  }
  tag_publisher_->store_tag(tag);
  tag_publisher_->store_log_end(log_end);
}

void RingConnection::publish_receipt(const PublishedReceipt& receipt) {
  if (rings_ == nullptr) return;
  if (rings_->receipt_grant_id != receipt.grant_id) {
    rings_->receipt_lsn = 0;
    rings_->receipt_grant_id = receipt.grant_id;
  }
  rings_->receipt_lsn = receipt.synced_lsn;
}

PublishedReceipt RingConnection::get_peer_receipt() const {
  if (rings_ == nullptr) return final_receipt_;
  return {rings_->receipt_grant_id, rings_->receipt_lsn};
}

void RingConnection::close_transport() {
  if (std::exchange(is_polled_, false)) std::ranges::replace(poller_->connections_, this, nullptr);
  read_timer_.cancel();
  loop_.unwatch_descriptor(socket_.get());
  socket_ = {};
  reader_.reset();
  writer_.reset();
  tag_publisher_.reset();
  final_receipt_ = get_peer_receipt();
  rings_.reset();
}

void RingConnection::handle_events(uint32_t events) {
  if (rings_ == nullptr) {
    attach_rings(receive_ring_memory(socket_.get()));
    if (rings_ == nullptr) return;
  }
  is_peer_closed_ = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  if (++event_count_ % kEventsPerDrain == 0) {
    std::array<char, 512> bytes;
    recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  }
  read_ring();
}

void RingConnection::read_ring() {
  // The wake-up may announce space in the other ring.
  if (get_queued_bytes() > 0) schedule_flush();
  if (!may_read()) return;
  auto& set = static_cast<SocketSet&>(get_set());
  const std::span<char> buffer =
      set.get_read_buffer().first(is_accepted() ? kMaxProxyReadBytes : SharedRing::kCapacity);
  const std::optional<size_t> size = reader_->read_bytes(buffer);
  if (!size) return fail(make_position_error());
  if (*size == 0 && is_peer_closed_) {
    return fail({StatusCode::kUnavailable, "connection closed by the peer"});
  }
  if (reader_->take_wake_up_request()) wake_peer();
  if (*size == buffer.size()) loop_.report_unread_input();
  // A message's time must not precede its arrival.
  loop_.read_clock();
  if (!deliver_messages({buffer.data(), *size})) return;
  await_input(*size > 0);
  set.enforce_memory_limit();
}

void RingConnection::await_input(bool had_input) {
  // Only the proxy's advice counts.
  if (had_input && !is_accepted() && !is_peer_closed_ && reader_->get_slot_length() > 0s) {
    const Duration slot_length = std::min(reader_->get_slot_length(), OutputPacer::kMaxSlotLength);
    return read_timer_.start_at(loop_.delay_next_pass(slot_length), [this] { read_ring(); });
  }
  if (is_peer_closed_ || (!start_polling() && !reader_->request_wake_up())) schedule_read();
}

bool RingConnection::start_polling() {
  if (poller_ == nullptr || poller_->idle_limit_ == Duration::zero()) return is_polled_;
  activity_time_ = loop_.get_time();
  if (std::exchange(is_polled_, true)) return true;
  reader_->cancel_wake_up();
  poller_->connections_.push_back(this);
  return true;
}

void RingConnection::schedule_read() {
  read_timer_.start_after(kNextPassDelay, [this] { read_ring(); });
}

void RingConnection::write_output() {
  if (!writer_) return;
  if (peer_pacer_ != nullptr && loop_.get_time() >= slot_end_time_) {
    slot_end_time_ = peer_pacer_->record_write(loop_.get_time());
    writer_->set_slot_length(peer_pacer_->get_slot_length(loop_.get_time()));
  }
  const bool was_readable = may_read();
  write_ring();
  if (is_closed()) return;
  if (!was_readable && may_read()) schedule_read();
  // An answer is likely.
  start_polling();
}

void RingConnection::write_ring() {
  ByteQueue& queue = get_send_queue();
  while (!queue.is_empty()) {
    std::optional<size_t> free_size = writer_->begin_write();
    if (!free_size) return fail(make_position_error());
    if (*free_size == 0) {
      loop_.report_unread_input();
      if (writer_->request_wake_up()) return;
      // Not at once: a peer that keeps changing its position must not hold this thread.
      return schedule_read();
    }
    while (*free_size > 0 && !queue.is_empty()) {
      const ByteView bytes = queue.get_front().substr(0, *free_size);
      writer_->write_bytes(bytes);
      *free_size -= bytes.size();
      queue.remove_prefix(bytes.size());
    }
    if (writer_->publish_bytes()) wake_peer();
    record_output_progress();
  }
}

void RingConnection::wake_peer() { send(socket_.get(), "", 1, MSG_NOSIGNAL | MSG_DONTWAIT); }

}  // namespace minitx
