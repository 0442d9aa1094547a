#include "replica/rig.h"
#include "store/random_commits.h"
#include "transfer/instruction.h"

namespace tidemark {
namespace {

class FollowerTest : public Rig {
 protected:
  FollowerTest() {
    write(2000);
    join(ship_a);
  }
  static EncodedBody changed(EncodedBody body, const std::function<void(Offer&)>& change) {
    Offer offer = *body.offer;
    change(offer);
    body.offer = std::make_shared<const Offer>(offer);
    return body;
  }
};

TEST_F(FollowerTest, FollowsRandomCommitsThroughLoggedAndStagedBodies) {
  RandomCommits commits(7, {512});
  Model model = head.data();
  for (int round = 0; round < 60; ++round) {
    for (uint64_t left = world.random.skewed(1, 60); left > 0; --left) commit(head, commits.next(model));
    ASSERT_EQ(ship(head, ship_a), Verdict::kApplied);
    world.scheduler.run_for(2s);
    if (world.random.chance(0.3)) {
      ship_a.lose_power();
      start_follower(ship_a);
      world.scheduler.run_for(2s);
    }
    ASSERT_EQ(ship_a.data(), model);
  }
  expect_sound(ship_a);
}

TEST_F(FollowerTest, SharesOneSyncAmongQueuedStepsAndTellsOutcomesOnlyOnceTheyAreShown) {
  std::vector<EncodedBody> steps;
  Want next = want(ship_a);
  for (int i = 0; i < 10; ++i) {
    write();
    steps.push_back(body_for(next, head));
    next = {steps.back().offer->target, Floors(steps.back().offer->target.version())};
  }
  int published = 0;
  int told = 0;
  ship_a.follower->on_sealed([&](auto) { ++published; });
  for (const EncodedBody& step : steps) {
    ship_a.follower->receive(step.offer, 0, {step.chunks[0]}, [&](const Outcome& outcome) {
      EXPECT_EQ(outcome.verdict, Verdict::kApplied);
      EXPECT_GE(ship_a.shown().version, steps[told++].offer->target.version());
    });
  }
  world.scheduler.run_for(1s);
  EXPECT_EQ(told, 10);
  EXPECT_EQ(published, 1);
}

TEST_F(FollowerTest, CountsNoBodyAheadOfItsVersion) {
  const NodeStatus before = ship_a.node().status();
  write();
  int syncs = 0;
  ship_a.disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind != DiskOperation::Kind::kSync) return DiskFault::kNone;
    const NodeStatus status = ship_a.node().status();
    if (status.label.version == before.label.version) {
      ++syncs;
      EXPECT_EQ(status.deltas_applied, before.deltas_applied);
    }
    return DiskFault::kNone;
  });
  EXPECT_EQ(ship(head, ship_a), Verdict::kApplied);
  ship_a.disk.set_fault_hook({});
  EXPECT_GT(syncs, 0);
  EXPECT_EQ(ship_a.node().status().deltas_applied, before.deltas_applied + 1);
}

