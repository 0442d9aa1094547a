// Members that have lost commit ids.
#include "group/codec.h"
#include "group/messages.h"
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

class GroupIds : public Group {
 protected:
  GroupIds() { settings.followers = 0; }

  static Commit named(std::string_view id, Version since = 1) {
    Commit commit;
    commit.set_id(id);
    commit.set_since(since);
    commit.put("once", "");
    return commit;
  }
  // As a client does.
  Version send_until_answered(Region& region, const Commit& commit) {
    for (int tries = 0; tries < 300; ++tries, region.run_for(50ms)) {
      Machine* primary = region.primary();
      if (primary == nullptr) continue;
      if (const CommitResult result = send(*primary, commit); !result.error) return result.version;
    }
    return 0;
  }
  static void rot_ids(Machine& machine) {
    for (const Path& file : machine.disk.files(kDataDirectory)) {
      if (file.stem() != "ids") continue;
      const uint64_t size = machine.disk.open(file, Open::kRead)->size();
      for (uint64_t at = 100; at < size; at += 3) machine.disk.rot(file, at);
    }
    machine.disk.evict_cache();
  }
  // Its header is left as by a checkpoint that had no room for the ids so far.
  void stop_on_a_short_disk(Region& region, Machine& machine) {
    const Version version = send_until_answered(region, Commit());
    region.run_for(1s);
    region.stop(machine, Stop::kClean);
    Store store(machine.environment(), kDataDirectory, settings.store);
    store.ids().forget();
    store.ids().adopt({}, version);
    store.checkpoint();
  }
  Version begin_with_ids(Region& region) {
    region.converge();
    const Version version = send(*region.primary(), named("once")).version;
    for (int each = 0; each < 400; ++each) send(*region.primary(), named(std::to_string(each)));
    region.run_for(1s);
    return version;
  }
  // The primary is down, and the others have lost the id.
  Version leave_it_to_one(Region& region, Machine& old) {
    const Version version = begin_with_ids(region);
    for (Machine* standby : region.standbys()) {
      region.stop(*standby, Stop::kClean);
      rot_ids(*standby);
    }
    region.stop(old, Stop::kKill);
    for (Machine& machine : region.members) {
      if (&machine != &old) region.start(machine);
    }
    order_force(region.members[&old == &region.members[0] ? 1 : 0]);
    region.run_for(15s);
    return version;
  }
};

TEST_F(GroupIds, MembersThatRestartOnShortDisksInTurnKeepThemAll) {
  Region& region = begin();
  const Version version = begin_with_ids(region);
  for (Machine& machine : region.members) {
    stop_on_a_short_disk(region, machine);
    region.start(machine);
    become_whole();
    region.run_for(1s);
  }
  for (Machine& machine : region.members) {
    ASSERT_TRUE(await<std::string>(
        [&](auto done) { region.primary()->node()->switchover(machine.name, std::move(done)); }));
    EXPECT_EQ(send(machine, named("once")).version, version);
  }
}

TEST_F(GroupIds, OneThatWinsAfterAStartOnAShortDiskFirstTakesThoseOfTheOthers) {
  Region& region = begin();
  const Version version = begin_with_ids(region);
  Machine& old = *region.primary();
  Machine& hurt = *region.standbys().front();
  Machine& sound = *region.standbys().back();
  stop_on_a_short_disk(region, hurt);
  region.stop(old, Stop::kKill);
  // Only it can stand.
  region.network.set_tamper([&](const std::string& from, const auto& /*to*/, Message piece) {
    try {
      const auto message = group::decoded<group::GroupMessage>(*piece);
      if (from == sound.name && std::holds_alternative<group::VoteRequest>(message.content))
        return std::vector<Message>();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
    }
    return std::vector{std::move(piece)};
  });
  region.start(hurt);
  order_force(hurt);
  ASSERT_TRUE(region.run_until([&] { return region.primary() == &hurt; }));
  EXPECT_EQ(send_until_answered(region, named("once")), version);
  EXPECT_GT(send_until_answered(region, named("another", send_until_answered(region, Commit()))), version);
  region.network.set_tamper({});
}

TEST_F(GroupIds, AResendIsUnknownUntilTheMemberThatHasItsIdIsBack) {
  for (const bool needs_copy : {false, true}) {
    if (needs_copy)
      settings.group.kept_bytes = settings.group.window_bytes = settings.group.piece_bytes = 2000;
    Region& region = begin();
    Machine& old = *region.primary();
    const Version version = leave_it_to_one(region, old);
    Machine& heir = *region.primary();
    EXPECT_EQ(send(heir, named("once")).error.value_or(Error(Code::kIo, "")).code(), Code::kUnknown);
    for (int each = 0; each < 100; ++each) {
      Commit commit = named(fmt::format("new/{}", each));
      commit.set_since(heir.status().label.version);
      EXPECT_FALSE(send(heir, commit).error);
    }
    // The doubt outlasts a restart.
    region.restart(heir, Stop::kPowerLoss, 10ms);
    region.run_for(5s);
    EXPECT_TRUE(send(*region.primary(), named("once")).error);

    region.start(old);
    EXPECT_EQ(send_until_answered(region, named("once")), version);
    become_whole();
    EXPECT_EQ(old.status().deltas_applied != 0, needs_copy);
    region.run_for(2s);
    region.stop(*region.primary(), Stop::kKill);
    EXPECT_EQ(send_until_answered(region, named("once")), version);
    EXPECT_GT(send_until_answered(region, named("another", send_until_answered(region, Commit()))), version);
  }
}

TEST_F(GroupIds, OnceNoMemberHasThemNothingWaits) {
  for (const bool removed : {false, true}) {
    Region& region = begin();
    Machine& old = *region.primary();
    const Version version = leave_it_to_one(region, old);
    if (removed) {
      EXPECT_TRUE(await<void>(
          [&](auto done) { region.primary()->node()->remove_member(old.name, std::move(done)); }));
    } else {
      old.disk.remove_tree(kDataDirectory);
      region.start(old);
      become_whole();
      region.run_for(2s);
      region.stop(*region.primary(), Stop::kKill);
    }
    EXPECT_GT(send_until_answered(region, named("another", send_until_answered(region, Commit()))), version);
  }
}

}  // namespace
}  // namespace tidemark::sim
