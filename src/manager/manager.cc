#include "manager/manager.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "control/hello_acceptor.h"
#include "manager/leader.h"

namespace minitx {

class Manager::Implementation final : public StateKeeper::Observer {
 public:
  Implementation(ClusterConfig config, std::string address, uint32_t pid, Scheduler& scheduler,
                 Network& network, StateStore& store, const ManagerOptions& options)
      : config_(std::move(config)),
        address_(std::move(address)),
        pid_(pid),
        options_(options),
        scheduler_(scheduler),
        network_(network),
        keeper_(config_, options_, scheduler, store, *this),
        acceptor_(config_.cluster_id,
                  [this](std::unique_ptr<Connection> connection, const Hello& hello) {
                    accept_connection(std::move(connection), hello);
                  }),
        fatal_error_timer_(scheduler) {}

  Status start(FatalErrorCallback on_fatal_error) {
    on_fatal_error_ = std::move(on_fatal_error);
    MINITX_RETURN_IF_ERROR(acceptor_.listen(network_, address_));
    keeper_.start();
    return {};
  }

  const Leader* get_leader() const { return leader_.get(); }
  const ClusterState& get_stored_state() const { return keeper_.get_stored_state(); }

 private:
  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello) {
    if (leader_) return leader_->accept_connection(std::move(connection), hello);
    send_refusal(*connection, make_error(StatusCode::kUnavailable,
                                         "the manager is not the leader: address={}", address_));
  }

  void handle_leadership_gain(bool may_be_old) override {
    spdlog::info("the manager leads: address={} failure_epoch={}", address_,
                 get_stored_state().failure_log.get_epoch());
    leader_ =
        std::make_unique<Leader>(address_, pid_, options_, scheduler_, keeper_, may_be_old,
                                 [this](Status error) { handle_fatal_error(std::move(error)); });
  }

  void handle_leadership_loss() override {
    spdlog::warn("the manager no longer leads: address={}", address_);
    leader_.reset();
  }

  void handle_stored_change(const StateChange& change) override {
    leader_->handle_stored_change(change);
  }

  void handle_fatal_error(Status error) override {
    keeper_.stop();
    fatal_error_timer_.defer([this, error = std::move(error)] {
      acceptor_.close();
      leader_.reset();
      on_fatal_error_(error);
    });
  }

  const ClusterConfig config_;
  const std::string address_;
  const uint32_t pid_;
  const ManagerOptions options_;
  Scheduler& scheduler_;
  Network& network_;
  FatalErrorCallback on_fatal_error_;
  StateKeeper keeper_;
  std::unique_ptr<Leader> leader_;
  HelloAcceptor acceptor_;
  Timer fatal_error_timer_;
};

Manager::Manager(const ClusterConfig& config, std::string address, uint32_t pid,
                 Scheduler& scheduler, Network& network, StateStore& store,
                 const ManagerOptions& options)
    : implementation_(std::make_unique<Implementation>(config, std::move(address), pid, scheduler,
                                                       network, store, options)) {}

Manager::~Manager() = default;

Status Manager::start(FatalErrorCallback on_fatal_error) {
  return implementation_->start(std::move(on_fatal_error));
}

bool Manager::is_leader() const { return implementation_->get_leader() != nullptr; }

const FailureLog& Manager::get_failure_log() const {
  return implementation_->get_stored_state().failure_log;
}

ClusterStatus Manager::get_cluster_status() const {
  return implementation_->get_leader()->get_cluster_status();
}

}  // namespace minitx
