#include "protocol/witness_link_set.h"

#include "base/safety_rules.h"

namespace minitx {
namespace {

// A client that starts its links late, after a pause or beside a slow manager, gives the first link
// this long to answer.
constexpr Duration kMinGroupDelay = 500ms;

}  // namespace

WitnessLinkSet::WitnessLinkSet(ClusterId cluster_id, const Membership& membership,
                               const FailureLog& failure_log, Scheduler& scheduler,
                               Network& network, WitnessLink::Observer& observer)
    : cluster_id_(cluster_id),
      membership_(membership),
      failure_log_(failure_log),
      scheduler_(scheduler),
      network_(network),
      observer_(observer),
      link_(cluster_id, membership, failure_log, scheduler, network, observer),
      timer_(scheduler) {
  link_.set_contact_callback([this] { record_leader_contact(nullptr); });
  record_manager_answer();
}

void WitnessLinkSet::start() {
  link_.start();
  const TimePoint deadline =
      timer_.is_pending() ? timer_.get_deadline() : scheduler_.get_time() + kMinGroupDelay;
  timer_.start_at(deadline, [this] { start_group_links(); });
}

void WitnessLinkSet::stop() {
  link_.stop();
  record_leader_contact(nullptr);
  // The timer only keeps the deadline until the next start.
  timer_.start_at(timer_.get_deadline(), [] {});
}

void WitnessLinkSet::send_claim(const DataLossClaim& claim) {
  link_.send_claim(claim);
  for (WitnessLink& link : group_links_) link.send_claim(claim);
}

void WitnessLinkSet::record_leader_contact(const WitnessLink* kept_link) {
  for (WitnessLink& link : group_links_) {
    if (&link != kept_link) link.stop();
  }
  group_links_.remove_if([kept_link](const WitnessLink& link) { return &link != kept_link; });
  membership_version_.reset();
  schedule_group_links();
}

void WitnessLinkSet::schedule_group_links() {
  timer_.start_after(kMaxWitnessAttemptTime, [this] { start_group_links(); });
}

void WitnessLinkSet::start_group_links() {
  schedule_group_links();
  // As in WitnessLink::start.
  if (failure_log_.get_epoch() == 0 || !is_rule_enabled(SafetyRule::kParallelWitnessLinks)) return;
  if (std::exchange(membership_version_, membership_.version) == membership_.version) return;
  group_links_.clear();
  for (WitnessGroup& group : list_witness_groups(membership_)) {
    WitnessLink& link = group_links_.emplace_back(cluster_id_, membership_, failure_log_,
                                                  scheduler_, network_, observer_);
    link.restrict_to_group(std::move(group));
    link.set_contact_callback([this, &link] { record_leader_contact(&link); });
    link.start();
  }
}

}  // namespace minitx
