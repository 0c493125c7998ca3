#include <CLI/CLI.hpp>

#include "echo_probe/probe.h"
#include "runtime/tcp_network.h"

int main(int argument_count, char** arguments) {
  using namespace minitx::probe;
  CLI::App program(
      "Measures round trips and syncs over bare TCP. Unauthenticated: for test networks.");
  program.require_subcommand(1);
  program.option_defaults()->always_capture_default()->delimiter(',');

  ServerOptions server;
  CLI::App* command = program.add_subcommand("server", "Echo requests, or follow another server");
  command->add_option("--listen", server.address, "HOST:PORT")->required();
  command->add_option("--sync-directory", server.directory, "Sync each request to a file here");
  command->add_option("--followers", server.follower_addresses, "Running servers to replicate to");
  command->add_option("--lifetime", server.lifetime_seconds, "Exit after this many seconds")
      ->check(CLI::Range(0.0, 1e6));
  command->callback([&] { run_server(server); });

  ClientOptions client;
  const CLI::Range count_range(1, 1 << 24);
  command = program.add_subcommand("client", "Generate load and print the results as JSON");
  command->add_option("--servers", client.server_addresses, "HOST:PORT,...")->required();
  command->add_option("--followers", client.follower_addresses, "Count their CPU time too");
  command->add_option("--connections", client.connection_count, "Over all servers")
      ->check(count_range);
  command->add_option("--threads", client.thread_count)->check(count_range);
  command->add_option("--depth", client.depth, "Requests in flight per connection")
      ->check(count_range);
  command->add_option("--message-bytes", client.message_bytes)->check(count_range);
  command->add_option("--rate", client.rate, "Open-loop requests per second; 0 is closed-loop")
      ->check(CLI::Range(0.0, 1e9));
  command->add_option("--duration", client.duration_seconds, "Seconds")
      ->check(CLI::Range(0.01, 3600.0));
  command->add_option("--warm-up", client.warm_up_seconds, "Seconds whose latencies are left out")
      ->check(CLI::Range(0.0, 3600.0));
  command->callback([&] { run_client(client); });

  minitx::raise_descriptor_limit();
  CLI11_PARSE(program, argument_count, arguments);
}
