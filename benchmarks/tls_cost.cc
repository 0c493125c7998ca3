// Compares TLS 1.3 designs at 4,000 connections, in memory; see journal/tls.md.
// Usage: tls_cost CREDENTIALS_DIRECTORY    The directory must not hold credentials yet.
#include <absl/functional/function_ref.h>
#include <malloc.h>

#include <array>
#include <deque>
#include <random>

#include "measurement.h"
#include "runtime/tls_configuration.h"
#include "runtime/tls_stream.h"

namespace minitx {
namespace {

constexpr int kConnectionCount = 4000;
constexpr int kRequestCount = 200'000;
constexpr int kRequestBytes = 600;
constexpr int kReplyBytes = 64;

// Accumulates the elapsed time of calls.
struct Stopwatch {
  void time_call(absl::FunctionRef<void()> function) {
    const auto start_time = std::chrono::steady_clock::now();
    function();
    total_time += std::chrono::steady_clock::now() - start_time;
  }
  Duration total_time{};
};

struct Costs {
  Stopwatch server_handshakes;
  Stopwatch client_handshakes;
  Stopwatch server_requests;
  size_t idle_bytes = 0;
};

void print_costs(std::string_view name, const Costs& costs) {
  fmt::print(
      "{:36} server_handshake_us={:<4.0f} client_handshake_us={:<4.0f} request_us={:<5.2f} "
      "idle_bytes={}\n",
      name, to_microseconds(costs.server_handshakes.total_time) / kConnectionCount,
      to_microseconds(costs.client_handshakes.total_time) / kConnectionCount,
      to_microseconds(costs.server_requests.total_time) / kRequestCount,
      costs.idle_bytes / kConnectionCount);
}

// Returns the heap memory that clearing `container` frees.
template <typename Container>
size_t measure_freed_bytes(Container& container) {
  const size_t used_bytes = mallinfo2().uordblks;
  container.clear();
  return used_bytes - mallinfo2().uordblks;
}

SSL_SESSION* create_pre_shared_key(SSL* ssl) {
  const std::array<unsigned char, 32> key{1};
  SSL_SESSION* session = SSL_SESSION_new();
  SSL_SESSION_set1_master_key(session, key.data(), key.size());
  SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, as_unsigned("\x13\x01")));
  SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION);
  return session;
}

void use_pre_shared_key(SSL_CTX* server_context, SSL_CTX* client_context) {
  SSL_CTX_set_psk_find_session_callback(
      server_context, [](SSL* ssl, const unsigned char*, size_t, SSL_SESSION** session) {
        *session = create_pre_shared_key(ssl);
        return 1;
      });
  SSL_CTX_set_psk_use_session_callback(client_context,
                                       [](SSL* ssl, const EVP_MD*, const unsigned char** identity,
                                          size_t* identity_size, SSL_SESSION** session) {
                                         *identity = as_unsigned("c");
                                         *identity_size = 1;
                                         *session = create_pre_shared_key(ssl);
                                         return 1;
                                       });
}

