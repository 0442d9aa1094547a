// Random faults for a region. Any number of members may crash, but only as many are suspect as it tolerates.
#include "group/codec.h"
#include "group/messages.h"
#include "sim/cluster/rotator.h"
#include "sim/cluster/tunnel_check.h"
#include "sim/group/drills.h"
#include "sim/seeds.h"
#include "support/page_offset.h"

namespace tidemark::sim {
namespace {

using namespace std::chrono_literals;

class GroupNemesis {
 public:
  GroupNemesis(Region& region, Suspects& suspects, Drills& drills)
      : region_(region), suspects_(suspects), drills_(drills), random_(region.random) {
    region.network.set_tamper([this](const std::string& from, const std::string& /*to*/, Message message) {
      return ambushes(from, *message) ? std::vector<Message>() : std::vector{std::move(message)};
    });
  }
  GroupNemesis(const GroupNemesis&) = delete;
  ~GroupNemesis() { region_.network.set_tamper({}); }

  void strike() {
    if (random_.chance(identity_chance_)) return strike_identity();
    static constexpr std::array<Fault, 17> kFaults{
        &GroupNemesis::crash,         &GroupNemesis::crash,         &GroupNemesis::crash_in_a_write,
        &GroupNemesis::crash_all,     &GroupNemesis::pause,         &GroupNemesis::isolate,
        &GroupNemesis::block_one_way, &GroupNemesis::jump_clock,    &GroupNemesis::spoil_etcd,
        &GroupNemesis::switch_over,   &GroupNemesis::lose_disk,     &GroupNemesis::replace,
        &GroupNemesis::fill_disk,     &GroupNemesis::storm,         &GroupNemesis::storm,
        &GroupNemesis::split_twice,   &GroupNemesis::copy_directory};
    (this->*random_.pick(kFaults))();
  }

  // A member loses power and gets a copy from moments ago, when it and one other alone hold the last commits.
  void roll_back_moments() {
    if (region_.primary() == nullptr) return;
    std::vector<Machine*> holders = region_.standbys();
    for (size_t behind = (region_.members.size() - 1) / 2; behind > 0; --behind, holders.pop_back())
      region_.network.isolate(holders.back()->name);
    holders.insert(random_.chance(0.5) ? holders.begin() : holders.end(), region_.primary());
    Machine& machine = *holders.front();
    if (!suspects_.admit(machine)) return region_.network.heal();
    region_.note("fresh copies", machine.name);
    SimDisk copy;
    copy.copy_tree(machine.disk, kDataDirectory, kDataDirectory);
    region_.run_for(std::chrono::milliseconds(random_.skewed(1, 700)));
    region_.stop(machine, Stop::kPowerLoss);
    machine.disk.copy_tree(copy, kDataDirectory, kDataDirectory);
    region_.network.heal();
    for (Machine* holder : holders)
      region_.restart(*holder, Stop::kPowerLoss, holder == &machine ? 10ms : 4s);
  }

  // Its syncs take long, or all of its operations do. The power may fail while its store is ahead of its log.
  void hang_disk() {
    Machine& machine = victim();
    region_.note("hung disks", machine.name);
    const std::string files = random_.pick(std::array{"", "entries"});
    const bool all = random_.chance(0.5);
    region_.hang_disk(machine, span() * 2, [=](const DiskOperation& operation) {
      return operation.path.contains(files) && (all || operation.kind == DiskOperation::Kind::kSync);
    });
    region_.run_for(span());
    if (random_.chance(0.5)) region_.restart(machine, region_.any_stop(), span());
    if (random_.chance(0.5)) strike();
  }

  // Some machines are slow and commits are late, so other faults meet the hand-overs that follow.
  void slow_machines() {
    region_.note("slow machines");
    for (Machine& machine : region_.members) {
      if (&machine == region_.primary() || random_.chance(0.3)) machine.speed.thousandths = 100;
    }
    const uint64_t strike_at = random_.between(20, 89);
    for (uint64_t round = 0; round < 90; ++round) {
      if (Machine* primary = region_.primary()) {
        region_.hang_disk(*primary, 100ms, [](const DiskOperation& operation) {
          return operation.kind == DiskOperation::Kind::kSync && operation.path.contains("entries");
        });
      }
      region_.run_for(100ms);
      if (round == strike_at) strike();
    }
    for (Machine& machine : region_.members) machine.speed.thousandths = 1000;
  }

