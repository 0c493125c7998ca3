#include "runtime/tcp_network.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "runtime/connection_set.h"
#include "runtime/socket.h"
#include "runtime/stream_acceptor.h"
#include "runtime/tcp_connection.h"
#include "runtime/tcp_listener.h"
#include "runtime/tls_connection.h"
#include "runtime/worker_pool.h"

namespace minitx {
namespace {

constexpr size_t kMaxResolverThreadCount = 4;
constexpr int kPreallocatedDescriptorCount = 16384;

class LinuxTcpNetwork final : public TcpNetwork {
 public:
  LinuxTcpNetwork(EventLoop& loop, const NetworkOptions& options,
                  std::unique_ptr<TlsContext> tls_context)
      : tls_context_(std::move(tls_context)),
        connections_(loop, options),
        lookups_(loop, resolver_pool_) {}

  std::unique_ptr<Connection> connect(const std::string& address,
                                      ConnectionHandler& handler) override {
    return open_connection(address, handler);
  }

  ConnectionSet& get_connection_set() override { return connections_; }

  std::unique_ptr<FramedConnection> open_connection(const std::string& address,
                                                    ConnectionHandler& handler) override {
    auto connection = create_connection(address);
    connection->set_handler(handler);
    const auto parsed_address = check_address(address);
    if (!parsed_address.ok()) {
      connection->fail(parsed_address.status());
    } else if (const auto socket_address = convert_numeric_address(*parsed_address)) {
      connection->start_connect(*socket_address);
    } else {
      connect_after_lookup(address, *parsed_address, connection->get_id());
    }
    return connection;
  }

  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptCallback callback) override {
    auto descriptor = bind_address(address);
    if (!descriptor.ok()) {
      return make_error(descriptor.status().code(), "{}: address={}", descriptor.status().message(),
                        address);
    }
    if (connections_.get_options().accepts_streams) {
      return TcpListener::create(
          connections_, *std::move(descriptor),
          [this, shared_callback = std::make_shared<AcceptCallback>(std::move(callback))](
              FileDescriptor accepted_descriptor) {
            stream_acceptor_.add_connection(create_connection(std::move(accepted_descriptor)),
                                            shared_callback);
          });
    }
    return TcpListener::create(
        connections_, *std::move(descriptor),
        [this, callback = std::move(callback)](FileDescriptor accepted_descriptor) mutable {
          callback(create_connection(std::move(accepted_descriptor)));
        });
  }

 private:
  // `origin` is an address or an accepted descriptor.
  template <typename Origin>
  std::unique_ptr<TcpConnection> create_connection(Origin origin) {
    if (tls_context_ == nullptr)
      return std::make_unique<TcpConnection>(connections_, std::move(origin));
    return std::make_unique<TlsConnection>(*tls_context_, connections_, std::move(origin));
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
    if (tls_context_ != nullptr && connections_.get_options().credential != Credential::kCluster) {
      return Status(StatusCode::kPermissionDenied, "listening requires the cluster credential");
    }
    MINITX_ASSIGN_OR_RETURN(const auto parsed_address, check_address(address));
    MINITX_ASSIGN_OR_RETURN(const auto socket_address, resolve_address(parsed_address));
    return create_listening_socket(socket_address);
  }

  // Connections to one address share a lookup, so retries cannot pile up behind a slow resolver.
  void connect_after_lookup(const std::string& address, const HostAndPort& parsed_address,
                            ConnectionId connection_id) {
    auto [entry, is_new] = waiting_ids_.try_emplace(address);
    entry->second.push_back(connection_id);
    if (!is_new) return;
    auto result = std::make_shared<SocketAddress>();
    lookups_.start_operation(
        [parsed_address, result] {
          const auto socket_address = resolve_address(parsed_address);
          if (socket_address.ok()) *result = *socket_address;
          return socket_address.status();
        },
        [this, address, result](const Status& status) { finish_lookup(address, status, *result); });
  }

  void finish_lookup(const std::string& address, const Status& status,
                     const SocketAddress& socket_address) {
    const auto entry = waiting_ids_.extract(address);
    for (const ConnectionId connection_id : entry.mapped()) {
      // Only open_connection adds waiting ids, and ids are never reused.
      auto* connection = static_cast<TcpConnection*>(connections_.find_connection(connection_id));
      if (connection == nullptr) continue;
      if (status.ok()) {
        connection->start_connect(socket_address);
      } else {
        connection->fail(status);
      }
    }
  }

  std::unique_ptr<TlsContext> tls_context_;  // Null without TLS.
  ConnectionSet connections_;
  StreamAcceptor stream_acceptor_{connections_};
  absl::flat_hash_map<std::string, std::vector<ConnectionId>> waiting_ids_;  // By address.
  WorkerPool resolver_pool_{kMaxResolverThreadCount};
  OperationGroup lookups_;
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
