#include "etcd/etcd_gateway.h"

#include <httplib.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "runtime/address.h"

namespace minitx {
namespace {

constexpr std::chrono::milliseconds kConnectTimeout{500};
// Above etcd's default election timeout of 1 s.
constexpr std::chrono::seconds kResponseTimeout{2};
constexpr size_t kMaxQuotedResponseBytes = 200;

// Returns an empty string if the file does not exist.
std::string find_credential_file(const std::string& directory, const char* name) {
  const std::string path = directory + "/" + name;
  return !directory.empty() && access(path.c_str(), F_OK) == 0 ? path : std::string();
}

Status check_url(std::string_view url) {
  constexpr std::string_view kPlainScheme = "http://";
  constexpr std::string_view kTlsScheme = "https://";
  if ((url.starts_with(kPlainScheme) && is_loopback_address(url.substr(kPlainScheme.size()))) ||
      (url.starts_with(kTlsScheme) && split_address(url.substr(kTlsScheme.size())).ok())) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "invalid etcd endpoint \"{}\": expected https://HOST:PORT, or http://HOST:PORT "
                    "with a loopback host",
                    url);
}

StatusOr<std::unique_ptr<httplib::Client>> create_client(const std::string& url,
                                                         const std::string& credentials_directory) {
  MINITX_RETURN_IF_ERROR(check_url(url));
  const std::string client_path = find_credential_file(credentials_directory, kEtcdClientFile);
  auto client = std::make_unique<httplib::Client>(url, client_path, client_path);
  if (!client->is_valid()) {
    return make_error(StatusCode::kInvalidArgument,
                      "cannot load the etcd client certificate and key: path={}", client_path);
  }
  client->set_ca_cert_path(find_credential_file(credentials_directory, kEtcdAuthorityFile));
  client->set_connection_timeout(kConnectTimeout);
  client->set_read_timeout(kResponseTimeout);
  client->set_write_timeout(kResponseTimeout);
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  return client;
}

bool was_never_sent(httplib::Error error) {
  using httplib::Error;
  return error == Error::Connection || error == Error::ConnectionTimeout ||
         error == Error::SSLConnection || error == Error::SSLServerVerification;
}

std::string describe_failure(const httplib::Result& result) {
  if (!result) return "error=" + httplib::to_string(result.error());
  return fmt::format("http_status={} body={}", result->status,
                     result->body.substr(0, kMaxQuotedResponseBytes));
}

}  // namespace

EtcdGateway::EtcdGateway() = default;
EtcdGateway::EtcdGateway(EtcdGateway&&) noexcept = default;
EtcdGateway::~EtcdGateway() = default;

StatusOr<EtcdGateway> EtcdGateway::create(const std::vector<std::string>& urls,
                                          const std::string& credentials_directory) {
  if (urls.empty()) return Status(StatusCode::kInvalidArgument, "etcd_endpoints is empty");
  EtcdGateway gateway;
  for (const std::string& url : urls) {
    MINITX_ASSIGN_OR_RETURN(auto client, create_client(url, credentials_directory));
    gateway.endpoints_.push_back({url, std::move(client)});
  }
  return gateway;
}

StatusOr<nlohmann::json> EtcdGateway::post_request(const std::string& path,
                                                   const nlohmann::json& request,
                                                   RequestKind kind) {
  const std::string body = request.dump();
  Status error;
  for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
    const Endpoint& endpoint = endpoints_[endpoint_index_];
    const httplib::Result result = endpoint.client->Post(path, body, "application/json");
    if (result && result->status == 200) {
      auto response = nlohmann::json::parse(result->body, nullptr, /*allow_exceptions=*/false);
      if (response.contains("header")) return response;
    }
    error = make_error(StatusCode::kUnavailable, "etcd request failed: url={}{} {}", endpoint.url,
                       path, describe_failure(result));
    endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
    if (kind == RequestKind::kWrite && !was_never_sent(result.error())) break;
  }
  return error;
}

}  // namespace minitx
