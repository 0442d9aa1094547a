#include "replica/primary/follower_notes.h"

#include "replica/rig.h"

namespace tidemark {
namespace {

using Notes = Rig;

TEST_F(Notes, CoverTheFollowersLastHeardFromAcrossARestart) {
  constexpr uint64_t kCovered = 16'384;
  head.disk.make_directory("/notes");
  FollowerNotes notes(head.environment, "/notes");
  const auto hear = [&](uint64_t id) {
    notes.note("ship", {.follower_id = id, .held = {.version = id}});
    world.scheduler.run_for(1ms);
  };
  for (uint64_t id = 1; id <= kCovered; ++id) hear(id);
  hear(1);
  hear(kCovered + 1);
  notes.save();

  FollowerNotes reopened(head.environment, "/notes");
  EXPECT_EQ(reopened.all().size(), kCovered);
  EXPECT_TRUE(reopened.find({.follower_id = 1}));
  EXPECT_FALSE(reopened.find({.follower_id = 2}));
  EXPECT_TRUE(reopened.find({.follower_id = kCovered + 1}));
}

TEST_F(Notes, KeepTheirTagsOnTheWayToAnotherMember) {
  FollowerNotes notes(head.environment, "/notes");
  notes.note("ship", {.follower_id = 1, .held = {.version = 1}, .tag = UINT32_MAX});
  FollowerNotes copy(head.environment, "/notes");
  copy.merge(notes.encode());
  EXPECT_EQ(copy.all().at(0).tag, UINT32_MAX);
}

}  // namespace
}  // namespace tidemark
