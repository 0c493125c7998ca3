// Keeps the kernel's pages, sizes and permissions as current as the last operation on their inode.
//
// The kernel can discard the attributes in a reply, and the system call then goes on with the old
// ones. So no request relies on its reply: it first passes its attributes to this class, after
// which the kernel has the values already.
#pragma once

#include <set>

#include "mount/context.h"

namespace minitx::mount {

// The reply to a request that the kernel sends under the inode lock.
struct LockedReply {
  // If this is empty, the reply is a forced one with the node's attributes; see KernelInode.
  std::optional<Reply> message;
  // The reply raises the kernel's size to this offset.
  uint64_t end_offset = 0;
  // The call may have RWF_APPEND and a further request, which then starts at `end_offset`.
  bool may_be_append = false;
};

// Returns the reply to an update that was refused because the kernel had an old size. The refusal
// corrects that size, and most programs repeat a call after EINTR. They must not do that on a
// retired node, where each repetition could fail.
inline StatusReply make_stale_size_reply(const Node& node) {
  return {node.is_retired ? ESTALE : EINTR};
}

class KernelCache {
 public:
  // A splice reads a page before the size, so a thread that holds an invalidated page could take
  // its padding for appended bytes. No request shows that it has read the size, so the size grows
  // only after this delay (journal/mount-kernel-limits.md).
  static constexpr Duration kPaddingGracePeriod = std::chrono::milliseconds(20);

  explicit KernelCache(Context& context) : context_(context) {}

  // Applies `observed`, or newer attributes, to `node` and to the open nodes of its inode. Retires
  // `node` if its kernel inode stays outdated. Returns the applied attributes, which a reply must
  // use: KernelInode::attributes can already have a size that the kernel still lacks.
  Task<fs::Attributes> apply_attributes(NodePointer node, Observation observed);
  // Like apply_attributes, for a stat or a permission check. That of setxattr has the inode lock,
  // and no request shows it, so this does not wait long for that lock.
  Task<fs::Attributes> apply_permissions(NodePointer node, Observation observed);
  // Like apply_attributes, for a call that has the inode lock and uses the kernel's size next.
  // Fails with ESTALE if that size stays wrong.
  Task<fs::Attributes> apply_size(Request& request, NodePointer node, Observation observed);
  // Like apply_attributes, for an update under the inode lock. It also sends the reply.
  Task<> reply_under_lock(Request& request, NodePointer node, Observation observed,
                          const LockedReply& reply);
  // Like apply_attributes, for an update of another mount that waits for this call. So it does not
  // wait for the inode lock while a request under that lock waits for other mounts.
  Task<> apply_notice(NodePointer node, Observation observed);
  // Call after apply_notice. Waits until no earlier write or allocation can leave the kernel with a
  // size above the file's, and returns false if that is not certain. A truncation under the inode
  // lock also ends the wait: it may be waiting for the caller, and its reply sets the size.
  Task<bool> wait_for_exact_size(NodePointer node);
  Task<> finish_corrections(NodePointer node);

  // Reads bytes for the page cache. It never waits for an invalidation, which may be waiting for
  // it.
  Task<Bytes> read_pages(NodePointer node, uint64_t offset, size_t length);

  AttributesReply make_attributes_reply(Node& node, const fs::Attributes& attributes) const;

 private:
  Task<fs::Attributes> update_nodes(NodePointer node, Observation observed);
  // Updates the other nodes of the inode and waits for their reloads, so that a later write through
  // one of them gets no ESTALE. The caller's request has the inode lock of `node`.
  Task<> reload_other_writers(NodePointer node);
  // These three functions need the inode's key of update_mutex_.
  Task<> update_other_nodes(NodePointer node, fs::Attributes current);
  // Returns the attributes to publish next: `current`, or those after a further truncation.
  // `end_offset` is that of a LockedReply, or 0.
  Task<fs::Attributes> drop_stale_pages(NodePointer node, fs::Attributes current,
                                        uint64_t end_offset = 0);
  Task<> publish_attributes(NodePointer node, fs::Attributes current, uint64_t end_offset = 0);
  // Corrects an outdated node without its inode lock, and returns false if that fails.
  // Precondition: no reply to an update can be
  // pending, because `lock_holder` has that lock or because the node has no writer.
  Task<bool> fetch_attributes(NodePointer node, const Request* lock_holder);
  Task<bool> run_fetch(NodePointer node, NodeLocation location);
  // Like fetch_attributes, but returns whether the kernel has the right size, whatever its
  // permissions.
  Task<bool> correct_under_lock(const Request& lock_holder, NodePointer node);
  // Lowers the kernel's size while a fill has a page locked. Returns false if that fails.
  Task<bool> lower_size_during_fill(NodePointer node, uint64_t size);
  // Returns the size that the kernel must have before it gets `result`, or std::nullopt if any will
  // do.
  static std::optional<uint64_t> find_fill_limit(const KernelInode& kernel,
                                                 const fs::ReadResult& result, uint64_t offset,
                                                 size_t length);
  // Finishes the reload that the node needs, if any.
  Task<> reload_attributes(NodePointer node);
  // Like reload_attributes, but returns false, and leaves the reload running, once `may_deadlock`
  // returns true.
  Task<bool> try_reload(NodePointer node, const std::function<bool()>& may_deadlock);
  void start_reload(const NodePointer& node);

  Context& context_;
  fs::KeyedMutex update_mutex_;  // By generation.
  fs::KeyedMutex reload_mutex_;  // By node id.
  // The nodes in reload_other_writers. No reload of these can finish during that call.
  std::multiset<FuseNodeId> waiting_node_ids_;
};

}  // namespace minitx::mount
