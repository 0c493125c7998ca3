#include "salvage/step_files.h"

#include <gtest/gtest.h>

#include "config/files.h"
#include "runtime/temporary_directory.h"

namespace minitx {
namespace {

TEST(SalvageStepFilesTest, SummaryMayExceedTheLimitOfOtherFiles) {
  const auto directory = TemporaryDirectory::create(testing::TempDir());
  ASSERT_TRUE(directory.ok());
  const std::string path = (*directory)->get_path() + "/summary";
  std::vector<SourceSummary> summaries(1);
  summaries[0].copy.local_commits.resize(kMaxReadFileBytes + 1);
  ASSERT_TRUE(save_summaries(summaries, path).ok());
  const StatusOr<std::vector<SourceSummary>> loaded = load_summaries(path);
  ASSERT_TRUE(loaded.ok()) << loaded.status().message();
  EXPECT_EQ(loaded->front().copy.local_commits.size(), kMaxReadFileBytes + 1);
  EXPECT_TRUE(save_summaries({}, path).ok());
}

}  // namespace
}  // namespace minitx
