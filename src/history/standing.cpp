// The transitions and their invariants. What follows from a state is in standing_decisions.cpp.
#include "history/standing.h"

#include <algorithm>

namespace tidemark {
namespace {

template <class... Events>
bool is_one_of(const event::Any& event) {
  return (std::holds_alternative<Events>(event) || ...);
}

// Once its data or its witness has turned out to be an old one.
Doubt deepened(Doubt doubt) { return needs_voucher(doubt) ? Doubt::kNeedsVoucher : Doubt::kWasBehind; }

}  // namespace

uint64_t next_restore_id(uint64_t last, Draw draw) {
  // The random part keeps ids apart when the clock and the witness have both gone back.
  constexpr uint64_t kSpread = uint64_t{1} << 24;
  if (last >= kVersionLimit) fail(Code::kCorrupt, "no restore id can follow {}", last);
  return std::max(last, std::min(draw.unix_micros, kVersionLimit / 2)) + 1 + draw.random % kSpread;
}

Standing::Standing(const DatabaseId& database, const std::optional<WitnessRecord>& record)
    : known_(record && record->database == database),
      record_(record && known_ ? *record : WitnessRecord{.database = database}) {}

Standing Standing::after(const event::Any& event) const {
  using namespace event;
  if (!known_ && !is_one_of<Created, Restored, FollowerStarted, BecameMember, LibraryOpened>(event))
    return *this;
  Standing next = *this;
  std::visit([&](const auto& each) { next.take(each); }, event);
  next.known_ = true;
  // It outlasts every change of role.
  next.record_.whole_from = next.shows_a_slice() ? record_.whole_from : whole_from();
  if (const std::string broken(broken_by(event, next)); !broken.empty())
    abort_on_bug(broken.c_str(), __FILE__, __LINE__);
  return next;
}

// They bind steps and not records, since a record can come from the disk.
std::string_view Standing::broken_by(const event::Any& event, const Standing& next) const {
  using namespace event;
  const WitnessRecord& was = record_;
  const WitnessRecord& is = next.record_;
  const bool reported = is.restore_id > was.restore_id;
  if (is.database != was.database) return "a witness stays with its database";
  if (is.restore_id < was.restore_id) return "restore ids only grow";
  if (!reported && is.shown.version < was.shown.version) return "under one restore id, versions only grow";
  if (was.copied && !is.copied && !reported && !is_one_of<BecameMember, LibraryOpened>(event))
    return "going on from a copy is reported as a restore";
  if (next.state() == State::kLeading && state() != State::kLeading &&
      !is_one_of<Created, Restored, FenceLifted, BecameMember, TakingRefill>(event))
    return "only an operator or a group lets a node lead";
  if (is.fenced_by < was.fenced_by && is.shown.version < was.fenced_by && was.primary &&
      !is_one_of<Restored, FenceLifted, TakingRefill>(event))
    return "a fence stands until the node is past it";
  if (is_one_of<Settled>(event) && !serves() && next.serves() &&
      (is.primary || is.copied || needs_voucher(is.doubt)))
    return "a follower that cannot tell how far it had got does not serve";
  return {};
}

Standing::State Standing::state() const {
  if (!known_) return State::kUnknown;
  if (record_.copied) return State::kCopied;
  if (record_.primary && record_.fenced_by != 0) return State::kFenced;
  if (record_.primary) return record_.doubt == Doubt::kNone ? State::kLeading : State::kCut;
  switch (record_.doubt) {
    case Doubt::kNone:
      return State::kSure;
    case Doubt::kWasBehind:
      return State::kWasBehind;
    case Doubt::kWasPrimary:
      return State::kWasPrimary;
    default:
      return State::kNeedsVoucher;
  }
}

Doubt Standing::doubt_with(const std::optional<Position>& data) const {
  if (!known_) return Doubt::kNeedsVoucher;
  const bool old = record_.copied || !data || !data->includes(record_.shown);
  return old ? deepened(record_.doubt) : record_.doubt;
}

void Standing::take(const event::Created& created) {
  record_.shown = created.first;
  record_.primary = true;
}

void Standing::take(const event::FoundCopied& /*found*/) { record_.copied = true; }

void Standing::take(const event::GivingUpData& /*giving_up*/) { record_.doubt = Doubt::kNeedsVoucher; }

void Standing::take(const event::Restored& restored) {
  record_ = {
      .database = record_.database,
      .node_id = known_ && (restored.primary || record_.node_id != 0) ? record_.node_id : restored.new_id,
      .secret = record_.secret,
      .shown = restored.point,
      .restore_id = restored.restore_id,
      .header = restored.header,
      .epoch_key = restored.epoch_key,
      .primary = restored.primary,
      .just_restored = true,
      // What a follower gives up stays known, for a promotion to pass it.
      .spent = restored.primary ? restored.spent : highest_version(),
      .spent_answers = restored.spent != 0};
  if (!restored.primary) run_.first_sure_id = restored.restore_id;
}

void Standing::take(const event::FollowerStarted& started) {
  const auto& [data, data_restore_id, draw, may_be_rolled_back, new_secret] = started;
  const uint64_t first_new_id = std::max(record_.restore_id, data_restore_id) + 1;
  Doubt doubt = doubt_with(data);
  // A new node cannot be told from one that was wiped, and has forgotten which restore ids it had.
  if (!known_ || std::exchange(record_.copied, false))
    record_.restore_id = next_restore_id(std::max(record_.restore_id, data_restore_id), draw);
  if (!known_ && data) record_.shown = data->point();
  if (!known_ || record_.primary) {
    doubt = doubt == Doubt::kNone || doubt == Doubt::kWasPrimary ? Doubt::kWasPrimary : Doubt::kNeedsVoucher;
    record_ = {.database = record_.database,
               .node_id = draw.random,
               .shown = record_.shown,
               .restore_id = record_.restore_id,
               .header = record_.header,
               .epoch_key = record_.epoch_key,
               .fenced_by = record_.fenced_by,
               .fenced_by_epoch = record_.fenced_by_epoch};
  }
  // The id 0 is a primary's, and up to 0.4.0 a restore could leave it to a follower.
  if (record_.node_id == 0) record_.node_id = draw.random;
  if (record_.secret == 0) record_.secret = new_secret;
  // Kept, since once it has caught up with the witness a later start could not tell.
  record_.doubt = doubt;

  run_ = {.promised = record_.shown,
          .restore_id = record_.restore_id,
          .started_at = std::max(record_.shown.version, data ? data->version() : 0),
          .first_new_id = first_new_id,
          .first_sure_id = may_be_rolled_back ? first_new_id : 0};
  if (record_.unvouched_start != 0) run_.started_at = std::min(run_.started_at, record_.unvouched_start);
  // A power loss can come between a restore id reaching the store and its reaching the witness.
  if (data && data->includes(run_.promised)) run_.restore_id = std::max(run_.restore_id, data_restore_id);
}

void Standing::take(const event::Advanced& advanced) {
  const Position& tip = advanced.tip;
  // A primary that was replaced knows nothing of what is current.
  if (!serves() && run_.vouched && tip.lineage->abandons(*run_.vouched)) run_.vouched.reset();
  if (!may_leave_history(tip) && !tip.includes(run_.promised)) return;
  run_.promised = tip.point();
  run_.restore_id = advanced.restore_id;
}

void Standing::take(const event::FollowerPublished& published) {
  const auto& [position, restore_id] = published;
  const bool follows = position.includes(record_.shown) && restore_id >= record_.restore_id;
  const bool replaces = position.lineage->abandons(record_.shown) && restore_id > record_.restore_id;
  if (!follows && !replaces) return;
  // A former primary's fence stands until it has followed another past that version.
  if (position.point() != record_.shown && record_.fenced_by <= position.version()) record_.fenced_by = 0;
  record_.shown = position.point();
  record_.restore_id = restore_id;
  // The data of a primary that was killed has no signature.
  if (position.header.signature != Signature()) {
    record_.header = position.header;
    record_.epoch_key = {};
  }
  record_.just_restored = false;
}

// The primary's note of this follower is all that can tell a machine that was rolled back with its memory.
void Standing::take(const event::Vouched& vouched) {
  const auto& [voucher, tip, draw] = vouched;
  run_.vouched = voucher.current;
  // A namesake's note is most likely this node's own, from before it lost its witness.
  const bool applies = voucher.noted_id == record_.node_id || needs_voucher(record_.doubt);
  if (voucher.noted.none() || !applies || voucher.noted_restore_id < run_.restore_id) return;

  const bool further = voucher.noted.version > run_.opened_at.value_or(run_.promised.version);
  const bool abandoned = tip && tip->lineage->abandons(voucher.noted);
  // Steps can overtake the voucher and pass the note, which trails what was shown.
  const bool rolled_back = !abandoned && (further || voucher.noted.version > run_.started_at);
  const Version first_served = record_.unvouched_served;
  const bool served_old =
      (serves() && further) || (rolled_back && first_served != 0 && first_served < voucher.current.version);
  if (served_old || abandoned || voucher.noted_restore_id > run_.restore_id)
    run_.restore_id = next_restore_id(voucher.noted_restore_id, draw);
  if (!rolled_back || serves()) return;
  record_.doubt = deepened(record_.doubt);
  if (!further) return;
  run_.promised = voucher.noted;
  if (voucher.noted.version > record_.shown.version) record_.shown = voucher.noted;
  record_.restore_id = std::max(record_.restore_id, run_.restore_id);
}

// A note that this run did not cause is of a life that it has forgotten, as when it was resumed from an
// image.
void Standing::take(const event::VouchedAgain& vouched) {
  const auto& [voucher, reported, draw] = vouched;
  if (voucher.noted_id == record_.node_id &&
      std::tie(voucher.noted_restore_id, voucher.noted.version) > std::tie(run_.restore_id, reported))
    run_.restore_id = next_restore_id(voucher.noted_restore_id, draw);
}

void Standing::take(const event::LostTime& lost) {
  run_.restore_id = next_restore_id(run_.restore_id, lost.draw);
}

void Standing::take(const event::Settled& settled) {
  const auto& [current, asking, has_readers] = settled;
  if (!serves() && !run_.vouched) record_.unvouched_start = run_.started_at;
  if (!current) return;
  if (!serves()) {
    if (as_follower({.data = current, .asking = asking}).action != Start::kServe) return;
    if (has_readers && may_have_shown_more()) return;
    run_.opened_at = run_.promised.version;
    if (has_readers && !voucher_covers(*current) && record_.unvouched_served == 0)
      record_.unvouched_served = current->version();
  }
  if (!run_.vouched) return;
  // The voucher's restore id is durable by now. This must be too, before the primary's note moves on.
  record_.unvouched_start = record_.unvouched_served = 0;
  if (current->explains(*run_.vouched)) record_.doubt = Doubt::kNone;
}

// Nothing that those keys have told it counts any more, so no later promotion need pass their numbers.
void Standing::take(const event::Overruled& overruled) {
  run_.restore_id = next_restore_id(std::max(record_.restore_id, run_.restore_id), overruled.draw);
  record_.restore_id = run_.restore_id;
  record_.shown = run_.promised = {};
  record_.header.reset();
  record_.epoch_key = {};
  record_.fenced_by = record_.spent = record_.unvouched_start = record_.unvouched_served = 0;
  run_.started_at = 0;
  run_.vouched.reset();
  if (serves()) run_.opened_at = 0;
}

void Standing::take(const event::TookNewId& took) { record_.node_id = took.id; }

void Standing::take(const event::Published& published) {
  if (published.header) record_.header = published.header;
  record_.log_end = published.log_end.value_or(record_.log_end);
  // Files that were found to be old must be so at the next start too.
  if (const EntriesEnd& end = published.entries_end;
      end.files_id != record_.entries_end.files_id || end.offset > record_.entries_end.offset)
    record_.entries_end = end;
  if (published.point.version > record_.spent) record_.spent_answers = false;
  if (published.point.version > record_.shown.version ||
      (published.point == record_.shown && published.epoch_key != EpochKey()))
    record_.epoch_key = published.epoch_key;
  if (published.point.version <= record_.shown.version) return;
  record_.shown = published.point;
  record_.just_restored = false;
}

// A log that ends early with every version in it has lost conflicts. Versions are then skipped, so that
// clients have a later one to name.
void Standing::take(const event::PrimaryStarted& started) {
  if (started.log_end < record_.log_end) {
    record_.spent = std::max(record_.spent, started.version + 1);
    record_.spent_answers = true;
  }
  record_.log_end = started.log_end;
  record_.key_stamp = started.key_stamp;
}

void Standing::take(const event::VersionsSpent& spent) {
  record_.spent = std::max(record_.spent, spent.up_to);
}

void Standing::take(const event::Contradicted& contradicted) {
  if (contradicted.version <= record_.fenced_by) return;
  record_.fenced_by = contradicted.version;
  record_.fenced_by_epoch = contradicted.epoch;
}

void Standing::take(const event::GroupContradicted& contradicted) { record_.header = contradicted.header; }

void Standing::take(const event::FenceLifted& /*lifted*/) {
  record_.fenced_by = record_.fenced_by_epoch = 0;
  record_.header.reset();
}

void Standing::take(const event::KeyReplaced& replaced) { record_.key_stamp = replaced.key_stamp; }

void Standing::take(const event::BecameMember& became) {
  // Release 0.2.0 kept a member's restore id in its store alone.
  if (record_.primary && !record_.copied && record_.restore_id >= became.data_restore_id) return;
  record_.restore_id = std::max(record_.restore_id, became.data_restore_id);
  record_.node_id = became.new_id;
  record_.primary = true;
  if (std::exchange(record_.copied, false)) record_.doubt = deepened(record_.doubt);
}

// From now on the header stands for a fence, and the group's log keeps the conflicts.
void Standing::take(const event::FoundedGroup& /*founded*/) {
  record_.header.reset();
  record_.log_end = 0;
}

void Standing::take(const event::MemberShows& shows) {
  if (knows_all_shown()) return;
  if (!shows.sure) record_.restore_id = next_restore_id(record_.restore_id, shows.draw);
  run_.first_sure_id = record_.restore_id;
}

void Standing::take(const event::MemberWentBack& went_back) {
  record_.restore_id = next_restore_id(std::max(record_.restore_id, went_back.had), went_back.draw);
  run_.first_sure_id = record_.restore_id;
}

void Standing::take(const event::TakingRefill& refill) {
  const bool has_shown = !record_.shown.none();
  // A first refill has all that the group has shown, so what else this node has shown is not the group's.
  const bool takes_back = (refill.data && relate(*refill.data, refill.target) == Relation::kAbandoned) ||
                          (refill.first && has_shown && !refill.target.includes(record_.shown));
  record_.restore_id = std::max(record_.restore_id, refill.data_restore_id);
  if (!refill.data && !has_shown)
    record_.restore_id = std::max(record_.restore_id, refill.primary_restore_id);
  if (takes_back) {
    record_.restore_id = next_restore_id(record_.restore_id, refill.draw);
    record_.shown = refill.target.point();
    record_.epoch_key = {};
  }
  record_.doubt = Doubt::kNone;
  if (!refill.first) return;
  take(event::FoundedGroup());
  record_.fenced_by = 0;
}

void Standing::take(const event::LibraryOpened& opened) {
  record_.shown = {.version = opened.version};
  record_.log_end = opened.log_end;
  record_.copied = record_.primary = false;
}

}  // namespace tidemark
