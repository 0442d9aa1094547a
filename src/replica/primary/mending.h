// Brings a starting primary's store past a gap in its log, with pages from its followers. They need no trust:
// a page must have the hash that its parent names, and a version the root that this primary signed.
// The log stays as it is until the end, so a crash at any point loses nothing. One thread at a time.
#pragma once

#include <memory>

#include "history/witness.h"
#include "replica/stored_history.h"
#include "store/store.h"
#include "transfer/rebuilder.h"

namespace tidemark {

struct MendingStatus {
  bool done = false;    // the store has everything that it can get, and takes changes
  bool stuck = false;   // the fleet has had its time, and has not sent what is missing
  std::string trouble;  // what that is

  // What the primary answers until it is done.
  [[nodiscard]] Error refusal(std::string_view remedy) const;
};

class Mending {
 public:
  // It takes over a store that was opened with keep_log_open.
  Mending(Store& store, Witness& witness, const KeyRing& keys, const StoreOptions& options,
          bool same_directory = false);

  [[nodiscard]] MendingStatus status() const;

  // What to ask of a follower. Both are empty if it is of no use.
  struct Need {
    std::optional<Floors> floors;  // for a delta
    std::vector<Damage> pages;     // for grafts
  };
  Need need_from(const Position& follower);

  // Each throws Error if what it is given does not fit, and can be tried again with another follower.
  void graft(const Damage& page, const std::vector<std::string>& chunks);
  void begin_delta(const Position& target);
  // Returns whether that was the last.
  bool take_chunk(Bytes chunk);

  // The fleet has had its time. Goes on without it where that loses nothing that is known to exist.
  void go_on_alone();

 private:
  [[nodiscard]] Position held() const;
  [[nodiscard]] bool has_all_known() const;
  // Whether a power loss explains all that is known to be missing.
  [[nodiscard]] bool may_be_torn() const;
  [[nodiscard]] std::string trouble() const;
  [[nodiscard]] bool continues_log(const Position& follower) const;
  // Whether the records beyond the gap are sure to end in the epoch that the witness names.
  bool find_epoch_beyond(const LogGap& gap);
  void replay_on();
  void finish();
  void give_up_tail();

  Store& store_;
  Witness& witness_;
  const KeyRing keys_;
  const WitnessRecord witnessed_;
  const Point shown_ = witnessed_.shown;
  const bool same_directory_;
  const uint64_t versions_in_a_file_;
  bool lost_its_end_ = false;  // the log ends cleanly, but before the witness
  bool took_versions_ = false;
  bool stuck_;
  bool heard_ = false;    // from a follower on this history
  Version furthest_ = 0;  // that one of them holds
  std::optional<Position> target_;
  std::unique_ptr<Rebuilder> rebuilder_;
  bool done_ = false;
};

}  // namespace tidemark
