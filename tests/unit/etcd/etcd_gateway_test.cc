// The gateway's client against a server that imitates single behaviors of etcd.
#include "etcd/etcd_gateway.h"

#include <httplib.h>
#include <poll.h>

#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "runtime/socket.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using EtcdGatewayTest = RuntimeTest;
constexpr auto kRead = EtcdGateway::RequestKind::kRead;

// A restored etcd holds each request whose token names an index that it has not reached.
TEST_F(EtcdGatewayTest, AuthenticatesAgainAfterATimeout) {
  const std::string user_path = directory_ + "/" + kEtcdUserFile;
  std::ofstream(user_path) << "user:password";
  std::filesystem::permissions(user_path, std::filesystem::perms::owner_read);
  std::atomic<int> token_count = 0;
  std::promise<void> test_end;
  httplib::Server server;
  server.Post("/v3/auth/authenticate", [&](const httplib::Request&, httplib::Response& response) {
    response.body = nlohmann::json{{"token", std::to_string(++token_count)}}.dump();
  });
  server.Post("/read", [end = test_end.get_future().share()](const httplib::Request& request,
                                                             httplib::Response& response) {
    if (request.get_header_value("Authorization") == "1") end.wait();
    response.body = R"({"header": {}})";
  });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread thread([&] { server.listen_after_bind(); });
  {
    auto gateway =
        unwrap(EtcdGateway::create({fmt::format("http://127.0.0.1:{}", port)}, directory_));
    EXPECT_FALSE(gateway.post_request("/read", {}, kRead).ok());
    EXPECT_TRUE(gateway.post_request("/read", {}, kRead).ok());
  }
  test_end.set_value();
  server.stop();
}

TEST_F(EtcdGatewayTest, ConnectsToAnIpv6AddressWithLetters) {
  const HostAndPort address = unwrap(split_address(reserve_address()));
  const FileDescriptor listener = unwrap(create_listening_socket(unwrap(resolve_address(address))));
  // This is 127.0.0.1.
  const std::string url = fmt::format("https://[::ffff:7f00:1]:{}", address.port);
  EXPECT_FALSE(unwrap(EtcdGateway::create({url}, "")).post_request("/read", {}, kRead).ok());
  pollfd request{.fd = listener.get(), .events = POLLIN};
  EXPECT_EQ(poll(&request, 1, 0), 1);
}

}  // namespace
}  // namespace minitx
