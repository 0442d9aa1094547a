#pragma once

#include "support/seeded_random.h"
#include "support/sim_clock.h"
#include "support/sim_disk.h"
#include "support/sim_scheduler.h"

namespace tidemark {

// One simulated machine, for tests that need no more.
struct SimEnvironment {
  explicit SimEnvironment(uint64_t seed = 1)
      : random(seed), disk(random.bits()), scheduler(clock, random.bits()) {}

  // NOLINTNEXTLINE(google-explicit-constructor): it stands in for one
  operator Environment() { return {disk, clock, random}; }

  // Runs the simulation until `call` has given its callback a result.
  template <class Result, class Call>
  Result await(const Call& call) {
    std::optional<Result> result;
    call([&result](Result given) { result.emplace(std::move(given)); });
    TIDEMARK_CHECK(scheduler.run_until([&] { return result.has_value(); }));
    return std::move(*result);
  }

  SeededRandom random;
  SimDisk disk;
  SimClock clock;
  SimScheduler scheduler;
};

}  // namespace tidemark
