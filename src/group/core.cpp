#include "group/core.h"

#include "group/disk_watch.h"

namespace tidemark::group {

// NOLINTNEXTLINE(misc-confusable-identifiers)
Core::Core(const GroupContext& shared, MemberEngine& own, Coordinator& coordinator, Contact contact,
           Events events)
    : context(shared),
      engine(own),
      log(shared, own.files(), own.files_writer(), std::move(events.synced)),
      peers(shared, std::move(events.received)),
      registry(shared, coordinator),
      self(std::move(contact)),
      committed_(log.base().index),
      handed_(committed_),
      applied_(committed_) {
  self.id = log.state().id;
}

void Core::send(const std::string& address, Content content, Route route) {
  if (log.promised()) peers.send(address, {log.state().group, self, log.term(), std::move(content)}, route);
}

const Contact& Core::latest(const Contact& member) const {
  if (member.id == self.id) return self;
  const auto found = contacts_.find(member.id);
  return found == contacts_.end() ? member : found->second;
}

void Core::note(const Contact& member) {
  if (log.config().has(member.id)) contacts_[member.id] = member;
}

GroupRecord Core::record_for(const Contact& primary) const {
  GroupRecord record{log.state().group,    log.term(),       primary.name, {},
                     engine.latest_jump(), committed_place()};
  for (const Contact& member : log.config().members) record.addresses.push_back(latest(member).fleet_address);
  return record;
}

Place Core::committed_place() const {
  const Index index = std::clamp(decided(), log.base().index, log.last());
  return {log.term_at(index), index};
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
  log.move_to(base);
  handed_ = std::max(handed_, base.index);
  committed_ = std::max(committed_, base.index);
  progressed_ = context.now();
}

void Core::tick() {
  const bool stands =
      std::exchange(synced_before_, log.synced()) == log.synced() && log.synced() < log.last();
  unsynced_for_ = stands ? unsynced_for_ + context.tuning.tick : Duration();

  // Nothing is applied during a rehearsal, which is no sign of a bad disk as long as it reads pages.
  const std::optional<uint64_t> reads = engine.applier().rehearsal_reads();
  if (std::exchange(reads_so_far_, reads) != reads) progressed_ = context.now();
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
  if (log.last() == 0 || log.state().copying)
    return Error(Code::kLoading, "it has yet to copy the group's data");
  if (std::string fence = engine.fence(); !fence.empty()) return Error(Code::kFenced, std::move(fence));
  if (auto trouble = engine.applier().trouble()) return trouble;
  if (applied_ < committed_ && context.now() - progressed_ > 2 * context.tuning.patience)
    return Error(Code::kTimeout, "its disk does not answer");
  return std::nullopt;
}

}  // namespace tidemark::group
