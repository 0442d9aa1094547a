#include "replica/follower/show_gate.h"

#include <spdlog/spdlog.h>

#include "replica/start_up.h"

namespace tidemark {

ShowGate::ShowGate(Environment environment, Witness& witness, const DatabaseId& database,
                   const std::optional<Position>& data, uint64_t data_restore_id)
    : environment_(environment), witness_(witness), database_(database), nonce_(environment.random.next()) {
  std::optional<WitnessRecord> witnessed = witness.read(database);
  const Doubt found = doubt_of(witnessed, data);
  knows_last_shown_ = found == Doubt::kNone || found == Doubt::kWasPrimary;
  if (!witnessed || witnessed->primary) {
    // A new node cannot be told from one that was wiped, and has forgotten which restore ids it had.
    const WitnessRecord before =
        witnessed.value_or(WitnessRecord{.shown = data ? data->point() : Point(),
                                         .restore_id = next_restore_id(data_restore_id, environment)});
    witnessed = WitnessRecord{.database = database,
                              .node_id = environment.random.next(),
                              .shown = before.shown,
                              .restore_id = before.restore_id,
                              .header = before.header,
                              .doubt = knows_last_shown_ ? Doubt::kWasPrimary : Doubt::kNeedsVoucher,
                              .fenced_by = before.fenced_by,
                              .copied = before.copied};
    witness.save(*witnessed);
  }
  if (std::exchange(witnessed->copied, false)) {
    witnessed->restore_id = next_restore_id(std::max(witnessed->restore_id, data_restore_id), environment);
    witness.save(*witnessed);
    spdlog::warn("this machine may have been put back to an earlier state; reporting that as restore {}",
                 witnessed->restore_id);
  }
  node_id_ = witnessed->node_id;
  promised_ = {witnessed->shown, witnessed->restore_id};
  started_at_ = std::max(witnessed->shown.version, data ? data->version() : 0);
  if (witnessed->unvouched_start != 0) started_at_ = std::min(started_at_, witnessed->unvouched_start);
  first_served_ = witnessed->unvouched_served;
  asking_ = !witnessed->just_restored;
  doubt_accepted_ = witnessed->doubt_accepted;
  doubt_ = doubt_of(witnessed, data);
  // Once it has caught up with the witness, a later start could not tell.
  witness.raise(doubt_);
  // A power loss can come between a restore id reaching the store and its reaching the witness.
  if (data && data->includes(promised_.point)) {
    promised_.restore_id = std::max(promised_.restore_id, data_restore_id);
  }
}

void ShowGate::bear_witness(Witness& witness, const SignedHeader& header, const Lineage& lineage,
                            uint64_t restore_id) {
  witness.update([&](WitnessRecord& witnessed) {
    const Point& shown = witnessed.shown;
    const bool follows = shown.version <= header.point.version && lineage.contains(shown);
    const bool replaces = lineage.abandons(shown) && restore_id > witnessed.restore_id;
    if (!replaces && !(follows && restore_id >= witnessed.restore_id)) return false;
    // A former primary's fence stands until it has followed another past that version.
    if (header.point != shown && witnessed.fenced_by <= header.point.version) witnessed.fenced_by = 0;
    if (witnessed.given_up.version <= header.point.version) witnessed.given_up = {};
    witnessed.shown = header.point;
    witnessed.restore_id = restore_id;
    // The data of a primary that was killed has no signature.
    if (header.signature != Signature()) witnessed.header = header;
    witnessed.just_restored = false;
    return true;
  });
}

bool ShowGate::may_leave_history(const Position& target) const {
  const Point& promised = promised_.point;
  if (target.lineage->abandons(promised)) return true;
  // Whatever it showed beyond a witness that was lost or old may lie in the jump's gap.
  return !knows_last_shown_ && !promised.none() && target.lineage->latest_jump() > promised.version;
}

uint64_t ShowGate::restore_id_for(const Position& target) {
  return may_leave_history(target) ? next_restore_id(promised_.restore_id, environment_)
                                   : promised_.restore_id;
}

void ShowGate::advance(const Position& tip, uint64_t restore_id) {
  if (may_leave_history(tip)) {
    spdlog::warn(
        "the primary was restored or replaced, which abandons versions that this follower may have shown; "
        "moving from version {} to version {}, reported as restore {}",
        promised_.point.version, tip.version(), restore_id);
  } else if (!tip.includes(promised_.point)) {
    return;
  }
  promised_ = {tip.point(), restore_id};
}

std::optional<std::string> ShowGate::try_open(const std::optional<Position>& current) {
  if (opened_at_) return std::nullopt;
  if (current && vouched_current_ && current->lineage->abandons(*vouched_current_)) {
    vouched_current_.reset();
    nonce_ = environment_.random.next();
  }
  StartDecision decision = decide_start({.witness = WitnessRecord{.shown = promised_.point, .doubt = doubt_},
                                         .data = current,
                                         .asking = asking_,
                                         .vouched = vouched_current_});
  const bool opens = current && decision.action == Start::kServe;
  if (!vouched_current_) {
    const Version served = first_served_ == 0 && opens ? current->version() : first_served_;
    note_unvouched(started_at_, served);
    first_served_ = served;
  }
  if (!opens) return std::move(decision.reason);
  end_doubt(*current);
  opened_at_ = promised_;
  return std::nullopt;
}

void ShowGate::note_unvouched(Version start, Version served) {
  witness_.update([&](WitnessRecord& witnessed) {
    const bool changed = witnessed.unvouched_start != start || witnessed.unvouched_served != served;
    witnessed.unvouched_start = start;
    witnessed.unvouched_served = served;
    return changed;
  });
}

void ShowGate::end_doubt(const Position& current) {
  if (!vouched_current_) return;
  // The voucher's restore id is durable by now. This must be too, before the primary's note moves on.
  if (!voucher_settled_) {
    note_unvouched(0, 0);
    voucher_settled_ = true;
  }
  if (doubt_ == Doubt::kNone && !doubt_accepted_) return;
  if (!current.includes(*vouched_current_) && !current.lineage->abandons(*vouched_current_)) return;
  witness_.update([](WitnessRecord& witnessed) {
    witnessed.doubt = Doubt::kNone;
    witnessed.doubt_accepted = false;
    return true;
  });
  doubt_accepted_ = false;
  doubt_ = Doubt::kNone;
  knows_last_shown_ = true;
}

void ShowGate::take_voucher(const Voucher& voucher, const std::optional<Position>& tip) {
  // A primary that was replaced knows nothing of what is current.
  if (voucher.nonce != nonce_ || (tip && tip->lineage->abandons(voucher.current))) return;
  if (!voucher.noted.none()) heed_note(voucher, tip);
  vouched_current_ = voucher.current;
  if (const Version known = lacked_by_primary(); known != 0) {
    spdlog::warn(
        "confirms no commit for this primary, which lacks version {}. If that was a trial copy's, stop this "
        "follower and remove {}",
        known, witness_.path().string());
  }
  nonce_.reset();
  asking_ = false;
}

bool ShowGate::vouched() const {
  if (!opened_at_ || nonce_) return false;
  return lacked_by_primary() == 0;
}

// A primary that lacks a version of which the witness knows has been replaced, or has lost commits.
Version ShowGate::lacked_by_primary() const {
  const WitnessRecord witnessed = witness_.read(database_).value_or(WitnessRecord());
  const Version known = std::max(witnessed.given_up.version, witnessed.heard_jump);
  return known > std::max(witnessed.shown.version, vouched_current_.value_or(Point()).version) ? known : 0;
}

void ShowGate::take_new_id() {
  const uint64_t id = environment_.random.next();
  witness_.update([&](WitnessRecord& witnessed) { return std::exchange(witnessed.node_id, id) != id; });
  node_id_ = id;
  nonce_ = environment_.random.next();
}

void ShowGate::heed_note(const Voucher& voucher, const std::optional<Position>& tip) {
  const bool own = voucher.noted_id == node_id_;
  const Mark noted{voucher.noted, voucher.noted_restore_id};
  const Mark known = opened_at_.value_or(promised_);
  // A namesake's note is most likely this node's own, from before it lost its witness.
  if ((!own && !needs_voucher(doubt_)) || noted.restore_id < promised_.restore_id) return;
  const bool further = noted.point.version > known.point.version;
  const bool restored_since = noted.restore_id > promised_.restore_id;
  const bool abandoned = tip && tip->lineage->abandons(noted.point);
  // Steps can overtake the voucher and pass the note, which trails what was shown.
  const bool rolled_back = !abandoned && (further || noted.point.version > started_at_);
  const bool was_behind = rolled_back && !opened_at_;
  const bool served_old = rolled_back && first_served_ != 0 && first_served_ < voucher.current.version;
  if (!further && !was_behind && !served_old && !restored_since && !abandoned) return;

  Mark next{promised_.point, std::max(promised_.restore_id, noted.restore_id)};
  const bool reports = opened_at_ || served_old || abandoned || restored_since;
  if (reports) next.restore_id = next_restore_id(next.restore_id, environment_);
  if (was_behind) {
    knows_last_shown_ = false;
    doubt_ = needs_voucher(doubt_) ? Doubt::kNeedsVoucher : Doubt::kWasBehind;
    witness_.raise(doubt_);
  }
  if (was_behind && further) {
    next.point = noted.point;
    witness_.update([&](WitnessRecord& witnessed) {
      witnessed.shown = next.point;
      witnessed.restore_id = next.restore_id;
      return true;
    });
  }
  if (own) {
    spdlog::warn("this machine was rolled back: it had shown version {}, and started at {}; {}",
                 noted.point.version, started_at_,
                 reports ? fmt::format("reporting that as restore {}", next.restore_id)
                         : "catching up before answering");
  }
  promised_ = next;
}

}  // namespace tidemark
