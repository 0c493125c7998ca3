#include "runtime/published_tag.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>

namespace minitx {
namespace {

TEST(PublishedTagTest, TagEndsWithItsPublisher) {
  PublishedTag memory{};
  {
    TagPublisher publisher(memory);
    publisher.store_tag(5);
    EXPECT_EQ(memory.load_tag(), 5);
  }
  EXPECT_EQ(memory.load_tag(), 0);
}

TEST(PublishedTagTest, TagSurvivesAStopButNotAKill) {
  void* address = mmap(nullptr, sizeof(PublishedTag), PROT_READ | PROT_WRITE,
                       MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(address, MAP_FAILED);
  auto& memory = *static_cast<PublishedTag*>(address);
  const pid_t process_id = fork();
  ASSERT_GE(process_id, 0);
  if (process_id == 0) {
    TagPublisher publisher(memory);
    publisher.store_tag(5);
    _exit(raise(SIGSTOP));
  }
  EXPECT_EQ(waitpid(process_id, nullptr, WUNTRACED), process_id);
  EXPECT_EQ(memory.load_tag(), 5);
  kill(process_id, SIGKILL);
  EXPECT_EQ(waitpid(process_id, nullptr, 0), process_id);
  EXPECT_EQ(memory.load_tag(), 0);
  munmap(address, sizeof(PublishedTag));
}

}  // namespace
}  // namespace minitx
