#include "salvage/backup_client.h"

#include <algorithm>
#include <array>
#include <map>
#include <thread>

#include "backup/catalog.h"
#include "base/data_map.h"
#include "base/durations.h"
#include "base/errors.h"
#include "base/read_pointers.h"
#include "protocol/item_validation.h"
#include "runtime/linux_disk.h"
#include "runtime/temporary_file.h"
#include "salvage/backup_sources.h"
#include "salvage/local_directories.h"
#include "salvage/salvaged_image.h"

namespace minitx {
namespace {

using Clock = std::chrono::steady_clock;

struct NodeFile {
  TemporaryFile file;
  uint64_t size_bytes = 0;
  Bytes data_map = Bytes(kDataMapBytes, '\0');
};

TransactionResult refuse_request() {
  return {
      {StatusCode::kInvalidArgument, "a backup serves only compare, read and plain write items"}};
}

class BackupClient final : public Client {
 public:
  explicit BackupClient(std::vector<NodeFile> nodes) : nodes_(std::move(nodes)) {}

  std::unique_ptr<Session> create_session(SessionOptions options) override;
  uint32_t get_node_count() override { return nodes_.size(); }
  StatusOr<uint64_t> get_node_size(NodeId node_id) override {
    if (node_id < nodes_.size()) return nodes_[node_id].size_bytes;
    return make_error(StatusCode::kInvalidArgument, "unknown node: node_id={} node_count={}",
                      node_id, nodes_.size());
  }
  FailureEpoch get_failure_epoch() override { return 0; }

  void schedule_callback(Duration delay, std::function<void()> callback) override {
    callbacks_.emplace(Clock::now() + clamp_timeout(delay), std::move(callback));
  }
  void poll(Duration timeout) override {
    const Clock::time_point deadline = Clock::now() + clamp_timeout(timeout);
    const bool has_callback = !callbacks_.empty() && callbacks_.begin()->first <= deadline;
    std::this_thread::sleep_until(has_callback ? callbacks_.begin()->first : deadline);
    if (has_callback) callbacks_.extract(callbacks_.begin()).mapped()();
  }

  TransactionResult evaluate_items(const Minitransaction& transaction) {
    TransactionResult result{.durable = true, .attempt_count = 1};
    ItemValidator validator;
    IndirectReadValidator indirect_validator;
    const bool has_indirect_read =
        std::ranges::count(transaction.get_items(), ItemKind::kIndirectRead,
                           &Minitransaction::Item::kind) > 0;
    uint32_t compare_index = 0;
    for (const Minitransaction::Item& item : transaction.get_items()) {
      const StatusOr<uint64_t> node_bytes = get_node_size(item.node_id);
      if (!node_bytes.ok()) return {node_bytes.status()};
      if (Status status = validator.validate_item(item, *node_bytes); !status.ok()) return {status};
      if (has_indirect_read) {
        const Status status = indirect_validator.validate_item(item, transaction.get_data(item));
        if (!status.ok()) return {status};
      }
      if (is_data_map_read(item)) {
        result.reads.push_back(nodes_[item.node_id].data_map.substr(0, item.length));
        continue;
      }
      if (item.kind == ItemKind::kWrite && item.mask_length + item.reference_count == 0) continue;
      if (is_modification(item.kind)) return refuse_request();
      std::optional<uint64_t> offset = item.offset;
      if (item.kind == ItemKind::kIndirectRead) {
        offset = follow_read_pointers(
            transaction.get_data(item), item.length, *node_bytes,
            [&](uint32_t read_index) -> ByteView { return result.reads[read_index]; });
      }
      Bytes actual(offset ? item.length : 0, '\0');
      const Status status = nodes_[item.node_id].file.read_bytes(offset.value_or(0), actual);
      if (!status.ok()) return {status};
      if (is_read(item.kind)) {
        result.reads.push_back(std::move(actual));
        continue;
      }
      if (!is_compare_satisfied(transaction.get_data(item), transaction.get_mask(item), actual)) {
        result.failed_compares.push_back({compare_index, std::move(actual)});
      }
      ++compare_index;
    }
    result.committed = result.failed_compares.empty();
    if (!result.committed) {
      result.reads.clear();
    } else if (Status status = apply_writes(transaction); !status.ok()) {
      return {status};
    }
    return result;
  }

 private:
  Status apply_writes(const Minitransaction& transaction) {
    for (const Minitransaction::Item& item : transaction.get_items()) {
      if (item.kind != ItemKind::kWrite) continue;
      NodeFile& node = nodes_[item.node_id];
      mark_data_range(item.offset, item.offset + item.length, node.data_map);
      MINITX_RETURN_IF_ERROR(node.file.write_bytes(item.offset, transaction.get_data(item)));
    }
    return {};
  }

