// minitx load: copies a file into a node with pipelined minitransactions.
#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <csignal>
#include <deque>

#include "base/data_map.h"
#include "base/durations.h"
#include "base/errors.h"
#include "base/file_descriptor.h"
#include "cli/commands.h"
#include "cli/item_parser.h"
#include "config/files.h"
#include "config/units.h"
#include "fs/group_table.h"
#include "minitx/client.h"

namespace minitx::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kProgressInterval = std::chrono::seconds(1);
// The compare items of a guarded chunk count toward kMaxTransactionBytes too.
constexpr uint64_t kMaxGuardedChunkBytes = kMaxTransactionBytes / 4;

struct LoadOptions {
  std::string cluster_file;
  NodeId node_id = 0;
  std::string offset;
  std::string input_path;
  uint64_t chunk_bytes = uint64_t{256} << 10;
  uint32_t depth = 32;
  Duration timeout = std::chrono::seconds(60);
  bool overwrites_data = false;
};

// Refuses input that would change a nonzero byte of the node, or that lies in the file system. An
// interrupted load can be repeated, because equal bytes are no conflict.
class OverwriteGuard {
 public:
  OverwriteGuard(const LoadOptions& options, Client& client, uint64_t node_bytes)
      : options_(options),
        client_(client),
        session_(client.create_session()),
        file_system_(std::in_place, client),
        node_bytes_(node_bytes) {}

  // Checks the part of the node's range [offset, offset + length) that lies above every earlier
  // range. `get_input` returns the input for a part.
  Status check_range(uint64_t offset, uint64_t length,
                     absl::FunctionRef<StatusOr<Bytes>(const DataRange&)> get_input) {
    const uint64_t end = std::min(offset + length, node_bytes_);
    offset = std::max(offset, checked_end_);
    if (offset >= end) return {};
    checked_end_ = end;
    MINITX_RETURN_IF_ERROR(check_file_system(offset, end));
    MINITX_ASSIGN_OR_RETURN(const Bytes data_map,
                            execute_read(make_data_map_read(options_.node_id, end)));
    for (const DataRange& range : list_data_ranges(data_map, offset, end)) {
      MINITX_ASSIGN_OR_RETURN(const Bytes input, get_input(range));
      MINITX_ASSIGN_OR_RETURN(
          const Bytes current,
          execute_read(Minitransaction().read(options_.node_id, range.offset, range.length)));
      MINITX_RETURN_IF_ERROR(check_bytes(range.offset, current, input));
    }
    return {};
  }

  Status check_bytes(uint64_t offset, ByteView current, ByteView input) const {
    for (size_t index = 0; index < input.size(); ++index) {
      if (current[index] == '\0' || current[index] == input[index]) continue;
      return make_error(StatusCode::kFailedPrecondition,
                        "the load would overwrite other data: node_id={} offset={}; pass "
                        "--overwrite to replace it",
                        options_.node_id, offset + index);
    }
    return {};
  }

  // Makes `transaction` commit only if the node has the checked bytes `expected` at `offset`, and
  // the file system has not been created or extended since its check.
  Status append_compares(uint64_t offset, ByteView expected, Minitransaction& transaction) {
    const uint64_t end = offset + expected.size();
    transaction.compare(options_.node_id, offset, expected);
    if (end > fs::kGroupBytes && *client_.get_node_size(0) >= 2 * fs::kGroupBytes) {
      transaction.compare(0, fs::kGroupTableAddress, group_table_);
    }
    return check_file_system(offset, end);
  }

  void update_group_table(const Bytes& bytes) {
    if (std::exchange(group_table_, bytes) != bytes && bytes != loaded_group_table_)
      file_system_.emplace(client_);
  }

  // The input may be the image of a file system, which is then no conflict.
  void record_input(uint64_t offset, ByteView input) {
    const uint64_t start = std::max<uint64_t>(offset, fs::kGroupTableAddress);
    const uint64_t end =
        std::min<uint64_t>(offset + input.size(), fs::kGroupTableAddress + fs::kGroupTableBytes);
    if (options_.node_id != 0 || start >= end) return;
    input.copy(&loaded_group_table_[start - fs::kGroupTableAddress], end - start, start - offset);
  }

  // If the input is a whole image with a superblock, the node's file system may be that of an
  // interrupted load. Any other one conflicts in a nonzero byte. Precondition: check_range gets the
  // whole input next.
  Status accept_input_file_system(uint64_t offset, uint64_t length,
                                  absl::FunctionRef<StatusOr<Bytes>(const DataRange&)> get_input) {
    const DataRange magic{fs::kSuperblockAddress, fs::kMagic.size()};
    if (options_.node_id != 0 || offset > magic.offset || offset + length < node_bytes_) return {};
    MINITX_ASSIGN_OR_RETURN(const Bytes input, get_input(magic));
    if (std::ranges::equal(input, fs::kMagic)) has_input_file_system_ = true;
    return {};
  }

