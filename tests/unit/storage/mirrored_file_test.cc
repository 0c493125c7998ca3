// A power loss during an update of a mirrored file that already has one bad copy.
#include "storage/mirrored_file.h"

#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

// The parameters are the bad copy, whether it is removed instead of damaged, and the payload size.
class MirroredFileTest : public testing::TestWithParam<std::tuple<const char*, bool, size_t>>,
                         private FailureOnlyStorageHandler {
 protected:
  // Stores `old_payload`, applies the fault, and loses power `delay` after the next store starts.
  void interrupt_update(const Bytes& old_payload, const Bytes& new_payload, Duration delay) {
    const auto [copy_name, is_removed, payload_bytes] = GetParam();
    disk_.restore_snapshot();
    {
      SimulatedProcess process(world_, "host");
      const std::unique_ptr<Disk> mount = disk_.mount(process);
      StorageContext context{{}, *mount, process, *this};
      MirroredFile file(context, "value", {});
      file.store(old_payload);
      world_.run_for(1s);
      if (is_removed) {
        ASSERT_THAT(mount->remove_file(copy_name), IsOk());
        mount->sync_directory([](const Status&) {});
        world_.run_for(1s);
      } else {
        disk_.find_file(copy_name)->flip_bit(payload_bytes, 0);
      }
      file.store(new_payload);
      file.wait_until_durable([this] { is_durable_ = true; });
      world_.run_for(delay);
      process.kill();
    }
    disk_.lose_power(0.5);
  }

  SimulatedWorld world_{1};
  SimulatedDisk disk_{world_, "/data/node"};
  bool is_durable_ = false;

 private:
  void handle_storage_failure(const Status& failure) override {
    ADD_FAILURE() << failure.message();
  }
};

INSTANTIATE_TEST_SUITE_P(Faults, MirroredFileTest,
                         testing::Combine(testing::Values("value.0", "value.1"), testing::Bool(),
                                          testing::Values(3000, 300'000)));

TEST_P(MirroredFileTest, PowerLossLeavesTheOldOrTheNewValue) {
  const Bytes old_payload(std::get<2>(GetParam()), 'a');
  const Bytes new_payload(old_payload.size(), 'b');
  for (Duration delay = 0us; !is_durable_; delay += 50us) {
    ASSERT_LT(delay, 1s);
    ASSERT_NO_FATAL_FAILURE(interrupt_update(old_payload, new_payload, delay));
    SimulatedProcess process(world_, "host");
    const StatusOr<MirroredValue> value = read_mirrored_value(*disk_.mount(process), "value");
    ASSERT_THAT(value.status(), IsOk()) << "delay_us=" << delay / 1us;
    ASSERT_TRUE(value->payload == new_payload || (value->payload == old_payload && !is_durable_));
  }
}

}  // namespace
}  // namespace minitx
