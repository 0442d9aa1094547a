#include "fleet/source/surveyor.h"

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class Surveying : public Fleet {
 protected:
  // Whether a survey gets to its end, if its part first fails that many times.
  bool outlasts(unsigned failures, Code code) {
    std::optional<bool> ended;
    const auto part = [&](const TargetTree&) {
      if (failures > 0) {
        --failures;
        fail(code, "a read failed");
      }
      return true;
    };
    const Surveyor::Ticket ticket = surveyor.add({[&] { return context.replica.newest(); }, part,
                                                  [&](const SealedPtr& last) { ended = last != nullptr; }});
    run_for(1s);
    return ended.value();
  }

  const std::unique_ptr<Executor> loop = world.scheduler.make_executor("surveys", 1);
  FleetContext context{
      first.environment, {}, *first.network, first.node->replica(), *loop, *loop, *loop, *loop};
  Surveyor surveyor{context};
};

TEST_F(Surveying, GoesOnWhenAVersionHasToGoButNotForEver) {
  write();
  run_for(1s);
  EXPECT_TRUE(outlasts(3, Code::kExpired));
  EXPECT_FALSE(outlasts(100, Code::kExpired));
  EXPECT_FALSE(outlasts(1, Code::kIo));
}

}  // namespace
}  // namespace tidemark::fleet_test
