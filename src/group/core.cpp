#include "group/core.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "group/disk_watch.h"
#include "store/logged_commits.h"

namespace tidemark::group {

// NOLINTNEXTLINE(misc-confusable-identifiers)
Core::Core(const GroupContext& shared, MemberEngine& own, Coordinator* coordinator, Contact contact,
           Events events)
    : context(shared),
      engine(own),
      log(shared, own.files(), own.files_writer(), std::move(events.synced)),
      peers(shared, std::move(events.received)),
      self{std::move(contact), shared.fleet.environment.random.next() | 1U},
      committed_(log.base().index),
      handed_(committed_),
      applied_(committed_) {
  if (coordinator != nullptr) registry.emplace(shared, *coordinator);
  self.id = log.state().seat;
  review_memory();
  if (log.last() != 0 && !log.state().refilling) decided_ = log.index_of(stored_version()).value_or(0);
}

void Core::send(const std::string& address, Content content, Route route) {
  if (!log.promised()) return;
  // What it made alone was committed once synced, though its store may have lost that in a crash.
  const Index last = log.config().is_last_keeper(self.id) ? log.last() : committed_place().index;
  const Version version = std::holds_alternative<Append>(content) ? 0 : log.version_at(last);
  peers.send(address, {log.state().group, self, log.term(), std::move(content), version}, route);
}

Duration Core::allow_for_disks(Duration usual) const {
  // A term and then a vote, each of which takes about twice the syncs of an entry.
  constexpr int kWrites = 5;
  return std::max(usual, std::min(kWrites * log.write_time(), 2 * context.tuning.patience));
}

void Core::send_to_seats(const Content& content) {
  for (const std::string& address : addresses_of_seats()) send(address, content);
}

std::set<std::string> Core::addresses_of_seats() const {
  std::set<std::string> addresses;
  for (const Member& member : log.config().members) {
    if (member.id == self.id) continue;
    addresses.insert(member.fleet_address);
    if (heard_.contains(member.id)) addresses.insert(heard_.at(member.id).first.fleet_address);
  }
  return addresses;
}

void Core::note(const Process& member) {
  if (log.config().has(member.id))
    heard_[member.id] = std::pair<const Process&, Instant>(member, context.now());
}

Voters Core::heard_lately() const {
  Voters lately{{self.id, self}};
  for (const auto& [id, heard] : heard_) {
    if (context.now() - heard.second < context.tuning.silence) lately.emplace(id, heard.first);
  }
  return lately;
}

bool Core::lacks(Version version) const {
  if (version >= logged_version()) return version > logged_version();
  // A skip that no quorum has may have gone past all that a successor made. No commit follows such a skip.
  const Index last = log.index_of(logged_version()).value_or(0);
  return last > std::max(decided(), log.base().index) && version > log.version_at(last - 1) &&
         log.at(last)->record.size() == record_of_no_commits(0, 0).size();
}

void Core::hear_of_version(const Process& from, Version version) {
  if (!lacks(version) || (recalls_more() && version < more_.version)) return;
  more_ = {from, version, log.last()};
}

// Once the other seat has followed this log further, it holds nothing else. Any run but a confirmed one needs
// --force anyway.
bool Core::recalls_more() const {
  const Member* own = log.config().find(self.id);
  return own != nullptr && counts(*own, self) && self.memory == Memory::kWhole && lacks(more_.version) &&
         decided() <= more_.heard_at;
}

const Process* Core::witness_of_more() const {
  return recalls_more() ? &more_.holder : callers.witness_of_more();
}

std::vector<std::string> Core::unaccounted(Place end) const {
  const Member* own = log.config().find(self.id);
  if (log.last() == 0 || (own != nullptr && counts(*own, self))) return {};
  return callers.unaccounted(self, end);
}

void Core::take_seat(uint64_t group, MemberId seat) {
  if (group == log.state().group && seat == self.id) return;
  if (group != log.state().group) heard_committed_ = {};
  self.id = seat;
  log.promise([&](MemberState& state) {
    state.group = group;
    state.seat = seat;
  });
}

void Core::note_passed_over() {
  if (log.state().partial || log_end().term == log.term()) return;
  log.note([](MemberState& state) { state.partial = true; });
  review_memory();
}

void Core::review_memory() {
  if (const Member* own = log.config().find(self.id); log.state().partial && own != nullptr &&
                                                      own->seat == Seat::kConfirmed && own->run == self.run &&
                                                      log_end().term == log.term())
    log.note([](MemberState& state) { state.partial = false; });
  self.memory = log.state().partial ? Memory::kPartial : Memory::kWhole;
  if (log.last() == 0) self.memory = Memory::kNone;
}

bool Core::is_confirmed(const Process& process) const {
  return std::ranges::all_of(std::array{&log.config(), &decided_config()}, [&](const Config* config) {
    return config->has(process.id) && counts(*config->find(process.id), process);
  });
}

bool Core::could_go_alone_unseen(const Member& member) const {
  return !registry && log.config().is_pair() && !member.passed_over;
}

GroupRow Core::row_of(const Process& process) const {
  const bool own = process.id == self.id;
  const bool confirmed = is_confirmed(process);
  const bool away = log.config().has(process.id) && !log.config().is_present(process.id) &&
                    !decided_config().is_present(process.id);
  const Seat otherwise = away ? Seat::kAway : Seat::kPending;
  return {.name = process.name,
          .fleet_address = process.fleet_address,
          .client_address = process.client_address,
          .http_address = process.http_address,
          .self = own,
          .counts = confirmed,
          .version = own ? log.version_at(log.synced()) : 0,
          .seat = confirmed ? Seat::kConfirmed : otherwise};
}

void Core::claim_term(const Contact& primary, Done<Term> done) {
  if (!registry) return done(log.term() + 1);
  registry->claim(record_for(primary), log_end(), std::move(done));
}

GroupRecord Core::record_for(const Contact& primary) const {
  GroupRecord record{log.state().group,    log.term(),       primary.name, {},
                     engine.latest_jump(), committed_place()};
  for (const Contact& member : log.config().members) record.addresses.push_back(member.fleet_address);
  return record;
}

Place Core::committed_place() const {
  const Index index = std::clamp(decided(), log.base().index, log.last());
  return {log.term_at(index), index};
}

Version Core::stored_version() const {
  const SealedPtr sealed = engine.newest();
  return sealed ? sealed->position.version() : 0;
}

Instant Core::stored_at() const {
  const FleetContext& fleet = context.fleet;
  const uint64_t now_ms = fleet.environment.clock.unix_micros() / 1000;
  const uint64_t made_ms = engine.store().current()->label().commit_time_ms;
  const Duration age = std::max(from_millis(now_ms - std::min(now_ms, made_ms)), fleet.tuning.in_step_lag);
  return fleet.now() - age - context.tuning.tick;
}

void Core::commit(Index index) {
  if (applied_ >= committed_) progressed_ = context.now();
  committed_ = std::max(committed_, index);
  const Index last = std::min(committed_, log.synced());
  if (last <= handed_) return;
  const Index first = handed_ + 1;
  std::vector<EntryPtr> entries;
  while (handed_ < last) entries.push_back(log.at(++handed_));
  engine.applier().apply(first, std::move(entries));
}

void Core::note_applied(Index index) {
  if (index > applied_) progressed_ = context.now();
  applied_ = std::max(applied_, index);
}

void Core::move_to(const Base& base) {
  if (log.last() == 0) log.note([](MemberState& state) { state.partial = true; });
  log.move_to(base);
  review_memory();
  handed_ = std::max(handed_, base.index);
  committed_ = std::max(committed_, base.index);
  progressed_ = context.now();
}

void Core::tick() {
  recollection.note_committed(committed_place().index);
  review_memory();
  self.name = log.config().name_for(self.id, asked_name);
  const bool stands =
      std::exchange(synced_before_, log.synced()) == log.synced() && log.synced() < log.last();
  unsynced_for_ = stands ? unsynced_for_ + context.tuning.tick : Duration();

  committed_before_.note(context.now(), committed_);
  applied_before_.note(context.now(), applied_);

  // One commit may take long, which is no sign of a bad disk as long as it reads pages.
  const std::optional<uint64_t> reads = engine.applier().reads();
  if (std::exchange(reads_so_far_, reads) != reads) progressed_ = context.now();
}

void Core::fence_by_rival(const std::string& name) {
  if (!rivals_fence_.empty()) return;
  rivals_fence_ = fmt::format(
      "{} holds commits that this member lacks, as after a machine was resumed with its memory; see 'Two "
      "histories' in the manual",
      printable(name));
  spdlog::error("this member serves nothing: {}", rivals_fence_);
}

std::optional<Error> Core::cannot_sync() const {
  if (!log.trouble().empty()) return Error(log.failed() ? Code::kIo : Code::kNoSpace, log.trouble());
  if (starved_) return Error(Code::kNoSpace, "its disk has no room for the next commit");
  if (hung_at_ == log.synced() ||
      unsynced_for_ > context.tuning.patience * allowance_for(log.bytes_between(log.synced(), log.last())))
    return Error(Code::kTimeout, "its disk does not answer");
  return std::nullopt;
}

std::optional<Error> Core::unfit() const {
  if (auto why = cannot_sync()) return why;
  if (log.last() == 0 || log.state().refilling)
    return Error(Code::kLoading, "it has yet to copy the group's data");
  if (std::string why = fence(); !why.empty()) return Error(Code::kFenced, std::move(why));
  if (auto trouble = engine.applier().trouble()) return trouble;
  const Duration longest = 2 * context.tuning.patience;
  if ((applied_ < committed_ && context.now() - progressed_ > longest) ||
      engine.applier().longest_load() > longest)
    return Error(Code::kTimeout, "its disk does not answer");
  return std::nullopt;
}

}  // namespace tidemark::group
