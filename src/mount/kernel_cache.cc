#include "mount/kernel_cache.h"

#include <coroutine>
#include <thread>

#include "fs/errors.h"

namespace minitx::mount {

void KernelCache::record_page_fill(const NodePointer& node) {
  ++node->page_fill_count;
  if (node->open_count > 0) cached_nodes_.try_emplace(node->id, node);
}

void KernelCache::forget_pages(Node& node) {
  node.invalidated_fill_count = node.page_fill_count;
  cached_nodes_.erase(node.id);
}

std::vector<NodePointer> KernelCache::list_cached_nodes() const {
  std::vector<NodePointer> nodes;
  nodes.reserve(cached_nodes_.size());
  for (const auto& entry : cached_nodes_) nodes.push_back(entry.second);
  return nodes;
}

fs::Task<> KernelCache::invalidate_pages(NodePointer node) {
  const uint64_t fill_count = node->page_fill_count;
  if (fill_count == node->invalidated_fill_count) co_return fs::kDone;
  // Fails only if the kernel has forgotten the node, and with it the pages.
  const std::function<void()> notify = [session = session_, id = node->id] {
    fuse_lowlevel_notify_inval_inode(session, id, 0, 0);
  };
  co_await run_on_new_thread(notify);
  if (node->page_fill_count == fill_count) forget_pages(*node);
  co_return fs::kDone;
}

fs::Task<> KernelCache::revalidate_pages(NodePointer node, uint64_t data_version) {
  if (node->page_data_version != data_version) co_await invalidate_pages(node);
  node->page_data_version = data_version;
  co_return fs::kDone;
}

void KernelCache::invalidate_attributes(const Node& node) {
  // With a negative offset, the call leaves the pages alone and does not block.
  if (session_ != nullptr) fuse_lowlevel_notify_inval_inode(session_, node.id, -1, 0);
}

fs::Task<> KernelCache::run_on_new_thread(std::function<void()> notify) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> awaiting) {
      thread = std::thread([&client = client, &notify = notify, awaiting] {
        notify();
        client.schedule_callback(Duration::zero(), [awaiting] { awaiting.resume(); });
      });
    }
    Client& client;
    const std::function<void()>& notify;
    std::thread& thread;
  };
  if (session_ == nullptr) co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  std::thread thread;
  ++thread_count_;
  co_await Awaiter{{}, client_, notify, thread};
  thread.join();
  --thread_count_;
  co_return fs::kDone;
}

}  // namespace minitx::mount
