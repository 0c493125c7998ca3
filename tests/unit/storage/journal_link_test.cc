// The steps of a data directory's link to a host journal.
#include "storage/journal_link.h"

#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

class JournalLinkTest : public testing::Test, private FailureOnlyStorageHandler {
 protected:
  static constexpr uint64_t kRingBytes = 4 * kDiskBlockBytes;

  Status attach_file(const std::string& path) {
    file_->write_durably(0, Bytes(kRingBytes + kDiskBlockBytes, '\0'));
    world_.get_shared_files()[path] = file_;
    Status result(StatusCode::kTimeout, "the callback has not run");
    link_.attach(path, {.file_id = 1, .ring_bytes = kRingBytes},
                 [&](const Status& status) { result = status; });
    world_.run_for(1s);
    if (on_metadata_durable_) std::exchange(on_metadata_durable_, nullptr)();
    return result;
  }

  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "host"};
  SimulatedDisk disk_{world_, "/data/node"};
  const std::unique_ptr<Disk> mount_ = disk_.mount(process_);
  StorageContext context_{{}, *mount_, process_, *this};
  const std::shared_ptr<FileContent> file_ = std::make_shared<FileContent>();
  Task on_metadata_durable_;
  JournalLink link_{context_, [this](Task task) { on_metadata_durable_ = std::move(task); }};

 private:
  void handle_storage_failure(const Status& failure) override {
    ADD_FAILURE() << failure.message();
  }
};

TEST_F(JournalLinkTest, OnlyAJournalBesideTheDirectoryIsLinked) {
  for (const char* path : {"/etc/host.journal-1", "/data/other", "/data/host.journal-1/../other"}) {
    EXPECT_THAT(attach_file(path), HasError(StatusCode::kPermissionDenied, path));
  }
  EXPECT_THAT(disk_.list_files(), testing::IsEmpty());
}

TEST_F(JournalLinkTest, RecoverySealsTheFile) {
  ASSERT_THAT(attach_file("/data/host.journal-1"), IsOk());
  link_.recover([](const Status& status) { EXPECT_THAT(status, IsOk()); });
  world_.run_for(1s);
  EXPECT_EQ(file_->get_size(), kRingBytes);
}

TEST_F(JournalLinkTest, ReleaseEndsOnlyOnceTheMetadataHasNoReference) {
  ASSERT_THAT(attach_file("/data/host.journal-1"), IsOk());
  bool is_removed = false;
  link_.release(0, [&] { is_removed = true; });
  EXPECT_FALSE(is_removed);
  on_metadata_durable_();
  EXPECT_TRUE(is_removed);
  EXPECT_THAT(disk_.list_files(), testing::IsEmpty());
}

}  // namespace
}  // namespace minitx
