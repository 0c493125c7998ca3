// A server that this process starts in the background, detached from the terminal.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "config/cluster_process.h"
#include "minitx/status.h"

namespace minitx {

class ChildProcess {
 public:
  // `arguments` start with a command of the minitx program. The output is appended to `log_path`.
  ChildProcess(std::string name, std::string log_path, std::vector<std::string> arguments);
  // Runs `minitx manager` or `minitx node`, with the log "<data_directory>.log".
  explicit ChildProcess(const ClusterProcess& process);

  // Precondition: the process has not started, or has exited.
  Status start(const std::string& cluster_file);
  bool has_started() const { return pid_ != 0; }
  // Returns whether the process has exited since its last start.
  bool poll_exit();
  // These two require that poll_exit has returned true. A signal gives no exit code.
  std::optional<int> get_exit_code() const;
  // Quotes the end of the log.
  std::string describe_exit() const;

 private:
  std::string name_;
  std::string log_path_;
  std::vector<std::string> arguments_;
  pid_t pid_ = 0;
  uint64_t log_offset_ = 0;
  std::optional<int> wait_status_;
};

}  // namespace minitx
