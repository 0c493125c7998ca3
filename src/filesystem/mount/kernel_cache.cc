#include "mount/kernel_cache.h"

#include <linux/fuse.h>
#include <malloc.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <coroutine>

#include "fs/errors.h"
#include "mount/memory_limit.h"

namespace minitx::mount {
namespace {

// The copies may take the larger of these bytes and this fraction of the memory.
constexpr size_t kMinPageCopyLimitBytes = size_t{256} << 20;
constexpr size_t kMemoryFractionDivisor = 16;
constexpr double kRetainedShare = 0.875;
constexpr size_t kMaxRetrievalBytes = size_t{128} << 10;
constexpr Duration kMinPollDelay = std::chrono::microseconds(100);
constexpr Duration kMaxPollDelay = std::chrono::milliseconds(10);
// A page with a copy is filled, unless the kernel has evicted it. A notification that waits this
// long shows that.
constexpr Duration kPageLockTimeout = std::chrono::milliseconds(250);
// A FUSE_NOTIFY_STORE that takes longer waits for a page, and has already set the size.
constexpr Duration kRaiseTimeout = std::chrono::seconds(1);

constexpr size_t kMaxPageDropperCount = 64;
// The waits for one of those threads to end, and to start.
constexpr Duration kDropperEndTimeout = std::chrono::milliseconds(50);
constexpr Duration kDropperStartTimeout = std::chrono::seconds(5);

// FUSE_NOTIFY_STORE extends the file to the end of its data before it copies the data, and ignores
// a length of 0. Any byte could overwrite a store through a mapping, so the buffer is unreadable,
// and the call ends with EFAULT.
void send_size_notification(int descriptor, fuse_ino_t node_id, uint64_t size) {
  struct Notification {
    fuse_out_header header;
    fuse_notify_store_out arguments;
  } notification = {{.len = sizeof(Notification) + 1, .error = FUSE_NOTIFY_STORE},
                    {.nodeid = node_id, .offset = size - 1, .size = 1}};
  const std::array<iovec, 2> pieces = {{{&notification, sizeof(notification)}, {nullptr, 1}}};
  std::ignore = writev(descriptor, pieces.data(), pieces.size());
}

}  // namespace

void KernelCache::record_page_fill(const NodePointer& node) {
  ++node->page_fill_count;
  if (node->open_count > 0) cached_nodes_.try_emplace(node->id, node);
}

void KernelCache::forget_pages(Node& node) {
  node.invalidated_fill_count = node.page_fill_count;
  node.page_copies.erase_pages(node.page_copies.get_sequence());
  cached_nodes_.erase(node.id);
}

std::vector<NodePointer> KernelCache::list_cached_nodes() const {
  std::vector<NodePointer> nodes;
  nodes.reserve(cached_nodes_.size());
  for (const auto& entry : cached_nodes_) nodes.push_back(entry.second);
  return nodes;
}

fs::Task<std::optional<uint64_t>> KernelCache::run_unless_page_is_locked(
    NodePointer node, fs::Task<> task, std::optional<uint64_t> ignored_offset) {
  const auto result = std::make_shared<std::optional<fs::Error>>();
  fs::start_task(std::move(task), [result](const fs::Result<>& value) { *result = value.error(); });
  const auto start_time = std::chrono::steady_clock::now();
  while (!result->has_value()) {
    co_await channel_.sleep_for(std::clamp<Duration>(
        (std::chrono::steady_clock::now() - start_time) / 8, kMinPollDelay, kMaxPollDelay));
    const std::shared_ptr<WaitingWrite> write = node->waiting_write.lock();
    if (!write || result->has_value()) continue;
    const Duration delay =
        std::chrono::steady_clock::now() - std::max(start_time, write->start_time);
    if (write->page_offset != ignored_offset &&
        (!node->page_copies.contains_page(write->page_offset) || delay >= kPageLockTimeout)) {
      co_return write->page_offset;
    }
  }
  if (const fs::Error error = result->value_or(fs::Error()); error.number != 0) co_return error;
  co_return std::nullopt;
}

fs::Task<> KernelCache::invalidate_pages(NodePointer node) {
  if (!node->may_have_pages()) co_return fs::kDone;
  co_await wait_for_delivery(node);
  std::optional<uint64_t> locked_offset =
      co_await run_unless_page_is_locked(node, drop_all_pages(node));
  // Such a page is not filled, and so not stale.
  while (locked_offset) {
    const uint64_t offset = *locked_offset;
    locked_offset =
        co_await run_unless_page_is_locked(node, drop_other_pages(node, offset), offset);
  }
  co_return fs::kDone;
}

fs::Task<> KernelCache::drop_other_pages(NodePointer node, uint64_t kept_offset) {
  const std::function<void()> notify = [session = session_, id = node->id, kept_offset] {
    if (kept_offset > 0) fuse_lowlevel_notify_inval_inode(session, id, 0, kept_offset);
    fuse_lowlevel_notify_inval_inode(session, id, kept_offset + getpagesize(), 0);
  };
  co_return co_await notify_inode(node, notify);
}

fs::Task<> KernelCache::drop_all_pages(NodePointer node) {
  const uint64_t fill_count = node->page_fill_count;
  const uint64_t copy_sequence = node->page_copies.get_sequence();
  // Fails only if the kernel has forgotten the node, and with it the pages.
  const std::function<void()> notify = [session = session_, id = node->id] {
    fuse_lowlevel_notify_inval_inode(session, id, 0, 0);
  };
  co_await notify_inode(node, notify);
  node->page_copies.erase_pages(copy_sequence);
  if (node->page_fill_count == fill_count) forget_pages(*node);
  co_return fs::kDone;
}

fs::Task<> KernelCache::drop_page(NodePointer node, uint64_t offset) {
  std::atomic<pid_t> thread_id = 0;
  const uint64_t copy_sequence = node->page_copies.get_sequence();
  const std::function<void()> notify = [session = session_, id = node->id, offset, &thread_id] {
    thread_id = gettid();
    fuse_lowlevel_notify_inval_inode(session, id, offset, PageCopies::kPageBytes);
  };
  node->page_dropper_ids[offset] = &thread_id;
  const fs::Result<> notified = co_await notify_inode(node, notify).capture();
  node->page_dropper_ids.erase(offset);
  if (notified.ok()) node->page_copies.erase_page(offset, copy_sequence);
  co_return fs::kDone;
}

fs::Task<std::vector<uint64_t>> KernelCache::block_pages(NodePointer node,
                                                         std::vector<uint64_t> offsets) {
  const auto& dropper_ids = node->page_dropper_ids;
  const uint64_t copy_sequence = node->page_copies.get_sequence();
  // A thread can also wait briefly before it has locked its page, so it needs two samples.
  absl::flat_hash_map<uint64_t, int> sample_counts;
  const auto is_blocked = [&](uint64_t offset) {
    if (!node->page_copies.contains_page(offset, copy_sequence)) return true;
    if (!dropper_ids.contains(offset)) {
      if (dropper_ids.size() < kMaxPageDropperCount) {
        fs::start_task(drop_page(node, offset), [](const fs::Result<>&) {});
      }
      return false;
    }
    const bool waits = read_system_call(*dropper_ids.at(offset)).number == SYS_writev;
    sample_counts[offset] = waits ? sample_counts[offset] + 1 : 0;
    return sample_counts[offset] == 2;
  };
  auto progress_time = std::chrono::steady_clock::now();
  while (true) {
    const auto now = std::chrono::steady_clock::now();
    if (std::erase_if(offsets, is_blocked) > 0) {
      progress_time = now;
      node->has_refresh_progress = true;
    }
    const Duration timeout =
        dropper_ids.size() < kMaxPageDropperCount ? kDropperStartTimeout : kDropperEndTimeout;
    if (offsets.empty() || session_ == nullptr || now - progress_time >= timeout) co_return offsets;
    co_await channel_.sleep_for(std::chrono::milliseconds(1));
  }
}

fs::Task<> KernelCache::drop_oldest_pages(NodePointer node, double share) {
  co_await wait_for_delivery(node);
  if (node->page_copies.get_byte_count() == 0) co_return fs::kDone;
  const uint64_t sequence = node->page_copies.find_sequence(share);
  const std::vector<uint64_t> offsets = node->page_copies.list_offsets(sequence);
  const std::function<void()> notify = [session = session_, id = node->id, &offsets] {
    for (size_t index = 0; index < offsets.size();) {
      const uint64_t begin = offsets[index];
      uint64_t end = begin;
      for (; index < offsets.size() && offsets[index] == end; ++index)
        end += PageCopies::kPageBytes;
      fuse_lowlevel_notify_inval_inode(session, id, begin, end - begin);
    }
  };
  co_await notify_inode(node, notify);
  node->page_copies.erase_pages(sequence);
  co_return fs::kDone;
}

fs::Task<> KernelCache::limit_page_copies() {
  if (is_limiting_page_copies_) co_return fs::kDone;
  std::vector<NodePointer> nodes = list_cached_nodes();
  std::erase_if(nodes, [](const auto& node) { return node->page_copies.get_byte_count() == 0; });
  size_t byte_count = 0;
  for (const NodePointer& node : nodes) byte_count += node->page_copies.get_byte_count();
  peak_page_copy_bytes_ = std::max(peak_page_copy_bytes_, byte_count);
  if (peak_page_copy_bytes_ > 2 * std::max(byte_count, kMinPageCopyLimitBytes)) {
    malloc_trim(0);
    peak_page_copy_bytes_ = byte_count;
  }
  if (byte_count <= kMinPageCopyLimitBytes) co_return fs::kDone;
  const size_t limit =
      std::max(kMinPageCopyLimitBytes, read_memory_limit_bytes() / kMemoryFractionDivisor);
  if (byte_count <= limit) co_return fs::kDone;
  is_limiting_page_copies_ = true;
  const double share =
      1 - kRetainedShare * static_cast<double>(limit) / static_cast<double>(byte_count);
  for (const NodePointer& node : nodes) (void)co_await drop_oldest_pages(node, share).capture();
  is_limiting_page_copies_ = false;
  co_return fs::kDone;
}

fs::Task<> KernelCache::revalidate_pages(NodePointer node, uint64_t data_version) {
  if (node->page_data_version != data_version) co_await invalidate_pages(node);
  node->page_data_version = data_version;
  co_return fs::kDone;
}

void KernelCache::stop() {
  session_ = nullptr;
  while (!retrievals_.empty()) finish_retrieval(*retrievals_.begin(), {});
}

fs::Task<Bytes> KernelCache::retrieve_pages(fuse_ino_t node_id, uint64_t offset) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> awaiting) { retrieval.waiter = awaiting; }
    Retrieval& retrieval;
  };
  if (session_ == nullptr) co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  Retrieval retrieval;
  const int result =
      fuse_lowlevel_notify_retrieve(session_, node_id, kMaxRetrievalBytes, offset, &retrieval);
  if (result != 0) co_return fs::make_errno(-result, "cannot retrieve pages: offset={}", offset);
  retrievals_.insert(&retrieval);
  co_await Awaiter{{}, retrieval};
  co_return std::move(retrieval.data);
}

