// The benchmark's verdicts are only worth something if it can tell wrong from right, and late from in step.
#include <gtest/gtest.h>

#include "bench/lag_record.h"
#include "bench/reader.h"

namespace tidemark::bench {
namespace {

class LedgerTest : public testing::Test {
 protected:
  Ledger::Ticket put(Bytes key, Bytes value) {
    workload::Batch batch;
    batch.put(key, value);
    return ledger_.note(batch);
  }
  // Whether the ledger accepts this answer for the first key written.
  bool accepts(int64_t version, std::optional<Bytes> value) {
    const uint64_t before = ledger_.judge().wrong;
    ledger_.submit("node", {{0, static_cast<uint64_t>(version), Ledger::fingerprint(value)}});
    return ledger_.judge().wrong == before;
  }

  Ledger ledger_{1};
};

TEST_F(LedgerTest, ASavedLedgerKnowsWhatWasAcknowledged) {
  Ledger earlier(1);
  workload::Batch batch;
  batch.put("k", "old");
  earlier.acknowledge(earlier.note(batch), 5);
  batch.erase_range("a", "z");
  earlier.acknowledge(earlier.note(batch), 7);
  batch.put("k", "never sent");
  earlier.note(batch);
  std::string saved;
  earlier.save(saved);
  ByteReader reader(saved);
  ledger_.restore(reader);

  EXPECT_TRUE(accepts(6, "old"));
  EXPECT_FALSE(accepts(7, "old"));
  EXPECT_TRUE(accepts(100, std::nullopt));
}

TEST_F(LedgerTest, AnAnswerMustMatchTheVersionReported) {
  ledger_.acknowledge(put("k", "old"), 5);
  ledger_.acknowledge(put("k", "new"), 9);
  EXPECT_TRUE(accepts(4, std::nullopt));
  EXPECT_TRUE(accepts(8, "old"));
  EXPECT_TRUE(accepts(9, "new"));
  EXPECT_FALSE(accepts(8, "new"));
  EXPECT_FALSE(accepts(9, "old"));
  EXPECT_FALSE(accepts(5, std::nullopt));
}

TEST_F(LedgerTest, VersionsDecideTheOrderAndUnsentCommitsDoNotCount) {
  const auto first = put("k", "sent first");
  ledger_.acknowledge(put("k", "sent second"), 1);
  ledger_.acknowledge(first, 2);
  put("k", "never sent");
  EXPECT_TRUE(accepts(3, "sent first"));
  EXPECT_FALSE(accepts(3, "never sent"));
}

TEST_F(LedgerTest, ARangeDeleteRemovesEarlierWritesWithinItsBounds) {
  ledger_.acknowledge(put("k", "old"), 1);
  workload::Batch batch;
  batch.erase_range("a", "k");
  ledger_.acknowledge(ledger_.note(batch), 2);
  batch.erase_range("k", "");
  ledger_.acknowledge(ledger_.note(batch), 3);
  batch.put("k", "new");
  ledger_.acknowledge(ledger_.note(batch), 4);
  EXPECT_TRUE(accepts(2, "old"));
  EXPECT_FALSE(accepts(3, "old"));
  EXPECT_TRUE(accepts(4, "new"));
}

TEST_F(LedgerTest, AStepBackwardIsWrong) {
  AnswerLog answers("node", ledger_);
  answers.add_version(10);
  answers.add_version(10);
  EXPECT_EQ(ledger_.judge().wrong, 0);
  answers.add_version(9);
  EXPECT_EQ(ledger_.judge().wrong, 1);
}

TEST_F(LedgerTest, VersionsOfAnEarlierRunAreNotJudged) {
  ledger_.begin_at(5);
  ledger_.acknowledge(put("k", "old"), 5);
  EXPECT_TRUE(accepts(4, "old"));
  EXPECT_FALSE(accepts(5, std::nullopt));
  EXPECT_EQ(ledger_.judge().too_old, 1);
  EXPECT_EQ(ledger_.judge().checked, 1);
}

LagRecord record_of(std::initializer_list<double> seen) {
  LagRecord record(0, 1);
  for (const double time : seen) record.see_next_tick(time);
  return record;
}

TEST(LagRecord, AStallCountsForEveryTickThatItCovers) {
  const Histogram lags = record_of({0.1}).lags(0, 10, 10);
  EXPECT_EQ(lags.count(), 10);
  EXPECT_EQ(lags.max(), 9);
}

TEST(LagRecord, InStepStartsAfterTheLastLateTick) {
  EXPECT_EQ(record_of({3.5, 3.5, 3.5, 3.5, 4.1, 5.1}).in_step_since(2, 6, 6), 3.5);
  EXPECT_EQ(record_of({3.5, 3.5, 3.5, 3.5, 6.5, 6.5, 6.5}).in_step_since(2, 7, 7), 6.5);
}

TEST(LagRecord, TheFirstLateTickMayNotHaveBeenSeenYet) {
  EXPECT_EQ(record_of({0.1, 1.1, 4.5, 4.5}).first_late(0, 4, 5), 2);
  EXPECT_EQ(record_of({0.1}).first_late(0, 4, 4), 1);
  EXPECT_EQ(record_of({0.1}).first_late(0, 2, 2), std::nullopt);
}

TEST(LagRecord, AFollowerThatIsBehindIsNotInStep) {
  EXPECT_EQ(record_of({0.1}).in_step_since(2, 2.5, 2.5), std::nullopt);
  EXPECT_EQ(record_of({0.1, 1.1, 2.1}).in_step_since(2, 6, 6), std::nullopt);
}

TEST(Histogram, QuantilesAreWithinOnePercentAndNeverLow) {
  Histogram all;
  for (int milliseconds = 1; milliseconds <= 1000; ++milliseconds) {
    Histogram one;
    one.add(milliseconds / 1e3);
    all.merge(one);
  }
  EXPECT_GE(all.quantile(0.99), 0.990);
  EXPECT_LE(all.quantile(0.99), 0.990 * 1.011);
  EXPECT_EQ(all.quantile(1), 1.0);
}

}  // namespace
}  // namespace tidemark::bench
