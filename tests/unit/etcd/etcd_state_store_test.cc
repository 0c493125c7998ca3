#include "etcd/etcd_state_store.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "unit/runtime/runtime_fixture.h"

namespace minitx {
namespace {

using testing::HasSubstr;

class EtcdStateStoreTest : public RuntimeTest {
 protected:
  ~EtcdStateStoreTest() override { kill_etcd(); }

  // Returns once a store with config_ can read.
  void start_etcd(const std::string& options = "") {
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
    for (const auto store = create_store(); !load_version(*store).ok(); run_for(20ms)) {
      ASSERT_LT(loop_->read_clock(), deadline) << load_version(*store).status().message();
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
      "cat etcd_ca.pem key.pem >etcd_client.pem",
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

TEST_F(EtcdStateStoreTest, RejectsMalformedAndUnencryptedRemoteEndpoints) {
  for (const char* url : {"127.0.0.1:2379", "http://127.0.0.1", "http://etcd.invalid:2379"}) {
    config_.etcd_endpoints = {url};
    EXPECT_THAT(create_etcd_state_store(*loop_, config_).status().message(), HasSubstr(url));
  }
}

}  // namespace
}  // namespace minitx
