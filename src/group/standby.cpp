#include "group/standby.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "fleet/frames.h"
#include "group/waiting.h"

namespace tidemark::group {
namespace {

constexpr std::string_view kForked =
    "it may have commits that the primary lacks, as after two takeovers; keep its directory, and see 'Two "
    "histories' in the manual";

}  // namespace

const Process* Standby::primary() const {
  return stamp_ != 0 && term_ == core_.log.term() && silence() < core_.context.tuning.silence ? &primary_
                                                                                              : nullptr;
}

void Standby::take(const Process& from, const Append& append) {
  if (term_ != core_.log.term() || from.run != primary_.run) {
    matched_ = answered_ = 0;
    parcel_ = {};
    goal_.reset();
    forked_ = primary_seeks_heir_ = false;
  }
  // A mend can wait, and keeps this member from being the heir.
  if (append.seeks_heir && !primary_seeks_heir_ && refill_ && !needs_refill()) {
    stop_refill();
    next_repair_ = core_.context.now() + 4 * core_.context.tuning.patience;
  }
  term_ = core_.log.term();
  primary_ = from;
  heard_ = core_.context.now();
  stamp_ = append.stamp;
  primary_serves_ = append.serving;
  primary_seeks_heir_ = append.seeks_heir;
  primarys_ids_ = append.ids;
  reached_ = append.reached;
  Recollection& recollection = core_.recollection;
  recollection.take(append.others);
  recollection.note(from.run, append.committed.index);
  // It does not recall that answer, as when it was resumed from an image with its memory.
  if (append.answered_by == core_.self.run && append.answered > recollection.of(core_.self.run)) {
    recollection.note(core_.self.run, append.answered);
    core_.engine.report_forgotten_life();
  }
  // What it is applying counts against its room only until then. Trying again after a failed refill is not
  // that.
  const bool applying = core_.applied() < core_.committed() && !core_.engine.applier().trouble() &&
                        !refill_ && !core_.log.state().refilling && !core_.starved();
  withheld_since_ =
      append.withholds && !applying ? withheld_since_.value_or(heard_) : std::optional<Instant>();
  review_room();
  if (std::exchange(asked_for_room_, append.wish.bytes != 0) || asked_for_room_)
    core_.engine.ask_for_room({append.wish.bytes, append.wish.last_resort || core_.starved()});
  refused_.clear();
  out_of_reach_ = false;
  core_.log.note_urgent(append.urgent);
  set_chains(append.entries, append.chains);
  retry_at_ =
      append.part ? put_entries(append, parcel_.take(*append.part)) : put_entries(append, append.entries);
  // The log has passed this refill, and the next one brings the commit ids too.
  if (out_of_reach_ && refill_ && refill_->installed()) stop_refill();
  core_.log.note_everywhere(append.everywhere);
  if (forked_) {
    core_.engine.serve_nothing(trouble());
    return answer();
  }
  if (append.alone) core_.note_passed_over();
  core_.review_memory();
  core_.hear_committed(append.committed);
  if (const auto date = date_of(append); date && append.serving && append.stamp != 0 && !goal_)
    goal_ = {std::max(append.shown, append.committed.index), *date};
  if (append.seeks_heir) try_coordinator();
  core_.note_decided(std::min(append.committed.index, matched_));
  core_.commit(std::min(append.shown, matched_));
  // New entries are answered once they are synced, unless the disk keeps the primary waiting.
  owes_answer_ |= append.entries.empty() || retry_at_ || matched_ <= core_.log.synced() ||
                  heard_ - answered_at_ >= core_.context.tuning.heartbeat;
  advance();
}

// An append may have waited in a queue for seconds, so only the answer that it follows dates it.
std::optional<Instant> Standby::date_of(const Append& append) const {
  const Instant now = core_.context.now();
  const Instant answered{Duration(append.echo - clock_offset_)};
  return answered >= began_ && answered <= now ? std::optional(answered) : std::nullopt;
}

void Standby::try_coordinator() {
  if (!core_.registry || std::exchange(*trying_coordinator_, true)) return;
  core_.registry->probe([this, &registry = *core_.registry, trying = std::weak_ptr(trying_coordinator_)](
                            const std::expected<void, Error>& answered) {
    if (trying.expired()) return;
    *trying_coordinator_ = false;
    if (!answered || registry.record().bars(core_.record_for(core_.self))) return;
    could_claim_until_ = core_.context.now() + core_.context.tuning.retry;
    answer();
  });
}

void Standby::take(const JoinRefusal& refusal) {
  if (refusal.to != core_.self.run) return;
  refused_ = refusal.reason;
  refused_until_ = core_.context.now() + core_.context.tuning.patience;
}

size_t Standby::backlog() const {
  return core_.log.memory_between(core_.applied(), std::min(core_.committed(), core_.log.last()));
}

bool Standby::overfull() const {
  // A primary that does not serve makes no commits, and may need this member before it can give it a refill.
  return primary_serves_ && backlog() > 4 * core_.context.tuning.kept_bytes;
}

bool Standby::contradicts(const EntryId& entry) const {
  const GroupLog& log = core_.log;
  const Index index = entry.place.index;
  if (index > log.last() || log.has(entry)) return false;
  // What it made alone was committed once synced, though its store may have lost that in a crash.
  const Index newest = log.index_of(core_.logged_version()).value_or(0);
  if (index <= newest && log.config_at(newest).is_last_keeper(core_.self.id)) return true;
  // No election stands between two primaries of one term, so the other may have acknowledged its entry.
  return index <= core_.decided() || log.term_at(log.last()) == log.term();
}

std::optional<Index> Standby::put_entries(const Append& append, std::span<const EntryPtr> entries) {
  GroupLog& log = core_.log;
  const EntryId previous{{append.previous_term, append.previous}, append.previous_chain};
  forked_ |= contradicts(previous);
  for (Index index = append.previous; const EntryPtr& entry : entries)
    forked_ |= contradicts({{entry->term, ++index}, entry->chain});
  if (forked_) return append.previous;
  if (!log.has(previous)) {
    out_of_reach_ = append.oldest;
    return append.previous > log.last() ? log.last() : core_.committed();
  }
  // A refill has taken it past these.
  if (const Index base = log.base().index;
      std::max(matched_, append.previous) < base && base <= append.committed.index)
    return base;
  Index index = append.previous;
  for (const EntryPtr& entry : entries) {
    // Its store is stuck, so it lets the primary go on without it.
    if (overfull()) return log.last();
    if (!log.has({{entry->term, ++index}, entry->chain})) {
      log.put(index, entry);
      if (entry->config) look_for_a_later_run();
    }
    matched_ = std::max(matched_, index);
  }
  matched_ = std::max(matched_, index);
  return std::nullopt;
}

void Standby::answer() {
  const GroupLog& log = core_.log;
  if (!log.promised() || term_ != log.term() || primary_.id == 0) return;
  answered_ = std::min(matched_, log.synced());
  core_.recollection.note(core_.self.run, answered_);
  answered_at_ = core_.context.now();
  owes_answer_ = false;
  std::optional<Error> trouble = core_.cannot_sync();
  if (forked_) trouble = Error(Code::kConflict, std::string(kForked));
  if (!trouble && overfull())
    trouble = core_.unfit().value_or(Error(Code::kLoading, "it has too many entries left to apply"));
  RoomOffer room = core_.engine.room().shares().offer;
  // Once in the store's log, and once in pages.
  room.free -= std::min(room.free, 2 * log.bytes_between(core_.applied(), log.last()));
  core_.send(primary_.fleet_address,
             Appended{.stamp = stamp_,
                      .synced = answered_,
                      .retry_at = retry_at_,
                      .fit = !refill_ && !core_.unfit(),
                      .version = log.version_at(log.synced()),
                      .applied = core_.applied(),
                      .clock = static_cast<uint64_t>(answered_at_.time_since_epoch().count()) + clock_offset_,
                      .could_claim = !core_.registry || answered_at_ < could_claim_until_,
                      .trouble = trouble ? trouble->what() : "",
                      .no_space = trouble && trouble->code() == Code::kNoSpace,
                      .room = room,
                      .ids = ids_.own(),
                      .parcel = parcel_.held(),
                      .end = log.end(),
                      .forked = forked_,
                      .restore_id = core_.engine.restore_id()});
}

void Standby::look_for_a_later_run() {
  if (core_.recollection.shows_a_later_run(core_.log.config(), core_.log.config_index()))
    core_.engine.report_forgotten_life();
}

void Standby::advance() {
  core_.commit(0);
  look_for_a_later_run();  // a refill brings a config too
  // It was rolled back past that id, and must not return to the one before.
  if (const uint64_t had = core_.log.config().restore_id_of(core_.self.name);
      had != 0 && had > core_.engine.restore_id())
    core_.engine.report_forgotten_life(had);
  if (owes_answer_ || std::min(matched_, core_.log.synced()) > answered_) answer();
  if (!goal_ || core_.applied() < goal_->first || core_.log.state().refilling) return;
  if (core_.engine.showing() || core_.engine.serve_as_standby())
    current_at_ = std::max(current_at_, goal_->second);
  goal_.reset();
}

// On a full disk it cannot catch up, so it shows what it has.
void Standby::review_reads() {
  if (core_.engine.showing() || !primary_serves() || core_.log.last() == 0 || core_.log.state().refilling)
    return;
  if (const auto why = core_.unfit(); !why || why->code() != Code::kNoSpace || !core_.engine.fence().empty())
    return;
  // Its volume may have been rolled back, and have shown later versions.
  const Member* own = core_.log.config().find(core_.self.id);
  if (core_.log.synced() < reached_ && (own == nullptr || own->run != core_.self.run)) return;
  if (!core_.engine.serve_what_it_has()) return;
  current_at_ = std::min(current_at_, core_.stored_at());
}

// A first refill replaces whatever the member was before, which a group without a quorum may yet need.
bool Standby::may_refill() const { return !forked_ && (core_.log.last() != 0 || primary() != nullptr); }

void Standby::take(RefillPiece piece) {
  if (refill_ && may_refill()) refill_->take(std::move(piece));
}

void Standby::take(const AlreadySent& sent) {
  if (refill_) refill_->take(sent);
}

void Standby::stop_refill() {
  if (refill_ && !refill_->done()) refill_->abandon();
  refill_.reset();
}

bool Standby::needs_refill() const {
  const auto trouble = core_.engine.applier().trouble();
  return out_of_reach_ || core_.starved() || core_.log.state().refilling ||
         (trouble && trouble->code() == Code::kCorrupt);
}

const Process* Standby::page_holder() const { return refill_ || needs_refill() ? nullptr : primary(); }

// Damage is mended a page at a time, while entries are applied, so nothing that has come is ever lost. A
// refill is for the pages that do not come that way.
void Standby::review_repairs() {
  core_.engine.take_repairs(!refill_ && !needs_refill() && core_.log.last() != 0);
  const size_t damaged = core_.engine.damage().size();
  if (std::exchange(damaged_, damaged) != damaged || damaged == 0 || primary() == nullptr)
    next_repair_ = std::max(next_repair_, core_.context.now() + 2 * core_.context.tuning.patience);
}

// What it cannot free for the next entry, later commits may have freed, and a refill goes straight to those.
void Standby::review_room() {
  const Instant now = core_.context.now();
  const GroupTuning& tuning = core_.context.tuning;
  if (silence() >= tuning.silence) withheld_since_.reset();
  core_.note_starved(withheld_since_ && now - *withheld_since_ > tuning.silence);
  if (!withheld_since_ || refill_ || now < next_freeing_ || core_.log.last() == 0) return;
  next_freeing_ = now + tuning.silence;
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [&engine = core_.engine] {
        engine.store().upkeep().free_disk();
        engine.room().measure(engine.store());
      },
      [](const std::expected<void, Error>& /*freed*/) {});
}

