#include "fleet/source/ended_targets.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "replica/held_memory.h"

namespace tidemark {
namespace {

constexpr size_t kMostTargets = 64;

// The edits only save bytes on a link, so they must not keep the old versions' memory from coming back.
bool lacks_memory(const FleetContext& context) {
  return context.replica.status().store.held_memory_bytes >
         held_memory_budget(context.replica.options().store.cache_bytes) / 3;
}

}  // namespace

void EndedTargets::add(const BodyTarget& target) {
  add(target, context_.now() + context_.tuning.spool_linger);
}

void EndedTargets::add(const BodyTarget& target, Instant until) {
  const Version version = target.position().version();
  for (Ended& earlier : ended_ | std::views::values) {
    if (earlier.held.get() == &target) earlier.release();
  }
  if (const auto known = ended_.find(version); known != ended_.end()) {
    known->second.until = std::max(known->second.until, until);
    return;
  }
  if (const SealedPtr newest = context_.replica.newest()) note_edits(target, *newest, until);
}

// A slice's target has all of this node's tree too, so one set of edits serves every slice.
void EndedTargets::note_edits(const BodyTarget& from, const Sealed& to, Instant until) {
  const Version version = from.position().version();
  const bool leads_on = to.position.version() > version && to.position.includes(from.position().point());
  if (!leads_on || lacks_memory(context_) || !make_room()) return;
  Ended& ended = ended_[version] = {.next = to.position,
                                    .held = std::make_shared<BodyTarget>(context_, to),
                                    .memory = std::make_unique<Charge>(budget_.edits, most_bytes_each()),
                                    .until = until};
  ended.hold =
      context_.hold(ended.next.version(), [this, &ended] { add(*std::shared_ptr(ended.held), ended.until); });
  charge(version);
  context_.offload(
      context_.workers,
      [&context = context_, earlier = from.tree(), later = ended.held->tree(), most = most_bytes_each(),
       deadline = context_.now() + context_.tuning.absent_after] {
        return std::make_shared<const ValueEdits>(earlier, later, most, [&] {
          return context.now() < deadline && !context.replica.room().is_wanted();
        });
      },
      [this, version,
       began = context_.now()](const std::expected<std::shared_ptr<const ValueEdits>, Error>& edits) {
        Ended& done = ended_.at(version);
        done.busy = false;
        done.charge.reset();
        done.edits = edits.value_or(nullptr);
        // A full set passes its room by one edit, which must not keep the next set out.
        done.memory->set(edits ? std::min(done.edits->bytes(), most_bytes_each()) : 0);
        if (edits)
          spdlog::debug("noted {} bytes of edits from version {} to {} in {} ms", done.edits->bytes(),
                        version, done.next.version(), to_millis(context_.now() - began));
        changed_();
      });
}

// Otherwise its pages would seem to be nobody's, and a later pin would be ended to make up for them.
void EndedTargets::charge(Version ended) {
  ended_.at(ended).charge = context_.hold(ended, [this, ended] { charge(ended); });
}

// Those that an encoder is using take their memory in any case.
bool EndedTargets::make_room() {
  const auto has_room = [&] {
    return budget_.edits.bytes() + most_bytes_each() <= budget_.memory_for_edits() &&
           ended_.size() < kMostTargets;
  };
  for (auto each = ended_.begin(); each != ended_.end() && !has_room();)
    each = each->second.busy || each->second.edits.use_count() > 1 ? std::next(each) : ended_.erase(each);
  return has_room();
}

void EndedTargets::keep(Version ended) {
  for (auto each = ended_.find(ended); each != ended_.end(); each = ended_.find(each->second.next.version()))
    each->second.until = context_.now() + context_.tuning.spool_linger;
}

void EndedTargets::tick() {
  for (auto next = ended_.begin(); next != ended_.end();) {
    const auto each = next++;
    Ended& ended = each->second;
    if (ended.busy || context_.now() < ended.until) continue;
    ended.release();
    if (ended.edits.use_count() <= 1) ended_.erase(each);
  }
}

const EndedTargets::Ended* EndedTargets::last_for(const Need& need) const {
  if (!need.built || need.fresh) return nullptr;
  const Ended* last = nullptr;
  for (auto each = ended_.find(need.built->version()); each != ended_.end();
       each = ended_.find(last->next.version()))
    last = &each->second;
  return last != nullptr && last->held ? last : nullptr;
}

const EndedTargets::Ended* EndedTargets::end_for(const Need& need) const {
  if (!serve(need)) return nullptr;
  const Ended* end = nullptr;
  for (auto each = ended_.find(need.built->version()); each != ended_.end();
       each = ended_.find(each->second.next.version())) {
    if (each->second.held && may_end_at(context_.tuning.costs, need, each->second.next)) end = &each->second;
  }
  return end;
}

bool EndedTargets::outrun(const Need& need) const {
  const Ended* last = last_for(need);
  return last != nullptr && end_for(need) == nullptr &&
         last->next.version() > need.head->position.version() &&
         last->next.includes(need.head->position.point());
}

bool EndedTargets::prepare(const Need& need) {
  const Ended* last = last_for(need);
  if (last == nullptr) return true;
  const Ended* end = end_for(need);
  const bool busy = std::any_of(ended_.find(need.built->version()),
                                ended_.lower_bound((end != nullptr ? end : last)->next.version()),
                                [](const auto& each) { return each.second.busy; });
  if (busy || outrun(need)) return false;
  if (end != nullptr) return true;
  // It stays held, since another slice's body may be about to end there.
  const std::shared_ptr<BodyTarget> from = last->held;
  note_edits(*from, *need.head, last->until);
  return !ended_.contains(from->position().version());
}

std::shared_ptr<BodyTarget> EndedTargets::next_target(const Need& need) const {
  const Ended* end = end_for(need);
  return end == nullptr ? nullptr : end->held;
}

EditSeries EndedTargets::edits(Version from, const Position& target) const {
  EditSeries series;
  for (const auto& [version, ended] : ended_) {
    if (version >= from && ended.edits && target.includes(ended.next.point())) series.push_back(ended.edits);
  }
  return series;
}

}  // namespace tidemark
