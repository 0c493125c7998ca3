#include "runtime/tcp_network.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "runtime/host_resolver.h"
#include "runtime/loopback_connection.h"
#include "runtime/socket.h"
#include "runtime/tcp_listener.h"
#include "runtime/tls_connection.h"

namespace minitx {
namespace {

constexpr int kPreallocatedDescriptorCount = 16384;

class LinuxTcpNetwork final : public TcpNetwork {
 public:
  LinuxTcpNetwork(EventLoop& loop, const NetworkOptions& options,
                  std::unique_ptr<TlsContext> tls_context)
      : tls_context_(std::move(tls_context)),
        options_(options),
        connections_(loop, options.limits),
        resolver_(loop) {
    if (!tls_context_) owner_resolver_.emplace();
  }

  SocketSet& get_socket_set() override { return connections_; }

  ByteView get_token() const override {
    return tls_context_ ? tls_context_->get_token() : ByteView();
  }

  std::optional<Credential> check_token(ByteView token) const override {
    return tls_context_ ? tls_context_->check_token(token) : Credential::kCluster;
  }

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    auto connection = create_connection(address);
    connection->set_handler(handler);
    const auto parsed_address = check_address(address);
    if (!parsed_address.ok()) {
      connection->fail(parsed_address.status());
      return connection;
    }
    resolver_.resolve_address(*parsed_address, [this, connection_id = connection->get_id()](
                                                   const StatusOr<SocketAddress>& socket_address) {
      finish_lookup(connection_id, socket_address);
    });
    return connection;
  }

  bool has_pending_lookup() const override { return resolver_.has_waiters(); }

  // The kernel returns the lowest free descriptor, so a number is reached only by that many.
  DescriptorUsage get_descriptor_usage() const override {
    const int limit = getdtablesize();
    const FileDescriptor lowest_free(eventfd(0, EFD_CLOEXEC));
    if (!lowest_free.is_open() || fcntl(limit - limit / 4, F_GETFD) >= 0)
      return DescriptorUsage::kHigh;
    return lowest_free.get() < limit / 2 ? DescriptorUsage::kLow : DescriptorUsage::kMedium;
  }

  void prepare_route(const std::string& address) override {
    const auto parsed_address = check_address(address);
    if (parsed_address.ok()) resolver_.prefetch_host(parsed_address->host);
  }

  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    auto descriptor = bind_address(address);
    if (!descriptor.ok()) {
      return make_error(descriptor.status().code(), "{}: address={}", descriptor.status().message(),
                        address);
    }
    return TcpListener::create(
        connections_, *std::move(descriptor),
        [this, callback = std::move(callback)](FileDescriptor accepted_descriptor) mutable {
          callback(create_connection(std::move(accepted_descriptor)));
        },
        /*is_server=*/options_.link_pacer == nullptr);
  }

 private:
  // `origin` is an address or an accepted descriptor.
  template <typename Origin>
  std::unique_ptr<TcpConnection> create_connection(Origin origin) {
    std::unique_ptr<TcpConnection> connection;
    if (owner_resolver_) {
      connection = std::make_unique<LoopbackConnection>(*owner_resolver_, options_.owner_id,
                                                        connections_, std::move(origin));
    } else {
      connection = std::make_unique<TlsConnection>(*tls_context_, connections_, std::move(origin));
    }
    connection->set_pacer(options_.link_pacer);
    return connection;
  }

  SocketUse get_socket_use() const {
    return options_.link_pacer == nullptr ? SocketUse::kConnection : SocketUse::kLink;
  }

  StatusOr<HostAndPort> check_address(const std::string& address) const {
    auto parsed_address = split_address(address);
    if (parsed_address.ok() && tls_context_ == nullptr && !is_loopback_host(parsed_address->host)) {
      return Status(StatusCode::kPermissionDenied,
                    "an address other than loopback requires TLS, but credentials_directory is "
                    "not set");
    }
    return parsed_address;
  }

  StatusOr<FileDescriptor> bind_address(const std::string& address) const {
    if (tls_context_ != nullptr && options_.credential != Credential::kCluster) {
      return Status(StatusCode::kPermissionDenied, "listening requires the cluster credential");
    }
    MINITX_ASSIGN_OR_RETURN(const auto parsed_address, check_address(address));
    MINITX_ASSIGN_OR_RETURN(const auto socket_address, resolve_address(parsed_address));
    return create_listening_socket(socket_address, get_socket_use());
  }

  void finish_lookup(ConnectionId connection_id, const StatusOr<SocketAddress>& socket_address) {
    // Ids are never reused, so this is the connection that connect created.
    auto* connection = static_cast<TcpConnection*>(connections_.find_connection(connection_id));
    if (connection == nullptr) return;
    if (socket_address.ok()) {
      connection->start_connect(*socket_address, get_socket_use());
    } else {
      connection->fail(socket_address.status());
    }
  }

  std::unique_ptr<TlsContext> tls_context_;            // Null without TLS.
  std::optional<SocketOwnerResolver> owner_resolver_;  // Set without TLS.
  const NetworkOptions options_;
  SocketSet connections_;
  HostResolver resolver_;
};

}  // namespace

StatusOr<std::unique_ptr<TcpNetwork>> create_tcp_network(EventLoop& loop,
                                                         const NetworkOptions& options) {
  std::unique_ptr<TlsContext> tls_context;
  if (!options.credentials_directory.empty()) {
    MINITX_ASSIGN_OR_RETURN(auto credentials,
                            load_credentials(options.credentials_directory, options.credential));
    tls_context =
        std::make_unique<TlsContext>(loop, std::move(credentials), options.tls_resumption);
  }
  return std::unique_ptr<TcpNetwork>(
      std::make_unique<LinuxTcpNetwork>(loop, options, std::move(tls_context)));
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Once a process has threads, each doubling of its descriptor table blocks for an RCU grace
  // period. Using a high descriptor once makes the table grow now.
  const FileDescriptor descriptor(eventfd(0, EFD_CLOEXEC));
  const FileDescriptor high_descriptor(
      fcntl(descriptor.get(), F_DUPFD_CLOEXEC,
            std::min(getdtablesize(), kPreallocatedDescriptorCount) - 1));
}

}  // namespace minitx
