// The StateStore that several managers share.
//
// Each value is the etcd key /minitx/v1/<cluster id>/values/<key>. Every change also rewrites
// /minitx/v1/<cluster id>/version, whose modification revision is the state's version.
#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "manager/state_store.h"
#include "runtime/event_loop.h"

namespace minitx {

// Checks config.etcd_endpoints, but does not connect yet. `loop` must outlive the store.
// A `key_prefix`, which follows "<cluster id>/", selects a separate state with its own version.
StatusOr<std::unique_ptr<StateStore>> create_etcd_state_store(EventLoop& loop,
                                                              const ClusterConfig& config,
                                                              std::string_view key_prefix = "");

}  // namespace minitx
