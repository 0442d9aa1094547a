// A standby's side of one refill. The store keeps what it has until every page has come, and the member is
// marked as `refilling` from just before then until it has the commit ids too. While those come it syncs
// entries, but applies none. Pages stay staged on its disk, for any later refill to go on from, and so do the
// ids that have come.
#pragma once

#include "group/core.h"

namespace tidemark::group {

class RefillIn {
 public:
  RefillIn(Core& core, Process primary, std::optional<IdReach> primarys_ids);

  void tick();
  void take(RefillPiece piece);
  void take(const AlreadySent& sent);
  // It must be called before the refill is dropped, unless it is done().
  void abandon();

  [[nodiscard]] const Process& primary() const { return primary_; }
  // Whether the store and the log are at the refill's version.
  [[nodiscard]] bool installed() const { return state_->installed; }
  [[nodiscard]] bool done() const { return state_->done; }
  [[nodiscard]] const std::string& failure() const { return state_->failure; }
  [[nodiscard]] bool lacked_room() const { return state_->lacked_room; }

 private:
  struct Work;
  // Shared with tasks, which do nothing once it is their alone.
  struct State {
    RefillRequest request;
    Instant asked;
    Instant wanted;  // when it first asked for this piece
    bool working = false;
    bool has_pages = false;
    bool installed = false;
    std::optional<Instant> early_since;  // the primary has had an older version than the staged pages
    bool done = false;
    std::string failure;
    bool lacked_room = false;
    Base base;
  };

  // With what earlier ones have staged, if the primary gave those up.
  void begin();
  void ask();
  void size_next_piece();
  void wait_for_primary();
  void ask_again_later();
  void move_log();
  void finish();

  Core& core_;
  const Process primary_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
  std::shared_ptr<Work> work_;
};

}  // namespace tidemark::group
