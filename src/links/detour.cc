#include "links/detour.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "config/address.h"
#include "protocol/backoff.h"

namespace minitx {
namespace {

// So many third hosts are tried without a backoff.
constexpr uint32_t kImmediateAttemptCount = 3;
// An active detour sends a probe at this multiple of check_interval, which is also its timeout.
constexpr int kProbeIntervalCheckCount = 5;

class Probe final : public LinkStream {
 public:
  bool is_answered() const { return get_link() == nullptr && has_succeeded_; }
  bool has_failed() const { return get_link() == nullptr && !has_succeeded_; }

 private:
  bool handle_data(ByteView /*payload*/) override { return false; }
  bool handle_credit(uint32_t /*credit_bytes*/) override { return false; }
  void handle_end(const Status& reason) override { has_succeeded_ = reason.ok(); }
  ByteView peek_output() override { return {}; }
  void consume_output(size_t /*size*/) override {}

  bool has_succeeded_ = false;
};

}  // namespace

class Detour::ThirdHostLink final : public Link {
 public:
  ThirdHostLink(Detour& detour, std::string third_host)
      : Link(detour.context_.scheduler, Side::kConnecting, detour.context_.timeouts),
        third_host(std::move(third_host)),
        detour_(detour) {
    const Context& context = detour.context_;
    set_connection(
        context.network.connect(join_address(this->third_host, context.port), get_handler()),
        context.cluster_id);
  }
  ~ThirdHostLink() override {
    interrupt_streams({StatusCode::kUnavailable, "the detour has ended"});
  }

  // Only the probes of an active detour make the destination report the broken link.
  void send_probe() {
    const std::string address = join_address(detour_.host_, detour_.context_.port);
    const std::string source_host =
        detour_.is_active_ ? detour_.context_.owner.get_local_host() : "";
    open_stream(probe, {.is_probe = true,
                        .address = address,
                        .route = Route::kToThirdHost,
                        .source_host = source_host});
    detour_.check_count_ = 0;
  }

  Route get_route() const override { return Route::kToThirdHost; }

  const std::string third_host;
  Probe probe;

 private:
  bool handle_open(StreamId /*stream_id*/, const StreamRequest& /*request*/) override {
    return false;
  }
  void handle_failure(const Status& /*reason*/) override { detour_.abandon_third_host(); }

  Detour& detour_;
};

Detour::Detour(const Context& context, std::string host)
    : context_(context),
      host_(std::move(host)),
      third_host_index_(context.scheduler.generate_random()),
      timer_(context.scheduler) {}

Detour::~Detour() = default;

Link* Detour::get_link() const { return is_active_ ? link_.get() : nullptr; }

void Detour::start_search(Duration delay) {
  if (!timer_.is_pending()) schedule_check(delay);
}

void Detour::stop_search() {
  if (is_active_) return;
  failure_count_ = 0;
  timer_.cancel();
  close_link();
}

void Detour::schedule_check(Duration delay) {
  timer_.start_after(delay, [this] { check_route(); });
}

void Detour::check_route() {
  schedule_check(context_.options.check_interval);
  const bool is_direct_link_up = context_.owner.check_direct_link(host_);
  if (is_direct_link_up && !is_active_) return stop_search();
  if (!link_) return try_next_host();

  const Probe& probe = link_->probe;
  ++check_count_;
  if (probe.has_failed() || (!probe.is_answered() && check_count_ >= kProbeIntervalCheckCount)) {
    return abandon_third_host();
  }
  if (is_active_) return check_active_route(is_direct_link_up);
  // A host that has just resumed answers both routes at about the same time.
  if (!probe.is_answered() || !std::exchange(is_confirmed_, true)) return;
  spdlog::warn("a link is broken, and a detour replaces it: host={} third_host={}", host_,
               link_->third_host);
  is_active_ = true;
  failure_count_ = 0;
  last_silence_time_ = context_.scheduler.get_time();
  context_.owner.close_direct_link(host_);
  link_->send_probe();
}

void Detour::check_active_route(bool is_direct_link_up) {
  const TimePoint now = context_.scheduler.get_time();
  if (!is_direct_link_up) last_silence_time_ = now;
  if (now - last_silence_time_ >= context_.options.hold_time) {
    spdlog::info("a link works again: host={}", host_);
    return close_link();
  }
  if (check_count_ >= kProbeIntervalCheckCount) link_->send_probe();
}

void Detour::try_next_host() {
  const std::vector<std::string> hosts = context_.owner.list_third_hosts(host_);
  if (hosts.empty()) return schedule_check(context_.options.max_retry_interval);
  link_ = std::make_unique<ThirdHostLink>(*this, hosts[third_host_index_++ % hosts.size()]);
  link_->send_probe();
}

void Detour::abandon_third_host() {
  close_link();
  if (++failure_count_ < kImmediateAttemptCount) return schedule_check(Duration::zero());
  schedule_check(draw_backoff(context_.scheduler, context_.options.check_interval, failure_count_,
                              context_.options.max_retry_interval));
}

void Detour::close_link() {
  is_active_ = is_confirmed_ = false;
  link_.reset();
}

}  // namespace minitx