  // Something is wrong with one member, or all have moved, and then a minority stays down.
  void lose_a_minority() {
    Machine& hurt = victim();
    // The survivor of a pair would have nobody to mend it.
    const uint64_t fault = random_.between(region_.members.size() == 2 ? 2 : 0, 3);
    if (fault == 0) rot_a_page(hurt);
    if (fault == 1) rot_ids(hurt);
    if (fault == 2) move_all(":7402");
    region_.run_for(20ms + span() / 4);
    std::vector<Machine*> lost;
    for (size_t left = region_.members.size() / 2; left > 0; --left) {
      lost.push_back(&victim());
      region_.stop(*lost.back(), region_.any_stop());
    }
    region_.note("minorities lost");
    region_.run_for(1s);
    drills_.expect_to_go_on(drills_.help_to_elect(fault == 2 || (fault < 2 && hurt.node() != nullptr)));
    for (Machine* machine : lost) region_.start(*machine);
    if (fault == 0) await_mending(hurt);
    if (fault == 2) move_all(":7401");
  }

  // A minority dies at any point of a change of seats. No disk goes back, so --force must lose nothing.
  void lose_a_minority_in_a_storm() {
    region_.note("minorities lost in a storm");
    for (uint64_t faults = random_.between(1, 4); faults > 0; --faults) {
      const Fault fault = random_.pick(std::array{&GroupNemesis::crash, &GroupNemesis::pause,
                                                  &GroupNemesis::isolate, &GroupNemesis::switch_over});
      (this->*fault)();
      region_.run_for(span());
    }
    calm();
    for (Machine& machine : region_.members) region_.start(machine);
    region_.run_for(span() / 4);
    for (size_t left = region_.members.size() / 2; left > 0; --left)
      region_.stop(victim(), region_.any_stop());
    drills_.expect_to_go_on(Help::kForce);
  }

  // All that it is sent gets an answer, though no majority has room.
  void fill_the_standbys() {
    Machine* primary = region_.primary();
    if (primary == nullptr) return;
    region_.note("full majorities");
    for (Machine* machine : region_.standbys()) {
      machine->full = true;
      machine->first_short_life = std::min(machine->first_short_life, machine->life());
      machine->disk.set_capacity(machine->disk.bytes_in_use());
    }
    region_.run_for(span());
    const auto answered = std::make_shared<bool>();
    Commit never;
    never.require("absent", "");
    primary->node()->commit({never}, [answered](const auto& /*results*/) { *answered = true; });
    region_.run_until([&] { return *answered; }, 20s);
    expect(*answered, "a commit hangs:{}", *answered ? "" : region_.describe());
  }

  // A majority runs for a while with an empty state directory, and then with its own again.
  void mistype_state_directories() {
    region_.note("mistyped state directories");
    std::vector<Machine*> slipped;
    const size_t first = random_.below(region_.members.size());
    for (size_t next = 0; next <= region_.members.size() / 2; ++next)
      slipped.push_back(&region_.members[(first + next) % region_.members.size()]);
    std::deque<SimDisk> own(slipped.size());
    for (Machine* machine : slipped) region_.stop(*machine, region_.any_stop());
    for (size_t i = 0; i < slipped.size(); ++i) {
      own[i].copy_tree(slipped[i]->disk, kStateDirectory, kStateDirectory);
      slipped[i]->disk.remove_tree(kStateDirectory);
      region_.start(*slipped[i]);
    }
    region_.run_for(span());
    for (Machine* machine : slipped) region_.stop(*machine, region_.any_stop());
    for (size_t i = 0; i < slipped.size(); ++i) {
      slipped[i]->disk.copy_tree(own[i], kStateDirectory, kStateDirectory);
      region_.start(*slipped[i]);
    }
  }

  // Both of a member's directories are copied back from a backup.
  void put_a_machine_back() {
    Machine& machine = victim();
    region_.note("machines put back", machine.name);
    SimDisk backup;
    backup.copy_tree(machine.disk, "/", "/");
    region_.run_for(span());
    region_.stop(machine, region_.any_stop());
    machine.disk.copy_tree(backup, "/", "/");
    machine.disk.touch_tree("/");
    suspects_.note_stranger();
    for (Machine& each : region_.members) region_.restart(each, region_.any_stop(), span());
  }

