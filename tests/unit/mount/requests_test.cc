#include "mount_fixture.h"

namespace minitx::mount {
namespace {

class RequestTableTest : public MountFixture {
 protected:
  Call& start_write() {
    return start_call(server_.files, &FileService::write_file, handle_id_, 0, "new", 0);
  }
  // Runs the calls that have started until their updates are in flight.
  void delay_outcomes() {
    cluster_.unknown_outcome_probability = 1;
    cluster_.delays_outcomes = true;
    run_for(100ms);
    cluster_.unknown_outcome_probability = 0;
  }

  FuseNodeId node_id_ = get_node_id();
  HandleId handle_id_ = open_file(node_id_, O_WRONLY);
};

TEST_F(RequestTableTest, AnInterruptedUpdateThatIsNotInFlightNeverCommits) {
  cluster_.stopped_node_ids = {file_.get_node_id()};
  Call& write = start_write();
  write.is_interrupted = true;
  run_for(4s);
  EXPECT_FALSE(write.reply);
  run_for(2s);
  EXPECT_TRUE(write.reply);
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(get_error_number(wait_for_reply(write)), EINTR);
  run_for(1s);
  EXPECT_EQ(read_stored_bytes(), "old");
}

TEST_F(RequestTableTest, AnInterruptedUpdateGivesEioIfItsFirstStepCommits) {
  ASSERT_EQ(write_file(handle_id_, 0, "old"), 0);
  bool has_started = false;
  const auto write_twice = [&](Request& request) -> Task<> {
    co_await server_.context.requests.begin_update(request, file_);
    co_await clock_.sleep_for(6s);
    has_started = true;
    co_await mounted_fs_->write(file_, 0, "one");
    co_await mounted_fs_->write(file_, 0, "two");
    co_return kDone;
  };
  Call call = {.is_interrupted = true};
  server_.context.requests.start_request(&call, caller_, std::cref(write_twice));
  while (!has_started) cluster_.poll(1ms);
  server_.run_periodic_tasks();
  EXPECT_EQ(get_error_number(wait_for_reply(call)), EIO);
  EXPECT_EQ(read_stored_bytes(), "one");
}

TEST_F(RequestTableTest, ATimeoutGivesEio) {
  options_.timeout = 1s;
  cluster_.stopped_node_ids = {file_.get_node_id()};
  const Call& write = start_write();
  run_for(2s);
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(get_error_number(wait_for_reply(write)), EIO);
}

TEST_F(RequestTableTest, AnAbandonedUpdateInFlightBlocksOnlyItsFile) {
  create_file(root_, "other");
  ASSERT_EQ(write_file(handle_id_, 0, "old"), 0);
  Call& write = start_write();
  delay_outcomes();
  write.is_interrupted = true;
  run_for(6s);
  EXPECT_TRUE(write.reply);
  const Call& lookup = start_call(server_.lookups, &LookupService::look_up, make_name("file"));
  const Call& other = start_call(server_.lookups, &LookupService::look_up, make_name("other"));
  const Call& next_write = start_write();
  run_for(1s);
  EXPECT_FALSE(lookup.reply);
  EXPECT_FALSE(next_write.reply);
  EXPECT_TRUE(other.reply);
  cluster_.delays_outcomes = false;
  EXPECT_EQ(get_error_number(wait_for_reply(write)), EIO);
  EXPECT_EQ(get_error_number(wait_for_reply(lookup)), 0);
  EXPECT_EQ(get_error_number(wait_for_reply(next_write)), 0);
}

TEST_F(RequestTableTest, OnlyAFatalSignalEndsAWaitForANode) {
  cluster_.stopped_node_ids = {file_.get_node_id()};
  kernel_.has_fatal_signal = false;
  Call& call = start_call(server_.lookups, &LookupService::look_up, make_name("file"));
  call.is_interrupted = true;
  run_for(10s);
  EXPECT_FALSE(call.reply);
  kernel_.has_fatal_signal = true;
  run_for(100ms);
  EXPECT_TRUE(call.reply);
  cluster_.stopped_node_ids.clear();
}

TEST_F(RequestTableTest, TheRequestAfterACreateGivesNoEintr) {
  const auto created =
      std::get<CreateReply>(run_call(server_.names, &NameService::create_file, make_name("new"),
                                     S_IFREG | 0644, O_WRONLY | O_EXCL));
  const auto interrupt_request = [&] {
    cluster_.stopped_node_ids = {created.entry.inode.attributes.inode.get_node_id()};
    Call& call = start_call(server_.attributes, &AttributeService::get_attributes,
                            created.entry.node_id, AttributeUse::kStat);
    call.is_interrupted = true;
    run_for(6s);
    cluster_.stopped_node_ids.clear();
    return get_error_number(wait_for_reply(call));
  };
  EXPECT_EQ(interrupt_request(), EIO);
  ASSERT_EQ(write_file(created.file.handle_id, 0, "data"), 0);
  EXPECT_EQ(interrupt_request(), EINTR);
}

// The kernel turns the error of the second request into a short count.
class SplitWriteTest : public RequestTableTest {
 protected:
  // All parts fit the first block. The attempt with the unknown outcome could lose an allocation.
  static constexpr uint64_t kPartBytes = 512;
  static constexpr uint64_t kSplitOffset = 3 + kPartBytes;

