#pragma once

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulated_env/rule_switch.h"

namespace minitx {

// Returns the number of assertions that fail in `Scenario` while `rule` is disabled.
template <typename Scenario>
int count_failures_without_rule(SafetyRule rule) {
  testing::TestPartResultArray failures;
  const testing::ScopedFakeTestPartResultReporter reporter(&failures);
  set_disabled_safety_rule(rule);
  const absl::Cleanup enable_rule = [] { set_disabled_safety_rule(SafetyRule::kNone); };
  Scenario().TestBody();
  return failures.size();
}

}  // namespace minitx

// Like TEST_F, with a second test in which the body must fail because `rule` is disabled.
#define SAFETY_RULE_TEST_F(Fixture, name, rule)                      \
  struct name##Scenario final : Fixture {                            \
    void TestBody() override;                                        \
  };                                                                 \
  TEST_F(Fixture, name) { name##Scenario().TestBody(); }             \
  TEST_F(Fixture, name##FailsWithoutRule) {                          \
    EXPECT_GT(count_failures_without_rule<name##Scenario>(rule), 0); \
  }                                                                  \
  void name##Scenario::TestBody()
