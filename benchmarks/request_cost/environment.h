// A scheduler, a network and a log in memory. Unlike the simulated ones, they cost almost nothing.
#pragma once

#include <deque>
#include <map>

#include "measurement.h"
#include "node/participant.h"
#include "runtime/timer_queue.h"

namespace minitx::request_cost {

// Byte strings, each with a tag, in one buffer.
template <typename Tag>
class TaggedBuffer {
 public:
  char* append_entry(Tag tag, size_t size) {
    MINITX_CHECK(used_bytes_ + size <= bytes_.size(), "buffer is full: used_bytes={}", used_bytes_);
    char* data = bytes_.data() + std::exchange(used_bytes_, used_bytes_ + size);
    entries_.emplace_back(tag, ByteView(data, size));
    return data;
  }
  // Passes each entry to `visitor`, removes them all, and returns their total size.
  template <typename Visitor>
  size_t drain_entries(Visitor visitor) {
    for (const auto& [tag, data] : entries_) visitor(tag, data);
    entries_.clear();
    return std::exchange(used_bytes_, 0);
  }

 private:
  Bytes bytes_ = Bytes(size_t{32} << 20, '\0');
  size_t used_bytes_ = 0;
  std::vector<std::pair<Tag, ByteView>> entries_;
};

class Process;

struct World {
  TimePoint time{1h};
  std::map<std::string, std::pair<Process*, Network::AcceptCallback>> listeners;
  // The handler of each end of each connection, or nullptr once that end is destroyed.
  std::deque<ConnectionHandler*> handlers;
};

class Process final : public Scheduler, public Network {
 public:
  explicit Process(World& world) : world_(world) {}

  // Returns the size of the messages that it has handled.
  size_t run_pass() {
    const size_t byte_count = inbox_.drain_entries([](ConnectionHandler** handler, ByteView data) {
      if (*handler != nullptr) (*handler)->handle_message(data);
    });
    timers_.run_expired_timers(world_.time);
    timers_.run_deferred_tasks();
    return byte_count;
  }

  TimePoint get_time() override { return world_.time; }
  // Has the cost of a real call, but a deterministic result.
  TimePoint read_clock() override {
    read_cpu_time(CLOCK_BOOTTIME);
    return world_.time;
  }
  Duration get_wall_time() override { return world_.time.time_since_epoch() + 500'000h; }
  uint64_t generate_random() override { return 1; }
  TimerId start_timer(TimePoint deadline, Task task) override {
    if (deadline > world_.time) return timers_.add_timer(deadline, std::move(task));
    return timers_.add_deferred_task(std::move(task));
  }
  void cancel_timer(TimerId timer_id) override { timers_.cancel(timer_id); }
  bool has_pending_events() const override { return false; }

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    auto& [server, on_accept] = world_.listeners.at(address);
    ConnectionHandler*& own_handler = world_.handlers.emplace_back(&handler);
    ConnectionHandler*& server_handler = world_.handlers.emplace_back();
    on_accept(std::make_unique<Endpoint>(server_handler, *this, own_handler));
    return std::make_unique<Endpoint>(own_handler, *server, server_handler);
  }
  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    world_.listeners[address] = {this, std::move(callback)};
    return std::make_unique<Listener>();
  }

 private:
  class Endpoint final : public Connection {
   public:
    Endpoint(ConnectionHandler*& handler, Process& peer, ConnectionHandler*& peer_handler)
        : handler_(handler), peer_(peer), peer_handler_(peer_handler) {}
    ~Endpoint() override { handler_ = nullptr; }

    void set_handler(ConnectionHandler& handler) override { handler_ = &handler; }
    char* append_message(size_t size) override {
      return peer_.inbox_.append_entry(&peer_handler_, size);
    }
    size_t get_queued_bytes() const override { return 0; }
    bool check_send_capacity(size_t /*message_bytes*/, size_t /*max_bytes*/) override {
      return true;
    }
    Credential get_peer_credential() const override { return Credential::kCluster; }

   private:
    ConnectionHandler*& handler_;
    Process& peer_;
    ConnectionHandler*& peer_handler_;
  };

  World& world_;
  TimerQueue timers_;
  TaggedBuffer<ConnectionHandler**> inbox_;
};

// Replicates records and confirms reads after one pass, and persists records after two.
class PipelinedLog final : public ReplicatedLog {
 public:
  explicit PipelinedLog(World& world) : world_(world) {}

  void start_pass() {
    persisted_lsn_ = std::exchange(replicated_lsn_, last_lsn_);
    ++confirmed_ticket_;
  }
  TaggedBuffer<Lsn>& get_new_records() { return new_records_; }

  Ballot get_ballot() const override { return 1; }
  Lsn append_record(size_t size, Urgency /*urgency*/,
                    absl::FunctionRef<void(char*)> fill) override {
    fill(new_records_.append_entry(++last_lsn_, size));
    return last_lsn_;
  }
  void expedite_records() override {}
  Lsn get_last_lsn() const override { return last_lsn_; }
  Lsn get_replicated_lsn() const override { return replicated_lsn_; }
  Lsn get_persisted_lsn() const override { return persisted_lsn_; }
  TimePoint get_oldest_unpersisted_time() const override { return world_.time; }
  Duration get_sync_latency() const override { return 2ms; }
  uint64_t get_backlog_limit() const override { return UINT64_MAX; }
  ReadTicket register_read() override { return confirmed_ticket_ + 1; }
  bool is_read_confirmed(ReadTicket ticket) override { return ticket <= confirmed_ticket_; }
  bool has_quorum() const override { return true; }
  Status get_write_status() const override { return {}; }

 private:
  World& world_;
  TaggedBuffer<Lsn> new_records_;
  Lsn last_lsn_ = make_lsn(1, 0);
  Lsn replicated_lsn_ = last_lsn_;
  Lsn persisted_lsn_ = last_lsn_;
  ReadTicket confirmed_ticket_ = 0;
};

}  // namespace minitx::request_cost