  void fail_second_part(int open_flags) {
    ASSERT_EQ(write_file(handle_id_, 3, Bytes(kPartBytes, 'a'), open_flags), 0);
    Call& write = start_call(server_.files, &FileService::write_file, handle_id_, kSplitOffset,
                             second_part_, open_flags);
    delay_outcomes();
    write.is_interrupted = true;
    run_for(6s);
    cluster_.delays_outcomes = false;
    ASSERT_EQ(get_error_number(wait_for_reply(write)), EIO);
    run_for(1s);
    ASSERT_EQ(get_stored_size(), kSplitOffset + kPartBytes);
  }
  uint64_t get_stored_size() { return run_task(fs_->get_attributes(file_)).size; }
  int append_bytes(HandleId handle_id, const Bytes& data) {
    return write_file(handle_id, get_stored_size(), data, O_APPEND);
  }

  Bytes second_part_ = Bytes(kPartBytes, 'b');
};

TEST_F(SplitWriteTest, TheRepetitionGetsTheErrorAlthoughAnotherWritePrecedesIt) {
  fail_second_part(O_APPEND);
  EXPECT_EQ(append_bytes(handle_id_, "c"), 0);
  const HandleId other_id = open_file(node_id_, O_WRONLY);
  EXPECT_EQ(append_bytes(other_id, second_part_), EIO);
  caller_.thread_id = 1;
  EXPECT_EQ(append_bytes(handle_id_, second_part_), EIO);
  caller_.thread_id = kUnknownThreadId;
  EXPECT_EQ(append_bytes(other_id, "b"), 0);
  EXPECT_EQ(append_bytes(handle_id_, second_part_), EIO);
  EXPECT_EQ(get_stored_size(), kSplitOffset + kPartBytes + 2);
  EXPECT_EQ(append_bytes(handle_id_, second_part_), 0);
}

TEST_F(SplitWriteTest, AShorterRepetitionWithRwfAppendGetsTheError) {
  fail_second_part(0);
  EXPECT_EQ(write_file(handle_id_, get_stored_size(), "b"), EIO);
}

TEST_F(SplitWriteTest, EachCloseReportsTheErrorUntilAnFsyncHas) {
  fail_second_part(O_APPEND);
  for (const int expected : {EIO, 0}) {
    EXPECT_EQ(get_error_number(run_call(server_.files, &FileService::flush_file, handle_id_, 1)),
              expected);
    EXPECT_EQ(get_error_number(run_call(server_.files, &FileService::sync_file, handle_id_)),
              expected);
  }
}

TEST_F(SplitWriteTest, APartThatWasNotStoredCanBeRepeated) {
  ASSERT_EQ(append_bytes(handle_id_, Bytes(kPartBytes, 'a')), 0);
  options_.timeout = 1s;
  cluster_.stopped_node_ids = {file_.get_node_id()};
  const Call& write = start_call(server_.files, &FileService::write_file, handle_id_, kSplitOffset,
                                 second_part_, O_APPEND);
  run_for(2s);
  cluster_.stopped_node_ids.clear();
  ASSERT_EQ(get_error_number(wait_for_reply(write)), EIO);
  EXPECT_EQ(append_bytes(handle_id_, second_part_), 0);
  EXPECT_EQ(get_stored_size(), kSplitOffset + kPartBytes);
}

}  // namespace
}  // namespace minitx::mount
