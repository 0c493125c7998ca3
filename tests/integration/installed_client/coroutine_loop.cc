// Creates 8 files, and prints how many of them a loop in a coroutine finds.
#include <minitx/fs/file_system.h>

#include <cerrno>
#include <iostream>

namespace fs = minitx::fs;

constexpr size_t kFileCount = 8;

// With SLP vectorization, g++ 12.2 makes this return an empty vector.
fs::Task<std::vector<fs::InodeId>> find_files(fs::FileSystem& file_system, fs::InodeId directory,
                                              uint64_t& number) {
  std::vector<fs::InodeId> inodes;
  while (number < 1000 && inodes.size() < kFileCount) {
    const fs::Attributes entry = co_await file_system.lookup(directory, std::to_string(number));
    const fs::Attributes file = co_await file_system.get_attributes(entry.inode);
    inodes.push_back(file.inode);
    if (file.link_count == 0) co_return fs::Error{ENOENT, "removed"};
    number += file.link_count;
  }
  co_return inodes;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const auto client = minitx::Client::connect(arguments[1]);
  if (!client.ok()) return 1;
  auto opened = fs::FileSystem::open(**client, {.format = fs::FormatOptions()});
  if (!opened.ok()) return 1;
  fs::FileSystem& file_system = **opened;
  for (size_t index = 0; index < kFileCount; ++index) {
    if (!file_system.wait(file_system.create(file_system.get_root(), std::to_string(index))).ok()) {
      return 1;
    }
  }
  uint64_t number = 0;
  const auto inodes = file_system.wait(find_files(file_system, file_system.get_root(), number));
  if (!inodes.ok()) return 1;
  std::cout << inodes->size() << '\n';
}
