// Compares the library with a model under random operations. Clients take turns, so that their
// caches are often stale; then they all run at once, and only the invariants are checked.
#include <fmt/core.h>
#include <sys/stat.h>

#include <deque>
#include <map>

#include "fixture.h"
#include "fs/mount_interface.h"
#include "fs/volume.h"

namespace minitx::fs {
namespace {

struct ModelInode {
  InodeId id;
  uint64_t link_count = 1;
  ModelInode* parent = nullptr;
  std::map<std::string, ModelInode*> entries;
  Bytes contents;

  bool is_directory() const { return id.get_type() == S_IFDIR; }
  ModelInode* find(const std::string& name) const {
    return entries.contains(name) ? entries.at(name) : nullptr;
  }
  // The error of any use as a directory, or as a regular file.
  int get_directory_errno() const {
    return !is_directory() ? ENOTDIR : link_count == 0 ? ESTALE : 0;
  }
  int get_file_errno() const {
    if (id.get_type() != S_IFREG) return is_directory() ? EISDIR : EINVAL;
    return link_count == 0 ? ESTALE : 0;
  }
};

int get_first_errno(std::initializer_list<int> numbers) {
  const auto* found = std::find_if(numbers.begin(), numbers.end(), std::identity());
  return found == numbers.end() ? 0 : *found;
}

int get_removal_errno(const ModelInode& target, bool expects_directory) {
  if (target.is_directory() != expects_directory) return expects_directory ? ENOTDIR : EISDIR;
  return target.entries.empty() ? 0 : ENOTEMPTY;
}

class ModelTest : public FileSystemFixture, public testing::WithParamInterface<int> {
 protected:
  ModelTest() : FileSystemFixture(3, 12 * kMebibyte) {
    for (const size_t cache_bytes : {size_t{0}, size_t{20000}, kMebibyte, kMebibyte}) {
      clients_.push_back(open_file_system({.cache_bytes = cache_bytes, .split_entry_count = 1}));
      clients_.back()->get_volume().random.seed(random_());
    }
    inodes_.push_back({root_});
    cluster_.abort_probability = cluster_.unknown_outcome_probability = 0.02;
  }

  uint64_t draw_index(uint64_t limit) { return random_() % limit; }
  FileSystem& draw_client() { return *clients_[draw_index(clients_.size())]; }
  std::string draw_name(const ModelInode& directory) {
    if (!directory.entries.empty() && draw_index(2) == 0) {
      return std::next(directory.entries.begin(), draw_index(directory.entries.size()))->first;
    }
    const uint64_t index = draw_index(400);
    return std::to_string(index) + std::string(index % 8 == 0 ? index / 2 : 0, 'n');
  }
  // Prefers live inodes of `type`.
  ModelInode& draw_inode(uint32_t type) {
    if (type == S_IFDIR && draw_index(3) == 0) return inodes_[0];
    while (true) {
      ModelInode& inode = inodes_[draw_index(inodes_.size())];
      if ((inode.id.get_type() == type && inode.link_count > 0) || draw_index(100) == 0)
        return inode;
    }
  }
  // Covers the direct pointers and the first pointer block.
  uint64_t draw_offset() {
    return draw_index(draw_index(4) == 0 ? 24 * kBlockBytes : 2 * kBlockBytes);
  }

  static void drop_entry(ModelInode& directory, const std::string& name) {
    --directory.entries.extract(name).mapped()->link_count;
  }

  // Returns whether the operation succeeded, as expected.
  template <typename T>
  bool expect_errno(Task<T> task, int expected, T* value = nullptr) {
    Result<T> result = fs_->wait(std::move(task));
    EXPECT_EQ(result.error().number, expected) << result.error().message;
    if (result.ok() && value != nullptr) *value = *result;
    return result.ok() && expected == 0;
  }

