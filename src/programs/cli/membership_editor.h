// The shared steps of the commands that change a running cluster.
#pragma once

#include <memory>
#include <set>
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

  // Brings the nodes of get_config() up to date.
  Status fetch_membership();
  // Does the same without a manager.
  ReplicaSurvey survey_replicas();
  // Loopback hosts get free ports, and other hosts the ports after those in use. No address
  // of a replaced process is used again.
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
  // Sends the managers' addresses to the replicas, and prints the next step if one does not answer.
  void announce_managers();

  // Starts those of `processes` that belong to this machine, and returns the number of the others.
  StatusOr<size_t> start_processes(const std::vector<ClusterProcess>& processes);
  // Like start_processes, and prints the command for the other hosts, with `up_options`.
  Status start_replicas(const std::vector<ClusterProcess>& replicas, std::string_view up_options);

 private:
  MembershipEditor(std::string cluster_file, bool skips_start,
                   std::unique_ptr<AdministrationClient> client);

  void record_former_addresses(const Membership& membership);
  Status save_membership() const;

  std::string cluster_file_;
  bool skips_start_;
  std::unique_ptr<AdministrationClient> client_;
  std::vector<std::shared_ptr<PortReservations>> port_reservations_;
  std::set<std::string> former_addresses_;
};

}  // namespace minitx::cli
