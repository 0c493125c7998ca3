// The shared steps of the commands that change a running cluster.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "administration/administration_client.h"
#include "config/cluster_process.h"
#include "server/local_addresses.h"

namespace minitx::cli {

// A change starts from the manager's membership, and ends in cluster.toml.
class MembershipEditor {
 public:
  // Contacts no process yet. `skips_start` makes start_processes only print the next step.
  static StatusOr<MembershipEditor> create(const std::string& cluster_file, bool skips_start);

  AdministrationClient& get_client() { return *client_; }
  const ClusterConfig& get_config() const { return client_->get_config(); }
  const std::string& get_cluster_file() const { return cluster_file_; }
  bool skips_start() const { return skips_start_; }

  // Brings the nodes of get_config() up to date.
  Status fetch_membership();
  // Does the same without a manager.
  ReplicaSurvey survey_replicas();
  // The latest result of those two.
  const Membership& get_membership() const { return membership_; }
  // Loopback hosts get free ports, and other hosts the ports after those in use. No address
  // of get_membership(), present or former, is used again.
  AddressAllocator create_allocator();

  Status validate_change(const ClusterConfig& expected_config) const;
  // Sends `request` only if `expected_config`, its result, is a valid cluster file.
  template <typename Request>
  Status apply_change(const Request& request, const ClusterConfig& expected_config) {
    MINITX_RETURN_IF_ERROR(validate_change(expected_config));
    MINITX_RETURN_IF_ERROR(client_->apply_change(request).status());
    return save_membership();
  }
  // Writes `managers` to the file, and uses them from then on.
  Status save_managers(std::vector<ManagerConfig> managers);
  // Does the same with `nodes`.
  Status save_nodes(std::vector<NodeConfig> nodes);

  // Starts those of `processes` that belong to this machine, and returns the number of the others.
  StatusOr<size_t> start_processes(const std::vector<ClusterProcess>& processes);
  // Like start_processes, and prints the command for the other hosts, with `up_options`.
  Status start_replicas(const std::vector<ClusterProcess>& replicas, std::string_view up_options);

 private:
  MembershipEditor(std::string cluster_file, bool skips_start,
                   std::unique_ptr<AdministrationClient> client);

  Status save_membership() const;

  std::string cluster_file_;
  bool skips_start_;
  std::unique_ptr<AdministrationClient> client_;
  std::vector<std::shared_ptr<PortReservations>> port_reservations_;
  Membership membership_;
};

}  // namespace minitx::cli
