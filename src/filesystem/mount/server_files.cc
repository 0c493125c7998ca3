// The requests of Server about open files.
#include <absl/cleanup/cleanup.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "fs/errors.h"
#include "fs/leases.h"
#include "mount/attributes.h"
#include "mount/caller_memory.h"
#include "mount/direct_io.h"
#include "mount/file_updates.h"
#include "mount/permissions.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

using fs::kDone;

// Ends an OpenRetry whose open never arrives, as after a failed permission check.
constexpr Duration kOpenRetryTimeout = std::chrono::seconds(10);
// The first request of a split call has 256 page fragments of at least one byte.
constexpr size_t kMinSplitWriteBytes = 256;
// RWF_NOAPPEND of Linux 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;

bool are_masked_bytes_equal(ByteView stored, ByteView data, ByteView mask) {
  for (size_t index = 0; index < stored.size(); ++index) {
    if (mask[index] != 0 && stored[index] != data[index]) return false;
  }
  return true;
}

fs::Error make_uncertain_writeback_error(fs::InodeId inode) {
  return fs::make_errno(EIO,
                        "an outage may have lost a writeback of inode_number={}; its fsync fails "
                        "until the next mount",
                        inode.number);
}

// Only a read or write that bypasses the page cache has a lock owner.
bool uses_pages(const fuse_file_info& file) { return file.lock_owner == 0; }

}  // namespace

Server::OpenRetry& Server::start_open_retry(const Request& request) {
  end_open_retry(request.get_caller().pid);
  OpenRetry& retry = open_retries_[request.get_caller().pid];
  retry.expiry_time = Clock::now() + kOpenRetryTimeout;
  return retry;
}

void Server::end_open_retry(pid_t thread_id) {
  const auto retry = open_retries_.extract(thread_id);
  if (retry && retry.mapped().opened_inode) close_in_background(*retry.mapped().opened_inode);
}

void Server::close_in_background(fs::InodeId inode) {
  requests_.start_background_task(reclaims_.run_reclaim(file_system_.close_inode(inode)));
}

bool Server::uses_page_cache() const {
  return options_.uses_page_cache || !are_direct_io_mappings_enabled();
}

void Server::open_handle(const Request& request, const NodePointer& node, fuse_file_info& file) {
  end_open_retry(request.get_caller().pid);
  // Through the page cache, the kernel would split an append at a page boundary.
  const bool appends = (file.flags & O_APPEND) != 0 && (file.flags & O_ACCMODE) != O_RDONLY;
  // See take_writeback_error. If the mount were killed, nobody would answer the flush of its exit.
  const bool is_own_call = is_own_thread(request.get_caller().pid);
  file.noflush = is_own_call ? 1 : 0;
  const bool bypasses_page_cache =
      node->is_regular_file() &&
      (appends || is_own_call || (file.flags & O_ACCMODE) == O_WRONLY || !uses_page_cache());
  file.direct_io = bypasses_page_cache ? 1 : 0;
  file.fh = ++last_handle_id_;
  if (node->open_count++ == 0) {
    node->page_data_version = node->attributes.data_version - node->writeback_version_sum;
    node->page_lease = fs::find_own_lease(file_system_.get_volume(), node->get_inode());
  }
  const bool is_read_write = (file.flags & O_ACCMODE) == O_RDWR;
  if (is_read_write) ++node->read_write_handle_count;
  handles_[file.fh] = std::make_shared<Handle>(
      Handle{.node = node,
             .opener_thread_id = request.get_caller().pid,
             .is_read_write = is_read_write,
             .reported_writeback_error_count = node->reported_writeback_error_count,
             .known_failure_count = node->failed_writeback_count});
}

void Server::close_handle(uint64_t handle_id) {
  const std::shared_ptr<Handle> handle = handles_.extract(handle_id).mapped();
  const NodePointer& node = handle->node;
  if (handle->is_read_write && --node->read_write_handle_count == 0) {
    mapped_node_ids_.erase(node->id);
  }
  if (--node->open_count == 0) kernel_cache_.forget_pages(*node);
  if (!node->is_regular_file()) return;
  // These are the owners of flock and OFD locks. A flush has released the POSIX locks.
  std::vector<LockOwner> lock_owners;
  for (const auto& [owner, holder] : node->lock_holders) {
    if (holder.handle_id == handle_id) lock_owners.push_back(owner);
  }
  if (lock_owners.empty()) return close_in_background(node->get_inode());
  requests_.start_background_task(
      reclaims_.run_reclaim(close_locked_file(node, std::move(lock_owners))));
}

