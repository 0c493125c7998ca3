#include "mount/directory_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace minitx::mount {
namespace {

// The offsets 1 and 2 follow "." and "..". Each further one is a cursor of the library plus 2.
constexpr uint64_t kDotEntryCount = 2;
// A listing needs no update, so it must also work on full disks.
constexpr Duration kHoldTimeout = std::chrono::milliseconds(250);

}  // namespace

Task<> DirectoryService::add_hold(std::shared_ptr<Listing> listing) {
  const absl::Cleanup end_addition = [&] { listing->is_adding_hold = false; };
  const NodePointer node = listing->node;
  const Clock::Time start_time = context_.clock.get_time();
  const fs::OpenOptions options = {.access = fs::OpenAccess::kRead};
  const auto opened = co_await context_.library.open_inode(node->get_inode_id(), options).capture();
  if (!opened.ok()) co_return kDone;
  if (listing->is_closed) {
    references_.start_close(node->get_inode_id(), options.access);
    co_return kDone;
  }
  listing->has_hold = true;
  node->inode->watched_node_ids.insert(node->id);
  notices_.start_polling(node->get_inode_id());
  const Observation observed = {*opened, start_time};
  co_await cache_.apply_attributes(node, observed);
  co_return kDone;
}

void DirectoryService::close_listing(Listing& listing) {
  listing.is_closed = true;
  --listing.node->handle_count;
  if (listing.has_hold)
    references_.start_close(listing.node->get_inode_id(), fs::OpenAccess::kRead);
}

Task<> DirectoryService::open_directory(Request& request, FuseNodeId node_id) {
  const auto listing = std::make_shared<Listing>(Listing{context_.nodes.get_node(node_id)});
  ++listing->node->handle_count;
  // The cached owner refuses neither root nor that owner.
  const uint32_t user_id = request.get_caller().user_id;
  if (user_id != 0 && user_id != listing->node->kernel.attributes.user_id) {
    listing->is_adding_hold = true;
    context_.requests.start_background_task(add_hold(listing));
    const std::function<bool()> is_finished = [&] { return !listing->is_adding_hold; };
    co_await context_.clock.wait_until(is_finished, kHoldTimeout);
  }
  if (request.send_reply(OpenReply{++last_handle_id_})) {
    listings_[last_handle_id_] = listing;
  } else {
    close_listing(*listing);
  }
  co_return kDone;
}

Task<> DirectoryService::read_directory(Request& request, HandleId handle_id, uint64_t offset,
                                        size_t max_bytes) {
  const std::shared_ptr<Listing> listing = listings_.at(handle_id);
  const fs::InodeId inode = listing->node->get_inode_id();
  const uint64_t cursor = std::max(offset, kDotEntryCount) - kDotEntryCount;
  co_await context_.requests.wait_for_abandoned_updates(inode.generation);
  // An entry's next_cursor can be far behind it, so the page tells nothing of other cursors.
  const bool has_cursor =
      offset != 0 && !listing->entries.empty() && cursor < listing->entries.back().next_cursor &&
      (cursor == listing->first_cursor ||
       std::ranges::count(listing->entries, cursor, &fs::DirectoryEntry::next_cursor) > 0);
  // The kernel has requested the attributes for the open, so the first page needs no further read.
  fs::Attributes attributes = listing->node->inode->attributes;
  if (has_cursor) {
    attributes = co_await context_.run_in_directory(context_.file_system.get_attributes(inode));
  }
  if (!has_cursor || attributes.update_count != listing->attributes.update_count ||
      attributes.change_time != listing->attributes.change_time) {
    listing->entries =
        co_await context_.run_in_directory(context_.file_system.read_directory(inode, cursor));
    listing->first_cursor = cursor;
    listing->attributes = attributes;
  }
  DirectoryReply reply = {.max_bytes = max_bytes};
  // The kernel gets only the number and the type of an inode.
  const fs::InodeId parent = {listing->node->inode->attributes.parent_number, inode.generation};
  if (offset < 1) reply.entries.push_back({".", inode, 1});
  if (offset < 2) reply.entries.push_back({"..", parent, 2});
  for (const fs::DirectoryEntry& entry : listing->entries) {
    if (entry.next_cursor <= cursor) continue;
    reply.entries.push_back({entry.name, entry.inode, entry.next_cursor + kDotEntryCount});
  }
  request.send_reply(std::move(reply));
  co_return kDone;
}

Task<> DirectoryService::release_directory(Request& request, HandleId handle_id) {
  close_listing(*listings_.extract(handle_id).mapped());
  request.send_success();
  co_return kDone;
}

}  // namespace minitx::mount
