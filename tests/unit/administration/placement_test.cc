#include "administration/placement.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/errors.h"
#include "config/address.h"
#include "config/cluster_file.h"

namespace minitx {
namespace {

using ::testing::_;
using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::HasSubstr;
using ::testing::Le;
using ::testing::Pair;

PlacementOptions make_options(size_t host_count, size_t zone_count, uint32_t node_count) {
  PlacementOptions options{.node_count = node_count, .data_root = "/data"};
  for (size_t index = 0; index < host_count; ++index) {
    options.hosts.push_back(
        {fmt::format("host{}", index), fmt::format("zone{}", index * zone_count / host_count)});
  }
  return options;
}

StatusOr<ClusterConfig> plan_test_cluster(const PlacementOptions& options) {
  return plan_cluster(options, {"host0"}, create_sequential_allocator({}, kDefaultBasePort));
}

std::map<std::string, size_t> count_by_host(const ClusterConfig& config, size_t replica_count) {
  std::map<std::string, size_t> counts;
  for (const NodeConfig& node : config.nodes) {
    for (size_t index = 0; index < replica_count; ++index) {
      ++counts[get_address_host(node.replicas[index].address)];
    }
  }
  return counts;
}

TEST(PlacementTest, SeparatesReplicasAndBalancesHosts) {
  for (const auto& [host_count, zone_count] :
       std::map<size_t, size_t>{{3, 1}, {7, 1}, {20, 2}, {30, 3}, {100, 4}, {200, 1}}) {
    SCOPED_TRACE(fmt::format("host_count={} zone_count={}", host_count, zone_count));
    const ClusterConfig config = *plan_test_cluster(make_options(host_count, zone_count, 200));
    for (const NodeConfig& node : config.nodes) {
      std::set<std::string> hosts;
      std::set<std::string> zones;
      for (const ReplicaConfig& replica : node.replicas) {
        hosts.insert(get_address_host(replica.address));
        zones.insert(replica.zone);
      }
      EXPECT_EQ(hosts.size(), 3);
      EXPECT_EQ(zones.size(), std::min<size_t>(zone_count, 3));
    }
    EXPECT_THAT(count_by_host(config, 1),
                Each(Pair(_, AllOf(Ge(200 / host_count), Le(199 / host_count + 1)))));
    EXPECT_THAT(count_by_host(config, 3), Each(Pair(_, Le(600 / host_count + 1))));
  }
}

TEST(PlacementTest, PrimariesOfOneHostHaveDifferentSuccessors) {
  const ClusterConfig config = *plan_test_cluster(make_options(40, 1, 200));
  std::set<std::pair<std::string, std::string>> host_pairs;
  for (const NodeConfig& node : config.nodes) {
    host_pairs.emplace(get_address_host(node.replicas[0].address),
                       get_address_host(node.replicas[1].address));
  }
  EXPECT_EQ(host_pairs.size(), 200);
}

TEST(PlacementTest, NewNodesGoToNewHostsAndUnusedPorts) {
  ClusterConfig config = *plan_test_cluster(make_options(3, 1, 3));
  ASSERT_TRUE(place_nodes(make_options(6, 1, 4),
                          create_sequential_allocator(config, kDefaultBasePort), config)
                  .ok());
  EXPECT_THAT(count_by_host(config, 3), Each(Pair(_, AllOf(Ge(3), Le(4)))));
  config.credentials_directory = "/credentials";
  EXPECT_EQ(parse_cluster_config(format_cluster_config(config, "/c"), "/c").status().message(), "");
}

TEST(PlacementTest, RejectsTooFewHostsAndRepeatedHosts) {
  PlacementOptions options = make_options(2, 1, 1);
  EXPECT_THAT(plan_test_cluster(options).status().message(), HasSubstr("replica_count=3 requires"));
  options.hosts.push_back(options.hosts.front());
  EXPECT_THAT(plan_test_cluster(options).status().message(), HasSubstr("host0 is listed twice"));
}

TEST(PlacementTest, ParsesHostLists) {
  const auto hosts =
      parse_host_list("\xef\xbb\xbf# racks\r\na\r\n\r\n b\teast # new\r\nc@west", "f");
  ASSERT_TRUE(hosts.ok());
  ASSERT_EQ(hosts->size(), 3);
  EXPECT_EQ((*hosts)[0].name + (*hosts)[0].zone, "a");
  EXPECT_EQ((*hosts)[1].zone, "east");
  EXPECT_EQ((*hosts)[2].zone, "west");
  EXPECT_THAT(parse_host_list("a\nb:7000\n", "f").status().message(),
              HasSubstr("f:2: invalid host \"b:7000\""));
}

TEST(PlacementTest, RefusesWildcardAndMalformedIpAddresses) {
  for (const char* host : {"0.0.0.0", "::", "10.0.0.256", "10.0.1", "010.0.0.1", "7000"}) {
    EXPECT_FALSE(parse_host(host).ok()) << host;
  }
  for (const char* host : {"10.0.0.255", "::1", "1a", "7.example"}) {
    EXPECT_TRUE(parse_host(host).ok()) << host;
  }
}

TEST(PlacementTest, NewHostStartsAtTheLowestPortOfTheCluster) {
  const ClusterConfig config{.managers = {{"first:9000"}}, .nodes = {{1, {{"first:9001"}}}}};
  EXPECT_EQ(*create_sequential_allocator(config)("second"), "second:9000");
}

TEST(PlacementTest, SkippedPortsAreNotAllocated) {
  const ClusterConfig config{.managers = {{"first:9000"}}};
  EXPECT_EQ(*skip_ports(create_sequential_allocator(config), 9001)("second"), "second:9002");
}

TEST(PlacementTest, NewServerDoesNotGetTheProxyPort) {
  ClusterConfig config{.managers = {{"host0:7400"}}, .settings = {.proxy_port = 7401}};
  const AddressAllocator allocate_address = create_sequential_allocator(config);
  EXPECT_EQ(*allocate_address("host0"), "host0:7402");
  EXPECT_EQ(*allocate_address("host1"), "host1:7400");
  EXPECT_EQ(*allocate_address("host1"), "host1:7402");
}

TEST(PlacementTest, ZonesThatDifferInCaseOrInADashAreOne) {
  for (const char* spelling : {"Rack-\u00c4", "rack\u2013\u00e4"}) {
    PlacementOptions options = make_options(4, 4, 8);
    options.hosts[0].zone = "rack-\u00e4";
    options.hosts[1].zone = spelling;
    EXPECT_THAT(choose_manager_hosts(options.hosts, 3),
                testing::ElementsAre("host0", "host2", "host3"));
    const ClusterConfig config = *plan_test_cluster(options);
    for (const NodeConfig& node : config.nodes) {
      std::set<std::string> zones;
      for (const ReplicaConfig& replica : node.replicas) zones.insert(replica.zone);
      EXPECT_THAT(zones, testing::ElementsAre("rack-\u00e4", "zone2", "zone3"));
    }
  }
}

}  // namespace
}  // namespace minitx