Task<> Server::refresh_for_open(NodePointer node, bool keeps_pages) {
  // Changes before the lease had no announcement.
  if (node->open_count == 0) co_await refresh_attributes(node);
  co_await wait_for_forced_size(node, options_.timeout);
  // The kernel may have discarded the replies to the lookup and the getattr of this open.
  if (keeps_pages || node->attributes.size > node->kernel_size.min_size) {
    co_await refresh_kernel_cache(node, /*precedes_reply=*/false);
  }
  co_return kDone;
}

Task<> Server::open(Request& request, fuse_ino_t node_id, fuse_file_info file) {
  request.allow_interruption();
  const NodePointer node = nodes_.get_node(node_id);
  request.set_file(node->id);
  if ((get_open_mask(file.flags) & W_OK) != 0 && !is_own_thread(request.get_caller().pid)) {
    const bool has_waited = co_await requests_.wait_for_name_changes(node->get_inode().generation);
    // The kernel then repeats the lookup, so that no write goes to a file that was just replaced.
    if (has_waited) {
      start_open_retry(request);
      co_return fs::make_errno(ESTALE, "a name may have changed: inode_number={}",
                               node->get_inode().number);
    }
  }
  node->delivery.record_request(request.get_caller().pid);
  co_await check_access(request, node, get_open_mask(file.flags));
  if (node->is_regular_file()) {
    // A read call whose buffer is in a dropped page of a mapping would lose its bytes.
    file.keep_cache =
        node->read_write_handle_count > 0 && node->page_copies.get_byte_count() > 0 ? 1 : 0;
    const fs::Result<> opened = co_await file_system_.open_inode(node->get_inode()).capture();
    if (opened.error().number == ESTALE) start_open_retry(request);
    if (!opened.ok()) co_return opened.error();
    const fs::Result<> refreshed = co_await refresh_for_open(node, file.keep_cache != 0).capture();
    if (!refreshed.ok()) {
      close_in_background(node->get_inode());
      co_return refreshed.error();
    }
    if (node->read_write_handle_count == 0) file.keep_cache = 0;
  }
  open_handle(request, node, file);
  if (!request.send_reply(fuse_reply_open, &file)) close_handle(file.fh);
  co_return kDone;
}

Task<> Server::release(Request& request, uint64_t handle_id) {
  request.send_success();
  close_handle(handle_id);
  co_return kDone;
}

Task<> Server::sync(Request& request, uint64_t handle_id) {
  request.allow_interruption();
  const std::shared_ptr<Handle> handle = handles_.at(handle_id);
  const NodePointer& node = handle->node;
  request.set_file(node->id);
  if (handle->reported_writeback_error_count != node->writeback_error_count) {
    handle->reported_writeback_error_count = node->writeback_error_count;
    node->reported_writeback_error_count = node->writeback_error_count;
    node->fails_next_flush = false;
    handle->known_failure_count = node->failed_writeback_count;
    co_return node->writeback_error;
  }
  co_await wait_for_writebacks(node);
  if (uncertain_generations_.contains(node->get_inode().generation)) {
    co_return make_uncertain_writeback_error(node->get_inode());
  }
  co_await announce_changes(request, node, Waiter::kWrite);
  // The read waits for the early acknowledgments that library clients got for this inode.
  const auto attributes = co_await file_system_.get_attributes(node->get_inode()).capture();
  if (!attributes.ok() && attributes.error().number != ESTALE) co_return attributes.error();
  if (!attributes.ok() && node->is_regular_file()) {
    co_return fs::make_errno(EIO, "fsync fails: {}", attributes.error().message);
  }
  request.send_success();
  co_return kDone;
}

