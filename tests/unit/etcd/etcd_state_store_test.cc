#include "etcd/etcd_state_store.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "etcd/etcd_gateway.h"
#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using testing::HasSubstr;

class EtcdStateStoreTest : public RuntimeTest {
 protected:
  ~EtcdStateStoreTest() override { kill_etcd(); }

  // Returns once a store with config_ can read, or fails with `expected_error` if that is not null.
  void start_etcd(const std::string& options = "", const char* expected_error = nullptr) {
    const std::string command = fmt::format(
        "exec etcd --data-dir {0}/etcd --listen-client-urls {1} --advertise-client-urls {1} "
        "--listen-peer-urls {2} --initial-advertise-peer-urls {2} --initial-cluster default={2} "
        "--heartbeat-interval 20 --election-timeout 100 {3} 2>>{0}/etcd.log",
        directory_, config_.etcd_endpoints.back(), peer_url_, options);
    etcd_pid_ = fork();
    if (etcd_pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
      _exit(1);
    }
    const TimePoint deadline = loop_->read_clock() + kTestTimeout;
    for (const auto store = create_store();; run_for(20ms)) {
      const Status status = load_version(*store).status();
      if (expected_error ? status.message().find(expected_error) != std::string::npos : status.ok())
        return;
      ASSERT_LT(loop_->read_clock(), deadline) << status.message();
    }
  }

  void kill_etcd() {
    if (etcd_pid_ <= 0) return;
    kill(etcd_pid_, SIGKILL);
    waitpid(std::exchange(etcd_pid_, 0), nullptr, 0);
  }

  std::unique_ptr<StateStore> create_store() {
    return unwrap(create_etcd_state_store(*loop_, config_));
  }

  template <typename T, typename Start>
  StatusOr<T> run_operation(Start start_operation) {
    std::optional<StatusOr<T>> result;
    start_operation([&](StatusOr<T> value) { result = std::move(value); });
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }));
    return result.value();
  }

  StatusOr<StoredState> load_state(StateStore& store) {
    return run_operation<StoredState>([&](auto callback) { store.load(callback); });
  }
  StatusOr<uint64_t> load_version(StateStore& store) {
    return run_operation<uint64_t>([&](auto callback) { store.load_version(callback); });
  }
  StatusOr<uint64_t> swap_values(StateStore& store, uint64_t version, const StateValues& changes) {
    return run_operation<uint64_t>(
        [&](auto callback) { store.compare_and_swap(version, changes, callback); });
  }

  ClusterConfig config_{.cluster_id = 7, .etcd_endpoints = {"http://" + reserve_address()}};
  std::string peer_url_ = "http://" + reserve_address();
  pid_t etcd_pid_ = 0;
};

TEST_F(EtcdStateStoreTest, SwapsOnlyAtTheExpectedVersionAndSeparatesClusters) {
  ASSERT_NO_FATAL_FAILURE(start_etcd());
  const auto store = create_store();
  const auto other_store = create_store();
  EXPECT_EQ(unwrap(load_state(*store)).version, 0);

  const Bytes binary_value("\0\xff\"", 3);
  const uint64_t first_version = unwrap(swap_values(*store, 0, {{"a", binary_value}, {"b", "1"}}));
  EXPECT_EQ(swap_values(*other_store, 0, {{"a", "lost"}}).status().code(),
            StatusCode::kFailedPrecondition);
  const uint64_t second_version = unwrap(swap_values(*other_store, first_version, {{"b", ""}}));
  const uint64_t third_version = unwrap(swap_values(*store, second_version, {}));
  EXPECT_GT(third_version, second_version);
  EXPECT_EQ(unwrap(load_version(*other_store)), third_version);
  EXPECT_EQ(unwrap(load_state(*store)).values, (StateValues{{"a", binary_value}, {"b", ""}}));

  config_.cluster_id = 8;
  EXPECT_TRUE(unwrap(load_state(*create_store())).values.empty());
}

