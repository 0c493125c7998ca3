#include "runtime/descriptor_reserve.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <cerrno>

namespace minitx {

DescriptorReserve::DescriptorReserve(size_t descriptor_count)
    : max_descriptor_count_(descriptor_count), placeholder_(eventfd(0, EFD_CLOEXEC)) {
  while (descriptors_.size() < descriptor_count) {
    FileDescriptor descriptor(fcntl(placeholder_.get(), F_DUPFD_CLOEXEC, 0));
    if (!descriptor.is_open()) break;
    descriptors_.push_back(std::move(descriptor));
  }
}

FileDescriptor DescriptorReserve::open_at(int directory_descriptor, const char* name, int flags,
                                          DirectoryOwner owner) {
  // Another thread may take the released descriptor first.
  while (true) {
    FileDescriptor descriptor(open_path(name, flags, 0600, directory_descriptor, owner));
    if (descriptor.is_open() || errno != EMFILE) return descriptor;
    const std::lock_guard lock(mutex_);
    if (descriptors_.empty()) return descriptor;
    descriptors_.pop_back();
  }
}

void DescriptorReserve::close_file(FileDescriptor descriptor) {
  // This closes the file, which can wait for the disk, so it must not hold `mutex_`.
  if (dup3(placeholder_.get(), descriptor.get(), O_CLOEXEC) < 0) return;
  const std::lock_guard lock(mutex_);
  if (descriptors_.size() < max_descriptor_count_) descriptors_.push_back(std::move(descriptor));
}

}  // namespace minitx
