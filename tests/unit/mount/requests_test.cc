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

}  // namespace
}  // namespace minitx::mount
