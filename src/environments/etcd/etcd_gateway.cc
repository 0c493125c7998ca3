#include "etcd/etcd_gateway.h"

#include <httplib.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "config/files.h"
#include "config/text.h"
#include "runtime/address.h"
#include "runtime/credentials.h"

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

constexpr std::string_view kPlainScheme = "http://";
constexpr std::string_view kTlsScheme = "https://";

StatusOr<HostAndPort> parse_url(std::string_view url) {
  if (url.starts_with(kPlainScheme) && is_loopback_address(url.substr(kPlainScheme.size()))) {
    return split_address(url.substr(kPlainScheme.size()));
  }
  if (url.starts_with(kTlsScheme)) {
    if (auto address = split_address(url.substr(kTlsScheme.size())); address.ok()) return address;
  }
  return make_error(StatusCode::kInvalidArgument,
                    "invalid etcd endpoint \"{}\": expected https://HOST:PORT, or http://HOST:PORT "
                    "with a loopback host",
                    url);
}

StatusOr<std::unique_ptr<httplib::ClientImpl>> create_client(
    const std::string& url, const std::string& credentials_directory) {
  // The URL parser of httplib accepts no letter in an IPv6 address.
  MINITX_ASSIGN_OR_RETURN(const HostAndPort address, parse_url(url));
  const std::string client_path = find_credential_file(credentials_directory, kEtcdClientFile);
  if (!client_path.empty()) MINITX_RETURN_IF_ERROR(read_secret_file(client_path).status());
  std::unique_ptr<httplib::ClientImpl> client;
  if (url.starts_with(kTlsScheme)) {
    auto tls_client =
        std::make_unique<httplib::SSLClient>(address.host, address.port, client_path, client_path);
    // httplib loads only the file's first certificate.
    if (!tls_client->is_valid() ||
        (!client_path.empty() &&
         SSL_CTX_use_certificate_chain_file(tls_client->ssl_context(), client_path.c_str()) != 1)) {
      return make_error(StatusCode::kInvalidArgument,
                        "cannot load the etcd client certificate and key: path={}", client_path);
    }
    client = std::move(tls_client);
  } else {
    client = std::make_unique<httplib::ClientImpl>(address.host, address.port);
  }
  client->set_ca_cert_path(find_credential_file(credentials_directory, kEtcdAuthorityFile));
  client->set_connection_timeout(kConnectTimeout);
  client->set_read_timeout(kResponseTimeout);
  client->set_write_timeout(kResponseTimeout);
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  return client;
}

StatusOr<std::string> make_authentication_body(const std::string& credentials_directory) {
  const std::string path = find_credential_file(credentials_directory, kEtcdUserFile);
  if (path.empty()) return std::string();
  MINITX_ASSIGN_OR_RETURN(const std::string text, read_secret_file(path));
  std::string_view line = strip_byte_order_mark(text);
  line = line.substr(0, line.find_first_of("\r\n"));
  const size_t separator = line.find(':');
  if (separator == 0 || separator == std::string_view::npos || !is_utf8(line)) {
    return make_error(StatusCode::kInvalidArgument, "expected USER:PASSWORD in UTF-8: path={}",
                      path);
  }
  return nlohmann::json{{"name", line.substr(0, separator)},
                        {"password", line.substr(separator + 1)}}
      .dump();
}

httplib::Result post_json(httplib::ClientImpl& client, const std::string& path,
                          const std::string& body, const std::string& token) {
  httplib::Request request;
  request.method = "POST";
  request.path = path;
  request.body = body;
  request.set_header("Content-Type", "application/json");
  if (!token.empty()) request.set_header("Authorization", token);
  auto response = std::make_unique<httplib::Response>();
  auto error = httplib::Error::Success;
  // etcd ends each error response with an HTTP trailer, which httplib 0.11 takes for a read error.
  if (!client.send(request, *response, error) && response->status < 400) return {nullptr, error};
  return {std::move(response), httplib::Error::Success};
}

bool was_never_sent(httplib::Error error) {
  using httplib::Error;
  return error == Error::Connection || error == Error::ConnectionTimeout ||
         error == Error::SSLConnection || error == Error::SSLServerVerification;
}

std::string describe_failure(const httplib::Result& result) {
  if (!result) return "error=" + httplib::to_string(result.error());
  const char* advice =
      result->status == 404
          ? "; etcd's JSON gateway is off: add `enable-grpc-gateway: true` to its --config-file"
      : result->body.find("user name is empty") != std::string::npos
          ? "; etcd requires a user: write USER:PASSWORD to etcd_user in credentials_directory"
          : "";
  return fmt::format("http_status={} body={}{}", result->status,
                     escape_text(result->body.substr(0, kMaxQuotedResponseBytes)), advice);
}

}  // namespace

EtcdGateway::EtcdGateway() = default;
EtcdGateway::EtcdGateway(EtcdGateway&&) noexcept = default;
EtcdGateway::~EtcdGateway() = default;

StatusOr<EtcdGateway> EtcdGateway::create(const std::vector<std::string>& urls,
                                          const std::string& credentials_directory) {
  if (urls.empty()) return Status(StatusCode::kInvalidArgument, "etcd_endpoints is empty");
  EtcdGateway gateway;
  MINITX_ASSIGN_OR_RETURN(gateway.authentication_body_,
                          make_authentication_body(credentials_directory));
  for (const std::string& url : urls) {
    MINITX_ASSIGN_OR_RETURN(auto client, create_client(url, credentials_directory));
    gateway.endpoints_.push_back({url, std::move(client)});
  }
  return gateway;
}

httplib::Result EtcdGateway::post_as_user(Endpoint& endpoint, const std::string& path,
                                          const std::string& body, bool& was_sent) {
  const bool has_old_token = !endpoint.token.empty();
  if (!has_old_token && !authentication_body_.empty()) {
    httplib::Result result =
        post_json(*endpoint.client, "/v3/auth/authenticate", authentication_body_, "");
    if (!result) return result;
    const auto response = nlohmann::json::parse(result->body, nullptr, /*allow_exceptions=*/false);
    if (response.contains("token")) endpoint.token = response["token"];
    // An operator can thus install the password before enabling authentication.
    const bool is_optional =
        result->body.find("authentication is not enabled") != std::string::npos;
    if (result->status != 200 && !is_optional) return result;
  }
  httplib::Result result = post_json(*endpoint.client, path, body, endpoint.token);
  // A restored etcd does not refuse a token that is newer than its state, but holds the request.
  if (!result || result->status != 200) endpoint.token.clear();
  if (result && result->status == 401 && has_old_token)
    return post_as_user(endpoint, path, body, was_sent);
  was_sent = !was_never_sent(result.error());
  return result;
}

StatusOr<nlohmann::json> EtcdGateway::post_request(const std::string& path,
                                                   const nlohmann::json& request,
                                                   RequestKind kind) {
  const std::string body = request.dump();
  Status error;
  for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
    Endpoint& endpoint = endpoints_[endpoint_index_];
    bool was_sent = false;
    const httplib::Result result = post_as_user(endpoint, path, body, was_sent);
    if (result && result->status == 200) {
      auto response = nlohmann::json::parse(result->body, nullptr, /*allow_exceptions=*/false);
      if (response.contains("header")) return response;
    }
    error = make_error(StatusCode::kUnavailable, "etcd request failed: url={}{} {}", endpoint.url,
                       path, describe_failure(result));
    endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
    if (kind == RequestKind::kWrite && was_sent) break;
  }
  return error;
}

}  // namespace minitx