  void create_inode(ModelInode& directory, const std::string& name) {
    const uint64_t choice = draw_index(6);
    const Bytes target(choice == 0 ? 1 + draw_index(400) : 0, 't');
    const CreateOptions options = {.node_id = draw_index(3)};
    FileSystem& client = draw_client();
    Attributes created;
    if (expect_errno(
            choice == 0   ? client.make_symlink(directory.id, name, target, options)
            : choice == 1 ? client.make_directory(directory.id, name, options)
                          : client.create(directory.id, name, options),
            get_first_errno({directory.get_directory_errno(), directory.find(name) ? EEXIST : 0}),
            &created)) {
      directory.entries[name] =
          &inodes_.emplace_back(ModelInode{created.inode, 1, &directory, {}, target});
    }
  }

  void link_inode(ModelInode& directory, const std::string& name) {
    ModelInode& inode = draw_inode(S_IFREG);
    const int expected =
        get_first_errno({directory.get_directory_errno(), directory.find(name) ? EEXIST : 0,
                         inode.is_directory() ? EPERM : 0, inode.link_count == 0 ? ESTALE : 0});
    if (!expect_errno(draw_client().link(inode.id, directory.id, name), expected)) return;
    directory.entries[name] = &inode;
    ++inode.link_count;
  }

  void remove_entry(ModelInode& directory, const std::string& name) {
    const ModelInode* target = directory.find(name);
    const bool is_rmdir = draw_index(3) == 0;
    const auto remove = is_rmdir ? &FileSystem::remove_directory : &FileSystem::unlink;
    const int expected = get_first_errno(
        {directory.get_directory_errno(), target ? get_removal_errno(*target, is_rmdir) : ENOENT});
    if (expect_errno((draw_client().*remove)(directory.id, name), expected))
      drop_entry(directory, name);
  }

  void rename_entry(ModelInode& directory, const std::string& name) {
    ModelInode& destination = draw_inode(S_IFDIR);
    const std::string new_name = draw_name(destination);
    const RenameMode mode = draw_index(5) == 0 ? RenameMode::kNoReplace : RenameMode::kReplace;
    ModelInode* moved = directory.find(name);
    const ModelInode* replaced = destination.find(new_name);
    int expected = get_first_errno({directory.get_directory_errno(), moved ? 0 : ENOENT,
                                    destination.get_directory_errno(),
                                    replaced && mode == RenameMode::kNoReplace ? EEXIST : 0});
    if (expected == 0 && replaced != moved) {
      if (replaced != nullptr) expected = get_removal_errno(*replaced, moved->is_directory());
      for (const ModelInode* ancestor = &destination; ancestor; ancestor = ancestor->parent) {
        if (ancestor == moved) expected = EINVAL;
      }
    }
    if (!expect_errno(draw_client().rename(directory.id, name, destination.id, new_name, mode),
                      expected) ||
        replaced == moved) {
      return;
    }
    if (replaced != nullptr) drop_entry(destination, new_name);
    directory.entries.erase(name);
    destination.entries[new_name] = moved;
    moved->parent = &destination;
  }

  void look_up_entry(ModelInode& directory, const std::string& name) {
    const ModelInode* target = directory.find(name);
    Attributes found;
    if (!expect_errno(draw_client().lookup(directory.id, name),
                      get_first_errno({directory.get_directory_errno(), target ? 0 : ENOENT}),
                      &found)) {
      return;
    }
    EXPECT_EQ(found.inode, target->id);
    EXPECT_EQ(found.size, target->contents.size() + target->entries.size());
    if (target->is_directory()) {
      EXPECT_EQ(found.parent_number, directory.id.number);
      EXPECT_EQ(list_names(target->id), get_names(*target));
    } else {
      EXPECT_EQ(found.link_count, target->link_count);
    }
    if (target->id.get_type() == S_IFLNK) {
      EXPECT_EQ(run_task(draw_client().read_link(target->id)), target->contents);
    }
  }

  static std::vector<std::string> get_names(const ModelInode& directory) {
    std::vector<std::string> names;
    names.reserve(directory.entries.size());
    for (const auto& entry : directory.entries) names.push_back(entry.first);
    return names;
  }

