#include "mount/file_service.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "mount/permissions.h"

namespace minitx::mount {
namespace {

bool is_read_only(const Node& node) {
  return (node.inode->attributes.mode & (S_IWUSR | S_IWGRP | S_IWOTH)) == 0;
}

fs::Error make_unreported_write_error(fs::InodeId inode) {
  return fs::make_errno(
      EIO, "a write that gave a short count may have stored more bytes: inode_number={}",
      inode.number);
}

}  // namespace

OpenReply FileService::add_handle(const NodePointer& node, int open_flags, fs::OpenAccess access) {
  Handle& handle =
      handles_[++last_handle_id_] = {.node = node,
                                     .access = access,
                                     .is_readable = (open_flags & O_ACCMODE) != O_WRONLY,
                                     .is_writable = (open_flags & O_ACCMODE) != O_RDONLY,
                                     .initial_data_version = node->inode->attributes.data_version,
                                     .initial_size = node->inode->attributes.size};
  ++node->handle_count;
  if (handle.is_readable) ++node->readable_handle_count;
  if (handle.is_writable) ++node->writable_handle_count;
  if (node->lookup_count > 0) node->inode->watched_node_ids.insert(node->id);
  poller_.start_polling(last_handle_id_, node);
  notices_.start_polling(node->get_inode_id());
  const bool is_direct = !is_cached(last_handle_id_);
  if (!is_direct && ++node->cached_handle_count == 1) {
    node->cached_data_version = handle.initial_data_version;
  }
  // mmap sends no request, so the mount cannot log the failure itself.
  if (is_direct && handle.is_readable && !std::exchange(has_logged_mapping_limit_, true)) {
    spdlog::info(
        "mmap with MAP_SHARED fails with ENODEV on this mount, because a mapping could lose or "
        "miss "
        "writes; it works if no process has the file open for writing, and the file has no write "
        "permission bit or the mount has --shared-mappings");
  }
  return {.handle_id = last_handle_id_, .is_direct = is_direct, .keeps_pages = true};
}

void FileService::record_handle_use(HandleId handle_id) {
  Node& node = *handles_.at(handle_id).node;
  if (node.creating_handle_id == handle_id) node.creating_handle_id = 0;
}

void FileService::remove_handle(HandleId handle_id) {
  record_handle_use(handle_id);
  unreported_writes_.remove_handle(handle_id);
  const Handle handle = std::move(handles_.extract(handle_id).mapped());
  Node& node = *handle.node;
  poller_.stop_polling(handle_id);
  if (handle.is_readable) --node.readable_handle_count;
  if (handle.is_writable && --node.writable_handle_count == 0)
    context_.kernel.allow_write_leases(node.id);
  if (handle.access == fs::OpenAccess::kDenyWrite) --node.cached_handle_count;
  if (--node.handle_count == 0 && !node.kernel.has_unexpired_attributes) {
    node.inode->watched_node_ids.erase(node.id);
  }
  const auto close_file = [](Task<> unlock, Task<> close) -> Task<> {
    (void)co_await unlock.capture();
    co_return co_await close;
  };
  references_.start_release(
      close_file(locks_.release_handle_locks(node.get_inode_id(), handle_id),
                 context_.library.close_inode(node.get_inode_id(), handle.access)));
}

Task<fs::Attributes> FileService::open_inode(NodePointer node, fs::OpenOptions& options) {
  const std::function<Task<fs::Attributes>()> make_task = [&] {
    return context_.library.open_inode(node->get_inode_id(), options);
  };
  if (options.access == fs::OpenAccess::kRead && node->writable_handle_count == 0 &&
      (context_.options.allows_shared_mappings || is_read_only(*node))) {
    options.access = fs::OpenAccess::kDenyWrite;
    const auto opened = co_await context_.retry_while_text_busy(make_task).capture();
    if (opened.ok()) co_return *opened;
    const int error_number = opened.error().number;
    if (error_number != ETXTBSY && error_number != EREMOTE) co_return opened.error();
    options.access = fs::OpenAccess::kRead;
  }
  co_return co_await context_.retry_while_text_busy(make_task);
}

Task<> FileService::open_file(Request& request, FuseNodeId node_id, int open_flags) {
  const NodePointer node = context_.nodes.get_node(node_id);
  const fs::InodeId inode = node->get_inode_id();
  co_await context_.requests.wait_for_abandoned_updates(inode.generation);
  // A notice can arrive between the hold and the handle.
  std::vector<FuseNodeId>& opening_ids = node->inode->opening_node_ids;
  opening_ids.push_back(node_id);
  const absl::Cleanup end_open = [&] { opening_ids.erase(absl::c_find(opening_ids, node_id)); };
  fs::OpenOptions options = {.access = get_open_access(open_flags)};
  const auto opened = co_await open_inode(node, options).capture();
  open_retries_.release_inode(inode);
  if (opened.error().number == ESTALE) open_retries_.expect_retry(node->name);
  if (!opened.ok()) co_return opened.error();
  const auto applied =
      co_await cache_.apply_attributes(node, request.make_observation(*opened)).capture();
  if (!applied.ok() || node->needs_replacement()) {
    references_.start_close(inode, options.access);
    if (!applied.ok()) co_return applied.error();
    co_return fs::make_errno(ESTALE, "the kernel has old attributes of inode_number={}",
                             inode.number);
  }
  const OpenReply reply = add_handle(node, open_flags, options.access);
  // The updates through other names reach only a node with a handle.
  if (node->kernel.attributes.update_count != node->inode->attributes.update_count) {
    const Observation newest = {node->inode->attributes, context_.clock.get_time()};
    const auto reapplied = co_await cache_.apply_attributes(node, newest).capture();
    if (!reapplied.ok()) {
      remove_handle(reply.handle_id);
      co_return reapplied.error();
    }
  }
  if (handles_.at(reply.handle_id).is_writable) co_await context_.kernel.deny_write_leases(node_id);
  if (!request.send_reply(reply)) remove_handle(reply.handle_id);
  co_return kDone;
}

Task<> FileService::validate_cached_handle(Request& request, HandleId handle_id) {
  const Handle handle = handles_.at(handle_id);
  Node& node = *handle.node;
  if (auto error = locks_.check_failed_walks(request.get_caller(), node.get_inode_id(), handle_id))
    co_return *error;
  const fs::Attributes current = co_await context_.file_system.get_attributes(node.get_inode_id());
  node.inode->record_attributes(request.make_observation(current), context_.clock.get_time());
  if (current.data_version != handle.initial_data_version || current.size != handle.initial_size) {
    co_return fs::make_errno(ESTALE, "inode_number={} has changed while this mount was expired",
                             current.inode.number);
  }
  request.send_reply(cache_.make_attributes_reply(node, node.kernel.attributes));
  co_return kDone;
}

Task<> FileService::read_file(Request& request, FuseNodeId node_id, uint64_t offset, size_t length,
                              bool fills_pages) {
  const NodePointer node = context_.nodes.get_node(node_id);
  if (fills_pages) {
    // The error of a page fault is SIGBUS, which a handled signal must not cause.
    request.ignore_interrupts();
    // The bytes that were cached before such a drop must not depend on this mount's locks.
    const auto is_unchanged = [&] {
      return node->dropped_data_version == node->inode->attributes.data_version;
    };
    if (is_unchanged()) {
      fs::Cancellation unfenced;
      unfenced.omit_fences();
      Bytes data = co_await cache_.read_pages(node, offset, length).attach_cancellation(unfenced);
      if (is_unchanged()) request.send_reply(std::move(data));
      if (request.has_reply()) co_return kDone;
    }
    Bytes data = co_await cache_.read_pages(node, offset, length);
    request.send_reply(std::move(data));
    co_return kDone;
  }
  co_await context_.requests.wait_for_abandoned_updates(node->get_inode_id().generation);
  fs::ReadResult result = co_await context_.library.read(node->get_inode_id(), offset, length);
  co_await cache_.apply_attributes(node, request.make_observation(result.attributes));
  request.send_reply(std::move(result.data));
  co_return kDone;
}

Task<> FileService::read_handle(Request& request, HandleId handle_id, uint64_t offset,
                                size_t length) {
  const NodePointer node = handles_.at(handle_id).node;
  if (auto error = locks_.check_failed_walks(request.get_caller(), node->get_inode_id(), handle_id))
    co_return *error;
  co_return co_await read_file(request, node->id, offset, length, /*fills_pages=*/false);
}

fs::Result<fs::WriteMode> FileService::select_write_mode(const Handle& handle, uint64_t offset,
                                                         int open_flags) {
  const bool may_be_size = handle.node->kernel.may_be_size(offset);
  // With RWF_APPEND, the offset is the kernel's size, and another mount may have written there.
  if ((open_flags & O_APPEND) == 0) {
    return may_be_size ? fs::WriteMode::kNoOverwrite : fs::WriteMode::kOverwrite;
  }
  if (may_be_size || offset == handle.append_end_offset) return fs::WriteMode::kAppend;
  // Only RWF_NOAPPEND gives another offset. A write there would turn any error in the bounds of the
  // size into a loss of appended bytes.
  return fs::make_errno(EOPNOTSUPP, "RWF_NOAPPEND is not supported: offset={}", offset);
}

Task<fs::WriteResult> FileService::store_bytes(Request& request, HandleId handle_id,
                                               uint64_t offset, Bytes data, fs::WriteMode mode,
                                               bool may_continue_call) {
  const fs::InodeId inode = handles_.at(handle_id).node->get_inode_id();
  co_await context_.requests.begin_update(request, inode);
  const UnreportedWrites::Writer writer = {handle_id, request.get_caller().thread_id};
  if (unreported_writes_.refuse_repetition(inode, writer, data,
                                           !may_continue_call && !request.has_reply())) {
    co_return make_unreported_write_error(inode);
  }
  const auto record_id = std::make_shared<uint64_t>(0);
  if (may_continue_call) {
    request.set_failure_handler(
        [=, this, prefix = data.substr(0, UnreportedWrites::kMinSplitBytes)] {
          *record_id = unreported_writes_.add_write(inode, writer, prefix);
        });
  }
  const fs::UpdateOptions options = make_content_update_options(request.get_caller());
  const fs::Result<fs::WriteResult> result =
      co_await context_.library.write(inode, offset, std::move(data), mode, options).capture();
  if (!request.may_have_updated() || (result.ok() && result->is_refused)) {
    unreported_writes_.remove_write(*record_id);
  }
  if (!result.ok()) co_return result.error();
  co_return *result;
}

Task<> FileService::write_file(Request& request, HandleId handle_id, uint64_t offset, Bytes data,
                               int open_flags) {
  const NodePointer node = handles_.at(handle_id).node;
  const size_t length = data.size();
  node->kernel.record_locked_request();
  node->flush_time = Clock::Time::min();
  record_handle_use(handle_id);
  Handle& handle = handles_.at(handle_id);
  const bool may_continue_call = std::exchange(handle.split_offset, std::nullopt) == offset;
  if (auto error = locks_.check_failed_walks(request.get_caller(), node->get_inode_id(), handle_id))
    co_return *error;
  const fs::Result<fs::WriteMode> mode = select_write_mode(handle, offset, open_flags);
  if (!mode.ok()) co_return mode.error();
  const bool may_continue = *mode == fs::WriteMode::kAppend;
  handle.append_end_offset = may_continue ? std::optional(offset + length) : std::nullopt;
  node->kernel.write_end_offset = offset + length;
  const fs::WriteResult result =
      co_await store_bytes(request, handle_id, offset, std::move(data), *mode, may_continue_call);
  if (!result.is_refused && result.offset + length == result.attributes.size) {
    node->kernel.last_extension = {result.offset, result.attributes.size,
                                   result.attributes.data_version};
  }
  LockedReply reply = {make_stale_size_reply(*node)};
  if (!result.is_refused) {
    co_await notices_.announce_change(request, node->get_inode_id(), node);
    reply = {WriteReply{length}, offset + length, *mode == fs::WriteMode::kNoOverwrite};
  }
  co_await cache_.reply_under_lock(request, node, request.make_observation(result.attributes),
                                   reply);
  // The handle outlives a request that was not abandoned.
  if (!request.is_abandoned() && !result.is_refused && length >= UnreportedWrites::kMinSplitBytes) {
    handles_.at(handle_id).split_offset = offset + length;
  }
  co_return kDone;
}

Task<> FileService::allocate_bytes(Request& request, FuseNodeId node_id, int mode, uint64_t offset,
                                   uint64_t length) {
  if (mode != 0) co_return fs::make_errno(EOPNOTSUPP, "unsupported fallocate mode={}", mode);
  const NodePointer node = context_.nodes.get_node(node_id);
  const fs::InodeId inode = node->get_inode_id();
  node->kernel.record_locked_request();
  node->kernel.write_end_offset = offset + length;
  co_await context_.requests.begin_update(request, inode);
  // FUSE_FALLOCATE has no flag for this.
  const fs::UpdateOptions options = {.clears_set_id_bits =
                                         !has_capability(request.identify_caller(), CAP_FSETID)};
  LockedReply reply = {StatusReply(), offset + length};
  fs::Attributes attributes = node->inode->attributes;
  const uint64_t first_offset = offset;
  for (; offset < reply.end_offset; offset += fs::kMaxTransferBytes) {
    const uint64_t step_bytes =
        std::min<uint64_t>(reply.end_offset - offset, fs::kMaxTransferBytes);
    const auto step =
        co_await context_.library.allocate_bytes(inode, offset, step_bytes, options).capture();
    if (!step.ok()) {
      if (offset == first_offset) co_return step.error();
      // The kernel must get the size after the earlier steps, or it would seem another client's.
      const bool is_unknown = is_outage(step.error()) || step.error().number == EINTR;
      reply = {StatusReply{is_unknown ? EIO : step.error().number}};
      break;
    }
    attributes = *step;
    request.restart_timeout();
  }
  co_await notices_.announce_change(request, inode, node);
  co_return co_await cache_.reply_under_lock(request, node, request.make_observation(attributes),
                                             reply);
}

Task<> FileService::sync_inode(Request& request, FuseNodeId node_id) {
  const fs::InodeId inode = context_.nodes.get_node(node_id)->get_inode_id();
  co_await context_.requests.wait_for_abandoned_updates(inode.generation);
  // The read waits for the early acknowledgments that library clients got for this inode.
  const auto attributes = co_await context_.file_system.get_attributes(inode).capture();
  if (!attributes.ok() && attributes.error().number != ESTALE) co_return attributes.error();
  if (!attributes.ok() && inode.get_type() == S_IFREG) {
    co_return fs::make_errno(EIO, "fsync fails: {}", attributes.error().message);
  }
  request.send_success();
  co_return kDone;
}

Task<> FileService::sync_file(Request& request, HandleId handle_id) {
  const NodePointer node = handles_.at(handle_id).node;
  co_await context_.requests.wait_for_abandoned_updates(node->get_inode_id().generation);
  if (request.has_reply()) co_return kDone;
  if (!unreported_writes_.has_error(handle_id)) co_return co_await sync_inode(request, node->id);
  unreported_writes_.record_sync(handle_id);
  co_return make_unreported_write_error(node->get_inode_id());
}

Task<> FileService::flush_file(Request& request, HandleId handle_id, uint64_t owner_id) {
  const NodePointer node = handles_.at(handle_id).node;
  record_handle_use(handle_id);
  // The descriptor is closed, and the locks end, whatever the reply is.
  request.record_other_effect();
  co_await locks_.release_process_locks(node->get_inode_id(), handle_id, owner_id);
  // A correction in the background uses the mount, and would make an umount after this close fail.
  if (handles_.contains(handle_id)) poller_.start_polling(handle_id, node);
  node->flush_time = context_.clock.get_time();
  co_await cache_.finish_corrections(node);
  node->flush_time = context_.clock.get_time();
  if (unreported_writes_.has_error(handle_id))
    co_return make_unreported_write_error(node->get_inode_id());
  request.send_success();
  co_return kDone;
}

Task<> FileService::release_file(Request& request, HandleId handle_id) {
  request.send_success();
  remove_handle(handle_id);
  co_return kDone;
}

}  // namespace minitx::mount
