// The requests of Server that list a directory.
#include <algorithm>
#include <utility>

#include "base/durations.h"
#include "mount/attributes.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

using fs::kDone;

// The offsets 1 and 2 follow "." and "..". Each further one is a cursor of the library plus 2.
constexpr off_t kDotEntryCount = 2;

// The kernel looks an entry up by itself if its `ino` is 0.
fuse_entry_param make_bare_entry(uint64_t inode_number, uint32_t type) {
  fuse_entry_param entry = {};
  entry.attr.st_ino = inode_number;
  entry.attr.st_mode = type;
  return entry;
}

// libfuse does not use the request, which may be abandoned, so these functions pass null.
class DirectoryBuffer {
 public:
  DirectoryBuffer(size_t max_bytes, bool has_attributes)
      : bytes_(max_bytes, '\0'), has_attributes_(has_attributes) {}

  bool has_room(const char* name) const {
    return used_bytes_ + encode_entry(nullptr, 0, name, {}, 0) <= bytes_.size();
  }
  // Precondition: has_room(name).
  void add_entry(const char* name, const fuse_entry_param& entry, off_t next_offset) {
    used_bytes_ +=
        encode_entry(&bytes_[used_bytes_], bytes_.size() - used_bytes_, name, entry, next_offset);
  }
  bool send_reply(Request& request) const {
    return request.send_reply(fuse_reply_buf, bytes_.data(), used_bytes_);
  }

 private:
  size_t encode_entry(char* output, size_t free_bytes, const char* name,
                      const fuse_entry_param& entry, off_t next_offset) const {
    return has_attributes_
               ? fuse_add_direntry_plus(nullptr, output, free_bytes, name, &entry, next_offset)
               : fuse_add_direntry(nullptr, output, free_bytes, name, &entry.attr, next_offset);
  }

  Bytes bytes_;
  size_t used_bytes_ = 0;
  bool has_attributes_;
};

}  // namespace

Task<Server::ListingPage> Server::read_listing_page(fs::InodeId directory, uint64_t cursor,
                                                    bool has_attributes) {
  ListingPage page = {.first_cursor = cursor,
                      .read_time = Clock::now(),
                      .update_count = updates_.get_update_count()};
  if (has_attributes) {
    page.entries = co_await run_unless_freed(file_system_.read_directory_plus(directory, cursor));
    co_return page;
  }
  std::vector<fs::DirectoryEntry> entries = co_await run_unless_freed(
      file_system_.read_directory(directory, cursor, fs::ListingMode::kCacheEntries));
  page.entries.resize(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    page.entries[index].entry = std::move(entries[index]);
  }
  co_return page;
}

Task<> Server::read_directory(Request& request, uint64_t handle_id, size_t max_bytes, off_t offset,
                              bool has_attributes) {
  const std::shared_ptr<Handle> handle = handles_.at(handle_id);
  const Node& directory = *handle->node;
  ListingPage& page = handle->page;
  const uint64_t cursor = std::max(offset, kDotEntryCount) - kDotEntryCount;
  if (offset == 0 || page.entries.empty() || cursor < page.first_cursor ||
      cursor >= page.entries.back().entry.next_cursor) {
    page = co_await read_listing_page(directory.get_inode(), cursor, has_attributes);
  }
  // The kernel must not cache a name or attributes that this mount has changed since the read.
  const Duration timeout = page.update_count == updates_.get_update_count()
                               ? options_.cache_timeout - (Clock::now() - page.read_time)
                               : Duration::zero();
  DirectoryBuffer buffer(max_bytes, has_attributes);
  if (offset < 1) buffer.add_entry(".", make_bare_entry(directory.get_inode().number, S_IFDIR), 1);
  if (offset < 2) {
    buffer.add_entry("..", make_bare_entry(directory.attributes.parent_number, S_IFDIR), 2);
  }
  std::vector<NodePointer> added_nodes;
  const std::string no_target;
  for (const fs::EntryWithAttributes& listed : page.entries) {
    const fs::DirectoryEntry& entry = listed.entry;
    if (entry.next_cursor <= cursor) continue;
    if (!buffer.has_room(entry.name.c_str())) break;
    fuse_entry_param values = make_bare_entry(entry.inode.number, entry.inode.get_type());
    // The node of a symbolic link needs its target, which a lookup reads.
    if (has_attributes && listed.attributes && timeout > Duration::zero() &&
        entry.inode.get_type() != S_IFLNK) {
      const Name name = {directory.id, entry.name};
      const NodePointer node = co_await add_node(name, *listed.attributes, no_target);
      added_nodes.push_back(node);
      values = make_entry(*node);
      values.attr_timeout = values.entry_timeout = to_seconds(timeout);
    }
    buffer.add_entry(entry.name.c_str(), values, entry.next_cursor + kDotEntryCount);
  }
  if (buffer.send_reply(request)) co_return kDone;
  for (const NodePointer& node : added_nodes) co_await drop_lookups(node, 1);
  co_return kDone;
}

}  // namespace minitx::mount
