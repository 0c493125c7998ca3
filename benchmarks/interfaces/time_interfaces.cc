// Times blocking writes and reads of the C++ and C interfaces; time_interfaces.py runs it.
//
// Usage: time_interfaces CLUSTER_FILE cpp|c ITEM_BYTES NODE_COUNT REPEAT_COUNT
// Prints the microseconds of an early write, a durable write and a read, one line per repetition.
#include <fmt/core.h>

#include <chrono>
#include <functional>
#include <string>

#include "minitx/c.h"
#include "minitx/client.h"

namespace {

using minitx::Acknowledgment;
constexpr uint64_t kTimeoutUs = 60'000'000;

// The functions build a minitransaction, execute it, and return whether the answer is right.
struct Interface {
  std::function<bool(const std::string& data, Acknowledgment ack)> write_nodes;
  std::function<bool(const std::string& expected)> read_nodes;
};

void exit_unless(bool condition, std::string_view message) {
  if (condition) return;
  fmt::print(stderr, "{}\n", message);
  std::_Exit(EXIT_FAILURE);
}

Interface create_cpp_interface(minitx::Session& session, uint32_t node_count) {
  return {[&session, node_count](const std::string& data, Acknowledgment ack) {
            minitx::Minitransaction transaction;
            for (uint32_t id = 0; id < node_count; ++id) transaction.write(id, 0, data);
            return session.execute(transaction, {.ack = ack}).committed;
          },
          [&session, node_count](const std::string& expected) {
            minitx::Minitransaction transaction;
            for (uint32_t id = 0; id < node_count; ++id) transaction.read(id, 0, expected.size());
            const minitx::TransactionResult result = session.execute(transaction);
            return result.committed && result.reads.back() == expected;
          }};
}

Interface create_c_interface(minitx_session_t* session, uint32_t node_count) {
  const auto execute = [session](minitx_transaction_t* transaction, Acknowledgment ack) {
    minitx_result_t* result =
        minitx_session_execute(session, transaction, static_cast<int>(ack), kTimeoutUs);
    minitx_transaction_destroy(transaction);
    return std::shared_ptr<minitx_result_t>(result, minitx_result_destroy);
  };
  return {[=](const std::string& data, Acknowledgment ack) {
            minitx_transaction_t* transaction = minitx_transaction_create();
            for (uint32_t id = 0; id < node_count; ++id) {
              minitx_transaction_write(transaction, id, 0, data.data(), nullptr, data.size());
            }
            return minitx_result_is_committed(execute(transaction, ack).get()) != 0;
          },
          [=](const std::string& expected) {
            minitx_transaction_t* transaction = minitx_transaction_create();
            for (uint32_t id = 0; id < node_count; ++id) {
              minitx_transaction_read(transaction, id, 0, expected.size());
            }
            const auto result = execute(transaction, Acknowledgment::kDurable);
            size_t length = 0;
            const char* data = minitx_result_get_read(result.get(), node_count - 1, &length);
            return std::string_view(data, length) == expected;
          }};
}

double measure_microseconds(const std::function<bool()>& operation) {
  const auto start_time = std::chrono::steady_clock::now();
  exit_unless(operation(), "an operation failed or gave a wrong answer");
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start_time)
      .count();
}

void print_timings(const Interface& interface, size_t item_bytes, int repeat_count) {
  for (int index = 0; index < repeat_count; ++index) {
    const std::string data(item_bytes, static_cast<char>(index));
    const double durable_us =
        measure_microseconds([&] { return interface.write_nodes(data, Acknowledgment::kDurable); });
    const double read_us = measure_microseconds([&] { return interface.read_nodes(data); });
    const double early_us =
        measure_microseconds([&] { return interface.write_nodes(data, Acknowledgment::kEarly); });
    // A durable read waits for the early write's sync, which must not count in the next write.
    exit_unless(interface.read_nodes(data), "a read failed");
    fmt::print("{} {} {}\n", early_us, durable_us, read_us);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  exit_unless(argument_count == 6,
              "usage: time_interfaces CLUSTER_FILE cpp|c ITEM_BYTES NODE_COUNT REPEAT_COUNT");
  const size_t item_bytes = std::stoul(arguments[3]);
  const uint32_t node_count = std::stoul(arguments[4]);
  const int repeat_count = std::stoi(arguments[5]);
  if (std::string_view(arguments[2]) == "cpp") {
    const auto client = minitx::Client::connect(arguments[1]);
    exit_unless(client.ok(), client.status().message());
    const auto session = (*client)->create_session();
    print_timings(create_cpp_interface(*session, node_count), item_bytes, repeat_count);
    return EXIT_SUCCESS;
  }
  minitx_client_t* client = nullptr;
  minitx_session_t* session = nullptr;
  exit_unless(
      minitx_client_connect(arguments[1], kTimeoutUs, &client, nullptr) == MINITX_OK &&
          minitx_session_create(client, nullptr, nullptr, nullptr, &session, nullptr) == MINITX_OK,
      "cannot connect");
  print_timings(create_c_interface(session, node_count), item_bytes, repeat_count);
  minitx_session_destroy(session);
  minitx_client_destroy(client);
}
