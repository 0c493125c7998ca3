// Returns each packet of a TUN device to the kernel after a constant delay, until standard input
// closes. It adds a round trip time to a network namespace on kernels without netem.
// Usage: packet_delay DEVICE DELAY_US
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <deque>

#include "base/file_descriptor.h"
#include "config/files.h"
#include "env/scheduler.h"
#include "measurement.h"

namespace minitx {
namespace {

using Clock = std::chrono::steady_clock;

// Further packets wait in the device's queue.
constexpr size_t kMaxDelayedPacketCount = 65536;
constexpr size_t kMaxPacketBytes = 65536;

struct DelayedPacket {
  Clock::time_point delivery_time;
  Bytes data;
};

FileDescriptor attach_device(std::string_view name) {
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (ioctl(device.get(), TUNSETIFF, &request) != 0) require_ok(make_system_error("attach", name));
  return device;
}

void delay_packets(const FileDescriptor& device, Duration delay) {
  std::deque<DelayedPacket> packets;
  std::array<char, kMaxPacketBytes> buffer;
  std::array<pollfd, 2> descriptors{{{STDIN_FILENO, POLLIN, 0}, {device.get(), POLLIN, 0}}};
  while (descriptors[0].revents == 0) {
    while (packets.size() < kMaxDelayedPacketCount) {
      const ssize_t size = read(device.get(), buffer.data(), buffer.size());
      if (size <= 0) break;
      packets.push_back({Clock::now() + delay, Bytes(buffer.data(), size)});
    }
    const Clock::time_point now = Clock::now();
    for (; !packets.empty() && packets.front().delivery_time <= now; packets.pop_front()) {
      const Bytes& data = packets.front().data;
      if (write(device.get(), data.data(), data.size()) < 0) {
        require_ok(make_system_error("write", "a packet"));
      }
    }
    const Duration timeout =
        packets.empty() ? 1s : std::max(packets.front().delivery_time - Clock::now(), 0ns);
    const timespec timeout_spec{timeout / 1s, (timeout % 1s).count()};
    ppoll(descriptors.data(), descriptors.size(), &timeout_spec, nullptr);
  }
}

}  // namespace
}  // namespace minitx

int main(int argument_count, char** arguments) {
  uint32_t delay_us = 0;
  if (argument_count != 3 || !absl::SimpleAtoi(arguments[2], &delay_us)) {
    fmt::print(stderr, "usage: packet_delay DEVICE DELAY_US\n");
    return 2;
  }
  minitx::delay_packets(minitx::attach_device(arguments[1]), std::chrono::microseconds(delay_us));
}