  void change_contents(ModelInode& file) {
    Bytes& contents = file.contents;
    const int expected = file.get_file_errno();
    const uint64_t offset = draw_offset();
    const uint64_t first_block = offset / kBlockBytes;
    const uint64_t block_count = 1 + draw_index(3);
    const uint64_t choice = draw_index(5);
    if (choice == 0) {
      if (expect_errno(draw_client().truncate(file.id, offset), expected)) contents.resize(offset);
    } else if (choice == 1) {
      if (!expect_errno(draw_client().allocate_blocks(file.id, first_block, block_count), expected))
        return;
      contents.resize(std::max(contents.size(), (first_block + block_count) * kBlockBytes));
    } else if (choice == 2) {
      if (!expect_errno(draw_client().free_blocks(file.id, first_block, block_count), expected))
        return;
      const size_t size = contents.size();
      std::fill(contents.begin() + std::min(size, first_block * kBlockBytes),
                contents.begin() + std::min(size, (first_block + block_count) * kBlockBytes), '\0');
    } else {
      const Bytes data(1 + draw_index(2 * kBlockBytes), static_cast<char>(1 + draw_index(255)));
      if (!expect_errno(draw_client().write(file.id, offset, data), expected)) return;
      contents.resize(std::max(contents.size(), offset + data.size()));
      contents.replace(offset, data.size(), data);
    }
    const size_t read_offset = draw_index(2) * draw_offset();
    const size_t length = draw_index(30 * kBlockBytes);
    if (expected != 0) return;
    EXPECT_TRUE(run_task(draw_client().read(file.id, read_offset, length)) ==
                contents.substr(std::min(read_offset, contents.size()), length));
  }

  void run_sequential_operations(int operation_count) {
    constexpr std::array kOperations = {&ModelTest::create_inode, &ModelTest::create_inode,
                                        &ModelTest::link_inode,   &ModelTest::remove_entry,
                                        &ModelTest::rename_entry, &ModelTest::look_up_entry};
    for (int index = 0; index < operation_count && !HasFailure(); ++index) {
      ModelInode& directory = draw_inode(S_IFDIR);
      (this->*kOperations[draw_index(kOperations.size())])(directory, draw_name(directory));
      if (draw_index(2) == 0) change_contents(draw_inode(S_IFREG));
    }
  }

  Task<> run_concurrent_operations(FileSystem& client, int operation_count) {
    for (int index = 0; index < operation_count; ++index) {
      const Result<> result = co_await run_any_operation(client).capture();
      EXPECT_THAT(result.error().number, testing::Not(testing::AnyOf(EIO, ETIMEDOUT, ERESTART)))
          << result.error().message;
    }
    co_return kDone;
  }

