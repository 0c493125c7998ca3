#include "simulator/trace.h"

#include <absl/strings/escaping.h>
#include <cxxabi.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <cstdlib>

#include "control/consensus_messages.h"
#include "control/control_messages.h"
#include "protocol/channel.h"
#include "protocol/data_loss.h"
#include "protocol/leader_watcher.h"
#include "protocol/watermark_messages.h"
#include "replica/replication_messages.h"
#include "simulator/proxy_host.h"

namespace minitx::simulator {
namespace {

constexpr size_t kMaxTracedBytes = 12;

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const SimulatedWorld& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const SimulatedProcess* process = world_.get_running_process();
    fmt::print("{:>10} {:<8} {}\n", world_.get_time() / 1us,
               process != nullptr ? process->get_host_name() : "-", message.payload);
  }
  void flush_() override { std::fflush(stdout); }

  const SimulatedWorld& world_;
};

template <typename T>
std::string format_value(const T& value) {
  std::vector<std::string> parts;
  if constexpr (std::is_enum_v<T>) {
    return std::to_string(static_cast<int>(value));
  } else if constexpr (std::is_same_v<T, uint64_t>) {
    // Most large values are LSNs or tokens.
    if (get_lsn_ballot(value) == 0) return std::to_string(value);
    if (get_lsn_index(value) >> 24 != 0) return fmt::format("{:04x}", value & 0xffff);
    return fmt::format("{}.{}", get_lsn_ballot(value), get_lsn_index(value));
  } else if constexpr (std::is_arithmetic_v<T>) {
    return std::to_string(value);
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{}us", value / 1us);
  } else if constexpr (codec::Scalar<T>) {
    return format_value(value.time_since_epoch());
  } else if constexpr (codec::ByteString<T>) {
    return fmt::format("'{}'", absl::CEscape(std::string(value.substr(0, kMaxTracedBytes))));
  } else if constexpr (codec::Struct<T>) {
    std::apply([&](const auto&... fields) { (parts.push_back(format_value(fields)), ...); },
               value.get_fields());
    return fmt::format("{{{}}}", fmt::join(parts, " "));
  } else {
    for (const auto& element : value) parts.push_back(format_value(element));
    return fmt::format("[{}]", fmt::join(parts, " "));
  }
}

// Sets `text` to the name and the fields of `data`, if it is a `Message`.
template <typename Message>
bool try_format_message(ByteView data, std::string& text) {
  if (get_message_type(data) != Message::kType) return false;
  const bool has_envelope = Message::kType >= Confirmation::kType && Message::kType < Lead::kType;
  const auto message = decode<Message>(has_envelope ? Channel::get_body(data) : data.substr(1));
  if (!message) return false;
  const std::unique_ptr<char, void (*)(void*)> name(
      abi::__cxa_demangle(typeid(Message).name(), nullptr, nullptr, nullptr), std::free);
  text = std::string(name.get()).substr(std::strlen("minitx::")) + format_value(*message);
  return true;
}

template <typename... Messages>
std::string format_message_of(ByteView data) {
  std::string text = fmt::format("type={} size={}", get_message_type(data), data.size());
  (try_format_message<Messages>(data, text) || ...);
  return text;
}

std::string format_message(ByteView data) {
  return format_message_of<
      Hello, Refusal, FailureEntries, Membership, ManagerAddresses, SubscriptionProbe, Confirmation,
      Welcome, Prepare, Reply, Decision, Query, Watch, Watermark, Blocking, ExpediteVote,
      RunPrepare, DurableNotice, ProgressRequest, Progress, Disconnect, RollbackReport,
      WatermarkQuery, WatermarkReply, Registration, Report, CurrentBallot, Promote, HandOver, Poll,
      PollReply, DataLossReport, DataLossClaim, GetReplicaState, ReplicaState, Lead, Follow,
      BeginCopy, BeginLog, Append, AppendReply, DiscardOldData, Depose, VoterSet, LeaderNotice,
      MembershipUnchanged, PeerStatus, StateUpdate>(data);
}

}  // namespace

TraceScope::TraceScope(SimulationState& state, bool is_tracing)
    : previous_logger_(spdlog::default_logger()) {
  const auto logger =
      std::make_shared<spdlog::logger>("trace", std::make_shared<TraceSink>(state.world));
  logger->set_level(is_tracing ? spdlog::level::trace : spdlog::level::critical);
  logger->flush_on(spdlog::level::trace);
  spdlog::set_default_logger(logger);
  if (!is_tracing) return;
  const Scenario& scenario = state.scenario;
  spdlog::debug("node_count={} replica_count={} manager_count={} client_expiry_ms={}",
                scenario.node_count, scenario.replica_count, scenario.manager_count,
                scenario.settings.client_expiry / 1ms);
  state.world.get_network().add_observer([](const MessageEvent& event) {
    if (!event.is_delivery) return;
    for (const ByteView message : get_carried_messages(event)) {
      spdlog::trace("<- {} {}", event.source_host, format_message(message));
    }
  });
}

TraceScope::~TraceScope() { spdlog::set_default_logger(previous_logger_); }

}  // namespace minitx::simulator
