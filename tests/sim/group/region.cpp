#include "sim/group/region.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "group/codec.h"
#include "node/root_node.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

namespace {

// The last byte of a piece, as in group/peers.cpp.
constexpr char kLast = 1;
constexpr char kBarePart = 2;

// The sender's process, if that piece is the first of a message.
std::optional<group::Process> head_of(Bytes piece, const Machine& sender) try {
  ByteReader in(piece);
  in.varint();  // the group
  auto process = group::get<group::Process>(in);
  return process.fleet_address == sender.options.advertise ? std::optional(std::move(process)) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

WatchedNetwork::WatchedNetwork(SimScheduler& scheduler, uint64_t seed, Watcher watcher)
    : SimNetwork(scheduler, seed), watcher_(std::move(watcher)) {
  set_tamper({});
}

void WatchedNetwork::set_tamper(Tamper tamper) {
  SimNetwork::set_tamper([this, tamper = std::move(tamper)](const std::string& from, const std::string& to,
                                                            Message sent) {
    const Watcher& watcher = watcher_;  // a tamper may replace itself, and this closure with it
    std::vector<Message> arrived = tamper ? tamper(from, to, std::move(sent)) : std::vector{std::move(sent)};
    for (const Message& message : arrived) watcher(from, to, *message);
    return arrived;
  });
}

RegionSettings RegionSettings::draw(SeededRandom& random) {
  RegionSettings settings{Settings::draw(random)};
  settings.followers = random.below(3);
  settings.members = random.pick(std::array{3, 3, 3, 5});
  settings.clients = random.between(1, 5);
  settings.timing.longest_wait = std::min<Duration>(settings.timing.longest_wait, 1ms);
  settings.store.commit_id_window = 100'000;
  settings.group.kept_bytes = random.skewed(4000, 1 << 20);
  settings.group.window_bytes = random.chance(0.5) ? 100 : random.skewed(100, 1 << 16);
  settings.group.backlog_bytes = random.skewed(500, 1 << 20);
  settings.group.queued_commits = random.between(1, 8);
  settings.group.piece_bytes = random.skewed(500, 1 << 16);
  return settings;
}

GroupStatus group_of(const Machine& machine) {
  return machine.node() != nullptr ? machine.status().group.value_or(GroupStatus()) : GroupStatus();
}

GroupRow row_of(const Machine& member, const Machine& seen_by) {
  const GroupStatus group = group_of(seen_by);
  const auto found = std::ranges::find(group.members, member.options.name, &GroupRow::name);
  return found != group.members.end() ? *found : GroupRow();
}

Region::Region(uint64_t seed, RegionSettings chosen)
    : settings(std::move(chosen)),
      random(seed),
      scheduler(clock, random.bits()),
      network(scheduler, random.bits(), std::bind_front(&Region::watch, this)),
      coordinator(scheduler, random.bits()),
      clients_(settings.clients) {
  scheduler.set_timing(settings.timing);
  std::vector<std::string> addresses;
  while (members.size() < settings.members) addresses.push_back(add(members, 'm').address());
  for (Machine& member : members) {
    make_member(member);
    if (!settings.etcd || settings.listed) member.members = addresses;
  }
  while (followers.size() < settings.followers) add(followers, 'f').options.primaries = addresses;
  Founding::of(settings.geometry).install(members.front().disk);
  for (Machine& machine : members) start(machine);
  for (Machine& machine : followers) start(machine);
}

Machine& Region::add(std::deque<Machine>& machines, char letter) {
  return machines.emplace_back(fmt::format("{}{}", letter, machines.size()), settings, scheduler, network,
                               random.bits(), [this](Machine& ran) { ran_.push_back(&ran); });
}

void Region::make_member(Machine& machine) {
  machine.is_primary = true;
  machine.coordinator = settings.etcd ? &coordinator : nullptr;
  machine.group_tuning = settings.group;
  machine.options.fleet_listen = machine.options.advertise = machine.address();
  if (settings.round_trip != Duration())
    network.set_conditions(machine.name, {.delay = settings.round_trip / 4});
}

std::vector<Machine*> Region::all_members() {
  std::vector<Machine*> all;
  for (Machine& machine : members) all.push_back(&machine);
  for (Machine& clone : clones) {
    if (clone.node() != nullptr) all.push_back(&clone);
  }
  return all;
}

Region::~Region() {
  for (Machine& machine : clones) machine.stop(Stop::kKill);
  for (Machine& machine : members) machine.stop(Stop::kKill);
  for (Machine& machine : followers) machine.stop(Stop::kKill);
}

void Region::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Region::run_until(const std::function<bool()>& done, Duration limit) {
  return scheduler.run_until(
      [&] {
        while (!ran_.empty()) {
          Machine& machine = *ran_.back();
          ran_.pop_back();
          if (machine.node() != nullptr && machine.disk.halted()) {
            note("crashes inside a disk operation", machine.name);
            restart(machine, random.chance(0.7) ? Stop::kPowerLoss : Stop::kKill, random.between(1ms, 2s));
          }
          observe(machine);
        }
        if (clock.now() >= next_read_) check_primary_reads();
        return done();
      },
      limit);
}

void Region::await(std::string_view complaint, const std::function<bool()>& done, Duration limit) {
  for (const Instant end = clock.now() + limit; !done(); run_for(200ms)) {
    if (clock.now() >= end) throw Violation(fmt::format("{}:{}", complaint, describe()));
  }
}

SnapshotPtr Region::view(Machine& machine) {
  if (machine.node() == nullptr || machine.disk.halted()) return nullptr;
  try {
    return machine.node()->replica().view();
  } catch (const Error& error) {
    // A pair's primary needs no lease, so a follower may be the first to show it that it was replaced.
    const bool replaced = error.code() == Code::kFenced && group_of(machine).members.size() == 2;
    // A clone is not staged the next key.
    const bool retired = error.code() == Code::kFenced && machine.name.starts_with('c') &&
                         std::string_view(error.what()).contains("retired");
    expect(error.code() == Code::kLoading || replaced || retired, "{} answers {}", machine.name,
           error.what());
    return nullptr;
  }
}

// Long messages on two links at once may get mixed up here. A config that is lost so excuses nothing.
void Region::watch(const std::string& from, const std::string& to, Bytes piece) try {
  const Machine* sender = nullptr;
  const Machine* receiver = nullptr;
  // A clone's messages may outlive it.
  for (const std::deque<Machine>* machines : {&members, &clones}) {
    for (const Machine& machine : *machines) {
      if (machine.name == from) sender = &machine;
      if (machine.name == to) receiver = &machine;
    }
  }
  if (sender == nullptr || receiver == nullptr || piece.empty()) return;
  Arriving& arriving = arriving_[{sender, receiver}];
  const auto take_part = [&](const group::ParcelPart& part) {
    watch_entries(*receiver, part.place.previous, arriving.parcel.take(part));
  };
  const char kind = piece.back();
  piece.remove_suffix(1);
  if (kind == kBarePart) return take_part(group::decoded<group::ParcelPart>(piece));

  const auto head = head_of(piece, *sender);
  if (head) {
    Run& run = runs_[head->run];
    if (run.machine == nullptr) run.life = sender->life();
    run.machine = sender;
  }
  if (!head || kind != kLast) {
    if (head) arriving.message.clear();
    piece = arriving.message += piece;
  }
  if (kind != kLast) return;
  const group::Content content = group::decoded<group::GroupMessage>(piece).content;
  if (const auto* append = std::get_if<group::Append>(&content)) {
    if (append->part) take_part(*append->part);
    watch_entries(*receiver, append->previous, append->entries);
  } else if (const auto* refill = std::get_if<group::RefillPiece>(&content)) {
    if (const auto* start = std::get_if<group::RefillStart>(&refill->content))
      watch_config(*receiver, start->base.index, start->base.config);
  }
} catch (const Error&) {
  ++tally["pieces between members that the auditor cannot read"];
}

void Region::watch_entries(const Machine& receiver, group::Index previous,
                           const std::vector<group::EntryPtr>& entries) {
  for (group::Index index = previous; const group::EntryPtr& entry : entries) {
    ++index;
    if (entry->config) watch_config(receiver, index, *entry->config);
  }
}

// "After its own run was seated, the log gives its seat to another run", as docs/internals/group-protocol.md
// says. No machine here is resumed with its memory, so that can only be the run of a clone or its original.
void Region::watch_config(const Machine& receiver, group::Index index, const group::Config& config) {
  for (const group::Member& seat : config.members) {
    if (seat.run == 0) continue;
    Run& holder = runs_[seat.run];
    holder.seated_at = std::min(holder.seated_at, index);
    if (seat.name != receiver.options.name || holder.machine == nullptr || holder.machine == &receiver)
      continue;
    const bool was_seated = std::ranges::any_of(std::views::values(runs_), [&](const Run& own) {
      return own.machine == &receiver && own.life == receiver.life() && own.seated_at < index;
    });
    if (was_seated && unseated_.insert(seat.name).second)
      note("seats seen to go to another run", receiver.name);
  }
}

// A member on an empty disk begins with its primary's id.
void Region::trace_restore_id(const Machine& member, uint64_t id) {
  const std::string& name = member.options.name;
  if (ids_of_unseated_.contains(id)) unseated_.insert(name);
  if (unseated_.contains(name) && id != member.first_restore_id) ids_of_unseated_.insert(id);
}

void Region::observe(Machine& machine) {
  if (const auto* root = dynamic_cast<const RootNode*>(machine.node()))
    empty_commits += root->empty_commits() -
                     std::exchange(empty_commits_seen_[{&machine, machine.life()}], root->empty_commits());
  const SnapshotPtr snapshot = view(machine);
  if (!snapshot) return;
  if (machine.is_primary) trace_restore_id(machine, snapshot->label().restore_id);
  const Version version = snapshot->version();
  const Version before = std::exchange(shown_[&machine], version);
  if (version == before) return;
  expect(version > before, "{} went back from version {} to {}", machine.name, before, version);
  const Digest root = snapshot->root_hash();
  expect(roots_.try_emplace(version, root).first->second == root, "{} shows another version {}", machine.name,
         version);
}

// Also of a process that is frozen, whose first act on waking may be to answer a read.
void Region::check_primary_reads() {
  next_read_ = clock.now() + 20ms;
  const Version least = std::max(acknowledged(), roots_.empty() ? 0 : roots_.rbegin()->first);
  for (Machine* member : all_members()) {
    Machine& machine = *member;
    const SnapshotPtr snapshot = view(machine);
    if (!snapshot || snapshot->version() >= least) continue;
    const uint64_t demotions = machine.node()->demotions();
    if (machine.status().role != Role::kPrimary) continue;
    check_read_after_role(machine, least);
    if (machine.node()->doubts_lead()) continue;
    const SnapshotPtr again = view(machine);
    expect(!again || again->version() >= least || machine.node()->demotions() != demotions,
           "a stale read: the primary {} shows version {}, after {} was seen", machine.name,
           snapshot->version(), least);
  }
}

void Region::check_read_after_role(Machine& machine, Version least) {
  ++tally["reads after ROLE on a primary that is behind"];
  const auto read = [&machine, least, life = machine.life(), demotions = machine.node()->demotions()] {
    if (machine.life() != life || machine.node()->demotions() != demotions) return;
    const SnapshotPtr snapshot = view(machine);
    expect(!snapshot || snapshot->version() >= least, "a stale read after ROLE: {} lacks version {}",
           machine.name, least);
  };
  machine.node()->confirm_lead([this, read](const std::expected<void, Error>& confirmed) {
    if (confirmed) scheduler.after({}, read);
  });
}

void Region::start(Machine& machine) {
  if (machine.node() != nullptr) return;
  note("starts", machine.name);
  try {
    machine.start();
  } catch (const Error& error) {
    expect(machine.disk.halted() || machine.full, "{} does not start: {}", machine.name, error.what());
    restart(machine, Stop::kPowerLoss, random.between(1ms, 1s));
  }
}

void Region::stop(Machine& machine, Stop how) {
  constexpr std::array kEvents{"clean stops", "kills", "power losses"};
  note(kEvents[static_cast<size_t>(how)], machine.name);
  if (how != Stop::kClean) machine.disk.halt();
  if (machine.node() != nullptr && machine.is_primary) {
    const NodeStatus status = machine.status();
    tally["takeovers"] += status.group.value_or(GroupStatus()).takeovers;
    tally["copies by snapshot"] += status.snapshots_applied;
    tally["copies by delta"] += status.deltas_applied;
  }
  if (how == Stop::kPowerLoss) rebooted_.insert(&machine);
  machine.stop(how);
}

void Region::restart(Machine& machine, Stop how, Duration downtime) {
  stop(machine, how);
  scheduler.after(downtime, [this, &machine, life = machine.life()] {
    if (machine.life() == life) start(machine);
  });
}

void Region::put_back(Machine& machine, const SimDisk& snapshot) {
  stop(machine, Stop::kPowerLoss);
  machine.disk.copy_tree(snapshot, "/", "/");
  forget_shown(machine);
}

Machine& Region::start_clone(const Machine& original, const SimDisk& snapshot,
                             const std::vector<std::string>& fooled) {
  Machine& clone = add(clones, 'c');
  note(fooled.empty() ? "clones at another address" : "clones at the same address", original.name);
  make_member(clone);
  clone.disk.copy_tree(snapshot, "/", "/");
  clone.options.name = original.name;
  if (!fooled.empty()) clone.options.advertise = original.address();
  clone.rotated_key = original.rotated_key;
  clone.members = original.members;
  std::ranges::replace(clone.members, original.address(), clone.options.advertise);
  for (const std::string& host : fooled) {
    network.route(host, original.name, clone.name);
    network.cut(host);
  }
  start(clone);
  return clone;
}

void Region::stop_clone(Machine& clone) {
  stop(clone, Stop::kKill);
  const std::string& original = clone.options.name;
  for (const std::deque<Machine>* machines : {&members, &followers}) {
    for (const Machine& machine : *machines) network.route(machine.name, original, original);
  }
}

void Region::split(const std::vector<Machine*>& one_side, const std::vector<Machine*>& other_side) {
  for (const Machine* one : one_side) {
    for (const Machine* other : other_side) {
      note("links cut by a split", one->name + " and " + other->name);
      network.block(one->name, other->name);
      network.block(other->name, one->name);
    }
  }
}

void Region::hang_disk(Machine& machine, Duration duration,
                       std::function<bool(const DiskOperation&)> chosen) {
  machine.disk.set_fault_hook([this, &machine, until = clock.now() + duration, life = machine.life(),
                               chosen = std::move(chosen)](const DiskOperation& operation) {
    while (clock.now() < until && machine.life() == life && !machine.disk.halted() && chosen(operation))
      scheduler.sleep(20ms);
    return DiskFault::kNone;
  });
}

Machine* Region::primary() {
  for (Machine& machine : members) {
    if (view(machine) && machine.status().role == Role::kPrimary) return &machine;
  }
  return nullptr;
}

std::vector<Machine*> Region::standbys() {
  const Machine* leader = primary();
  std::vector<Machine*> others;
  for (Machine& machine : members) {
    if (&machine != leader) others.push_back(&machine);
  }
  return others;
}

bool Region::whole() {
  // One that cannot sync still counts for a moment, while it is being marked away.
  return all_count() && primary() != nullptr &&
         std::ranges::all_of(primary()->status().group->members, &GroupRow::reachable);
}

bool Region::all_count() {
  return std::ranges::all_of(members, [&](Machine& machine) {
    if (!view(machine)) return false;
    const GroupStatus group = machine.status().group.value_or(GroupStatus());
    return group.has_majority && group.counting() == members.size() && group.members.size() == members.size();
  });
}

void Region::converge(Duration limit) {
  clients_paused_ = true;
  const auto level = [&] {
    Machine* leader = primary();
    const SnapshotPtr last = leader != nullptr ? view(*leader) : nullptr;
    const auto has_it = [&](Machine& machine) {
      const SnapshotPtr snapshot = view(machine);
      return machine.node() == nullptr || (snapshot && snapshot->version() == last->version());
    };
    return last && std::ranges::none_of(clients_, &Client::running) && std::ranges::all_of(members, has_it) &&
           std::ranges::all_of(followers, has_it);
  };
  for (const Instant end = clock.now() + limit; !level(); run_for(100ms))
    expect(clock.now() < end, "the region did not converge:{}", clock.now() < end ? "" : describe());
  // A member that has rebooted, and that a full disk keeps from catching up, cannot rule out a rollback.
  const bool was_short =
      std::ranges::any_of(members, [](const Machine& each) { return each.first_short_life != UINT64_MAX; });
  for (std::deque<Machine>* machines : {&members, &followers}) {
    for (Machine& machine : *machines) {
      const SnapshotPtr snapshot = view(machine);
      if (!snapshot) continue;
      check_content(*snapshot);
      const bool excused = machines == &members &&
                           ((rebooted_.contains(&machine) && was_short) || unseated_.contains(machine.name));
      expect(excused || snapshot->label().restore_id == machine.first_restore_id, "{} reports a restore",
             machine.name);
    }
  }
}

std::string Region::describe() {
  std::vector<Machine*> machines = all_members();
  for (Machine& follower : followers) machines.push_back(&follower);
  std::string text;
  for (const Machine* machine : machines) {
    const NodeStatus status =
        machine->node() != nullptr ? machine->status() : NodeStatus{.state_reason = "down"};
    const GroupStatus group = group_of(*machine);
    std::string seats;
    for (const GroupRow& row : group.members) seats += seat_name(row.seat).front();
    text += fmt::format(" [{} {} {} at {} term {} entry {}/{} seats {} {}]", machine->name,
                        role_name(status.role), state_name(status.state), status.label.version, group.term,
                        group.synced.term, group.synced.entry, seats, status.state_reason);
  }
  return text;
}

void Region::note(const std::string& event, std::string_view subject) {
  ++tally[event];
  spdlog::debug("{:.4f} {}: {}", std::chrono::duration<double>(clock.now() - SimClock().now()).count(), event,
                subject);
}

}  // namespace tidemark::sim