void Standby::review_refill() {
  const Instant now = core_.context.now();
  const GroupTuning& tuning = core_.context.tuning;
  if (refill_) {
    if (refill_->done()) {
      refill_failure_.clear();
      out_of_reach_ = false;
      // The refill may not have passed the entry, so it stays starved until the primary sends that.
      next_refill_ = now + (core_.starved() ? tuning.silence : tuning.retry);
    } else if (!refill_->failure().empty()) {
      if (refill_failure_ != refill_->failure())
        spdlog::warn("cannot copy the primary's data: {}", plain_text(refill_->failure()));
      refill_failure_ = refill_->failure();
      next_refill_ = now + tuning.silence;
      if (refill_->lacked_room()) short_of_room_until_ = now + tuning.patience;
    } else if (refill_->primary().run == primary_.run && (silence() < tuning.silence || needs_refill())) {
      // In a silence only one that could take over gives up its refill, which keeps it from applying entries.
      return refill_->tick();
    }
    return stop_refill();
  }
  // After a refill that did not fit, only much more room is a reason to try again at once.
  const uint64_t room = core_.engine.applier().room().own();
  if (now < short_of_room_until_ && room / 2 <= room_before_refill_ + kLeftOnStandbyByPut) return;
  if (now < next_refill_ || primary_.id == 0 || silence() >= tuning.silence || !may_refill()) return;
  if (!needs_refill() && (now < next_repair_ || core_.engine.damage().empty()))
    return refill_failure_.clear();
  next_repair_ = now + 4 * tuning.patience;
  room_before_refill_ = room;
  core_.engine.take_repairs(false);
  refill_.emplace(core_, primary_, primarys_ids_);
}

