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

// Returns once test_client_scenarios.py has run its function `name`.
inline void request_fault(const std::string& name) {
  std::cout << "fault: " << name << std::endl;
  std::string line;
  std::getline(std::cin, line);
}

}  // namespace minitx
