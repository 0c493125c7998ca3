#include "mount/kernel_cache.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "mount/permissions.h"

namespace minitx::mount {
namespace {

constexpr Duration kReloadTimeout = std::chrono::milliseconds(100);
constexpr Duration kForcedReplyTimeout = std::chrono::seconds(1);
constexpr Duration kFetchTimeout = std::chrono::milliseconds(250);
constexpr uint32_t kMaxCutRoundCount = 3;
constexpr Duration kFillRetryDelay = std::chrono::milliseconds(10);

// Returns whether the kernel can still change the node's attributes because of an earlier update.
bool may_have_pending_reply(const Node& node) {
  return node.is_regular_file() &&
         (node.writable_handle_count > 0 || node.kernel.has_unapplied_reply());
}

Task<> discard_result(Task<fs::Attributes> task) {
  co_await task;
  co_return kDone;
}

Task<> record_end(Task<> task, std::shared_ptr<bool> has_ended) {
  (void)co_await task.capture();
  *has_ended = true;
  co_return kDone;
}

}  // namespace

Task<fs::Attributes> KernelCache::update_nodes(NodePointer node, Observation observed) {
  node->inode->record_attributes(observed, context_.clock.get_time());
  const fs::KeyedMutex::Guard guard =
      co_await update_mutex_.acquire(node->get_inode_id().generation);
  fs::Attributes current = node->inode->attributes;
  co_await update_other_nodes(node, current);
  current = co_await drop_stale_pages(node, current);
  co_await publish_attributes(node, current);
  co_return current;
}

Task<fs::Attributes> KernelCache::apply_attributes(NodePointer node, Observation observed) {
  const fs::Attributes current = co_await update_nodes(node, observed);
  co_await reload_attributes(node);
  co_return current;
}

Task<fs::Attributes> KernelCache::apply_permissions(NodePointer node, Observation observed) {
  const fs::Attributes current = co_await update_nodes(node, observed);
  if (may_have_pending_reply(*node)) {
    const Clock::Time start_time = context_.clock.get_time();
    // The holder of the lock can also be about to apply a forced reply, which would undo a fetch.
    const std::function<bool()> is_overdue = [&] {
      return context_.clock.get_time() - start_time >=
             (node->kernel.has_unapplied_reply() ? kForcedReplyTimeout : kFetchTimeout);
    };
    bool is_corrected = co_await try_reload(node, is_overdue);
    if (!is_corrected) is_corrected = co_await run_fetch(node, context_.nodes.get_location(*node));
    if (is_corrected) co_return current;
  }
  co_await reload_attributes(node);
  co_return current;
}

Task<fs::Attributes> KernelCache::apply_size(Request& request, NodePointer node,
                                             Observation observed) {
  const fs::Attributes current = co_await update_nodes(node, observed);
  const bool has_size = co_await correct_under_lock(request, node);
  if (!request.has_reply()) node->kernel.record_locked_reply();
  if (has_size) co_return current;
  co_return fs::make_errno(ESTALE, "the kernel has an old size of inode_number={}",
                           node->get_inode_id().number);
}

Task<> KernelCache::reply_under_lock(Request& request, NodePointer node, Observation observed,
                                     const LockedReply& reply) {
  KernelInode& kernel = node->kernel;
  node->inode->record_attributes(observed, context_.clock.get_time());
  if (node->inode->node_count > 1) co_await reload_other_writers(node);
  const fs::KeyedMutex::Guard guard =
      co_await update_mutex_.acquire(node->get_inode_id().generation);
  fs::Attributes current = node->inode->attributes;
  co_await update_other_nodes(node, current);
  current = co_await drop_stale_pages(node, current, reply.end_offset);
  if (!request.has_reply() && !reply.message) {
    kernel.attributes = current;
    kernel.record_forced_reply();
    request.send_reply(make_attributes_reply(*node, current));
    co_return kDone;
  }
  // An abandoned request has released the lock, and its error has changed no size.
  const uint64_t end_offset = request.has_reply() ? 0 : reply.end_offset;
  co_await publish_attributes(node, current, end_offset);
  if (end_offset <= current.size) co_await correct_under_lock(request, node);
  if (reply.message && request.send_reply(*reply.message)) {
    kernel.record_locked_reply();
    if (reply.may_be_append && end_offset < kernel.min_size) {
      kernel.min_size = end_offset;
      kernel.request_reload();
    }
  }
  start_reload(node);
  co_return kDone;
}

Task<> KernelCache::apply_notice(NodePointer node, Observation observed) {
  co_await update_nodes(node, observed);
  const std::function<bool()> is_announcing = [&] { return node->announcement_count > 0; };
  const bool is_reloaded = co_await try_reload(node, is_announcing);
  // The reply to that request corrects the kernel. Until then, only a fetch can lower its size.
  if (!is_reloaded && node->kernel.is_outdated())
    co_await run_fetch(node, context_.nodes.get_location(*node));
  co_return kDone;
}

Task<bool> KernelCache::wait_for_exact_size(NodePointer node) {
  KernelInode& kernel = node->kernel;
  if (node->handle_count == 0) co_return true;
  if (node->writable_handle_count > 0 && kernel.write_end_offset > kernel.attributes.size)
    kernel.request_reload();
  const uint64_t requested_count = kernel.requested_reply_count;
  const std::function<bool()> is_truncating = [&] { return node->truncation_count > 0; };
  co_await try_reload(node, is_truncating);
  // A reload stays unfinished behind a write that waits for a silent mount.
  co_return kernel.applied_reply_count >= requested_count || !kernel.needs_reload() ||
      node->truncation_count > 0;
}

Task<bool> KernelCache::try_reload(NodePointer node, const std::function<bool()>& may_deadlock) {
  if (!node->kernel.needs_reload()) co_return true;
  const auto is_reloaded = std::make_shared<bool>(false);
  context_.requests.start_background_task(record_end(reload_attributes(node), is_reloaded));
  const std::function<bool()> is_decided = [&] { return *is_reloaded || may_deadlock(); };
  co_await context_.clock.wait_until(is_decided, context_.options.timeout);
  co_return *is_reloaded;
}

Task<> KernelCache::finish_corrections(NodePointer node) {
  {
    const fs::KeyedMutex::Guard guard =
        co_await update_mutex_.acquire(node->get_inode_id().generation);
  }
  co_return co_await reload_attributes(node);
}

Task<> KernelCache::reload_other_writers(NodePointer node) {
  {
    const fs::KeyedMutex::Guard guard =
        co_await update_mutex_.acquire(node->get_inode_id().generation);
    co_await update_other_nodes(node, node->inode->attributes);
  }
  const std::function<bool()> are_reloaded = [&] {
    return absl::c_none_of(node->inode->watched_node_ids, [this](FuseNodeId id) {
      const Node& other_node = *context_.nodes.get_node(id);
      return other_node.handle_count > 0 && other_node.kernel.needs_reload() &&
             (other_node.writable_handle_count > 0 || other_node.kernel.is_outdated()) &&
             !waiting_node_ids_.contains(id) && other_node.truncation_count == 0;
    });
  };
  const auto position = waiting_node_ids_.insert(node->id);
  co_await context_.clock.wait_until(are_reloaded, kReloadTimeout);
  waiting_node_ids_.erase(position);
  co_return kDone;
}

Task<> KernelCache::update_other_nodes(NodePointer node, fs::Attributes current) {
  SharedInode& inode = *node->inode;
  std::vector<NodePointer> other_nodes;
  for (const FuseNodeId id : inode.watched_node_ids) {
    const NodePointer& other_node = context_.nodes.get_node(id);
    if (id != node->id && other_node->kernel.attributes.update_count != current.update_count)
      other_nodes.push_back(other_node);
  }
  for (const NodePointer& other_node : other_nodes) {
    if (other_node->handle_count == 0) inode.watched_node_ids.erase(other_node->id);
    const fs::Attributes attributes = co_await drop_stale_pages(other_node, current);
    co_await publish_attributes(other_node, attributes);
    start_reload(other_node);
  }
  co_return kDone;
}

Task<> KernelCache::publish_attributes(NodePointer node, fs::Attributes current,
                                       uint64_t end_offset) {
  KernelInode& kernel = node->kernel;
  const fs::Attributes previous = std::exchange(kernel.attributes, current);
  if (current.update_count != previous.update_count &&
      std::exchange(kernel.has_unexpired_attributes, false)) {
    context_.kernel.expire_attributes(node->id);
  }
  if (!has_same_permissions(current, previous)) kernel.mark_outdated();
  if (!node->is_regular_file()) co_return kDone;

  kernel.min_size = std::min(kernel.min_size, current.size);
  kernel.max_size = std::max(kernel.max_size, std::max(current.size, end_offset));
  kernel.list_size(current.size);
  kernel.list_size(end_offset);
  const bool has_grown = current.size > previous.size;
  // Only a forced reply lowers the size, and one that is applied late undoes a raise.
  if (current.size < kernel.max_size || (has_grown && kernel.has_unapplied_reply())) {
    kernel.mark_outdated();
  }
  if (has_grown && current.size > end_offset) {
    kernel.is_being_raised = true;
    co_await context_.kernel.raise_size(context_.nodes.get_location(*node), current.size);
    kernel.is_being_raised = false;
    // The reload follows each append that has used the old size, so that a later write at that
    // offset is known to be no append.
    if (may_have_pending_reply(*node)) {
      kernel.request_reload();
    } else {
      kernel.min_size = kernel.attributes.size;
    }
  }
  co_return kDone;
}

Task<fs::Attributes> KernelCache::drop_stale_pages(NodePointer node, fs::Attributes current,
                                                   uint64_t end_offset) {
  KernelInode& kernel = node->kernel;
  const std::function<bool()> has_no_fetch = [&] { return kernel.fetch_count == 0; };
  const absl::Cleanup resume_cuts = [&] { kernel.is_publication_overdue = false; };
  for (uint32_t round_count = 1;; ++round_count) {
    const bool exposes_padding =
        kernel.padding_offset < std::max(current.size, std::exchange(end_offset, 0));
    if (exposes_padding) kernel.padding_offset = KernelInode::kNoOffset;
    if (exposes_padding || (kernel.page_version && kernel.page_version != current.data_version)) {
      kernel.page_version.reset();
      co_await context_.kernel.invalidate_pages(context_.nodes.get_location(*node));
    }
    if (exposes_padding && node->readable_handle_count > 0) {
      co_await context_.clock.sleep_for(kPaddingGracePeriod);
    }
    // A fetch lowers the size first and zeroes the last page later, when it could have new bytes.
    if (current.size > kernel.attributes.size && node->readable_handle_count > 0) {
      co_await context_.clock.wait_until(has_no_fetch, kFetchTimeout);
    }
    kernel.is_publication_overdue = round_count >= kMaxCutRoundCount;
    // A fill can have seen a truncation meanwhile, or have cached bytes that `current` would zero.
    const uint64_t newest_size = node->inode->attributes.size;
    if (newest_size < current.size ||
        (newest_size > current.size && current.size < kernel.max_size && kernel.page_version &&
         !kernel.is_publication_overdue)) {
      current = node->inode->attributes;
    } else if (kernel.padding_offset >= current.size) {
      co_return current;
    }
  }
}

void KernelCache::start_reload(const NodePointer& node) {
  if (node->handle_count > 0 && node->kernel.needs_reload()) {
    context_.requests.start_background_task(reload_attributes(node));
  }
}

Task<> KernelCache::reload_attributes(NodePointer node) {
  KernelInode& kernel = node->kernel;
  if (!kernel.needs_reload()) co_return kDone;
  // Later changes do not extend the wait.
  const uint64_t requested_count = kernel.requested_reply_count;
  const fs::KeyedMutex::Guard guard = co_await reload_mutex_.acquire(node->id);
  if (!kernel.needs_reload() || kernel.applied_reply_count >= requested_count) co_return kDone;
  bool is_reloaded = false;
  if (may_have_pending_reply(*node)) {
    while (true) {
      const uint64_t reply_count = kernel.forced_reply_count + 1;
      const bool was_announcing = node->announcement_count > 0;
      is_reloaded = co_await context_.kernel.force_attributes(context_.nodes.get_location(*node));
      if (is_reloaded) kernel.record_applied_reply(reply_count);
      if (is_reloaded || context_.is_stopping) break;
      if (!was_announcing && node->announcement_count == 0) break;
      // The holder of the inode lock waits for a silent mount, and its reply starts the next
      // reload. Until that reply, a fetch suffices, unless the kernel discards it.
      const bool is_fetched = co_await run_fetch(node, context_.nodes.get_location(*node));
      if (is_fetched && node->announcement_count > 0) co_return kDone;
      co_await context_.clock.sleep_for(kFillRetryDelay);
    }
  } else {
    if (!kernel.is_outdated()) kernel.cancel_reload();
    is_reloaded = co_await fetch_attributes(node, nullptr);
  }
  if (is_reloaded) node->is_retired = false;
  if (is_reloaded || kernel.applied_reply_count >= requested_count) co_return kDone;
  kernel.cancel_reload();
  // The other types cannot be retired. They have no writes, so the next reply corrects them.
  if (!node->is_regular_file()) kernel.record_applied_reply(kernel.forced_reply_count);
  if (node->is_regular_file() && kernel.is_outdated()) node->is_retired = true;
  co_return kDone;
}

Task<bool> KernelCache::run_fetch(NodePointer node, NodeLocation location) {
  ++node->kernel.fetch_count;
  const bool is_fetched = co_await context_.kernel.fetch_attributes(location);
  --node->kernel.fetch_count;
  co_return is_fetched;
}

Task<bool> KernelCache::fetch_attributes(NodePointer node, const Request* lock_holder) {
  KernelInode& kernel = node->kernel;
  if (!kernel.is_outdated()) co_return true;
  // Under the precondition, a verified reply has the effect of a forced one.
  const uint64_t reply_count = ++kernel.forced_reply_count;
  NodeLocation location = context_.nodes.get_location(*node);
  // A helper that uses the path would wait for that lookup, which waits for this task.
  if (node->renaming_lookup_count > 0) location.path.clear();
  const bool is_fetched = co_await run_fetch(node, location);
  if (!is_fetched || (lock_holder != nullptr && lock_holder->has_reply())) {
    if (node->is_regular_file()) kernel.mark_outdated();
    co_return false;
  }
  kernel.record_applied_reply(reply_count);
  if (lock_holder == nullptr && node->writable_handle_count > 0) kernel.mark_outdated();
  if (!kernel.is_outdated()) kernel.max_size = kernel.attributes.size;
  co_return true;
}

Task<bool> KernelCache::correct_under_lock(const Request& lock_holder, NodePointer node) {
  KernelInode& kernel = node->kernel;
  const bool is_fetched = co_await fetch_attributes(node, &lock_holder);
  const fs::Attributes current = kernel.attributes;
  if (is_fetched || !node->is_regular_file() || current.size < kernel.max_size)
    co_return is_fetched;
  // The kernel's size can only be too low, and a raise needs no helper. After the expiry, the
  // kernel discards the replies in flight.
  context_.kernel.expire_attributes(node->id);
  if (current.size > 0) {
    co_await context_.kernel.raise_size(context_.nodes.get_location(*node), current.size);
  }
  if (lock_holder.has_reply() || kernel.attributes.size != current.size ||
      kernel.attributes.update_count != current.update_count) {
    co_return false;
  }
  kernel.min_size = current.size;
  co_return true;
}

Task<bool> KernelCache::lower_size_during_fill(NodePointer node, uint64_t size) {
  KernelInode& kernel = node->kernel;
  const uint64_t file_size = node->inode->attributes.size;
  const uint64_t published_size = kernel.attributes.size;

  // The end of a write would raise the size again. A reload shows that the write has finished.
  const std::function<bool()> is_write_finished = [&] {
    return node->writable_handle_count == 0 || kernel.write_end_offset <= size;
  };
  if (!is_write_finished()) {
    kernel.request_reload();
    start_reload(node);
  }
  co_await context_.clock.wait_until(is_write_finished, kReloadTimeout);
  if (!is_write_finished() || node->inode->attributes.size != file_size) co_return false;
  // The write has returned, so no later call may get the size from before it.
  if (kernel.attributes.size > published_size) co_return false;
  // A running correction to this size stays valid.
  if (size != kernel.attributes.size || !kernel.is_outdated()) kernel.mark_outdated();
  kernel.attributes.size = std::min(kernel.attributes.size, size);
  kernel.min_size = std::min(kernel.min_size, size);
  kernel.list_size(size);
  // The fetch that changes the size then waits for the page, so it is the other one that returns.
  constexpr size_t kFetchCount = 2;
  const auto results = std::make_shared<std::multiset<bool>>();
  for (size_t index = 0; index < kFetchCount; ++index) {
    fs::start_task(
        run_fetch(node, context_.nodes.get_location(*node)),
        [results](const fs::Result<bool>& result) { results->insert(result.ok() && *result); });
  }
  const std::function<bool()> is_decided = [&] {
    // After a further change of the size, both fetches can wait.
    return results->contains(true) || results->size() == kFetchCount ||
           node->inode->attributes.size != file_size;
  };
  co_await context_.clock.wait_until(is_decided, context_.options.timeout);
  co_return results->contains(true);
}

// A new size inside a cached page zeroes the rest of that page, even while a splice holds it. So no
// page may be readable across a size that the kernel is yet to get.
std::optional<uint64_t> KernelCache::find_fill_limit(const KernelInode& kernel,
                                                     const fs::ReadResult& result, uint64_t offset,
                                                     size_t length) {
  const uint64_t pending_size = kernel.attributes.size;
  if (!kernel.is_publication_overdue &&
      (pending_size < kernel.get_size_limit() || kernel.fetch_count > 0) && offset < pending_size &&
      pending_size < offset + result.data.size()) {
    return pending_size;
  }
  if (result.data.size() == length) return std::nullopt;
  // The kernel lowers its size to the end of a short fill, or else serves the padding as data. If
  // the file ends in an earlier page, that page must be dropped before the kernel gets the exact
  // size.
  return offset + result.data.size();
}

Task<Bytes> KernelCache::read_pages(NodePointer node, uint64_t offset, size_t length) {
  KernelInode& kernel = node->kernel;
  SharedInode& inode = *node->inode;
  if (!kernel.page_version) kernel.page_version = inode.attributes.data_version;
  const Clock::Time deadline = context_.clock.get_time() + kForcedReplyTimeout;
  while (true) {
    const Clock::Time start_time = context_.clock.get_time();
    fs::ReadResult result = co_await context_.library.read(node->get_inode_id(), offset, length);
    const Observation observed = {result.attributes, start_time};
    inode.record_attributes(observed, context_.clock.get_time());
    if (node->has_outdated_handle()) {
      co_return fs::make_errno(ESTALE, "inode_number={} has changed while this mount was expired",
                               node->get_inode_id().number);
    }
    const std::optional<uint64_t> limit = find_fill_limit(kernel, result, offset, length);
    if (!limit) co_return std::move(result.data);
    const uint64_t size = *limit;
    const uint64_t file_size = result.attributes.size;
    if (file_size < inode.attributes.size) continue;
    if (size < kernel.get_size_limit()) {
      const uint64_t published_size = kernel.attributes.size;
      const bool is_lowered = co_await lower_size_during_fill(node, size);
      // The kernel discards each fetch until the caller of a truncation has applied its reply.
      const bool awaits_reply = size < kernel.unapplied_size && start_time < deadline;
      context_.requests.start_background_task(discard_result(apply_attributes(node, observed)));
      if (file_size != inode.attributes.size ||
          kernel.attributes.size > (is_lowered ? size : published_size)) {
        continue;
      }
      if (!is_lowered && size < kernel.get_size_limit()) {
        if (awaits_reply) {
          co_await context_.clock.sleep_for(kFillRetryDelay);
          continue;
        }
        co_return fs::make_errno(ESTALE, "inode_number={} was truncated: size={} kernel_size={}",
                                 node->get_inode_id().number, size, kernel.get_size_limit());
      }
    }
    kernel.padding_offset = std::min({kernel.padding_offset, size, file_size});
    result.data.resize(size - offset);
    co_return std::move(result.data);
  }
}

AttributesReply KernelCache::make_attributes_reply(Node& node,
                                                   const fs::Attributes& attributes) const {
  if (attributes.update_count != node.inode->attributes.update_count) return {attributes};
  // The request for a directory's attributes is the only one that precedes a use of "..".
  if (node.is_directory() || node.is_uncacheable) return {attributes};
  if (context_.options.cache_timeout > Duration::zero() && node.lookup_count > 0) {
    node.kernel.has_unexpired_attributes = true;
    node.inode->cache_deadline =
        context_.clock.get_time() +
        std::min<Duration>(context_.options.cache_timeout, std::chrono::years(10));
    node.inode->watched_node_ids.insert(node.id);
  }
  return {attributes, context_.options.cache_timeout};
}

}  // namespace minitx::mount
