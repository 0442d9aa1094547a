// The policy for the disk's room, from its facts alone.
#include "store/room_policy.h"

#include <gtest/gtest.h>

#include "support/seeded_random.h"

namespace tidemark {
namespace {

using Wishes = std::vector<RoomWish>;

RoomFacts short_disk(RoomWish wish) {
  return {.disk = {.file_system = 400},
          .largest_checkpoint = 1000,
          .entries = 100,
          .spools = 200,
          .holds = 300,
          .charged_to_holds = 300,
          .wish = wish};
}

bool is_majority(const std::vector<bool>& chosen) {
  return 2 * std::ranges::count(chosen, true) > std::ssize(chosen);
}

TEST(RoomPolicy, AChangeThatFreesMoreNeedsLess) {
  using enum StoreRoom::Use;
  StoreRoom room{
      .page_bytes = 4096, .segment_bytes = 1 << 20, .saved_pages = 100'000, .saved_bytes = 400 << 20};
  EXPECT_EQ(room.use_of(true, true, 50'000), kAdds);
  EXPECT_EQ(room.use_of(false, true, 10), kDeletes);
  EXPECT_EQ(room.use_of(false, true, 1000), kFreesMuch);
  EXPECT_GT(room.reserve(kAdds), room.reserve(kDeletes) + room.saved_bytes / 25);
  EXPECT_GT(room.reserve(kDeletes), room.reserve(kFreesMuch));
  room.bytes = room.needed_by(kAdds, 100, 5);
  EXPECT_TRUE(room.admits(kAdds, 100, 5));
  EXPECT_FALSE(room.admits(kAdds, 101, 5));
  room.bytes = room.reserve(kDeletes);
  EXPECT_GT(room.pages_for_cleaner(0) * room.page_bytes, 2 * room.segment_bytes);
}

TEST(RoomPolicy, EntriesAndSpoolsGiveWayBeforeHolds) {
  const RoomShares idle = share_room(short_disk({}));
  EXPECT_EQ(idle.entries, 100);
  EXPECT_EQ(idle.spools, 300);
  const RoomShares waiting = share_room(short_disk({650}));
  EXPECT_EQ(waiting.entries, 0);
  EXPECT_EQ(waiting.spools, 0);
  EXPECT_EQ(waiting.asked_of_holds, 0);
  EXPECT_EQ(waiting.holds, idle.holds);
}

TEST(RoomPolicy, HoldsAreAskedOnlyForWhatTheyAloneCanGive) {
  EXPECT_EQ(share_room(short_disk({400, true})).asked_of_holds, 0);
  EXPECT_EQ(share_room(short_disk({700, true})).asked_of_holds, 300);
  EXPECT_EQ(share_room(short_disk({701, true})).asked_of_holds, 0);
}

TEST(RoomPolicy, NothingGivesWayToAHopelessChange) {
  const RoomShares idle = share_room(short_disk({}));
  const RoomShares waiting = share_room(short_disk({1001, true}));
  EXPECT_EQ(std::tie(waiting.entries, waiting.spools, waiting.holds, waiting.asked_of_holds),
            std::tie(idle.entries, idle.spools, idle.holds, idle.asked_of_holds));
}

TEST(RoomPolicy, ADiskThatCannotSayIsFullOnlyWhileAFailedWriteWaits) {
  for (const auto answer : {std::optional<uint64_t>(), std::optional(UINT64_MAX)}) {
    RoomFacts facts = short_disk({250, true});
    facts.disk = {.file_system = answer, .free_segments = 5000};
    const auto is_ample = [&] {
      const RoomShares shares = share_room(facts);
      return std::min({shares.entries, shares.spools, shares.holds, shares.offer.free}) > uint64_t{1} << 50 &&
             shares.asked_of_holds == 0;
    };
    EXPECT_TRUE(is_ample());
    facts.disk.write_failed = true;
    EXPECT_EQ(share_room(facts).asked_of_holds, 250);
    EXPECT_EQ(share_room(facts).spools, 0);
    facts.wish = {};
    EXPECT_TRUE(is_ample());
  }
}

TEST(RoomPolicy, EndsTheFewestPromisesThatSuffice) {
  const std::vector<HeldSpan> spans{{1, 1, 10}, {2, 3, 100}, {3, 3, 20}, {4, 4, 20}};
  const std::vector<Version> all{1, 2, 3, 4};
  EXPECT_EQ(holds_to_end(spans, all, 10), (HeldSpan{1, 1, 10}));
  EXPECT_EQ(holds_to_end(spans, all, 11), (HeldSpan{3, 3, 20}));
  EXPECT_EQ(holds_to_end(spans, all, 50).value_or(HeldSpan()).oldest, 2);
  EXPECT_EQ(holds_to_end(spans, all, 150), (HeldSpan{1, 4, 150}));
  EXPECT_EQ(holds_to_end(spans, all, 151), std::nullopt);
  EXPECT_EQ(holds_to_end(spans, std::span(all).first(3), 10), (HeldSpan{4, 4, 20}))
      << "a transfer goes first";
}

TEST(RoomPolicy, AGroupAsksTheCheapestMajorityThatFits) {
  const RoomWish wish{70, true};
  const auto ask = [&](const std::vector<RoomOffer>& members) {
    return wishes_for_group(members, wish, is_majority);
  };
  EXPECT_EQ(ask({{900}, {60}, {50, 0, 30}}), (Wishes{wish, {}, wish}));
  EXPECT_EQ(ask({{900}, {50, 0, 30}, {50, 0, 30}}), (Wishes{wish, wish, {}}));
  EXPECT_EQ(ask({{900}, {60, 0, 30}, {50, 20}}), (Wishes{{70}, {}, {70}}));
  EXPECT_EQ(ask({{50, 0, 30}, {60}, {60}}), Wishes());
  EXPECT_EQ(ask({{60}, {50, 0, 30}, {900}}), Wishes());
  EXPECT_EQ(ask({{50, 0, 30}, {60, 10}}), (Wishes{{70}, {70}})) << "a pair's other half may yet fall short";
}

TEST(RoomPolicy, WheneverAMembersHoldsEndAMajorityFits) {
  SeededRandom random(1);
  int endings = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::vector<RoomOffer> members(1 + random.next() % 5);
    for (RoomOffer& member : members) member = {random.next() % 120, random.next() % 30, random.next() % 60};
    const Wishes wishes = wishes_for_group(members, {100, true}, is_majority);
    std::vector<bool> fits;
    uint64_t ended = 0;
    for (size_t i = 0; i < wishes.size(); ++i) {
      const auto& [free, spare, held] = members[i];
      const uint64_t freed =
          share_room({.disk = {free}, .entries = spare, .holds = held, .wish = wishes[i]}).asked_of_holds;
      ended += freed;
      fits.push_back(free + freed >= 100);
    }
    if (ended == 0) continue;
    ++endings;
    ASSERT_TRUE(fits.front() && is_majority(fits)) << round;
  }
  EXPECT_GT(endings, 1000);
}

}  // namespace
}  // namespace tidemark
