#include "mount/node_evictor.h"

namespace minitx::mount {
namespace {

// The FUSE_FORGET requests of one eviction arrive within this time.
constexpr Duration kEvictionInterval = std::chrono::seconds(1);

}  // namespace

Task<> NodeEvictor::limit_node_count() {
  if (context_.nodes.get_nodes().size() <= context_.options.max_node_count ||
      context_.clock.get_time() < next_eviction_time_) {
    co_return kDone;
  }
  next_eviction_time_ = context_.clock.get_time() + kEvictionInterval;
  const bool are_dropped = co_await context_.kernel.drop_unused_names();
  if (!are_dropped) {
    context_.requests.start_background_task(context_.kernel.drop_names(list_droppable_names()));
  }
  co_return kDone;
}

std::vector<Name> NodeEvictor::list_droppable_names() const {
  size_t directory_count = 0;
  for (const auto& [id, node] : context_.nodes.get_nodes()) {
    if (node->is_directory()) ++directory_count;
  }
  // A working directory whose name is dropped has no path until its next lookup.
  const bool keeps_directories = directory_count <= context_.options.max_node_count;
  std::vector<Name> names;
  for (const auto& [id, node] : context_.nodes.get_nodes()) {
    if (node->handle_count > 0 || context_.nodes.find_node(node->name) != node) continue;
    if (node->is_directory() && (keeps_directories || node->child_count > 0)) continue;
    names.push_back(node->name);
  }
  return names;
}

}  // namespace minitx::mount
