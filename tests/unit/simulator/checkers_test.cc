// Plants each kind of violation in a small history, and expects the checker that names it.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "simulator/backup_checker.h"
#include "simulator/operation_generator.h"
#include "simulator/order_checker.h"
#include "simulator/salvage_checker.h"

namespace minitx::simulator {
namespace {

constexpr uint32_t kNodeCount = 2;
constexpr CellRange kRegister0{0, RegionKind::kNarrowRegisters};
constexpr CellRange kRegister1{1, RegionKind::kNarrowRegisters};
constexpr CellRange kCounter{0, RegionKind::kCounters};
constexpr CellRange kMaximum{0, RegionKind::kMaxima};
constexpr CellRange kBitmap{0, RegionKind::kBitmap, 0, 8};

class CheckersTest : public testing::Test {
 protected:
  // Appends a durable commit, in its own session, that starts after all earlier ones have ended.
  Operation& append_commit(std::vector<Access> accesses, std::vector<Bytes> reads = {}) {
    const auto id = static_cast<OperationId>(history_.operations.size() + 1);
    Operation& operation = history_.operations.emplace_back(Operation{id, id, std::move(accesses)});
    operation.submit_event = ++history_.event_count;
    operation.result = {.committed = true, .attempt_count = 1, .reads = std::move(reads)};
    operation.result_event = ++history_.event_count;
    operation.result_time = 1s;
    operation.is_durable = true;
    for (const Access& access : operation.accesses) {
      if (access.kind == AccessKind::kRead) continue;
      operation.receipt_node_ids.insert(access.range.node_id);
      set_marker(operation, access.range.node_id, 1);
    }
    return operation;
  }

  Operation& write_register(const CellRange& range) {
    Operation& operation = append_commit({{AccessKind::kWrite, range}});
    set_final_bytes(range, encode_value(operation.id));
    return operation;
  }

  Operation& allocate_first_bit() {
    Operation& operation = append_commit({{AccessKind::kAllocate, kBitmap, {}, 1}});
    operation.result->allocations = {{0}};
    set_final_bytes({0, RegionKind::kReceipts, operation.id},
                    encode(uint64_t{1}, kReceiptResultBase));
    set_final_bytes(kBitmap, "\x01");
    return operation;
  }

  // Appends an early acknowledgment of an add that the final state lacks.
  Operation& commit_lost_add(WorldTime result_time = 1s) {
    Operation& operation =
        append_commit({{AccessKind::kAdd, kCounter, {}, 1U << history_.operations.size()}});
    operation.result_time = result_time;
    roll_back(operation);
    return operation;
  }

  void roll_back(Operation& operation) {
    operation.is_durable = false;
    operation.notice_time = 5s;
    for (const NodeId node_id : operation.receipt_node_ids) set_marker(operation, node_id, 0);
  }

  void make_all_concurrent() {
    for (Operation& operation : history_.operations) {
      operation.submit_event = operation.id;
      operation.result_event = ++history_.event_count;
    }
  }

  void record_crash(WorldTime start_time = 1s, WorldTime crash_time = 1s) {
    history_.impairments.push_back({start_time, crash_time, 1, true});
  }
  void set_marker(const Operation& operation, NodeId node_id, uint64_t marker) {
    set_final_bytes({node_id, RegionKind::kReceipts, operation.id}, encode(marker));
  }
  void set_final_bytes(const CellRange& range, const Bytes& data) {
    images_[range.node_id].replace(layout_.get_offset(range), data.size(), data);
  }
  static Bytes encode_value(OperationId id) { return encode(static_cast<uint16_t>(id)); }

  void append_final_read() {
    Operation& final_read = append_commit({});
    generate_final_read(layout_, kNodeCount, final_read);
    final_read.result->reads = read_images(final_read, images_);
  }

  // Appends the final read, and returns the name of the failed check, or "".
  std::string find_violation() {
    append_final_read();
    const auto outcomes = check_outcomes(layout_, history_);
    const Status status =
        outcomes.ok() ? check_serial_order(layout_, history_, *outcomes) : outcomes.status();
    return get_check_name(status);
  }