Task<> Server::begin_page_fill(NodePointer node) {
  const bool has_pages = node->may_have_pages();
  if (node->read_write_handle_count > 0) mapped_node_ids_.insert(node->id);
  kernel_cache_.record_page_fill(node);
  if (!has_pages && node->read_write_handle_count > 0) {
    // Otherwise the next refresh would drop the pages because of changes that precede them.
    node->page_data_version = co_await read_page_version(node);
  } else {
    // No page may be older than that version.
    const fs::KeyedMutex::Guard guard = co_await version_mutex_.acquire(node->id);
  }
  co_return kDone;
}

Task<> Server::reconcile_read_with_mappings(Request& request, NodePointer node, uint64_t offset,
                                            ByteView data) {
  if (mapped_node_ids_.empty() || data.empty()) co_return kDone;
  const SystemCall call = co_await wait_for_system_call(file_system_.get_volume(), request);
  if (!call.is_read()) co_return kDone;
  // `data` can be from a write that has not returned yet, and the caller may store over it next.
  if (node->read_write_handle_count > 0 && node->may_have_pages()) {
    co_await refresh_kernel_cache(node, /*precedes_reply=*/false);
  }
  if (request.is_abandoned()) co_return kDone;
  bool is_copied = false;
  const std::function<void()> copy = [&, thread_id = request.get_caller().pid,
                                      file = get_file_id(*node)] {
    is_copied = copy_to_mapped_buffer(thread_id, call, file, offset, data);
  };
  // The caller must not reuse its buffer during the copy, whose page faults have their own
  // timeouts.
  request.suspend_timeout();
  co_await kernel_cache_.run_on_other_thread(copy);
  if (is_copied) co_return kDone;
  co_return fs::make_errno(EIO,
                           "cannot store a read of inode_number={} in the mapping of thread_id={}",
                           node->get_inode().number, request.get_caller().pid);
}

Task<> Server::read(Request& request, fuse_file_info file, size_t length, off_t offset) {
  const NodePointer node = handles_.at(file.fh)->node;
  request.set_file(node->id);
  const uint64_t fill_id = node->page_fill_count;
  const absl::Cleanup end_fill = [&] {
    if (uses_pages(file)) node->running_fill_ids.erase(fill_id);
  };
  if (uses_pages(file)) {
    node->running_fill_ids.insert(fill_id);
    node->last_write.record_fill(offset, length);
    co_await begin_page_fill(node);
  } else {
    request.allow_interruption();
  }
  Bytes data = co_await file_system_.read(node->get_inode(), offset, length);
  if (uses_pages(file)) node->last_write.record_fill(offset, length);
  if (uses_pages(file) && node->read_write_handle_count > 0 && !request.is_abandoned()) {
    // The kernel may zero the bytes beyond its size, which would look like a store of a mapping.
    const uint64_t end_offset = std::max<uint64_t>(node->kernel_size.max_size, offset);
    data.resize(std::min<uint64_t>(data.size(), end_offset - offset));
    node->page_copies.record_fill(offset, length, data);
  }
  if (uses_pages(file) && data.size() < length) {
    // The kernel lowers its size to the end of a short read.
    node->kernel_size.lower_min_size(offset + data.size());
  }
  if (!uses_pages(file)) co_await reconcile_read_with_mappings(request, node, offset, data);
  request.send_reply(fuse_reply_buf, data.data(), data.size());
  co_return kDone;
}

Task<> Server::finish_write(Request& request, NodePointer node, uint64_t end_offset,
                            bool is_displaced) {
  KernelSize& kernel_size = node->kernel_size;
  ++kernel_size.waiting_write_count;
  const absl::Cleanup end_wait = [&kernel_size] { --kernel_size.waiting_write_count; };
  // The kernel extends its size to `end_offset`, so any smaller size counts as a reduction.
  node->attributes.size = std::max(node->attributes.size, end_offset);
  co_await announce_changes(request, node, Waiter::kWrite);
  // Later fills include the new bytes.
  kernel_size.max_size = std::max(kernel_size.max_size, end_offset);
  // The kernel updates its size and its pages only for the offset of the request.
  if (is_displaced || node->last_write.has_fill) {
    co_await refresh_kernel_cache(node, /*precedes_reply=*/false, /*omits_fence=*/true);
  }
  co_await kernel_cache_.wait_for_delivery(node);
  if (!request.is_abandoned()) kernel_size.record_extension(end_offset);
  node->delivery.record_write_reply(request.get_caller().pid);
  if (node->attributes.size < end_offset) {
    node->delivery.record_change();
    kernel_size.outdated_size = std::max(kernel_size.outdated_size, end_offset);
    ++kernel_size.reduction_count;
    if (!kernel_size.awaits_reset || kernel_size.is_being_reset) {
      requests_.start_background_task(reset_kernel_size(node));
    }
  }
  co_return kDone;
}