void skip_key_exchange(SSL_CTX* server_context, SSL_CTX* client_context) {
  use_pre_shared_key(server_context, client_context);
  SSL_CTX_set_options(server_context, SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_options(client_context, SSL_OP_ALLOW_NO_DHE_KEX);
  // OpenSSL 3.0 skips the exchange only if the two sides share no group.
  SSL_CTX_set1_groups_list(server_context, "P-256");
}

void require_client_certificate(SSL_CTX* server_context, SSL_CTX* /*client_context*/) {
  SSL_CTX_set_verify(server_context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
}

// Measures a design that keeps an SSL object per connection.
Costs measure_ssl_objects(const CredentialSet& credentials, void (*configure)(SSL_CTX*, SSL_CTX*)) {
  const auto server_context = create_ssl_context(credentials, false);
  const auto client_context = create_ssl_context(credentials, false);
  configure(server_context.get(), client_context.get());
  const OpenSslPointer<BIO> requests(BIO_new(BIO_s_mem()));
  const OpenSslPointer<BIO> replies(BIO_new(BIO_s_mem()));
  const auto create_ssl = [](SSL_CTX* context, BIO* input, BIO* output) {
    OpenSslPointer<SSL> ssl(SSL_new(context));
    BIO_up_ref(input);
    BIO_up_ref(output);
    SSL_set_bio(ssl.get(), input, output);
    return ssl;
  };

  Costs costs;
  std::vector<OpenSslPointer<SSL>> servers;
  std::vector<OpenSslPointer<SSL>> clients;
  for (int index = 0; index < kConnectionCount; ++index) {
    servers.push_back(create_ssl(server_context.get(), requests.get(), replies.get()));
    clients.push_back(create_ssl(client_context.get(), replies.get(), requests.get()));
    for (int flight = 0; flight < 2; ++flight) {
      costs.client_handshakes.time_call([&] { SSL_connect(clients.back().get()); });
      costs.server_handshakes.time_call([&] { SSL_accept(servers.back().get()); });
    }
    MINITX_CHECK_OPENSSL(SSL_is_init_finished(servers.back().get()));
  }
  std::minstd_rand random;
  std::array<char, kRequestBytes> buffer{};
  for (int count = 0; count < kRequestCount; ++count) {
    const size_t index = random() % kConnectionCount;
    SSL_write(clients[index].get(), buffer.data(), kRequestBytes);
    costs.server_requests.time_call([&] {
      SSL_read(servers[index].get(), buffer.data(), kRequestBytes);
      SSL_write(servers[index].get(), buffer.data(), kReplyBytes);
    });
    MINITX_CHECK_OPENSSL(SSL_read(clients[index].get(), buffer.data(), kRequestBytes) ==
                         kReplyBytes);
  }
  costs.idle_bytes = measure_freed_bytes(servers);
  return costs;
}

// Measures the product's design.
Costs measure_streams(const CredentialSet& credentials, bool is_resumption_enabled) {
  const auto context = create_ssl_context(credentials, is_resumption_enabled);
  OpenSslPointer<SSL_SESSION> ticket;
  SSL_CTX_set_app_data(context.get(), &ticket);
  SSL_CTX_sess_set_new_cb(context.get(), [](SSL* ssl, SSL_SESSION* session) {
    static_cast<decltype(ticket)*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))
        ->reset(SSL_SESSION_dup(session));
    return 0;
  });
  ChunkPool pool;
  ByteQueue wire(pool);
  std::array<char, TlsStream::RecordBuffer::extent> buffer;
  const auto decrypt_wire = [&](TlsStream& stream) {
    ByteView input = wire.get_front();
    const ByteView plaintext = require_value(stream.decrypt_record(input, buffer));
    wire.clear();
    return plaintext;
  };

  Costs costs;
  std::deque<TlsStream> servers;
  std::deque<TlsStream> clients;
  for (int index = 0; index < kConnectionCount; ++index) {
    TlsStream& server = servers.emplace_back(context.get());
    costs.client_handshakes.time_call([&] { clients.emplace_back(context.get(), ticket.get()); });
    TlsStream& client = clients.back();
    for (int flight = 0; flight < 2; ++flight) {
      costs.client_handshakes.time_call(
          [&] { require_ok(client.advance_handshake(server.take_handshake_output())); });
      costs.server_handshakes.time_call(
          [&] { require_ok(server.advance_handshake(client.take_handshake_output())); });
    }
    wire.append_copy(server.take_handshake_output());
    if (!wire.is_empty()) decrypt_wire(client);
  }
  std::minstd_rand random;
  const Bytes request(kRequestBytes, 'x');
  for (int count = 0; count < kRequestCount; ++count) {
    const size_t index = random() % kConnectionCount;
    require_value(clients[index].encrypt_record(request, wire));
    costs.server_requests.time_call([&] {
      require_value(
          servers[index].encrypt_record(decrypt_wire(servers[index]).substr(0, kReplyBytes), wire));
    });
    MINITX_CHECK(decrypt_wire(clients[index]).size() == kReplyBytes, "wrong reply: index={}",
                 index);
  }
  costs.idle_bytes = measure_freed_bytes(servers);
  return costs;
}

void compare_designs(const std::string& directory) {
  require_ok(generate_credentials(directory));
  const CredentialSet credentials =
      require_value(load_credentials(directory, Credential::kCluster));
  for (int round = 0; round < 3; ++round) {
    print_costs("mutual certificates",
                measure_ssl_objects(credentials, require_client_certificate));
    print_costs("pre-shared key", measure_ssl_objects(credentials, use_pre_shared_key));
    print_costs("pre-shared key, no forward secrecy",
                measure_ssl_objects(credentials, skip_key_exchange));
    print_costs("server certificate", measure_streams(credentials, false));
    print_costs("server certificate, resumed", measure_streams(credentials, true));
  }
}

}  // namespace
}  // namespace minitx

int main(int argument_count, char** arguments) {
  if (argument_count != 2)
    minitx::require_ok(
        {minitx::StatusCode::kInvalidArgument, "usage: tls_cost CREDENTIALS_DIRECTORY"});
  minitx::compare_designs(arguments[1]);
}
