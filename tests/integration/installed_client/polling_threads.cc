// Several threads create files through a client without a background thread. Prints their number.
#include <minitx/fs/file_system.h>

#include <iostream>
#include <thread>

namespace fs = minitx::fs;

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const auto client = minitx::Client::connect(arguments[1], {.use_background_thread = false});
  if (!client.ok()) return 1;
  auto opened = fs::FileSystem::open(
      **client, {.use_background_thread = false, .format = fs::FormatOptions()});
  if (!opened.ok()) return 1;
  fs::FileSystem& file_system = **opened;
  const fs::InodeId root = file_system.get_root();
  const auto create_files = [&](const std::string& prefix) {
    for (int index = 0; index < 500; ++index) {
      const auto created =
          file_system.wait(file_system.create(root, prefix + std::to_string(index)));
      if (!created.ok()) std::cout << created.error().message << "\n";
    }
  };
  std::vector<std::jthread> threads;
  for (const char* prefix : {"a", "b", "c", "d"}) threads.emplace_back(create_files, prefix);
  threads.clear();
  std::cout << file_system.wait(file_system.get_attributes(root))->size << "\n";
}
