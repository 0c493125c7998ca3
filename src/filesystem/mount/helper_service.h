// Answers the requests that the mount's own threads cause for the tasks of Kernel. Other requests
// wait for those tasks, so these answers come from the node table, at once and with no timeout.
#pragma once

#include "mount/context.h"
#include "mount/node_alias.h"

namespace minitx::mount {

// No other service has a handle with this id.
inline constexpr HandleId kHelperHandleId = 0;

class HelperService {
 public:
  // The lookup of a name above fs::kMaxNameBytes fails with this error, which no other cause gives.
  static constexpr int kProbeErrorNumber = EDOM;

  explicit HelperService(Context& context) : context_(context) {}

  Task<> look_up(Request& request, Name name) {
    const NodePointer node = find_node(name);
    // The kernel then discards the attributes. With a new size, the lookup would wait for page
    // fills.
    if (node && node->is_regular_file()) context_.kernel.expire_attributes(node->id);
    if (!node) {
      // Only ENOENT makes each kernel drop the dentry of a used alias.
      const bool is_probe =
          name.name.size() > fs::kMaxNameBytes && !NodeAlias::parse_name(name.name);
      request.send_reply(StatusReply{is_probe ? kProbeErrorNumber : ENOENT});
    } else if (request.send_reply(EntryReply{node->id, {node->kernel.attributes}})) {
      ++node->lookup_count;
    }
    co_return kDone;
  }

  // These two functions serve Kernel::rename_dentry, and change no name. After EINTR the kernel
  // keeps the dentry of the name.
  Task<> look_up_for_rename(Request& request, Name name, FuseNodeId node_id) {
    const NodePointer node = context_.nodes.find_node(node_id);
    if (node && node->name == name && context_.nodes.has_name(*node)) {
      request.send_reply(StatusReply{ENOENT});
    } else if (!node || !node->has_former_parent(name.parent_id) ||
               context_.nodes.find_node(name)) {
      request.send_reply(StatusReply{EINTR});
    } else if (request.send_reply(EntryReply{node->id, {node->kernel.attributes}})) {
      ++node->lookup_count;
    }
    co_return kDone;
  }
  Task<> accept_rename(Request& request, Name new_name, FuseNodeId node_id) {
    const NodePointer node = context_.nodes.find_node(new_name);
    request.send_reply(StatusReply{node && node->id == node_id ? 0 : EINTR});
    co_return kDone;
  }

  // `is_forced` is true for FUSE_SETATTR, which changes nothing.
  Task<> get_attributes(Request& request, FuseNodeId node_id, bool is_forced) {
    KernelInode& kernel = context_.nodes.get_node(node_id)->kernel;
    if (is_forced) {
      kernel.record_locked_request();
      kernel.record_forced_reply();
    }
    request.send_reply(AttributesReply{kernel.attributes});
    co_return kDone;
  }

 private:
  NodePointer find_node(const Name& name) {
    const std::optional<NodeAlias> alias = NodeAlias::parse_name(name.name);
    if (!alias) return context_.nodes.find_node(name);
    NodePointer node = context_.nodes.find_node(alias->node_id);
    if (!node || alias->serial_number <= node->last_alias_number) return nullptr;
    node->last_alias_number = alias->serial_number;
    return node;
  }

  Context& context_;
};

}  // namespace minitx::mount
