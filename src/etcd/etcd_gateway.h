// A blocking client of the JSON gateway of etcd 3.4 and later.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "minitx/status.h"

namespace httplib {
class Client;
}

namespace minitx {

// Optional files in the credentials directory, for https endpoints.
inline constexpr char kEtcdAuthorityFile[] = "etcd_ca.pem";   // Replaces the system's authorities.
inline constexpr char kEtcdClientFile[] = "etcd_client.pem";  // A certificate and its key.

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
    std::unique_ptr<httplib::Client> client;
  };

  EtcdGateway();

  std::vector<Endpoint> endpoints_;
  size_t endpoint_index_ = 0;
};

}  // namespace minitx
