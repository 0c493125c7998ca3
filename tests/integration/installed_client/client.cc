// Adds 1 to the integer at offset 0 of node 0.
#include <minitx/client.h>

#include <iostream>

int main(int argument_count, char** arguments) {
  auto client = minitx::Client::connect(argument_count > 1 ? arguments[1] : "cluster.toml");
  if (!client.ok()) {
    std::cerr << client.status().message() << '\n';
    return 1;
  }
  return (*client)->create_session()->execute(minitx::Minitransaction().add(0, 0, 1)).committed ? 0
                                                                                                : 1;
}