  // Likewise, for a backup that restores to `images`. The history itself must be correct.
  std::string find_backup_violation(const std::vector<Bytes>& images, const Backup& backup = {}) {
    EXPECT_EQ(find_violation(), "");
    TransactionResult restored_read = *history_.get_final_read().result;
    restored_read.reads = read_images(history_.get_final_read(), images);
    return get_check_name(check_restored_state(
        layout_, history_, *check_outcomes(layout_, history_), backup, restored_read));
  }

  std::vector<Bytes> read_images(const Operation& operation,
                                 const std::vector<Bytes>& images) const {
    std::vector<Bytes> reads;
    reads.reserve(operation.accesses.size());
    for (const Access& access : operation.accesses) {
      reads.push_back(images[access.range.node_id].substr(layout_.get_offset(access.range),
                                                          layout_.get_length(access.range)));
    }
    return reads;
  }

  static std::string get_check_name(const Status& status) {
    return status.message().substr(0, status.message().find(':'));
  }

  Random random_{1};
  Layout layout_{2, random_};
  History history_;
  std::vector<Bytes> images_{kNodeCount, Bytes(layout_.get_node_bytes(), '\0')};
};

TEST_F(CheckersTest, AcceptsCorrectHistoryWithRollback) {
  write_register(kRegister0);
  append_commit({{AccessKind::kRead, kRegister0}}, {encode_value(1)});
  write_register(kRegister0);
  allocate_first_bit();
  append_commit({{AccessKind::kAdd, kCounter, {}, ~uint64_t{0}}});
  set_final_bytes(kCounter, encode(~uint64_t{0}));
  commit_lost_add();
  record_crash();
  EXPECT_EQ(find_violation(), "");
}

TEST_F(CheckersTest, RejectsCommitOnOneOfTwoNodes) {
  set_marker(append_commit({{AccessKind::kWrite, kRegister0}, {AccessKind::kWrite, kRegister1}}), 1,
             0);
  EXPECT_EQ(find_violation(), "partial_commit");
}

TEST_F(CheckersTest, RejectsSecondApplication) {
  set_marker(write_register(kRegister0), 0, 2);
  EXPECT_EQ(find_violation(), "applied_twice");
}

TEST_F(CheckersTest, RejectsAppliedAbort) {
  write_register(kRegister0).result = {.status = {StatusCode::kAborted, ""}};
  EXPECT_EQ(find_violation(), "aborted_but_applied");
}

TEST_F(CheckersTest, RejectsLostDurableUpdate) {
  set_marker(write_register(kRegister0), 0, 0);
  EXPECT_EQ(find_violation(), "durable_update_lost");
}

TEST_F(CheckersTest, RejectsNoticeForSurvivor) {
  write_register(kRegister0).notice_time = 1s;
  EXPECT_EQ(find_violation(), "notice_names_survivor");
}

TEST_F(CheckersTest, RejectsRollbackAfterCrashOfMinority) {
  commit_lost_add();
  history_.impairments.push_back({1s, 1s, 1, false});
  EXPECT_EQ(find_violation(), "rollback_without_crash");
}

TEST_F(CheckersTest, RejectsRollbackOfAcknowledgmentLongBeforeFailure) {
  commit_lost_add(799ms);
  record_crash();
  EXPECT_EQ(find_violation(), "rollback_without_crash");
}

TEST_F(CheckersTest, RejectsAcknowledgmentsThroughoutStall) {
  commit_lost_add(1000ms);
  commit_lost_add(1201ms);
  record_crash(1s, 2s);
  EXPECT_EQ(find_violation(), "rollback_too_deep");
}

TEST_F(CheckersTest, ClockStopExtendsTheSpeculationLimitByExactlyItsLength) {
  commit_lost_add(1000ms);
  commit_lost_add(1700ms);
  record_crash(1s, 2s);
  history_.clock_stops = {{1100ms, 1599ms}};
  EXPECT_EQ(find_violation(), "rollback_too_deep");
  history_.clock_stops = {{1100ms, 1600ms}};
  EXPECT_EQ(find_violation(), "");
}

TEST_F(CheckersTest, ClockStopExcusesNoRollbackOfAcknowledgmentLongBeforeFailure) {
  commit_lost_add(799ms);
  record_crash();
  history_.clock_stops = {{800ms, 1s}};
  EXPECT_EQ(find_violation(), "rollback_without_crash");
}

TEST_F(CheckersTest, RejectsSurvivorAfterUndoneOperationOfSession) {
  const uint32_t session_index = commit_lost_add().session_index;
  write_register(kRegister1).session_index = session_index;
  record_crash();
  EXPECT_EQ(find_violation(), "session_prefix");
}

TEST_F(CheckersTest, RejectsStaleRead) {
  write_register(kRegister0);
  append_commit({{AccessKind::kRead, kRegister0}}, {encode_value(0)});
  EXPECT_EQ(find_violation(), "dependency_cycle");
}

TEST_F(CheckersTest, AcceptsOldValueInConcurrentRead) {
  write_register(kRegister0);
  append_commit({{AccessKind::kRead, kRegister0}}, {encode_value(0)});
  make_all_concurrent();
  EXPECT_EQ(find_violation(), "");
}

TEST_F(CheckersTest, RejectsWriteSkew) {
  append_commit({{AccessKind::kRead, kRegister0}, {AccessKind::kWrite, kRegister1}},
                {encode_value(0)});
  append_commit({{AccessKind::kRead, kRegister1}, {AccessKind::kWrite, kRegister0}},
                {encode_value(0)});
  set_final_bytes(kRegister1, encode_value(1));
  set_final_bytes(kRegister0, encode_value(2));
  make_all_concurrent();
  EXPECT_EQ(find_violation(), "dependency_cycle");
}

TEST_F(CheckersTest, RejectsSurvivingReadOfUndoneWrite) {
  roll_back(append_commit({{AccessKind::kWrite, kRegister0}}));
  append_commit({{AccessKind::kRead, kRegister0}}, {encode_value(1)});
  record_crash();
  EXPECT_EQ(find_violation(), "read_of_unapplied_write");
}

TEST_F(CheckersTest, RejectsUndoneReadOfPartOfUpdate) {
  roll_back(append_commit({{AccessKind::kWrite, kRegister0}, {AccessKind::kWrite, kRegister1}}));
  roll_back(append_commit({{AccessKind::kRead, kRegister0}, {AccessKind::kRead, kRegister1}},
                          {encode_value(1), encode_value(0)}));
  record_crash();
  EXPECT_EQ(find_violation(), "partial_read");
}

TEST_F(CheckersTest, RejectsInexactSum) {
  append_commit({{AccessKind::kAdd, kCounter, {}, 1}});
  set_final_bytes(kCounter, encode(uint64_t{2}));
  EXPECT_EQ(find_violation(), "value_without_writer");
}

TEST_F(CheckersTest, RejectsAddThatOutlastsLaterReset) {
  append_commit({{AccessKind::kAdd, kCounter, {}, 1}});
  append_commit({{AccessKind::kReset, kCounter}});
  set_final_bytes(kCounter, encode(uint64_t{1}, uint64_t{2}));
  EXPECT_EQ(find_violation(), "dependency_cycle");
}

TEST_F(CheckersTest, RejectsMaximumBelowSurvivingOperand) {
  append_commit({{AccessKind::kMaximize, kMaximum, {}, 9}});
  append_commit({{AccessKind::kMaximize, kMaximum, {}, 5}});
  set_final_bytes(kMaximum, encode(uint64_t{5}));
  EXPECT_EQ(find_violation(), "dependency_cycle");
}

TEST_F(CheckersTest, RejectsBitAllocatedTwice) {
  allocate_first_bit();
  allocate_first_bit();
  make_all_concurrent();
  EXPECT_EQ(find_violation(), "dependency_cycle");
}

TEST_F(CheckersTest, RejectsLeakedBit) {
  allocate_first_bit();
  set_final_bytes(kBitmap, "\x03");
  EXPECT_EQ(find_violation(), "wrong_bitmap_bit");
}

TEST_F(CheckersTest, RejectsFailedAllocationFromEmptyBitmap) {
  Operation& operation = append_commit({{AccessKind::kAllocate, kBitmap, {}, 1}});
  operation.result = {.failed_allocations = {0}};
  set_marker(operation, 0, 0);
  EXPECT_EQ(find_violation(), "allocation_failed_with_clear_bits");
}

TEST_F(CheckersTest, AcceptsBackupWithoutLaterUpdate) {
  const OperationId id = write_register(kRegister0).id;
  const std::vector<Bytes> images = images_;
  write_register(kRegister1);
  EXPECT_EQ(find_backup_violation(images, {.durable_update_ids = {id}}), "");
}

TEST_F(CheckersTest, RejectsBackupWithAbortedUpdate) {
  const std::vector<Bytes> empty_images = images_;
  write_register(kRegister0).result = {.status = {StatusCode::kAborted, ""}};
  EXPECT_EQ(find_backup_violation(std::exchange(images_, empty_images)),
            "backup_has_uncommitted_update");
}

TEST_F(CheckersTest, RejectsBackupWithoutDurableUpdate) {
  const std::vector<Bytes> images = images_;
  const OperationId id = write_register(kRegister0).id;
  EXPECT_EQ(find_backup_violation(images, {.durable_update_ids = {id}}),
            "backup_lacks_durable_update");
}

TEST_F(CheckersTest, RejectsBackupWithoutEarlierUpdateOfSession) {
  const Bytes empty_image = images_[0];
  const uint32_t session_index = write_register(kRegister0).session_index;
  write_register(kRegister1).session_index = session_index;
  EXPECT_EQ(find_backup_violation({empty_image, images_[1]}), "backup_lacks_dependency");
}

// Node 0 is complete, and node 1 is not.
class SalvageCheckerTest : public CheckersTest {
 protected:
  std::string find_salvage_violation(WorldTime copy_time = 0s) {
    if (history_.operations.size() == 1) append_final_read();
    return get_check_name(check_salvaged_state(layout_, history_, plan_, copy_time));
  }

