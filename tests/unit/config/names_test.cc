#include "config/names.h"

#include <gtest/gtest.h>

namespace minitx {
namespace {

TEST(NamesTest, NamesThatLookTheSameHaveOneSpelling) {
  for (const char* name : {"caf\u00e9 a", "cafe\u0301 a", " caf\u00e9\u00a0a\u3000",
                           "\ufeffca\u00adf\u00e9 a\u200b"}) {
    EXPECT_EQ(normalize_name(name), "caf\u00e9 a");
  }
  EXPECT_NE(normalize_name("Rack-a"), normalize_name("rack-a"));
}

TEST(NamesTest, EscapesOnlyInvisibleCharacters) {
  EXPECT_EQ(escape_invisible_characters("\u6771 \u00e9\xff\t\u00a0\U000E0041"),
            "\u6771 \u00e9\xff\\u0009\\u00A0\\U000E0041");
  EXPECT_TRUE(validate_name("zone", "\u6771\u4eac 1").ok());
  EXPECT_FALSE(validate_name("zone", "rack-a ").ok());
}

}  // namespace
}  // namespace minitx