TEST_F(EtcdStateStoreTest, KeepsTheLargestChangesAcrossAnEtcdCrash) {
  ASSERT_NO_FATAL_FAILURE(start_etcd());
  const auto store = create_store();
  StoredState expected_state;
  for (int round = 0; round < 5; ++round) {
    StateValues changes;
    for (size_t index = 0; index < kMaxStateChangeKeyCount; ++index) {
      changes[fmt::format("{}/{}", round, index)] =
          Bytes(kMaxStateChangeBytes / kMaxStateChangeKeyCount, static_cast<char>(index));
    }
    expected_state.version = unwrap(swap_values(*store, expected_state.version, changes));
    expected_state.values.merge(changes);
  }
  kill_etcd();
  EXPECT_EQ(load_state(*store).status().code(), StatusCode::kUnavailable);
  ASSERT_NO_FATAL_FAILURE(start_etcd());
  const StoredState state = unwrap(load_state(*store));
  EXPECT_EQ(state.version, expected_state.version);
  EXPECT_TRUE(state.values == expected_state.values);
}

TEST_F(EtcdStateStoreTest, ReissuedRevisionAllowsNoSwapOfAnEarlierWriterOrReader) {
  ASSERT_NO_FATAL_FAILURE(start_etcd());
  const auto writer = create_store();
  const auto reader = create_store();
  const uint64_t version = unwrap(swap_values(*writer, 0, {{"a", "old"}}));
  ASSERT_EQ(unwrap(load_state(*reader)).version, version);
  kill_etcd();
  std::filesystem::remove_all(directory_ + "/etcd");
  ASSERT_NO_FATAL_FAILURE(start_etcd());
  const auto successor = create_store();
  ASSERT_EQ(unwrap(swap_values(*successor, 0, {{"a", "new"}})), version);
  for (StateStore* store : {writer.get(), reader.get()}) {
    EXPECT_EQ(swap_values(*store, version, {}).status().code(), StatusCode::kFailedPrecondition);
  }
  EXPECT_TRUE(swap_values(*successor, version, {}).ok());
}

TEST_F(EtcdStateStoreTest, SkipsADeadEndpointAndTimesOutOnAPausedOne) {
  config_.etcd_endpoints.push_back("http://" + reserve_address());
  ASSERT_NO_FATAL_FAILURE(start_etcd());
  const auto store = create_store();
  const uint64_t version = unwrap(swap_values(*store, 0, {{"a", "1"}}));
  kill(etcd_pid_, SIGSTOP);
  waitpid(etcd_pid_, nullptr, WUNTRACED);
  const Status status = swap_values(*store, version, {{"a", "2"}}).status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(), HasSubstr(config_.etcd_endpoints.back()));
}

TEST_F(EtcdStateStoreTest, UsesMutualTlsForHttpsEndpoints) {
  const std::string command = fmt::format(
      "cd {} && openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=etcd -addext "
      "subjectAltName=IP:127.0.0.1 -keyout key.pem -out etcd_ca.pem 2>openssl.log && "
      "umask 077 && cat etcd_ca.pem key.pem >etcd_client.pem",
      directory_);
  ASSERT_EQ(std::system(command.c_str()), 0);
  config_.credentials_directory = directory_;
  config_.etcd_endpoints = {"https://" + reserve_address()};
  ASSERT_NO_FATAL_FAILURE(
      start_etcd(fmt::format("--client-cert-auth --trusted-ca-file {0}/etcd_ca.pem --cert-file "
                             "{0}/etcd_ca.pem --key-file {0}/key.pem",
                             directory_)));
  EXPECT_TRUE(swap_values(*create_store(), 0, {{"a", "1"}}).ok());

  std::filesystem::remove(directory_ + "/etcd_client.pem");
  EXPECT_FALSE(load_version(*create_store()).ok());
  config_.credentials_directory.clear();
  EXPECT_THAT(load_version(*create_store()).status().message(), HasSubstr("SSL"));
}