Task<uint64_t> Server::store_writeback(const Writeback& writeback) {
  const fs::InodeId inode = writeback.inode;
  // Those of a file run in turn after a timeout, and each would delay the exit by another one.
  if (is_stopping_ && uncertain_generations_.contains(inode.generation)) {
    co_await file_system_.get_volume().channel.sleep_for(Duration::zero());
    co_return fs::make_errno(ENOTCONN, "the mount is stopping");
  }
  while (true) {
    const fs::Result<uint64_t> stored =
        co_await write_masked_bytes(file_system_.get_volume(), writeback).capture();
    if (stored.ok()) co_return *stored;
    if (stored.error().number == EINPROGRESS) break;
    if (is_stopping_ || stored.error().number != ETIMEDOUT) co_return stored.error();
  }
  // It may have committed, and a repetition could then overwrite a later write of another mount.
  while (!is_stopping_) {
    const fs::Result<Bytes> current =
        co_await file_system_.read(inode, writeback.offset, writeback.data.size()).capture();
    if (current.ok() && are_masked_bytes_equal(*current, writeback.data, writeback.mask))
      co_return 0;
    if (current.error().number != ETIMEDOUT && current.error().number != EINPROGRESS) break;
  }
  uncertain_generations_.insert(inode.generation);
  co_return make_uncertain_writeback_error(inode);
}

void Server::queue_writeback(QueuedWriteback writeback) {
  const NodeId node_id = nodes_.get_node(writeback.file_node_id)->get_inode().get_node_id();
  writebacks_.add_writeback(node_id, std::move(writeback));
}

Task<> Server::write_back(Request& request, QueuedWriteback queued) {
  const NodePointer node = nodes_.get_node(queued.file_node_id);
  const Bytes& data = queued.data;
  const off_t offset = queued.offset;
  const size_t length = data.size();
  const Bytes mask = node->page_copies.record_writeback(offset, data);
  const Writeback writeback = {
      node->get_inode(),
      static_cast<uint64_t>(offset),
      data,
      mask,
      node->page_copies.has_stale_page(offset, length) ? std::nullopt : node->page_lease,
      node->page_copies.take_time_change(offset, data, mask)};
  request.require_update(node->get_inode().generation);
  request.set_arrival_time(queued.arrival_time);
  ++node->unfinished_writeback_count;
  // After a timeout the kernel may forget the node, and a later fsync must still find it.
  ++node->lookup_count;
  const auto leave_queue = [this, node,
                            has_left = std::make_shared<bool>(false)](bool has_timed_out) {
    if (!std::exchange(*has_left, true))
      writebacks_.finish_writeback(node->get_inode().get_node_id(), has_timed_out);
  };
  request.set_error_handler([node, length, leave_queue](Request& failed_request, int error_number) {
    leave_queue(/*has_timed_out=*/true);
    ++node->failed_writeback_count;
    node->last_writeback_error_number = error_number;
    // After an error, the kernel would end the next close without the flush that releases locks.
    if (node->lock_holders.empty()) {
      node->has_kernel_writeback_error = true;
      return;
    }
    ++node->writeback_error_count;
    node->fail_next_flush(error_number);
    failed_request.send_reply(fuse_reply_write, length);
  });
  request.record_progress(queued.progress_time);
  if (Clock::now() - queued.progress_time >= options_.timeout)
    requests_.abandon_request(request, EIO);
  {
    const fs::KeyedMutex::Guard guard = co_await version_mutex_.acquire(node->id);
    ++node->running_writeback_count;
  }
  const absl::Cleanup end_lookup = [this, &node] {
    requests_.start_background_task(drop_lookups(node, 1));
  };
  auto update = store_writeback(writeback);
  const auto version_delta = co_await run_update(request, std::move(update), node).capture();
  --node->running_writeback_count;
  --node->unfinished_writeback_count;
  leave_queue(/*has_timed_out=*/false);
  if (!version_delta.ok()) {
    // Any process may have taken the error of the timeout.
    if (request.is_abandoned()) uncertain_generations_.insert(node->get_inode().generation);
    co_return version_delta.error();
  }
  if (!request.is_abandoned()) {
    node->writeback_version_sum += *version_delta;
    node->has_refresh_progress = true;
    if (node->running_notification_count > 0) record_refresh_progress(*node);
    node->page_copies.confirm_writeback(offset, length);
  } else {
    // Abandoned writebacks run in turn, and the file's other requests wait for all of them.
    record_refresh_progress(*node);
    requests_.record_update_progress(request);
  }
  request.suspend_timeout();
  co_return co_await reply_to_writeback(request, node, offset, length);
}

