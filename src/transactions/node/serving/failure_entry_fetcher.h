// Asks other replicas for failure entries, which a primary without a link to the manager lacks.
#pragma once

#include <list>

#include "protocol/message_channel.h"
#include "protocol/node_links.h"

namespace minitx {

class FailureEntryFetcher {
 public:
  FailureEntryFetcher(ClusterId cluster_id, NodeId node_id, const FailureLog& failure_log,
                      const NodeLinks& links, Scheduler& scheduler, Network& network,
                      LinkObserver& observer)
      : cluster_id_(cluster_id),
        node_id_(node_id),
        failure_log_(failure_log),
        links_(links),
        scheduler_(scheduler),
        network_(network),
        observer_(observer) {}

  // Asks one further replica per interval, and passes their entries to the observer.
  void start_requests();
  // Precondition: the observer is not running.
  void stop_requests();

 private:
  void send_request();

  const ClusterId cluster_id_;
  const NodeId node_id_;
  const FailureLog& failure_log_;
  const NodeLinks& links_;
  Scheduler& scheduler_;
  Network& network_;
  LinkObserver& observer_;
  std::list<MessageChannel> channels_;
  Timer timer_{scheduler_};
};

}  // namespace minitx