void KernelCache::finish_retrieval(void* cookie, ByteView data) {
  auto* retrieval = static_cast<Retrieval*>(cookie);
  if (retrievals_.erase(retrieval) == 0) return;
  retrieval->data = data;
  retrieval->waiter.resume();
}

fs::Task<> KernelCache::record_time_change(NodePointer node) {
  const std::vector<uint64_t> offsets =
      node->page_copies.list_offsets(node->page_copies.get_sequence());
  uint64_t end_offset = 0;
  for (const uint64_t offset : offsets) {
    if (offset < end_offset) continue;
    const Bytes data = co_await retrieve_pages(node->id, offset);
    node->page_copies.record_time_change(offset, data);
    end_offset = offset + data.size();
  }
  co_return fs::kDone;
}

fs::Task<bool> KernelCache::has_changed_page(NodePointer node, uint64_t first_offset) {
  const PageCopies& copies = node->page_copies;
  while (const std::optional<uint64_t> offset = copies.find_next_page(first_offset)) {
    const Bytes data = co_await retrieve_pages(node->id, *offset);
    for (size_t position = 0; position + PageCopies::kPageBytes <= data.size();
         position += PageCopies::kPageBytes) {
      if (copies.differs_from(*offset + position, ByteView(data).substr(position))) co_return true;
    }
    first_offset = *offset + std::max<size_t>(data.size(), 1);
  }
  co_return false;
}

