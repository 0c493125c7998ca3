#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

// Marks an expectation that fails because of a bug in docs/known-issues.md.
// The test fails unless `expectation` reports exactly one non-fatal failure.
#define EXPECT_KNOWN_BUG(bug_id, expectation) \
  do {                                        \
    SCOPED_TRACE("known bug " bug_id);        \
    EXPECT_NONFATAL_FAILURE(expectation, ""); \
  } while (false)