  // etcd would remind a member of a term that it had not synced.
  void split_twice_without_etcd() { split_and_restart(true); }

  // Other faults may strike between its steps. A member that misses the last is started with the new key.
  void rotate_key() {
    Machine* primary = region_.primary();
    if (primary == nullptr) return;
    std::vector<Machine*> members{primary};
    for (Machine& machine : region_.members) {
      if (&machine != primary) members.push_back(&machine);
    }
    bool switching = false;
    Rotator rotator(region_);
    rotator.before_switch = [&](const PrimaryKey& next) {
      switching = true;
      region_.note("rotations");
      for (Machine& machine : region_.members) machine.rotated_key = next;
    };
    const auto fault = [&](size_t /*step*/) {
      if (random_.chance(0.1)) random_.chance(0.5) ? crash() : isolate();
    };
    if (rotator.rotate(members, fault) || !switching) return;
    for (Machine& machine : region_.members) region_.restart(machine, Stop::kKill, 10ms);
  }

  void take_snapshot() {
    for (const Machine& machine : region_.members) suspects_.take_snapshot(machine);
  }

  void calm() {
    ++calms_;
    region_.network.heal();
    region_.coordinator.down = false;
    region_.scheduler.end_stalls();
    for (Machine& machine : region_.members) {
      machine.disk.set_capacity(UINT64_MAX);
      machine.full = false;
      machine.disk.fault_after(0, DiskFault::kNone);
    }
  }

 private:
  using Fault = void (GroupNemesis::*)();

  Machine& victim() {
    Machine* primary = region_.primary();
    return primary != nullptr && random_.chance(0.6) ? *primary : random_.pick(region_.members);
  }
  // Some are long enough for a seat to be marked away.
  Duration span() {
    return random_.chance(0.1) ? random_.between(5s, 8s)
                               : std::chrono::milliseconds(random_.skewed(10, 5000));
  }
  void later(Task task) { region_.scheduler.after(span(), std::move(task)); }

  void crash() { region_.restart(victim(), region_.any_stop(), span()); }
  void crash_in_a_write() { victim().disk.fault_after(random_.skewed(0, 200), DiskFault::kHalt); }
  void crash_all() {
    for (Machine& machine : region_.members) region_.restart(machine, Stop::kPowerLoss, span());
  }
  void pause() {
    Machine& machine = victim();
    region_.note("pauses", machine.name);
    machine.pause_for(span());
  }
  void isolate() {
    const std::string name = victim().name;
    region_.note("isolations", name);
    region_.network.isolate(name);
    // After a calm it would end a drill's isolation instead.
    later([this, name, calms = calms_] {
      if (calms == calms_) region_.network.rejoin(name);
    });
  }
  void block_one_way() {
    std::array<std::string, 2> ends{victim().name,
                                    random_.chance(0.5) ? "*" : random_.pick(region_.members).name};
    if (random_.chance(0.5)) std::swap(ends[0], ends[1]);
    region_.note("one-way partitions", ends[0] + " to " + ends[1]);
    region_.network.block(ends[0], ends[1]);
    later([&network = region_.network, ends] { network.unblock(ends[0], ends[1]); });
  }
  void jump_clock() {
    Machine& machine = victim();
    region_.note("clock jumps", machine.name);
    machine.clock.wall_error = random_.between(-1h, 1h);
    machine.clock.drift(static_cast<int64_t>(random_.below(160)) - 80);
  }
  void spoil_etcd() {
    SimCoordinator& coordinator = region_.coordinator;
    if (random_.chance(0.5)) {
      region_.note("etcd restores");
      return coordinator.restore_backup();
    }
    region_.note("etcd outages");
    coordinator.down = true;
    later([this, calms = calms_] {
      if (calms == calms_) region_.coordinator.down = false;
    });
  }
  void switch_over() {
    Machine* primary = region_.primary();
    if (primary == nullptr) return;
    region_.note("switchovers asked for", primary->name);
    primary->node()->switchover(random_.chance(0.5) ? "" : random_.pick(region_.members).name,
                                [](const auto&) {});
  }
  void fill_disk() {
    Machine& machine = victim();
    region_.note("full disks", machine.name);
    machine.full = true;
    machine.first_short_life = std::min(machine.first_short_life, machine.life());
    machine.disk.set_capacity(machine.disk.bytes_in_use());
    later([&machine] { machine.disk.set_capacity(UINT64_MAX); });
  }