Task<bool> Server::is_appending_call(const Request& request, NodePointer node, int open_flags,
                                     std::optional<SystemCall> call) {
  if (!call) call = co_await wait_for_system_call(file_system_.get_volume(), request);
  uint64_t call_flags = 0;
  if (call->number == SYS_io_submit ||
      (call->number == SYS_pwritev2 && call->arguments.back() != 0)) {
    const std::function<void()> read_flags = [&, thread_id = request.get_caller().pid,
                                              file = get_file_id(*node)] {
      call_flags = read_write_flags(thread_id, *call, file);
    };
    co_await kernel_cache_.run_on_other_thread(read_flags);
    // The caller may have ended, or reused its memory.
    if (request.is_abandoned()) co_return fs::make_errno(EINTR, "the write is abandoned");
  }
  if ((call_flags & kNoAppendFlag) != 0) co_return false;
  co_return (call_flags & RWF_APPEND) != 0 || (open_flags & O_APPEND) != 0;
}

Task<uint64_t> Server::store_write(Request& request, NodePointer node, Bytes data, uint64_t offset,
                                   fuse_file_info file) {
  const pid_t thread_id = request.get_caller().pid;
  const WriteContinuation expected = std::exchange(node->continuation, {});
  const bool may_continue = expected.thread_id == thread_id && expected.offset == offset;
  WriteContinuation continuation;
  std::optional<SystemCall> call;
  std::optional<Bytes> gathered;
  bool is_continued = false;
  if (may_continue && data.size() <= expected.remaining_count) {
    // The caller's buffers may have changed since they were read.
    call = co_await wait_for_system_call(file_system_.get_volume(), request);
    is_continued = call->number < 0 || *call == expected.call;
  }
  if (is_continued) {
    if (data.size() < expected.remaining_count) {
      continuation = {thread_id, offset + data.size(), expected.remaining_count - data.size(),
                      expected.call};
    }
  } else if (!uses_pages(file) && data.size() >= kMinSplitWriteBytes) {
    call = co_await wait_for_system_call(file_system_.get_volume(), request);
    if (call->may_write_more(data.size()) && !may_continue) {
      const std::function<void()> gather = [&, file_id = get_file_id(*node)] {
        gathered = read_gathered_bytes(thread_id, *call, file_id, offset, fs::kMaxTransferBytes);
      };
      co_await kernel_cache_.run_on_other_thread(gather);
    }
    if (gathered && gathered->size() > data.size()) {
      continuation = {thread_id, offset + data.size(), gathered->size() - data.size(), *call};
    } else if (!gathered && (call->number < 0 || call->may_write_more(data.size()))) {
      // A further request of this call must not be taken for its first.
      continuation = {thread_id, offset + data.size()};
    }
  }
  const std::function<Task<bool>()> detect_append = [&] {
    return is_appending_call(request, node, file.flags, call);
  };
  const auto store_bytes = [&](Bytes bytes) {
    return run_update(request,
                      write_for_caller(file_system_.get_volume(), request, node->get_inode(),
                                       offset, std::move(bytes), detect_append),
                      node);
  };
  bool is_stored = is_continued && expected.is_stored;
  if (gathered && gathered->size() > data.size() && gathered->starts_with(data)) {
    const auto stored = co_await store_bytes(*std::move(gathered)).capture();
    is_stored = stored.ok();
    if (is_stored) offset = *stored;
    // A call that does not fit writes a part.
    if (!is_stored && stored.error().number != ENOSPC && stored.error().number != EFBIG) {
      co_return stored.error();
    }
  }
  if (!is_stored) offset = co_await store_bytes(std::move(data));
  continuation.is_stored = is_stored;
  if (!request.is_abandoned()) node->continuation = continuation;
  co_return offset;
}

