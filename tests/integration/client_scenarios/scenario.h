// Tests that need a process of their own, or a fault. test_client_scenarios.py runs each against
// the cluster in $MINITX_CLUSTER.
#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <iostream>

#include "minitx/client.h"

namespace minitx {

using namespace std::chrono_literals;

inline constexpr Duration kTimeout = 60s;

inline std::unique_ptr<Client> connect_client(bool use_background_thread = true) {
  auto client = Client::connect(std::getenv("MINITX_CLUSTER"), {kTimeout, use_background_thread});
  if (client.ok()) return *std::move(client);
  std::cerr << client.status().message() << '\n';
  std::_Exit(1);
}

// Returns the request of minitx/c_packed.h that adds 1 to the first word of node 0.
inline Bytes pack_increment(char ack, uint64_t timeout_us) {
  const Bytes header = '\0' + Bytes(reinterpret_cast<const char*>(&timeout_us), 8) + ack;
  return header + '\3' + Bytes(12, '\0') + '\1' + Bytes(7, '\0');
}

// Returns once test_client_scenarios.py has run its function `name`.
inline void request_fault(const std::string& name) {
  std::cout << "fault: " << name << std::endl;
  std::string line;
  std::getline(std::cin, line);
}

}  // namespace minitx
