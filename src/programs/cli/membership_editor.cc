#include "cli/membership_editor.h"

#include "cli/cluster_options.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/text.h"
#include "control/former_addresses.h"
#include "server/local_cluster.h"

namespace minitx::cli {
namespace {

constexpr Duration kStartTimeout = 120s;

}  // namespace

MembershipEditor::MembershipEditor(std::string cluster_file, bool skips_start,
                                   std::unique_ptr<AdministrationClient> client)
    : cluster_file_(std::move(cluster_file)),
      skips_start_(skips_start),
      client_(std::move(client)) {}

StatusOr<MembershipEditor> MembershipEditor::create(const std::string& cluster_file,
                                                    bool skips_start) {
  MINITX_ASSIGN_OR_RETURN(auto client, AdministrationClient::create(cluster_file));
  return MembershipEditor(resolve_cluster_file(cluster_file), skips_start, std::move(client));
}

Status MembershipEditor::fetch_membership() {
  MINITX_ASSIGN_OR_RETURN(const ManagerState state, client_->get_manager_state());
  membership_ = state.membership;
  return {};
}

ReplicaSurvey MembershipEditor::survey_replicas() {
  ReplicaSurvey survey = client_->survey_replicas();
  if (survey.membership.version > membership_.version) membership_ = survey.membership;
  return survey;
}

AddressAllocator MembershipEditor::create_allocator() {
  // The editor keeps the ports reserved until their processes have started.
  auto ports = port_reservations_.emplace_back(std::make_shared<PortReservations>(get_config()));
  return [this, ports,
          allocate_next = create_sequential_allocator(get_config())](const std::string& host) {
    while (true) {
      StatusOr<std::string> address =
          is_loopback_host(host) ? ports->reserve_address(host) : allocate_next(host);
      if (!address.ok() || check_unused_address(*address, membership_).ok()) return address;
    }
  };
}

Status MembershipEditor::validate_change(const ClusterConfig& expected_config) const {
  const Status status = validate_cluster_config(expected_config, cluster_file_);
  if (status.ok()) return {};
  return make_error(status.code(), "the change would make the file invalid: {}", status.message());
}

Status MembershipEditor::save_membership() const {
  const Status status = update_cluster_nodes(get_config(), cluster_file_);
  if (status.ok()) return {};
  return make_error(status.code(),
                    "{}; the manager has stored the change, so run `minitx config --update`",
                    status.message());
}

Status MembershipEditor::save_managers(std::vector<ManagerConfig> managers) {
  ClusterConfig config = get_config();
  config.managers = std::move(managers);
  MINITX_RETURN_IF_ERROR(validate_change(config));
  MINITX_RETURN_IF_ERROR(update_cluster_file(config, cluster_file_));
  MINITX_ASSIGN_OR_RETURN(client_, AdministrationClient::create(std::move(config)));
  return {};
}

Status MembershipEditor::save_nodes(std::vector<NodeConfig> nodes) {
  ClusterConfig config = get_config();
  config.nodes = std::move(nodes);
  MINITX_RETURN_IF_ERROR(update_cluster_nodes(config, cluster_file_));
  MINITX_ASSIGN_OR_RETURN(client_, AdministrationClient::create(std::move(config)));
  return {};
}

StatusOr<size_t> MembershipEditor::start_processes(const std::vector<ClusterProcess>& processes) {
  const std::vector<ClusterProcess> local_processes =
      skips_start_ ? std::vector<ClusterProcess>() : keep_local_processes(processes);
  if (!local_processes.empty()) {
    MINITX_ASSIGN_OR_RETURN(
        const size_t count,
        start_local_processes(cluster_file_, get_config(), local_processes, kStartTimeout));
    fmt::print("started {}\n",
               format_count(count, processes.front().is_manager() ? "manager" : "replica"));
  }
  return processes.size() - local_processes.size();
}

Status MembershipEditor::start_replicas(const std::vector<ClusterProcess>& replicas,
                                        std::string_view up_options) {
  MINITX_ASSIGN_OR_RETURN(const size_t other_count, start_processes(replicas));
  if (other_count > 0) {
    fmt::print(
        "next: run on the hosts of the other {0}:\n"
        "  minitx config --update --cluster {2} && minitx up{1} --cluster {2}\n",
        format_count(other_count, "replica"), up_options, escape_text(cluster_file_));
  }
  return {};
}

}  // namespace minitx::cli
