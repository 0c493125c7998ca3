#include "coordinator/sequence_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace minitx {
namespace {

TEST(SequenceSetTest, MatchesAnOrderedSet) {
  std::mt19937 random(1);
  SequenceSet actual;
  std::set<uint64_t> expected;
  uint64_t last_sequence = 0;
  for (int step = 0; step < 10000; ++step) {
    if (expected.empty() || random() % 100 < 45) {
      actual.append_sequence(++last_sequence);
      expected.insert(last_sequence);
    } else {
      const uint64_t sequence = *std::next(expected.begin(), random() % expected.size());
      actual.erase_sequence(sequence);
      expected.erase(sequence);
    }
    ASSERT_EQ(actual.list_sequences(), std::vector(expected.begin(), expected.end()));
    ASSERT_EQ(actual.is_empty(), expected.empty());
    if (!expected.empty()) {
      ASSERT_EQ(actual.get_lowest(), *expected.begin());
    }
  }
}

}  // namespace
}  // namespace minitx