TEST_F(FollowerTest, StagesNoMorePagesThanWereSignedFor) {
  start_follower(ship_b);
  const EncodedBody honest = body_for(want(ship_b), head);
  const uint64_t signed_bytes = honest.offer->target.header.most_pages * 512;
  write(20'000);
  const EncodedBody junk{honest.offer, body_for(want(ship_b), head).chunks};
  const auto staged_bytes = [&] { return ship_b.disk.open("/m/db/data", Open::kRead)->size(); };

  EXPECT_EQ(send(ship_b, junk, 0, junk.chunks.size() - 1), Verdict::kBadBody);
  EXPECT_LE(staged_bytes(), 1.1 * signed_bytes);

  // Nor by starting one body after another, each on the parts of the last.
  const EncodedBody further = changed(junk, [](Offer& offer) { offer.builds_on_partial = true; });
  ASSERT_EQ(send(ship_b, junk, 0, honest.chunks.size() / 2), Verdict::kTaken);
  for (int bodies = 0; bodies < 20; ++bodies) {
    send(ship_b, further, 0, honest.chunks.size() / 2);
    EXPECT_LE(staged_bytes(), 1.1 * signed_bytes);
  }
  EXPECT_EQ(send(ship_b, honest), Verdict::kApplied);
}

TEST_F(FollowerTest, RefusesWhatIsNotProvenAndStaysAsItWas) {
  for (const int keys : {1, 2000}) {
    const Model before = ship_a.data();
    write(keys);
    const EncodedBody good = body_for(want(ship_a), head);
    write(keys);
    const EncodedBody later = body_for(want(ship_a), head);
    EXPECT_EQ(send(ship_a, changed(good, [](Offer& o) { ++o.base.epoch; })), Verdict::kWrongBase);
    EXPECT_EQ(send(ship_a, changed(good, [](Offer& o) { o.builds_on_partial = true; })), Verdict::kWrongBase);
    EXPECT_EQ(send(ship_a, changed(good, [](Offer& o) { ++o.target.header.root_hash[0]; })),
              Verdict::kBadHeader);
    EXPECT_EQ(send(ship_a, changed(good, [](Offer& o) { ++o.target.header.database[0]; })),
              Verdict::kOtherDatabase);
    EXPECT_EQ(send(ship_a, {good.offer, later.chunks}), Verdict::kBadBody);
    EXPECT_EQ(send(ship_a, {good.offer, {"garbage"}}), Verdict::kBadBody);
    EXPECT_EQ(ship_a.data(), before);
    EXPECT_FALSE(want(ship_a).partial);
    EXPECT_EQ(send(ship_a, later), Verdict::kApplied);
    EXPECT_EQ(send(ship_a, good), Verdict::kDuplicate);
    EXPECT_EQ(send(ship_a, later), Verdict::kDuplicate);
  }
  EXPECT_EQ(ship_a.node().status().transfers_refused, 12);
  EXPECT_EQ(ship_a.data(), head.data());
  expect_sound(ship_a);
}

TEST_F(FollowerTest, RefusesARootThatIsBornAfterItsVersion) {
  write();
  EncodedBody body = body_for(want(ship_a), head);
  ASSERT_EQ(body.chunks.size(), 1U);
  ChunkParts parts = ChunkParts::split(body.chunks[0]);
  const std::string ops = std::string(parts.sections[kOps].substr(0, parts.sections[kOps].size() - 1)) +
                          static_cast<char>(Op::kCloseAged);
  const std::string numbers = std::string(parts.sections[kNumbers]) + '\0';
  parts.sections[kOps] = ops;
  parts.sections[kNumbers] = numbers;
  const std::string honest = parts.join();
  ++parts.header.target;
  EXPECT_EQ(send(ship_a, {body.offer, {parts.join()}}), Verdict::kBadBody);
  EXPECT_EQ(send(ship_a, {body.offer, {honest}}), Verdict::kApplied);
}

TEST_F(FollowerTest, IsAtTheOldVersionOrTheNewAfterPowerLossAtEveryWrite) {
  for (const int keys : {3, 600}) {
    for (uint64_t changes = 0;; ++changes) {
      const Model before = ship_a.data();
      write(keys);
      ship_a.disk.fault_after(changes, DiskFault::kHalt);
      ship(head, ship_a);
      const bool struck = ship_a.disk.halted();
      const Version shown = ship_a.shown().version;
      ship_a.lose_power();
      expect_sound(ship_a);
      start_follower(ship_a);
      world.scheduler.run_for(2s);
      ASSERT_GE(ship_a.shown().version, shown);
      ASSERT_EQ(ship_a.data(), ship_a.shown().version == head.shown().version ? head.data() : before);
      ship(head, ship_a);
      ASSERT_EQ(ship_a.data(), head.data());
      if (!struck) break;
    }
  }
}

TEST_F(FollowerTest, ResumesTheSameBodyAfterPowerLoss) {
  write(2000);
  const EncodedBody body = body_for(want(ship_a), head);
  const size_t half = body.chunks.size() / 2;
  ASSERT_EQ(send(ship_a, body, 0, half), Verdict::kTaken);
  EXPECT_EQ(send(ship_a, body, half + 1), Verdict::kSkipped);
  ship_a.lose_power();
  start_follower(ship_a);
  const Partial partial = want(ship_a).partial.value();
  EXPECT_GE(partial.chunks, half - 2);
  EXPECT_EQ(send(ship_a, {std::make_shared<const Offer>(partial.offer), body.chunks}, partial.chunks),
            Verdict::kApplied);
  vouch(head, ship_a);
  EXPECT_EQ(ship_a.data(), head.data());
  expect_sound(ship_a);
}

TEST_F(FollowerTest, SavesLessOftenWhileChunksWaitAndAgainOnceNoneDoes) {
  write(2000);
  const EncodedBody body = body_for(want(ship_a), head);
  const size_t queued = std::min<size_t>(body.chunks.size() - 1, 20);
  ASSERT_GT(queued, 10);
  std::vector<bool> saved;
  for (size_t index = 0; index < queued; ++index) {
    ship_a.follower->receive(body.offer, index, {body.chunks[index]},
                             [&](const Outcome& outcome) { saved.push_back(outcome.saved); });
  }
  EXPECT_EQ(want(ship_a).partial.value().chunks, queued);
  ASSERT_EQ(saved.size(), queued);
  EXPECT_EQ(std::ranges::count(saved, true), 1);
  EXPECT_TRUE(saved.back());
  EXPECT_EQ(send(ship_a, body, queued), Verdict::kApplied);
  EXPECT_EQ(ship_a.data(), head.data());
  expect_sound(ship_a);
}

TEST_F(FollowerTest, BuildsOnPartOfASnapshotTowardANewerTarget) {
  start_follower(ship_b);
  const EncodedBody first = body_for(want(ship_b), head);
  ASSERT_EQ(send(ship_b, first, 0, first.chunks.size() * 3 / 4), Verdict::kTaken);
  write(5);
  const EncodedBody rest = body_for(want(ship_b), head);
  EXPECT_LT(rest.chunks.size(), first.chunks.size() / 2);
  EXPECT_EQ(send(ship_b, rest), Verdict::kApplied);
  vouch(head, ship_b);
  EXPECT_EQ(ship_b.data(), head.data());
  expect_sound(ship_b);
}

TEST_F(FollowerTest, KeepsWhatCameBeforeABadChunkWhereverItIs) {
  for (const size_t quarters : {2, 4}) {
    write(2000);
    EncodedBody body = body_for(want(ship_a), head);
    std::string& chunk = body.chunks[(body.chunks.size() - 1) * quarters / 4];
    chunk.back() ^= 1;
    ASSERT_EQ(send(ship_a, body), Verdict::kBadBody);
    const EncodedBody rest = body_for(want(ship_a), head);
    EXPECT_LE(rest.chunks.size(), body.chunks.size() * (4 - quarters) / 4 + 2);
    EXPECT_EQ(send(ship_a, rest), Verdict::kApplied);
    EXPECT_EQ(ship_a.data(), head.data());
  }
  expect_sound(ship_a);
}

TEST_F(FollowerTest, GivesUpStagedPagesThatASecondBodyDoesNotFit) {
  write(2000);
  const EncodedBody good = body_for(want(ship_a), head);
  // Sound chunks, but of a tree that the offer does not name.
  write(2000);
  const OfferPtr later = body_for(want(ship_a), head).offer;
  ASSERT_EQ(send(ship_a, {later, good.chunks}), Verdict::kBadBody);
  EXPECT_EQ(ship(head, ship_a), Verdict::kBadBody);
  EXPECT_FALSE(want(ship_a).partial);
  EXPECT_EQ(ship(head, ship_a), Verdict::kApplied);
  EXPECT_EQ(ship_a.data(), head.data());
}

TEST_F(FollowerTest, KeepsTheFirstChunksOfABodyThatIsStillSmall) {
  ship_a.stop();
  ship_a.options.tuning.step_bytes = ship_a.options.tuning.save_bytes = 1 << 30;
  ship_a.options.tuning.step_pages = 1 << 20;
  start_follower(ship_a);
  write(2000);
  const EncodedBody body = body_for(want(ship_a), head);
  ASSERT_EQ(send(ship_a, body, 0, body.chunks.size() - 2), Verdict::kTaken);
  want(ship_a);
  ship_a.lose_power();
  start_follower(ship_a);
  write();
  const EncodedBody rest = body_for(want(ship_a), head);
  EXPECT_LE(rest.chunks.size(), 3U);
  EXPECT_EQ(send(ship_a, rest), Verdict::kApplied);
}

TEST_F(FollowerTest, ServesItsBaseOnAFullDiskAndGoesOnByItself) {
  for (const int keys : {100, 6000}) {
    ship_a.stop();
    start_follower(ship_a);
    vouch(head, ship_a);
    const Model before = ship_a.data();
    write(keys);
    ship_a.disk.set_capacity(ship_a.disk.bytes_in_use());
    EXPECT_EQ(ship(head, ship_a), Verdict::kNoSpace);
    world.scheduler.run_for(5s);
    EXPECT_EQ(ship_a.node().status().state, NodeState::kNoSpace);
    EXPECT_GT(ship_a.node().status().needed_disk_bytes, 0);
    EXPECT_EQ(ship_a.data(), before);

    ship_a.disk.set_capacity(1 << 30);
    world.scheduler.run_for(1s);
    EXPECT_EQ(ship_a.node().status().state, NodeState::kServing);
    ship(head, ship_a);
    EXPECT_EQ(ship_a.data(), head.data());
  }
  expect_sound(ship_a);
}

TEST_F(FollowerTest, HasItsIdThoughItCannotWriteTheWitnessAtItsStart) {
  const uint64_t id = ship_a.follower->progress().follower_id;
  ship_a.stop();
  ship_a.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool slot = operation.kind == DiskOperation::Kind::kWrite && operation.size == 512 &&
                      operation.path.ends_with(".witness");
    return slot ? DiskFault::kFull : DiskFault::kNone;
  });
  start_follower(ship_a);
  EXPECT_EQ(ship_a.node().status().state, NodeState::kNoSpace);
  EXPECT_EQ(ship_a.follower->progress().follower_id, id);
}

