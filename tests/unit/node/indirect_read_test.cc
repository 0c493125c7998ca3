// Indirect read items: their results, their limits, and that resolved ranges obey the protocol.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class IndirectReadTest : public testing::Test {
 protected:
  IndirectReadTest() {
    write_durably(
        Minitransaction().write(0, 0, encode_word(100)).write(0, 100, "old").write(0, 200, "new"));
  }

  static Bytes encode_word(uint64_t value) {
    return {reinterpret_cast<const char*>(&value), sizeof(value)};
  }
  // Follows the pointer at offset 0.
  static Minitransaction make_chain() {
    return Minitransaction().read(0, 0, 8).read_indirect(0, ReadPointer{}, 3);
  }

  void write_durably(const Minitransaction& transaction) {
    ASSERT_EQ(writer_.execute_transaction(transaction), Verdict::kCommitted);
    cluster_.persist_log(0);
  }
  std::vector<Bytes> get_reads(const ScriptedClient::Attempt& attempt) {
    EXPECT_EQ(reader_.get_verdict(attempt, 0), Verdict::kCommitted);
    Reply reply = reader_.get_reply(attempt, 0);
    const VoteSummary vote;
    TransactionResult result;
    EXPECT_TRUE(
        attempt.plan.fill_success({&reply.data, 1}, reply.skipped_reads, {&vote, 1}, result));
    return result.reads;
  }
  std::vector<Bytes> execute_reads(const Minitransaction& transaction) {
    ScriptedClient::Attempt attempt = reader_.create_attempt(transaction);
    reader_.deliver_prepare(attempt, 0);
    return get_reads(attempt);
  }
  // Returns the last result of make_chain, which must wait for the vote of `update`.
  Bytes read_behind_vote(Minitransaction update) {
    ScriptedClient::Attempt vote = writer_.create_attempt(update.write(1, 0, "x"));
    EXPECT_EQ(writer_.deliver_prepare(vote, 0), Verdict::kYes);
    EXPECT_EQ(writer_.deliver_prepare(vote, 1), Verdict::kYes);
    ScriptedClient::Attempt read = reader_.create_attempt(make_chain());
    EXPECT_EQ(reader_.deliver_prepare(read, 0), std::nullopt);
    writer_.deliver_commit(vote, 0);
    return get_reads(read).back();
  }

  ScriptedCluster cluster_{2};
  ScriptedClient writer_{cluster_, 1};
  ScriptedClient reader_{cluster_, 2};
};

TEST_F(IndirectReadTest, FollowsAChainWithMaskBaseAndScale) {
  write_durably(Minitransaction().write(0, 101, "\xf5"));
  const ReadPointer pointer = {
      .read_index = 1, .data_offset = 1, .mask = 0x0f, .base = UINT64_MAX - 49, .scale = 50};
  EXPECT_THAT(execute_reads(make_chain().read_indirect(0, pointer, 3).read(0, 100, 1)),
              ElementsAre(encode_word(100), "o\xf5\x64", "new", "o"));
}

TEST_F(IndirectReadTest, UsesTheFirstPointerThatIsNotNull) {
  const std::array<ReadPointer, 4> pointers = {{{0, 8}, {1, 0}, {.base = 100}, {}}};
  EXPECT_THAT(execute_reads(Minitransaction()
                                .read(0, 0, 16)
                                .read_indirect(0, pointers[0], 8)
                                .read_indirect(0, pointers, 3)),
              ElementsAre(testing::_, "", "new"));
}

TEST_F(IndirectReadTest, SkipsARangeOutsideTheNode) {
  const auto point_to = [](uint64_t offset) { return ReadPointer{.base = offset - 100}; };
  const std::array<ReadPointer, 2> alternatives = {point_to(kScriptedNodeBytes), point_to(200)};
  EXPECT_THAT(execute_reads(Minitransaction()
                                .read(0, 0, 8)
                                .read_indirect(0, point_to(kScriptedNodeBytes - 1), 2)
                                .read_indirect(0, point_to(kScriptedNodeBytes - 2), 2)
                                .read_indirect(0, point_to(UINT64_MAX), 2)
                                .read_indirect(0, alternatives, 3)),
              ElementsAre(encode_word(100), "", Bytes(2, '\0'), "", ""));
}

