// Gathers the facts from which decide_start() lets a follower show its data, and chooses the restore id that
// it is shown under. Once open it stays open. One thread at a time uses it.
//
// Invariant: all that the node ever showed under the promised restore id is included in the promised point,
// or else the witness has a Doubt.
#pragma once

#include "history/position.h"
#include "history/voucher.h"
#include "history/witness.h"

namespace tidemark {

class ShowGate {
 public:
  // `data` and `data_restore_id` are what the store holds. Makes the witness if it is missing.
  ShowGate(Environment environment, Witness& witness, const DatabaseId& database,
           const std::optional<Position>& data, uint64_t data_restore_id);

  // Moves the witness on to a durable version that is about to become current. Thread-safe.
  static void bear_witness(Witness& witness, const SignedHeader& header, const Lineage& lineage,
                           uint64_t restore_id);

  // The restore id for the label of a version that is to be the tip.
  uint64_t restore_id_for(const Position& target);
  // That version is the tip.
  void advance(const Position& tip, uint64_t restore_id);

  // With the current version, labelled by restore_id_for. Returns why it may not be shown, or nothing.
  std::optional<std::string> try_open(const std::optional<Position>& current);
  // With each durable version once it is open, since the voucher can come later.
  void end_doubt(const Position& current);

  // For a voucher with the nonce. The caller has checked its signature.
  void take_voucher(const Voucher& voucher, const std::optional<Position>& tip);
  // Durably. It asks for a voucher again, so that the primary does not count it twice.
  void take_new_id();
  void stop_asking() { asking_ = false; }

  [[nodiscard]] std::optional<uint64_t> nonce() const { return nonce_; }
  [[nodiscard]] uint64_t node_id() const { return node_id_; }
  // Whether the primary may count on it.
  [[nodiscard]] bool vouched() const;

 private:
  struct Mark {
    Point point;
    uint64_t restore_id = 0;
  };

  [[nodiscard]] bool may_leave_history(const Position& target) const;
  [[nodiscard]] Version lacked_by_primary() const;
  void note_unvouched(Version start, Version served);
  void heed_note(const Voucher& voucher, const std::optional<Position>& tip);

  Environment environment_;
  Witness& witness_;
  const DatabaseId database_;
  uint64_t node_id_ = 0;
  Version started_at_ = 0;  // these two as WitnessRecord's unvouched_start and unvouched_served
  Version first_served_ = 0;
  bool voucher_settled_ = false;
  Mark promised_;
  Doubt doubt_ = Doubt::kNone;     // as in the witness
  bool knows_last_shown_ = false;  // the data and the witness are both sure to reach it
  bool doubt_accepted_ = false;    // as in the witness
  bool asking_ = true;
  std::optional<uint64_t> nonce_;
  std::optional<Point> vouched_current_;
  std::optional<Mark> opened_at_;
};

}  // namespace tidemark
