#include "mount/file_poller.h"

#include <algorithm>

namespace minitx::mount {
namespace {

// The interval is a fraction of the time since the file's last change, because thousands of mounts
// map the same libraries, which almost never change.
constexpr int kAgeDivisor = 8;
constexpr Duration kMinInterval = std::chrono::milliseconds(500);
constexpr Duration kMaxInterval = std::chrono::seconds(10);

}  // namespace

void FilePoller::start_polling(HandleId handle_id, const NodePointer& node) {
  const Clock::Time now = context_.clock.get_time();
  files_[handle_id] = std::make_shared<File>(
      File{node, node->inode->attributes.data_version, now, now + kMinInterval});
}

void FilePoller::poll_files() {
  const Clock::Time now = context_.clock.get_time();
  for (const auto& [handle_id, file] : files_) {
    if (now < file->next_poll_time) continue;
    file->next_poll_time = Clock::Time::max();
    context_.requests.start_background_task(poll_file(file->node, file));
  }
}

Task<> FilePoller::poll_file(NodePointer node, std::weak_ptr<File> polled_file) {
  const Clock::Time start_time = context_.clock.get_time();
  const auto current =
      co_await context_.library.get_unfenced_attributes(node->get_inode_id()).capture();
  const std::shared_ptr<File> file = polled_file.lock();
  if (!file) co_return kDone;
  if (current.ok()) {
    const Observation observed = {*current, start_time};
    (void)co_await cache_.apply_attributes(node, observed).capture();
    if (std::exchange(file->data_version, current->data_version) != current->data_version) {
      file->change_time = start_time;
    }
  }
  const Duration interval = (start_time - file->change_time) / kAgeDivisor;
  file->next_poll_time = start_time + std::clamp(interval, kMinInterval, kMaxInterval);
  co_return kDone;
}

}  // namespace minitx::mount
