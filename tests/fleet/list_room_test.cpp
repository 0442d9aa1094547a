#include "fleet/source/list_room.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

class FullList : public testing::Test {
 protected:
  uint64_t add(std::string_view token, uint64_t link, KnownFollower follower = {}) {
    const uint64_t id = follower.serial = ++list.revision.serial;
    list.followers[id] = std::move(follower);
    room.note_reporter(id, token, link);
    return id;
  }
  uint64_t drop() {
    const uint64_t id = room.next(list);
    list.followers.erase(id);
    room.erase(id);
    return id;
  }

  FollowerList list;
  ListRoom room;
};

TEST_F(FullList, DropsThoseLongestAway) {
  const uint64_t here = add("join", 1);
  const uint64_t long_away = add("join", 1, {.away = true});
  const uint64_t away = add("join", 1, {.away = true});
  for (const uint64_t id : {long_away, away, here}) EXPECT_EQ(drop(), id);
}

TEST_F(FullList, AFloodDisplacesOnlyItsOwnRows) {
  for (uint64_t ship = 0; ship < 100; ++ship) add("join", 1 + ship % 10, {.away = true});
  for (uint64_t ghost = 0; ghost < 5000; ++ghost) {
    if (list.followers.size() >= 1000) {
      ASSERT_GT(drop(), 100);
    }
    // One link with the ships' token, and many links with another.
    ghost % 2 == 0 ? add("join", 11) : add("other", 100 + ghost);
  }
}

}  // namespace
}  // namespace tidemark