 private:
  Status check_file_system(uint64_t offset, uint64_t end) {
    if (has_input_file_system_) return {};
    return file_system_->check_no_overlap(options_.node_id, offset, end);
  }

  StatusOr<Bytes> execute_read(const Minitransaction& transaction) {
    TransactionResult result = session_->execute(transaction, {.timeout = options_.timeout});
    MINITX_RETURN_IF_ERROR(result.status);
    return std::move(result.reads[0]);
  }

  const LoadOptions& options_;
  Client& client_;
  const std::unique_ptr<Session> session_;
  // Not older than `group_table_`.
  std::optional<fs::FileSystemExtent> file_system_;
  Bytes group_table_ = Bytes(fs::kGroupTableBytes, '\0');
  Bytes loaded_group_table_ = group_table_;
  const uint64_t node_bytes_;
  uint64_t checked_end_ = 0;
  bool has_input_file_system_ = false;
};

class Loader {
 public:
  // Checks each chunk with `guard`, unless that is null.
  Loader(const LoadOptions& options, Client& client, uint64_t offset, OverwriteGuard* guard)
      : options_(options),
        client_(client),
        guard_(guard),
        session_(client.create_session()),
        offset_(offset) {}

  Status load_file(const FileDescriptor& input) {
    Bytes buffer(
        guard_ ? std::min(options_.chunk_bytes, kMaxGuardedChunkBytes) : options_.chunk_bytes,
        '\0');
    while (error_.ok()) {
      const StatusOr<size_t> length = fill_buffer(input, buffer);
      if (!length.ok()) record_failure(offset_, length.status());
      if (!length.ok() || *length == 0) break;
      const auto get_input = [&](const DataRange& range) -> StatusOr<Bytes> {
        return buffer.substr(range.offset - offset_, range.length);
      };
      const Status conflict = guard_ ? guard_->check_range(offset_, *length, get_input) : Status();
      if (!conflict.ok()) {
        record_failure(offset_, conflict);
        break;
      }
      if (guard_) guard_->record_input(offset_, ByteView(buffer).substr(0, *length));
      submit_chunk({offset_, buffer.substr(0, *length), Bytes(guard_ ? *length : 0, '\0')});
      offset_ += *length;
      wait_for_chunks(options_.depth - 1);
    }
    wait_for_chunks(0);
    if (!error_.ok()) {
      return make_error(error_.code(), "the load is complete only below offset={}: {}",
                        failed_offset_, error_.message());
    }
    if (!write_commit_output("loaded " + describe_progress() + "\n")) {
      exit_with_code(ExitCode::kResultNotPrinted);
    }
    return {};
  }

 private:
  struct Chunk {
    uint64_t offset;
    Bytes data;
    Bytes expected;  // The node's presumed bytes, if there is a guard.
  };

  // The client has no thread, so a read must not block while chunks are in flight.
  void wait_for_input(const FileDescriptor& input) {
    pollfd entry = {.fd = input.get(), .events = POLLIN};
    do {
      poll_client(Duration::zero());
    } while (pending_count_ > 0 && poll(&entry, 1, /*timeout=*/1) == 0);
  }

  StatusOr<size_t> fill_buffer(const FileDescriptor& input, Bytes& buffer) {
    size_t length = 0;
    while (length < buffer.size()) {
      wait_for_input(input);
      const ssize_t count = read(input.get(), buffer.data() + length, buffer.size() - length);
      if (count < 0) return make_system_error("read", options_.input_path);
      if (count == 0) break;
      length += count;
    }
    return length;
  }

  void submit_chunk(Chunk chunk) {
    transaction_.clear();
    if (guard_ != nullptr) {
      const Status conflict = guard_->append_compares(chunk.offset, chunk.expected, transaction_);
      if (!conflict.ok()) return record_failure(chunk.offset, conflict);
    }
    transaction_.write(options_.node_id, chunk.offset, chunk.data);
    ++pending_count_;
    session_->execute_async(
        transaction_, {.timeout = options_.timeout},
        [this, chunk = std::move(chunk)](const TransactionResult& result) mutable {
          handle_result(std::move(chunk), result);
        });
  }

  void handle_result(Chunk chunk, const TransactionResult& result) {
    --pending_count_;
    if (!result.status.ok()) return record_failure(chunk.offset, result.status);
    if (result.committed) {
      loaded_bytes_ += chunk.data.size();
      return;
    }
    for (const FailedCompare& failure : result.failed_compares) {
      if (failure.index == 0) {
        chunk.expected = failure.actual;
      } else {
        guard_->update_group_table(failure.actual);
      }
    }
    const Status conflict = guard_->check_bytes(chunk.offset, chunk.expected, chunk.data);
    if (!conflict.ok()) return record_failure(chunk.offset, conflict);
    retry_chunks_.push_back(std::move(chunk));
  }