void KernelCache::invalidate_attributes(Node& node) {
  node.kernel_size.max_reply_size = 0;
  // With a negative offset, the call leaves the pages alone and does not block.
  if (session_ != nullptr) fuse_lowlevel_notify_inval_inode(session_, node.id, -1, 0);
}

fs::Task<> KernelCache::invalidate_names(std::vector<Name> names) {
  return run_on_other_thread([session = session_, names = std::move(names)] {
    for (const Name& name : names) {
      fuse_lowlevel_notify_inval_entry(session, name.parent_id, name.name.c_str(),
                                       name.name.size());
    }
  });
}

fs::Task<> KernelCache::raise_size(NodePointer node, uint64_t size, uint64_t truncation_count) {
  KernelSize& kernel_size = node->kernel_size;
  if (size <= kernel_size.min_size) co_return fs::kDone;
  kernel_size.max_size = std::max(kernel_size.max_size, size);
  // The last page has zeros beyond the old size.
  co_await invalidate_pages(node);
  co_await wait_for_delivery(node);
  if (kernel_size.has_truncation_since(truncation_count)) co_return fs::kDone;
  const std::function<void()> notify = [session = session_, id = node->id, size] {
    send_size_notification(fuse_session_fd(session), id, size);
  };
  const uint64_t lasting_size = std::min(size, kernel_size.forced_size);
  kernel_size.is_being_raised = true;
  const auto notified =
      co_await run_unless_page_is_locked(node, notify_inode(node, notify)).capture();
  kernel_size.is_being_raised = false;
  if (!notified.ok()) co_return notified.error();
  if (!kernel_size.has_truncation_since(truncation_count)) {
    kernel_size.min_size = std::max(kernel_size.min_size, lasting_size);
  }
  co_return co_await invalidate_pages(node);
}

