#include "minitx/minitransaction.h"

#include <gtest/gtest.h>

namespace minitx {
namespace {

TEST(MinitransactionTest, ArgumentsMayPointIntoTheSameMinitransaction) {
  for (size_t length = 1; length <= 64; ++length) {
    const Bytes data(length, 'd');
    const Bytes mask(length, 'm');
    const AllocationReference reference = {.allocate_index = 7};
    Minitransaction transaction;
    transaction.write(0, 0, data, mask, {&reference, 1});
    const Minitransaction::Item first = transaction.get_items()[0];
    for (NodeId node_id = 1; node_id < 10; ++node_id) {
      transaction.write(node_id, 0, transaction.get_data(first), transaction.get_mask(first),
                        transaction.get_references(first));
      transaction.compare(node_id, 0, transaction.get_data(first), transaction.get_mask(first));
    }
    for (const Minitransaction::Item& item : transaction.get_items()) {
      ASSERT_EQ(transaction.get_data(item), data);
      ASSERT_EQ(transaction.get_mask(item), mask);
      for (const auto& copy : transaction.get_references(item)) ASSERT_EQ(copy.allocate_index, 7);
    }
  }
}

}  // namespace
}  // namespace minitx
