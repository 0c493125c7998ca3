#include "config/cluster_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/address.h"
#include "config/cluster_process.h"

namespace minitx {
namespace {

using ::testing::HasSubstr;

constexpr const char* kPath = "/etc/minitx/cluster.toml";
constexpr const char* kText = R"(version = 1
cluster_id = "f00000000000002a"
managers = [{ address = "127.0.0.1:7000", data_directory = "manager" }]
[settings]
client_expiry = "90s"
[[nodes]]
node_id = 0
size = "64MiB"
replicas = [
  { address = "localhost:7001", data_directory = "a", zone = "east \"1\"" },
  { address = "[::1]:7002", data_directory = "/data/b/" },
]
)";

std::string get_error(const char* original, const char* replacement) {
  return parse_cluster_config(absl::StrReplaceAll(kText, {{original, replacement}}), kPath)
      .status()
      .message();
}

TEST(ClusterFileTest, ResolvesPathsAgainstTheFile) {
  const StatusOr<ClusterConfig> config = parse_cluster_config(kText, kPath);
  ASSERT_TRUE(config.ok()) << config.status().message();
  EXPECT_EQ(config->cluster_id, 0xf00000000000002a);
  EXPECT_EQ(config->settings.client_expiry, std::chrono::seconds(90));
  EXPECT_EQ(config->managers[0].data_directory, "/etc/minitx/manager");
  EXPECT_EQ(config->nodes[0].size_bytes, 64 << 20);
  EXPECT_EQ(config->nodes[0].replicas[1].data_directory, "/data/b");
}

TEST(ClusterFileTest, FormattedFileCanMoveWithItsDirectory) {
  const std::string text = format_cluster_config(*parse_cluster_config(kText, kPath), kPath);
  const StatusOr<ClusterConfig> config = parse_cluster_config(text, "/moved/cluster.toml");
  ASSERT_TRUE(config.ok()) << config.status().message();
  EXPECT_EQ(config->settings.client_expiry, std::chrono::seconds(90));
  EXPECT_EQ(config->nodes[0].replicas[0].data_directory, "/moved/a");
  EXPECT_EQ(config->nodes[0].replicas[0].zone, "east \"1\"");
  EXPECT_EQ(config->nodes[0].replicas[1].data_directory, "/data/b");
}

TEST(ClusterFileTest, AcceptsByteOrderMarkAndCarriageReturns) {
  const std::string text = "\xef\xbb\xbf" + absl::StrReplaceAll(kText, {{"\n", "\r\n"}});
  EXPECT_EQ(parse_cluster_config(text, kPath).status().message(), "");
}

TEST(ClusterFileTest, ErrorsNameTheLineAndTheValue) {
  EXPECT_THAT(get_error("version = 1", "version = 2"), HasSubstr(":1: unsupported version"));
  EXPECT_THAT(get_error("f000", "x000"), HasSubstr(":2: invalid cluster_id \"x000"));
  EXPECT_THAT(get_error("client_expiry", "expiry"), HasSubstr(":5: unknown key \"expiry\""));
  EXPECT_THAT(get_error("client_expiry", "lease_duration"),
              HasSubstr(":5: lease_duration no longer exists"));
  EXPECT_THAT(get_error("client_expiry", "client_confirms_reads"),
              HasSubstr(":5: client_confirms_reads no longer exists"));
  EXPECT_THAT(get_error("\"90s\"", "90"), HasSubstr(":5: client_expiry must be a duration"));
  EXPECT_THAT(get_error("client_expiry = \"90s\"", "max_requests_per_pass = 0"),
              HasSubstr(":5: max_requests_per_pass=0 is below the minimum of 1"));
  EXPECT_THAT(get_error("node_id = 0", "node_id = 1"), HasSubstr(":7: node_id=1 is out of order"));
  EXPECT_THAT(get_error("64MiB", "64 MiBs"), HasSubstr(":8: size: invalid size \"64 MiBs\""));
  EXPECT_THAT(get_error("64MiB", "1000"), HasSubstr(":8: size: invalid node size 1000B"));
  EXPECT_THAT(get_error("size = \"64MiB\"", ""), HasSubstr(":6: missing key \"size\""));
  EXPECT_THAT(get_error(":7001", ":70001"), HasSubstr(":10: address: invalid address"));
  EXPECT_THAT(get_error("\"64MiB\"", "64MiB"), HasSubstr("cluster.toml:8: "));
}

TEST(ClusterFileTest, RejectsSharedAddressesAndDirectories) {
  EXPECT_THAT(get_error("[::1]:7002", "127.0.0.1:7000"), HasSubstr("already used on line 3"));
  EXPECT_THAT(get_error("/data/b/", "./a"), HasSubstr("already used on line 10"));
}

TEST(ClusterFileTest, OtherHostsRequireCredentials) {
  EXPECT_THAT(get_error("localhost", "store1"), HasSubstr("requires credentials_directory"));
  EXPECT_FALSE(is_loopback_host("127.example.org"));
}

// Applies one change of each kind, and expects that the result describes it.
std::string edit_text(const std::string& text) {
  ClusterConfig config = *parse_cluster_config(text, kPath);
  config.managers[0].address = "127.0.0.9:7000";
  config.nodes[0].size_bytes = 1 << 30;
  config.nodes[0].replicas[0] = {"127.0.0.2:1", "/etc/minitx/new", "west"};
  config.nodes[0].replicas[1].zone = "north";
  config.nodes.push_back({4096, {{"127.0.0.3:1", "/x"}}});
  config.nodes.push_back({8192, {{"127.0.0.3:2", "/y"}}});
  const StatusOr<std::string> result = edit_cluster_text(text, config, kPath);
  EXPECT_TRUE(result.ok()) << result.status().message();
  if (!result.ok()) return "";
  EXPECT_EQ(format_cluster_config(*parse_cluster_config(*result, kPath), kPath),
            format_cluster_config(config, kPath));
  return *result;
}

TEST(ClusterFileTest, EditKeepsCommentsAndLayout) {
  const auto add_comments = [](const std::string& text) {
    return "\xef\xbb\xbf" + absl::StrReplaceAll(text, {{"\n", "  # Zürich\r\n"}});
  };
  const std::string expected_prefix =
      absl::StrReplaceAll(kText, {{"127.0.0.1", "127.0.0.9"},
                                  {"64MiB", "1GiB"},
                                  {"localhost:7001", "127.0.0.2:1"},
                                  {"\"a\"", "\"new\""},
                                  {R"(east \"1\")", "west"},
                                  {"/data/b/\"", R"(/data/b/", zone = "north")"}});
  EXPECT_THAT(edit_text(add_comments(kText)),
              testing::StartsWith(add_comments(expected_prefix) + "\r\n[[nodes]]\r\n"));
}

TEST(ClusterFileTest, EditAndFormatKeepTheFormerAddressesOfAManager) {
  std::string text = kText;
  ClusterConfig config = *parse_cluster_config(text, kPath);
  std::vector<std::string>& expected = config.managers[0].former_addresses;
  for (const char* address : {"127.0.0.8:1", "127.0.0.9:1"}) {
    expected.emplace_back(address);
    text = *edit_cluster_text(text, config, kPath);
    for (const std::string& result : {text, format_cluster_config(config, kPath)}) {
      EXPECT_EQ(parse_cluster_config(result, kPath)->managers[0].former_addresses, expected);
    }
  }
}

TEST(ClusterFileTest, EditHandlesEveryFormOfTable) {
  const std::string header = R"(managers = [{data_directory = 'ü€', address = '127.0.0.1:7000'}]
version = 1
cluster_id = "2a"
)";
  EXPECT_THAT(edit_text("\xef\xbb\xbf" + header + R"(nodes = [
  { node_id = 0, size = 4_096, replicas = [
    { zone = "ü", data_directory = """a""", address = "[::1]:1" },
    { address = "[::1]:2", data_directory = "é"}]},  # first
])"),
              HasSubstr("# first"));
  EXPECT_THAT(edit_text(header + R"([[nodes]]
node_id = 0
size = 4096# bytes
[[nodes.replicas]]
address = "[::1]:1"
data_directory = "a"
[[nodes.replicas]]
address = "[::1]:2"
data_directory = "b"  # last)"),
              testing::AllOf(HasSubstr("\"1GiB\"# bytes"), HasSubstr("\"b\"  # last\n")));
}

TEST(ClusterFileTest, EditHandlesAValueAtTheEndOfTheFile) {
  edit_text(absl::StrReplaceAll(kText, {{"size = \"64MiB\"\n", ""}}) + "size = 4096");
  edit_text(absl::StrReplaceAll(kText, {{"size = \"64MiB\"\n", ""}}) + "size = '4KiB'");
}

TEST(ClusterFileTest, EditReplacesAFileOfAnotherShape) {
  ClusterConfig config = *parse_cluster_config(kText, kPath);
  config.nodes[0].replicas.pop_back();
  EXPECT_EQ(*edit_cluster_text(kText, config, kPath), format_cluster_config(config, kPath));
}

TEST(ProxyPortTest, DefaultOutlastsTheMoveOfEveryManager) {
  const ClusterConfig config{
      .managers = {{.address = "new:7401", .former_addresses = {"old:7400"}}}};
  EXPECT_EQ(get_proxy_port(config), 7399);
}

}  // namespace
}  // namespace minitx
