#include "sim/group/drills.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

void Drills::run_any() {
  const size_t seats = region_.members.size();
  std::vector drills{&Drills::restart_any, &Drills::split_with_a_clone, &Drills::empty_one};
  if (region_.settings.etcd) drills.push_back(&Drills::restart_while_etcd_is_down);
  if (seats == 2) drills.insert(drills.end(), {&Drills::lose_one_of_two, &Drills::restart_the_survivor});
  if (seats >= 3) drills.insert(drills.end(), {&Drills::lose_c, &Drills::restart_before_c_is_away});
  if (seats >= 3) drills.push_back(&Drills::restart_while_c_is_away);
  if (seats == 3) drills.insert(drills.end(), {&Drills::lose_b_while_c_is_away, &Drills::tell_a_and_then_b});
  (this->*random_.pick(drills))();
}

void Drills::restart_any() {
  region_.note("drills: any restart");
  restart_some(shuffled());
  expect_to_go_on(Help::kNone);
  recover();
}

// Each side has a majority of the disks.
void Drills::split_with_a_clone() {
  region_.note("drills: a split with a clone");
  const Machines all = shuffled();
  const auto far_side = all.begin() + static_cast<ptrdiff_t>((all.size() + 1) / 2);
  Machine& original = *all.front();
  std::vector<std::string> fooled;
  if (random_.chance(0.7))
    std::transform(far_side, all.end(), std::back_inserter(fooled), std::mem_fn(&Machine::name));
  suspects_.take_snapshot(original);
  Machines far(far_side, all.end());
  far.push_back(suspects_.clone(original, fooled));
  region_.split({all.begin(), far_side}, far);
  region_.run_for(random_.between(2s, 9s));
  region_.network.heal();
  expect_to_go_on(Help::kNone);
  recover();
}

void Drills::empty_one() {
  region_.note("drills: one is emptied");
  const Machines all = shuffled();
  const bool restart = random_.chance(0.5);
  region_.put_back(*all.front(), SimDisk());
  for (Machine* machine : all) {
    if (restart || machine == all.front()) region_.restart(*machine, Stop::kKill, 10ms);
  }
  if (restart || all.size() == 2) expect(!region_.commits_within(7s), "an emptied member has made a quorum");
  if (restart) expect_refusal(*all.back());
  expect_to_go_on(restart || all.size() == 2 ? help_to_elect(restart) : Help::kNone);
  recover();
}

void Drills::restart_while_etcd_is_down() {
  region_.note("drills: etcd is down");
  region_.coordinator.down = true;
  region_.run_for(1s);
  // A stall may depose a primary at any time, and then no other follows.
  if (Machine* primary = region_.primary()) {
    const uint64_t demotions = primary->node()->demotions();
    restart_some(region_.standbys());
    region_.await("the standbys are not readmitted",
                  [&] { return region_.whole() || primary->node()->demotions() != demotions; });
    region_.restart(*primary, Stop::kKill, 10ms);
    expect(!region_.commits_within(5s), "a primary was elected while etcd was down");
  }
  region_.coordinator.down = false;
  expect_to_go_on(Help::kNone);
  recover();
}

void Drills::lose_c() {
  region_.note("drills: C dies");
  stop_c();
  expect_to_go_on(help_to_elect(false));
  recover();
}

void Drills::restart_while_c_is_away() {
  region_.note("drills: restarts while C is away");
  const Machines rest = stop_c();
  expect_to_go_on(help_to_elect(false));
  await_away(rest);
  if (random_.chance(0.3) && suspects_.take_snapshot(*rest.front())) suspects_.clone(*rest.front(), {});
  restart_some(rest);
  expect_to_go_on(Help::kNone);
  recover();
}

