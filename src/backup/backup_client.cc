#include "backup/backup_client.h"

#include <map>
#include <mutex>
#include <thread>

#include "backup/backup_state.h"
#include "backup/file_image.h"
#include "backup/parallel_jobs.h"
#include "base/durations.h"
#include "base/errors.h"
#include "protocol/item_validation.h"
#include "runtime/linux_disk.h"

namespace minitx {
namespace {

using Clock = std::chrono::steady_clock;
using Images = std::vector<std::unique_ptr<FileImage>>;

TransactionResult refuse_request() {
  return {{StatusCode::kPermissionDenied, "a backup can only be read"}};
}

class BackupClient final : public Client {
 public:
  BackupClient(Images images, FailureEpoch failure_epoch)
      : images_(std::move(images)), failure_epoch_(failure_epoch) {}

  std::unique_ptr<Session> create_session(SessionOptions options) override;
  uint32_t get_node_count() override { return images_.size(); }
  StatusOr<uint64_t> get_node_size(NodeId node_id) override {
    if (node_id < images_.size()) return images_[node_id]->get_size();
    return make_error(StatusCode::kInvalidArgument, "unknown node: node_id={} node_count={}",
                      node_id, images_.size());
  }
  FailureEpoch get_failure_epoch() override { return failure_epoch_; }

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
    uint32_t compare_index = 0;
    for (const Minitransaction::Item& item : transaction.get_items()) {
      if (is_modification(item.kind)) return refuse_request();
      const StatusOr<uint64_t> node_bytes = get_node_size(item.node_id);
      if (!node_bytes.ok()) return {node_bytes.status()};
      if (Status status = validator.validate_item(item, *node_bytes); !status.ok()) return {status};
      // The data map is not in a backup.
      if (item.offset >= *node_bytes) return refuse_request();
      FileImage& image = *images_[item.node_id];
      const ByteView actual = image.read(item.offset, item.length);
      if (!image.get_status().ok()) return {image.get_status()};
      if (item.kind == ItemKind::kRead) {
        result.reads.emplace_back(actual);
        continue;
      }
      if (!is_compare_satisfied(transaction.get_data(item), transaction.get_mask(item), actual)) {
        result.failed_compares.push_back({compare_index, Bytes(actual)});
      }
      ++compare_index;
    }
    result.committed = result.failed_compares.empty();
    if (!result.committed) result.reads.clear();
    return result;
  }

 private:
  const Images images_;
  const FailureEpoch failure_epoch_;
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
  TransactionResult wait_for_change(NodeId, uint64_t, ByteView, const WaitOptions&) override {
    return refuse_request();
  }
  WaitId wait_for_change_async(NodeId, uint64_t, ByteView, const WaitOptions&,
                               ResultCallback callback) override {
    post_callback([=] { callback(refuse_request()); });
    return 0;
  }
  void cancel_wait(WaitId) override {}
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

}  // namespace

StatusOr<std::unique_ptr<Client>> open_backup(const std::string& backup_directory,
                                              const Catalog& catalog,
                                              const BackupClientOptions& options) {
  Images images;
  std::vector<Image*> image_pointers;
  while (images.size() < catalog.nodes.size()) {
    MINITX_ASSIGN_OR_RETURN(TemporaryFile file, TemporaryFile::create(options.temporary_directory));
    image_pointers.push_back(
        images.emplace_back(std::make_unique<FileImage>(std::move(file))).get());
  }
  BackupState state(catalog, image_pointers);
  std::mutex mutex;
  MINITX_RETURN_IF_ERROR(run_parallel_jobs(images.size(), [&](size_t node_id) -> Status {
    MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
    MINITX_ASSIGN_OR_RETURN(
        const auto disk,
        open_disk(*loop, get_node_directory(backup_directory, node_id), OpenMode::kExisting));
    MINITX_RETURN_IF_ERROR(state.load_node(node_id, *disk));
    const std::scoped_lock lock(mutex);
    options.on_node_loaded(node_id);
    return images[node_id]->get_status();
  }));
  MINITX_RETURN_IF_ERROR(state.recover_images());
  return std::unique_ptr<Client>(
      std::make_unique<BackupClient>(std::move(images), catalog.failure_epoch));
}

}  // namespace minitx
