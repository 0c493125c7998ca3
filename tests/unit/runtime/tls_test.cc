#include <fcntl.h>

#include "base/codec.h"
#include "config/files.h"
#include "runtime/credentials.h"
#include "runtime/tls_configuration.h"
#include "runtime/tls_stream.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

namespace filesystem = std::filesystem;
using testing::HasSubstr;

class TlsTest : public EchoTest {
 protected:
  TlsTest() { EXPECT_TRUE(generate_credentials(directory_).ok()); }

  NetworkOptions get_options(Credential credential) const { return {directory_, credential}; }
  CredentialSet get_credentials(Credential credential) const {
    return unwrap(load_credentials(directory_, credential));
  }

  // Connects with nothing but OpenSSL's defaults, and sends `token`.
  void connect_openssl_client(ByteView token) {
    socket_ = connect_raw_socket(address_);
    fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
    SSL_set_fd(ssl_.get(), socket_.get());
    ASSERT_TRUE(wait_until([&] { return SSL_connect(ssl_.get()) == 1; }));
    write_with_openssl(token);
  }

  void write_with_openssl(ByteView data) {
    ASSERT_EQ(SSL_write(ssl_.get(), data.data(), static_cast<int>(data.size())), std::ssize(data));
  }

  // Returns fewer bytes than `size` if the connection closes.
  Bytes read_with_openssl(size_t size) {
    Bytes data;
    EXPECT_TRUE(wait_until([&] {
      char byte = 0;
      int result = 1;
      while (data.size() < size && (result = SSL_read(ssl_.get(), &byte, 1)) == 1) data += byte;
      return SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ;
    }));
    return data;
  }

  FileDescriptor socket_;
  OpenSslPointer<SSL_CTX> ssl_context_{SSL_CTX_new(TLS_client_method())};
  OpenSslPointer<SSL> ssl_{SSL_new(ssl_context_.get())};
};

TEST_F(TlsTest, GeneratesPrivateFilesOnceAndKeepsClusterSecretsFromClients) {
  const std::string client_path = directory_ + "/client.pem";
  const std::string cluster_path = directory_ + "/cluster.pem";
  for (const std::string& path : {client_path, cluster_path}) {
    EXPECT_EQ(filesystem::status(path).permissions(), static_cast<filesystem::perms>(0600));
  }
  EXPECT_EQ(generate_credentials(directory_).code(), StatusCode::kFailedPrecondition);
  EXPECT_THAT(unwrap(read_file(client_path)), testing::Not(testing::ContainsRegex("KEY-|CLUSTER")));

  filesystem::copy(client_path, cluster_path, filesystem::copy_options::overwrite_existing);
  EXPECT_THAT(create_tcp_network(*loop_, get_options(Credential::kCluster)).status().message(),
              HasSubstr("wrong role: path=" + cluster_path));
}

TEST_F(TlsTest, ReportsTheCredentialOfEachPeer) {
  start_server(get_options(Credential::kCluster));
  for (const Credential credential :
       {Credential::kReadOnly, Credential::kClient, Credential::kCluster}) {
    Endpoint& client = connect_client(get_options(credential), address_);
    ASSERT_TRUE(is_echoed(client));
    EXPECT_EQ(accepted_.back().connection->get_peer_credential(), credential);
    EXPECT_EQ(client.connection->get_peer_credential(), Credential::kCluster);
  }
}

TEST_F(TlsTest, ConnectionsShareANameLookupAndMayBeDestroyedDuringIt) {
  start_server(get_options(Credential::kCluster));
  // Only the lowercase spelling bypasses the resolver.
  const std::string address = "LOCALHOST" + address_.substr(address_.find(':'));
  connect_client(get_options(Credential::kClient), address).connection.reset();
  EXPECT_TRUE(is_echoed(connect_client(*client_networks_[0], address)));
  EXPECT_EQ(accepted_.size(), 1);
}

TEST_F(TlsTest, AClientCannotListen) {
  const auto network = unwrap(create_tcp_network(*loop_, get_options(Credential::kClient)));
  EXPECT_EQ(network->listen(address_, nullptr).status().code(), StatusCode::kPermissionDenied);
}

TEST_F(TlsTest, AClientRejectsTheServerOfAnotherCluster) {
  ASSERT_TRUE(generate_credentials(directory_ + "/other").ok());
  start_server({directory_ + "/other", Credential::kCluster});
  Endpoint& client = connect_client(get_options(Credential::kClient), address_);
  EXPECT_FALSE(is_echoed(client));
  EXPECT_EQ(client.close_reason.code(), StatusCode::kPermissionDenied);
  EXPECT_TRUE(accepted_.at(0).messages.empty());
}

