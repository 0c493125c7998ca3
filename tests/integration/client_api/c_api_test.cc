// Runs against the cluster in $MINITX_CLUSTER, through libminitx.so; see test_client_api.py.
#include <gmock/gmock.h>

#include <future>
#include <memory>

#include "minitx/c_packed.h"

namespace {

using testing::HasSubstr;
using Result = std::unique_ptr<minitx_result_t, decltype(&minitx_result_destroy)>;

constexpr uint64_t kTimeoutUs = UINT64_MAX;
constexpr uint64_t kOffset = 8192;

class CApiTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(minitx_client_connect(std::getenv("MINITX_CLUSTER"), kTimeoutUs, &client_, &error_),
              MINITX_OK)
        << error_;
    ASSERT_EQ(minitx_session_create(client_, nullptr, nullptr, nullptr, &session_, &error_),
              MINITX_OK);
    const std::string zeros(64, '\0');
    for (uint32_t node_id = 0; node_id < 3; ++node_id) {
      minitx_transaction_write(transaction_, node_id, kOffset, zeros.data(), nullptr, zeros.size());
    }
    ASSERT_TRUE(minitx_result_is_durable(execute().get()));
  }

  ~CApiTest() override {
    minitx_client_destroy(client_);
    minitx_session_destroy(session_);
    minitx_transaction_destroy(transaction_);
    minitx_free(error_);
  }

  Result execute(int ack = MINITX_ACK_DURABLE) {
    Result result(minitx_session_execute(session_, transaction_, ack, kTimeoutUs),
                  minitx_result_destroy);
    minitx_transaction_clear(transaction_);
    return result;
  }

  std::string read_bytes(uint32_t node_id, size_t length) {
    minitx_transaction_read(transaction_, node_id, kOffset, length);
    const Result result = execute();
    const char* data = minitx_result_get_read(result.get(), 0, &length);
    return {data, length};
  }

  minitx_client_t* client_ = nullptr;
  minitx_session_t* session_ = nullptr;
  minitx_transaction_t* transaction_ = minitx_transaction_create();
  char* error_ = nullptr;
};

TEST_F(CApiTest, EveryItemKindApplies) {
  const minitx_allocation_reference_t reference = {0, 1, 1, 1, 'a', 1};
  minitx_transaction_allocate(transaction_, 0, kOffset, 1, 2);
  minitx_transaction_write_with_references(transaction_, 1, kOffset, "x?", nullptr, 2, &reference,
                                           1);
  minitx_transaction_compare(transaction_, 2, kOffset + 16, "\xF0", "\x0F", 1);
  minitx_transaction_add(transaction_, 2, kOffset, 'A');
  minitx_transaction_maximize(transaction_, 2, kOffset + 8, 'B');
  const Result result = execute();
  ASSERT_TRUE(minitx_result_is_committed(result.get())) << minitx_result_get_message(result.get());
  size_t bit_count = 0;
  const uint64_t* bits = minitx_result_get_allocation(result.get(), 0, &bit_count);
  ASSERT_EQ(bit_count, 2);
  EXPECT_EQ(read_bytes(0, 1), std::string(1, static_cast<char>(1 << bits[0] | 1 << bits[1])));
  EXPECT_EQ(read_bytes(1, 2), std::string({'x', static_cast<char>('a' + bits[1])}));
  EXPECT_EQ(read_bytes(2, 9), std::string("A\0\0\0\0\0\0\0B", 9));
  EXPECT_EQ(minitx_result_get_allocation(result.get(), 1, &bit_count), nullptr);
}