void Standby::tick() {
  review_room();
  review_repairs();
  review_refill();
  review_reads();
  if (primary_serves() && !needs_refill()) ids_.fetch(primary_, primarys_ids_);
}

std::string Standby::trouble() const {
  if (core_.log.last() == 0 && !core_.engine.doubt().empty() && primary() == nullptr) {
    return fmt::format(
        "this member casts no vote, and keeps its files until it hears a primary: {}. If "
        "none comes, put that right, or see `tidemark status` on the others",
        core_.engine.doubt());
  }
  if (forked_) return fmt::format("this member serves nothing, since {}", kForked);
  if (!refused_.empty() && core_.context.now() < refused_until_)
    return "the primary refuses this member: " + plain_text(refused_);
  if (!refill_failure_.empty())
    return "this member cannot copy the primary's data: " + plain_text(refill_failure_);
  if (refill_ && is_called()) return "this member is copying the primary's data";
  if (primary() == nullptr) return why_no_primary();
  if (!primary_seeks_heir_ || !core_.log.config().is_pair()) return {};
  return "the primary cannot take commits; see `tidemark status` there, or run `tidemark takeover` on this "
         "member";
}

std::string Standby::why_no_primary() const {
  if (const Config& config = core_.log.config(); config.members.size() == 1 && config.has(core_.self.id)) {
    return "this member's log is of a group of one, which cannot lead; if the group has had no other member "
           "since, stop it, run `tidemark group dissolve`, and start it without --group";
  }
  if (const std::string rival = core_.rival(); !rival.empty()) {
    return fmt::format(
        "this member hears no primary, and its log and that of {} differ within one term, as after a machine "
        "was "
        "resumed with its memory; if that lasts, see 'Two histories' in the manual",
        plain_text(rival));
  }
  if (const std::string trouble = core_.coordinator_trouble(); !trouble.empty())
    return "this member hears no primary, and none can be chosen while etcd fails: " + trouble;
  if (core_.peers.hears_another_release())
    return "this member is called by one of another release, with which it cannot work; upgrade every member";
  if (core_.log.last() == 0) {
    return "this member has yet to reach the group's primary, and cannot help to choose one; see `tidemark "
           "status` on the others, or on the one that is to found the group";
  }
  if (!core_.log.config().has(core_.self.id))
    return "this member hears no primary, and has no seat, so it cannot help to choose one; see `tidemark "
           "status` on the others";
  if (core_.log_end() < core_.recorded()) {
    return "this member hears no primary, and lacks commits that the group has made; bring back a member "
           "that has them, or see 'A majority is gone' in the manual";
  }
  const std::vector<std::string> names = awaited(core_);
  if (!names.empty() && names == core_.unaccounted(core_.log_end())) {
    return fmt::format(
        "this member hears no primary, and waits for {}, which --members lists and its log has never known; "
        "start that, or if it never was a member, correct the list",
        fmt::join(names, ", "));
  }
  if (names.empty()) return "this member hears no primary that has a majority, and one is being chosen";
  return fmt::format("this member hears no primary that has a majority, and waits for {}; if that lasts, {}",
                     fmt::join(names, ", "), way_out(core_, core_.heard_lately()));
}

}  // namespace tidemark::group
