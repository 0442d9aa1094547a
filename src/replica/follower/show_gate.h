// A follower's dealings with its Standing: it draws the nonces and ids, passes events on, and logs what comes
// of them. Once open it stays open. One thread at a time uses it.
#pragma once

#include "history/witness.h"

namespace tidemark {

class ShowGate {
 public:
  // `data` and `data_restore_id` are what the store holds. Makes the witness if it is missing.
  ShowGate(Environment environment, Witness& witness, const std::optional<Position>& data,
           uint64_t data_restore_id, bool has_readers, uint64_t nonce);
  static uint64_t draw_nonce(Environment environment) {
    return nonce_that(Asks::kTaggedNote, environment.random.next());
  }

  // The restore id for the label of a version that is to be the tip.
  uint64_t restore_id_for(const Position& target);
  // Before that, for a version of the current key. It durably forgets what it has shown, if that is
  // overruled.
  void give_way_to(const Position& target, const std::optional<Position>& tip, const KeyRing& keys,
                   bool leaves_tip);
  // As restore_id_for(), for a tip that is about to be reviewed.
  uint64_t restore_id_to_show(const Position& tip);
  // That version is the tip.
  void advance(const Position& tip, uint64_t restore_id);
  // With each current version, labelled by restore_id_to_show. Returns why it may not be shown, or nothing.
  std::optional<std::string> review(const std::optional<Position>& current);

  // For a voucher with the nonce. The caller has checked its signature.
  void take_voucher(Voucher voucher, const std::optional<Position>& tip);
  // The primary's note stands still until it has answered.
  void ask_again();
  // As in Follower.
  void report_lost_time(Duration lost);
  // Durably. It asks for a voucher again, so that the primary's note is of the new id.
  void take_new_id();
  void stop_asking() { asking_ = false; }

  [[nodiscard]] std::optional<uint64_t> nonce() const { return nonce_; }
  [[nodiscard]] uint64_t node_id() const { return witness_.standing().record().node_id; }
  // Whether it serves, and has had a voucher in this run.
  [[nodiscard]] bool vouched() const { return (!nonce_ || reported_) && witness_.standing().serves(); }
  // With its tag.
  [[nodiscard]] FollowerProgress progress(const Point& held, uint64_t restore_id) const;
  // Whether the primary may note its reports, which would hide what a voucher is yet to tell.
  [[nodiscard]] bool note_may_move() const { return !nonce_ && vouched(); }

 private:
  Environment environment_;
  Witness& witness_;
  const bool has_readers_;
  uint64_t data_restore_id_;  // at the start
  bool asking_ = true;
  std::optional<uint64_t> nonce_;
  std::optional<Version> reported_;  // as it asked again
};

}  // namespace tidemark
