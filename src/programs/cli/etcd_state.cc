#include "cli/etcd_state.h"

#include "base/errors.h"
#include "etcd/etcd_state_store.h"

namespace minitx::cli {

StatusOr<StateValues> load_etcd_values(const ClusterConfig& config) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto store, create_etcd_state_store(*loop, config));
  std::optional<StatusOr<StoredState>> result;
  store->load([&](StatusOr<StoredState> loaded) { result = std::move(loaded); });
  loop->run_until([&] { return result.has_value(); });
  MINITX_ASSIGN_OR_RETURN(StoredState stored, *std::move(result));
  return std::move(stored.values);
}

}  // namespace minitx::cli