TEST_F(TlsTest, APlaintextPeerIsRejected) {
  start_server(get_options(Credential::kCluster));
  EXPECT_FALSE(is_echoed(connect_client({}, address_)));
  EXPECT_TRUE(accepted_.at(0).messages.empty());
}

TEST_F(TlsTest, APeerWithAWrongTokenGetsNothing) {
  start_server(get_options(Credential::kCluster));
  Bytes token = get_credentials(Credential::kClient)[0].client_token;
  token.back() ^= 1;
  connect_openssl_client(token);
  accepted_.at(0).send_message("secret");
  write_with_openssl(encode(Bytes("ping")));
  ASSERT_TRUE(wait_until_accepted_closes(0));
  EXPECT_EQ(accepted_[0].close_reason.code(), StatusCode::kPermissionDenied);
  EXPECT_TRUE(accepted_[0].messages.empty());
  EXPECT_EQ(read_with_openssl(1), "");
}

TEST_F(TlsTest, DestructionDuringTheHandshakeSendsNoPlaintext) {
  start_server(get_options(Credential::kCluster));
  socket_ = connect_raw_socket(address_);
  ASSERT_TRUE(wait_until([&] { return !accepted_.empty(); }));
  accepted_[0].send_message("secret");
  accepted_[0].connection.reset();
  char byte = 0;
  EXPECT_EQ(recv(socket_.get(), &byte, 1, 0), 0);
}