fs::Task<> KernelCache::wait_for_inode_lock(NodePointer node) {
  const uint64_t reply_count = node->kernel_size.forced_reply_count;
  // fuse_reverse_inval_entry locks the inode before it finds that it is no directory.
  const std::function<void()> notify = [session = session_, id = node->id] {
    fuse_lowlevel_notify_inval_entry(session, id, "-", 1);
  };
  co_await run_on_other_thread(notify);
  if (node->kernel_size.forced_reply_count == reply_count)
    node->kernel_size.forced_size = UINT64_MAX;
  co_return fs::kDone;
}

fs::Task<> KernelCache::wait_for_raised_size(NodePointer node) {
  return wait_while([node = std::move(node)] { return node->kernel_size.is_being_raised; },
                    std::chrono::steady_clock::now() + kRaiseTimeout);
}

fs::Task<> KernelCache::start_delivery(NodePointer node, pid_t thread_id) {
  if (!node->delivery.start_delivery(thread_id)) co_return fs::kDone;
  const std::function<bool()> may_discard_reply = [&node] {
    return node->running_notification_count > 0 || node->delivery.has_unprocessed_write_reply();
  };
  co_return co_await wait_while(may_discard_reply, node->delivery.get_end_time());
}

fs::Task<> KernelCache::wait_for_delivery(NodePointer node) {
  // Later deliveries do not extend the wait, so they cannot starve a writer.
  const fs::Deadline deadline = node->delivery.get_end_time();
  return wait_while([node = std::move(node)] { return node->delivery.is_running(); }, deadline);
}

fs::Task<> KernelCache::wait_while(std::function<bool()> condition, fs::Deadline deadline) {
  while (condition() && std::chrono::steady_clock::now() < deadline) {
    co_await channel_.sleep_for(std::chrono::milliseconds(1));
  }
  co_return fs::kDone;
}

fs::Task<> KernelCache::notify_inode(NodePointer node, std::function<void()> notify) {
  ++node->running_notification_count;
  const fs::Result<> notified = co_await run_on_other_thread(std::move(notify)).capture();
  if (--node->running_notification_count == 0) node->notified_writeback_count = 0;
  if (!notified.ok()) co_return notified.error();
  co_return fs::kDone;
}

fs::Task<> KernelCache::run_on_other_thread(std::function<void()> notify) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> awaiting) {
      notifiers.start_job([&client = client, &notify = notify, awaiting] {
        notify();
        client.schedule_callback(Duration::zero(), [awaiting] { awaiting.resume(); });
      });
    }
    Client& client;
    const std::function<void()>& notify;
    NotifierPool& notifiers;
  };
  if (session_ == nullptr) co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  ++job_count_;
  co_await Awaiter{{}, channel_.get_client(), notify, notifiers_};
  --job_count_;
  co_return fs::kDone;
}

}  // namespace minitx::mount
