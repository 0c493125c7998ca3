// A blocking client of the JSON gateway of etcd 3.4 and later.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "minitx/status.h"

namespace httplib {
class ClientImpl;
class Result;
}  // namespace httplib

namespace minitx {

// Optional files in the credentials directory.
inline constexpr char kEtcdAuthorityFile[] = "etcd_ca.pem";  // Replaces the system's authorities.
// A certificate, any intermediate authorities, and the key.
inline constexpr char kEtcdClientFile[] = "etcd_client.pem";
// One line, "USER:PASSWORD".
inline constexpr char kEtcdUserFile[] = "etcd_user";

class EtcdGateway {
 public:
  enum class RequestKind : uint8_t { kRead, kWrite };

  // An endpoint is "https://host:port", or "http://host:port" with a loopback host.
  static StatusOr<EtcdGateway> create(const std::vector<std::string>& urls,
                                      const std::string& credentials_directory);
  EtcdGateway(EtcdGateway&&) noexcept;
  ~EtcdGateway();

  // Tries each endpoint once at most, starting with the last one that answered. A write is not
  // repeated once it may have reached etcd. Fails with kUnavailable.
  StatusOr<nlohmann::json> post_request(const std::string& path, const nlohmann::json& request,
                                        RequestKind kind);

 private:
  struct Endpoint {
    std::string url;
    std::unique_ptr<httplib::ClientImpl> client;
    std::string token;  // Empty until a user has been authenticated there.
  };

  EtcdGateway();
  // Authenticates first if the endpoint has no token, and again if etcd has dropped the token.
  // Sets `was_sent` if etcd may have executed the request.
  httplib::Result post_as_user(Endpoint& endpoint, const std::string& path, const std::string& body,
                               bool& was_sent);

  // The body of an authentication request; empty without kEtcdUserFile.
  std::string authentication_body_;
  std::vector<Endpoint> endpoints_;
  size_t endpoint_index_ = 0;
};

}  // namespace minitx