  void rot_a_page(Machine& machine) {
    const SealedPtr sealed = machine.node()->replica().newest();
    Ref ref = sealed->snapshot->root();
    for (PageHandle page; (page = sealed->snapshot->pages().load(ref, Access::kKeep))->level() > 0;)
      ref = page->ref(page->child_for("token/p"));
    if (ref.unsaved() != nullptr) return;
    region_.note("rotted pages", machine.name);
    machine.damaged = true;
    machine.disk.rot(kDataDirectory / "data", byte_of(ref, region_.settings.geometry));
    region_.scheduler.after({}, [this, &machine] { region_.restart(machine, Stop::kKill, 10ms); });
  }
  void await_mending(Machine& machine) {
    const auto sound = [&] {
      try {
        machine.node()->replica().view()->scan({}, Direction::kForward, [](Bytes, Bytes) { return true; });
        return true;
      } catch (const Error&) {
        return false;
      }
    };
    for (int seconds = 0; machine.node() == nullptr || !sound(); ++seconds) {
      expect(seconds < 120, "a page is not mended:{}", seconds < 120 ? "" : region_.describe());
      region_.run_for(1s);
    }
    machine.damaged = false;
  }
  void rot_ids(Machine& machine) {
    region_.note("rotted IDs", machine.name);
    region_.restart(machine, Stop::kClean, 10ms);
    for (const Path& file : machine.disk.files(kDataDirectory)) {
      if (file.stem() != "ids" || machine.disk.open(file, Open::kRead)->size() < 80) continue;
      for (uint64_t at = 40; at < 80; ++at) machine.disk.rot(file, at);
    }
  }
  void move_all(const std::string& port) {
    region_.note("new addresses");
    for (Machine& machine : region_.members) {
      machine.options.fleet_listen = machine.options.advertise = machine.name + port;
      for (std::string& address : machine.members) address.replace(address.find(':'), port.size(), port);
      region_.restart(machine, region_.any_stop(), 10ms);
    }
  }

  void strike_identity() {
    static constexpr std::array kFaults{&GroupNemesis::take_snapshot, &GroupNemesis::roll_back,
                                        &GroupNemesis::roll_back,     &GroupNemesis::clone,
                                        &GroupNemesis::clone,         &GroupNemesis::end_clone,
                                        &GroupNemesis::split,         &GroupNemesis::take_over};
    (this->*random_.pick(kFaults))();
  }
  void roll_back() {
    Machine& machine = victim();
    if (random_.chance(0.5) && suspects_.take_snapshot(machine)) {
      if (random_.chance(0.5)) split();
      region_.run_for(span());
    }
    if (!suspects_.roll_back(machine)) return;
    region_.restart(machine, Stop::kKill, span() / 4);
    if (random_.chance(0.5)) split();
  }
  void clone() {
    Machine& original = victim();
    std::vector<std::string> fooled;
    for (const std::deque<Machine>* machines : {&region_.members, &region_.followers}) {
      for (const Machine& machine : *machines) {
        if (&machine != &original && random_.chance(0.5)) fooled.push_back(machine.name);
      }
    }
    if (random_.chance(0.3)) fooled.clear();
    if (random_.chance(0.7)) suspects_.take_snapshot(original);
    if (suspects_.clone(original, fooled) != nullptr && random_.chance(0.5)) split();
  }
  void end_clone() { suspects_.end_clones(); }
  // It replaces any other partition.
  void split() {
    std::array<std::vector<Machine*>, 2> sides;
    for (std::deque<Machine>* machines : {&region_.members, &region_.clones}) {
      for (Machine& machine : *machines) random_.pick(sides).push_back(&machine);
    }
    region_.network.heal();
    region_.split(sides[0], sides[1]);
    region_.run_for(span());
    later([&network = region_.network] { network.heal(); });
  }
  // Needed or not, it must be refused or lose nothing.
  void take_over() {
    Machine& machine = random_.pick(region_.members);
    if (!suspects_.may_take_over(machine)) return;
    if (random_.chance(0.5)) isolate();
    suspects_.take_over(machine, false, [](const auto& /*taken*/) {});
  }

