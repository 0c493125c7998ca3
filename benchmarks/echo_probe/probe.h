// The round trips and the sync of a commit, over one TCP connection per client and with no other
// work.
#pragma once

#include <string>
#include <vector>

namespace minitx::probe {

struct ServerOptions {
  std::string address;
  // If set, every request is group-committed to a prewritten file in this directory.
  std::string directory;
  // A reply waits until a majority of this server and its followers has the request.
  std::vector<std::string> follower_addresses;
  double lifetime_seconds = 600;
};

struct ClientOptions {
  std::vector<std::string> server_addresses;
  std::vector<std::string> follower_addresses;  // Only their CPU time is read.
  size_t connection_count = 64;
  size_t thread_count = 4;
  size_t depth = 1;
  size_t message_bytes = 600;  // About the size of a `bench kv` request.
  double rate = 0;             // Open-loop Poisson arrivals per second; 0 is closed-loop.
  double duration_seconds = 5;
  double warm_up_seconds = 0;  // Load before the duration, whose latencies are not reported.
};

void run_server(const ServerOptions& options);
// Prints one JSON object.
void run_client(const ClientOptions& options);

}  // namespace minitx::probe
