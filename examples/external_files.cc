// Stores files on a disk of the application, and only their metadata in minitx.
//
// Usage: external_files CLUSTER_FILE DISK put POOL NAME < CONTENTS
//        external_files CLUSTER_FILE DISK get NAME > CONTENTS
//
// DISK is the block device or file that POOL describes. Any number of processes may run at a time,
// and any of them may be killed. See docs/external-pools.md.
#include <fcntl.h>
#include <minitx/fs/file_system.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <iostream>
#include <iterator>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

namespace {

namespace fs = minitx::fs;

// Direct I/O needs aligned memory, offsets and lengths. Each write is padded to this size, so
// with smaller pool blocks it would leave its allocation and overwrite other files.
constexpr size_t kSectorBytes = 4096;
struct alignas(kSectorBytes) Sector {
  char bytes[kSectorBytes];
};

std::vector<Sector> make_sectors(size_t length) {
  return std::vector<Sector>((length + kSectorBytes - 1) / kSectorBytes);
}

template <typename T>
T get_value(fs::Result<T> result) {
  if (!result.ok()) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

// A page cache would hide the writes of other hosts, and could write a dead process's data later.
int open_disk(const std::string& path) {
  int disk = open(path.c_str(), O_RDWR | O_DIRECT);
  // Some local file systems have no direct I/O.
  if (disk < 0 && errno == EINVAL) disk = open(path.c_str(), O_RDWR);
  if (disk < 0) throw std::runtime_error("cannot open " + path + ": " + std::strerror(errno));
  return disk;
}

bool write_and_sync(int disk, uint64_t offset, std::string_view data) {
  std::vector<Sector> sectors = make_sectors(data.size());
  std::memcpy(sectors.data(), data.data(), data.size());
  const auto length = static_cast<ssize_t>(sectors.size() * kSectorBytes);
  return pwrite(disk, sectors.data(), length, static_cast<off_t>(offset)) == length &&
         fdatasync(disk) == 0;
}

void read_extent(int disk, const fs::Extent& extent, std::string& contents) {
  std::vector<Sector> sectors = make_sectors(extent.length);
  const auto length = static_cast<ssize_t>(sectors.size() * kSectorBytes);
  if (pread(disk, sectors.data(), length, static_cast<off_t>(extent.pool_offset)) != length) {
    throw std::runtime_error("cannot read the disk at offset " +
                             std::to_string(extent.pool_offset));
  }
  std::memcpy(&contents[extent.file_offset], sectors.data(), extent.length);
}

void put_file(fs::FileSystem& file_system, int disk, const std::string& pool_name,
              const std::string& name, std::string_view contents) {
  const fs::Pool pool = get_value(file_system.wait(file_system.find_pool(pool_name)));
  if (pool.block_bytes < kSectorBytes) {
    throw std::runtime_error("the pool has block_bytes=" + std::to_string(pool.block_bytes) +
                             ", but this program needs at least " + std::to_string(kSectorBytes));
  }
  const fs::InodeId root = file_system.get_root();
  const std::string temporary_name = name + ".tmp" + std::to_string(std::random_device()());
  const fs::InodeId file =
      get_value(file_system.wait(file_system.create(root, temporary_name, {.pool = pool.id})))
          .inode;

  if (contents.empty())
    get_value(file_system.wait(file_system.rename(root, temporary_name, root, name)));
  for (uint64_t offset = 0; offset < contents.size();) {
    // 1. Allocate. The result is durable, so no crash gives these blocks to anybody else. It can be
    // shorter than requested.
    const fs::ExtentAllocation allocation =
        get_value(file_system.wait(file_system.allocate_extent(file, contents.size() - offset)));
    const std::string_view data = contents.substr(offset, allocation.length);

    // 2. Write and sync. After an error the write may still be on its way, so the allocation is
    // left to `minitx fs pool free-abandoned`.
    if (!write_and_sync(disk, allocation.pool_offset, data)) {
      throw std::runtime_error("cannot write the disk at offset " +
                               std::to_string(allocation.pool_offset));
    }

    // 3. Publish. Only now can a reader find the blocks, and they must not be written again.
    // The last publication also gives the file its name, and frees the file that it replaces.
    const std::vector<fs::WrittenExtent> extents = {{allocation, offset, data.size()}};
    offset += data.size();
    const fs::Result<> published = file_system.wait(
        offset < contents.size()
            ? file_system.publish_extents(file, extents)
            : file_system.publish_and_rename(file, extents, root, temporary_name, root, name));
    if (!published.ok()) {
      (void)file_system.wait(file_system.cancel_extent(allocation));
      throw std::runtime_error(published.error().message);
    }
  }
}

// Fails with ESTALE or EAGAIN if the file is removed or changed meanwhile.
fs::Result<std::string> read_file(fs::FileSystem& file_system, int disk,
                                  const fs::Attributes& file) {
  std::string contents(file.size, '\0');
  for (uint64_t offset = 0; offset < file.size;) {
    const auto map = file_system.wait(file_system.map_extents(file.inode, offset));
    if (!map.ok()) return map.error();
    if (map->data_version != file.data_version) return fs::Error{EAGAIN, "the file has changed"};
    for (const fs::Extent& extent : map->extents) read_extent(disk, extent, contents);
    offset = map->end_offset;
  }
  // Another process may have freed and reused the blocks during the reads.
  const auto current = file_system.wait(file_system.get_attributes(file.inode));
  if (!current.ok()) return current.error();
  if (current->data_version != file.data_version) return fs::Error{EAGAIN, "the file has changed"};
  return contents;
}

std::string get_file(fs::FileSystem& file_system, int disk, const std::string& name) {
  while (true) {
    const fs::Attributes file =
        get_value(file_system.wait(file_system.lookup(file_system.get_root(), name)));
    fs::Result<std::string> contents = read_file(file_system, disk, file);
    const int error_number = contents.error().number;
    if (error_number != ESTALE && error_number != EAGAIN) return get_value(std::move(contents));
  }
}

void run_command(const std::vector<std::string>& arguments, bool is_put) {
  const auto client = minitx::Client::connect(arguments[0]);
  if (!client.ok()) throw std::runtime_error(client.status().message());
  const auto file_system = get_value(fs::FileSystem::open(**client));
  const int disk = open_disk(arguments[1]);
  if (is_put) {
    const std::string contents(std::istreambuf_iterator<char>(std::cin), {});
    put_file(*file_system, disk, arguments[3], arguments[4], contents);
  } else if (!(std::cout << get_file(*file_system, disk, arguments[3]) << std::flush)) {
    throw std::runtime_error("cannot write the standard output");
  }
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const bool is_put = arguments.size() == 5 && arguments[2] == "put";
  if (!is_put && (arguments.size() != 4 || arguments[2] != "get")) {
    std::cerr << "usage: external_files CLUSTER_FILE DISK put POOL NAME < CONTENTS\n"
                 "       external_files CLUSTER_FILE DISK get NAME > CONTENTS\n";
    return 2;
  }
  try {
    run_command(arguments, is_put);
  } catch (const std::exception& error) {
    std::cerr << "external_files: " << error.what() << "\n";
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}