void Drills::restart_before_c_is_away() {
  region_.note("drills: restarts before C is away");
  Machines rest = stop_c();
  rest.resize(random_.between(1, rest.size()));
  for (Machine* machine : rest) region_.restart(*machine, Stop::kPowerLoss, random_.between(1ms, 1s));
  expect_to_wait();
  expect_refusal(*rest.front());
  if (random_.chance(0.7)) expect_to_go_on(help_to_elect(true));
  recover();
}

void Drills::lose_b_while_c_is_away() {
  region_.note("drills: B dies while C is away");
  const Machines all = shuffled();
  Machine& c = *all[2];
  // It has no vote even if its run never stopped.
  random_.chance(0.5) ? region_.network.isolate(c.name) : region_.stop(c, Stop::kPowerLoss);
  if (!region_.commits_within(10s) && !region_.settings.etcd) std::ignore = take_over(*all[0], false);
  await_away({all[0], all[1]});
  region_.stop(*all[1], Stop::kPowerLoss);
  region_.network.heal();
  region_.start(c);
  expect_to_wait();
  expect_refusal(c);
  expect_refusal(*all[0]);
  if (random_.chance(0.7)) expect_to_go_on(Help::kForce);
  recover();
}

// Each order may be refused, but none may lose a commit.
void Drills::tell_a_and_then_b() {
  region_.note("drills: A and then B are told to take over");
  const Machines all = shuffled();
  region_.stop(*all[2], Stop::kPowerLoss);
  expect_to_go_on(help_to_elect(false));
  await_away({all[0], all[1]});
  region_.network.isolate(all[1]->name);
  region_.start(*all[2]);
  std::ignore = take_over(*all[0], false);
  region_.run_for(random_.between(2s, 9s));
  region_.stop(*all[0], Stop::kPowerLoss);
  region_.coordinator.forget();
  region_.network.cut(all[1]->name);
  region_.network.heal();
  std::ignore = take_over(*all[1], false);
  region_.run_for(2s);
  recover();
}

void Drills::lose_one_of_two() {
  region_.note("drills: one of two dies");
  region_.stop(*shuffled().front(), Stop::kPowerLoss);
  expect_to_wait();
  if (random_.chance(0.7)) expect_to_go_on(Help::kTakeover);
  recover();
}

void Drills::restart_the_survivor() {
  region_.note("drills: the survivor restarts");
  const Machines both = shuffled();
  region_.stop(*both[1], Stop::kPowerLoss);
  if (random_.chance(0.5)) expect_to_go_on(Help::kTakeover);
  region_.restart(*both[0], region_.any_stop(), 10ms);
  expect_to_wait();
  expect_refusal(*both[0]);
  if (random_.chance(0.7)) expect_to_go_on(Help::kForce);
  recover();
}

Drills::Machines Drills::shuffled() {
  Machines machines;
  for (Machine& machine : region_.members) {
    machines.push_back(&machine);
    std::swap(machines.back(), random_.pick(machines));
  }
  return machines;
}

Drills::Machines Drills::stop_c() {
  Machines rest = shuffled();
  for (size_t left = (rest.size() - 1) / 2; left > 0; --left, rest.pop_back())
    region_.stop(*rest.back(), random_.chance(0.5) ? Stop::kKill : Stop::kPowerLoss);
  return rest;
}

void Drills::await_away(const Machines& rest) {
  const auto knows = [&](const Machine* machine) {
    const auto away = std::ranges::count(group_of(*machine).members, Seat::kAway, &GroupRow::seat);
    return std::cmp_equal(away, region_.members.size() - rest.size());
  };
  region_.await("a silent seat is not marked away", [&] { return std::ranges::all_of(rest, knows); }, 30s);
  expect_to_go_on(Help::kNone);
}

// The first may be rolled back as well.
void Drills::restart_some(const Machines& machines) {
  suspects_.take_snapshot(*machines.front());
  region_.run_for(random_.between(1ms, 1s));
  if (random_.chance(0.5)) suspects_.roll_back(*machines.front());
  for (Machine* machine : machines) {
    if (machine == machines.front() || random_.chance(0.6))
      region_.restart(*machine, region_.any_stop(), std::chrono::milliseconds(random_.skewed(1, 8000)));
  }
}

