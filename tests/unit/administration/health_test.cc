#include "administration/health.h"

#include <gmock/gmock.h>

#include <set>

#include "config/address.h"

namespace minitx {
namespace {

using ::testing::HasSubstr;

// Replica `index` of node `node_id` is on host (node_id + index) % 20.
ClusterReport make_healthy_report() {
  ClusterReport report{.status = {.manager_address = "host0:1"},
                       .managers = {{"host0:1", ManagerRole::kLeader}}};
  for (NodeId node_id = 0; node_id < 200; ++node_id) {
    NodeStatus& node = report.status.nodes.emplace_back(NodeStatus{.is_available = true});
    for (size_t index = 0; index < 3; ++index) {
      node.config.replicas.push_back(
          {fmt::format("host{}:{}", (node_id + index) % 20, node_id + 2)});
      node.replicas.push_back({.role = index == 0 ? ReplicaRole::kPrimary : ReplicaRole::kFollower,
                               .has_primary = true,
                               .is_intact = true,
                               .last_lsn = 1});
    }
  }
  return report;
}

std::string format_report(const ClusterReport& report, size_t max_problem_count = 20) {
  return format_health(report, assess_health(report), max_problem_count);
}

TEST(HealthTest, HealthyClusterTakesThreeLines) {
  EXPECT_EQ(format_report(make_healthy_report()),
            "healthy: 200/200 nodes available, failure epoch 0\n"
            "replicas: 600 current, 0 recovering, 0 down\n"
            "managers: 1/1 running, leader host0:1\n");
}

TEST(HealthTest, FollowerThatLacksTheServingPrimaryIsNotCurrent) {
  ClusterReport report = make_healthy_report();
  report.status.nodes[0].replicas[2].has_primary = false;
  EXPECT_THAT(format_report(report), HasSubstr("replicas: 599 current, 1 recovering"));
}

TEST(HealthTest, LaggingManagerThatTheFileLacksIsAProblem) {
  ClusterReport report = make_healthy_report();
  report.status.lagging_managers = {"moved:1"};
  EXPECT_THAT(format_report(report), HasSubstr("manager moved:1: is in the leader's list"));
}

TEST(HealthTest, LostHostIsOneProblem) {
  ClusterReport report = make_healthy_report();
  for (NodeStatus& node : report.status.nodes) {
    for (size_t index = 0; index < 3; ++index) {
      if (node.config.replicas[index].address.starts_with("host7:")) node.replicas[index] = {};
    }
  }
  EXPECT_EQ(assess_health(report).problems.size(), 1);
  EXPECT_THAT(format_report(report), HasSubstr("host host7: all 30 replicas are down"));
  EXPECT_THAT(format_report(report), HasSubstr("minitx replace --host host7"));
}

TEST(HealthTest, UnavailableNodeComesBeforeRecoveringReplica) {
  ClusterReport report = make_healthy_report();
  report.status.nodes[2].replicas[1] = {
      .role = ReplicaRole::kRecovering, .copied_bytes = 1 << 20, .copy_total_bytes = 4 << 20};
  report.status.nodes[9].is_available = false;
  report.status.nodes[9].wait_kind = WaitKind::kDataLoss;
  EXPECT_THAT(format_report(report, 1),
              HasSubstr("next: stop the cluster and run `minitx salvage`"));
  EXPECT_THAT(format_report(report, 1), HasSubstr("problems not shown: 1"));
  EXPECT_THAT(format_report(report), HasSubstr("copied 1 MiB of 4 MiB (25%)"));
}

// Every node with a replica on one of `hosts` waits for that replica.
ClusterReport make_report_without(const std::set<std::string>& hosts) {
  ClusterReport report = make_healthy_report();
  for (NodeStatus& node : report.status.nodes) {
    for (size_t index = 0; index < 3; ++index) {
      ReplicaConfig& config = node.config.replicas[index];
      const std::string host = get_address_host(config.address);
      config.zone = host == "host7" || host == "host12" ? "rack" : host;
      if (!hosts.contains(host)) continue;
      node.replicas[index] = {};
      node.is_available = false;
      node.wait_kind = WaitKind::kAbsentReplica;
      node.resume_addresses = {config.address};
    }
  }
  return report;
}

TEST(HealthTest, EveryWaitingNodeGetsTheSameResumeCommand) {
  const std::map<std::set<std::string>, std::string> names_by_hosts = {
      {{"host7"}, "host7"}, {{"host7", "host3"}, "host3,host7"}, {{"host7", "host12"}, "rack"}};
  for (const auto& [hosts, names] : names_by_hosts) {
    size_t node_count = 0;
    for (const Problem& problem : assess_health(make_report_without(hosts)).problems) {
      if (!problem.subject.starts_with("node")) continue;
      ++node_count;
      EXPECT_THAT(problem.next_step, testing::StartsWith("bring back"));
      EXPECT_THAT(problem.next_step,
                  HasSubstr("`minitx resume --without " + names + " --disks-destroyed`"));
    }
    EXPECT_EQ(node_count, 30 * hosts.size());
  }
}

TEST(HealthTest, ResumeCommandNamesNoHostThatAnswers) {
  ClusterReport report = make_report_without({"host7"});
  report.managers.push_back({"host7:1", ManagerRole::kStandby});
  EXPECT_THAT(format_report(report), HasSubstr("--without host7:107,host7:108,"));
}

TEST(HealthTest, UnconfirmedClaimOfAClientIsAProblem) {
  ClusterReport report = make_healthy_report();
  report.status.nodes[9].claimed_lost_lsn = 1;
  EXPECT_THAT(format_report(report), HasSubstr("node 9: a client reports data loss"));
}

TEST(HealthTest, CopyOnAFullDiskNeedsSpace) {
  ClusterReport report = make_healthy_report();
  report.status.nodes[2].replicas[1].is_disk_full = true;
  report.status.nodes[2].replicas[1].copy_total_bytes = 4 << 20;
  EXPECT_THAT(format_report(report), HasSubstr("no space for a copy of 4 MiB"));
}

TEST(ConfirmingReplicasTest, OnlyNode0ConfirmsANewClusterAndALeaderNeedsNoConfirmation) {
  ClusterReport report;
  report.status.nodes = {{.replicas = {{.role = ReplicaRole::kDown}}},
                         {.replicas = {{.role = ReplicaRole::kRecovering}}}};
  EXPECT_TRUE(lacks_confirming_replicas(report, /*has_stored_membership=*/false));
  EXPECT_FALSE(lacks_confirming_replicas(report, /*has_stored_membership=*/true));
  // No replica has registered with a leader that was elected just now.
  report.status.nodes[1].replicas[0].role = ReplicaRole::kDown;
  EXPECT_TRUE(lacks_confirming_replicas(report, /*has_stored_membership=*/true));
  report.status.manager_address = "manager:1";
  EXPECT_FALSE(lacks_confirming_replicas(report, /*has_stored_membership=*/true));
}

}  // namespace
}  // namespace minitx