Task<> Server::drop_pages_before_refresh(NodePointer node) {
  const fs::KeyedMutex::Guard guard = co_await refresh_mutex_.acquire(node->id);
  (void)co_await kernel_cache_.invalidate_pages(node).capture();
  co_return kDone;
}

Task<> Server::write(Request& request, fuse_file_info file, Bytes data, off_t offset) {
  const std::shared_ptr<Handle> handle = handles_.at(file.fh);
  const NodePointer& node = handle->node;
  node->kernel_size.record_locked_request();
  const size_t length = data.size();
  node->delivery.record_write_request(request.get_caller().pid);
  if (uses_pages(file)) {
    kernel_cache_.record_page_fill(node);
    if (node->read_write_handle_count > 0) node->page_copies.record_write(offset, data);
    // The kernel has already copied the bytes into its pages.
    request.set_error_handler([this, node](Request& failed_request, int error_number) {
      failed_request.send_reply(fuse_reply_err, error_number);
      requests_.start_background_task(drop_pages_before_refresh(node));
    });
  }
  request.set_file(node->id);
  node->last_write = {static_cast<uint64_t>(offset), offset + length};
  const uint64_t stored_offset = co_await store_write(request, node, std::move(data), offset, file);
  if (request.get_caller().uid != 0 && get_set_id_bits(node->attributes.mode) != 0) {
    node->attributes.mode &= ~get_set_id_bits(node->attributes.mode);
    kernel_cache_.invalidate_attributes(*node);
  }
  std::shared_ptr<WaitingWrite> waiting_write;
  const uint64_t end_offset = offset + length;
  const uint64_t page_offset = (end_offset - 1) / getpagesize() * getpagesize();
  const bool fills_page =
      std::cmp_less_equal(offset, page_offset) && end_offset % getpagesize() == 0;
  if (uses_pages(file) && !fills_page && !request.is_abandoned()) {
    waiting_write = std::make_shared<WaitingWrite>(WaitingWrite{page_offset});
    node->waiting_write = waiting_write;
  }
  co_await finish_write(request, node, end_offset, std::cmp_not_equal(stored_offset, offset));
  request.send_reply(fuse_reply_write, length);
  co_return kDone;
}

Task<> Server::clear_set_id_bits(Request& request, NodePointer node) {
  if (get_set_id_bits(node->attributes.mode) == 0) co_return kDone;
  const auto stage = [&](fs::Transaction& transaction) {
    return remove_set_id_bits(transaction, node->get_inode());
  };
  co_await run_update(request, fs::run_transaction(file_system_.get_volume(), stage), node);
  node->attributes.mode &= ~get_set_id_bits(node->attributes.mode);
  kernel_cache_.invalidate_attributes(*node);
  co_return kDone;
}

Task<> Server::allocate(Request& request, fuse_ino_t node_id, int mode, off_t offset,
                        off_t length) {
  if (mode != 0) co_return fs::make_errno(EOPNOTSUPP, "unsupported fallocate mode={}", mode);
  const NodePointer node = nodes_.get_node(node_id);
  node->delivery.record_write_request(request.get_caller().pid);
  node->kernel_size.record_locked_request();
  if (request.get_caller().uid != 0) {
    // The kernel has cleared only the set-id bits of its cached mode.
    co_await refresh_attributes(node);
    co_await clear_set_id_bits(request, node);
  }
  const uint64_t end_offset = offset + length;
  constexpr off_t kStepBytes = fs::kMaxTransferBytes;
  for (; length > 0; offset += kStepBytes, length -= kStepBytes) {
    const off_t step_bytes = std::min(length, kStepBytes);
    auto update = file_system_.allocate_bytes(node->get_inode(), offset, step_bytes);
    co_await run_update(request, std::move(update), node);
    request.record_progress();
  }
  co_await finish_write(request, node, end_offset);
  request.send_success();
  co_return kDone;
}

}  // namespace minitx::mount