  void copy_directory() {
    Machine& machine = victim();
    if (machine.node() == nullptr || machine.disk.halted()) return;
    region_.note("directories copied", machine.name);
    old_copies_[&machine].copy_tree(machine.disk, kDataDirectory, kDataDirectory);
  }
  void lose_disk() {
    if (!region_.all_count()) return;
    Machine& machine = victim();
    if (!suspects_.admit(machine)) return;
    region_.stop(machine, region_.any_stop());
    const auto old = old_copies_.find(&machine);
    if (old != old_copies_.end() && random_.chance(0.7)) {
      region_.note("old disks", machine.name);
      machine.disk.copy_tree(old->second, kDataDirectory, kDataDirectory);
    } else {
      wipe(machine);
    }
    region_.restart(machine, Stop::kKill, span());
  }
  void wipe(Machine& machine) {
    region_.note("wiped disks", machine.name);
    machine.disk.remove_tree(kDataDirectory);
    if (!random_.chance(0.5)) return;
    machine.disk.remove_tree(kStateDirectory);
    region_.forget_shown(machine);
    old_copies_.erase(&machine);
  }
  void replace() {
    Machine* primary = region_.primary();
    if (primary == nullptr || region_.members.size() == 2 || !region_.all_count() || !suspects_.none())
      return;
    Machine& machine = *random_.pick(region_.standbys());
    region_.note("removals", machine.name);
    const auto answered = std::make_shared<bool>();
    primary->node()->remove_member(machine.name, [answered](const auto&) { *answered = true; });
    region_.run_for(span() / 10);
    std::ignore = suspects_.admit(machine);
    suspects_.note_removal();
    region_.stop(machine, region_.any_stop());
    wipe(machine);
    region_.run_until([&] { return *answered; }, 10s);
    take_snapshot();
    region_.restart(machine, Stop::kKill, span());
  }

  void split_twice() { split_and_restart(false); }

  // The old primary is left with one member, which the new one has used and which has restarted since.
  void split_and_restart(bool without_etcd) {
    Machine* old = region_.primary();
    if (old == nullptr) return;
    region_.note(without_etcd ? "double splits without etcd" : "double splits", old->name);
    region_.network.isolate(old->name);
    region_.run_for(random_.between(1s, 2500ms));
    if (Machine* next = region_.primary()) region_.network.isolate(next->name);
    if (without_etcd) region_.coordinator.down = true;
    for (Machine* machine : region_.standbys()) {
      if (machine != old) region_.restart(*machine, Stop::kPowerLoss, 10ms);
    }
    region_.network.rejoin(old->name);
    region_.run_for(random_.between(1s, 2500ms));
    region_.network.heal();
  }

  // Primaries keep dying just as they send entries, which leaves logs that differ in several terms.
  void storm() {
    region_.note("storms");
    ambushes_left_ = random_.between(2, 6);
    first_ambush_ = true;
    region_.run_until([&] { return ambushes_left_ == 0; }, 15s);
    ambushes_left_ = 0;
  }
  bool ambushes(const std::string& from, Bytes message) {
    if ((ambushes_left_ == 0 && doomed_.empty()) || !message.ends_with('\1')) return false;
    group::GroupMessage decoded;
    try {
      decoded = group::decoded<group::GroupMessage>(message);
    } catch (const Error&) {
      return false;
    }
    const auto* append = std::get_if<group::Append>(&decoded.content);
    if (append == nullptr || decoded.from.name != from) return false;
    const bool opens = std::ranges::any_of(
        append->entries, [&](const auto& entry) { return entry->config && entry->term == decoded.term; });
    if (doomed_.contains(from)) return opens || !doomed_[from];
    if (ambushes_left_ == 0 || append->entries.empty() || !(opens || first_ambush_)) return false;
    --ambushes_left_;
    doomed_[from] = !std::exchange(first_ambush_, false);
    region_.scheduler.after(random_.between(5ms, 400ms), [this, from] {
      doomed_.erase(from);
      region_.restart(*std::ranges::find(region_.members, from, &Machine::name), Stop::kPowerLoss,
                      random_.between(200ms, 1500ms));
    });
    return true;
  }

