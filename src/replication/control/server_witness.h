// The WitnessLink of a replica or manager that does not reach the leading manager. It only tells
// each poll the summary of its failure log, which may have the end of an exclusion.
#pragma once

#include "protocol/witness_link.h"

namespace minitx {

class ServerWitness final : private WitnessLink::Observer {
 public:
  // The link never connects to `address`. The references must outlive the witness.
  ServerWitness(ClusterId cluster_id, std::string address, const Membership& membership,
                const FailureLog& failure_log, Scheduler& scheduler, Network& network)
      : link_(cluster_id, membership, failure_log, scheduler, network, *this, std::move(address)) {}

  // As in WitnessLink.
  void start() { link_.start(); }
  void stop() { link_.stop(); }

 private:
  ProofReply answer_proof_request(const ProofRequest& request) override {
    return {request.poll_id};
  }
  void claim_data_losses() override {}
  Status merge_failure_entries(const FailureEntries& /*message*/) override { return {}; }

  WitnessLink link_;
};

}  // namespace minitx
