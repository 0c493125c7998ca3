// A read of the data map takes no lock, but needs the confirmation of any other read.
#include "base/data_map.h"

#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class DataMapTest : public TestCluster {
 protected:
  // The client reaches only a deposed primary, and both clocks stood still during the failover.
  TransactionResult read_after_freeze() {
    start_cluster(3);
    increment_counter();
    const Minitransaction map_read = make_data_map_read(0, 1);
    EXPECT_EQ(execute(map_read).reads, std::vector<Bytes>{"\1"});
    for (const TestMachine* machine : {&get_manager(), &get_replica(1), &get_replica(2)}) {
      world_.get_network().partition_hosts(get_replica(0).address, machine->address);
      world_.get_network().partition_hosts(client_process_.get_host_name(), machine->address);
    }
    get_replica(0).process->freeze();
    client_process_.freeze();
    wait_until([&] {
      return get_replica(1).get_status().is_serving || get_replica(2).get_status().is_serving;
    });
    get_replica(0).process->resume();
    client_process_.resume();
    return execute(map_read, {.timeout = 2s});
  }
};

SAFETY_RULE_TEST_F(DataMapTest, ResumedPrimaryAnswersNothing, SafetyRule::kReadConfirmation) {
  EXPECT_FALSE(read_after_freeze().status.ok());
}

}  // namespace
}  // namespace minitx