TEST_F(IndirectReadTest, ReportsEachOfTheMostItems) {
  Minitransaction transaction;
  transaction.read(0, 0, 16);
  std::vector<Bytes> expected = {encode_word(100) + encode_word(0)};
  for (uint32_t index = 0; index < kMaxIndirectReadCount; ++index) {
    transaction.read_indirect(0, ReadPointer{0, index % 2 * 8}, 3);
    expected.emplace_back(index % 2 == 0 ? "old" : "");
  }
  EXPECT_EQ(execute_reads(transaction), expected);
}

TEST_F(IndirectReadTest, WaitsForAVoteOnTheResolvedRange) {
  EXPECT_EQ(read_behind_vote(Minitransaction().write(0, 102, "!")), "ol!");
}

TEST_F(IndirectReadTest, ResolvesAgainAfterAVoteOnThePointer) {
  EXPECT_EQ(read_behind_vote(Minitransaction().write(0, 0, encode_word(200))), "new");
}

TEST_F(IndirectReadTest, DependsOnTheWriterOfTheResolvedRange) {
  ASSERT_EQ(writer_.execute_transaction(Minitransaction().write(0, 102, "!").write(1, 0, "x")),
            Verdict::kCommitted);
  ScriptedClient::Attempt read = reader_.create_attempt(make_chain());
  ASSERT_EQ(reader_.deliver_prepare(read, 0), Verdict::kCommitted);
  EXPECT_GT(find_point_lsn(reader_.get_reply(read, 0).vector, 1),
            cluster_.get_log(1).get_persisted_lsn());
}

TEST_F(IndirectReadTest, NodeRefusesItInAnUpdate) {
  ScriptedClient::Attempt read = reader_.create_attempt(make_chain());
  read.prepare.is_update = true;
  EXPECT_EQ(reader_.deliver_prepare(read, 0), Verdict::kRefused);
}

TEST_F(IndirectReadTest, ClientNamesTheInvalidValue) {
  const std::vector<NodeConfig> nodes(2, {.size_bytes = kScriptedNodeBytes});
  const auto get_error = [&](const Minitransaction& transaction) {
    const Status status = TransactionPlan().assign_transaction(transaction, nodes);
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    return status.message();
  };
  const auto append_pointers = [](const std::vector<ReadPointer>& pointers, uint64_t length = 1) {
    return make_chain().read_indirect(0, pointers, length);
  };
  EXPECT_THAT(get_error(make_chain().add(0, 0, 1)), HasSubstr("item_index=2 kind=add"));
  EXPECT_THAT(get_error(make_chain().read(1, 0, 1)), HasSubstr("node_id=1 first_node_id=0"));
  EXPECT_THAT(get_error(append_pointers({})), HasSubstr("pointer_count=0"));
  EXPECT_THAT(get_error(append_pointers(std::vector<ReadPointer>(17))),
              HasSubstr("pointer_count=17"));
  EXPECT_THAT(get_error(append_pointers({{.read_index = 2}})),
              HasSubstr("read_index=2 earlier_read_count=2"));
  EXPECT_THAT(get_error(append_pointers({{.mask = 0}})), HasSubstr("mask=0"));
  EXPECT_THAT(get_error(append_pointers({{1, 2, 0x100}})),
              HasSubstr("data_offset=2 width=2 read_length=3"));
  EXPECT_THAT(get_error(append_pointers({{0, UINT32_MAX}})), HasSubstr("read_length=8"));
  EXPECT_THAT(get_error(append_pointers({ReadPointer{}}, 0)), HasSubstr("is empty"));
  Minitransaction long_chain = make_chain();
  for (size_t index = 0; index < kMaxIndirectReadCount; ++index)
    long_chain.read_indirect(0, ReadPointer{}, 1);
  EXPECT_THAT(get_error(long_chain), HasSubstr("item_index=65 max_indirect_read_count=64"));
}

}  // namespace
}  // namespace minitx
