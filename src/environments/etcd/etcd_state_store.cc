#include "etcd/etcd_state_store.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>

#include "base/errors.h"
#include "etcd/etcd_gateway.h"
#include "runtime/worker_pool.h"

namespace minitx {
namespace {

using nlohmann::json;
using RequestKind = EtcdGateway::RequestKind;

// Keeps each response well within the gateway's timeout.
constexpr int kKeysPerPage = 64;

// The gateway encodes bytes as base64 and 64-bit integers as strings, and omits empty fields.
Bytes parse_bytes(const json& object, const char* field) {
  Bytes bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes)) throw std::invalid_argument(field);
  return bytes;
}

uint64_t parse_integer(const json& object, const char* field) {
  return std::stoull(object.at(field).get<std::string>());
}

json make_put_operation(const std::string& key, const Bytes& value) {
  return {
      {"request_put", {{"key", absl::Base64Escape(key)}, {"value", absl::Base64Escape(value)}}}};
}

class EtcdStateStore final : public StateStore {
 public:
  EtcdStateStore(EventLoop& loop, EtcdGateway gateway, ClusterId cluster_id,
                 std::string_view key_prefix)
      : loop_(loop),
        gateway_(std::move(gateway)),
        prefix_(fmt::format("/minitx/v1/{:016x}/{}", cluster_id, key_prefix)),
        operations_(loop, pool_) {}

  void load(LoadCallback callback) override {
    start_operation<StoredState>([this] { return read_state(); }, std::move(callback));
  }

  void load_version(VersionCallback callback) override {
    start_operation<uint64_t>([this] { return read_version(); }, std::move(callback));
  }

  void compare_and_swap(uint64_t expected_version, StateValues changes,
                        VersionCallback callback) override {
    start_operation<uint64_t>(
        [=, this, changes = std::move(changes), random_value = loop_.generate_random()] {
          return write_changes(expected_version, changes, fmt::format("{:016x}", random_value));
        },
        std::move(callback));
  }

 private:
  // Runs `operation`, which throws if a response is malformed, on the worker thread.
  template <typename T>
  void start_operation(absl::AnyInvocable<StatusOr<T>()> operation,
                       absl::AnyInvocable<void(StatusOr<T>)> callback) {
    auto result = std::make_shared<std::optional<StatusOr<T>>>();
    operations_.start_operation(
        [result, operation = std::move(operation)]() mutable {
          try {
            return result->emplace(operation()).status();
          } catch (const std::exception& error) {
            return make_error(StatusCode::kUnavailable, "malformed etcd response: {}",
                              error.what());
          }
        },
        [result, callback = std::move(callback)](Status status) mutable {
          callback(status.ok() ? std::move(**result) : StatusOr<T>(std::move(status)));
        });
  }

  // Reads the keys from `first_key` up to, but excluding, `end_key`, at one revision.
  StatusOr<StoredState> read_range(const std::string& first_key, const std::string& end_key,
                                   bool updates_marker) {
    json request = {{"key", absl::Base64Escape(first_key)},
                    {"range_end", absl::Base64Escape(end_key)},
                    {"limit", std::to_string(kKeysPerPage)}};
    StoredState state;
    while (true) {
      MINITX_ASSIGN_OR_RETURN(const auto response,
                              gateway_.post_request("/v3/kv/range", request, RequestKind::kRead));
      for (const json& entry : response.value("kvs", json::array())) {
        const std::string key = parse_bytes(entry, "key");
        if (key == version_key_) {
          state.version = parse_integer(entry, "mod_revision");
          if (updates_marker) marker_ = {state.version, parse_bytes(entry, "value")};
        } else if (key.starts_with(value_prefix_)) {
          state.values.emplace(key.substr(value_prefix_.size()), parse_bytes(entry, "value"));
        }
        request["key"] = absl::Base64Escape(key + '\0');
      }
      if (!response.value("more", false)) return state;
      request.emplace("revision", response.at("header").at("revision"));
    }
  }

  StatusOr<StoredState> read_state() {
    return read_range(prefix_, prefix_ + '\xff', /*updates_marker=*/true);
  }

  StatusOr<uint64_t> read_version() {
    MINITX_ASSIGN_OR_RETURN(
        const auto state, read_range(version_key_, version_key_ + '\0', /*updates_marker=*/false));
    return state.version;
  }

  StatusOr<uint64_t> write_changes(uint64_t expected_version, const StateValues& changes,
                                   const Bytes& marker_value) {
    const std::string encoded_key = absl::Base64Escape(version_key_);
    json comparisons = json::array({{{"key", encoded_key},
                                     {"target", "MOD"},
                                     {"mod_revision", std::to_string(expected_version)}}});
    if (expected_version != 0 && expected_version == marker_.version) {
      comparisons.push_back({{"key", encoded_key},
                             {"target", "VALUE"},
                             {"value", absl::Base64Escape(marker_.value)}});
    }
    json puts = json::array({make_put_operation(version_key_, marker_value)});
    for (const auto& [key, value] : changes) {
      puts.push_back(make_put_operation(value_prefix_ + key, value));
    }
    MINITX_ASSIGN_OR_RETURN(
        const auto response,
        gateway_.post_request("/v3/kv/txn",
                              {{"compare", std::move(comparisons)}, {"success", std::move(puts)}},
                              RequestKind::kWrite));
    if (response.value("succeeded", false)) {
      marker_ = {parse_integer(response.at("header"), "revision"), marker_value};
      return marker_.version;
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "the state in etcd has another version: expected_version={}",
                      expected_version);
  }

  EventLoop& loop_;
  EtcdGateway gateway_;
  const std::string prefix_;
  const std::string version_key_ = prefix_ + "version";
  const std::string value_prefix_ = prefix_ + "values/";
  // Of the last load or write. A restored etcd issues its later revisions again, so each write also
  // gives the version key a random value.
  struct {
    uint64_t version = 0;
    Bytes value;
  } marker_;
  WorkerPool pool_{1};
  OperationGroup operations_;
};

}  // namespace

StatusOr<std::unique_ptr<StateStore>> create_etcd_state_store(EventLoop& loop,
                                                              const ClusterConfig& config,
                                                              std::string_view key_prefix) {
  MINITX_ASSIGN_OR_RETURN(auto gateway,
                          EtcdGateway::create(config.etcd_endpoints, config.credentials_directory));
  return std::unique_ptr<StateStore>(
      std::make_unique<EtcdStateStore>(loop, std::move(gateway), config.cluster_id, key_prefix));
}

}  // namespace minitx