TEST_F(EtcdStateStoreTest, PresentsTheIntermediateAuthorityOfItsCertificate) {
  const std::string command = fmt::format(
      "cd {0} && umask 077 && exec 2>openssl.log && "
      "{1} -subj /CN=root -addext subjectAltName=IP:127.0.0.1 -keyout root.key -out etcd_ca.pem && "
      "{1} -subj /CN=middle -CA etcd_ca.pem -CAkey root.key -keyout middle.key -out middle.pem && "
      "{1} -subj /O=minitx -CA middle.pem -CAkey middle.key -keyout leaf.key -out leaf.pem && "
      "cat leaf.pem middle.pem leaf.key >etcd_client.pem",
      directory_, "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc");
  ASSERT_EQ(std::system(command.c_str()), 0);
  config_.credentials_directory = directory_;
  config_.etcd_endpoints = {"https://" + reserve_address()};
  ASSERT_NO_FATAL_FAILURE(
      start_etcd(fmt::format("--client-cert-auth --trusted-ca-file {0}/etcd_ca.pem --cert-file "
                             "{0}/etcd_ca.pem --key-file {0}/root.key",
                             directory_)));
  EXPECT_TRUE(swap_values(*create_store(), 0, {{"a", "1"}}).ok());
}

TEST_F(EtcdStateStoreTest, AuthenticatesAsAUserAndAgainAfterEtcdDropsTheToken) {
  constexpr char kOptions[] = "--bcrypt-cost 4";
  ASSERT_NO_FATAL_FAILURE(start_etcd(kOptions));
  const auto anonymous_store = create_store();
  config_.credentials_directory = directory_;
  const std::string user_path = directory_ + "/" + kEtcdUserFile;
  const auto write_user_file = [&](const char* text) {
    std::ofstream(user_path) << text;
    std::filesystem::permissions(user_path, std::filesystem::perms(0600));
  };
  write_user_file("root:pass:word\r\n");
  const auto store = create_store();
  const uint64_t version = unwrap(swap_values(*store, 0, {{"a", "1"}}));

  EtcdGateway gateway = unwrap(EtcdGateway::create(config_.etcd_endpoints, directory_));
  const auto post = [&](const std::string& path, const char* body) {
    unwrap(gateway.post_request("/v3/auth/" + path, nlohmann::json::parse(body),
                                EtcdGateway::RequestKind::kWrite));
  };
  post("user/add", R"({"name": "root", "password": "pass:word"})");
  post("role/add", R"({"name": "root"})");
  post("user/grant", R"({"user": "root", "role": "root"})");
  post("enable", "{}");
  EXPECT_THAT(load_version(*anonymous_store).status().message(), HasSubstr(kEtcdUserFile));
  EXPECT_EQ(unwrap(load_version(*store)), version);
  // A change of the password invalidates the user's tokens.
  post("user/changepw", R"({"name": "root", "password": "pass:word"})");
  EXPECT_GT(unwrap(swap_values(*store, version, {{"a", "2"}})), version);

  write_user_file("root:wrong");
  EXPECT_THAT(load_version(*create_store()).status().message(), HasSubstr("authentication failed"));
}

TEST_F(EtcdStateStoreTest, NamesTheSettingThatEnablesTheGateway) {
  EXPECT_NO_FATAL_FAILURE(start_etcd("--enable-grpc-gateway=false", "enable-grpc-gateway: true"));
}

TEST_F(EtcdStateStoreTest, RejectsMalformedAndUnencryptedRemoteEndpoints) {
  for (const char* url : {"127.0.0.1:2379", "http://127.0.0.1", "http://etcd.invalid:2379"}) {
    config_.etcd_endpoints = {url};
    EXPECT_THAT(create_etcd_state_store(*loop_, config_).status().message(), HasSubstr(url));
  }
}

}  // namespace
}  // namespace minitx
