#include "config/server_names.h"

#include <gmock/gmock.h>

namespace minitx {
namespace {

using testing::ElementsAre;

StatusOr<std::vector<std::string>> resolve_names(const std::vector<std::string>& names) {
  const ClusterConfig config{
      .managers = {{"a:1"}, {"c:1"}},
      .nodes = {{1, {{"a:2", "", "caf\u00e9"}, {"b:2", "", "caf\u00e9 "}, {"c:2"}}}}};
  return resolve_server_names(config, names);
}

TEST(ServerNamesTest, HostsAndAddressesSelectTheirServersOnce) {
  EXPECT_THAT(*resolve_names({"c", "a:2", "c:2"}), ElementsAre("a:2", "c:1", "c:2"));
}

TEST(ServerNamesTest, ZoneInAnySpellingIncludesTheManagersOfItsHosts) {
  EXPECT_THAT(*resolve_names({"cafe\u0301"}), ElementsAre("a:1", "a:2", "b:2"));
}

TEST(ServerNamesTest, UnknownOrBlankNameIsRefused) {
  for (const char* name : {"d", "a:3", " "}) {
    EXPECT_EQ(resolve_names({"a", name}).status().code(), StatusCode::kInvalidArgument) << name;
  }
}

}  // namespace
}  // namespace minitx