Help Drills::help_to_elect(bool restarted) const {
  if (restarted) return Help::kForce;
  return region_.settings.etcd && region_.members.size() > 2 ? Help::kNone : Help::kTakeover;
}

std::expected<void, Error> Drills::take_over(Machine& machine, bool force) {
  const auto answer = std::make_shared<std::optional<std::expected<void, Error>>>();
  const uint64_t life = machine.life();
  suspects_.take_over(machine, force, [answer](auto result) { *answer = std::move(result); });
  expect(region_.run_until([&] { return answer->has_value() || machine.life() != life; }),
         "a takeover hangs");
  return answer->value_or(std::unexpected(Error(Code::kIo, "it stopped")));
}

void Drills::expect_to_go_on(Help most) {
  std::string refusals;
  for (const Help help : {Help::kNone, Help::kTakeover, Help::kForce}) {
    // It must be safe to ask any of them.
    for (Machine* machine : shuffled()) {
      if (help == Help::kNone || machine->node() == nullptr) continue;
      const auto taken = take_over(*machine, help == Help::kForce);
      if (taken || taken.error().code() != Code::kReadOnly) break;
      refusals += fmt::format(" ({} says: {})", machine->name, taken.error().what());
    }
    if (region_.commits_within(help == most ? 1min : 5s)) return;
    if (help == most) break;
  }
  throw Violation(fmt::format("commits do not go on{}:{}", refusals, region_.describe()));
}

void Drills::expect_to_wait() {
  const bool goes_on = region_.commits_within(7s);
  expect(!goes_on, "commits go on without a quorum:{}", goes_on ? region_.describe() : "");
  region_.await("nobody says for whom the group waits", [&] {
    return std::ranges::any_of(region_.members, [&](const Machine& machine) {
      return std::ranges::any_of(group_of(machine).waits_for, [&](const std::string& name) {
        return std::ranges::any_of(region_.members, [&](const Machine& each) {
          return each.name == name && each.node() == nullptr;
        });
      });
    });
  });
}

void Drills::expect_refusal(Machine& machine) {
  const auto taken = take_over(machine, false);
  expect(!taken && taken.error().code() == Code::kReadOnly, "{} answers a takeover with: {}", machine.name,
         taken ? "OK" : taken.error().what());
}

void Drills::help_past_strangers() {
  for (int tries = 0; tries < 10; ++tries) {
    region_.run_for(2s);
    if (region_.whole()) return;
    if (region_.commits_within(20s)) continue;
    // All run and reach each other, so one that is awaited has another directory than its seat's.
    const auto awaits_one = [](const Machine& machine) { return !group_of(machine).waits_for.empty(); };
    if (std::ranges::none_of(region_.members, awaits_one)) continue;
    Machine& best = *std::ranges::max_element(region_.members, {}, [](const Machine& machine) {
      const GroupStatus group = group_of(machine);
      // One that has copied the data and has no seat yet sends the operator to the others.
      const bool seated =
          group.members.size() > 1 && !machine.status().state_reason.contains("and has no seat");
      const bool advised = machine.status().state_reason.contains("on this member and no other");
      return std::tuple(seated, group.synced.term, group.synced.entry, advised);
    });
    if (!take_over(best, false)) std::ignore = take_over(best, true);
  }
  for (Machine& machine : region_.members) {
    region_.run_for(1s);
    if (machine.node() == nullptr || !machine.status().state_reason.contains("was removed")) continue;
    region_.put_back(machine, SimDisk());
    region_.start(machine);
  }
}

void Drills::recover() {
  suspects_.end_clones();
  for (Machine& machine : region_.members) region_.start(machine);
  if (suspects_.take_stranger()) help_past_strangers();
  region_.await("the group is not whole again", [&] { return region_.whole() && suspects_.none(); });
}

}  // namespace tidemark::sim
