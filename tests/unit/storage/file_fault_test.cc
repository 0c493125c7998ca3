// Files that are missing, unreadable, or not the storage engine's own.
#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

class FileFaultTest : public testing::Test {
 protected:
  FileFaultTest() { EXPECT_THAT(replica_.start(), IsOk()); }

  std::vector<std::string> list_files(std::string_view prefix) const {
    std::vector<std::string> names;
    for (const auto& [name, content] : replica_.disk.take_snapshot()) {
      if (name.starts_with(prefix)) names.push_back(name);
    }
    return names;
  }

  SimulatedWorld world_{1};
  TestReplica replica_{world_};
};

TEST_F(FileFaultTest, MissingLastSegmentsAreDamage) {
  // Each start begins a segment.
  replica_.sync_random_writes(1);
  replica_.kill();
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.sync_random_writes(1);
  replica_.kill();
  SimulatedDisk::Snapshot files = replica_.disk.take_snapshot();
  const std::vector<std::string> names = list_files("log-");
  for (const size_t index : {1, 0}) {
    files.erase(names.at(index));
    replica_.disk.restore_snapshot(files);
    EXPECT_THAT(replica_.start(), HasError(StatusCode::kCorruption, "segment is missing"));
    replica_.kill();
  }
}

TEST_F(FileFaultTest, DatedLogFileIsKept) {
  const std::string name = "log-20270108";
  const Bytes text(8 * kDiskBlockBytes, 'x');
  replica_.kill();
  SimulatedDisk::Snapshot files = replica_.disk.take_snapshot();
  files[name].write_durably(0, text);
  replica_.disk.restore_snapshot(files);
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.sync_random_writes(100);
  ASSERT_NE(replica_.disk.find_file(name), nullptr);
  Bytes contents(text.size(), '\0');
  replica_.disk.find_file(name)->read(0, contents);
  EXPECT_TRUE(contents == text);
}

}  // namespace
}  // namespace minitx
