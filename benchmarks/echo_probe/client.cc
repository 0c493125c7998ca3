#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "echo_probe/probe.h"
#include "echo_probe/stream.h"
#include "measurement.h"

namespace minitx::probe {
namespace {

constexpr Duration kDrainTimeout = 30s;

// The connections of one thread. A request is its sequence number's low byte, repeated.
class LoadGenerator {
 public:
  LoadGenerator(const ClientOptions& options, size_t thread_index) : options_(options) {
    for (size_t index = thread_index; index < options.connection_count;
         index += options.thread_count) {
      Channel& channel = channels_.emplace_back();
      const auto& addresses = options.server_addresses;
      channel.stream.emplace(*loop_,
                             connect_socket(addresses[index % addresses.size()], Purpose::kEcho),
                             [this, &channel](ByteView input) { handle_input(channel, input); });
      rate_ += options.rate / static_cast<double>(options.connection_count);
    }
  }

  // Returns the latency of each request, from its scheduled start.
  std::vector<Duration> run_load(Duration duration) {
    const auto warm_up = std::chrono::duration_cast<Duration>(options_.warm_up_seconds * 1s);
    start_time_ = loop_->read_clock() + warm_up;
    end_time_ = start_time_ + duration;
    if (options_.rate > 0) {
      schedule_arrival(loop_->get_time());
    } else {
      for (Channel& channel : channels_) send_requests(channel);
    }
    if (!loop_->run_until([this] { return loop_->get_time() >= end_time_ && open_count_ == 0; },
                          warm_up + duration + kDrainTimeout)) {
      require_ok(make_error(StatusCode::kTimeout, "unanswered requests: count={}", open_count_));
    }
    return std::move(latencies_);
  }

 private:
  struct Channel {
    std::optional<Stream> stream;
    std::deque<TimePoint> start_times;  // Of the requests in flight, then of the waiting ones.
    uint64_t sent_count = 0;
    uint64_t answered_count = 0;
    size_t partial_reply_bytes = 0;
  };

  void schedule_arrival(TimePoint previous_time) {
    const TimePoint time = previous_time + std::chrono::duration_cast<Duration>(
                                               std::exponential_distribution(rate_)(random_) * 1s);
    loop_->start_timer(std::min(time, end_time_), [this, time] {
      if (time >= end_time_) return;
      start_random_request(time);
      schedule_arrival(time);
    });
  }

  void start_random_request(TimePoint start_time) {
    Channel& channel = channels_[random_() % channels_.size()];
    add_request(channel, start_time);
    send_requests(channel);
  }

  void add_request(Channel& channel, TimePoint start_time) {
    channel.start_times.push_back(start_time);
    ++open_count_;
  }

  void send_requests(Channel& channel) {
    while (options_.rate == 0 && channel.start_times.size() < options_.depth &&
           loop_->get_time() < end_time_) {
      add_request(channel, loop_->get_time());
    }
    output_.clear();
    while (channel.sent_count - channel.answered_count <
           std::min(options_.depth, channel.start_times.size())) {
      output_.append(options_.message_bytes, static_cast<char>(channel.sent_count++));
    }
    if (!output_.empty()) channel.stream->send_bytes(output_);
  }

  void handle_input(Channel& channel, ByteView input) {
    if (input.empty()) require_ok({StatusCode::kUnavailable, "the server closed a connection"});
    const TimePoint now = loop_->read_clock();
    while (!input.empty()) {
      const ByteView part = input.substr(0, options_.message_bytes - channel.partial_reply_bytes);
      // Equal to itself shifted by one byte means that all bytes are equal.
      MINITX_CHECK(channel.answered_count < channel.sent_count &&
                       part.front() == static_cast<char>(channel.answered_count) &&
                       part.starts_with(part.substr(1)),
                   "wrong reply: request_index={}", channel.answered_count);
      input.remove_prefix(part.size());
      channel.partial_reply_bytes += part.size();
      if (channel.partial_reply_bytes < options_.message_bytes) break;
      channel.partial_reply_bytes = 0;
      if (const TimePoint time = channel.start_times.front(); time >= start_time_) {
        latencies_.push_back(now - time);
      }
      channel.start_times.pop_front();
      ++channel.answered_count;
      --open_count_;
    }
    send_requests(channel);
  }

  const ClientOptions& options_;
  std::unique_ptr<EventLoop> loop_ = require_value(EventLoop::create());
  std::mt19937_64 random_{loop_->generate_random()};
  std::deque<Channel> channels_;
  std::vector<Duration> latencies_;
  Bytes output_;
  double rate_ = 0;
  TimePoint start_time_;
  TimePoint end_time_;
  size_t open_count_ = 0;
};

double query_total_cpu_seconds(const ClientOptions& options) {
  Duration total_time{};
  for (const auto* addresses : {&options.server_addresses, &options.follower_addresses}) {
    for (const std::string& address : *addresses) total_time += query_cpu_time(address);
  }
  return total_time / 1.0s;
}

}  // namespace

void run_client(const ClientOptions& options) {
  std::deque<LoadGenerator> generators;
  while (generators.size() < std::min(options.thread_count, options.connection_count)) {
    generators.emplace_back(options, generators.size());
  }
  const double start_cpu_seconds = query_total_cpu_seconds(options);
  const auto start_time = std::chrono::steady_clock::now();
  const auto duration = std::chrono::duration_cast<Duration>(options.duration_seconds * 1s);
  std::vector<std::future<std::vector<Duration>>> results;
  results.reserve(generators.size());
  for (LoadGenerator& generator : generators) {
    results.push_back(
        std::async(std::launch::async, &LoadGenerator::run_load, &generator, duration));
  }
  for (const auto& result : results) result.wait();
  const double elapsed_seconds =
      (std::chrono::steady_clock::now() - start_time) / 1.0s - options.warm_up_seconds;
  const double cpu_seconds = query_total_cpu_seconds(options) - start_cpu_seconds;

  std::vector<Duration> latencies;
  for (auto& result : results) {
    const std::vector<Duration> samples = result.get();
    latencies.insert(latencies.end(), samples.begin(), samples.end());
  }
  if (latencies.empty()) require_ok({StatusCode::kInvalidArgument, "no request was scheduled"});
  const auto request_count = static_cast<double>(latencies.size());
  nlohmann::ordered_json report = {
      {"request_count", latencies.size()},
      {"requests_per_second", std::lround(request_count / elapsed_seconds)},
      {"server_cpu_seconds", cpu_seconds},
      {"requests_per_server_cpu_second", std::lround(request_count / cpu_seconds)}};
  for (const auto& [name, fraction] :
       {std::pair("p50", 0.5), {"p99", 0.99}, {"p999", 0.999}, {"max", 1.0}}) {
    report["latency_us"][name] = select_quantile(latencies, fraction) / 1us;
  }
  fmt::print("{}\n", report.dump());
}

}  // namespace minitx::probe