  Task<> run_any_operation(FileSystem& client) {
    const InodeId directory = draw_inode(S_IFDIR).id;
    const std::string name = std::to_string(draw_index(60));
    const std::string other_name = std::to_string(draw_index(60));
    const uint64_t choice = draw_index(10);
    if (choice <= 1) co_await client.create(directory, name);
    if (choice == 2) co_await client.unlink(directory, name);
    if (choice == 3) co_await client.rename(directory, name, draw_inode(S_IFDIR).id, other_name);
    if (choice == 4) co_await client.remove_directory(directory, name);
    if (choice == 5) co_await client.make_directory(directory, name);
    if (choice == 6) co_await client.read_directory(directory);
    if (choice < 7) co_return kDone;
    const Attributes file = co_await client.lookup(root_, name);
    if (choice == 7) co_await client.write(file.inode, draw_offset(), other_name);
    if (choice == 8) co_await client.truncate(file.inode, draw_offset());
    if (choice == 9) co_await client.link(file.inode, directory, other_name);
    co_return kDone;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::vector<std::unique_ptr<FileSystem>> clients_;
  std::deque<ModelInode> inodes_;
};

TEST_P(ModelTest, MatchesTheModel) {
  run_sequential_operations(3000);
  EXPECT_EQ(list_names(root_), get_names(inodes_[0]));
  EXPECT_EQ(expect_consistent().inode_count,
            std::count_if(inodes_.begin(), inodes_.end(),
                          [](const ModelInode& inode) { return inode.link_count > 0; }));
}

TEST_P(ModelTest, ConcurrentOperationsKeepTheInvariants) {
  run_sequential_operations(100);
  for (int index = 0; index < 16; ++index) {
    start_task(run_concurrent_operations(draw_client(), 500), [](const Result<>&) {});
  }
  EXPECT_THAT(expect_consistent().unlinked_inodes, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range(0, 4));

// One open file, whose model also knows which bytes are written.
class OpenFileModelTest : public ModelTest {
 protected:
  void resize_model(size_t size) {
    contents_.resize(size);
    written_flags_.resize(size);
  }

  Attributes write_bytes(const MountInterface& mount, uint64_t offset, size_t length) {
    const auto mode = static_cast<WriteMode>(std::min<uint64_t>(draw_index(5), 2));
    const Bytes data(length, static_cast<char>(draw_index(2)));
    const WriteResult result = run_task(mount.write(file_, offset, data, mode));
    if (mode == WriteMode::kAppend) offset = contents_.size();
    EXPECT_EQ(result.offset, offset);
    EXPECT_EQ(result.is_refused,
              mode == WriteMode::kNoOverwrite &&
                  (offset > contents_.size() || written_flags_.find('w', offset) < offset + length))
        << "offset=" << offset << " length=" << length << " size=" << contents_.size();
    if (!result.is_refused) {
      resize_model(std::max(contents_.size(), offset + length));
      contents_.replace(offset, length, data);
      written_flags_.replace(offset, length, length, 'w');
    }
    return result.attributes;
  }

  Attributes change_file(FileSystem& client) {
    const MountInterface mount(client);
    const uint64_t alignment = draw_index(4) == 0 ? kBlockBytes : 1;
    const uint64_t offset = draw_index(10 * kBlockBytes) / alignment * alignment;
    const size_t length = divide_up(1 + draw_index(1 << draw_index(14)), alignment) * alignment;
    const uint64_t choice = draw_index(12);
    if (choice <= 1) {
      resize_model(offset);
      return run_task(mount.set_attributes(file_, {.size = offset}));
    }
    if (choice == 2) {
      resize_model(std::max(contents_.size(), offset + length));
      return run_task(mount.allocate_bytes(file_, offset, length));
    }
    if (choice > 3) return write_bytes(mount, offset, length);
    run_task(client.free_blocks(file_, offset / kBlockBytes, UINT64_MAX));
    const size_t size = contents_.size();
    resize_model(offset - offset % kBlockBytes);
    resize_model(size);
    return run_task(client.get_attributes(file_));
  }

  const InodeId file_ = run_task(fs_->create(root_, "file", {.opens_inode = true})).inode;
  Bytes contents_;
  Bytes written_flags_;  // 'w' for each written byte.
};

TEST_P(OpenFileModelTest, RefusesExactlyTheOverwritesAndReturnsTheStoredAttributes) {
  const auto get_fields = [](const Attributes& each) {
    return std::tuple(each.size, each.block_count, each.data_version, each.modification_time,
                      each.change_time, each.update_count);
  };
  for (int index = 0; index < 5000 && !HasFailure(); ++index) {
    const Attributes returned = change_file(draw_client());
    const ReadResult stored = run_task(MountInterface(*fs_).read(file_, 0, contents_.size() + 1));
    EXPECT_TRUE(stored.data == contents_);
    EXPECT_EQ(get_fields(returned), get_fields(stored.attributes));
    if (index % 100 == 0) expect_consistent();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OpenFileModelTest, testing::Range(0, 4));

}  // namespace
}  // namespace minitx::fs
