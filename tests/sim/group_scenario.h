// What the scenario tests of a group share.
#pragma once

#include "sim/group/region.h"
#include "sim/scenario.h"

namespace tidemark::sim {

class Group : public Scenario {
 protected:
  Region& start(uint64_t seed = 1) { return region_.emplace(seed, settings); }
  // Whole, and under load.
  Region& begin(uint64_t seed = 1) {
    start(seed);
    region_->resume_clients();
    EXPECT_TRUE(region_->run_until([&] { return region_->acknowledged() > 0; }));
    become_whole();
    region_->run_for(3s);
    return *region_;
  }
  void become_whole() {
    for (int tries = 0; tries < 300 && !region_->whole(); ++tries) region_->run_for(100ms);
    ASSERT_TRUE(region_->whole()) << region_->describe();
  }
  template <class T>
  std::expected<T, Error> await(const std::function<void(Done<T>)>& call) {
    std::optional<std::expected<T, Error>> result;
    call([&](std::expected<T, Error> given) { result = std::move(given); });
    region_->run_until([&] { return result.has_value(); });
    return result.value_or(std::unexpected(Error(Code::kTimeout, "no answer")));
  }
  // It becomes whole, takes commits, and has lost none.
  void goes_on() {
    region_->resume_clients();
    become_whole();
    EXPECT_TRUE(region_->commits_within(1min)) << region_->describe();
    region_->converge();
  }
  CommitResult send(Machine& machine, const Commit& commit) {
    return await<CommitResult>([&](Done<CommitResult> done) {
             machine.node()->commit(
                 {commit}, [done = std::move(done)](auto results) mutable { done(results.front()); });
           })
        .value();
  }
  CommitResult commit_on(Machine& machine) { return send(machine, Commit()); }
  std::expected<void, Error> take_over(Machine& machine, bool force = false) {
    return await<void>([&](auto done) { machine.node()->takeover(force, std::move(done)); });
  }
  // For a majority that has restarted while the rest are down.
  static void order_force(Machine& machine) {
    machine.node()->takeover(true, [](const auto& /*taken*/) {});
  }
  // Even of one that is fenced. It is left stopped.
  bool has_stored(Machine& machine, Bytes key) {
    region_->stop(machine, Stop::kClean);
    return Store(machine.environment(), kDataDirectory, settings.store).current()->get(key).has_value();
  }
  static void fill_disk(Machine& machine) {
    machine.disk.set_fault_hook([](const DiskOperation& operation) {
      return operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("entries")
                 ? DiskFault::kFull
                 : DiskFault::kNone;
    });
  }
  // Until a member other than `old` serves as the primary.
  Duration time_to_resume(const Machine& old) {
    const Instant began = region_->clock.now();
    Machine* next = nullptr;
    while (((next = region_->primary()) == nullptr || next == &old) && region_->clock.now() < began + 1min)
      region_->run_for(5ms);
    return region_->clock.now() - began;
  }

  RegionSettings settings;

 private:
  std::optional<Region> region_;
};

}  // namespace tidemark::sim
