// Bounds the node table. By itself, the kernel forgets nodes only when the host runs out of memory.
#pragma once

#include "mount/context.h"

namespace minitx::mount {

class NodeEvictor {
 public:
  explicit NodeEvictor(Context& context) : context_(context) {}

  // Makes the kernel forget its unused nodes if it has more than MountOptions::max_node_count.
  Task<> limit_node_count();

 private:
  std::vector<Name> list_droppable_names() const;

  Context& context_;
  Clock::Time next_eviction_time_;
};

}  // namespace minitx::mount
