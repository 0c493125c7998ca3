// Restores redundancy: collects the offers of the agents, and starts a move for each replica that
// has been lost for rebuild_delay. Nothing here is stored, so a new leader measures the delay again.
#pragma once

#include <map>

#include "manager/membership_controller.h"
#include "manager/rebuild_rule.h"

namespace minitx {

class Rebuilder {
 public:
  using StatusSource = absl::AnyInvocable<ClusterStatus() const>;

  // The references must outlive the rebuilder.
  Rebuilder(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
            ReplicaDirectory& replicas, MembershipController& membership, StatusSource get_status);

  // Fails if the offer is malformed.
  Status record_offer(const HostOffer& offer);
  // These return the fields `hosts` and `rebuild_problem` of ClusterStatus.
  std::vector<HostOffer> list_offers() const;
  const std::string& get_problem() const { return problem_; }

 private:
  struct Outage {
    TimePoint start_time;
    // Of the rebuilds that have started during the outage.
    std::vector<std::string> destination_hosts;
  };

  void check_replicas();
  void update_outages(const ClusterStatus& status);
  RebuildPlan create_plan();
  void start_rebuilds();

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  ReplicaDirectory& replicas_;
  MembershipController& membership_;
  StatusSource get_status_;
  // By host, with the time of arrival.
  std::map<std::string, std::pair<HostOffer, TimePoint>> offers_;
  // By the address of the lost replica.
  std::map<std::string, Outage> outages_;
  std::string problem_;
  // Runs from the first offer on.
  Timer timer_;
};

}  // namespace minitx