  Region& region_;
  Suspects& suspects_;
  Drills& drills_;
  SeededRandom& random_;
  const double identity_chance_ = random_.pick(std::array{0.0, 0.3, 0.7});
  std::map<const Machine*, SimDisk> old_copies_;
  uint64_t calms_ = 0;
  uint64_t ambushes_left_ = 0;
  bool first_ambush_ = false;
  std::map<std::string, bool> doomed_;  // with whether its older entries still get through
};

// By the seed's last digit, so that any ten seeds in a row have every shape.
RegionSettings settings_for(uint64_t seed, SeededRandom& random) {
  RegionSettings settings = RegionSettings::draw(random);
  const uint64_t digit = seed % 10;
  if (digit == 2 || digit == 3 || digit == 7) settings.members = 2;
  settings.etcd = digit != 2 && digit != 5 && digit != 7 && digit != 8;
  if (digit == 7) {
    settings.round_trip = 100ms;
    // With less on the way at a time, the link would be slower than the load.
    for (size_t* bytes :
         {&settings.group.window_bytes, &settings.group.piece_bytes, &settings.group.kept_bytes})
      *bytes += 64 << 10;
  }
  // Without a list, an image from before the founding and one emptied member would found a second group.
  settings.listed = settings.members == 5 || random.chance(0.5);
  return settings;
}

}  // namespace

Tally run_group_seed(uint64_t seed) {
  SeededRandom random(seed);
  const RegionSettings settings = settings_for(seed, random);
  Region region(random.bits(), settings);
  Suspects suspects(region);
  Drills drills(region, suspects);
  GroupNemesis nemesis(region, suspects, drills);
  std::optional<TunnelCheck> tunnel_check;
  if (seed % 3 == 0) {
    tunnel_check.emplace(region.scheduler, seed, region.tally, [&] {
      std::vector<Machine*> all;
      for (Machine& machine : region.members) all.push_back(&machine);
      for (Machine& machine : region.followers) all.push_back(&machine);
      return all;
    });
  }
  region.resume_clients();
  suspects.allow_strangers(true);
  region.run_for(std::chrono::milliseconds(random.skewed(1, 1500)));
  if (random.chance(0.5)) nemesis.take_snapshot();
  if (random.chance(0.8)) region.run_for(3s);
  for (uint64_t faults = random.between(3, 14); faults > 0; --faults) {
    if (seed % 5 == 2 && random.chance(0.5)) nemesis.rotate_key();
    nemesis.strike();
    region.run_for(std::chrono::milliseconds(random.skewed(0, 4000)));
  }
  region.run_for(6s);
  nemesis.calm();
  drills.recover();
  if (random.chance(0.3)) {
    nemesis.roll_back_moments();
    drills.recover();
  }
  if (random.chance(0.3)) {
    nemesis.hang_disk();
    region.run_for(10s);
    nemesis.calm();
    drills.recover();
  }
  if (seed % 4 == 3) {
    nemesis.slow_machines();
    region.run_for(6s);
    nemesis.calm();
    drills.recover();
  }
  if (random.chance(0.3)) {
    nemesis.fill_the_standbys();
    nemesis.calm();
    drills.recover();
  }
  if (random.chance(0.5)) {
    nemesis.lose_a_minority();
    drills.recover();
  }
  if (random.chance(0.3)) {
    random.chance(0.5) ? nemesis.mistype_state_directories() : nemesis.put_a_machine_back();
    drills.recover();
  }
  if (random.chance(0.3)) {
    nemesis.split_twice_without_etcd();
    nemesis.calm();
    drills.recover();
  }
  if (random.chance(0.3)) {
    nemesis.lose_a_minority_in_a_storm();
    drills.recover();
  }
  suspects.allow_strangers(false);
  drills.run_any();
  region.converge();
  if (tunnel_check)
    region.await("a follower cannot reach the primary through a tunnel",
                 [&] { return tunnel_check->all_are_answered(); });
  for (Machine& machine : region.followers)
    expect(machine.extra_snapshots() == 0, "{} took a snapshot", machine.name);
  for (Machine& machine : region.members) region.stop(machine, Stop::kKill);
  return region.tally;
}

}  // namespace tidemark::sim