TEST_F(TlsTest, AcceptsPaddingAndKeyUpdates) {
  start_server(get_options(Credential::kCluster));
  SSL_set_block_padding(ssl_.get(), 64);
  connect_openssl_client(get_credentials(Credential::kClient)[0].client_token);
  for (size_t index = 0; index < 600; ++index) {
    if (index == 300) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_REQUESTED);
    if (index == 400) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    const Bytes frame = encode(Bytes(index == 500 ? 40'000 : index, static_cast<char>(index)));
    write_with_openssl(frame);
    ASSERT_EQ(read_with_openssl(frame.size()), frame) << "index=" << index;
  }
}

TEST_F(TlsTest, ServesManySimultaneousHandshakes) {
  start_server(get_options(Credential::kCluster));
  connect_client(get_options(Credential::kClient), address_);
  while (clients_.size() < 200) connect_client(*client_networks_[0], address_);
  for (Endpoint& client : clients_) EXPECT_TRUE(is_echoed(client));
}

class RotationTest : public TlsTest {
 protected:
  // Stands for one process, whose directory has the generations from `first` to `last`.
  NetworkOptions write_generations(const char* name, size_t first, size_t last) {
    const std::string directory = directory_ + "/" + name;
    EXPECT_TRUE(
        save_credentials(directory, std::span(generations_).subspan(first, last - first + 1)).ok());
    return {directory, Credential::kCluster};
  }

  // Returns once the server or the client has loaded its changed file.
  void change_generations(const char* name, size_t first, size_t last) {
    Network& network = name == ByteView("server") ? *server_network_ : *client_networks_.at(0);
    bool is_loaded = false;
    static_cast<TcpNetwork&>(network).set_reload_callback(
        [&](const Status& status) { is_loaded = status.ok(); });
    write_generations(name, first, last);
    ASSERT_TRUE(wait_until([&] { return is_loaded; }));
  }

  Endpoint& start_both() {
    start_server(write_generations("server", 0, 0));
    Endpoint& client = connect_client(write_generations("client", 0, 0), address_);
    EXPECT_TRUE(is_echoed(client));
    return client;
  }

  const std::array<Credentials, 2> generations_ = {generate_generation(), generate_generation()};
};

class RotationOrderTest : public RotationTest, public testing::WithParamInterface<bool> {};

TEST_P(RotationOrderTest, NoConnectionClosesAndNewOnesOpenAtEachStep) {
  start_both();
  for (const size_t first : {0, 1}) {
    for (const bool is_server : {GetParam(), !GetParam()}) {
      change_generations(is_server ? "server" : "client", first, 1);
      connect_client(*client_networks_[0], address_);
      for (Endpoint& client : clients_) ASSERT_TRUE(is_echoed(client)) << "first=" << first;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(ServerFirst, RotationOrderTest, testing::Bool());

TEST_P(RotationOrderTest, EachEndClosesAPeerThatHasOnlyTheRetiredGeneration) {
  Endpoint& client = start_both();
  const char* name = GetParam() ? "server" : "client";
  change_generations(name, 0, 1);
  ASSERT_TRUE(is_echoed(client));
  change_generations(name, 1, 1);
  EXPECT_FALSE(is_echoed(client));
  EXPECT_FALSE(is_echoed(connect_client(*client_networks_[0], address_)));
}

// Two streams that exchange their bytes in memory.
class TlsStreamTest : public TlsTest {
 protected:
  // Each call stands for another server process.
  void connect_streams(const CredentialSet& server_credentials, bool is_resumption_enabled = true) {
    server_context_ = create_ssl_context(server_credentials, is_resumption_enabled);
    server_.emplace(server_context_.get());
    client_.emplace(client_context_.get(), ticket_.get());
    for (int flight = 0; flight < 2; ++flight) {
      ASSERT_TRUE(client_->advance_handshake(server_->take_handshake_output()).ok());
      ASSERT_TRUE(server_->advance_handshake(client_->take_handshake_output()).ok());
    }
    ASSERT_TRUE(server_->is_handshake_finished());
    SSL_CTX_set_app_data(client_context_.get(), &ticket_);
    SSL_CTX_sess_set_new_cb(client_context_.get(), [](SSL* ssl, SSL_SESSION* session) {
      static_cast<decltype(ticket_)*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))
          ->reset(SSL_SESSION_dup(session));
      return 0;
    });
    const Bytes output = server_->take_handshake_output();
    ByteView input = output;
    ASSERT_EQ(unwrap(client_->decrypt_record(input, buffer_)), "");
  }

  Bytes encrypt_message(ByteView plaintext) {
    ByteQueue queue(pool_);
    EXPECT_EQ(unwrap(client_->encrypt_record(plaintext, queue, /*max_records_per_key=*/3)),
              plaintext.size());
    return Bytes(queue.get_front());
  }

  const CredentialSet credentials_ = get_credentials(Credential::kCluster);
  OpenSslPointer<SSL_CTX> client_context_ = create_ssl_context(credentials_, true);
  OpenSslPointer<SSL_CTX> server_context_;
  OpenSslPointer<SSL_SESSION> ticket_;
  std::optional<TlsStream> client_;
  std::optional<TlsStream> server_;
  ChunkPool pool_;
  std::array<char, TlsStream::RecordBuffer::extent> buffer_{};
};

TEST_F(TlsStreamTest, EveryServerOfTheClusterResumesOneTicket) {
  connect_streams(credentials_);
  EXPECT_FALSE(server_->is_resumed());
  for (int count = 0; count < 3; ++count) {
    connect_streams(credentials_);
    EXPECT_TRUE(server_->is_resumed());
  }
}

TEST_F(TlsStreamTest, AResumedConnectionHasAKeyExchangeEvenIfTheClientOffersToSkipIt) {
  SSL_CTX_set_options(client_context_.get(), SSL_OP_ALLOW_NO_DHE_KEX);
  connect_streams(credentials_);
  connect_streams(credentials_);
  ASSERT_TRUE(client_->is_resumed());
  EXPECT_TRUE(client_->has_forward_secrecy());
}

TEST_F(TlsStreamTest, ARejectedTicketLeadsToAFullHandshake) {
  connect_streams(credentials_);
  connect_streams(credentials_, /*is_resumption_enabled=*/false);
  EXPECT_FALSE(server_->is_resumed());

  CredentialSet other_credentials = get_credentials(Credential::kCluster);
  other_credentials[0].cluster_token.back() ^= 1;
  connect_streams(other_credentials);
  EXPECT_FALSE(server_->is_resumed());
}

TEST_F(TlsStreamTest, UpdatesItsKeyAtTheRecordLimitAndReadsSingleBytes) {
  connect_streams(credentials_);
  std::vector<size_t> sizes;
  Bytes received;
  for (const char* plaintext : {"a", "b", "c", "d", "e", "f", "g"}) {
    const Bytes records = encrypt_message(plaintext);
    sizes.push_back(records.size());
    for (const char& byte : records) {
      ByteView input(&byte, 1);
      received += unwrap(server_->decrypt_record(input, buffer_));
    }
  }
  EXPECT_EQ(received, "abcdefg");
  // A record adds 22 bytes to its content, and a KeyUpdate message has 5.
  EXPECT_THAT(sizes, testing::ElementsAre(23, 23, 23, 27 + 23, 23, 23, 27 + 23));
}

TEST_F(TlsStreamTest, RejectsAReplayedRecord) {
  connect_streams(credentials_);
  const Bytes record = encrypt_message("message");
  const Bytes records = record + record;
  ByteView input = records;
  EXPECT_EQ(unwrap(server_->decrypt_record(input, buffer_)), "message");
  EXPECT_THAT(server_->decrypt_record(input, buffer_).status().message(),
              HasSubstr("TLS read failed"));
}

}  // namespace
}  // namespace minitx
