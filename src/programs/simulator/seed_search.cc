#include "simulator/seed_search.h"

#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>

#include "base/errors.h"
#include "base/shared_array.h"
#include "simulated_env/rule_switch.h"

namespace minitx::simulator {
namespace {

// A limit of CPU time: hundreds of times a normal seed, also under a sanitizer.
constexpr time_t kSeedTimeoutSeconds = 60;
constexpr size_t kMaxMessageLength = 8192;

class SeedSearch {
 public:
  explicit SeedSearch(const SearchOptions& options)
      : options_(options),
        workers_(options.job_count),
        failures_(options.max_failure_count + options.job_count) {}

  SearchResult run() {
    for (Worker& worker : workers_) start_worker(worker);
    while (!workers_by_pid_.empty()) {
      int wait_status = 0;
      const auto entry = workers_by_pid_.extract(wait(&wait_status));
      if (!entry || wait_status == 0) continue;
      Worker& worker = *entry.mapped();
      record_failure(worker.seed, WIFSIGNALED(wait_status)
                                      ? fmt::format("crashed: {}", strsignal(WTERMSIG(wait_status)))
                                      : fmt::format("crashed: exit {}", WEXITSTATUS(wait_status)));
      start_worker(worker);
    }
    return collect_result();
  }

 private:
  struct Progress {
    std::atomic<uint64_t> claimed_seed_count;
    std::atomic<uint32_t> failure_count;
  };
  struct Worker {
    uint64_t seed;
    uint64_t run_count;
    SimulationCounters counters;
  };
  struct Failure {
    uint64_t seed;
    std::array<char, kMaxMessageLength + 1> message;
  };

  void start_worker(Worker& worker) {
    std::fflush(nullptr);
    const pid_t pid = fork();
    MINITX_CHECK(pid >= 0, "fork: {}", std::strerror(errno));
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_worker(worker);
      std::fflush(nullptr);
      _exit(0);
    }
    workers_by_pid_[pid] = &worker;
  }

  void run_worker(Worker& worker) {
    set_disabled_safety_rule(options_.disabled_rule);
    while (progress_[0].failure_count < options_.max_failure_count) {
      const uint64_t index = progress_[0].claimed_seed_count++;
      if (index >= options_.seed_count) return;
      worker.seed = options_.first_seed + index;
      ++worker.run_count;
      const itimerval timeout{.it_value = {.tv_sec = kSeedTimeoutSeconds}};
      setitimer(ITIMER_PROF, &timeout, nullptr);
      const SimulationResult result = run_simulation(worker.seed, options_.simulation);
      worker.counters += result.counters;
      if (!result.status.ok()) record_failure(worker.seed, result.status.message());
    }
  }

  void record_failure(uint64_t seed, const std::string& message) {
    Failure& failure = failures_[progress_[0].failure_count++];
    failure.seed = seed;
    message.copy(failure.message.data(), kMaxMessageLength);
  }

  SearchResult collect_result() const {
    SearchResult result;
    for (const Worker& worker : workers_) {
      result.run_count += worker.run_count;
      result.counters += worker.counters;
    }
    for (const Failure& failure : failures_.first(progress_[0].failure_count)) {
      result.failures.push_back({failure.seed, failure.message.data()});
    }
    std::sort(result.failures.begin(), result.failures.end(),
              [](const auto& left, const auto& right) { return left.seed < right.seed; });
    return result;
  }

  const SearchOptions& options_;
  SharedArray<Progress> progress_{1};
  SharedArray<Worker> workers_;
  SharedArray<Failure> failures_;
  std::map<pid_t, Worker*> workers_by_pid_;
};

}  // namespace

SearchResult search_seeds(const SearchOptions& options) { return SeedSearch(options).run(); }

}  // namespace minitx::simulator
