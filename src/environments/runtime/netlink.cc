#include "runtime/netlink.h"

#include <linux/netlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace minitx {

NetlinkSocket::NetlinkSocket(int protocol)
    : descriptor_(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, protocol)) {}

void NetlinkSocket::exchange_messages(uint16_t type, uint16_t flags, ByteView request,
                                      absl::FunctionRef<void(ByteView)> handle_reply) const {
  const nlmsghdr request_header{static_cast<uint32_t>(NLMSG_LENGTH(request.size())), type,
                                static_cast<uint16_t>(NLM_F_REQUEST | flags)};
  Bytes message(reinterpret_cast<const char*>(&request_header), sizeof(request_header));
  message += request;
  if (send(descriptor_.get(), message.data(), message.size(), 0) < 0) return;
  // The kernel answers during the calls, and only a privileged process can send to this socket.
  std::array<char, 8192> buffer;
  for (ssize_t size = 0;
       (size = recv(descriptor_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0;) {
    ByteView input(buffer.data(), size);
    while (const auto header = read_structure<nlmsghdr>(input)) {
      if (header->nlmsg_type < NLMSG_MIN_TYPE || header->nlmsg_len < sizeof(nlmsghdr)) return;
      handle_reply(input.substr(sizeof(nlmsghdr), header->nlmsg_len - sizeof(nlmsghdr)));
      if ((header->nlmsg_flags & NLM_F_MULTI) == 0) return;
      input.remove_prefix(std::min<size_t>(input.size(), NLMSG_ALIGN(header->nlmsg_len)));
    }
  }
}

ByteView find_netlink_attribute(ByteView attributes, uint16_t type) {
  while (const auto header = read_structure<nlattr>(attributes)) {
    if (header->nla_len < sizeof(nlattr)) break;
    if (header->nla_type == type)
      return attributes.substr(sizeof(nlattr), header->nla_len - sizeof(nlattr));
    attributes.remove_prefix(std::min<size_t>(attributes.size(), NLA_ALIGN(header->nla_len)));
  }
  return {};
}

}  // namespace minitx
