// Runs streams from a client through two relays to an echo server, on the simulated network, while
// proxies fail and links receive arbitrary frames.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "unit/links/host_fixture.h"

namespace minitx {
namespace {

constexpr size_t kMaxSentBytes = 4 * size_t{kStreamWindowBytes};

Bytes generate_frame(FuzzedDataProvider& input) {
  const LinkFrameHeader header{static_cast<FrameType>(input.ConsumeIntegralInRange(0, 12)),
                               input.ConsumeIntegralInRange<StreamId>(0, 12)};
  const ByteView address = input.PickValueInArray({kServerAddress, "client:1", "other:1", "", ":"});
  if (input.ConsumeBool()) return encode(header) + input.ConsumeRandomLengthString(16);
  switch (header.type) {
    case FrameType::kOpen:
      return encode(
          header,
          StreamRequest{static_cast<Credential>(input.ConsumeBool()),
                        static_cast<TrafficClass>(input.ConsumeBool()),
                        static_cast<StreamKind>(input.ConsumeIntegralInRange(0, 3)), address});
    case FrameType::kData:
      return encode(header) + Bytes(kMaxFramePayloadBytes + input.ConsumeBool(), '\0');
    case FrameType::kCredit:
      return encode(header, input.PickValueInArray({0U, 1U, kStreamWindowBytes, UINT32_MAX}));
    case FrameType::kClose:
      return encode(header, CloseReason{input.PickValueInArray(
                                {StatusCode::kOk, kNoRouteCode, StatusCode::kUnavailable})});
    default:
      return encode(header) + Bytes(address);
  }
}

class FuzzedHosts final : public HostTest {
 public:
  FuzzedHosts() {
    relay_options_.max_backlog_bytes = kStreamWindowBytes;
    world_.get_network().get_options().socket_buffer_bytes = 4 << 10;
    world_.get_network().set_message_editor([this](const MessageEvent& event) {
      std::vector<Bytes> messages = {Bytes(event.data)};
      if (!injected_frames_.empty() && skipped_message_count_-- == 0) {
        messages.insert(messages.end(), injected_frames_.begin(), injected_frames_.end());
        injected_frames_.clear();
      }
      return messages;
    });
    start_hosts();
    client_ = &start_client();
  }

  void run_step(FuzzedDataProvider& input) {
    const auto selector = input.ConsumeIntegral<uint8_t>();
    Stream& stream = streams_[selector % streams_.size()];
    const std::string host = selector % 2 == 0 ? "client" : "server";
    switch (selector / streams_.size() % 16) {
      case 0:
        return close_stream(stream);
      case 1:
      case 2:
        has_injected_frames_ = true;
        skipped_message_count_ = input.ConsumeIntegralInRange(0, 7);
        return injected_frames_.push_back(generate_frame(input));
      case 3:
        has_faults_ = true;
        if (proxies_.erase(host) == 0) start_proxy(host);
        return;
      case 4:
        has_faults_ = true;
        if (proxies_.contains(host)) toggle_pause(proxies_.at(host).process);
        return;
      case 5:
        has_faults_ = true;
        return world_.get_network().reset_connections(host, 0.3);
      case 6:
        // The server is the first process.
        return toggle_pause(processes_.front().process);
      case 7:
      case 8:
      case 9:
        return run_for(input.PickValueInArray<Duration>({50us, 200us, 10ms, 2s}));
      default:
        send_request(stream, input.ConsumeIntegral<uint8_t>());
    }
  }

  // Each stream closes or echoes all its requests, and the relays keep none of them.
  void check_end_state() {
    processes_.front().process.resume();
    for (auto& [host, proxy] : proxies_) proxy.process.resume();
    run_for(3s);
    for (Stream& stream : streams_) {
      if (stream.endpoint != nullptr && !has_injected_frames_) {
        const Endpoint& endpoint = *stream.endpoint;
        MINITX_CHECK(endpoint.is_closed() ? may_close(endpoint.close_reason)
                                          : endpoint.messages.size() == stream.requests.size(),
                     "request_count={} echo_count={} close_reason={}", stream.requests.size(),
                     endpoint.messages.size(), endpoint.close_reason.message());
      }
      close_stream(stream);
    }
    injected_frames_.clear();
    for (RoutedProcess& process : processes_) process.process.kill();
    run_for(1s);
    for (auto& [host, proxy] : proxies_) {
      MINITX_CHECK(proxy.relay.get_backlog_bytes() == 0, "host={} backlog_bytes={}", host,
                   proxy.relay.get_backlog_bytes());
    }
    MINITX_CHECK(!HasFailure(), "a handler was closed twice");
  }

 private:
  struct Stream {
    Endpoint* endpoint = nullptr;
    std::vector<Bytes> requests;
  };

  void TestBody() override {}

  static void toggle_pause(SimulatedProcess& process) {
    process.is_paused() ? process.resume() : process.pause();
  }

  bool may_close(const Status& reason) const {
    return has_faults_ || reason.message().find("buffers are full") != std::string::npos;
  }

  void send_request(Stream& stream, uint8_t byte) {
    if (stream.endpoint == nullptr) {
      stream.endpoint = &client_->connect();
      // Only a stream's first message is limited to kMaxFirstMessageBytes.
      stream.endpoint->send_message(stream.requests.emplace_back("first"));
    }
    const size_t size = byte < 250 ? byte : (byte - 249) * (kStreamWindowBytes / 4);
    if ((sent_bytes_ += size) > kMaxSentBytes) return;
    stream.endpoint->send_message(stream.requests.emplace_back(size, byte));
  }

  // Whatever failed, the echoes are a prefix of the requests.
  void close_stream(Stream& stream) {
    if (stream.endpoint == nullptr) return;
    const std::vector<Bytes>& echoes = stream.endpoint->messages;
    MINITX_CHECK(
        has_injected_frames_ || std::ranges::mismatch(echoes, stream.requests).in1 == echoes.end(),
        "wrong echo: request_count={} echo_count={}", stream.requests.size(), echoes.size());
    stream.endpoint->connection.reset();
    stream = {};
  }

  RoutedProcess* client_ = nullptr;
  std::array<Stream, 4> streams_;
  size_t sent_bytes_ = 0;
  // They follow the message after this many others, on that message's connection.
  std::vector<Bytes> injected_frames_;
  int skipped_message_count_ = 0;
  bool has_injected_frames_ = false;
  bool has_faults_ = false;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  FuzzedHosts hosts;
  while (input.remaining_bytes() > 0) hosts.run_step(input);
  hosts.check_end_state();
  return 0;
}

}  // namespace minitx
