#include "proxy/relay_thread.h"

#include <sys/prctl.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "config/cluster_process.h"
#include "proxy/process_state_reader.h"
#include "proxy/proxy_network.h"
#include "runtime/background_thread.h"

namespace minitx {
namespace {

constexpr uint64_t kDefaultPacketsPerSecond = 8000;
// More than a chain of dependent messages can cause, so such a chain is never paced.
constexpr uint64_t kMinWakeUpsPerSecond = 24000;
constexpr uint64_t kWakeUpsPerCoreSecond = 1250;
constexpr int kPollsPerSlot = 4;
// A shorter sleep costs more than the wake-ups that it saves.
constexpr Duration kMinPollInterval = 50us;
// While the thread polls, a ring that has been idle for this long is left out.
constexpr Duration kPolledIdleLimit = 100ms;
constexpr Duration kTimerSlack = 5us;

}  // namespace

ProxyPacers::ProxyPacers(const Settings& settings)
    : host_links(settings.proxy_packets_per_second.value_or(kDefaultPacketsPerSecond)),
      server_rings(settings.proxy_wake_ups_per_second.value_or(std::max(
          kMinWakeUpsPerSecond, kWakeUpsPerCoreSecond * std::thread::hardware_concurrency()))) {}

StatusOr<std::unique_ptr<RelayThread>> RelayThread::start(
    const ClusterConfig& config, Credential credential, size_t min_local_client_count,
    ProxyPacers& pacers, std::shared_ptr<DelegatedLogEnds> delegated_ends,
    const DelegateFactoryCreator& create_delegates) {
  std::unique_ptr<RelayThread> thread(new RelayThread(pacers));
  MINITX_ASSIGN_OR_RETURN(thread->loop_, EventLoop::create());
  NetworkOptions options = get_network_options(config, credential);
  options.link_pacer = &pacers.host_links;
  MINITX_ASSIGN_OR_RETURN(thread->network_, create_tcp_network(*thread->loop_, options));
  TcpNetwork& network = *thread->network_;
  for (const ClusterProcess& peer : list_processes(config)) network.prepare_route(peer.address);
  const Duration process_timeout =
      config.settings.primary_timeout.value_or(RelayOptions().process_timeout);
  // A failed link closes its streams, which starts a failover.
  LinkTimeouts timeouts;
  timeouts.max_silent_interval_count = std::clamp<int64_t>(
      process_timeout / 2 / timeouts.ping_interval, timeouts.max_silent_interval_count, INT32_MAX);
  if (create_delegates) thread->delegates_ = create_delegates(*thread->loop_);
  thread->relay_ = std::make_unique<Relay>(
      *thread->loop_, network, [&network](ByteView token) { return network.check_token(token); },
      RelayOptions{.cluster_id = config.cluster_id,
                   .port = get_proxy_port(config),
                   .max_backlog_bytes =
                       config.settings.max_buffer_bytes.value_or(options.limits.max_buffer_bytes),
                   .min_local_client_count = min_local_client_count,
                   .timeouts = timeouts,
                   .process_timeout = process_timeout,
                   .delegates = thread->delegates_.get(),
                   .delegated_ends = std::move(delegated_ends)});
  MINITX_ASSIGN_OR_RETURN(
      thread->thread_,
      start_background_thread("minitx-relay", [pointer = thread.get()] { pointer->run_loop(); }));
  return thread;
}

RelayThread::~RelayThread() {
  if (!thread_.joinable()) return;
  loop_->post_task([this] { is_stopping_ = true; });
  thread_.join();
}

void RelayThread::add_process(FileDescriptor socket, TrafficClass traffic_class) {
  const bool is_client = traffic_class == TrafficClass::kClient;
  client_count_ += is_client;
  // The task is pending once per open descriptor.
  loop_->post_task([this, socket = std::move(socket), traffic_class, is_client]() mutable {
    ProcessStateReader read_state = is_client ? nullptr : create_process_state_reader(socket);
    auto connection = std::make_unique<RingConnection>(network_->get_socket_set(),
                                                       std::move(socket), true, &poller_);
    if (!is_client) connection->set_peer_pacer(&pacers_.server_rings);
    relay_->add_process(
        std::move(connection), traffic_class, [this, is_client] { client_count_ -= is_client; },
        std::move(read_state));
  });
}

void RelayThread::run_loop() {
  prctl(PR_SET_TIMERSLACK, kTimerSlack.count());
  Timer poll_timer(*loop_);
  while (!is_stopping_) {
    const TimePoint now = loop_->read_clock();
    const Duration poll_interval = std::max(pacers_.host_links.get_slot_length(now),
                                            pacers_.server_rings.get_slot_length(now)) /
                                   kPollsPerSlot;
    const bool is_polling = poll_interval >= kMinPollInterval;
    poller_.set_idle_limit(is_polling ? kPolledIdleLimit : 0s);
    if (!poller_.is_empty()) {
      poll_timer.start_at(loop_->delay_next_pass(is_polling ? poll_interval : 0s),
                          [this] { poller_.poll_rings(); });
    }
    loop_->run_pass();
  }
}

}  // namespace minitx