  // The guard may block, so the callbacks cannot submit the retries.
  void poll_client(Duration timeout) {
    client_.poll(timeout);
    for (; !retry_chunks_.empty(); retry_chunks_.pop_front()) {
      submit_chunk(std::move(retry_chunks_.front()));
    }
  }

  void record_failure(uint64_t offset, const Status& failure) {
    if (offset >= failed_offset_) return;
    failed_offset_ = offset;
    error_ = failure;
  }

  void wait_for_chunks(uint32_t max_pending_count) {
    poll_client(Duration::zero());
    while (pending_count_ > max_pending_count) poll_client(kProgressInterval);
    if (Clock::now() >= progress_time_) {
      write_diagnostic("loading: " + describe_progress());
      progress_time_ = Clock::now() + kProgressInterval;
    }
  }

  std::string describe_progress() const {
    const double seconds = to_seconds(Clock::now() - start_time_);
    return fmt::format("{} in {:.2f} s ({}/s)", format_approximate_size(loaded_bytes_), seconds,
                       format_approximate_size(loaded_bytes_ / seconds));
  }

  const LoadOptions& options_;
  Client& client_;
  OverwriteGuard* const guard_;
  std::unique_ptr<Session> session_;
  Minitransaction transaction_;
  uint64_t offset_;
  uint64_t loaded_bytes_ = 0;
  uint32_t pending_count_ = 0;
  std::deque<Chunk> retry_chunks_;
  // The offset of the failed chunk with the lowest offset.
  uint64_t failed_offset_ = UINT64_MAX;
  Status error_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point progress_time_ = start_time_ + kProgressInterval;
};

Status run_load(const LoadOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);  // The exit code must tell the outcome.
  MINITX_ASSIGN_OR_RETURN(const uint64_t offset,
                          parse_number(options.offset, "offset", kMaxNodeBytes));
  if (options.chunk_bytes == 0 || options.chunk_bytes > kMaxTransactionBytes) {
    return make_error(StatusCode::kInvalidArgument, "invalid --chunk-size {}: expected 1B to {}",
                      format_size(options.chunk_bytes), format_size(kMaxTransactionBytes));
  }
  const FileDescriptor input(options.input_path == "-"
                                 ? dup(STDIN_FILENO)
                                 : open(options.input_path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes = {};
  if (!input.is_open() || fstat(input.get(), &attributes) != 0) {
    return {StatusCode::kInvalidArgument, make_system_error("open", options.input_path).message()};
  }
  MINITX_ASSIGN_OR_RETURN(const auto client,
                          Client::connect(options.cluster_file, {.use_background_thread = false}));
  MINITX_ASSIGN_OR_RETURN(const uint64_t node_bytes, client->get_node_size(options.node_id));
  // Standard input may be a file that is partly read.
  const off_t position = S_ISREG(attributes.st_mode) ? lseek(input.get(), 0, SEEK_CUR) : 0;
  const uint64_t length = std::max<off_t>(attributes.st_size - position, 0);
  if (offset + length > node_bytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} does not fit: node_id={} offset={} length={} address_space_bytes={}",
                      options.input_path, options.node_id, offset, length, node_bytes);
  }
  if (options.overwrites_data) return Loader(options, *client, offset, nullptr).load_file(input);
  OverwriteGuard guard(options, *client, node_bytes);
  // A file is checked before the first write. A pipe, and whatever is appended to a file meanwhile,
  // can only be checked as it arrives.
  const auto get_input = [&](const DataRange& range) -> StatusOr<Bytes> {
    Bytes bytes(range.length, '\0');
    if (pread(input.get(), bytes.data(), bytes.size(), position + (range.offset - offset)) < 0) {
      return make_system_error("read", options.input_path);
    }
    return bytes;
  };
  MINITX_RETURN_IF_ERROR(guard.accept_input_file_system(offset, length, get_input));
  MINITX_RETURN_IF_ERROR(guard.check_range(offset, length, get_input));
  return Loader(options, *client, offset, &guard).load_file(input);
}

}  // namespace

void register_load_command(CLI::App& app) {
  auto options = std::make_shared<LoadOptions>();
  CLI::App& command =
      *app.add_subcommand("load", "Copy a file into a node: durable, but not atomic");
  add_cluster_option(command, options->cluster_file);
  command.add_option("node", options->node_id, "Node id")->required();
  command.add_option("offset", options->offset, "Byte offset in the node")->required();
  command.add_option("file", options->input_path, "Input file, or - for stdin")->required();
  add_size_option(command, "--chunk-size", options->chunk_bytes, "Bytes per minitransaction");
  command.add_option("--depth", options->depth, "Minitransactions in flight")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  add_duration_option(command, "--timeout", options->timeout, "Limit on each minitransaction");
  command.add_flag("--overwrite", options->overwrites_data,
                   "Also replace nonzero bytes, and write inside a file system");
  set_action(command, [options] { return run_load(*options); });
}

}  // namespace minitx::cli
