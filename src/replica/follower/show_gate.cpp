#include "replica/follower/show_gate.h"

#include <spdlog/spdlog.h>

#include "history/shown_in_memory.h"

namespace tidemark {

ShowGate::ShowGate(Environment environment, Witness& witness, const std::optional<Position>& data,
                   uint64_t data_restore_id, bool has_readers, uint64_t nonce)
    : environment_(environment),
      witness_(witness),
      has_readers_(has_readers),
      data_restore_id_(data_restore_id),
      nonce_(nonce) {
  const bool copied = witness.standing().state() == Standing::State::kCopied;
  const bool remembered = remembers_shown(environment.disk, witness.standing().record());
  const Standing started = witness.apply(event::FollowerStarted{
      data, data_restore_id, Draw::from(environment), !remembered, environment.random.next()});
  asking_ = !started.record().just_restored;
  if (!copied) return;
  spdlog::warn("this machine may have been put back to an earlier state; reporting that as restore {}",
               started.record().restore_id);
}

uint64_t ShowGate::restore_id_for(const Position& target) {
  const Standing standing = witness_.standing();
  const uint64_t id = standing.promised_restore_id();
  return standing.may_leave_history(target) ? next_restore_id(id, Draw::from(environment_)) : id;
}

void ShowGate::give_way_to(const Position& target, const std::optional<Position>& tip, const KeyRing& keys,
                           bool leaves_tip) {
  if (!keys.overrules_any()) return;
  const Standing standing = witness_.standing();
  // Its data may be older than what it has shown, and is then not what counts.
  std::optional<SignedHeader> last = standing.record().header;
  if (!last && tip) last = tip->header;
  const bool lost = !target.includes(standing.promised()) && last && is_overruled(*last, keys);
  if (!leaves_tip && !lost) return;
  const Standing after = witness_.apply(event::Overruled{Draw::from(environment_)});
  spdlog::warn(
      "a rotation has abandoned what a retired key gave this follower; moving from version {} to version {}, "
      "reported as restore {}",
      standing.promised().version, target.version(), after.promised_restore_id());
}

uint64_t ShowGate::restore_id_to_show(const Position& tip) {
  const Standing standing = witness_.standing();
  if (!has_readers_ || !standing.may_step_back(tip, asking_)) return restore_id_for(tip);
  // Below one that it has forgotten, the primary's note would cost it a second. And a power loss can leave
  // the data with an id that the witness never got.
  const uint64_t last = std::max({standing.promised_restore_id(), data_restore_id_,
                                  recall_restore_id(environment_.disk, standing.record())});
  const uint64_t id = next_restore_id(last, Draw::from(environment_));
  spdlog::info(
      "as after any reboot, this follower cannot rule out a rollback of its disk; after restore {} it "
      "reports {}",
      standing.promised_restore_id(), id);
  return id;
}

void ShowGate::advance(const Position& tip, uint64_t restore_id) {
  if (const Standing before = witness_.standing();
      !before.promised().none() && before.may_leave_history(tip)) {
    spdlog::warn(
        "the primary was restored or replaced, which abandons versions that this follower may have shown; "
        "moving from version {} to version {}, reported as restore {}",
        before.promised().version, tip.version(), restore_id);
  }
  const Standing advanced = witness_.apply(event::Advanced{tip, restore_id});
  if (!nonce_ && !advanced.has_voucher()) nonce_ = draw_nonce(environment_);
}

std::optional<std::string> ShowGate::review(const std::optional<Position>& current) {
  const Standing standing = witness_.apply(event::Settled{current, asking_, has_readers_});
  if (standing.serves()) return std::nullopt;
  return standing.as_follower({.data = current, .asking = asking_}).reason;
}

FollowerProgress ShowGate::progress(const Point& held, uint64_t restore_id) const {
  const WitnessRecord record = witness_.standing().record();
  FollowerProgress progress{record.node_id, held, restore_id, note_may_move()};
  progress.tag = progress.tag_under(record.secret);
  return progress;
}

void ShowGate::take_voucher(Voucher voucher, const std::optional<Position>& tip) {
  // A primary that was replaced knows nothing of what is current.
  if (voucher.nonce != nonce_ || (tip && tip->lineage->abandons(voucher.current))) return;
  const Standing before = witness_.standing();
  // With any other tag, the note is a namesake's or a relay's invention.
  const FollowerProgress noted{node_id(), voucher.noted, voucher.noted_restore_id, /*vouched=*/true};
  if (voucher.noted_id == Voucher::id_for_tag(noted.tag_under(before.record().secret)))
    voucher.noted_id = node_id();
  const Draw draw = Draw::from(environment_);
  const Standing after = reported_ ? witness_.apply(event::VouchedAgain{voucher, *reported_, draw})
                                   : witness_.apply(event::Vouched{voucher, tip, draw});
  nonce_.reset();
  reported_.reset();
  const bool reports = after.promised_restore_id() != before.promised_restore_id();
  if (voucher.noted_id != node_id() || (!reports && after.record() == before.record())) return;
  spdlog::warn("this machine was rolled back: it had shown version {}; {}", voucher.noted.version,
               reports ? fmt::format("reporting that as restore {}", after.promised_restore_id())
                       : "catching up before answering");
}

void ShowGate::ask_again() {
  if (!note_may_move()) return;
  nonce_ = draw_nonce(environment_);
  reported_ = witness_.standing().promised().version;
}

void ShowGate::report_lost_time(Duration lost) {
  const Standing after = witness_.apply(event::LostTime{Draw::from(environment_)});
  spdlog::warn(
      "this machine's clock has missed {} s, so it may have been resumed from an image; reporting that as "
      "restore {}",
      lost / std::chrono::seconds(1), after.promised_restore_id());
}

void ShowGate::take_new_id() {
  witness_.apply(event::TookNewId{environment_.random.next()});
  nonce_ = draw_nonce(environment_);
}

}  // namespace tidemark
