// Live steps that have to wait are applied as one.
#include "replica/rig.h"
#include "store/random_commits.h"

namespace tidemark {
namespace {

class LateSteps : public Rig {
 protected:
  LateSteps() {
    ship_a.options.tuning.step_bytes = 1 << 20;
    ship_a.options.tuning.step_pages = 4096;
    write(2000);
    join(ship_a);
  }

  std::vector<PackedStep> make_steps(size_t count, const std::function<void()>& change) {
    std::vector<PackedStep> steps;
    for (SealedPtr base = sealed(head); steps.size() < count;) {
      change();
      const SealedPtr target = sealed(head);
      if (target->position.point() == base->position.point()) continue;
      PackedStep& step =
          steps.emplace_back(std::make_shared<const Offer>(target->position, base->position.point()));
      for (Encoder encoder(target->snapshot, base->snapshot, {.bytes = 4096}); !encoder.done();)
        step.chunks.push_back(pack(encoder.next().raw));
      base = target;
    }
    return steps;
  }

  std::vector<Verdict> send_at_once(const std::vector<PackedStep>& steps) {
    std::vector<Verdict> verdicts;
    ship_a.follower->on_sealed(
        [this](const SealedPtr& shown) { shown_.push_back(shown->position.version()); });
    shown_.clear();
    for (const PackedStep& step : steps) {
      ship_a.follower->receive_step(step, [&](const Outcome& outcome) {
        verdicts.push_back(outcome.verdict);
        if (outcome.verdict != Verdict::kApplied) return;
        EXPECT_GE(ship_a.shown().version, step.offer->target.version());
      });
    }
    world.scheduler.run_for(1s);
    return verdicts;
  }

  void lose_power() {
    ship_a.lose_power();
    start_follower(ship_a);
    vouch(head, ship_a);
    world.scheduler.run_for(2s);
  }

  std::vector<Version> shown_;
};

TEST_F(LateSteps, ShowOnlyTheLastVersionAndSurviveAPowerLoss) {
  const std::vector<PackedStep> steps = make_steps(10, [&] { write(20); });
  EXPECT_EQ(send_at_once(steps), std::vector(10, Verdict::kApplied));
  EXPECT_EQ(shown_, std::vector{head.shown().version});
  lose_power();
  EXPECT_EQ(ship_a.data(), head.data());
  expect_sound(ship_a);
}

TEST_F(LateSteps, OfAnyShapeComposeAndLeakNothing) {
  RandomCommits commits(3, {512});
  Model model = head.data();
  for (int round = 0; round < 60; ++round) {
    const size_t count = world.random.skewed(1, 30);
    const auto steps = make_steps(count, [&] {
      for (uint64_t left = world.random.skewed(1, 10); left > 0; --left) commit(head, commits.next(model));
    });
    ASSERT_EQ(send_at_once(steps), std::vector(count, Verdict::kApplied));
    // A run that was built wrongly would be taken one by one, with the same result.
    ASSERT_EQ(shown_.size(), 1U);
    if (world.random.chance(0.2)) lose_power();
    ASSERT_EQ(ship_a.data(), model);
    if (round % 10 != 9) continue;
    expect_sound(ship_a);
    start_follower(ship_a);
    vouch(head, ship_a);
  }
}

TEST_F(LateSteps, ThatWouldNotFitInMemoryTogetherGoAFewAtATime) {
  const std::vector<PackedStep> steps = make_steps(40, [&] { write(2000); });
  EXPECT_EQ(send_at_once(steps), std::vector(40, Verdict::kApplied));
  EXPECT_GT(shown_.size(), 1U);
  EXPECT_LT(shown_.size(), 20U);
  EXPECT_EQ(ship_a.data(), head.data());
}

TEST_F(LateSteps, AWrongOneIsRefusedAndThoseBeforeItCount) {
  for (const bool garbled : {false, true}) {
    int key = 0;
    std::vector<PackedStep> steps = make_steps(5, [&] {
      Commit change;
      change.put(TestStore::key(key += 300), garbled ? "garbled" : "swapped");
      commit(head, change);
    });
    steps[2].chunks = garbled ? std::vector{steps[2].chunks[0].substr(0, 12)} : steps[3].chunks;
    EXPECT_EQ(send_at_once(steps), (std::vector{Verdict::kApplied, Verdict::kApplied, Verdict::kBadBody,
                                                Verdict::kWrongBase, Verdict::kWrongBase}));
    lose_power();
    EXPECT_EQ(ship_a.shown().version, steps[1].offer->target.version());
    EXPECT_EQ(ship(head, ship_a), Verdict::kApplied);
  }
  expect_sound(ship_a);
}

TEST_F(LateSteps, LeaveTheFirstVersionOrTheLastAfterAPowerLossAtEveryWrite) {
  for (uint64_t changes = 0;; ++changes) {
    const Model before = ship_a.data();
    const std::vector<PackedStep> steps = make_steps(4, [&] { write(100); });
    ship_a.disk.fault_after(changes, DiskFault::kHalt);
    send_at_once(steps);
    const bool struck = ship_a.disk.halted();
    lose_power();
    ASSERT_EQ(ship_a.data(), ship_a.shown().version == head.shown().version ? head.data() : before);
    ship(head, ship_a);
    if (!struck) break;
  }
  expect_sound(ship_a);
}

}  // namespace
}  // namespace tidemark