TEST_F(CApiTest, IndirectReadFollowsAPointerOrIsSkipped) {
  minitx_transaction_write(transaction_, 1, kOffset, "\0\x12..xy", nullptr, 6);
  ASSERT_TRUE(minitx_result_is_committed(execute().get()));
  const minitx_read_pointer_t pointer = {0, 1, 0x0f, kOffset, 2};
  const minitx_read_pointer_t null_pointer = {0, 0, 0xff, kOffset, 2};
  minitx_transaction_read(transaction_, 1, kOffset, 2);
  minitx_transaction_read_indirect(transaction_, 1, &null_pointer, 1, 2);
  minitx_transaction_read_indirect(transaction_, 1, &pointer, 1, 2);
  const Result result = execute();
  size_t length = 1;
  ASSERT_NE(minitx_result_get_read(result.get(), 1, &length), nullptr);
  EXPECT_EQ(length, 0);
  const char* data = minitx_result_get_read(result.get(), 2, &length);
  EXPECT_EQ(std::string(data, length), "xy");
}

TEST_F(CApiTest, FailuresNameTheirItems) {
  minitx_transaction_compare(transaction_, 0, kOffset, "", nullptr, 1);
  minitx_transaction_compare(transaction_, 0, kOffset, "x", nullptr, 1);
  uint32_t compare_index = 0;
  size_t length = 0;
  EXPECT_NE(minitx_result_get_failed_compare(execute().get(), 0, &compare_index, &length), nullptr);
  EXPECT_EQ(compare_index, 1);
  minitx_transaction_allocate(transaction_, 0, kOffset, 1, 8);
  ASSERT_TRUE(minitx_result_is_committed(execute().get()));
  minitx_transaction_allocate(transaction_, 0, kOffset, 1, 1);
  minitx_result_get_failed_allocations(execute().get(), &length);
  EXPECT_EQ(length, 1);
}

TEST_F(CApiTest, AsynchronousCallsReachTheirCallbacks) {
  const auto store_code = [](void* promise, const minitx_result_t* result) {
    static_cast<std::promise<minitx_code_t>*>(promise)->set_value(minitx_result_get_code(result));
  };
  std::promise<minitx_code_t> executed;
  std::promise<minitx_code_t> synced;
  minitx_transaction_write(transaction_, 1, kOffset, "async", nullptr, 5);
  ASSERT_EQ(minitx_session_execute_async(session_, transaction_, MINITX_ACK_EARLY, kTimeoutUs,
                                         store_code, &executed, nullptr, &error_),
            MINITX_OK);
  minitx_transaction_clear(transaction_);
  EXPECT_EQ(executed.get_future().get(), MINITX_OK);
  ASSERT_EQ(
      minitx_session_wait_until_durable_async(session_, kTimeoutUs, store_code, &synced, &error_),
      MINITX_OK);
  EXPECT_EQ(synced.get_future().get(), MINITX_OK);
  EXPECT_EQ(read_bytes(1, 5), "async");
  EXPECT_EQ(minitx_session_get_rollback_notice(session_), nullptr);
}

TEST_F(CApiTest, ErrorsHaveACodeAndAMessage) {
  uint64_t size_bytes = 0;
  EXPECT_EQ(minitx_client_get_node_size(client_, 99, &size_bytes, &error_),
            MINITX_INVALID_ARGUMENT);
  EXPECT_THAT(error_, HasSubstr("node_id=99"));
  EXPECT_THAT(minitx_result_get_message(execute(7).get()), HasSubstr("ack=7"));
  minitx_client_close(client_);
  EXPECT_EQ(minitx_session_wait_until_durable(session_, 0, &error_), MINITX_FAILED_PRECONDITION);
  EXPECT_THAT(error_, HasSubstr("closed"));
}

TEST_F(CApiTest, TruncatedPackedRequestIsRejected) {
  // An execute request with a read item of one byte.
  std::string request(10 + 21, '\0');
  request[4] = request[10] = request[23] = 1;
  for (size_t length = 0; length <= request.size(); ++length) {
    minitx_call_t* call = minitx_call_start(session_, request.data(), length, kTimeoutUs);
    // Ten bytes are a well-formed request without items.
    if (length != 10) {
      EXPECT_EQ(call->reply[0], length == request.size() ? MINITX_OK : MINITX_INVALID_ARGUMENT);
    }
    minitx_call_destroy(call);
  }
}

}  // namespace