  std::vector<NodeFile> nodes_;
  std::multimap<Clock::time_point, std::function<void()>> callbacks_;
};

class BackupSession final : public Session {
 public:
  explicit BackupSession(BackupClient& client) : client_(client) {}

  TransactionResult execute(const Minitransaction& transaction, const ExecuteOptions&) override {
    return client_.evaluate_items(transaction);
  }
  // Reads only just before the callback, so that queued requests hold no data.
  TransactionId execute_async(const Minitransaction& transaction, const ExecuteOptions& options,
                              ResultCallback callback) override {
    post_callback([=, this] { callback(execute(transaction, options)); });
    return 0;
  }
  Status wait_until_durable(Duration) override { return {}; }
  void wait_until_durable_async(Duration, StatusCallback callback) override {
    post_callback([=] { callback({}); });
  }
  TransactionResult get_outcome(TransactionId, Duration) override { return refuse_request(); }
  void get_outcome_async(TransactionId, Duration, ResultCallback callback) override {
    post_callback([=] { callback(refuse_request()); });
  }
  std::optional<RollbackNotice> get_rollback_notice() override { return std::nullopt; }
  Status acknowledge_rollback(FailureEpoch) override { return {}; }

 private:
  void post_callback(std::function<void()> callback) {
    client_.schedule_callback({}, [callback = std::move(callback), token = std::weak_ptr(token_)] {
      if (!token.expired()) callback();
    });
  }

  BackupClient& client_;
  // Expires with the session, which drops its callbacks.
  const std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

std::unique_ptr<Session> BackupClient::create_session(SessionOptions /*options*/) {
  return std::make_unique<BackupSession>(*this);
}

// Leaves holes for the pages of `chunk` that have only zeros. A file system's first inodes are
// spread over all chunks.
Status write_nonzero_pages(TemporaryFile& file, uint64_t offset, ByteView chunk) {
  static constexpr std::array<char, kDiskBlockBytes> kZeros = {};
  for (size_t begin = 0, end = 0; begin < chunk.size(); begin = end += kDiskBlockBytes) {
    while (end < chunk.size() &&
           !ByteView(kZeros.data(), kZeros.size()).starts_with(chunk.substr(end, kZeros.size()))) {
      end += kDiskBlockBytes;
    }
    MINITX_RETURN_IF_ERROR(file.write_bytes(offset + begin, chunk.substr(begin, end - begin)));
  }
  return {};
}

Status recover_node(const NodePlan& plan, const std::string& node_directory, NodeFile& node,
                    const ByteCounter& count_bytes) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, node_directory, OpenMode::kReadOnly));
  MINITX_ASSIGN_OR_RETURN(const auto image, SalvagedImage::load(plan, disk.get()));
  for (uint32_t index = 0; index * image->get_chunk_bytes() < image->get_size(); ++index) {
    if (!image->has_data(index)) continue;
    MINITX_ASSIGN_OR_RETURN(const ByteView chunk, image->read_chunk(index));
    const uint64_t offset = index * image->get_chunk_bytes();
    mark_data_range(offset, offset + chunk.size(), node.data_map);
    MINITX_RETURN_IF_ERROR(write_nonzero_pages(node.file, offset, chunk));
    count_bytes(chunk.size());
  }
  return {};
}

}  // namespace

StatusOr<std::unique_ptr<Client>> open_backup(const std::string& backup_directory,
                                              const std::string& temporary_directory,
                                              const ProgressCallbacks& progress) {
  MINITX_ASSIGN_OR_RETURN(const SalvageSources sources, load_backup_sources(backup_directory));
  const ProgressCallbacks no_progress = {[] {}, [](uint64_t) {}};
  MINITX_ASSIGN_OR_RETURN(
      const auto summaries,
      summarize_directories(sources.config, sources.processes, false, no_progress));
  MINITX_ASSIGN_OR_RETURN(const SalvagePlan plan,
                          plan_salvage(sources.config, summaries, sources.choices));
  if (!plan.is_lossless()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "backup_directory={} has undecided or incomplete updates; `minitx salvage "
                      "--from` lists them",
                      backup_directory);
  }
  std::vector<NodeFile> nodes;
  for (const NodePlan& node : plan.nodes) {
    MINITX_ASSIGN_OR_RETURN(TemporaryFile file, TemporaryFile::create(temporary_directory));
    nodes.push_back({std::move(file), node.size_bytes});
  }
  MINITX_RETURN_IF_ERROR(run_parallel_jobs(
      nodes.size(), progress, [&](size_t node_id, const ByteCounter& count_bytes) {
        return recover_node(plan.nodes[node_id], get_node_directory(backup_directory, node_id),
                            nodes[node_id], count_bytes);
      }));
  return std::unique_ptr<Client>(std::make_unique<BackupClient>(std::move(nodes)));
}

}  // namespace minitx
