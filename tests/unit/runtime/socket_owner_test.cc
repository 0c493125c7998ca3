#include "runtime/socket_owner.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/fsuid.h>

#include "runtime/socket.h"

namespace minitx {
namespace {

// The parameter is the host.
class SocketOwnerTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    // A socket belongs to the file-system user of the thread that creates it.
    setfsuid(server_id_);
    auto listener = create_listening_socket(*convert_numeric_address({GetParam(), 0}));
    setfsuid(geteuid());
    if (!listener.ok()) GTEST_SKIP() << listener.status().message();
    listener_ = *std::move(listener);
    SocketAddress address{.size = sizeof(sockaddr_storage)};
    getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.size);
    setfsuid(client_id_);
    client_ = *create_connecting_socket(address);
    setfsuid(geteuid());
    pollfd request{.fd = listener_.get(), .events = POLLIN};
    ASSERT_EQ(poll(&request, 1, 60'000), 1);
  }

  FileDescriptor accept_connection() const {
    setfsuid(server_id_);
    FileDescriptor accepted(accept(listener_.get(), nullptr, nullptr));
    setfsuid(geteuid());
    return accepted;
  }

  const uid_t server_id_ = geteuid() == 0 ? 1001 : geteuid();
  const uid_t client_id_ = geteuid() == 0 ? 1002 : geteuid();
  SocketOwnerResolver resolver_;
  FileDescriptor listener_;
  FileDescriptor client_;
};

TEST_P(SocketOwnerTest, FindsTheUserOfEachEndBeforeAndAfterTheAccept) {
  EXPECT_EQ(resolver_.find_peer_user(client_.get(), false), server_id_);
  const FileDescriptor accepted = accept_connection();
  EXPECT_EQ(resolver_.find_peer_user(client_.get(), false), server_id_);
  EXPECT_EQ(resolver_.find_peer_user(accepted.get(), true), client_id_);
}

TEST_P(SocketOwnerTest, NeverTakesAClosedSocketForRoot) {
  client_ = {};
  const FileDescriptor accepted = accept_connection();
  EXPECT_EQ(resolver_.find_peer_user(accepted.get(), true).value_or(client_id_), client_id_);
}

INSTANTIATE_TEST_SUITE_P(Hosts, SocketOwnerTest, testing::Values("127.0.0.1", "::1"));

}  // namespace
}  // namespace minitx
