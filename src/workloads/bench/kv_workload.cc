#include "bench/kv_workload.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "bench/zipf.h"
#include "minitx/retry.h"

namespace minitx::bench {
namespace {

constexpr size_t kValueBytes = 128;
constexpr size_t kKeysPerUpdate = 2;

struct Layout {
  KvOptions options;
  uint32_t keys_per_node = 0;  // The key count of one client.
  uint64_t key_stride_bytes = kValueBytes;
  OutcomeTracker outcomes;
};

// The keys of one client. Key k is on node k / keys_per_node.
class KeySpace {
 public:
  KeySpace(ClientContext& context, const Layout& layout)
      : context_(context),
        layout_(layout),
        rank_distribution_(layout.keys_per_node, layout.options.zipf_exponent),
        keys_(size_t{layout.keys_per_node} * layout.options.node_count) {}

  // Returns a key that no operation in flight uses, on `node_id` unless all its keys are in use.
  uint32_t acquire_key(NodeId node_id) {
    const uint64_t rank = rank_distribution_.generate_rank(context_.get_random());
    for (size_t probe = 0;; ++probe) {
      const size_t node_index = (node_id + probe / layout_.keys_per_node) % get_node_count();
      const size_t key =
          node_index * layout_.keys_per_node + (rank + probe) % layout_.keys_per_node;
      if (!std::exchange(keys_[key].is_in_use, true)) return key;
    }
  }

  void release_key(uint32_t key, bool has_committed) {
    keys_[key].is_in_use = false;
    if (has_committed) ++keys_[key].version;
  }

  void mark_uncertain(uint32_t key) { keys_[key].is_uncertain = true; }

  void add_update(uint32_t key, Minitransaction& transaction) {
    transaction.compare(get_node_id(key), get_offset(key), generate_value(key, keys_[key].version));
    transaction.write(get_node_id(key), get_offset(key),
                      generate_value(key, keys_[key].version + 1));
  }

  // Only an unknown outcome or a rollback explains a value other than the last one written, and
  // even then it must be one that this client wrote. Adopts its version.
  bool check_value(uint32_t key, ByteView actual) {
    const uint64_t version = decode_word(actual);
    const bool is_explained = version == keys_[key].version || keys_[key].is_uncertain ||
                              layout_.outcomes.is_rollback_possible(context_.get_client());
    if (!is_explained || actual != generate_value(key, version)) {
      context_.report_wrong_answer(
          fmt::format("unexpected value: node_id={} offset={} version={} expected_version={}",
                      get_node_id(key), get_offset(key), version, keys_[key].version));
      return false;
    }
    keys_[key].version = version;
    return true;
  }

  Status write_initial_values() {
    return execute_on_each_node(
        [&](uint32_t key, Minitransaction& transaction) {
          transaction.write(get_node_id(key), get_offset(key), generate_value(key, 0));
        },
        [](uint32_t, ByteView) {});
  }

  Status check_final_values() {
    return execute_on_each_node(
        [&](uint32_t key, Minitransaction& transaction) {
          transaction.read(get_node_id(key), get_offset(key), kValueBytes);
        },
        [&](uint32_t key, ByteView value) { check_value(key, value); });
  }

  uint32_t get_node_count() const { return layout_.options.node_count; }
  uint32_t get_nodes_per_update() const { return layout_.options.nodes_per_update; }

 private:
  struct Key {
    uint64_t version = 0;
    bool is_in_use = false;
    bool is_uncertain = false;
  };

  NodeId get_node_id(uint32_t key) const { return key / layout_.keys_per_node; }
  uint64_t get_offset(uint32_t key) const {
    const uint64_t first_index = uint64_t{context_.get_client_index()} * layout_.keys_per_node;
    return (first_index + key % layout_.keys_per_node) * layout_.key_stride_bytes;
  }

  // The version, then words that differ for every run, key and version. Valid until the next call.
  ByteView generate_value(uint32_t key, uint64_t version) {
    value_words_[0] = version * kWordFactor;
    const std::array<uint64_t, 3> identity = {get_node_id(key), get_offset(key), version};
    const uint64_t hash =
        XXH3_64bits_withSeed(identity.data(), sizeof(identity), context_.get_options().seed);
    for (size_t index = 1; index < value_words_.size(); ++index) {
      value_words_[index] = make_random_value(hash * index) * kWordFactor;
    }
    return {reinterpret_cast<const char*>(value_words_.data()), kValueBytes};
  }

  Status execute_on_each_node(absl::FunctionRef<void(uint32_t, Minitransaction&)> add_item,
                              absl::FunctionRef<void(uint32_t, ByteView)> handle_read) {
    const std::unique_ptr<Session> session = context_.get_client().create_session();
    for (uint32_t index = 0; index < get_node_count(); ++index) {
      const uint32_t first_key =
          (context_.get_client_index() + index) % get_node_count() * layout_.keys_per_node;
      const TransactionResult result =
          execute_with_retry(*session, [&](Minitransaction& transaction, const auto&) {
            for (uint32_t key = first_key; key < first_key + layout_.keys_per_node; ++key) {
              add_item(key, transaction);
            }
            return Status();
          });
      MINITX_RETURN_IF_ERROR(result.status);
      for (size_t read_index = 0; read_index < result.reads.size(); ++read_index) {
        handle_read(first_key + read_index, result.reads[read_index]);
      }
    }
    return {};
  }