TEST_F(FollowerTest, ReportsTheRoomThatTheWholeBodyNeeds) {
  write(30'000, Values::kNoise);
  start_follower(ship_b);
  ship_b.disk.set_capacity(500 << 10);
  ASSERT_EQ(ship(head, ship_b), Verdict::kNoSpace);
  const auto reported = static_cast<double>(ship_b.node().status().needed_disk_bytes);
  ship_b.disk.set_capacity(1 << 30);
  world.scheduler.run_for(1s);
  ASSERT_EQ(ship(head, ship_b), Verdict::kApplied);
  const auto missing = static_cast<double>(ship_b.disk.bytes_in_use() - (500 << 10));
  EXPECT_NEAR(reported / missing, 1, 0.5);
}

TEST_F(FollowerTest, ShowsNothingThatItsWitnessCouldNotRecord) {
  for (const int keys : {1, 2000}) {
    const Version before = ship_a.shown().version;
    write(keys);
    ship_a.disk.set_fault_hook([](const DiskOperation& operation) {
      return operation.path.ends_with(".witness") ? DiskFault::kError : DiskFault::kNone;
    });
    EXPECT_EQ(ship(head, ship_a), Verdict::kFailed);
    EXPECT_EQ(ship_a.shown().version, before);
    ship_a.disk.set_fault_hook({});
    world.scheduler.run_for(1s);
    EXPECT_EQ(ship_a.data(), head.data());
    EXPECT_EQ(sealed(ship_a)->position.header, sealed(head)->position.header);
  }
}

}  // namespace
}  // namespace tidemark