  void list_update() {
    const uint64_t offset = layout_.get_offset({1, RegionKind::kReceipts, update_.id});
    plan_.attempts.push_back({.ranges = {{1, offset, kReceiptMarkerBytes}}});
  }

  Operation& update_ =
      append_commit({{AccessKind::kWrite, kRegister0}, {AccessKind::kWrite, kRegister1}});
  SalvagePlan plan_{
      .nodes = {{.source_address = "a:1"}, {.source_address = "b:1", .problems = {"old"}}}};
};

TEST_F(SalvageCheckerTest, CompleteNodeMayLackOnlyAListedUpdate) {
  set_marker(update_, 0, 0);
  EXPECT_EQ(find_salvage_violation(), "salvage_omits_missing_update");
  list_update();
  EXPECT_EQ(find_salvage_violation(), "");
}

TEST_F(SalvageCheckerTest, AppliedAbortMustBeListed) {
  update_.result = TransactionResult{.status = {StatusCode::kAborted, "timeout"}};
  EXPECT_EQ(find_salvage_violation(), "salvage_omits_aborted_update");
  list_update();
  EXPECT_EQ(find_salvage_violation(), "");
}

TEST_F(SalvageCheckerTest, IncompleteNodeMayLackOnlyUpdatesAfterItsCopy) {
  update_.result->durable = true;
  set_marker(update_, 1, 0);
  EXPECT_EQ(find_salvage_violation(), "");
  EXPECT_EQ(find_salvage_violation(update_.result_time + 1ms), "salvage_lacks_stored_update");
  plan_.nodes[1].problems.clear();
  EXPECT_EQ(find_salvage_violation(), "partial_commit");
}

}  // namespace
}  // namespace minitx::simulator
