// Where the program's log goes.
#pragma once

#include <string>

#include "minitx/status.h"

namespace minitx::cli {

void log_to_stderr();
// For a process that serves others: a full or closed stderr loses lines, but never stops it.
Status log_to_stderr_in_background();
// Appends the log, and whatever else goes to stdout and stderr, to `path`. At 10 MiB, "x.log"
// becomes "x.1.log", which becomes "x.2.log", which is deleted.
Status log_to_file(const std::string& path);

}  // namespace minitx::cli
