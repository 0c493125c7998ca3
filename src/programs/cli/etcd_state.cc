#include "cli/etcd_state.h"

#include "base/errors.h"
#include "etcd/etcd_state_store.h"

namespace minitx::cli {
namespace {

StatusOr<StoredState> load_state(EventLoop& loop, StateStore& store) {
  std::optional<StatusOr<StoredState>> result;
  store.load([&](StatusOr<StoredState> loaded) { result = std::move(loaded); });
  loop.run_until([&] { return result.has_value(); });
  return *std::move(result);
}

}  // namespace

StatusOr<StateValues> load_etcd_values(const ClusterConfig& config) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto store, create_etcd_state_store(*loop, config));
  MINITX_ASSIGN_OR_RETURN(StoredState stored, load_state(*loop, *store));
  return std::move(stored.values);
}

Status update_etcd_values(
    const ClusterConfig& config, std::string_view key_prefix,
    absl::FunctionRef<StatusOr<StateValues>(const StateValues&)> make_changes) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto store, create_etcd_state_store(*loop, config, key_prefix));
  MINITX_ASSIGN_OR_RETURN(const StoredState stored, load_state(*loop, *store));
  MINITX_ASSIGN_OR_RETURN(StateValues changes, make_changes(stored.values));
  std::optional<Status> result;
  store->compare_and_swap(stored.version, std::move(changes),
                          [&](const StatusOr<uint64_t>& version) { result = version.status(); });
  loop->run_until([&] { return result.has_value(); });
  return *std::move(result);
}

}  // namespace minitx::cli