  ClientContext& context_;
  const Layout& layout_;
  const ZipfDistribution rank_distribution_;
  std::vector<Key> keys_;
  std::array<uint64_t, kValueBytes / kWordBytes> value_words_{};
};

class KvSlot final : public Slot {
 public:
  KvSlot(ClientContext& context, uint32_t slot_index, KeySpace& key_space)
      : Slot(context, slot_index), key_space_(key_space) {}

 private:
  void begin_operation() override {
    const uint32_t node_count = key_space_.get_node_count();
    NodeId node_id = context_.get_random()() % node_count;
    keys_[0] = key_space_.acquire_key(node_id);
    if (key_space_.get_nodes_per_update() > 1) {
      node_id = (node_id + 1 + context_.get_random()() % (node_count - 1)) % node_count;
    }
    keys_[1] = key_space_.acquire_key(node_id);
    execute_update();
  }

  void execute_update() {
    transaction_.clear();
    for (const uint32_t key : keys_) key_space_.add_update(key, transaction_);
    execute();
  }

  void handle_result(const TransactionResult& result) override {
    bool can_retry = !result.committed && !has_timed_out();
    for (const FailedCompare& failed : result.failed_compares) {
      can_retry &= key_space_.check_value(keys_.at(failed.index), failed.actual);
    }
    if (can_retry) return execute_update();
    for (const uint32_t key : keys_) key_space_.release_key(key, result.committed);
    finish_operation(result.committed ? Status() : Status(StatusCode::kAborted, "compare failed"));
  }

  void handle_error(const Status& status) override {
    for (const uint32_t key : keys_) {
      if (status.code() == StatusCode::kOutcomeUnknown) key_space_.mark_uncertain(key);
      key_space_.release_key(key, false);
    }
  }

  KeySpace& key_space_;
  std::array<uint32_t, kKeysPerUpdate> keys_{};
};

class KvWorker final : public Worker {
 public:
  KvWorker(ClientContext& context, const Layout& layout)
      : key_space_(context, layout), slots_(create_slot_worker<KvSlot>(context, key_space_)) {}

  Status write_initial_values() { return key_space_.write_initial_values(); }
  void start_operation(uint32_t slot_index) override { slots_->start_operation(slot_index); }
  Status finish() override {
    MINITX_RETURN_IF_ERROR(slots_->finish());
    return key_space_.check_final_values();
  }

 private:
  KeySpace key_space_;
  std::unique_ptr<Worker> slots_;
};

class KvWorkload final : public Workload {
 public:
  explicit KvWorkload(const KvOptions& options) : layout_{.options = options} {}

  std::string get_name() const override { return "kv"; }
  std::vector<OperationKind> get_operation_kinds() const override { return {{"update"}}; }
  // Writing the initial values opens the connections.
  std::optional<std::vector<NodeId>> get_used_node_ids() const override {
    return std::vector<NodeId>();
  }

  Status set_up(Client& client, const BenchOptions& bench_options) override {
    KvOptions& options = layout_.options;
    if (options.node_count == 0) options.node_count = client.get_node_count();
    if (options.node_count < options.nodes_per_update) {
      return make_error(StatusCode::kInvalidArgument,
                        "too few nodes: node_count={} nodes_per_update={}", options.node_count,
                        options.nodes_per_update);
    }
    const uint64_t min_key_count = kKeysPerUpdate * bench_options.depth;
    const uint64_t key_count = std::max<uint64_t>(options.key_count, 2 * min_key_count);
    layout_.keys_per_node =
        std::min({std::max(kKeysPerUpdate, (key_count - 1) / options.node_count + 1), kMaxItemCount,
                  options.region_bytes / kValueBytes / bench_options.total_client_count});
    if (uint64_t{layout_.keys_per_node} * options.node_count < min_key_count) {
      return make_error(StatusCode::kInvalidArgument,
                        "too few keys fit; lower --depth or raise --region-size: region_bytes={} "
                        "total_client_count={} depth={}",
                        options.region_bytes, bench_options.total_client_count,
                        bench_options.depth);
    }
    const uint64_t node_key_count =
        uint64_t{layout_.keys_per_node} * bench_options.total_client_count;
    if (options.spreads_keys) {
      layout_.key_stride_bytes = options.region_bytes / kValueBytes / node_key_count * kValueBytes;
    }
    layout_.outcomes.begin_run(client, bench_options);
    return check_footprint(client, bench_options, options.node_count,
                           (node_key_count - 1) * layout_.key_stride_bytes + kValueBytes);
  }

  StatusOr<std::unique_ptr<Worker>> create_worker(ClientContext& context) override {
    auto worker = std::make_unique<KvWorker>(context, layout_);
    MINITX_RETURN_IF_ERROR(worker->write_initial_values());
    return std::unique_ptr<Worker>(std::move(worker));
  }

  // Each client has checked its own keys.
  Status verify(Client&, uint32_t, Counters&) override { return {}; }

 private:
  Layout layout_;
};

}  // namespace

std::unique_ptr<Workload> create_kv_workload(const KvOptions& options) {
  return std::make_unique<KvWorkload>(options);
}

}  // namespace minitx::bench
