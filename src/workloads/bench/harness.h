// Runs a workload (bench/workload.h) in real client processes and measures it.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <functional>
#include <vector>

#include "bench/measurements.h"
#include "bench/workload.h"

namespace minitx::bench {

// Counts the clients whose final sync or check timed out. They also count as killed.
inline constexpr const char* kUnansweredClientCounter = "unanswered_client_count";

// Returns the pids of the cluster's servers on this host.
using ServerPidSource = std::function<std::vector<pid_t>()>;

// Prints progress and the first few errors to the standard error. A client that dies of SIGKILL or
// SIGTERM is counted; any other abnormal exit counts as a wrong answer. Fails if the run cannot
// start. Precondition: the calling process has a single thread.
StatusOr<Measurements> run_benchmark(Workload& workload, BenchOptions options,
                                     const ServerPidSource& list_server_pids);

// Replaces a total_client_count of 0, and checks that this host's clients are a part of the total.
Status resolve_client_range(BenchOptions& options);
// Disconnects afterwards, so that no child process inherits a connection.
Status run_with_client(const BenchOptions& options, absl::FunctionRef<Status(Client&)> body);

}  // namespace minitx::bench
