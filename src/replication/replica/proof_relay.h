// A replica's connections of ConnectionPurpose::kWitness. It passes the manager's polls to clients
// and servers that reach no leader, and their replies and claims back. Only the manager verifies
// them.
#pragma once

#include <list>

#include "control/proof_poll.h"
#include "protocol/transaction_messages.h"
#include "replica/manager_link.h"

namespace minitx {

class ProofRelay {
 public:
  // The references must outlive the relay.
  ProofRelay(ManagerLink& manager, const FailureLog& failure_log)
      : manager_(manager), failure_log_(failure_log) {}

  void accept_connection(std::unique_ptr<Connection> connection, const Hello& hello);
  // Replies once every client has. The manager's timeout covers a silent client.
  void handle_request(const ProofRequest& request);
  // Closes the oldest parallel connection that has its own socket. Returns false if there is none,
  // or if the replica reaches the leader, which makes each connection its client's only one.
  bool evict_client();

 private:
  struct Client {
    std::optional<MessageChannel> channel;
    ProofPoll::PeerId peer_id = 0;
    FailureLogSummary failure_log;
    bool is_evictable = false;
    bool has_disconnected = false;
  };

  void remove_client(std::list<Client>::iterator client);
  void send_state(bool has_lost_witness);
  void send_missing_entries(Client& client);
  // These functions return false to close the client's connection.
  bool handle_message(Client& client, const WitnessHeartbeat& heartbeat);
  bool handle_message(Client& client, const Disconnect& message);
  bool handle_message(Client& client, const DataLossClaim& claim);
  bool handle_message(Client& client, const ProofReply& reply);
  template <typename Message>
  bool forward_message(const Message& message);

  ManagerLink& manager_;
  const FailureLog& failure_log_;
  ProofPoll poll_;
  std::list<Client> clients_;
};

}  // namespace minitx
